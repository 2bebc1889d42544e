# A discarded event iterator logged an error

Found by a model that tested the clients (seen without a script).

- **Symptom.** After failed reads, Python logged `aclose(): asynchronous generator is already running`.
- **Cause.** An exception put the iterator in a reference cycle. The garbage collector then closed its nested generators at once.
- **Fix.** The inner generator stays referenced until the outer one has closed it.
- **Test.** `test_collected_iterator_logs_no_error`.
- **Cost.** None.
