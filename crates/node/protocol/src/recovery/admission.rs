//! What a replica refuses after a restart of the chain, in addition to the transactions that every shard refuses.
//!
//! - Those that its own shard's pause excludes. They would delay the freezes in its mempool.
//! - Those of keys whose replacement the restart has undone, until the account has other keys. A treasury
//!   cannot be frozen, and the holder of a stolen key would win a race for a new rotation. Such keys can
//!   therefore only install the keys that had replaced them, and repeat what cannot wait for the end of the
//!   pause. This rule is local, and needs no version.
//! - Those of controllers whose replacement the restart has undone, until a change names any controllers.
//!   They can only freeze accounts, and send what any account can.

use std::sync::Arc;

use basalt_runtime::{
    ExecutionTime, ShardState, TransactionError, TransactionRules, validate_pause,
};
use basalt_types::{
    AccountChange, AccountId, ChainSpec, Height, Operation, ProtocolVersion, ReplacedKey,
    ReplacedSigners, ShardId, Transaction,
};

use crate::context::Context;

/// The rules for the next chunk of one shard.
pub(crate) struct RestartAdmission {
    spec: Arc<ChainSpec>,
    height: Height,
    /// The head's time.
    timestamp_ms: u64,
    resume_height: Height,
    replaced: Arc<ReplacedSigners>,
}

impl RestartAdmission {
    /// Returns `None` if they refuse nothing.
    pub fn new(context: &Context, shard: ShardId) -> Option<Self> {
        let (spec, head) = (&context.chain.spec, &context.chain.head);
        let (height, resume_height) =
            (head.height().next(), head.ledger().get_resume_height(spec, shard));
        (height < resume_height || !context.replaced_signers.is_empty()).then(|| Self {
            spec: spec.clone(),
            height,
            timestamp_ms: head.timestamp_ms(),
            resume_height,
            replaced: context.replaced_signers.clone(),
        })
    }

    /// Checks `transaction` against the shard's `state`.
    pub fn validate_transaction(
        &self,
        state: &ShardState,
        transaction: &Transaction,
    ) -> Result<(), TransactionError> {
        let Self { ref spec, height, resume_height, .. } = *self;
        // The head may predate an outage, so only the builder can tell whether a hold is about to expire.
        let time = ExecutionTime { height, timestamp_ms: u64::MAX };
        validate_pause(spec, transaction, ProtocolVersion::LATEST, time, resume_height)?;
        let is_refused = |signer: &AccountId| {
            self.replaced.keys.get(signer).is_some_and(|key| {
                let is_current = state.find_authority(spec, *signer).is_some_and(|authority| {
                    (authority.public_key, authority.get_key_generation())
                        == (key.public_key, key.key_generation)
                });
                is_current
                    && !is_permitted(key, &transaction.operation)
                    && !self.is_urgent_settlement(state, transaction)
            })
        };
        if transaction.list_signers().iter().any(is_refused) || self.uses_replaced_role(transaction)
        {
            return Err(TransactionError::Restricted { resume_height });
        }
        Ok(())
    }

    /// Returns whether `transaction` settles an open hold that would expire while its settler's rotation waits for
    /// the end of the pause. Any other settlement would stay in the mempool, and execute after the pause.
    fn is_urgent_settlement(&self, state: &ShardState, transaction: &Transaction) -> bool {
        let Self { ref spec, height, timestamp_ms, resume_height, .. } = *self;
        let Operation::Settle(settlement) = &transaction.operation else { return false };
        let (hold, time) = (&settlement.hold, ExecutionTime { height, timestamp_ms });
        let holder = state.find_authority(spec, hold.id.from);
        height < resume_height
            // A registrar's rotation does not wait.
            && transaction.from != spec.get_registrar_account(spec.get_shard(transaction.from))
            && holder.is_some_and(|authority| authority.get_open_holds().contains(hold))
            && validate_pause(spec, transaction, ProtocolVersion::LATEST, time, resume_height).is_ok()
    }

    /// Returns whether a replaced controller sends `transaction` in that role, unless it is a freeze.
    fn uses_replaced_role(&self, transaction: &Transaction) -> bool {
        let from = transaction.from;
        let Some(&term_height) = self.replaced.controllers.get(&from) else { return false };
        let needs_role = match &transaction.operation {
            Operation::ChangeAccount { change: AccountChange::Freeze, .. } => false,
            Operation::ChangeAccount { account, .. } => *account != from,
            Operation::Settle(settlement) => settlement.hold.terms.settler != from,
            _ => false,
        };
        needs_role && self.spec.read_controllers(self.height, |_, first| first) == Some(term_height)
    }
}

/// Returns whether the replaced `key` may sign `operation`. A controller's rotation waits for the end of the
/// pause, so its old keys repeat the freezes.
fn is_permitted(key: &ReplacedKey, operation: &Operation) -> bool {
    match operation {
        Operation::RotateKey { public_key } => *public_key == key.new_key,
        Operation::ChangeAccount { change: AccountChange::SetKeys(keys), .. } => {
            keys.compute_id() == key.new_key
        }
        Operation::ChangeAccount { change: AccountChange::Freeze, .. } => true,
        _ => false,
    }
}

