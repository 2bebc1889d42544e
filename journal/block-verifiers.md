# Which voters verify a block's signatures

**Rejected, and not built.** A second model attacked the rule below on paper and found it safe below a third of faulty stake. But P2 has no
condition on stake, and 56 of 2,030 busy ms a machine and second (calculated) do not pay for a lower forging threshold and for removing locks.

## Problem

Verifying the 64 chunk certificates of a block takes 27 ms. Every voter does it, except the 29% on standby, so a machine with
eight validators spends 150 ms a block on it, all at one moment and on more threads than it has cores. The
[primitives](certificates.md) leave no room: 64 hashes to the curve, 64 Miller loops and 3,400 additions of keys.

## Proposed rule

It is local behavior, and changes no format and no validity rule.

1. The *exempt* validators are the smallest, with at most a fifth of the height's stake together. Validators of equal stake are all
   exempt or none is, as for standby. On the reference network they are 55% of the validators.
2. In round 0, an exempt validator precommits a block with a prevote certificate without `verify_signatures`. It still checks every other rule
   (`apply_block`). It verifies like the others if the block has a change, and from round 1 on.
3. A validator whose locked block turns out to be invalid drops that lock.
4. Replicas still request missing batches only for a verified block, so an exempt one that lacks a batch verifies the block first.

## Safety

A commit needs over 2/3 of stake. The faulty (under 1/3) and the exempt (at most 1/5) hold under 8/15, so honest validators with over 2/15 of
stake have verified every committed block. This is deterministic, and holds whoever proposes, aggregates or delays messages. Voters of 0.4.0
always verify.

Rule 3: an invalid block never has a commit, so no commit rests on a lock on it. Only round 0 can lock an invalid block, so that lock replaced no other.
`verify_signatures` gives all honest nodes one verdict, up to 2^-64.

What is lost is margin beyond the promises. Finalizing a forged certificate took 2/3 of stake, and would take 7/15, or 46.7%. That much stake already
captures a committee of 171 seats about 90 times a year (binomial tail, 64 shards, 1 s blocks), and can fork the chain. A forged change would be
permanent, so its approvals are still verified by every voter.

## Liveness

A faulty proposer can get prevotes for a block with a forged certificate, as today. The exempt then lock it, but it gets no commit and the round times out,
as today. On entering round 1 they verify the block, and rule 3 frees them before or within about 30 ms of the next proposal. After a restart, the locked block is in
the vote record and is verified in the same way.

## Options

| Option | Validators that verify | Faulty stake that forges | Decision |
|---|---|---|---|
| **All but standby** | 71% | 66.7% | Kept |
| Exempt 1/6 of stake | 50% | 50% | No |
| Exempt 1/5 | 45% | 46.7% | No, although capture is easy at that stake |
| Exempt 1/4 | 38% | 41.7% | No: capture there is still rare |
| Exempt 1/3 | 30% | 33.3% | No: no margin at all |
| A drawn committee verifies before it prevotes | 24% | As for chunks | No: verification now overlaps the prevotes, and would add 27 ms to every block |
| Each voter verifies a random sample of certificates | | | No: over half of the honest stake must check each one, so the same bound applies, without the gain from uneven stakes |
| [Miller loops with IFMA](pairings-with-ifma.md) | 71%, in 17 ms | 66.7% | Still needs an audit. It would add to this gain |
| The proposer sends its certificates ahead, while it waits for the last | 71%, earlier | 66.7% | No: the median machine already finishes within 2 ms of the prevote certificate |

## A committee verifies before it prevotes

On the reference network, verification took 261 ms of an idle machine's 1,387 busy ms a second: 36 ms for 7.1 of its 8 validators, because slow machines keep the standby rule off. Each took 114 ms of wall time,
and ended after the prevote certificate had arrived. On a machine of half the speed it alone fills a seventh of all cores.

**Rule** (`Feature::BlockVerifiers`; no format changes).

1. The *verifiers* of height h are the committee of shard `h mod shard_count` at h, at the shortest permitted length of at least 171 seats. There are none if they would be over half of the validators.
2. A verifier prevotes, in any round, only for a block whose signatures it has verified.
3. A prevote certificate whose signers hold the quorum of a permitted prefix of that committee replaces a voter's own verification, unless the block has a change.
4. With any other certificate, and from round 1 on, a voter verifies the block itself, as before.

Local policy: a collector with a quorum of stake waits a bounded time for the verifiers' quorum. Where the parent's acknowledgements or the probes show that it will not form, nobody waits, and all verify at once.

**Safety.** An honest voter precommits an invalid block only if no honest verifier is among a quorum of that prefix. That is a capture of this shard's committee at this height, an event that the bound
already counts for every prefix. So the probability of any failure is unchanged, and no table changes. Without a capture, only valid blocks are locked.

**What is lost.** After a capture, which already lets the adversary certify any chunk of that shard and credit all others, a faulty proposer can also forge the block's other certificates, its acknowledgements and its seed reveal. That took two-thirds
of stake before. The audit verifies every signature and shows it. Changes stay verified by every voter, because they would be permanent.

**Liveness.** Verifiers are honest voters that prevote one verification later. Faulty verifiers or collectors can only force rule 4, which costs the wait and one verification after the certificate instead of before it.

## A committee that verifies before it prevotes

**Rejected too, because P2 would rest on the capture bound instead of on two-thirds of stake.** It never ran.

On the reference network, verification took 261 ms of an idle machine's 1,387 busy ms a second: 36 ms for 7.1 of its 8 validators, because slow machines keep standby off. Each took 114 ms of wall time,
and ended after the prevote certificate had arrived.

The committee of shard `h mod shard_count`, at 171 seats, would prevote only for a verified block. A prevote certificate with its quorum would let the other 84% of validators skip the chunk certificates, which saves about
200 ms a machine and second (calculated). Forging would need a capture that the bound counts already, and only valid blocks would be locked. A second model found it safe under these conditions: only that prefix counts, members never skip,
everyone verifies the seed reveal and the slice certificates, and the genesis tolerates a third of faulty stake. Each prevote certificate would wait for one verification.
