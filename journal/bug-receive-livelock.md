# A validator that lacked CPU time never reconnected after a partition

**Found by** a model that tested the protocol, after the full network had shown it.

**Symptom.** With 0.7% of a core and 127 peers, a validator had at most 12 of them 100 s after a partition, and 22 MB of unread datagrams.

**Cause.** It answered every probe, each answer started a handshake, and each handshake timed out behind the others in the socket's buffer.

**Fix.** A socket that has not been empty for 2 s, and has yielded less than its capacity meanwhile, has stale datagrams. The node discards them. It then
answers probes and starts dials at one per peer in 64 s, and at least two a second each, until no probe has been refused for 15 s, or for at most 120 s.

**Options.** Late timers were my first signal, but a paused process has those too, and would then reconnect slowly. A saturated socket alone is no signal
either, because a validator with a large stake reads a full buffer in a fraction of a second. Timestamps from the kernel would be exact, but the UDP library does not return them.

**Result.** The same validator had 122 of 127 peers 35 s after the partition, in one run.

**Tests.** `only_a_long_backlog_of_few_reads_is_stale` and `spaces_answers_and_dials_for_a_bounded_time`.

**Cost.** A node that is starved only briefly can take a minute to regain all peers. The rate is fixed, and does not follow the CPU time that is available.
