# `change propose` polls only 32 nodes (no bug)

- **Found by:** a model that read the client, and suspected a wrong estimate of the online stake of 800 validators.
- **Why it is no bug:** The poll reads only the nodes' releases, to choose three that check the change. Each computes the online stake of all
  validators from the acknowledgements in its chain state (`ChainState::is_online`), and the client computes none.
- **What the limit does:** If the 32 nodes that answer all run 0.3.0, the command fails and asks for an upgraded one. It sends no change.
- **Tests:** `refuses_a_rotation_without_which_no_quorum_is_online` and `sends_no_approvals_if_no_upgraded_node_answers`. No network of 800 validators was run for this.
