# A transfer at a node that is lost or cut off

**Problem.** A cut-off replica accepted transfers, and its clients resent them after 3 s, or after 4 blocks in the SDK. A credit p99 of 3 s leaves about 1 s for that.

| Option | Verdict |
|---|---|
| Answer `accepted` only once another region has the transaction | No. Each response would take up to 160 ms, which limits a sequential sender to 13,000/s |
| Send each transaction to two regions | No. It doubles admission |
| Hedge after two blocks | No. Under load every transfer would be sent twice |
| **The node notices the cut and says so, and clients probe a silent node** | It costs a healthy network one request to `/healthz` for each 0.4 s, client and node with a waiting request |

- An [isolated](isolation.md) node refuses submissions, and ends the requests that wait for a block with `node_behind`.
- A gateway gives the first replica of a submission 0.4 s instead of 2 s, and asks silent validators last.
- The SDK probes the node of a long wait. It asks the next one after 0.8 s without an answer, and a batch resends what a lost node had accepted.
- The load generator times a submission out after 0.5 s instead of 0.9 s. It used to make three immediate attempts, which the cut-off region's other replicas used up, and
  then waited 6 s. It now makes six, which do not lengthen its backoff.

A region of a quarter network was cut off at 50,000/s, once before and once after, with other changes in between. The times are to the credit.

| Clients | Before: p99.9, maximum | After |
|---|---|---|
| In the cut-off region | 7.1, 10.4 s | 5.1, 5.8 s |
| In another region | 5.3, 5.6 s | 5.3, 5.8 s |

The failover no longer adds to the tail. The p99 of 4.5 s is that of late chunks. The SDK's part was tested only with mock nodes.

**Cost.** A load generator whose own machine stalls changes replicas needlessly: 736 times in one run, against 28 to 98 for the others.
