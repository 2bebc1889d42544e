# No account could be opened while any shard was down

Found by a model that tested the clients (client-2).

- **Symptom.** `account open` in a healthy shard exited with status 3, although it had sent nothing.
- **Cause.** The SDKs looked every supplied id up under the registrar accounts of all shards, and
  [an outage now fails that look-up](bug-look-up-unknown-in-an-outage.md). The wallet passed its generated id as a supplied one.
- **Fix.** Like [the gateway](bug-second-account-after-upgrade.md), the SDKs ask the other shards only for an id that release 0.2.0
  may have used. The wallet lets the SDK generate its id, which then also continues with its successors.
- **Test.** `opening_needs_no_answer_from_the_other_shards`, and `only_an_id_that_may_precede_the_upgrade_needs_the_other_shards` in both SDKs.
- **Cost.** On an upgraded chain, an opening reads up to two blocks instead of all shards.
