# How clients follow validator sets

## Problem

A client trusted only the genesis. After a change it would refuse every header. With epoch proofs alone, it would accept whatever
the keys of a past epoch sign, and those keys no longer have a reason to stay secret.

## Options

| Option | Result |
|---|---|
| Refuse to run without a header verified in the last 14 days | Rejected. A client cannot know that a chain has had no change, so every program that has only a genesis would stop on a chain older than that. Timestamps in proofs do not help, because the forger chooses them |
| Learn epochs only when a header names an unknown one | Kept as the ordinary path, but not sufficient: a forged header names the old epoch, and would raise the verified height before an honest node answers |
| Ask three nodes for epochs before the first verification, and hourly | First version. A third of the nodes being faulty makes all three lie once in 27 tries, and one near liar outran two distant honest nodes |
| Ask 12 nodes, each minute, and ignore no more slow nodes than have answered | Chosen. One honest answer suffices. It costs one round trip, or 0.5 s if a listed node hangs. A saved file removes the assumption for the epochs in it |
| Accept an old header whose signers still hold over a third of stake, and otherwise compare its block between nodes | First version, and wrong. It shows only that an honest validator precommitted the block. Faulty proposers can collect such precommits in a round that fails, and leaked keys complete the commit later |
| Require a quorum of keys that are still current | Rejected. A commit has barely two-thirds, so one removal would invalidate most receipts |
| Apply that first rule to the *successor* | Chosen. An honest precommit does prove the parent final. It needs one request and no format change, and fits in a receipt |
| For the rest, parent links | One header per second of age. Kept only for blocks before version 3 |
| For the rest, an accumulator of block hashes | Rejected. Its proofs need a new store and route on every node, and a node that synced from a checkpoint lacks the old hashes |
| For the rest, a skip link in each header | Chosen. It costs 32 bytes a header and at most 64 hashes in the chain state. A path uses only blocks above its target, which the target's archive has too |

The skip heights are skew-binary. Clearing the lowest bit is simpler, but gives paths of `log2(height)^2 / 2` links instead of `3 log2(height)`.
Links start in the latest epoch, and not at the header of an epoch proof, because that header may itself be a completed commit.

## Blocks before version 3

They have no skip links. Once their signers hold a third of stake or less, a read took one request per height.

| Option | Result |
|---|---|
| Ranges of headers alone | Rejected. Each new client would download gigabytes per year of history |
| Each client saves its progress | Rejected. The first read is as slow, and a stateless worker has no disk |
| Trusted hashes in the epochs file alone | Rejected. Either the file is large or a read takes hundreds of round trips |
| A trusted hash every 256 heights, and one range of headers | Chosen. The file already selects the history. The target's commit is still verified, so a forgery needs both that file and the retired keys, as before |

Without a hash within 16,384 heights, the SDKs fail at once and name the command, because a timeout cannot say what is missing.

A network of 0.2.0 with 4 validators ran to height 33,881, was upgraded, and rotated every key. A new process then proved a payment of height 261,
with debug builds on loopback. The wallet looked up its transaction id, and Python its payment id.

| Epochs file | Wallet | Python |
|---|---|---|
| No hashes, before the change | Timeout after 15.1 s | Not run |
| No hashes | Refused in 0.23 s | Refused in 0.31 s |
| 132 hashes, which `link-history` saved in 3.5 s | 0.15, 0.15, 0.14 s | 0.19, 0.20, 0.25 s |
| Padded with random hashes to three years of blocks, 31 MB | 0.65 s | 1.14 s |

At that rate the command takes about an hour per year of blocks. The receipt had 105 kB, because it includes each link with its commit. It
verified with and without the epochs file. Its export, and a node that lacks the block, still take one request per height from the nearest hash.

## What cannot be removed

A verifier that knows only set `e` and hears only liars sees the same bytes whether `e` is current or has leaked, timestamps included.
A trust period of 14 days would turn that into a refusal, but equally on every honest chain of that age whose client has only the
genesis: a stateless worker, or a receipt's reader. So the client asks nodes, and the operator publishes the epochs file.

## Pitfalls

Verified headers were cached by height and hash. A header that was forged for a height after the end of its epoch would then
stay valid after the client had learned the next epoch. The keys of that cache and of the links now include the latest known epoch.

A second proof of a known epoch does not always fail as a conflict: if its header is above the known end, it fails as a header
of the wrong epoch, which any node can produce without keys. The tracker therefore verifies it again against a copy that ends at the
preceding epoch. The test has a forged end below, at and above the true one.
