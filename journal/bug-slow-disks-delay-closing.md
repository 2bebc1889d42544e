# With slow disks, a block waited for chunks past its timeout

**Found by** a model that reviewed [the fix for seed reveals with slow disks](bug-slow-disks-no-seed-reveal.md).

**Symptom.** A proposer whose writes took 2 s kept an incomplete block open for 4 s instead of 600 ms.

**Cause.** That fix waited for twice the part of a write above 300 ms, because equally slow endorsers certify no chunk within 600 ms. Late inclusion does
not help: such blocks are further apart than the inclusion delay.

**Fix.** The wait is gone. At the timeout the proposer writes that it has proposed in this round. That record does not name the block, so the block is
built when the write ends, with every chunk that is certified by then. It leaves when a block that was built at the timeout would.

**Tests.** `proposer_with_slow_writes_waits_for_no_chunk_past_the_endorsement_deadline` and
`proposal_has_the_chunks_that_are_certified_during_the_write_of_its_record`. With writes of 1 s, the simulator's 20 blocks have 19 or 20 of 40 chunks on
seeds 1 to 5, instead of 15 to 18.

**Cost.** None measured. A chunk's `certified_after_ms` can exceed the timeout by the proposer's writes.
