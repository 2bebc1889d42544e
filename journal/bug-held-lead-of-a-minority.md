# Validators that kept running refused payments after two-thirds of stake restarted

- **Found by:** a model that checked the promises (history-check-3). No release had it.
- **Symptom:** The chain time was 600 s ahead of correct clocks. After the others had stopped for 110 s, no proposal of the running validators became final, and their shard executed nothing.
- **Cause:** They made up for the halt, and the restarted majority refused that time. [The first fix](bug-held-lead-stops-shard.md) gave the held time up only once the chain agreed with the clocks.
- **Fix:** A validator gives it up once 8 consecutive blocks are dated below what it would have proposed. That is direct evidence that the quorum lacks the time, and it replaces the comparison with the clocks.
- **Test:** `running_minority_gives_up_a_lead_that_the_restarted_validators_refuse` in the simulator, seen failing.
- **Cost:** For those 8 blocks, the proposals of the running validators cost a round each, and their shards may execute no payment.
