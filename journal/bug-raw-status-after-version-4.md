# A raw status of 0.3.0 is refused after version 4 activates

Found by a model that tested the upgrade, as a lead. **No bug.**

- **Reproduction.** A status with `proof=true` was saved from a 0.3.0 network, which was then upgraded and activated version 4.
- **Result.** Both wallets and Python accept it with the genesis alone, and refuse it with a current `genesis.epochs.json`. The wallet
  of 0.3.0 gives the same error.
- **Cause.** The activation is a change, and a raw status has no descendants. [Such a receipt is valid until the next change](../docs/changes.md#receipts).
  Accepting it would trust retired keys. The wallets' error says to export it again.
