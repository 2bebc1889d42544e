# A read barrier in one round trip

**Problem.** A new client knows no height, so its first read waits for a barrier. A validator proved that with its own acknowledgement in
a later block, which takes 1 to 2 blocks: `basalt balance` was slower than a transfer. An observer's query of heads bounded only `h + 1`, so it waited for a block too.

| Option | Result |
|---|---|
| Skip the barrier in the wallet, or store the last height in a file | A read could miss a payment that another machine has confirmed |
| Accept a head whose timestamp is under one interval old | Makes P5 depend on clocks, and held blocks have old timestamps |
| Find the validator's own precommit in the next commit | Unsound: a faulty peer can add a fresh precommit to an old commit |
| **Ask a quorum whether it has precommitted the next height** | Chosen. Every commit shares an honest signer with that quorum, so the bound is usually the head itself |

A query costs two messages per validator. If each of 800 validators sent one a second, each would handle 3,200 more packets a second.
Validators therefore share a budget of 10,000 queries a second, and the acknowledgement answers the reads in between. That is one query in 200 ms for up to 44
validators, and in 64 s for 800. Observers query every 200 ms, as before.
