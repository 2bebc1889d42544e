# Python's events rested on one node for 30 s after an outage

Found by a model that tested the fixes of the clients and payouts (recheck-pay-5).

- **Symptom.** A lying node hid a credit 8 s after the other nodes had recovered.
- **Cause.** A failed search for a second node was repeated only after a backoff.
- **Fix.** No block is yielded [without a second node](bug-one-node-falsifies-listing.md). That replaces a search in the background.
- **Test.** `test_events_continue_once_another_node_answers`.
- **Cost.** The stream waits during such an outage.
