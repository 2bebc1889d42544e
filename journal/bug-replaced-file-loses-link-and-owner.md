# Commands replaced a symbolic link, and as root took the file over

Found by two models, which tested tokens and approvals.

**Symptom.** `token revoke`, three `approve` commands and `recovery accept` exited with 0 and left the link's target unchanged. As root, `token revoke` left a file that the nodes could not read.

**Cause.** `AtomicFile` renamed over the given path, and copied only the group and the mode.

**Fix.** `AtomicFile` and `lock_parent` resolve the link, also a dangling one, and the owner is kept. The webhook cursor uses the same function. A rename cannot update other hard links, so the token commands refuse such a file.
Other writers do not, because a backup by hard links must not stop a node. A container that mounts the single file cannot be detected; mount its directory.

**Failed first fix.** It followed any link. A model that tested it planted one as the node's user, and a command of root then gave that user a file in root's directory. A link must now belong to root, the caller or the owner of its target's directory.

**Tests.** `follows_no_link_of_another_user_into_a_foreign_directory`, `replaces_and_locks_the_target_of_a_chain_of_links` and `keeps_the_owner_of_a_replaced_file`.
