# When an order has had no effect

**Problem.** Five places decided that a failed call meant "no effect", and each accepted `pending`. That state is also that of an id whose
signed attempt is in a mempool or a slow proxy. A caller that trusts `Rejected` pays again under another id.

**Decision.** `Client::decide_order` is the only such place. It follows the id's successors, and returns the executed transaction, "no effect" or unknown.
For an unused id, the cause of the failure decides:

| Cause | Examples | Result |
|---|---|---|
| Invalid | An unopened recipient, an ended hold, an id that is too early | No effect at once, because no earlier attempt can apply |
| Refused | A freeze, a wrong key, a missing co-signature, a closed recipient, an expired id | No effect after 66 blocks or the order's deadline |
| Undetermined | A signer, a key file or a node fails | Unknown at once |

A submission of signed bytes reaches the same height through `postpone_expiry`, so that a batch needs no look-up for each attempt.

**Options for the wait.**

- Unknown at once never ends: the order moves to a successor that is pending again.
- `max_expiry_blocks`, 128, exceeds the default timeout of 120 s, so no default call could ever reject.
- Keeping the first refusal's height for the next call ends that wait, but not for the wallet, and another worker can sign between the calls.
- An account that was frozen before the id's creation proves nothing, because a client checks its keys only once a second.
- Chosen: half of `max_expiry_blocks`, and 2 blocks for the difference between heads. The client's option had that cap, and `prepare_attempt` now has it too.
  A transaction that its owner builds and signs by hand can have any expiry, so no wait covers it.

**New orders.** Python and TypeScript pass an id in every call, so each order of a frozen customer would wait 66 blocks. An id that this process generated under
a second ago, and has passed to no call, therefore counts as new. Another process could send it within that second, but that call would be concurrent, and no
rejection binds a concurrent or later call. The id's own time cannot replace this record: a killed command is rerun within two seconds.

**Cost.** A refused order under a stored id takes 66 blocks instead of one. A payment that succeeds needs no further request.
