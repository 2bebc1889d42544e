//! The final negative answers that a node would give, compared with the later blocks.
//!
//! The simulator runs no API. This derives its answers from an honest replica's state, with the
//! runtime's predicates that the API and the SDK use.

use std::collections::{BTreeMap, BTreeSet};

use basalt_runtime::{NonceError, ShardState, TransactionError, validate_payment_time};
use basalt_types::{ChainSpec, Hash, Height, ReplayKey, ShardId, Transaction};

use super::Model;
use crate::{Counters, Violation};

/// Why a transaction that is absent through some block can never execute.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case", prefix = "claim.")]
enum Claim {
    Expired,
    NonceUsed,
    NeverUsed,
}

#[derive(Default)]
pub(crate) struct Claims {
    /// For each shard, the last evaluated height and the transactions without an outcome by then.
    open: BTreeMap<ShardId, (Height, BTreeMap<Hash, Transaction>)>,
    stated: BTreeSet<(Hash, Claim)>,
    /// The first height of a claim about each transaction.
    heights: BTreeMap<Hash, Height>,
}

/// Iterates over what `state`, at the block with `height` and `timestamp_ms`, says of `transaction`.
fn iter_claims(
    spec: &ChainSpec,
    state: &ShardState,
    (height, timestamp_ms): (Height, u64),
    transaction: &Transaction,
) -> impl Iterator<Item = Claim> + use<> {
    let replay_claim = match transaction.replay_key {
        key @ (ReplayKey::Nonce(_) | ReplayKey::Sequence(_)) => {
            state.get_account(spec, transaction.from).and_then(|account| {
                let max_expiry_blocks = spec.parameters().max_expiry_blocks;
                let result =
                    account.authority.validate_replay_key(key, height.next(), max_expiry_blocks);
                matches!(result, Err(NonceError::Used { .. } | NonceError::SequenceUsed { .. }))
                    .then_some(Claim::NonceUsed)
            })
        }
        ReplayKey::Absent => None,
        ReplayKey::Payment(id) => {
            let result = validate_payment_time(spec, id, timestamp_ms);
            matches!(result, Err(TransactionError::PaymentExpired { .. }))
                .then_some(Claim::NeverUsed)
        }
    };
    (transaction.expiry_height <= height).then_some(Claim::Expired).into_iter().chain(replay_claim)
}

impl Claims {
    pub fn add_transaction(&mut self, spec: &ChainSpec, transaction: Transaction) {
        let (_, transactions) = self.open.entry(spec.get_shard(transaction.from)).or_default();
        transactions.insert(transaction.compute_hash(spec.chain_id()), transaction);
    }

    /// Records the claims of `state`, a replica's state of `shard` at `height`.
    pub(super) fn record_view(
        &mut self,
        spec: &ChainSpec,
        model: &Model,
        (shard, height): (ShardId, Height),
        state: &ShardState,
    ) {
        let (evaluated_height, transactions) = self.open.entry(shard).or_default();
        if height <= *evaluated_height {
            return;
        }
        *evaluated_height = height;
        let block = (height, model.get_parent_timestamp_ms(height.next()));
        transactions.retain(|&hash, transaction| {
            if model.find_outcome(&hash).is_some_and(|(final_height, _)| final_height <= height) {
                return false;
            }
            for claim in iter_claims(spec, state, block, transaction) {
                self.stated.insert((hash, claim));
                self.heights.entry(hash).or_insert(height);
            }
            true
        });
    }

    /// Checks that no transaction with a claim has executed.
    pub(super) fn check_outcomes(&self, model: &Model) -> Result<(), Violation> {
        self.heights.iter().try_for_each(|(&hash, &claim_height)| {
            model.find_outcome(&hash).map_or(Ok(()), |(height, _)| {
                Err(Violation::FalseClaim { hash, claim_height, height })
            })
        })
    }

    pub fn count_claims(&self, counters: &mut Counters) {
        self.stated.iter().for_each(|&(_, claim)| counters.add(claim.into(), 1));
    }
}
