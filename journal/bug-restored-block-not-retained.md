# A restored block stayed `not_retained` for 30 s

**Found by.** A model that read the source (Core 24).

**How it showed.** A validator's report of missing blocks outlasted its restore from a backup.

**Cause.** The cache of such reports had only a lifetime.

**Fix.** A report holds only for the connection that carried it. A relayed one, whose connection is not visible, holds
for 1 s.

**Test.** `asks_a_validator_again_for_a_block_once_it_has_reconnected` in the gateway's `api` tests.

**Cost.** None.
