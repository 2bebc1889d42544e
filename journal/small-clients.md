# Many small clients

**Problem.** A node held 8,192 connections and 512 streams, and each new client evicted an established one. Each single transfer had its own submission, a second
copy, a read of its sender, and a proof of the payment set at every height of its wait. Each account stream read its account at every height.

**Roofline.** Beyond a batch, a single transfer needs one read, one write and the parsing of HTTP and JSON. A stream without events needs only its `height` events.

## Design

One `Batcher` serves four kinds of shared work: barriers, submissions, look-ups and idle streams. The first batch starts at once, so an idle node adds no delay.

| Change | Reason, and what it costs |
|---|---|
| Only the first attempt of a submission is shared | The examination of an invalid one can need a barrier, which must not delay its neighbors |
| A look-up is by transaction id first, and by payment id only while pending | The index needs no proof of the payment set. Expired, pruned and registrars' ids are looked up alone, because they can take seconds |
| Members without a result move to the next height's batch | Waking a request polls its whole connection |
| At most 200 reads of routed senders a second | Beyond that, a wrong key has the disposition `unknown`, as in a batch |
| From 16 streams of a shard, one page of the shard shows who must read | A gateway then downloads that shard's chunks |
| Idle streams share 4,096 `height` events a block | 100,000 writes a second would take cores |
| A connection is established by its first request | Only then is it known whether it belongs to a flood. Refusing at `accept` would favor whoever came first |

These changes were measured together, except for two on a busy machine with a development build, 6,000 clients and two API threads. Leaving waiting members
in their batches and dropping the 200 ms timer of the isolation check, with one middleware layer less, took the gateway from 345 to 278 µs for each transfer (one run each).

## Measurements

`scripts/benchmark_clients.py` with release builds on 32 cores: 16 validators, 4 shards and a gateway without shards. CPU time is that of all nodes or of the
gateway, for each credited transfer. Three alternating runs of 10 s with 400,000 accounts, on an idle host:

| Case | Credit p99, ms | Network, µs | Gateway, µs | Added MiB |
|---|---|---|---|---|
| Before, 7,000 clients at 3,500/s | 1,203; 1,203; 1,269 | 3,075; 3,033; 3,257 | 1,185; 1,175; 1,234 | 401; 389; 362 |
| Batches at 7,500/s | 1,112; 1,122; 1,121 | 352; 395; 396 | 25; 29; 31 | 45; 33; 38 |
| 15,000 clients at 7,500/s | 1,168; 1,183; 1,178 | 529; 618; 588 | 202; 249; 237 | 587; 575; 609 |
| 15,000 streams beside batches | 1,105; 1,128; 1,112 | 372; 449; 412 | 76; 94; 86 | 273; 279; 281 |

The first row has half the rate, so its share of the validators' fixed cost is twice as large. Single transfers cost 1.48 to 1.56 times the CPU time of batches, and the
target is 1.3. Three further runs of 14 s with 200,000 accounts compared thread counts. That host withheld 25 to 354 CPU seconds in each run, so their latencies say little.

| API threads | Network CPU over batches | Gateway, µs | Credit p99 (of batches), ms | Added MiB |
|---|---|---|---|---|
| 32, the default | 1.34; 1.44; 1.34 | 230; 245; 237 | 1,170 (1,161); 2,096 (1,440); 1,313 (1,337) | 612; 589; 601 |
| 2 | 1.06; 1.11; 1.36 | 162; 199; 204 | 1,445 (1,198); 2,274 (1,534); 7,044 (1,391) | 333; 374; 397 |

Two threads save CPU time and memory, but all answers of a block then queue on them, so the default stayed. A profile of the development build has a third
of the gateway's time in the kernel and a sixth in `malloc`; no function of Basalt exceeds 2%.

With TLS and a token, 4,000 streams took 24 KiB each (development build, one run). The machines allowed 20,000 open files, so **100,000 connections were not run.**
