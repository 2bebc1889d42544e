# Attacking payments and account control on real nodes

A model that wrote none of the code read the rules and then attacked local networks of 4 to 16 processes, through the wallet, the Python SDK and
HTTP. Holds were not built yet. A faulty producer was considered only by reading. Nothing minted or stole money, falsified a statement or stopped a shard.
`audit` and `trial-balance` passed after each scenario, with the exception below.

## Findings

None needed a change of the validity rules. Each has a regression test in `crates/basalt/tests/process/authorities.rs`.

| | Observed | Fix |
|---|---|---|
| 1 | **Pay twice.** Keys a and b approve, and the account changes from 2 of {a, b, c} to 2 of {a, b, d}. The docs called the approvals revoked, and `proposal submit` rejected them. HTTP then executed them, so an owner who paid again would pay twice | The SDK selects approvals by the current keys, like the ledger. The docs say that only the sequence number revokes |
| 2 | After a restart, `recovery reopen` could not sign for a registrar with several keys, so openings stayed suspended | `--key` repeats |
| 3 | `--set-controllers` reset the recovery delay to 24 hours, which shortens a longer one in the answer to a stolen controller | It keeps the current delay |
| 4 | On version 4, the wallet retried a payment or an account change until its timeout and reported an unknown outcome. It also wrote proposals | The SDK rejects an inactive feature before it signs |
| 5 | `proposal submit` paid a recipient that had closed since the proposal | It refuses, except for a repeat |
| 6 | Of 16 concurrent HTTP submissions of one proposal with different expiry heights, one paid and 15 got status 200 with the state `expired` | A submission gets the error `expired` with the disposition `unknown`. A look-up by transaction id still says `expired` |

The alternative for 1 is a digest that covers the hash of the key set, so that any key change revokes. It changes a validity rule, and prefetched
segments derive digests without the accounts, so it was not built. Without it, a lower threshold can complete a partly approved proposal.

## What held

| Scenario | Result |
|---|---|
| 720 random operations on 12 accounts in 12 rounds, each signed against one state and submitted at once: up to 16 legs, repeated accounts, legs to the payer, key sets of up to 8, freezes, closures, tight deadlines. Three validators were killed and wiped | 426 executed, and 203 lost their keys or were frozen first. All 796 statement entries matched receipts, events, running balances and sampled past balances. No debit followed a freeze |
| 400 payments with 17 signers of 8 keys each | Final within 4 blocks |
| 2,500 payments of 16 legs on two accounts in one block | 80,000 entries and events, all proved |
| Legs whose sum exceeds 64 bits | Declined |
| Controllers from A to B to A | The request stayed void, and the freeze stayed |
| A restart that undoes an unfreeze, a freeze, a proposal and new controllers | The request and the approvals were void, also over HTTP. The freeze could be repeated |
| Version 4, then activation | Nodes refused every new operation and `--set-controllers`. All worked afterward, with statements across the activation |
| All four replicas of a shard wiped after key sets, new controllers, freezes, a request, a closure and a proposal | The certified snapshot restored each field, and the recovery completed. History below it was lost as documented, so `audit` could not start at the genesis and a repeated proposal was `unknown` |

## Remaining limits

- Naming a frozen account as a controller lifts its freeze for that term. By the code, naming it as a treasury lifts it for good. `change propose` does not refuse either.
- The accounts that `recovery reopen` reserves belong to one key of the registrar until they return to their owners.
- A proposal with the full lifetime of 7 days gets a retryable refusal for about one block, because admission uses the time of the shard's last chunk.


## Holds

A second model that wrote none of the code attacked holds on a network of 4 processes and 2 shards, through the wallet, the Python SDK and HTTP.
Nothing minted money, paid twice or falsified a statement. The model that directs the work checked the two changed rules on paper.

