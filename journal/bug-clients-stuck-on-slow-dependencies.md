# Clients never got past a slow name server, a dead HTTP/2 connection or a slow signer

Found by two models that tested the connectors.

| Symptom | Cause | Fix |
|---|---|---|
| While the first name server was down, no client connected by host name | The 2 s timeout of a connection cancelled each look-up, which needs 5 s | A look-up outlasts its connection. Later attempts share it, or use the host's previous addresses after 500 ms. A longer timeout would have slowed every failover |
| After a proxy's worker hung, every retry failed | A timeout resets only one HTTP/2 stream, and the retries kept the connection in the pool | Clients use HTTP/1.1, like the nodes |
| A signer with a fixed cost of 1.1 s got one message per call | The next size was `1 * 2 s / 1.1 s`, rounded down | A call may take twice as long as the fastest one, within 2 to 8 block intervals |

**Tests.** `later_attempts_use_a_look_up_that_has_outlasted_the_first` and `batch_adapts_its_calls_to_the_speed_of_the_signer`. HTTP/2 was checked only with the finder's script, which needs nginx.
