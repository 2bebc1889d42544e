# An epoch's end made honest replies invalid

**Found by.** A model that checked the promises, from a reading of the code after nodes had logged about 400 invalid replies.

**How it showed.** If an epoch ended during a search for a pruned block, the node rejected and penalized every peer, and
answered `history_unavailable`. That this caused all of the logged replies is not established.

**Cause.** A new epoch invalidates a verifier's hash links. The search linked the height first, and checked each reply
against the verifier's later state. Both SDKs did the same with a range of headers from before version 3.

**Fix.** The search checks replies against the linked hash itself, or only against their commit in the latest epoch, and
repeats with a link if that epoch has ended meanwhile. The SDKs link again when a range finds its link gone.

**Test.** `finds_a_block_whose_epoch_ends_during_the_search` in the gateway's `api` tests,
`links_again_if_an_epoch_ends_during_a_range_request` in the Rust client's, and
`test_links_again_if_a_range_request_outlives_its_links` in Python.

**Cost.** A block that is fetched again has its commit verified again.
