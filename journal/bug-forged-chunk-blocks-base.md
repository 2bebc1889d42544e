# A forged chunk of a failed export blocked new bases

Found by a model that read the code (Core 22).

**Symptom.** After an export from a node with retired keys, no base could be written until a node offered a later
snapshot.

**Cause.** The forged chunk stayed at a height that its shard had omitted, and the replay applied every stored chunk.

**Fix.** The replay applies only the chunks that the `previous` links name.

**Tests.** `export_writes_a_new_base_despite_a_forged_chunk_of_a_failed_run`.

**Cost.** None.
