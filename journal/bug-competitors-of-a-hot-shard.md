# Every late chunk of a hot shard had a competitor

Found by a model that traced a hot shard in the simulator. Only unreleased code had it.

**Symptom.** One shard was in the two-block cycle while the others were timely. From the ninth block on, each height without a chunk built one of half the size anyway. Those were late too, added half to the shard's bytes, and lowered its budget.

**Cause.** [A run of late chunks ends after 8 blocks](producer-turns.md), so that colluding replicas cannot displace all honest chunks. It took a timely chunk to end the run, and a hot shard has none.

**Fix.** The next producer still waits if one of the last three blocks has a chunk, and none of its pending transactions or copies is 8 blocks old. Proposers decide as before.

Exempting large chunks was rejected, because colluders can fill theirs with free transactions. They cannot keep a pool young without executing it. A transaction that they pass over ends the wait after the same 8 blocks as before,
and forged copies only restore the old behavior. So do transactions that wait that long for a grant or in a backlog.

**Tests.** `late_chunks_that_take_all_transfers_have_no_competitor`. The limits of `turns.rs` are unchanged.
