# A settlement of an invented hold used payment ids during a restart's pause

**Found by** a model that tested the fix of `bug-hold-expires-during-restart-pause.md`, which had caused it.

**Symptom.** A key whose replacement the restart had undone sent a settlement under the id of an undone payment. It was declined as
`hold_not_found`, so the owner could not repeat that payment.

**Cause.** The pause trusted the expiry that the settlement states.

**Fix.** In the pause, a settlement that would be declined is invalid, and waits like a transfer. The builder, execution and the simulator's
checker have the rule. It narrows only `ExpiringSettlements`, so version 5 is unchanged.

**Attack on paper.** Such a key can still use one id for each real hold that it settles and that expires within a minute. That
hold must precede the restart's height. Undoing the earlier fix would instead lose every undone settlement whose hold expires in the pause.

**Test.** `the_pause_after_a_restart_admits_no_declined_settlement`.
