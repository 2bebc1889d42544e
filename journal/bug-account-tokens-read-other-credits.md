# A token for one account read the credits of its shard's other accounts

Listed as a known issue of release 0.5.0, and reproduced by a model that tested those: polling a balance's proof showed 19 of 20 credits.

**Cause.** A balance is the leaf plus the account's credits in the inbox. Only the whole inbox proves that there are no further ones.

| Option | Verdict |
|---|---|
| Salted commitments to each credit | They need a new chunk format, and more bytes in every witness |
| Open only the account's segment of a batch | It still shows up to 63 neighbors |
| Answer at the older height below the watermark | The leaf of that height needs a replay, and a client's `min_height` is usually above it |
| Wait for the shard's next chunk, and show the later batches without their credits | Built first. It needed a new form of `BatchProof` |
| **Wait likewise, and prove the watermark with the entry of the shard's last chunk** | Chosen, because pages below a gap in the history had just got that form |

Without the role `ledger`, an account's proof has the current leaf and a page of its history instead of the inbox, and no page has a batch.

**Test.** `proofs_for_one_account_have_no_credit_of_another`.

**Cost.** On a shard with unapplied credits, such a proof takes one block longer, or up to 10 under congestion, and fails retryably while the shard is
stalled. Reads without a proof are unchanged. SDKs of release 0.5.0 cannot decode it while the shard gets credits in consecutive blocks. Serving them
the former proof would let any holder ask for it.
