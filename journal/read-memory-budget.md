# One budget for the memory of reads

**Problem.** The gateway limited reads by count: 512 listings, 4 cached pages, 6 cached chunks. Each count assumed a size from the time of plain
transfers. With payments of 16 legs, three different routes aborted a validator ([the bugs](bug-reads-exceed-memory.md)). Removing the copies
lowers the factor, but 512 reads of a record of 3,000 payments would still take over 1 GB.

**Difficulties.** A read learns the size of a record only after it has loaded it. It holds earlier records while it waits for more, so
reservations can deadlock. And one height can be larger than any sensible budget, but must be readable.

| Option | Why not, or why |
|---|---|
| Reserve the worst case once | A record can have 30 MB decoded, so 128 MiB would admit four reads. With a round trip of 160 ms that is 25 statements a second |
| Load first and charge afterwards, as a debt | All reads that were admitted before the first charge still load. That is the reported failure |
| Evict the largest holder, as for responses | A flood of equal reads evicts each before it ends, and closes connections whose requests would succeed in turn |
| Ask the replica for the size first | It needs a new query, and a peer can lie |
| **Reserve an estimate, then the real size; drop and reload a value that does not fit** | Chosen. A small read pays one lock, and a large one under pressure a second load |

Deadlock and the largest height have one answer: one scope at a time has an *overdraft*, and never waits for memory. The peak is therefore the
budget plus one read. Reservations belong to a scope instead of to values, so every route is covered without a change, and errs on the high
side. A loop that drops what it has loaded opens an inner scope.

A client may hold as much as it leaves free, and a route as much as its client could still add. Unlike a fixed share, that needs no guess at the
number of clients.

**Wrong guesses.** The first draft woke every waiter at each release, which is quadratic in a flood; now one read of each route listens. It also
reserved while holding the permit for a peer's chunk, which the overdraft's holder needs for its next chunk. That permit now follows the reservation.

**The first abuse run** had 32 connections for each of 19 reads, at a validator that was capped at 480 MB. It aborted. With `MALLOC_ARENA_MAX=2` the same
run peaked at 314 MB: glibc keeps the peak of each of 16 blocking threads, so 47 MB of live past reads had added 237 MB. Fewer arenas [can block the event
loop](api-sharing.md), so the gateway uses fewer threads: 4 disk reads and 2 expansions instead of 8 and 3. In that run a small read from the flood's address also
starved for 80 s, behind the other routes and the permits for downloads. Small reservations now have their own class and a minimum share, and chunks need no such permit.

In three groups, the reads then peaked at 312, 299 and 350 MB (one run, development build), but a flood of all routes from 40 addresses still aborted a validator.

## One budget with the bodies and the connections

That flood has 1,440 connections with slow readers, and the cap permits about 570 MB of `VmData`. The suspect was the allocator's arenas, which was wrong. A heap profile misled too:
under heaptrack the node built few responses, and peaked at 229 MB. Sampling the unprofiled process showed `VmData` rising 150 MB more than resident memory within three seconds. JSON
buffers grow by doubling, and their leases counted only the length. Besides, requests, responses and reads had separate budgets of together 512 MiB, and a response had no cover between the end of its scope and its lease.

| Peak `VmData` in MB, one run each, development build, without a cap | 1,440 connections | 4,320 | 14,400 |
|---|---|---|---|
| Before | 661 | | |
| Exact buffers that are leased inside the scope, and one pool of 192 MiB | 496 | 548 | 614 |
| A validator's connections also count | 494 | 405 (with the cap) | 493 |

Under the cap, three runs with 1,440 connections then peaked at 458 to 502 MB, and one with 7,920 at 505. The first step's parts were not measured apart. A read *pins* its reservation in the pool of the bodies, and evicts unread responses for it. Reads have at most 128 MiB, so a lease of 64 MiB, the largest proof, never waits for a read.
A fixed split would have been simpler, but would leave submissions a third of their earlier memory even without any read. Connections lower both limits by up to 96 MiB without a wait, because
the accept loop must not wait for a read. Observers are exempt: their 131,072 connections would keep the budget at its minimum in normal use.

**Cost.** Requests alone get 192 MiB instead of 256. A validator with 5,000 connections has 32 MiB for reads.

**Not reserved.** A value between its load and its measurement: at most 4 disk reads, and about 85 replies of peers for each route of a client.
The caches have their own limits in decoded bytes: 32 MiB of event pages, 16 MiB of peers' chunks, and 16 MiB of chunks for each stored shard. Each
keeps its newest value, whatever its size. A height is expanded whole, at 136 bytes an event, because cursors and balances depend on all of it.
The overdraft and the connections beyond 96 MiB are outside the budget too. Floods of chunks of 8 MiB were not measured.
