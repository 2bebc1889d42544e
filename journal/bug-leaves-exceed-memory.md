# Requests for leaves aborted a validator

Found by a model that tested `POST /v1/accounts/leaves` on processes, before its release. A hundred clients each named one account with 256 open holds 540 times, at a validator without that shard.
It aborted at its memory limit within seconds (a release build; with 40 clients it peaked at 413 MB). It now peaks at 179 MB in a development build.

**Cause.** A leaf carries its holds, up to 32 KiB, but the route limited only the number of leaves. Each reply had 17 MB instead of the reserved 1 MB, and its decoded holds were not counted at all.

**Fix.** A replica stops at the leaf with which the accounts exceed 1 MiB. The gateway verifies those leaves before it answers `request_too_large`, so a lying replica cannot cause that final error.
The SDKs then read that batch's accounts singly. The reservation counts accounts at ten times their encoding.

Refusing repeated accounts would not suffice, because a shard can have 128 accounts with that many holds, and any number with 1,024 nonce ranges.

**Test.** `refuses_leaves_of_over_one_mebibyte_only_with_their_proof`.

**Cost.** A list of recipients with many holds is checked more slowly.
