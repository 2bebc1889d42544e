# An undone settlement could not be repeated if its hold expired during the pause

**Found by** a model that tested holds across a restart with `--pause-blocks`.

**Symptom.** The merchant had been paid above the restart's height. The repeat waited for the end of the pause, and was then
declined as `hold_expired`.

**Cause.** Releases waited for `resume_height`, but the expiry did not, and no settlement could execute before it.

**Fix.** From version 6, `ExpiringSettlements` admits a paying settlement during the pause once its hold expires within 60 block intervals.
`approve` and `join` list the undone settlements with their expiries.

| Option | Attack on paper |
|---|---|
| Extend the expiry | A hold would pay after the time at which its owner was told that it could not, and proofs of `unpaid` would be false |
| Admit every settlement | A thief's hold, which an undone freeze had stopped, would pay before that freeze is repeated |
| Admit only expiring ones (chosen) | The same, but only if that hold expires within a minute of the restart's start, which a thief cannot know when creating it. It pays no more than the hold, to its own recipients, and a repeated freeze still stops it |

Validity only grows with time, so a late chunk stays valid. The mempool does not know the time after an outage, so it admits
these, and the gateway and the builder decide.

**Test.** `the_pause_after_a_restart_admits_only_the_paying_settlement_of_an_expiring_hold`. The simulator's checker has its own copy of the rule.

**Not fixed.** A hold that expires during the outage itself, and any on a chain of version 5. The list names those payments, and `restart-limits.md` shows why no rule can pay them.
