# A look-up over many blocks of an ended epoch never finished

Found by a model that tested the clients (api-1).

- **Symptom.** After any change, `get_payments` timed out beyond about 256 blocks in Python, and beyond 1,024 in Rust.
- **Cause.** Each missing link restarted the verification of the whole response, and the cache of commits was smaller
  than a response.
- **Fix.** The headers are verified first, one at a time with 16 concurrent links, and the caches hold a whole look-up.
- **Test.** `looks_up_payments_in_many_blocks_of_an_ended_epoch`.
- **Cost.** Up to about 20 MB of cached commits in Python, and 4 MB in Rust (estimated).
