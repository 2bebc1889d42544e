# A node of 0.3.0 can stay syncing during the upgrade

**Found by** a model that tested the fixes in mixed networks (recheck-core-5). **Open;** no fix has been tried.

**Symptom.** A validator of 0.3.0 that was down at the
activation of version 4 stayed in `syncing_blocks`, and never reported `outdated_release`. Upgrading the node ends that.

**Cause.** Nodes do not answer by the peer's wire version, and 0.3.0 drops what it cannot decode.

**Test.** None, because it needs the binary of 0.3.0.
