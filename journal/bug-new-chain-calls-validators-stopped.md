# A new chain refused a rotation and called its running validators stopped

Found by the script of operator-11, whose set-up failed on a loaded machine.

**Symptom.** Right after the start, with all nodes ready, `change propose --rotate-keys` failed with "online_stake is 0 of
total_stake 400" and advised starting the stopped validators.

**Cause.** A validator is online once a block holds its acknowledgement. Block 1 holds none, and the next few may lack some.

**Fix.** Through block 32, while a validator has no acknowledgement, a refusal that depends on who is online is the retryable
`node_behind`. The commands retry it.

**Test.** `calls_no_validator_stopped_before_the_first_acknowledgements`.

**Cost.** In those blocks, a stopped validator is reported late.
