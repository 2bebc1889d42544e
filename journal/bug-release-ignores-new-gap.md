# A replica confirmed a handover for a gap that it had never requested

Found by a model that read the handover of retired validators, and reproduced in the simulator.

**Symptom.** A replica reported that a retired validator had nothing of what it lacked. It then lost further chunks, and
kept that report, so the validator could be released with their only copy.

**Cause.** Only an answer with records removed a validator from `exhausted_sources`.

**Fix.** A scan that finds a new gap forgets the empty answers of each validator that retired at or after its first height.
Clearing them at every change of the requests would not do: those move with the retention window, and could postpone a release
for a whole retention.

**Test.** `retired_validator_is_asked_again_for_a_new_gap`.

**Cost.** Such a gap delays the release by one more pass over the requests.
