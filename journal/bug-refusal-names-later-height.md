# A refusal named a height at which its cause had ended

Found by the promise check, once: "account_frozen is justified" failed for an answer with height 31, from a node that had been started a second before the request.

**Which side was wrong.** The run's directory was gone, so the cause is inferred from the code. The checker's model of that flag agreed with 3,335 account reads of the same run.
The gateway reads the sender at whatever height its replica has. If that is above its own head, it waits for that block, and then takes its *latest* head to show that the transaction has not executed.
It gave every refusal that last height. A node that is catching up applies several blocks at once, so an unfreeze could lie between the two.
The refusal itself was true at a height within the request, and only its `height` was false.

**Fix.** A refusal that follows from an account names the height of that read. That covers `invalid_signature`, also for a co-signer, `unknown_sender`, and the errors of nonces and sequences. The checker is unchanged.

**Test.** `refusal_names_the_height_of_its_cause_on_a_node_that_catches_up` replaces a key and restores it while the gateway waits.
