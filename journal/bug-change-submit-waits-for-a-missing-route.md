# `change submit` warned and waited on a network of 0.3.0

Found by a model that tested the new command with nodes of 0.3.0.

**Symptom.** The command succeeded, but printed `route_not_found`. With one of four nodes stopped, it took 22.8 s instead of
8.6 s.

**Cause.** It saves the validators' addresses, whose route 0.3.0 lacks. That counted as a failure, and the stopped node made
the call retry until its timeout.

**Fix.** A missing route means no records, once half of the nodes have reported it. Before that, the call looks for
upgraded nodes.

**Tests.** `lists_no_records_if_the_available_nodes_lack_the_route`.

**Cost.** While at least half of the nodes run 0.3.0, the command may miss the addresses that the others have announced. The
upgrade's last steps save them.
