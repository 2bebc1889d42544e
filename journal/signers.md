# One interface for keys outside the process

**Problem.** The Rust SDK and the wallet took only a secret key in memory. With a key object of their own, Python's users had a bad
signature reported after 32 s, as a wrong key, because only its expiry proves that a sent signature has no effect.

| Choice | Options | Reason |
|---|---|---|
| What a signer gets | Digests; whole messages | HSMs and KMSs sign whole messages with pure Ed25519. With digests, each signer would have to add the prefix |
| Blocking or async | A blocking method on a thread pool; a boxed future | KMS clients are async, and the Python binding must return to the caller's thread. A blocking signer can wrap itself, as PKCS#11 does |
| Verification | Only for external signers; always | One path. It uses the batch verifier |
| Messages per call | Fixed; adapted | A batch signed 28,672 at once. At 500 signatures a second that takes 57 s, and every one expires after 32 to 48 blocks. A batch now starts with one message, grows by at most 32 times, and aims at two block intervals per call. Expiry heights are drawn per call |
| Wallet options | One option for each kind of signer; prefixes of `--key` | Every command already has `--key`, and RFC 7512 URIs are what other tools take |

A failed signer does not show that an earlier call with the same attempt or payment id had no effect. The first version
reported `Rejected` there, which invites a second payment. It is now `Unknown`, unless the id is proved unused.

**Found while testing.** In `submit_signed_attempts`, a node that refused falsely was asked first again, because its answer to
the next request for the head cleared its failure. The outbox now demotes the last node immediately before a resubmission.

## Timeouts

A page of 1,000 entries met the fixed timeout of 5 s on a link of 64 kB/s. A timeout only between bytes would let a faulty
node hold a call for ever with one byte a second. Instead each byte earns 1/2048 s, for its request and for every enclosing
deadline, and bodies have size limits. Hedging is unchanged, so a slow node still cannot delay an answer that another has.
Socket buffers hide the progress of an upload, so a batch makes its requests four times smaller after a timeout.

## One selection of nodes

The audit already used the SDK's pool. The load generator cannot use its calls: it is open-loop and records each request. Both
ranked nodes by the same key (recent failure, replica or not, health), so that ranking is now `NodeSelector`, and the generator
keeps only its probes. One behavior changed: if all replicas and other nodes have failed, it tries the other nodes in turn too.

## Measurements

A development build, on a machine with a load average of 50 on 32 cores, and 4 validators with 2 shards:

| Case | Result |
|---|---|
| Payout of 100,000 rows on nodes of 0.4.0, alternating | 10.2, 10.1 and 10.2 s; the release build of 0.4.0 took 10.2, 8.7 and 9.9 s |
| Its rerun without the journal, by a scan | 2.9 s |
| Statement of 2,200 entries through a proxy of 64 kB/s | 4.1 s from one node, 5.1 s with four URLs |
| Payout of 5,000 rows through that proxy | 59 s |
