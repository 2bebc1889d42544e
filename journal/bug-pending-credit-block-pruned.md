# No backup or trial balance while a credit in flight was older than the retained blocks

- **Found by:** a model that tested the operator's tools (operator-18).
- **How it showed:** Both commands failed with `no node served chunk`, although the source replicas kept that chunk.
- **Cause:** A chunk is served with the proof in its block, which was pruned.
- **Fix:** Pruning keeps the block of each chunk with pending credits.
- **Test:** `block_of_a_chunk_with_pending_credits_outlasts_the_retention`.
- **Lead, read but not run:** Such a credit may never read `credited`. Its debit is older than the retention, so the next pruning deletes that chunk, and the
  answer is `not_retained`, as for any outcome that old. An archive answers it.
- **Cost:** Those blocks' segments stay while the destination is stalled.
