# Python never passed a block with over 64 MiB of events

Found by a model that tested the clients (history-4).

- **Symptom.** After the backlog of a hot account, `iter_events` rejected the honest stream for good.
- **Cause.** It limited what the ledger does not, and gave a whole block 6 s.
- **Fix.** The limit becomes 4 GiB after two nodes have exceeded it, so that one faulty node cannot raise it while
  another answers. Each MiB restarts the timeout and delays hedged requests.
- **Test.** `test_events_pass_a_block_above_the_initial_size_limit`.
- **Cost.** The first 64 MiB of such a block are read twice more. The block must still arrive within the transaction
  timeout.
