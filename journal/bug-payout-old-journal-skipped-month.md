# With a journal of 0.2.0, the Python example skipped every later month

**Found by.** A model that tested the wallet (wallet-9).

**Symptom.** A monthly job that kept `--journal` paid February, and then reported March as already paid.

**Cause.** All rows that the journal lacked went to one derived name, under which references were ignored.

**Fix.** February is refused by [the rule for earlier payments](bug-payout-converted-reference.md), and March by [the rule for
references](bug-payout-reused-name.md).

**Test.** `test_continues_a_journal_with_payment_ids`.

**Cost.** Such a job must change to `--payout-id`.
