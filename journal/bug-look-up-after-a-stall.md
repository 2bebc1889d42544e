# Proved look-ups from the time of a stall did not finish

**Found by.** A model that tested the API and the SDKs (api-10).

**How it showed.** After another shard's stall of 560 blocks, a look-up of 560 payments took over 20 s.

**Cause.** Each proof needs every shard's summary, and each scanned the blocks back to the start of the stall.

**Fix.** The scan ends at a cached view or a checkpoint, and chunks are proved in ascending order.

**Test.** `reads_each_block_of_a_stall_once_for_a_look_up_of_many_payments` in the gateway's `api` tests.

**Cost.** None.
