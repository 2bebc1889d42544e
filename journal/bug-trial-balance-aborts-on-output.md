# `trial-balance` aborted if it could not print

Found by a model that tested the wallet (wallet-4).

**Symptom.** With a closed pipe or a full disk as its output, it ended with SIGABRT after it had written the file.

**Cause.** `println!` panics on a write error.

**Fix.** The audit and snapshot commands ignore a closed pipe, and report other errors. `trial-balance` then exits with
3, like the other wallet commands.

**Tests.** `trial_balance_exits_with_3_if_it_cannot_print_and_with_0_on_a_closed_pipe`.

**Cost.** None.
