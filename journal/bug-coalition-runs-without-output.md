# Coalition simulations without output (not reproduced)

- **Found by** a model that [measured the coalitions](coalitions.md) on acd015f (Core 31): 21 of 450 runs printed nothing.
- **Cause.** Unknown. The command kept only the first line and no exit status. That line is empty for a panic, and for a process that is killed for its memory.
  A violated check or a halted chain would have printed a line.
- **Evidence.** The table of 039e246 needs a result from each of its 495 runs. On b9165b6, 30 runs of different attacks at 20 and 33% of stake all exited with 0, in
  1.1 to 1.7 GB each. At the old rate, so small a sample would also pass about one time in 4.
- **Fix.** `scripts/coalitions.py` now keeps the first line of a panic, or the exit status.
