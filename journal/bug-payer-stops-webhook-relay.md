# A payer or a renewed token file stopped the webhook relay

Found by three models that tested the connectors.

| Symptom | Fix |
|---|---|
| 14 payments of 16 legs made a body of 135 KB, which a default Express receiver refused forever | A message over 64 KiB is halved until it fits. Its parts extend its id, so all other messages keep the ids of 0.5.0 |
| U+0000 in a reference made a PostgreSQL receiver fail forever | The relay and `basalt events` write U+FFFD. Refusing it in the API would not stop a faulty validator or cover the existing history. The SDKs keep the exact text, which a settlement needs |
| The relay exited while its token file was absent | After the start, it keeps the previous token |

**Tests.** `divides_a_large_body_and_replaces_null_characters`, and the relay's test in `access.rs`.
