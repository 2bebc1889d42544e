# Rollbacks, duplicate processes and forks

Recovery checked once, at start-up, and asked only validators. A validator on a 3 s old disk signed a second proposal
if the round's collectors had restarted. Two processes with one key both voted. An outdated quorum forked the chain
silently, even while an observer held newer blocks.

Each remedy stops a node, so each needs evidence that a faulty peer can neither forge nor replay.

## The round after a restart

Peers could report their round as a number, but one false report would silence a validator that the quorum needs.
They send the round's entry certificate instead, and the validator abstains from the round in which it resumes.
That costs at least one round after a total restart: in one run of the upgrade test, the nodes entered round 2 about 0.5 s after
they resumed. A signature in a round that no running peer has entered remains undetectable.

## Two processes with one key

| Option | Result |
|---|---|
| Compare their votes | Not enough. Both usually sign the same votes, and the signatures are deterministic |
| Peers report replaced connections | Rejected. A faulty peer could report one falsely |
| A signed start-up announcement | Rejected. A peer could replay that of a dead process |
| A signed objection to a random process id | Chosen. It proves that the key was used after the process started |

Start times only decide which process objects, so a wrong clock changes the survivor and never halts both. Two
copies of one memory image share their id; only the check of votes and acknowledgements can notice them.

A halted process disconnects but does not exit. Otherwise systemd would restart it every 2 s, it would take over the
other's connections each time, and no scrape would see the cause.

## A higher certified head

A faulty collector can withhold a commit and later show only its header. Waiting for block sync would then halt
the chain, because no honest node has stored that block. The node therefore also passes the commit to consensus, which
fetches the block from the signers' locks.

The first test of the observer case expected the chain to continue once the newest validators returned. It does
not, correctly: their blocks reveal that 5 of 13 validators have lost their votes, which needs an operator.

At first a quorum resumed after 1 s, before a real observer had redialed. A validator now waits 7 s from its start:
an observer notices a dead QUIC connection within 6 s, dials, and sends its head with its next check. 3 s would
cover only outages of several seconds. The wait lengthens every restart of a quorum by up to 6 s. A new network does not
wait, so a quorum that is restored to before its first block is only halted, not kept from resuming. Validators
also pass a higher head on, because an observer may reach only some of them.

A validator below a certified head at first also answered pings with "cannot propose". A faulty proposer could thus have
its honest successors skipped, by showing them its commit before its block. Pings now ignore that head.

## Forks that went unnoticed

| Case | Remedy |
|---|---|
| A restart ended the halt | The pair of commits is stored, and only an operator deletes it |
| The node reached the height of a higher head on another branch, and dropped that head | It compares the two |
| Block sync banned the sender of a certified block with another parent | That block's header is compared like a head |
| The branches ban each other, because their proposers and committees differ, and a ban dropped all evidence | A banned peer has one header compared every 10 s, in the background |
