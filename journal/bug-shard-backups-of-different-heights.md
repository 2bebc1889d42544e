# Backups of shards with different last heights restored a shard that never ran

**Found by.** A model that retested the storage fixes (recheck-store-3).

**How it showed.** After the loss of all disks, the chain continued from the highest backup. A shard whose backup ended
one block earlier lacked that block's chunk for good.

**Cause.** `restore` always copied through a backup's last height, and the procedure assumed one backup.

**Fix.** `restore --height`, to which the procedure passes the lowest last height. One restore sees only its own backup,
so it cannot detect the mismatch itself.

**Test.** `restores_through_a_height_on_either_side_of_the_newest_base` in the `audit` tests.

**Cost.** A height below the newest base replays from the first one.
