# The SDKs accepted the statements and events of one lying node

Found by a model that tested the clients (known-11).

- **Symptom.** An omitted, invented or falsified credit, or a false closing balance, was returned without an error.
- **Cause.** The SDKs checked only the heights and the order of one node's answer.
- **Fix.** Each statement page, and each block of Python's events, is compared with a second node's. A third decides a
  difference, and otherwise the call fails.
- **Not done.** Proved balances at both ends would miss errors that cancel and false references, and need past states. A
  listing still rests on one node if no other answers, so that one healthy node or one archive can serve it.
- **Test.** `test_one_node_cannot_falsify_a_listing` and `keeps_only_what_both_pages_list`.
- **Cost.** Twice the statement requests and event streams. If all other nodes are silent, each page takes 3 s longer.
