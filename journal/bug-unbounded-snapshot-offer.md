# A node's false `record_count` made a download unbounded

Found by a model that read the code.

**Symptom.** An export or a trial balance requested as many snapshot parts as one node claimed.

**Cause.** An offer was authenticated only after its download and replay.

**Fix.** An offer with over 2^20 more payment records than the later state must match its chunk's header first.

**Tests.** `downloads_no_part_of_a_snapshot_with_a_false_record_count`.

**Cost.** One request for such an offer.
