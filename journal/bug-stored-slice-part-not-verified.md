# A holder signed for a stored part that it had not verified

- **Found by:** a model that read the slice storage. No sequence of faults on real processes is known to leave such a part.
- **How it showed:** In the simulator, holders with a wrong part under the snapshot's key took it as present and served it, and its requester banned them.
- **Cause:** A download checked only the checksum of a stored part, which does not detect one of [another state](bug-slice-part-outlasts-replaced-block.md).
- **Fix:** It verifies each stored part against the cycle's summary, and downloads it again on a mismatch.
- **Test:** `holders_replace_stored_parts_that_do_not_match_the_snapshot` in the simulator, seen failing.
- **Cost:** A holder that restarts during a cycle, or holds an unchanged snapshot again, hashes its stored parts once.
- **Damage on disk was no bug:** A transfer starts with a read of the whole record, which verifies its checksum and unlists it on a mismatch.
  Every requester verifies the part against the chain, and the next cycle draws new holders.
