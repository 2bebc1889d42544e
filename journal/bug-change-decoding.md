# A change's edits exhausted a node's memory

**Found by** a model that reviewed the input paths, through the API (review-2) and through a peer (review-3).

**Symptom.** A request of 4 MB occupied 390 MiB, and a peer message of 10 MB 965 MiB. A few of either aborted the node.

**Cause.** An edit of 2 encoded bytes takes about 200 in memory, and `MAX_CHANGE_EDITS` was checked only after decoding.
The fuzz targets bounded heap growth, but no seed had a change and no mutation made a long list.

**Fix.** The decoder rejects a list of over 128 edits before it reads one. That covers every type that contains a change.

**Tests.** `decodes_at_most_the_permitted_number_of_edits` in `change.rs`. The mutation test of the fuzz targets now replaces
every list in each peer and API seed by an endless list of minimal elements, and fails above 64 heap bytes for each input byte.
No other type failed it. `floods_of_the_largest_valid_requests_stay_within_the_documented_memory` floods a gateway with the largest batch, status
request, look-up and change, in both formats. Their heap peaked at 165 MiB while they waited, and at 354 MiB with their unread responses.

**Cost.** None: such a change was never valid.
