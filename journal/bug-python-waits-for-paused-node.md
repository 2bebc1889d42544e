# With long blocks, Python waited minutes for a paused node

Found by a model that tested the clients, as a lead.

- **Symptom.** With 60 s blocks, payments beside a paused replica ended as unknown.
- **Cause.** A submission asks the node to wait four blocks, and Python allowed that time, 245 s in all, although a node waits at most 30 s.
  The call's 120 s ended before it asked another node. The Rust SDK had the limit.
- **Fix.** A request times out after at most 35 s.
- **Test.** `test_waits_no_longer_for_a_node_than_the_node_may_wait_for_blocks`. On six validators with one paused, 3 of 24 payments ended as unknown without
  the limit. With it, all were credited within 89 s.
- **Cost.** None. With such blocks a payment can still outlast 120 s, which is then unknown and safe to repeat.
