# Crates for the job plumbing and for witnesses

All nine directories of `basalt-protocol` formed one import cycle. `JobResult` named a type of every component, the outbox
named `JobResult`, and 270 functions took `&mut Context`. No component could move, or be tested, without the others.

| Crate | Has | Knows nothing of |
|---|---|---|
| `basalt-kernel` | `Timers`, `Retry`, `Job<R>`, `Outbox<E>`, `PeerTable`, `Pings`, `Quotas`, `StallDetector`, `Identity` | Messages, events, job results, the chain state |
| `basalt-witness` | Coding, `Dissemination`, `RelayHistory`, `RelayAllowance`, `ChunkHeight`, `validate_parts` | `Context`, `Message`, `Event`, the outbox, the store |
| `basalt-protocol` | The wire encoding and the composition. `chunk/environment.rs` is the only adapter | |

## Interfaces

The outbox is generic over one trait, `Effect`, whose associated types are the message, the event and the job result. Three type
parameters would have appeared in every signature. A `Completion` holds an `Option`, so no result type needs a variant for expiry.

Dissemination borrows an `Environment` of eight fields and appends `Output` values, which the adapter performs in order. We
considered two other designs and built neither:

- A trait that `Context` implements. Its methods would borrow all of the node, as before, and a test would need a mock.
- Giving it the generic outbox. Every function would be generic, and bans and the filter of recipients would move too.

Deferring the outputs is safe because no call reads its own bans or sends. Pings draw from the node's random generator, so
`list_candidate_relays` returns the relays and the caller pings them.

## Evidence

After each move, `basalt-sim --seed N --log trace` for N from 1 to 4 had the same SHA-256 as before it, and so did the output of
`--load stragglers --hosts 8 --seconds 6 --rate 50000 --log warn`, which has the messages and bytes of each kind.

## What stayed in `basalt-protocol`

The choice of committees, growth, the planner, the aggregator and the endorsement writer still take `&mut Context`. The first
three need only the chain, pings and `EndorsementHistory`, and can move next. The aggregator shares `consensus::tally`, which must
move to the kernel first. `Outbox::replica_job_counts` belongs to the replica.
