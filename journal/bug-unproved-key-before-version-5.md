# Before version 5, the API accepted a key without its proof

Found by a model that tested the operator's tools. A secret key that is also a valid point was then published as a public key.

**Cause.** On such a chain the SDKs omit `key_proof`, because nodes of 0.4.0 refuse the field. Their correct body and the mistaken one are the same bytes.

| Option | Why not, or why |
|---|---|
| Always require the proof | Every SDK of 0.5.0 loses openings and rotations during the rolling upgrade of such a chain |
| A setting | Its safe default is the first row |
| Exempt requests with `proof=true`, or without a `User-Agent` | Plain clients send the former, and a proxy changes the latter |
| **Exempt requests with `Basalt-Incarnation`** | Chosen. The SDKs always send it from 0.5.0 on, which is the release from which they check each proof themselves. The manual asks other clients for it only after a restart, from which on nobody is exempt |

The check guards against a mistake, so it does not matter that a client can claim the exemption.

**Tests.** `refuses_a_key_without_its_proof_before_version_5`. Four tests that send unproved keys under earlier versions now send that header.

**Cost.** A client of 0.4.0 cannot open an account or rotate a key through an upgraded node. The upgrade steps replace the clients first.

**Open.** A hand-written client that sends the header before any restart is exempt too, until version 5. `refuses_an_unproved_key_of_any_client_before_version_5` is expected to fail.
