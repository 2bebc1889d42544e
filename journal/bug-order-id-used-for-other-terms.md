# The id of an unpaid co-signed order is `credited`

A known issue, reproduced by a model that tested those. It is not fixed.

A customer can use an order's payment id for a transfer of one cent. The look-up of that id then says `credited`, which is true of the id, and has the other terms.
It takes no terms, and the ledger does not know the order, so it cannot answer differently. `get_order_status` takes the terms, and proves `unpaid`.
Ids that commit to their terms would close this, but they change the format of ids that callers choose themselves. That was not attempted.

`test_id_of_an_unpaid_order_is_not_credited` is expected to fail.
