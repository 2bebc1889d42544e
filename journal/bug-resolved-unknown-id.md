# `resolve_payment_id` returned an id whose status was unknown

Found by a model that tested the clients (api-6).

- **Symptom.** During an outage of a shard it returned the first id of an order that a successor had paid. That id then
  read as `expired`.
- **Cause.** It stopped at every state but `expired`, and an outage can give `unknown`. The search for the registrar
  account of an opening also took `unknown` for unused.
- **Fix.** `unknown` fails both as unavailable. The search needs this only on chains that started before version 3.
- **Test.** `does_not_resolve_a_payment_id_whose_status_is_unknown`, in both SDKs.
- **Cost.** On such a chain, an opening with a supplied id needs every shard.
