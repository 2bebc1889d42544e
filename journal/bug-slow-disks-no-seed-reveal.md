# With slow disks, a change never became active

**Found by** a model that tested the ledger (ledger-3).

**Symptom.** With every fsync taking 0.55 s or more, no block was final in round 0. So no seed was revealed, and a change waited for ever.

**Cause.** Voters allowed for one write before the proposal. The first proposal of a height follows up to four.

**Fix.** They allow for four. The block of round 0 would then be built before any equally slow endorser has synced its chunk, so a proposer
[builds it once its record is on disk](bug-slow-disks-delay-closing.md).

That first fix failed its test on 3 of 5 seeds. The measured write time is the shorter of two, so it underestimates writes that vary, and
the proposer's one write often ended before the endorsers'. Voters now count the part of a write above 300 ms twice.
Faster disks keep their timeouts.

**Test.** `blocks_have_seed_reveals_and_chunks_while_every_write_is_slow` in the simulator: 20 of 20 blocks have a reveal, instead of 7.

**Cost.** That of [the halt with slow disks](bug-slow-disks-halt-chain.md), and each write above 300 ms counts up to twice.
