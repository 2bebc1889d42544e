# A snapshot download on slow links started again without end

**Found by** the simulator's `snapshot_download_finishes_although_every_part_exceeds_its_timeout` on seed 3, after version 4 had changed the
draws of each seed. It failed on 5 of 30 seeds, as it does on 0.3.0.

**Symptom.** With sources of 100 kB/s, a download of 20 parts was abandoned after 8 to 15 s while parts kept arriving. The next one chose a newer
snapshot and began again. Four failing seeds had not finished after 90 s.

**Cause.** Every request times out on such links, and a download was abandoned once each source had 32 timeouts in all.

**Fix.** A valid part resets its source's count. A source that is only slow can still be replaced by another offer, once.

Seeds 23 and 24 still failed. A request that timed out was repeated at once, so the sources' queues filled with duplicates of the same few parts.
And the offers of the replicas with the busiest links arrived after the download had started, which left one or two sources. A request is now repeated only
after those of all other parts, its late answer counts, and a late offer adds a source.

**Failed attempt.** Extending the timeout of the requests that wait behind an answered one. The first timeouts precede any answer, and 7 of 40 seeds failed.

**Test.** That one, unchanged, which passes on seeds 1 to 60.

**Cost.** A faulty source that sends a part every few seconds keeps a download until another replica offers a snapshot.
