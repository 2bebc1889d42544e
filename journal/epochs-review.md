# Review of epochs, standby votes and the time guard

A model that wrote none of this code read it against the design, with under a third of stake faulty in every set and with retired
keys in the adversary's hands. All verdicts are model-labelled. They rest on reading; only the fixes have new tests.

## Fixed

| Fault | Effect | Fix |
|---|---|---|
| An objection was valid under any key in the home | After a rotation, the thief of the old network key could halt the validator at every start, through any faulty peer | Only the key of the latest known set halts it |
| The age of a conflict was measured from the head's epoch | One message with two commits by leaked keys halted any node that was behind, also after a restart and with a current epochs file | It is measured from the latest known epoch |
| A change was not checked against a fixed committee size | With a single size near the maximum, other stakes left too few seats, and the draw never ended on any node | The chain refuses that change |
| `change approve` printed only the consensus key | Whoever assembled the file could put its own network key beside an honest validator's consensus key and possession proof | It prints both |
| The `change` commands saved epochs without the wallet's check for a conflict | A contested proof could enter the trusted file | The same check |

## Documented, and not fixed

| Limit | Why it stays |
|---|---|
| A client accepts a header of an ended epoch whose signers keep over a third of stake. Faulty proposers can collect honest precommits for a block that never becomes final, and leaked keys can complete that commit later. It takes over a third of that epoch's stake, faulty and leaked together, where the manual had implied two-thirds. In the last two epochs, the same commit halts nodes as a conflict | Requiring a quorum of current keys would refuse most saved receipts after any removal. An accumulator of block hashes in the header would close it |
| A node that replays an ended epoch accepts forged blocks or a forged checkpoint of it, given two-thirds of its keys. It cannot cross the known boundary, so it never votes or passes a read barrier on that history | Forward replay has no successor to link to. The same accumulator would close it |

Both were addressed later by hash links ([client-epochs.md](client-epochs.md)). Clients refuse such a block, only a conflict in the latest epoch halts
a node, and a node answers no read while it replays an ended epoch. A forged replay still costs that node its `data/`.

## Found sound

| Question | Reason |
|---|---|
| Forged or replayed change | The approval covers the chain id, the epoch and the expiry. A pending change excludes another through the last block of its epoch |
| Rogue key | Every precommit follows the check of the possession proofs, and a key that the set has is refused |
| Committee bound | Each epoch derives its quorums from its own stakes and excluded replicas. Keys are fixed before the reveal wait that gives them stake |
| Two blocks across a boundary | The set of a height follows from the state 32 blocks earlier, and a commit must name that set's epoch |
| Signing twice | One vote record serves all keys, and the head query counts in the set of `h + 2` |
| Panics | Ids of later epochs pass only in five kinds of messages, whose handlers index nothing by them |
| Standby | It only delays votes and verification. It ends 200 ms after the last progress and in round 1, and acknowledgements, and so barriers, rollback evidence and durability, do not depend on it |
| Time guard | The lowest valid timestamp is always prevoted, and a held height starts within one interval. A minority cannot move the median out of the honest clocks' range |
| Fixes of the user trials | Each only refuses more. The check of every registrar keeps the id unless all prove it expired |
