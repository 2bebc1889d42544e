# A restore kept replaced blocks below the backup's first height

- **Found by:** a model that tested the recovery procedures (procedure-7).
- **How it showed:** A missed observer was brought up to date from a backup that started above its head. It became ready, and reported replaced payments as `credited`.
- **Cause:** The home and the copy had no common block, so nothing was compared, and the node confirmed only its new head.
- **Fix:** `restore` compares the home with the network, and `import` with the source's earlier blocks. Without a common block, `data/branch` also lists the home's head, and the node
  [confirms](bug-restore-of-another-branch.md) each listed height, which covers `--offline`.
- **Tests:** `blocks_below_the_copied_heights_are_compared_or_left_for_the_node_to_confirm` and `restored_node_also_confirms_the_blocks_that_its_home_had_before`.
- **Cost:** A second check at the start after such a copy.
