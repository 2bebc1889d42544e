# A read error stalled a shard until a restart

**Found by** a model that tested disk faults.

**Symptoms.** After a failed read, an endorser never served that chunk again, so a shard's recovery stalled. Replicas that had failed to read a page
of payment ids never applied another chunk.

**Causes.** A failed read unlists its key until a read succeeds, but nothing read `endorsed-chunks/`, `slice-parts/` or `roots/` again. A failed page
put the replica into a state that only a peer's snapshot ended, and no peer could write one.

**Fix.** Those three logs are scrubbed like the others, which retries their unlisted keys. The replica keeps the chunk and executes it again every few seconds,
while it also looks for a snapshot. It need not tell a read error from corruption.

**Tests.** `shard_recovers_once_its_endorsed_chunks_are_readable_again` and `replicas_apply_a_chunk_once_its_page_is_readable_again`.

**Cost.** Each step of the scrubber reads about 1 MiB more. A corrupt slice part is reported, but only the next cycle replaces it.
