# A validator's old machine overrides the address of its new one

- **Found by:** a model that tested the last fixes (fourth-last-1), as a regression of [the requests for the own record](bug-future-address-record.md).
- **Symptom:** The old machine booted while the new one was paused for 12 s. It halted as a duplicate, but the peers kept its address, and a new observer could not reach the validator.
- **Cause:** The old process received the new record and signed a higher one. The new process had used its three requests.
- **Fix:** The three requests start again with each new connection to a peer. The old process must take over that connection to leave its record. Two running processes then replace each other's record until one halts as a duplicate.
- **Test:** `keeps_its_address_after_the_replaced_machine_has_run_again`, which now gives each run its own connection.
