# A busy sender starved accepted transactions

**Found by** a model that tested the core (ledger-1).

**Symptom.** A sender with a backlog of payment ids also sent one transfer with a nonce. That transfer, and another sender's, expired while
later ones executed in every block.

**Cause.** A sender's queue is ordered by nonce, with payment ids first, and each entry took the age of the oldest one behind it. So every
new entry was as old as the starved one, and preceded it and all other senders.

**Fix.** An entry takes only an age that is at most four blocks above its own.

**Test.** `lower_nonces_of_a_busy_sender_do_not_starve_its_older_transfer` in the mempool.

**Cost.** Under a backlog, a nonce that arrives over four blocks after a higher one may execute after it, which the rules permit.
