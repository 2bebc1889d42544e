# Rounds of a rebalancing

**Problem.** Runs on several machines, without a shared file, must move each surplus once while customers keep changing the balances.

| Option | Assessment, all on paper |
|---|---|
| Ids from the balances that were read | One customer's payment between two reads gives other ids. A run that sees a debit without its credit also plans again |
| One id for each sender, position and period | Two plans can pair the members differently, and their mixture overpays one |
| The members' sequence numbers | Revokes their open proposals, and does not see a credit in flight |
| A lease, which the loser waits for | The rerun after a kill waits for the whole lease |
| Read again and correct | Never ends under traffic, and empties a member meanwhile |
| A lock that names a height | Chosen. The plan is a function of that height, so every run signs the same terms under the same ids, and can finish another's round |

The lock is a declined transfer, as in a payout. It goes to another index than a payout's, or each payout of that member would have to read every such lock.
A round's ids are dated so that they expire after 128 blocks. Otherwise a run could finish a plan that is an hour old.

**Limit.** A run reads the last round of the current id window, and that of the previous window for 256 blocks. If a destination shard is stalled beyond that with a credit in
flight, one more round in each window can send a share of the remainder. The money stays in the group, and the first run after the stall corrects it.
