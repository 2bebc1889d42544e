# A former replica deleted the last copy on its successors' word

- **Found by:** a model that reviewed the rule changes, by reading (Core 16).
- **How it showed:** If every replica confirmed history that it lacked, the former replica deleted its files.
- **Cause:** A confirmation proved nothing.
- **Fix:** After all confirmations, each replica must serve the first and 15 random chunks of the copy, and as many
  credit details, exactly as the former replica stores them. The requests are those of the backfill, so replicas of
  0.3.0 answer them. No check can stop all replicas from discarding the history afterwards, or from relaying the sample
  from the former replica.
- **Test:** `former_replica_keeps_its_files_if_every_replica_confirms_without_serving_them`.
- **Cost:** While it waits, a former replica reads about 2 MiB every 16 blocks. Each replica sends it that much once.
