# A false clock cost rounds while honest clocks were seconds apart

- **Found by:** a model that added clock errors to generated seeds ([network-time.md](network-time.md); Core 26, seed 612).
- **How it showed:** With honest clocks spread over 10 s and one of four validators Byzantine, heights needed further rounds.
- **Cause:** Network time is the median of the clocks that a node knows. A validator that reports different times to its
  peers gives them different honest clocks as that median, and a timestamp was rejected when medians were over 2 s apart.
- **Fix:** A proposer makes up for lost time only as far as all but a third of stake has come, and a voter accepts a time that
  over a third has reached. The median of the honest clocks lies between the two in every view.
- **Rejected:** The voter's rule without a limit, because faulty stake and one fast honest clock could then move the chain time by a
  day. Each bound counts only within 10 s of the median. A change of the proposer alone would need the lowest sixth of
  stake, which faulty validators can hold.
- **Test:** `false_clock_costs_no_round_while_honest_clocks_are_spread_over_ten_seconds`.
- **Cost:** While over a third of stake has or reports fast clocks, a faulty proposer can date a block up to 10 s ahead. While over a third has slow ones,
  the chain makes up to 10 s more after a halt. Honest clocks that are over 10 s apart can still cost rounds.
