# A paused process blocked every client of its network file

Found by a model that tested the shared saved height.

**Symptom.** A Python call with a timeout of 5 s had not returned after 40 s. **Cause.** It waited for the lock of `genesis.height`, which a stopped process held.

**Fix.** The wait ends after 20 ms, and the write is skipped. Without any wait, a writer of a lower height could displace a concurrent one of a greater height.
The error about a height below the saved one now names the file too.

**Test.** `skips_the_write_while_another_process_holds_the_lock`. **Cost.** While the holder is paused, each new height costs 20 ms and is not saved.
