# The first retained heights had no chain state

- **Found by:** a model that tested the operator's tools (tools-4).
- **How it showed:** With a retention, `trial-balance --height` and `snapshot export --height` failed for up to 255
  heights that every node listed as complete.
- **Cause:** Blocks and checkpoints were kept only from the start of the window, but a chain state is replayed from the
  checkpoint before it.
- **Fix:** Pruning and the backfill both start at that checkpoint.
- **Test:** `nodes_keep_the_checkpoint_that_leads_to_their_retention_window`.
- **Cost:** Up to one snapshot interval of further blocks.
