# After a fork, nodes serve the discarded branch's epoch proof

- **Found by:** a model that tested the runbook (runbook-1).
- **How it showed:** One branch of a fork had activated a change. Nodes of the other, longer branch fetched its proof, stored it and
  served it, so every new client rejected every head. Most of them did not halt. After the runbook's recovery, the wiped nodes kept
  that proof in `genesis.epochs.json` and banned every peer.
- **Cause:** A node added any proof with a valid commit, although its own chain had passed that height in the same epoch.
- **Fix:** Such a proof is not added. Its header goes to the comparison of heads, which halts the node and its peers with
  `conflicting_commits`. The runbook now also deletes the epochs files of the discarded branch.
- **Limit:** A node that knows the change cannot tell the other branch from a forgery by retired keys, so it does not halt on it. It
  stops advancing, and the operator must delete its proof.
- **Test:** `epoch_proof_that_contradicts_the_own_chain_proves_a_fork`, seen failing.
- **Cost:** None.
