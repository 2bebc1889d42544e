# An observer's status page said "No recent block" while blocks arrived

**Found by.** A model that retested the API's fixes (recheck-api-3). No release has it.

**How it showed.** While the validators held the chain time after a long stop, the page showed an error and hid its figures.

**Cause.** A block's age comes from its timestamp unless the phase is `resuming`, which an observer never has.

**Fix.** Five consecutive new heads of a constant age count as a running chain whose time is behind.

**Test.** `test_blocks_of_a_constant_age_show_that_the_chain_time_is_behind`.

**Cost.** The page shows the error for the first five blocks.
