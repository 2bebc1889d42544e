# An undone opening opened a second account under a successor id

**Found by** a model that tested the repeat of an opening after a restart, later than its id's window.

**Symptom.** The repeat exited with 0 and returned another number for the same key.

**Cause.** The SDK compared the restart's time with the id that it signed. That was already the successor, which is dated later.

**Fix.** The one function that selects a successor refuses it for a registrar, if the first id precedes the last restart and
no id of the order has executed. That covers `execute_order`, `resolve_payment_id` and the wallet.

**Test.** `an_undone_opening_gets_no_second_number_under_a_successor_of_its_id`.

**Cost.** That function does not know the operation, so a registrar's other expired orders from before a restart need a new id too.
The HTTP API sees only the successor, and cannot check this.
