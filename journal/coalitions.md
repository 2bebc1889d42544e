# Coalitions under load

No load test had an adversary, and the adversaries of the other tests stayed silent or were banned at once. The attacks now rewrite
the messages of one production node each, so the simulator and a real node share them. Figures are transfers/s of 25,000 offered,
on 42 simulated hosts with 20% of stake, seed 1 and 20 s unless stated. Single runs differ by about a tenth.

The coalition is whole hosts. With random validators, a crash would free CPU time for their honest neighbors and an attack would not.

## First measurements

Over two seeds and 30 s, a crash left 13,500. Committee growth and late inclusion had already removed the endorsement attacks, and
nothing reads `witness_bytes` any more, so it need not be endorsed. Below 90% were the relay flood (8,900), withheld parts with two relay
layers (9,600), and the three combinations (2,600 to 4,600).

## Withholding relays

| Option | Result |
|---|---|
| Members report suspects in pongs, and producers weigh them by stake | Not built. A majority threshold misses a relay that serves half of its members, and a lower one lets a third of stake steer the choice |
| Each member scores its region's relays, and pulls replacements with the first part | Kept: 12,600 to 20,600. It needs no trust, and a standby remembers requests that precede its part |
| The same, asking the producer at once if trusted standbys are too few | False suspicions sent requests across regions that the standbys could have served. Removed |
| A part counts as missed if it is later than the repair delay | Overload made honest relays suspects, and the pulls added load: 40,200 to 56,500 at 90,000 offered on 12 hosts, three seeds. With only parts that never arrive, 55,200 to 69,200, as without scores |
| Twice the standbys while a tenth of the relays are suspects | Kept. Not measured by itself |

## Floods

Declined transfers count as demand, and cost nothing. But so does a payment between two own accounts, so counting only applied
transfers protects nothing. Headers also merge the credits of one recipient and omit local ones, so counting credits would hold a shard
that pays one merchant at its base allowance.

Demand now comes from the latest two chunks, which stops a producer from multiplying its own allowance in each turn. What a member can
verify is waste: a payload that never decodes, although it asked the producer. It then relays only small payloads for that producer. A
relay says when it refuses, and the producer makes the copies, so a wrong restriction costs an honest producer only its uplink.

The flood went from 9,400 (crash 14,600) to 17,500 (crash 18,000). The second pair also had the relay scores and a planner that sized
chunks by the first third of endorsements.

## Combinations

Validators that endorse one chunk in three never count as silent. Nearly every committee then grows, chunks are two blocks late, and
their successors compete with them. A fixed committee of 115 seats showed what a right first length could gain.

| First length | With withheld parts | `all-withholding` |
|---|---|---|
| From silent validators only | 11,700 | 7,600 |
| From the failures of the producer's own previous chunk, 40 s | 13,200 | 6,700 |
| Fixed at 115 | 16,500 | 11,900 |
| From the 85th percentile of recent certificates, with a later planner | Not run | 8,900 |

A producer's own turns are too rare to learn from. The percentile is kept. It is reduced by a tenth, because a long prefix reaches its
quorum first and would otherwise sustain itself.

A planner that shrinks only after two slow chunks and backs off two blocks later was worse: 7,100 for the combination, and 11,700
instead of 17,600 after a crash.

The combinations still miss the goal with 20% of stake (41 to 65%) and 33% (23 to 63%). With 3 cores a host instead of 1.6 they leave
68 to 85% and 21 to 44%, so saturation is not the only cause. After a crash, backups take the producers' turns and rounds are skipped early.
Attackers instead spend the committees' time on chunks that they withhold, and each loss multiplies the others. Pulls from the producer
cost a further sixth (13,200 to 10,900), because faulty members may each fetch a whole witness. Neither is fixed.

The table is of commit acd015f. Of its 450 runs, 21 returned no output and were not repeated.
