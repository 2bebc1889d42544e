# A false clock costs rounds while honest clocks are seconds apart (open)

- **Found by:** a model that added clock errors to generated seeds ([network-time.md](network-time.md); Core 26, seed 612).
- **How it shows:** With honest clocks spread over 10 s and one of four validators Byzantine, heights need further rounds.
- **Cause:** Network time is the median of the clocks that a node knows. A validator that reports different times to its
  peers gives them different honest clocks as that median, and a timestamp is rejected when medians are over 2 s apart.
- **Not fixed:** Accepting any timestamp that a third of stake has reached would let faulty stake and one fast honest
  clock move the chain time.
- **Workaround:** Synchronize the validators' clocks.
- **Test:** `false_clock_costs_no_round_while_honest_clocks_are_spread_over_ten_seconds`, expected to fail. It scripts
  the false reports instead of repeating seed 612, and first checks that the same clocks cost no round without them.
