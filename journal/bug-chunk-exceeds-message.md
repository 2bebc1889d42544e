# A finalized chunk exceeded the largest peer message

**Found by** a model that tested the core with 32 currencies.

**Symptom.** A chunk of 11.4 MB with a witness of 8 MiB was final, but no node could copy it. Replicas stayed below it, and after
the loss of two disks its shard never recovered, although every endorser had it.

**Cause.** Only the witness had a limit. The body also has each changed account's balances after the chunk, so an amount is in
it twice. The limits of 10 MiB for messages and 9.25 MiB between gateways assumed a tenth more than the witness.

**Options.**

| Option | Verdict |
|---|---|
| A limit in the builder, or a validity rule | Chunks that are already final stay uncopyable |
| Transfer in ranges | Four paths carry chunks: requests, the backfill, the multicast and the gateways. The receiver holds as much memory |
| Omit the records, which execution yields | The backfill has no state to execute on |
| Derive the limits from a bound | Chosen |

My first bound was three times the witness, because a masked balance can grow by 9 bytes from a credit of 1. Only treasuries have masks,
which gives twice the witness and a constant. The argument is at `MAX_ENCODED_CHUNK_BYTES`.

**Fix.** That bound is 18 MiB. The message limit adds the 1 MiB that an answer can have before its last item, so no answer is too large
and none hides older chunks. Credit details can exceed any such bound and are derived from source chunks, so an answer now skips them
for older records. A peer of wire version 6 or below closes the connection on over 10 MiB, and is still sent none.
The test of that showed that the next message displaced a queued one of over 8 MiB, which the limit of a peer's backlog now exempts.

**Tests.** `full_chunk_of_large_amounts_in_every_currency_stays_within_its_bound`, `body_has_at_most_twice_the_bytes_of_its_witness` and
`sends_a_large_message_only_to_a_peer_whose_wire_version_accepts_it`. `routes_a_statement_whose_credit_details_exceed_one_message` has
twice the transfers, so that it still exceeds the limit.

On processes, release 0.5.0 built the chunk of 11,360,728 bytes, and the upgraded nodes copied it. The new builder makes smaller chunks of that workload.

**Cost.** One message of a faulty peer can take about twice the memory. The budgets of the transport are unchanged.
