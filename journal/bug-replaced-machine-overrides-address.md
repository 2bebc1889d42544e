# A validator's old machine overrides the address of its new one (open)

- **Found by:** a model that tested the last fixes (fourth-last-1), as a regression of [the requests for the own record](bug-future-address-record.md).
- **Symptom:** The old machine booted while the new one was paused for 12 s. It halted as a duplicate, but the peers kept its address, and a new observer could not reach the validator.
- **Cause:** The old process received the new record and signed a higher one. The new process had used its three requests.
- **Not fixed:** No fix was tried. The requests could start again when a process objects to a duplicate. The earlier fix stays: its bug needed no second process, and no restart ended it.
- **Test:** `keeps_its_address_after_the_replaced_machine_has_run_again` is expected to fail. That a restart repairs the record is from reading the code.
