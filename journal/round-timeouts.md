# Round timeouts across heights

**Problem.** Timeouts restarted at each height, so a network whose delays always exceeded them repeated their growth in every block. A starved machine took up to
[16 rounds a height](test-limits.md#two-python-tests-on-a-starved-machine).

**Rule.** A height starts with the steps that late rounds have earned, up to twice what the deciding round of its parent needed, and at least half of them. The set of late proposers,
from which growth starts, survives only a height whose deciding round needed a step. Only late rounds add steps, so silent proposers add none, and any timely block halves them and clears that set.

**Gain by itself.** Eight simulated validators, seed 1, with a delay on every proposal, vote and certificate. Figures are for blocks 11 to 30 (`lasting_delays_do_not_repeat_the_growth_at_each_height`):

| Delay | Failed rounds and block interval before | First version | Kept |
|---|---|---|---|
| 700 ms | 2, 3.6 s | 0, 3.3 s | 0, 3.3 s |
| 3 s | 132, 48.7 s | 66, 34.4 s | 2, 13.0 s |
| 0 to 4 s | 70, 18.8 s | 21, 10.6 s | 0, 6.7 s |

**What failed.** The first version measured only the current round. A commit often arrives just after the timeout certificate, in a round without a proposal, which then looked timely and halved the steps.
A late commit now makes its round late, and keeps all steps.

**Cost.** None in a healthy network, which has no steps. After a slow period, a proposer that fails unnoticed costs the remaining steps: five blocks after delays of 3 s, such a height took 2.1 s, and the next ones 1.3 s.
A faulty proposer keeps the steps through its own heights only. A model that reviewed the design feared a ratchet, which `late_proposers_of_a_minority_do_not_keep_the_timeouts_long` checks.
A restarted process starts without steps.

## A trial on real nodes

A model that wrote none of the code ran 10 processes on a busy machine, once. Two validators with 31% of stake performed `stalled-rounds` throughout. For 60 s, alternating halves of the honest ones were paused for 1.8 s each.

| Period | Blocks | Longest intervals |
|---|---|---|
| The 50 s before the pauses | 40 | 4.5 and 4.3 s |
| The first 40 s after them | 21 | **9.1 and 7.6 s,** both at the start |
| The next 50 s | 43 | 4.3 s, twice |

The attackers could not keep the growth. **They can use it while it decays,** so their rounds exceed 3 s for a few heights after a slow period, and consecutive ones could delay a block by over 10 s.

All validators were then killed, and restarted without one that had 9% of stake. Two blocks were final after 7.8 s. No later interval exceeded 2 s, also when that validator returned. Peers that
acknowledge blocks but refuse connections were not tried.
