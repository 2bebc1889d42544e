# Clients sent their token unencrypted

Listed as a known limit, and reproduced by a model that tested the connectors.

**Symptom.** With one `http` URL among the nodes, a listener at that address read the whole token, which every node of its issuer accepts.

**Cause.** The client added the header for any scheme and host.

**Fix.** The one function that starts a request refuses a bearer token over `http` beyond loopback, so the other nodes still answer. `BASALT_ALLOW_HTTP_TOKEN=1` permits it in the wallet and all SDKs, for a
proxy beside the client that encrypts. Leaving the token out would have given an `unauthenticated` that hides the cause. A password in a URL is meant for that URL, and is still sent.

**Tests.** `refuses_a_token_only_over_http_beyond_loopback`.
