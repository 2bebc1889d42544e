# How clients follow validator sets

## Problem

A client trusted only the genesis. After a change it would refuse every header. With epoch proofs alone, it would accept whatever
the keys of a past epoch sign, and those keys no longer have a reason to stay secret.

## Options

| Option | Result |
|---|---|
| Refuse to run without a header verified in the last 14 days | Rejected. A client cannot know that a chain has had no change, so every program that has only a genesis would stop on a chain older than that. Timestamps in proofs do not help, because the forger chooses them |
| Learn epochs only when a header names an unknown one | Kept as the ordinary path, but not sufficient: a forged header names the old epoch, and would raise the verified height before an honest node answers |
| Ask three nodes for epochs before the first verification, and hourly | Chosen. One honest answer suffices. It costs one round trip, or 0.5 s if a listed node hangs and no other is left to ask. A saved file removes the assumption for the epochs in it |
| Authenticate old blocks by parent links or an accumulator | Not built. Links cost one header per second of age, and an accumulator changes the header |
| Accept an old header whose signers still hold over a third of stake, and otherwise compare its block between nodes | Chosen. The first rule needs no request and works offline. It shows that an honest validator precommitted the block, which is weaker than finality |

## Pitfalls

Verified headers were cached by height and hash. A header that was forged for a height after the end of its epoch would then
stay valid after the client had learned the next epoch. The cache key now includes the latest known epoch.

A second proof of a known epoch does not always fail as a conflict: if its header is above the known end, it fails as a header
of the wrong epoch, which any node can produce without keys. The tracker therefore verifies it again against a copy that ends at the
preceding epoch. The test has a forged end below, at and above the true one.