| | Observed | Fix |
|---|---|---|
| 7 | **Steal.** A thief holds 50 USD for an accomplice. The SDK completes the recovery, which unfreezes the account, and the accomplice settles. Only the wallet refused | A rule: with held amounts or sent holds, a completion installs the keys, and leaves the account frozen and its request due. The controller voids, and then completes again or unfreezes |
| 8 | **Lock.** A thief sends 256 holds from the account whose legs debit only a co-signer, by one cent each. After the recovery the owner gets `too_many_holds`, for up to 31 days. The controller's void was declined, and nothing was held, so the wallet's check did not apply | A rule: the due recovery of a hold's sender permits the void too |
| 9 | `hold list` omitted co-signed holds, so a controller had to search the statement | It reads the statement backward until the legs explain the proved held amounts |
| 10 | A statement's closing balance omitted held amounts without a sign | The wallet adds the current ones. Those of a past period remain a known issue: their proof needs a replay or all later entries |

For 7, a refusal in the SDK would have missed HTTP, and needed an override in each language and in proposals. A decline would have forced the controller
to void honest card authorizations. The cost of the chosen rule is one more transaction for an account with holds, and that the event `recovered` no longer implies an unfreeze.

| Scenario | Result |
|---|---|
| Settlements with invented legs: 16 of 2^64 - 1, two of 2^63, unopened accounts, the lock's account, the highest ids, another settler | All declined with `hold_not_found`. The controller could neither pay nor void early |
| 20 concurrent settlements of one hold, with different amounts | One paid |
| 40 settlements and 20 voids, 200 ms apart across the expiry | 23 paid, the last 2 s before the expiry, and 17 were declined. 16 voids applied, and 4 followed the release |
| All validators paused from before the expiry until 5 s after it, with 4 settlements submitted around the pause | All declined with `hold_expired`, and the holds were released |
| A co-signature of 2 of {a, b, c}, submitted after a change to {a, b, d} | Refused |
| Three runs of 300 random operations on 16 accounts, 30 at a time: up to 16 legs, co-signers, short expiries, freezes, closures. One began with a killed replica, and one had a validator that forged records, batches and credit heights | All 4,809 statement entries matched the receipts, the running and held balances, and sampled past reads. `audit` passed after each |

Not tried on real nodes: payment ids after their window, grants of a congested destination, and a producer that forges holds, which only the simulator has.

### Remaining limits

- By the rules, 128 accounts with 256 holds of one cent limit every sender of their shard to 16, and 2,048 more fill it for 31 days. One account cannot.
  The registrar opens them all, and the controller can void their holds after a freeze and the recovery delay. The run that tried this was stopped before 10,000 holds for lack of time.
- A frozen settler can neither settle nor void, so its holds last until they expire.
- The example back end keeps each hold whose settler is its processor, also one that a thief created. The processor can void it.

## A producer that forges holds

A third model that wrote none of the code built a node without the rules of holds, whose producer has every account's key. Two of 8 validators ran it, with 27% of stake and half of one shard's replicas.
They first created 43 holds and a freeze in a valid chunk. Each forgery had a new network, because honest nodes ban its sender for 10 minutes.

| Forgery | Honest members |
|---|---|
| A capture of 101 from a hold of 100. A capture by a stranger or by the controller, or with another key. A void by the payer | Name the invalid transaction or signature |
| A release before the expiry, with an altered expiry or an invented id, twice in one chunk, or after a void | The same |
| A hold of a frozen sender, without its co-signer's key, or 1 ms longer than 31 days | The same |
| A capture within the inclusion delay or after the expiry, from a frozen account, twice, or to another recipient. A controller's void without a recovery. A hold that has expired, or debits a frozen co-signer | Derive a decline, and so another chunk hash |
| No releases | Accept the chunks. The honest producers released all 40 expired holds |

None of the 21 forgeries became final. After each, no node had stopped, the payer's long holds were unchanged, a transfer from that shard succeeded, and `audit` passed.

Two controls show that the chunks were otherwise valid. A correct capture by the same producer became final. With all 8 validators faulty, 9 of 11 repeated forgeries became final, and the unchanged `audit` named each chunk.
The other two, which end a hold twice, stopped the faulty replicas at the assertion that compares their state with the header.

A release is optional, so a shard whose replicas are all faulty can keep expired amounts held, as it can omit any transaction.
