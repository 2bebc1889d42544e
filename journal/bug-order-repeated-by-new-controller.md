# A new controller executed a repeated order again

Found by a model that tested the ledger's operations.

- **Symptom.** After `--set-controllers`, a repeated `account unfreeze --payment-id` ended a later freeze.
- **Cause.** An id is single-use only for its sender, and the command took the current controller.
- **Fix.** `Client::resolve_sender` looks the id and its successors up under each other controller whose term could have used it. Every call that takes a payment id, and every wallet order, uses it, so voids are covered too.
- **Test.** `repeat_under_new_controllers_gets_its_first_outcome`.
- **Cost.** One look-up for each such term, only for an id that was created before the term's end or up to 5 minutes later. A token must then reach the former controller. A client of the HTTP API must still store the sender with its order.
