# An expired hold stalled its shard while disks were full

Found by a model that tested disk faults.

**Symptom.** While validators were `disk_full` or `resuming`, a shard with an expired hold had no chunk at all, and repair added replicas to it until every validator was one.

**Cause.** A producer that refuses transactions cleared its candidates, but the builder still added releases. Such members endorse no chunk with a transaction.

**Fix.** The builder takes `None` for no transactions at all. The same stall arises if the producers have space and over a third of the committee has none, which the producer cannot see. So after a gap of 10 blocks,
one chunk in four has no transactions, which keeps credits flowing and repair idle.

**Failed first fix.** Every seventh block of a gap got that chunk. A model that tested it let three faulty replicas of seven cancel three honest turns, so the last honest chunk was always the empty one, and no payment executed.

**Tests.** `expired_holds_stall_no_shard_while_all_disks_are_full` and `shard_with_free_disks_keeps_some_chunks_while_its_committees_refuse_transactions`.

**Cost.** One long stall in four ends with a chunk without transactions, so its transfers wait a block longer.
