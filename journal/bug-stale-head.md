# Answers came from a stale head

Found by models that tested the SDKs, the wallet and an outage of all validators.

- **Symptoms.** Two cut-off nodes kept a client stale without limit. A statement through a final height omitted its credits. The chain's time preceded a receipt of the same client.
  A hold lost the length of an outage. One stale node let the wallet pay a closed account.
- **Cause.** A refresh asked two nodes, nothing checked the head's age, a statement ended at the cached head, and height and time were separate counters.
- **Fix.** The head is the highest header that the verifier has accepted. A refresh compares three nodes, and up to 12 if the head is over two blocks and a second old. A statement that may
  reach the head refreshes it, and a later bound passes a read barrier. An id or a deadline waits for a current block. If three new blocks remain old and no node says `resuming`, the local clock is taken to be ahead.
- **Failed attempts.** Always asking three nodes made one silent node of three delay each refresh by 0.5 s, so it is now skipped for 30 s unless the head is overdue. A maximum age would end all reads during a halt.
- **Tests.** `heads.rs` of the SDK, and `test_stale_node_hides_no_closure`. `test_children_draw_their_own_keys_and_ids` drew ids from a halted mock, and now uses a network.
- **Cost.** One more request for each refresh. No id is generated during a halt. A client whose clock is ahead waits three blocks once.
- **Open.** Only validators report `resuming`, so a client of observers alone takes that phase for its own wrong clock.

## Heights that went back

Found by models that tested the SDKs and the known issues.

- **Symptoms.** Reads without a barrier ignored the saved height. A new Python process accepted a replayed head. A replay made a credited payment `debited` again.
- **Fix.** The saved height is part of every `min_height`. Clients of a network file share the wallet's file. A client remembers its last 65,536 proved credits.
- **Not chosen.** Refusing an old first head cannot tell a replay from a wrong local clock, and a replay of advancing blocks passes it.
- **Tests.** `no_read_answers_below_the_saved_height`, `credited_payment_does_not_become_debited` and `test_next_client_of_a_network_file_refuses_an_older_head`.
- **Cost.** At most one small write for each block, and about 10 MB for the credits. A client without a writable directory must still pass its height.
