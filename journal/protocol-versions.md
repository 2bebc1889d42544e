# Protocol versions and the upgrade

Version 2 changes blocks, chain states, chunks and the genesis. Stored version-1 history must stay readable,
and a network may stop for the upgrade in the middle of a height.

## Choosing the switch height

| Option | Result |
|---|---|
| A configured height | Not built. Operators would have to agree on a value, and the new binary would have to produce version-1 blocks until then |
| Each node's stored head plus one | Not built. Heads differ after a power loss, and a lock may hold a version-1 block above all of them |
| The first finalized version-2 header | Chosen. Consensus decides, and a version-1 proposal needs a prevote certificate |

The switch block has no chunks. Otherwise producers would need to know the block's version before consensus has
decided it. The cost is one block without transfers.

## Encodings

A version-1 chain state has no version field: it starts with its height as a varint. Version 2 starts with
`80 00`, a padded varint that version 1 rejects. Passing the header's version to the decoder would also work,
but checkpoints and backups then could not decode a state by itself. A block body does follow its header.

A version-1 genesis must refuse `payment_id_window_ms` rather than ignore it, because its chain id would not cover the value.

Against an upgraded network, the previous release's `balance` fails with "hash differs from the proved value", and
its `audit` with "the aggregate signature is invalid". Both exit with status 1.

## Recording a lock

On one machine a precommit is followed by its commit within milliseconds, so a timed kill would rarely leave only a lock.
The recorder instead lowers each node's file size limit to the size of its block log. The kernel then kills the
node at its next block write, after its precommit is synced. The upgraded network must finalize that block's hash.

The fixture runs for 300 blocks, because an index segment and a snapshot are written only after 256.

## Validator sets

`ValidatorSet` is reached through `ChainHead::validators` or `ChainSpec::get_validator_set`, and certificates are
verified against the set of their height. `ChainSpec` still dereferences to the genesis set. Removing that
implementation makes the compiler list every caller that epochs must give a height.

## The first rolling upgrade

Building a successor with a version 4 showed that nothing tied new blocks to the activating change: a release proposed and
accepted only its own highest version, so a half-upgraded network would have split. New blocks now have the version that the
epoch requires. The successor is a patched copy of the source, not a Cargo feature, because features unify across a workspace
and `--all-features` would turn it on everywhere.

On one overloaded machine, 16 validators were upgraded twice under 500 transfers/s, with debug builds. Every block had its scheduled
timestamp. 3 of 160 and 2 of 246 needed a second round, 98.0% and 98.7% of chunks were included, and the credit p99 was 2.6 s and 2.5 s.
The second run also synced three empty disks, two of them from the other build.
