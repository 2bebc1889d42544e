# Python's events rested on one node for 30 s after an outage

Found by a model that tested the fixes of the clients and payouts (recheck-pay-5).

- **Symptom.** A lying node hid a credit 8 s after the other nodes had recovered.
- **Cause.** A failed search for a second node was repeated only after a backoff.
- **Fix.** The search continues in the background, and the comparison resumes when it succeeds.
- **Test.** `test_events_are_compared_again_once_another_node_answers`.
- **Cost.** Continuous connection attempts during the outage. A block that follows 3 s without a search waits for one.
