# On a narrow link, a payout's check for a restore timed out

- **Found by:** a model that tested the last fixes (fourth-page-1), as a regression of [the concurrent check](bug-branch-check-outlasts-signatures.md).
- **Symptom:** With 64 shards and 192 to 256 kbit/s, both programs exited with 1 on a healthy network.
- **Cause:** They downloaded 16 blocks at once, and asked further nodes for each after 0.5 s. The copies shared the link, and all timed out.
- **Fix:** Two blocks at once, and another node only after a failure or the request timeout.
- **Failed attempt:** Two blocks at once with the usual hedge delay still failed at 192 kbit/s.
- **Test:** `test_check_of_the_branch_requests_a_slow_block_once`, seen failing. Only the tester's script covers the wallet.
- **Cost:** A node that falls silent during a check delays it by 5 s instead of 0.5 s, and [several can fail it](bug-branch-check-asks-too-few-nodes.md).
