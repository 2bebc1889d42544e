# A genesis with the lowest `max_expiry_blocks` cannot pay

**Found by** a model that tested changes (epochs-7). **Open;** no fix has been tried.

**Symptom.** With `max_expiry_blocks = 4`, every transfer of the wallet expired. With 8, all were credited.

**Cause.** Clients sign for half of that value, and a transaction cannot execute in its last two blocks.

**Test.** `refuses_a_genesis_whose_expiry_is_too_short_for_clients` in the simulator, expected to fail.
