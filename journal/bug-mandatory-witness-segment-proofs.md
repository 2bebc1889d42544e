# The bound on a mandatory witness did not count segment proofs

**Found by** a model that reviewed late inclusion ([late-inclusion-review.md](late-inclusion-review.md); Core 27), by reading.

**Symptom.** None was seen. A shard whose mandatory credits exceed `max_witness_bytes` could build no chunk.

**Cause.** A chunk that continues or begins a divisible batch proves that part, with up to 582 bytes for each source. The bound assumes `M + B/2` credits in
whole batches. Divisible ones make fewer than `M + 64` mandatory, which leaves no slack at `B = 128`.

**Fix.** For a genesis of version 4, the bound is the larger of the old one and that for `M + 64` credits with a part for each shard. The limits of an
earlier genesis cannot change, but the slack covers every limit that a release has chosen by default, at any number of shards.

**Test.** `the_bound_counts_segment_proofs_which_fit_the_slack_of_every_default_limit`.

**Cost.** None for default limits. An earlier genesis whose `max_batch_credits` was set below 2,048, and whose `max_witness_bytes` is within those proofs of the
old bound, stays unchecked.
