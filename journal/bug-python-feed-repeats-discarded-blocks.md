# Python's feed repeated a block that its caller had discarded

Found by a model that tested the SDKs.

- **Symptom.** `next(feed)` and `islice` skipped nothing, and a loop that read no block never ended.
- **Cause.** A signal handler can raise between the return of `next` and the caller's assignment. The iterator detected that as a block that was
  freed unread, which is also true of a discarded one.
- **Fix.** Each block owns a guard of the extension, whose destructor records whether an exception is propagating. Only such a block is repeated.
- **Rejected.** Always advancing, which loses blocks to signals again. `__del__` and callbacks of weak references, from which the interpreter hides
  the exception.
- **Test.** `test_discarded_block_is_not_repeated`. The tests of exceptions are unchanged.
- **Cost.** Two small objects for each block.
