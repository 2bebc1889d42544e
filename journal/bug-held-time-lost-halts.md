# A held chain time never made up for halts, and then no payment executed

**Found by** a model that tested the fixes of the chain time (recheck-core-1). No release had it.

**Symptom.** After all clocks had stepped ahead by 90 s, seven halts of 15 s left every chunk without transactions, while all nodes were ready.

**Cause.** A held block had its lowest valid timestamp, so each halt added to a lag that no block could reduce. The
[rule against misdated payments](bug-payments-dated-at-a-halt.md) stops transactions at a lag of a minute.

**Fix.** While the time is held, a proposer that has measured it dates its block at most 30 s before its [held time](bug-hold-restores-removed-lead.md), and voters
accept 15 s before theirs.

**Second fault.** A model that tested this fix (last-1) restarted half of the validators during a hold. Their references lacked their downtime,
so they refused the others' blocks. A new process now also accepts a time that over a third of stake has measured.

**Tests.** `held_chain_time_makes_up_for_halts_and_transfers_keep_executing` and
`restarted_validators_follow_a_held_chain_time_across_their_downtime` in the simulator.

**Cost.** Voters of 0.3.0 refuse such a block, which costs rounds in a mixed network whose time is held.
