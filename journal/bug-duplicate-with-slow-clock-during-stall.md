# During a stall, a second process with a slow clock halted the older one

**Found by** a model that tested the fix in `bug-duplicate-with-slow-clock.md`.

**Cause.** Only block timestamps corrected a process's start time. If the older process had started after the last block, the copy still seemed older.

**Options.** Signing halt requests only while voting lets both processes start to vote together. The network time is the local clock while no quorum replies. The fastest
peer's clock would let one faulty validator make every process seem new.

**Fix.** Until its id is final, a process also dates its start by the slowest clock among the peers that reply, and it pings the first peer that reports another process. The estimate
falls again when a slower peer replies. Only a final id signs halt requests, so two processes still never halt each other. Changes of up to 1 s are ignored, because a request names one id.

**Test.** `process_whose_clock_is_behind_dates_its_start_by_the_slowest_peer_during_a_stall`.

**Cost.** During a stall, a peer whose clock is as slow as the copy's cancels the correction, and a faulty peer that is the only one to reply can choose which process halts. Exactly one halts in each case.
