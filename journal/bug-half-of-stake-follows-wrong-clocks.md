# With a quarter of stake down, a restart of half makes the chain follow wrong clocks

**Found by** a model that tested the chain time (runbook-7).

**Symptom.** During a hold, one of four validators stopped and two restarted. Ten minutes later the chain time was a day ahead, although
the promise needs a restart of two-thirds.

**Cause.** Only measured claims of over a third of stake stopped the confirmation of steady clocks, and a stopped validator sends none.

**Fix.** The ten minutes run only while two-thirds of stake are new or have measured that time.

**Test.** `steady_clocks_confirm_nothing_while_a_third_of_stake_is_stopped_or_has_measured` in the simulator, seen failing.

**Cost.** If faulty and stopped validators together have a third of stake after a long outage, payments wait for an operator's confirmation.
