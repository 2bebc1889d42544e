# A look-up of 4,096 payments in distinct blocks timed out in Python

Found by a model that tested the clients (api-13).

- **Symptom.** The call failed after 19 to 26 s, and stalled other threads.
- **Cause.** Each commit was verified twice without yielding to the event loop, and all rounds shared one deadline.
- **Fix.** Verification yields after 16 headers and keeps its results. A read that has made progress is repeated with a
  new timeout.
- **Test.** `test_look_up_continues_after_its_timeout_while_it_verifies_headers`.
- **Cost.** A look-up of several ids may take longer than one read timeout.
