# The example back end derived an order's terms in each run

Found by a model that tested the SDKs.

- **Symptoms.** After a kill and a changed setting, a paid refund was stored as failed and paid again. An order that arrived during an outage executed long after its lifetime.
  A recovery continued after any failed void.
- **Cause.** A step stored only its id, and its deadline started at that id.
- **Fix.** An order stores its deadline on arrival, and a step the accounts and the deadline that it uses. A failed void ends the recovery unless the hold has ended.
- **Test.** `test_stored_orders_keep_their_settings_and_their_lifetime`.
- **Cost.** Two more tables. A step of 0.5.0 has no stored settings, and must finish under its configuration.

After a kill, a paid remittance in an added currency was also stored as failed, because the new client lacked the currency. Each order now reads the head first, and a `ValueError` leaves a resumed order undecided.

**Changed test.** `test_leaves_no_order_half_applied` requires one applied order of each type. Since the lifetime counts from an order's arrival, a loaded machine
once let every refund expire between the kills. The test now adds one hold, capture and refund to its final run. Its faults, limits and assertions are unchanged.
