# A new wallet process accepted an older height

Found by a model that tested the clients (known-9).

- **Symptom.** With one replaying node and the others down, `balance` showed height 6 after height 57.
- **Cause.** One head suffices if no other node answers, and the wallet stored no height.
- **Fix.** It saves its height beside the genesis. Below that, it asks up to 12 nodes and needs a majority of at least
  two, which a restored chain has.
- **Not done.** Requiring two heads would stop every read with one healthy node.
- **Test.** `only_a_majority_of_nodes_can_report_a_height_below_the_saved_one`.
- **Cost.** One small write for each command. A single node of a restored chain is refused until `genesis.height` is
  deleted.
