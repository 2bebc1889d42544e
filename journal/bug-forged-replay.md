# A node that is far behind keeps blocks that retired keys have forged

- **Found by:** a model that reviewed the epochs ([epochs-review.md](epochs-review.md); Core 12).
- **How it showed:** A peer with over two-thirds of an ended epoch's keys served a block or checkpoint of that epoch that
  is off the chain, and the node stored it. A validator also took one from a forged commit certificate. The node then stopped
  advancing, or caught up by a checkpoint and kept the forged block without a gap in its history.
- **Cause:** A forward replay checked only each block's commit. Nothing linked the block to the latest epoch.
- **Fix:** The node applies the clients' rule, with their `ProofVerifier` (`sync/finality.rs`). It accepts an answer up to its
  last block that is of the latest epoch, linked, or the parent of a block whose signers keep over a third of stake. If there is none, it
  asks the sender for the skip links from the end of the last ended epoch, with the backfill's request, which 0.3.0 answers too.
  Links start at the epoch proof's header, because a chain that is halted there has no later block and may need this node's vote.
- **First attempt:** The links alone failed the test, because an observer learned of later epochs only from a checkpoint. It now
  asks for epoch proofs with each block request while its head is over a minute old.
- **Missing links:** A model that read the fix found that a node asked for links without end if every peer lacked a block of the path. After six such requests it
  asks for any checkpoint (`archive_takes_a_checkpoint_if_no_peer_has_the_links_to_an_ended_epoch`).
- **Still open:** Without a current `genesis.epochs.json`, a forgery that precedes every honest answer is stored. No fix is possible. Take a chain that never
  changed its keys, with its other validators down, and a forger with the same keys, who delays the honest answers. The node gets the same messages from both,
  and must follow the first. Any wait only sets the delay that the forger needs, and the node cannot even reach validators whose network keys it does not know.
  Once it learns the later epoch, it [asks those validators](bug-checkpoint-hides-replaced-branch.md) and halts
  (`node_that_has_stored_a_forged_block_halts_once_it_reaches_honest_validators`).
- **Tests:** `forged_history` in the simulator (the tests of a block, a checkpoint and a certificate were each seen failing; the
  open case is an expected failure), and `link_path_leads_from_the_epoch_end_to_any_height_in_few_requests`.
- **Cost:** None in the latest epoch. In an ended one, the last block of each answer is fetched twice. Once the signers keep a third of stake
  or less, each answer costs a further round trip, and blocks before version 3 are downloaded at least twice unless their hashes are saved.
