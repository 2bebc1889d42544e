//! Draws changes of keys and statuses, and sequences. Some of them are invalid.

use basalt_types::{
    AccountChange, AccountId, KeySet, Operation, ReplayKey, Sequence, ShardId, SignedTransaction,
};
use rand::RngExt;

use super::Wallets;
use crate::checker::Model;
use crate::genesis::{ACCOUNT_KEYS, sign_with_keys};

/// Most changes concern this many accounts of a shard, so that recoveries complete within a run.
pub(super) const FREQUENT_ACCOUNT_COUNT: u32 = 2;

/// Returns a set of each kind: one key, 1 of 2, 2 of 3 and 3 of 3.
pub(crate) fn list_key_sets() -> [KeySet; 4] {
    [(1, 1), (1, 2), (2, 3), (3, 3)].map(|(threshold, key_count)| {
        let keys = ACCOUNT_KEYS.iter().rev().take(key_count).map(|key| key.0);
        KeySet::new(threshold, keys).expect("the keys are distinct")
    })
}

impl Wallets {
    /// Returns the sender and a change, which is mostly the next step of a recovery.
    pub(super) fn draw_account_change(
        &mut self,
        model: &Model,
        shard: ShardId,
    ) -> (AccountId, Operation) {
        let account_count = match self.rng.random_bool(0.7) {
            true => FREQUENT_ACCOUNT_COUNT,
            false => model.count_accounts(shard) + 1,
        };
        let (account, key_sets) = (self.draw_account(shard, account_count), list_key_sets());
        let authority = model.find_authority(account);
        let request = authority.and_then(|authority| authority.request);
        let requested = key_sets
            .iter()
            .find(|keys| request.is_some_and(|one| one.key_set_id == keys.compute_id()));
        let keys = key_sets[self.rng.random_range(0..key_sets.len())].clone();
        let change = match (self.rng.random_range(0..30), requested) {
            (0..2, _) => AccountChange::Unfreeze,
            (2, _) => AccountChange::Close,
            (3, _) => AccountChange::Reopen,
            (4, _) => AccountChange::CompleteRecovery(keys),
            (5, _) => AccountChange::RequestRecovery(keys),
            (6..12, _) => AccountChange::SetKeys(keys),
            (_, Some(requested)) => AccountChange::CompleteRecovery(requested.clone()),
            _ if authority.is_some_and(|authority| authority.is_frozen) => {
                AccountChange::RequestRecovery(keys)
            }
            _ => AccountChange::Freeze,
        };
        let is_by_owner = match change {
            AccountChange::SetKeys(_) => self.rng.random_bool(0.9),
            AccountChange::Close | AccountChange::Reopen => self.rng.random(),
            _ => self.rng.random_bool(0.05),
        };
        let from = match &model.roles.controllers {
            _ if is_by_owner && authority.is_some() => account,
            Some(controllers) if self.rng.random_bool(0.9) => {
                controllers.accounts[shard.as_index()]
            }
            _ => self.draw_account(shard, model.count_accounts(shard)),
        };
        (from, Operation::ChangeAccount { account, change })
    }

    /// Most sequences are the next one of `from`. Some deadlines end before or just after the inclusion.
    pub(super) fn draw_sequence(&mut self, model: &Model, from: AccountId) -> ReplayKey {
        let next = model.find_authority(from).map_or(0, |authority| authority.sequence);
        let number = match self.rng.random_range(0..10) {
            0 => next + 1,
            1 => next.saturating_sub(1),
            _ => next,
        };
        let lifetime_ms =
            if self.rng.random() { self.rng.random_range(0..10_000) } else { 3_600_000 };
        ReplayKey::Sequence(Sequence { number, valid_until_ms: model.timestamp_ms() + lifetime_ms })
    }

    /// Sometimes signs again with one key fewer or more than the threshold, or for the previous key generation.
    pub(super) fn draw_signatures(
        &mut self,
        model: &Model,
        signed: SignedTransaction,
    ) -> SignedTransaction {
        let Some(authority) = model.find_authority(signed.transaction.from) else { return signed };
        let (threshold, keys) = (authority.keys.threshold(), authority.keys.public_keys());
        let (generation, has_sequence) =
            (authority.key_generation, signed.transaction.replay_key.get_sequence().is_some());
        let (count, generation) = match self.rng.random_range(0..10) {
            0 if threshold > 1 => (threshold - 1, generation),
            1 if keys.len() > threshold.into() => (threshold + 1, generation),
            2 if has_sequence && generation > 0 => (threshold, generation - 1),
            _ => return signed,
        };
        sign_with_keys(signed.transaction, self.spec.signing_domain(), |_| {
            ((count, keys), generation)
        })
    }
}
