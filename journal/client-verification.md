# Proving that a payment did not execute

**Problem.** A client may sign a payment again only if the first signature can never execute. A node
can prove execution, but `expired` and `nonce_used` are bare claims, and a false one pays twice.

| Option | Assessment |
|---|---|
| Ask several nodes | Not built: it only moves the trust |
| Always sign again with the same nonce | Not built: safe, but stuck once another process or the floor takes the nonce |
| Account proof with the nonce unused after the expiry | Built. One read, but the evidence disappears when the floor passes the nonce |
| Read the sender's verified chunks since the transaction was created | Built. Complete while the history is retained. `status` of an absent id read 112 blocks in 0.4 s of CPU |

Batches use the chunk scan for every outcome, so they verify one commit per block and no per-row proof.

**Nonces.** If two processes count from the same next nonce, equal payments get one id, and both
report a success that happened once. Each sender therefore starts at a random distance. Eight
concurrent equal `basalt transfer` commands execute eight times.

**Payout journal.** A hash of the file would change on re-saving, and line numbers on sorting, so rows
are matched by content. A sent row that has disappeared stops the run, since it may have been edited.

**A bug that the mock nodes found.** When every node refused a transaction, nothing raised the
client's height, so it never noticed the expiry and reported `Unknown` after 120 s. It now reads the
head from the second failure on.

## Measurements

Single runs, dev profile, `localnet` with 16 validators and 4 shards, on a shared 32-core machine with a
load average near 58. Each time includes a read barrier of 1 to 2 s.

| Command | Small | Large |
|---|---|---|
| `payout` | 4 rows: 3.8 s | 100,000 distinct recipients: 16.0 s (3.1 s of CPU) |
| `payout`, rerun of a finished file | | 3.2 s |
| `statement` | 5 entries: 1.3 s | 100,000 entries: 3.1 s |
| `transfer`; `balance` | 4.0 s; 2.0 s | |
| Python | 1 transfer and a read: 3.8 s | example payout, 1,000 rows: 25 s (14 s of CPU) |

The large payout runs at 8,192 rows per block, which is `max_batch_credits` for each of 4 shards.

## Changes after the first trial from an installation

The same network, at a load average near 32.

**`transfer` without the read barrier.** It needs only an open recipient, the key and a nonce, and a
stale state suffices for those. Any refusal is repeated behind the barrier, and so is a sender without a
random nonce distance. Alternating runs: 3.6, 3.6 and 3.4 s before; 1.7, 1.8 and 1.1 s after.

**Python batches.** The example used 128 threads and waited for each group of 128 rows. It now sends
one batch request and collects the proofs on one thread. Single runs: 1,000 rows in 8.4 s (1.8 s of
CPU), 10,000 in 39 s (16 s of CPU). One request and one proof per row remain. Scanning chunks as the
Rust SDK does would remove them, but needs a decoder of chunk bodies, so it was not built.

**A payout file without its journal was paid again.**

| Option | Assessment |
|---|---|
| Keep the journal only in the user's state directory | Not built: a container that mounts only the CSV directory would lose it |
| Derive nonces from the rows | Not built: scattered nonces exceed the 1,024 gaps |
| Also record the rows in a per-user registry | Built. It misses other machines |
| Compare with the sender's statement | Built. It misses pruned and unfinalized transfers. A 3-row payout takes 6.1 s after 200,000 debits; 100,000 rows take 10.4 s with no history and 11.4 s after 100,000 debits |

## Payouts without a journal, second attempt

Process tests reproduced both remaining double payments. Two machines that started one file together
each paid all 20,000 rows. A rerun paid again as soon as the answering replica had synced from a
snapshot, although the other replicas still had the history.

**Missing history.** The check now requests the statement from height 1, so routing finds any replica
that has it, and an incomplete statement is a refusal. A file's modification time was rejected as a
lower bound, because copying resets it. Debits are matched with the journal by id instead of by count,
which also catches an outdated copy of a journal.

**Unfinalized transfers.** No read can show them, so the ledger must refuse the second one.

| Option | Assessment |
|---|---|
| Wait until earlier signatures have expired | Not built: 48 s per payout, and two runs can wait together |
| Claim the account's lowest usable nonce first | Not built: one more block, and it never wins against a busy sender of the same account |
| One nonce residue modulo 2^32 per row, consecutive from a hash of all rows | Built. Consecutive residues avoid the 1,024 gaps that ruled out a hash per row |

A run that loses a nonce to an equal transaction adopts it. Stopping instead would leave two journals
that each lack the other's rows, and neither could continue. If the unpaid rows of a resumed run are
scattered over more than 512 gaps, it derives new residues from them, and only the statement protects
it against a run with another journal.

The derived nonces cost nothing measurable. On a release `localnet` with 16 validators and 4 shards,
100,000 distinct recipients took 16.2, 16.0 and 16.3 s, alternating with 16.0, 15.8 and 16.1 s for the
random nonces of `--allow-repeat`. The Python example uses the same scheme with its own hash.

## Python batches from chunks

Transfers with one debit chunk and destination share their heights. The client now proves one of them,
and finds the others in the verified chunk. On the same network at a load average near 40, 4,096
transfers took 24.4, 14.1 and 25.8 s before, alternating with 2.1, 2.2 and 2.1 s after.

## Payment ids and one node pool

Payment ids replaced the nonce allocation above: with 60 concurrent `basalt transfer` processes, the account
reached 512 gaps, the random distance was omitted, and 866 successes were 772 payments. An id's absence has a
Merkle proof, so chunks are scanned only for stored nonce attempts and for look-ups by transaction id.
[payouts.md](payouts.md) describes the payouts.

**A wrong key.** Without an account read, it shows only after signing, and that signature becomes valid if the
account is rotated to the key before the expiry. An immediate rejection would be unproved, and the proof takes
48 blocks. So a sender's first payment reads the account beside the head, but does not depend on the answer.

**Failover.** The SDK asked one node at a time, so a paused node cost a 5 s timeout every 30 s. The audit had its own
hedged requests and no memory of failures. One pool now has both. In virtual time, a paused node costs 0.5 s once.
