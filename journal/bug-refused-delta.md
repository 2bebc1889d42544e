# Relays refused the first chunk after a sudden load

Found by a model that read a trace of the reference network.

**Symptom.** At the start of a load, the four busiest shards needed 1.5 to 2.3 s for a certificate of 1.1 MB, and the others 0.35 s. No relay forwarded any of their parts.

**Cause.** A chunk could be as large as its segments plus the remaining allowance. But a delta saves less than the size of the segments: later leaves replace some of their hashes, and each copy needs an instruction.
So a chunk that the allowance limited had a delta that exceeded it. The relays refused it, and the producer sent all 52 copies itself. The simulator missed it because its senders share a key, which a delta copies.

**Fix.** Segments count with two thirds of their size. A delta whose segments are nearly useless, after another parent, can still be refused, and costs that time.

**Cost.** A chunk at the allowance is smaller by a third of its segments, for one block.

**Test.** `relays_forward_the_delta_of_a_chunk_that_fills_its_allowance`.
