# One node of 0.3.0 overrode the refusal of a change

- **Found by:** a model that tested storage and recovery (second-store-2).
- **Symptom:** During a rolling upgrade, `propose` and `submit` accepted a rotation that
  [stranded a shard's only history](bug-rotation-strands-history.md), although the upgraded nodes refused it.
- **Cause:** Any acceptance outranked every refusal in `Client::send_change`, and the approvals went to three nodes unchecked.
- **Fix:** The client reads the nodes' releases and omits those of 0.3.0. It checks the change without
  approvals, and sends them only if most answers accept it. If every refusal won, one faulty node could block all changes. A majority of
  all nodes would let two old ones, or a fast one, outvote an upgraded one.
- **Test:** `sends_approvals_only_if_most_upgraded_nodes_accept_the_change` and `sends_no_approvals_if_no_upgraded_node_answers`.
- **Cost:** Up to 32 status requests and three checks for each submission. A tie is a refusal, and an upgraded node's retryable error
  is not bypassed through an old node.
  A network without any upgraded node needs the command of 0.3.0.
- **Failed attempt:** The first fix let the old nodes decide if no upgraded one reported its status, so an outage skipped the checks.
