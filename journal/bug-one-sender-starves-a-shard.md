# Seven ways in which one sender starved a shard

**Found by** models that tested limits and the mempool on real processes. `operation-costs.md` has the design that the fixes share. The tests are in the mempool's `tests/pool/costs.rs` unless a file is named.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Beside 1,000 voids of invented holds a second, other senders' median was 18.8 s. It is now 0.7 s | The pool charged 300 bytes, and the builder 4 kB for 16 named accounts. The backlog limits ignored the relay allowance | One cost function, and a capacity from the allowance | `voids_of_invented_holds_pay_for_the_accounts_that_they_name`, `allowance_limits_the_backlog_only_of_transactions_that_cannot_raise_it` |
| Payments to 15 shards shrank chunks to 180 transactions. They now have up to 2,600 | Their copies in deliveries counted toward the witness budget, but did not raise the allowance | Copies count only toward `max_witness_bytes`, which is their validity rule, and toward fairness | `copies_in_deliveries_do_not_use_the_witness_budget` |
| Nonces in the middle of a long queue kept the event loop busy for 59 to 70% of the time. It is now 2% | Each insertion and removal moved half of a `VecDeque` | One ordered map holds all queues. A transaction that would expire behind the backlog is refused | `refuses_a_transaction_that_would_expire_behind_the_backlog`. No test asserts the speed |
| 50 unfunded transfers a second stopped every payout | Expected declines were one FIFO queue, and a payout's lock is a decline | Declines have cost classes and both orders. Sixteen of light senders in each chunk rank like other transactions | `lock_of_a_payout_waits_for_no_flood_of_declines_or_transfers` |
| Accepted 16-leg payments to a congested destination expired. They now take 3 to 9 blocks | Admission assumed a window of 4,096, and only the oldest payment could get a whole grant | Admission uses the declared window. A light sender's payment competes only with light senders | `limits_the_credits_for_a_destination_by_its_declared_window`, `payment_of_a_light_sender_gets_a_whole_grant_beside_a_heavy_sender` |
| Payments that waited for a stalled shard made a payout to an idle one take 78 to 101 s. It now takes 2 s | All of their credits counted as a backlog and as demand | A payment counts only toward its slowest destination that is stalled or over 9 heights behind. It declares no demand elsewhere during a stall | `payments_that_wait_for_a_stalled_shard_are_no_backlog_and_no_demand_elsewhere` |
| One sender's expensive expired holds kept a later one held for over 60 blocks. It now takes 2 | Releases stopped at the first that did not fit | Half of their bytes go by expiry, and the rest to the senders whose due releases cost least | `releases_a_cheap_hold_beside_the_earlier_expensive_ones_of_another_sender` in the runtime's `holds.rs` |

**Failed attempts.** Exempting every light sender's decline from a destination's limit made `saturated_ring_of_shards_drains` exceed its backlog. One further grant for a sender's first decline lowered its share of refusals. Now light senders have half a grant within the old limit.
Releasing round-robin among senders was rejected on paper: each sender's first release loads its whole list of holds, so a mass expiry would spend the share on lists.
Declaring demand only for the destinations that lack a grant was rejected too, because a payment could alternate between two of them until it expired.

**Cost.** A sender of large operations is refused earlier, and retryably. A payment of 16 legs still waits for its shard's turn at a congested destination, which comes once in 8 blocks.
