# A test took a draining backlog for the rate after a crash

- **Found by** CI: `attacks::withholding_relays_and_floods_leave_nine_tenths_of_the_rate_after_a_crash` on seed 4.
- **Symptom.** At 25,000 transfers/s offered, the crash gave 28,046/s, withheld parts 25,998/s and the flood 23,310/s. The limit was thus above the offered rate.
- **Cause.** After the crash, the 4 s of warm-up had two blocks and 2,944/s, against three and 14,037/s under the flood. The measured 12 s then had 13 blocks and that backlog.
  Over all 16 s, the flood left 96% of the crash's transfers.
- **Rates.** Of seeds 1 to 16, the old check passes on all with 0.3.0, and on all but 4 now. Only there does the crash exceed the offered rate; elsewhere it gives 19,500 to 24,200/s.
- **Fix.** The baseline is at most the offered rate, which changes nothing on the other 15 seeds. A new check requires 90% of the crash's total since the attack began, when
  there is no backlog. Both pass on all 16 seeds. The workload, the timing and the 90% are unchanged.
