# A late chunk declined a transfer to an existing account

**Found by** a model that tested the core (core-2).

**Symptom.** With one shard's replicas delayed by 2.2 s, a transfer that was signed after its recipient's opening had been
proved was finally declined as `unknown_recipient`, and its payment id was used up.

**Cause.** A chunk looks recipients up in the block before its execution height, and may become final two blocks later.
Expiries, nonce gaps and the id window are evaluated for the last possible block, but recipients were not.

**Fix.** In protocol version 4 a chunk header names the lowest declined recipient of each other shard, which the committee
checks by execution, and a block that includes the chunk is invalid if one of them exists. That also binds a faulty producer.

| Rejected option | Reason |
|---|---|
| Admit a transfer only at its `min_height` | Replicas forward it to a producer that may lag, and a raw client sends no `min_height` |
| The producer waits three blocks before it declines | A replica that catches up passes three blocks at once, and a faulty producer does not wait |
| Decline only accounts that two blocks cannot open | A mistyped id would wait, and could then be paid to a stranger's new account |
| Endorsers refuse after a newer block | A quorum of the committee can lag too |

**Tests.** `a_late_chunk_is_invalid_once_a_recipient_that_it_declined_is_opened` in the runtime's `late.rs`, whose
version-3 case shows the bug. The simulator's model checks every decline against the block before the including one.

`next_producer_that_replaces_a_late_chunk_delays_no_later_one` expected a late chunk that this rule invalidates on 3 of 120 seeds. It now expects
the next chunk exactly if the announced header has an opened recipient. On seed 108 its first chunk was
invalidated, as was that of `faulty_producer_holds_its_shard_at_most_one_block_longer_than_a_silent_one`: block 10 or 11 opened the declined account 41.
Both tests now derive the one expected outcome from the announced headers.

**Cost.** Protocol version 4, and 4 bytes in each chunk header. A chain of version 3 has the bug until a change activates
version 4. A late chunk with such a decline is lost. A sender can cause that on purpose while accounts are being opened, so the chunk after an
omission [with an opening](bug-decline-deferred-without-end.md) leaves those transfers to the next one: at most every second late chunk is lost, and such a decline can take a block longer.
