# Resets at different heads did not spread

- **Found by:** a model that read the code.
- **Symptom:** If the reset validators' heads differed by a block, the others could keep no record of the reset, and would halt on a replaced block.
- **Cause:** A third of stake had to report one height and one hash.
- **Fix:** A node takes the highest height that a third of stake reaches, as it does with the time. It takes the hash only if that much stake agrees on it.
- **Test:** `adopts_the_resets_of_validators_that_had_different_heads`, seen failing.
- **Cost:** None.