#[cfg(test)]
mod tests {
    use basalt_runtime::testing::{TestLedger, build_hold, build_payment};
    use basalt_types::{Nonce, PaymentId, PublicKey, ReplayKey, Settlement};

    use super::*;

    const ACCOUNT: AccountId = AccountId(4);
    const OTHER: AccountId = AccountId(8);
    const NEW_KEY: PublicKey = PublicKey([1; 32]);
    const HEIGHT: Height = Height(10);

    /// Returns whether `from` may send `operation`, if `edit` is applied to the record of the keys of [`ACCOUNT`].
    fn is_admitted(
        from: AccountId,
        operation: Operation,
        resume_height: Height,
        edit: fn(&mut ReplacedKey),
    ) -> bool {
        is_admitted_in(&TestLedger::default(), 0, from, operation, resume_height, edit)
    }

    /// Like [`is_admitted`], in the state of `fixture` at `timestamp_ms`.
    fn is_admitted_in(
        fixture: &TestLedger,
        timestamp_ms: u64,
        from: AccountId,
        operation: Operation,
        resume_height: Height,
        edit: fn(&mut ReplacedKey),
    ) -> bool {
        let public_key = fixture.get_account(ACCOUNT).authority.public_key;
        let mut key = ReplacedKey { public_key, key_generation: 0, new_key: NEW_KEY };
        edit(&mut key);
        let replaced = ReplacedSigners { keys: [(ACCOUNT, key)].into(), ..Default::default() };
        let (spec, replaced) = (fixture.spec().clone(), Arc::new(replaced));
        let rules =
            RestartAdmission { spec, height: HEIGHT, timestamp_ms, resume_height, replaced };
        let replay_key = ReplayKey::Nonce(Nonce(0));
        let transaction = Transaction { from, replay_key, expiry_height: HEIGHT, operation };
        rules.validate_transaction(&fixture.states[0], &transaction).is_ok()
    }

    fn build_debit(account: AccountId) -> Operation {
        build_payment(&[(account.0, 1, 0, 1)], None)
    }

    #[test]
    fn replaced_key_signs_only_its_undone_change_and_freezes() {
        let build_change = |change| Operation::ChangeAccount { account: OTHER, change };
        for (from, operation, expected) in [
            (ACCOUNT, build_debit(ACCOUNT), false),
            (OTHER, build_debit(ACCOUNT), false),
            (OTHER, build_debit(OTHER), true),
            (ACCOUNT, Operation::RotateKey { public_key: NEW_KEY }, true),
            (ACCOUNT, Operation::RotateKey { public_key: PublicKey([2; 32]) }, false),
            (ACCOUNT, build_change(AccountChange::Freeze), true),
            (ACCOUNT, build_change(AccountChange::Unfreeze), false),
        ] {
            let actual = is_admitted(from, operation.clone(), HEIGHT, |_| {});
            assert_eq!(actual, expected, "{from} sends {operation:?}");
        }
    }

    #[test]
    fn account_pays_once_its_keys_or_their_generation_differ() {
        assert!(is_admitted(ACCOUNT, build_debit(ACCOUNT), HEIGHT, |key| key.key_generation = 1));
        assert!(is_admitted(ACCOUNT, build_debit(ACCOUNT), HEIGHT, |key| key.public_key = NEW_KEY));
    }

    #[test]
    fn replaced_key_settles_only_an_open_hold_that_expires_in_the_pause() {
        let mut fixture = TestLedger::default();
        let terms = build_hold(&[(OTHER.0, 1, 0, 100)], ACCOUNT, 100_000);
        let payment_id = PaymentId::new(fixture.context.parent_timestamp_ms, [0; 10]);
        fixture.advance(&[fixture.sign_payment(OTHER, payment_id, terms.into())]);
        let hold = fixture.get_account(OTHER).authority.get_open_holds()[0].clone();
        let mut invented = hold.clone();
        invented.terms.expires_at_ms -= 1;
        for (hold, timestamp_ms, resume_height, expected) in [
            (&hold, 40_000, HEIGHT.next(), true),
            (&hold, 39_999, HEIGHT.next(), false),
            (&hold, 40_000, HEIGHT, false),
            (&invented, 40_000, HEIGHT.next(), false),
        ] {
            let operation = Settlement::full(hold.clone()).into();
            let actual =
                is_admitted_in(&fixture, timestamp_ms, ACCOUNT, operation, resume_height, |_| {});
            assert_eq!(actual, expected, "at {timestamp_ms} ms, resume_height {resume_height}");
        }
    }

    #[test]
    fn paused_shard_admits_no_payment() {
        assert!(!is_admitted(OTHER, build_debit(OTHER), HEIGHT.next(), |_| {}));
    }
}
