# One slow replica could stall a node's routed listings

- **Found by:** a model that followed a tester's lead about the `remote_chunks` permits.
- **How it showed:** A replica that answered within each query's timeout of 8 s held all 32 permits with four pages, which
  delayed the listings of every shard. It also got every retry, because the SDKs cancel after 5 s and only a timeout was penalized.
- **Fix:** One shard has at most 8 permits. A peer that takes 3 s for a reply, or for the chunks of a page, is asked last for
  10 s, and that page ends with the chunks that have arrived.
- **Tests:** `slow_peers.rs` in the gateway's `api` tests.
- **Cost:** Shorter routed pages on slow links, and 8 instead of 32 concurrent chunk downloads for one shard.

**Lead, read but not run.** A routed page has no single deadline. Each of its steps has one, a client's timeout cancels the request and is retryable, and
the slow peer is asked last in the retry. A deadline for the whole page would only replace that timeout by another retryable error.
