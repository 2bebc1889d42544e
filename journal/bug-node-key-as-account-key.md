# `key show` printed an account key for a consensus key

Found by a model that tested the clients (Clients 27).

- **Symptom.** The seed of a validator could become the key of an account.
- **Cause.** Both files have one format.
- **Fix.** `key show` and `--new-key` refuse the names of a node's key files.
- **Test.** `never_takes_a_node_key_as_an_account_key`.
- **Cost.** An account key with such a name must be renamed. A renamed node key is not recognized.
