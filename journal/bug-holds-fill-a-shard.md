# Holds of one cent made a shard decline every other account's first hold

A known issue, reproduced by a model that tested those: 2,176 accounts took all 65,536 holds of their shard for 655.36 USD, which they got back.

**Cause.** The shard's limit was shared, and whoever came first kept it for up to 31 days.

| Option | Assessment |
|---|---|
| A fee or a minimum amount | The ledger has no fees, and a held amount returns |
| A higher limit | Takes only more accounts |
| Evict the oldest hold | Breaks the guarantee of a hold |
| No shard limit, 16 holds for each sender | A snapshot part could grow by 32 MiB, beyond its limit |
| **In a full shard, 16 holds of 2 KiB together for each sender** | Chosen, as `GuaranteedHolds` of version 6. That is 16 holds of one leg without a reference, or 4 of the largest |

## Attacks on the rule

- **Starve a sender.** The guarantee depends only on the sender's own holds, which need its signature. Others can still reduce it from 256 holds to the guarantee.
- **Grow the state.** Holds beyond a guarantee are created only below 65,536, so at most that many are open. The rest is 2 KiB for each account, which only a registrar opens, and an eighth of what its nonce ranges can take.
- **Exceed a snapshot part.** Its 4,096 accounts add about 8 MiB to 64 MiB of ranges and 32 MiB of holds. That leaves about 8 of 112 MiB for balances and keys.
- **Exceed a witness.** A sender's list is no larger than before.
- **Overflow the count.** It takes 2^28 accounts of one shard with 16 holds each.
- **Delay releases.** More holds can expire at once, in proportion to the attacker's accounts. Releases still take a quarter of a chunk at most. This was not measured.
- **Split the network.** The rule follows the chunk's version, and the switch block has no chunks.

**Tests.** `full_shard_grants_each_sender_its_guaranteed_holds`. `keeps_half_of_a_shards_holds_for_senders_with_few` now runs version 5, whose rule is unchanged.
The models of the simulator and of `basalt-check` have the rule, but no workload of theirs fills a shard.
