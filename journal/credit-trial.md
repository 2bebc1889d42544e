# Trial: minting, hiding and repeating a credit

A model that wrote none of protocol version 5 read its validity rules and its verifier, and then attacked local networks of real
processes. **It found no way to mint, hide or repeat a credit.** It found three faults of availability.

## Method

A script rebuilt every balance from the chunks' JSON, and derived each credit's height from the overlay's rules. Each run compared
that model with:

- receipts, and the balance and statement that a random honest node gave right after `credited`;
- four rings of accounts, which each passed on a whole balance as soon as it was `credited`;
- a live `basalt events`, past ranges of it, and the API's shard and account streams;
- 62 verified statements, the same periods from the API in both orders, and 248 past balances;
- the trial balance of 20,000 accounts at **every** height.

The audit had to pass from the genesis and from backups, mostly of heights with credits in flight. Networks had 12 or 16 validators and 4 shards.
One shard's `protocol.max_chunk_bytes` was 20,000 to 40,000, and bursts made it apply batches in parts.

| Fault | Runs | Seen |
|---|---|---|
| 27% of stake withholds batches and bodies, sends late chunks and omits others | 2 | 169 late and 175 omitted chunks |
| 27% forges inbox roots, watermarks, history peaks and roots, credit heights, records and batches (`--forgeries`) | 1 | 20 blocks needed a later round; false bodies got their senders banned |
| Three of a shard's four replicas stop, or all four; one later loses its disk | 2 | With all four, 23 omitted chunks |
| All replicas of a shard lose their disks with 64 credits in its inbox | 1 | Recovery from the certified snapshot, with an archive for the history |
| Activation from version 4, twice with withheld batches and late chunks | 8 | Up to 2,403 credits in flight; twice a batch was applied partly under each version |

The 14 runs had 141,412 transfers, 1,350 immediate spends and 1,605 trial balances, and no difference from the model. No spend was declined.
Another run checked an added currency's treasury, a new account and transfers to oneself.

### A lying node

A proxy in front of the client's only node answered with valid proofs of other heights, accounts, shards and times, with old heads, and
with false errors. It also omitted, repeated, swapped and replaced records, items, transfers, inbox batches, chunks and history leaves, and
hid a transfer behind its true hash. The chain had heights of both versions.

3,089 runs of `balance`, `statement`, `events` and `payout` got at least one lie. 786 ended with the model's answer, and the others
with an error. Of these runs, 459 repeated a finished payout without its journal, and none paid a row again.

## Found

| Fault | Cause | Fix |
|---|---|---|
| An accepted transaction waited behind credits, or for ever | At a budget of 2 KiB, transactions had a reserve of 512 bytes, and a single one never more than 1,024. The floor on the budget had fixed only chunks without credits | A chunk's first transaction may exceed the budget. The floor is deleted; 61 seeds of the activation test pass without it |
| The SDK called an honest balance invalid | JSON responses were limited to 2 MiB. Four counted batches from each of 1,023 shards exceed that | An account has the limit of bulk responses |
| A routed statement before version 5 failed permanently | The gateway believed replicas that called their *current* state pruned. The test for this had been reduced to any error | That claim gives `shard_unavailable` again |

The largest chunk, of 81,599 openings, has 8,955,602 bytes. It fits a gateway's 9.25 MiB, and a test now routes it and its registrar's record.

## Changed tests

Restored: the budget of 9,000 bytes under version 4, with exactly 192 more under version 5; the producer's witness limit under version 5;
the exact error and the whole page in two tests of false listings; a lying replica among suspended ones; and the simulator's withheld
chunks, omitting proposer and catch-up of a hot shard. The other changes are as strict as before, or delete tests of the batch exchange.

## Not tried

- A producer that declines prematurely or forges a witness ran only in the simulator.
- No shard history was near the SDK's limit of 64 MiB. A page holds the transfers of every batch that one chunk applies, so a hot account
  that receives about 500,000 transfers with long references during a stall would exceed it (calculated).
- The small budgets overloaded their shard, and the machine was saturated, so the runs give no figure for latency.
