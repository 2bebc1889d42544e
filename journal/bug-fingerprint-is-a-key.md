# A rotation to a fingerprint made honest replicas ban each other

**Found by** a model that read the mempool. It was not reproduced on processes: the rotation has no key proof, so it takes a faulty node.

**Cause.** A forwarded copy names the keys that its origin has verified: the only key, or the hash of a list. Half of those hashes are usable keys. If a 1-of-N account rotated to the hash of its
pending copies, their receivers saw the expected key and an invalid signature, and banned the honest origins for 10 minutes. Longer lists have several signatures, which a single key refuses before any verification.

| Option | Assessment |
|---|---|
| Forward the hash of single keys too | Replicas of 0.5.0 would ignore every ordinary copy |
| Add a flag to the copy | A second message format, and copies to and from 0.5.0 stay exposed |
| Change the fingerprint from version 6 on | Chains of version 5 stay exposed |
| **Hash again until the result is no usable key** | Chosen. No account can have that key, so it also protects receivers of 0.5.0 |

A receiver accepts the plain hash too, which 0.5.0 sends. A fingerprint that does not match drops the copy and bans nobody.

**Cost.** About two point decompressions for each forwarded transaction of a list with one signature. During a rolling upgrade, replicas of 0.5.0 ignore such copies for half of the keys,
which then wait for an upgraded producer. An origin stays exposed while it runs 0.5.0.

**Test.** `no_account_can_rotate_to_the_fingerprint_of_a_list_with_one_signature`.
