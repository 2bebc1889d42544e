# Slow disks on every validator halted the chain

**Found by** a model that tested the ledger (ledger-4).

**Symptom.** With every fsync taking 2 s or more, a height passed through 55 rounds without a block.

**Cause.** Round timeouts stopped growing after 1.5 s, and so did the allowance for a write. Batches without a write also reset
the measured write time to zero.

**Fix.** Neither has a limit. Only real writes are measured, and a validator that waits only because of an old measurement writes its
vote record again. [Rounds of faulty proposers](bug-long-byzantine-rounds.md) do not cause the unlimited growth.

**Tests.** `chain_advances_while_every_write_takes_many_seconds` and `chain_advances_while_every_proposal_takes_ten_seconds` in the simulator.

**Cost.** While disks are slow, a round without a proposal lasts four writes longer instead of one.
