# A transfer to an unknown account was never declined

**Found by** the simulator's seeds 4529, 5140 and 7199. It is a regression of [the fix for late declines](bug-late-decline.md).

**Symptom.** An accepted transfer to an account that did not exist stayed pending, while honest producers built empty chunks.

**Cause.** A producer left such transfers out if the parent block lacked its shard's chunk. A Byzantine replica had every second turn, so that
held for every honest producer.

**Fix.** It leaves them out only if an account has been opened since its shard's last chunk. Otherwise no late chunk can have been invalidated, so a
sender can still invalidate at most every second one.

**Rejected.** Selecting them after some blocks or at random heights, because a sender could then invalidate consecutive chunks and stall the shard.

**Test.** `the_chunk_after_an_omission_declines_an_unknown_recipient_if_no_account_was_opened` in the runtime's `late.rs`.

**Cost.** None. If each omitted block also opens an account, such a transfer still waits, and expires instead of being declined. It moves no money either way.
