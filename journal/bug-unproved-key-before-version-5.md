# Before version 5, the API accepts a key without its proof

Found by a model that tested the operator's tools. **Not fixed.**

A secret key that is also a valid point is then published as a public key. On such a chain the SDKs of 0.4.0 and 0.5.0 omit `key_proof`, because nodes of 0.4.0 refuse the field.
Their correct request and the mistaken one are the same bytes, so a node cannot refuse only the second.

| Attempt, on paper | Why not |
|---|---|
| Always require the proof | Every client of 0.5.0 loses openings and rotations during the rolling upgrade of such a chain |
| Exempt requests that look like an SDK's, by `proof=true` or a missing `User-Agent` | A plain client can send the same, and a proxy changes it |
| A setting | Its safe default is the first row |

Activating version 5, which 0.5.0 can do, ends it. `refuses_a_key_without_its_proof_before_version_5` shows it, and is expected to fail.
