# One lying replica made an honest node serve invalid proofs

- **Found by:** a model that tested nodes against a lying peer.
- **How it showed:** The replica sent each batch's details twice, first with every transfer omitted. Every statement then
  failed with 500, `/history` served a proof that the SDK rejected, and the liar got no penalty.
- **Cause:** Both copies have the same hash. `check_record_evidence` verified the one that its binary search found, and the gateway
  kept the first.
- **Fix:** Every copy is verified, so the reply is rejected, its source is penalized and another replica is asked.
- **Test:** `record_is_invalid_if_any_copy_of_a_batch_omits_its_credit`.
- **Cost:** None for honest replies, which have one copy.
