# Three fixes of the wallet refused too much

Found by a model that reviewed those fixes.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `token=a&module-path=b` worked in 0.5.0, and then failed | `&` separated only after `?` | Before `?`, it separates if a known attribute follows, so `object=R&D` still works | `decodes_attributes_and_quotes_no_value_in_errors` |
| `merchant-123-45` was refused after `merchant-12-345` | Both had the bare name `merchant12345` | The bare name keeps the boundary between numbers. A run also compares the tags of its name with numbers joined or split, because one tag cannot make both equal to `12345` but not to each other | `recognizes_the_lock_of_a_name_with_other_punctuation` |
| A rerun of a finished `group open` exited with 1 without its output directory | The check of the output ignored `--payment-id` | With a supplied id, it exits with 3 | `opens_one_group_for_each_id_and_only_with_a_usable_output`, which had expected 1 |

**Cost.** A name that splits the numbers of a paid one at three or more indexes is no longer recognized.
