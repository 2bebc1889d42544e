//! The registrar account from which the API accepts an opening.
//!
//! A payment id is single-use only for one sender, so the ledger would execute one id once for each
//! registrar account. The API therefore accepts only the one that the id selects.

use basalt_api::{ErrorCode, Problem, select_registrar};
use basalt_types::{ChainPosition, ChainSpec, Operation, ProtocolVersion, Transaction};

use crate::Gateway;

impl Gateway {
    /// Fails if `transaction` is an opening whose payment id selects another registrar account.
    pub(super) fn check_registrar(&self, transaction: &Transaction) -> Result<(), Problem> {
        validate_registrar(&self.spec, transaction, || self.chain.get_head_position())
    }
}

fn validate_registrar(
    spec: &ChainSpec,
    &Transaction { from, replay_key, expiry_height, ref operation }: &Transaction,
    get_position: impl FnOnce() -> Option<ChainPosition>,
) -> Result<(), Problem> {
    let (Operation::OpenAccount { .. }, Some(id)) = (operation, replay_key.get_payment_id()) else {
        return Ok(());
    };
    // An attempt that release 0.2.0 signed before the upgrade must still execute.
    let min_signing_height =
        expiry_height.saturating_sub(u64::from(spec.parameters().max_expiry_blocks) + 1);
    let may_precede_upgrade = get_position().is_some_and(|position| {
        position.get_protocol_rules(min_signing_height).version < ProtocolVersion::V3
    });
    let expected = select_registrar(spec, id);
    if from == expected || may_precede_upgrade {
        return Ok(());
    }
    let detail = format!(
        "from is {from}, expected {expected}: payment_id {id} selects that registrar account, so \
         that its retries open one account"
    );
    Err(Problem::new(ErrorCode::MalformedRequest, detail))
}

#[cfg(test)]
mod tests {
    use basalt_runtime::testing::{TestConfig, TestLedger};
    use basalt_types::{Height, PaymentId, SecretKey, ShardId};

    use super::*;

    #[test]
    fn accepts_any_registrar_only_if_the_signature_may_precede_the_upgrade() {
        let ledger = TestLedger::new(&TestConfig { shard_count: 2, ..TestConfig::default() });
        let (spec, public_key) = (ledger.spec(), SecretKey::from_seed(&[1; 32]).get_public_key());
        let mut position = ChainPosition::from_genesis(ProtocolVersion::V2);
        position.height = Height(500);
        position.activate_version(ProtocolVersion::V3);
        let max_old_expiry = 500 + u64::from(spec.parameters().max_expiry_blocks);
        for (expiry, expected) in
            [(max_old_expiry, Ok(())), (max_old_expiry + 1, Err(ErrorCode::MalformedRequest))]
        {
            let transaction = Transaction {
                from: spec.get_registrar_account(ShardId(1)),
                replay_key: PaymentId::new(1000, [0; 10]).into(),
                expiry_height: Height(expiry),
                operation: Operation::OpenAccount { public_key },
            };
            let result = validate_registrar(spec, &transaction, || Some(position));
            assert_eq!(result.map_err(|problem| problem.code), expected, "expiry={expiry}");
        }
    }
}
