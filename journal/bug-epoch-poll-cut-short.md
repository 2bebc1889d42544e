# A deadline cut the poll for later epochs short

Found by a model that tested the clients (api-8).

- **Symptom.** Both SDKs accepted an outcome that retired keys had signed, although an honest node answered in 0.2 s.
- **Cause.** The poll inherited what was left of the 0.5 s of the key check, which a faulty node can choose, and counted
  as a success at that deadline if any node had answered.
- **Fix.** The wait for further nodes no longer depends on the deadline, and a poll that the deadline ends has failed.
  The poll also precedes the request for the head.
- **Test.** `a_deadline_does_not_shorten_the_wait_for_later_epochs`, in both SDKs.
- **Cost.** If most listed nodes are silent, a read with a timeout below 5 s fails.
