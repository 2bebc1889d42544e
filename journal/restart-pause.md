# What protects an account whose freeze or key change a restart has undone

**Found by** a model that tested the default restart while the holder of an old key kept sending. The key spent the whole balance in three ways:

1. A shard's replicas started 62 blocks after the quorum, so the pause had ended before their first chunk.
2. The nodes started without a confirmed time, and the pause passed while they refused all transactions.
3. A treasury cannot be frozen, and its repeated rotation waited for the same block as the thief's transfer.

## Options

We looked for one rule. Each candidate fails one case, because the first two lack time, and the third lacks a safe transaction.

| Option | Attack on paper |
|---|---|
| A pause until the registrar's lock | Every witness would need the registrar's leaf, and a chain whose operators follow the 0.5.0 runbook would wait for them. It does nothing for a treasury |
| Admit rotations in the pause | The thief rotates first |
| Let controllers freeze treasuries in the pause | A default chain has no controllers, and a freeze cannot be lifted without giving the old key its turn |
| The restart itself carries the changes | Its hash is signed from the first approval on, but the proposer has only the backup. The changes are on the approvers' disks |
| Replay the undone transactions | The thief can sign in the old incarnation too, so each needs a proof from a replaced block. After lost disks there is none |
| A pause until the chain time passes `created_ms` | A held time passes it within seconds if the backup is recent and the nodes start late |
| A counter that the producer decrements | One faulty replica uses it up during the 10 minutes of `resuming` |
| A counter in each replica | It is lost with the process, and one replica without it ends the pause |

## Decision

**Time (cases 1 and 2): `Feature::ShardPauses`, version 6.** The ledger counts each shard's remaining paused chunks, from the chunk headers alone. A block that is dated 30 s and 30 intervals
after its parent starts the count again, because that step is how the end of `resuming` shows on the chain. A shard's first transaction after its count ends this for good.

- A faulty producer cannot shorten it: each chunk counts once, and honest producers have their turns among them. It cannot end it during `resuming` either, when endorsers refuse every transaction.
- It cannot prolong it: a timestamp leads by at most 10 s. The 30 intervals keep failed rounds of a slow chain from counting as steps.
- The chunk of the step's own block executes at its parent's time, and so is empty.
- Replicas refuse the paused transactions, which would otherwise wait in front of the freezes.

**Keys (case 3): a local rule of every version.** `approve` adds the key changes in its old data to the restart's file, and `join` adds its own. It stores each account's keys at H
with the last new key. While the account has those keys and their generation, replicas admit from it only the change to that new key, and freezes, which a controller's old key must repeat. So there is
no race and no deadline, and it ends by itself. `--pause-blocks 0` turns both rules off.

- A faulty replica of that shard can still include the thief's transaction. So can one that gets the shard later, or loses the file.
- The list is unsigned. A false entry blocks a key until the operators delete it, but moves nothing. `join` prints each account.
- If the undone rotation was the thief's, the owner needs a recovery, or the operators delete the list.
- Data that leaves the kept chain below H adds nothing, because the kept chain may have changed those keys again.
- Freezes are not in the list: a replica that skips to a snapshot could not tell a repeated and lifted freeze from a missing one.

`bug-replaced-keys-incomplete.md` has later corrections of this rule.

**What remains.** A rotation that no surviving disk shows, on an account that cannot be frozen: the old key is then all that the chain can know. Cases 1 and 2 on a chain of version 5.

**Cost.** The ledger state of version 6 has 4 more bytes, and 10 for each paused shard. A shard that has been idle since a restart pauses again after an outage of 30 s.

**Tests.** `the_pause_after_a_restart_covers_the_first_chunks_of_a_late_shard`, `a_step_of_the_chain_time_repeats_the_pause_until_the_shard_has_resumed` and
`the_replaced_key_of_a_treasury_can_only_repeat_its_rotation`. In the simulator, whose checker derives the pause from the blocks: `shard_whose_replicas_start_after_the_resume_height_gets_its_whole_pause`
and `pause_starts_again_once_the_validators_accept_transactions`.
