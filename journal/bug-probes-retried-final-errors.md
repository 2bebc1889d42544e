# The fault runner's probes retried every error

**Found by.** A model that reviewed the tests.

**How it showed.** No fault run could detect a false `not_retained`.

**Cause.** The probes, and the abuse test's honest client, treated all errors alike.

**Fix.** A final error fails the run, except `account_not_found` below the account's opening and `not_retained`. Those
requests are sent again after the faults, and must not succeed. That missed a `not_retained` that stays false, and one
after the first events of a stream. The checker now reports each one if its own replay finds every chunk, and any other final error of a read.

**Test.** `accepts_only_retryable_errors_and_final_ones_that_may_be_true` in `basalt-faults`, and
`requires_a_final_error_of_a_read_to_be_true` in `basalt-check`. With the binary of 0.3.0, this run reported eight false
`not_retained`, and with e5d517d none (one run each):

    basalt-faults run --binary BINARY --dir run --seed 2 --rate 100 --seconds 100 --schedule kill-shard \
        --set protocol.snapshot_interval_blocks=8 -- --block-interval-ms 400 --repair-after-blocks 10

**Cost.** None.
