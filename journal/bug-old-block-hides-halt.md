# A block from before a halt hid it while the clocks were slow

- **Found by:** a model that checked the promises (history-check-2). No release had it.
- **Symptom:** All clocks were 130 s slow and the chain halted for as long. Payments then executed with the chain time 129 s behind.
- **Cause:** The first block had been proposed before the halt, and agreed with the slow clocks. [A fix](bug-held-lead-stops-shard.md) dropped the held time on that evidence.
- **Fix:** [Only 8 consecutive blocks drop it](bug-held-lead-of-a-minority.md).
- **Failed attempt:** Every block counted, so a validator that caught up during the halt forgot it (third-core-2). A block now counts only if its proposal was seen, at least half an interval after its parent.
- **Second failed attempt:** A restarted validator took one fetched block as a measurement of the time, and then refused the others' held time (fourth-core-1). A validator now
  measures only from a block whose proposal it has seen: `validator_that_restarts_during_a_halt_does_not_hide_it_while_the_clocks_are_slow`, seen failing.
- **Third failed attempt:** A restarted validator that proposed the first block dated it at the halt, and took that as its measurement (fourth-recheck-2). For its first 8 blocks it now
  believes a third of stake that has measured a later time, and endorses no transactions: `restarted_proposer_does_not_hide_a_halt_while_the_clocks_are_slow`, seen failing.
  Where the clocks were once ahead and those validators still run, that costs a restarted replica up to 8 empty chunks.
- **Test:** `block_from_before_a_halt_does_not_hide_it_while_the_clocks_are_slow` and `validator_that_catches_up_during_a_halt_does_not_hide_it_while_the_clocks_are_slow` in the simulator, seen failing.
- **Cost:** None.
