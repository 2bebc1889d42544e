# The id of an unpaid co-signed order is `credited`

A known issue, reproduced by a model that tested those. It is not fixed.

A customer can use an order's payment id for a transfer of one cent. The look-up of that id then says `credited`, which is true of the id, and has the other terms.
It takes no terms, and the ledger does not know the order, so it cannot answer differently. `get_order_status` takes the terms, and proves `unpaid`.

**Why the plain look-up cannot be fixed.** An order exists only outside the ledger. The same ledger and the same request arise if the transfer of one cent *is* the caller's order, and then `credited` is the promised answer.

| Attempt, on paper | Why not |
|---|---|
| An id that commits to its terms, with a validity rule that refuses others | Callers choose their ids, so no bit is free to mark such an id. A successor and a renewed order would need other ids than the documented ones |
| A co-signer reserves the id on the ledger | Any account could then spend another's ids |
| The SDK remembers the orders that it has co-signed | The answer would depend on the process that asks |

`test_id_of_an_unpaid_order_is_not_credited` is expected to fail.
