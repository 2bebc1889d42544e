# A genesis with the lowest `max_expiry_blocks` cannot pay

**Found by** a model that tested changes (epochs-7).

**Symptom.** With `max_expiry_blocks = 4`, every transfer of the wallet expired, and `basalt load` credited none.

**Cause.** Clients signed for half of that value, and a transaction cannot execute in its last two blocks.

**Fix.** Both SDKs cap a signature's lifetime at half of the value, but not below 4, which every chain allows. `basalt load`
signs a second ahead, so it refuses a chain on which that outlasts the signature. Refusing such a genesis was rejected,
because chains that already have one must still open and pay.

**Tests.** `pays_on_a_chain_with_the_lowest_max_expiry_blocks` (seen failing), `test_expiry_can_execute_with_the_lowest_max_expiry_blocks`
and `refuses_a_chain_on_which_signed_transfers_expire_unsent`.

**Cost.** None with 8 or more.
