# A batch under a rate limit stopped although it progressed

Found by a model that tested the clients.

- **Symptom.** At 20 transfers a second, a payout of 1,500 rows stopped with 824 `unknown` rows, each signed 8 times.
- **Cause.** It signed up to 28,672 rows at once, and every expiry counted toward the limit of attempts.
- **Fix.** An expiry counts only if no entry executed during that attempt. It also lowers the number of signed entries to what did execute, and each execution raises that by one.
- **Test.** `continues_under_a_rate_limit_and_signs_few_entries_again`.
- **Cost.** The first signatures beyond the rate are still wasted once. Starting with a small number would slow every unlimited payout.
