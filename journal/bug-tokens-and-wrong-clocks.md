# A gateway's wrong clock revived expired tokens, or refused all valid ones

Found by a model that tested the operator's tools.

- **Symptom.** With a clock 2 hours behind, an expired token paid. With one 2 hours ahead, every token got the final `unauthenticated`. The node
  stayed ready, no alert fired, and its clock offset read 0.
- **Cause.** Only the wall clock decided. An observer sends no pings, so its offset compared the clock with itself, and no alert read that metric.
- **Fix.** The head's timestamp plus the monotonic time since its arrival is a lower bound on the time, and expires tokens too. If only a wall clock that is
  over 60 s ahead of it calls a token expired, the answer is the retryable `node_behind`, and `/readyz` fails. So does it with an unusable access file. An
  observer's offset uses the start of its height, and `BasaltClockWrong` reads it.
- **Rejected.** Trusting only the chain time, which is behind after a long outage and would then revive tokens.
- **Test.** `wrong_clock_revives_no_token_and_refuses_none_finally`, and `deploy/alerts.test.yml`. The scope test's chain, which was dated 1970, now has a
  current time, because it expects `/readyz` to succeed.
- **Cost.** While the chain time is over 60 s behind, nodes with tokens are not ready. A node with a clock that is behind *and* only old blocks has no
  evidence of the time until it has caught up.
