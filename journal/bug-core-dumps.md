# A core dump could hold a node's keys

**Found by** a model that read the service file.

**Symptom.** None was seen. A violated invariant aborts the node, and the service permitted core dumps.

**Fix.** `basalt node` sets its limit for core dumps to zero before it reads a key, under any supervisor.

**Test.** `survives_sighup_and_more_connections_than_file_descriptors` reads the limits of the running process.

**Cost.** An abort leaves only its message and backtrace.
