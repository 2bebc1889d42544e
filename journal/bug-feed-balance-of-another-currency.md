# The event feed gave a credit the balance of another currency

**Found by.** The promise check, in one of about 250 blocks of the SDK's feed, on a machine so loaded that most chunks were omitted.

**How it showed.** A payment from another shard credited one account with EUR and then USD. The feed gave the EUR credit the USD balance,
and the reverse. A later read of the same height was right. `basalt events` and `basalt webhook` use this feed.

**Cause.** A credit's balance is in the chunk that applies it. After three blocks without that chunk, the feed proves the recipient's history
instead, and copied its balances by position. A shard lists one payment's credits by leg, but an account lists them by currency.

**Fix.** The feed matches each event by its transaction id and posting index. Giving both listings one order would also have worked, but
changes the cursors of account streams.

**Test.** `yields_each_unapplied_leg_with_the_balance_of_its_own_currency` had two balances swapped before the fix.
