//! The registrar account from which the API accepts an opening.
//!
//! A payment id is single-use only for one sender, so the ledger would execute one id once for each
//! registrar account. The API therefore accepts only the one that the id selects. Release 0.2.0
//! accepted any, so an id of that time must also be unused by the other registrar accounts.

use std::sync::Arc;

use basalt_api::{
    ErrorCode, PaymentKey, Problem, TransactionState, TransactionStatus,
    compute_min_signing_height, select_registrar,
};
use basalt_types::{ChainPosition, ChainSpec, Feature, Operation, PaymentId, Transaction};

use crate::{Gateway, chain_view::BlockView};

impl Gateway {
    /// Fails if `transaction` is an opening whose payment id selects another registrar account.
    pub(super) fn check_registrar(&self, transaction: &Transaction) -> Result<(), Problem> {
        validate_registrar(&self.spec, transaction, || self.chain.get_head_position())
    }

    /// Returns whether `transaction` is an opening whose id any registrar account may have used.
    pub(super) fn may_repeat_old_opening(&self, transaction: &Transaction) -> bool {
        let (Operation::OpenAccount { .. }, Some(payment_id)) =
            (&transaction.operation, transaction.replay_key.get_payment_id())
        else {
            return false;
        };
        self.chain.get_head().is_some_and(|head| {
            let timestamp_ms = head.view.finalized.block.header.timestamp_ms;
            may_precede_upgrade(&self.spec, payment_id, head.ledger.position(), timestamp_ms)
        })
    }

    /// Replaces the result of each opening with an unused id by an error, unless that id has opened
    /// no account from another registrar account. That includes `payment_expired`, after which the
    /// client would use another id.
    pub(super) async fn refuse_repeated_openings(
        self: &Arc<Self>,
        transactions: &[&Transaction],
        results: &mut [Result<TransactionStatus, Problem>],
        view: &Arc<BlockView>,
    ) {
        let mut openings = Vec::new();
        for (transaction, result) in transactions.iter().zip(results) {
            let is_unused = result.as_ref().map_or_else(
                |problem| problem.code == ErrorCode::PaymentExpired,
                |status| status.state == TransactionState::Pending,
            );
            if is_unused
                && self.may_repeat_old_opening(transaction)
                && let Some(key) = PaymentKey::from_transaction(transaction)
            {
                let registrars =
                    self.spec.iter_shards().map(|shard| self.spec.get_registrar_account(shard));
                let others = registrars.filter(|&from| from != key.from);
                openings
                    .push((Vec::from_iter(others.map(|from| PaymentKey { from, ..key })), result));
            }
        }
        let keys = Vec::from_iter(openings.iter().flat_map(|(keys, _)| keys).copied());
        let findings = self.find_payments(&keys, view).await;
        for (keys, result) in openings {
            for key @ PaymentKey { from, payment_id } in keys {
                match findings.get_status(&key).map(|payment| payment.status.opened_account) {
                    Ok(None) => {}
                    Ok(Some(account)) => {
                        let detail = format!(
                            "payment_id {payment_id} has opened account {account} from registrar \
                             account {from}; repeat the opening from that account"
                        );
                        *result = Err(Problem::new(ErrorCode::MalformedRequest, detail));
                        break;
                    }
                    Err(problem) => *result = Err(problem),
                }
            }
        }
    }
}

/// Returns whether a transaction that was signed before version 3 may have used `payment_id`. The
/// block at `position` has `timestamp_ms`.
fn may_precede_upgrade(
    spec: &ChainSpec,
    payment_id: PaymentId,
    position: ChainPosition,
    timestamp_ms: u64,
) -> bool {
    let min_signing_height =
        compute_min_signing_height(spec, payment_id, position.height, timestamp_ms);
    !position.get_protocol_rules(min_signing_height).has(Feature::RegistrarSelection)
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
        !position.get_protocol_rules(min_signing_height).has(Feature::RegistrarSelection)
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
    use basalt_runtime::{
        MAX_PAYMENT_ID_LEAD_MS,
        testing::{TestConfig, TestLedger},
    };
    use basalt_types::{Height, PaymentId, SecretKey, ShardId};

    use super::*;

    #[test]
    fn looks_up_other_registrars_only_for_an_id_that_may_precede_the_upgrade() {
        let ledger = TestLedger::new(&TestConfig::default());
        let (spec, parameters) = (ledger.spec(), ledger.spec().parameters());
        let get_time_ms = |height: u64| height * u64::from(parameters.block_interval_ms);
        let mut position = ChainPosition::from_genesis(basalt_types::ProtocolVersion::V2);
        position.height = Height(500);
        position.activate_version(basalt_types::ProtocolVersion::V3);
        position.height = Height(9000);
        let last_old_height = 500 + u64::from(parameters.max_expiry_blocks);
        for (height, expected) in [(1, true), (last_old_height, true), (last_old_height + 1, false)]
        {
            let id = PaymentId::new(get_time_ms(height) + MAX_PAYMENT_ID_LEAD_MS, [0; 10]);
            let actual = may_precede_upgrade(spec, id, position, get_time_ms(9000));
            assert_eq!(actual, expected, "height={height}");
        }
    }

    #[test]
    fn accepts_any_registrar_only_if_the_signature_may_precede_the_upgrade() {
        let ledger = TestLedger::new(&TestConfig { shard_count: 2, ..TestConfig::default() });
        let (spec, public_key) = (ledger.spec(), SecretKey::from_seed(&[1; 32]).get_public_key());
        let mut position = ChainPosition::from_genesis(basalt_types::ProtocolVersion::V2);
        position.height = Height(500);
        position.activate_version(basalt_types::ProtocolVersion::V3);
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
