# Two rules of the brief depend on the network's size

**Found by** a model that compared the documents with the brief (Core 21, BR-4, BR-5). No code changed.

**"No validator stores every shard."** The placement guarantees it for replicas. But a validator with the share `s` of stake also holds each
snapshot slice with probability `1 - (1 - s)^37`, at the reference network's 37 holders a slice. It has all 1,024 slices of that network
with probability below 10^-72 at 5% of stake, 8 * 10^-10 at 10%, 10^-4 at 12% and 0.08 at 15%. With one slice for each of 64 shards, it is
3 * 10^-5 at 5% and 0.27 at 10%. With 800 validators the mean share is 0.125%, so it does not matter there. Skipping one slice
for each validator was tried earlier and dropped ([shard-recovery.md](shard-recovery.md)).

**"Endorsers hold none of the shard's data."** The draw excludes the genesis replicas if they hold at most an eighth of stake. Twelve
replicas of 800 validators hold about 1.5%. Even if repair replaced all twelve, they would fill about 1.5% of the seats, and the capture bound
already covers a third of stake in any hands. A replica that is seated re-executes the witness like any other member.

docs/recovery.md and docs/committees.md state the sizes.
