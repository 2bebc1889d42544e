# A transfer to an unknown account was never declined

**Found by** the simulator's seeds 4529, 5140 and 7199. It is a regression of [the fix for late declines](bug-late-decline.md).

**Symptom.** An accepted transfer to an account that did not exist stayed pending, while honest producers built empty chunks.

**Cause.** A producer left such transfers out if the parent block lacked its shard's chunk. A Byzantine replica had every second turn, so that
held for every honest producer.

**Fix.** It leaves them out only if an account has been opened since its shard's last chunk. Otherwise no late chunk can have been invalidated, so a
sender can still invalidate at most every second one.

**Rejected.** Selecting them after some blocks or at random heights, because a sender could then invalidate consecutive chunks and stall the shard.

**Test.** `the_chunk_after_an_omission_declines_an_unknown_recipient_if_no_account_was_opened` in the runtime's `late.rs`.

**Cost.** None. If each omitted block also opens an account, such a transfer still waits, and expires instead of being declined. It moves no money either way.

## The remaining case of version 4

`declines_an_unknown_recipient_although_each_block_without_its_shard_opens_an_account` was expected to fail. After an omission with an opening, a producer cannot know whether its own chunk
will be late, nor which accounts the next two blocks open. If it always selects the transfer, a sender who names the next account invalidates every late chunk and stalls the shard. If it does not,
faulty producers can repeat the omission. Each rule between those only moves the case:

| Select the transfer also if | What remains |
|---|---|
| Two full chunks of openings cannot reach its recipient | Every recipient within many thousands of the last account |
| No announced chunk was invalidated | A faulty producer announces such a chunk instead of staying silent |
| The shard's last chunk was timely, and only one block lacks it | Loaded shards, and two faulty turns in a row. A sender could invalidate two consecutive chunks |

**Attempts.** Five rules were built into `is_decline_deferred` and run on the runtime's test ledger, not on a network. In the first run, every second chunk is omitted by a block with an
opening, and 50 transfers to a nearby unknown account are each valid for 60 blocks. In the second, every chunk is one block late for 600 blocks, each block without one opens an account, and a sender names the next account.

| Select the transfer also | Declined | Included late chunks | Most blocks in a row without a chunk |
|---|---|---|---|
| Never (the present rule) | 0 | 200 | 2 |
| Always | 50 | 0 | 600 |
| Within 8 blocks of its expiry | 50 | 0 | 600 |
| At a random eighth of the heights | 49 | 189 | 5, which is a stall |
| If only one block lacks the shard's chunk | 50 | 150 | 3 |
| If its recipient is 300,000 ids beyond the last | 0, but 50 to a distant account | 200 | 2 |

None was kept. The last leaves nearby accounts, and the one before it leaves two faulty turns in a row. All but the last also let a sender delay a loaded shard without any faulty validator, which is worse than the bug.
A complete fix needs a chunk form without its declines, which is a new validity rule and a second state root, and was not built. The transfer moves no money in either outcome.

## Version 5 removes the cause

Every attempt above kept the promise that a decline is true before the including block. Version 5 weakens it to the block before the
execution height, and moves the wait to the opening: it is reported two blocks after it is final, when no chunk that predates it is
includable. No opening invalidates a chunk, so producers defer nothing, and the test passes. An opening takes two blocks longer, and a client
that learns of the account from a read or an event can still be declined for two blocks.
