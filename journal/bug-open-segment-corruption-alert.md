# Corruption in an open segment raised no alert

Found by a model that tried the alerts (Clients 28).

**Symptom.** A record that was corrupted while its node was stopped was logged and repaired, without
`BasaltDataCorrupt`.

**Cause.** The recovery of an open segment did not count what it dropped.

**Fix.** It counts each file with a corrupt record or a quarantined tail. An incomplete last record, which any crash can
leave, does not count.

**Tests.** `counts_corruption_in_the_open_segment_but_no_incomplete_record`.

**Cost.** A power loss that tears unsynced records in place can raise the alert on a healthy disk.
