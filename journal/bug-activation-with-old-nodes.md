# A version was activated while too many nodes ran an earlier release

A known issue, reproduced by a model that tested those: 44% of stake had installed the new binary without restarting, all approved, and the chain halted at the activation.

**Cause.** An approval shows the release of the command that signs it, not that of the running node.

| Option | Assessment |
|---|---|
| `approve` asks its node | Keys may be offline, and the node can change afterwards |
| Acknowledgements carry a version | A new block format, which the earlier release cannot decode |
| **The node that gets the change uses its peers' wire versions** | Chosen. The handshake authenticates them, and earlier releases already send them |

**Fix.** If the latest connection to any validator had a wire version without the new protocol version, the other online validators must meet the thresholds of the approvals by themselves:
five-sixths of stake and three replicas of each shard, or two-thirds if forced. The refusal names the outdated validators. `propose` and `submit` both get it.
Releases 0.4.0 and 0.5.0 lack the check, so the client sends them no activation.

**Limits.** It is no validity rule: the commands of 0.5.0 can still send an activation to a node of 0.5.0.

**Second attempt.** The first fix counted a validator as upgraded if the node had not connected to it since its start. Another model halted a chain through such a gateway.
Those validators now count as unready, and the refusal is the retryable `node_behind`. A gateway that too few validators allow therefore cannot submit an activation.

**Tests.** `activates_a_version_only_once_enough_running_nodes_support_it` and `sends_no_activation_to_a_release_that_does_not_check_the_running_nodes`.

The load generator had a related mistake: `wallet-mix` refused a chain that a restart had moved to version 5, because it read only the genesis and the changes. A model found that by reading, and
`accepts_a_chain_that_a_restart_has_moved_to_version_5` shows it.
