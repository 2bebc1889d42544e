# A missed node stops a restored chain if the chain time was ahead

- **Found by:** a model that read the handling of replaced branches. **Open.**
- **Symptom:** If the chain time led the clocks by more than the outage lasted, a missed node halts every validator, or makes them wait for its blocks.
- **Cause:** Its blocks are dated after the reset, like those of a fork that has run since, which must stop the chain.
- **Fixed:** The validators [skip to none of its checkpoints](bug-checkpoint-of-a-replaced-branch.md), and a missed validator without a record of any reset
  [checks its head](bug-missed-validator-keeps-replaced-head.md) whatever its time.
- **Not fixed:** Excusing such blocks needs a bound on the lead, which no restored disk knows. Without one, a real fork with confirmed transfers would halt nobody.
  A running observer, or a validator with the record of an earlier reset, that has pruned the validators' heads or has a lost change can also keep answering.
- **Test:** `replaced_block_stops_no_validator_if_the_chain_time_was_ahead` is expected to fail.
