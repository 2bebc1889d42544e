//! The fixed-size records of the history index, and their derivation from a chunk.

use basalt_ledger::visit_record_accounts;
use basalt_runtime::{Effect, Posting, TransactionRules};
use basalt_types::{
    AccountId, Chunk, CurrencyId, DeclineReason, Height, Outcome, PaymentId, ShardId, Transaction,
    TransactionId,
};
use borsh::{BorshDeserialize, BorshSerialize};
use siphasher::sip128::SipHasher13;

/// A value whose Borsh encoding always has `BYTE_COUNT` bytes.
pub(super) trait Record: Copy + BorshSerialize + BorshDeserialize {
    const BYTE_COUNT: usize;
    type Key: Ord + Copy;

    fn key(&self) -> Self::Key;
}

/// 96 bits of a keyed hash of a transaction id. The key is secret, so a sender cannot search for
/// two transactions with one fingerprint.
pub(super) type Fingerprint = [u32; 3];

pub(super) fn compute_fingerprint(key: &[u8; 16], id: &TransactionId) -> Fingerprint {
    let mut input = [0; 48];
    input[..8].copy_from_slice(&id.expiry_height.0.to_le_bytes());
    input[8..16].copy_from_slice(&id.from.0.to_le_bytes());
    input[16..].copy_from_slice(&id.hash.0);
    hash_bytes(key, &input)
}

pub(super) fn compute_payment_fingerprint(
    key: &[u8; 16],
    from: AccountId,
    payment_id: PaymentId,
) -> Fingerprint {
    let mut input = [0; 24];
    input[..8].copy_from_slice(&from.0.to_le_bytes());
    input[8..].copy_from_slice(&payment_id.0);
    hash_bytes(key, &input)
}

fn hash_bytes(key: &[u8; 16], input: &[u8]) -> Fingerprint {
    let (low, high) = SipHasher13::new_with_key(key).hash(input).as_u64();
    [low as u32, (low >> 32) as u32, high as u32]
}

/// Where and how a transaction executed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Execution {
    /// Height of the chunk.
    pub height: Height,
    /// Position in the chunk.
    pub index: u32,
    /// The recorded outcome.
    pub outcome: Outcome,
    /// Present if the transaction has credits and was applied.
    pub destination: Option<Destination>,
}

/// The shards whose chunks decide when the credits of a transaction are final.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Destination {
    /// The only other shard with credits, or else the sender's own.
    One(ShardId),
    /// Two or more other shards, which only the transaction names.
    Several,
}

impl Execution {
    /// Describes `transaction`, which is at `index` in the chunk at `height`.
    pub fn new(
        height: Height,
        index: u32,
        transaction: &Transaction,
        outcome: Outcome,
        shard_count: u16,
    ) -> Self {
        let (source, mut destination) = (transaction.from.get_shard(shard_count), None);
        transaction.visit_postings(outcome, |Posting { account, effect, .. }| {
            if let Effect::Credit(..) = effect {
                let shard = account.get_shard(shard_count);
                destination = match destination {
                    None => Some(Destination::One(shard)),
                    Some(Destination::One(other)) if other == source => {
                        Some(Destination::One(shard))
                    }
                    Some(Destination::One(other)) if shard == other || shard == source => {
                        destination
                    }
                    Some(_) => Some(Destination::Several),
                };
            }
        });
        Self { height, index, outcome, destination }
    }
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
enum OutcomeKind {
    Debited,
    Opened,
    AppliedWithoutCredits,
    /// This kind and the next two are only read, from the files of release 0.4.0.
    InsufficientFunds,
    UnknownRecipient,
    ShardFull,
    DebitedForSeveralShards,
    Declined,
}

/// An [`Execution`] without the parts that follow from the transaction's id.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(super) struct PackedExecution {
    index: u32,
    /// The destination shard if `kind` is `Debited`, the new leaf index if it is `Opened`, and the
    /// encoded outcome if it is `Declined`.
    argument: u32,
    blocks_before_expiry: u16,
    kind: OutcomeKind,
}

impl PackedExecution {
    pub fn pack(execution: Execution, id: &TransactionId, shard_count: u16) -> Self {
        let (kind, argument) = match (execution.outcome, execution.destination) {
            (Outcome::Applied, Some(Destination::One(shard))) => {
                (OutcomeKind::Debited, shard.0.into())
            }
            (Outcome::Applied, Some(Destination::Several)) => {
                (OutcomeKind::DebitedForSeveralShards, 0)
            }
            (Outcome::Applied, None) => (OutcomeKind::AppliedWithoutCredits, 0),
            (Outcome::Opened(account), _) => {
                (OutcomeKind::Opened, account.get_leaf_index(shard_count) as u32)
            }
            (decline @ (Outcome::Declined(_) | Outcome::LegDeclined { .. }), _) => {
                let mut bytes = [0; 4];
                decline.serialize(&mut &mut bytes[..]).expect("a decline has at most 3 bytes");
                (OutcomeKind::Declined, u32::from_le_bytes(bytes))
            }
        };
        let blocks_before_expiry = u16::try_from(
            id.expiry_height.count_blocks_since(execution.height),
        )
        .expect("a finalized transaction executes within max_expiry_blocks of expiry_height");
        Self { index: execution.index, argument, blocks_before_expiry, kind }
    }

    /// Returns `None` if `argument` is not that of any outcome.
    pub fn unpack(self, id: &TransactionId, shard_count: u16) -> Option<Execution> {
        let destination = match self.kind {
            OutcomeKind::Debited => Some(Destination::One(ShardId(self.argument as u16))),
            OutcomeKind::DebitedForSeveralShards => Some(Destination::Several),
            _ => None,
        };
        let outcome = match self.kind {
            OutcomeKind::Debited
            | OutcomeKind::DebitedForSeveralShards
            | OutcomeKind::AppliedWithoutCredits => Outcome::Applied,
            OutcomeKind::Declined => {
                Outcome::deserialize(&mut &self.argument.to_le_bytes()[..]).ok()?
            }
            OutcomeKind::Opened => {
                let shard = id.from.get_shard(shard_count);
                Outcome::Opened(AccountId::from_leaf_index(shard, self.argument, shard_count))
            }
            OutcomeKind::InsufficientFunds => Outcome::Declined(DeclineReason::InsufficientFunds),
            OutcomeKind::UnknownRecipient => Outcome::Declined(DeclineReason::UnknownRecipient),
            OutcomeKind::ShardFull => Outcome::Declined(DeclineReason::ShardFull),
        };
        let height = id.expiry_height.saturating_sub(self.blocks_before_expiry.into());
        Some(Execution { height, index: self.index, outcome, destination })
    }
}

pub(super) type TransactionRecord = (Fingerprint, PackedExecution);

impl Record for TransactionRecord {
    const BYTE_COUNT: usize = 23;
    type Key = Fingerprint;

    fn key(&self) -> Fingerprint {
        self.0
    }
}

/// A payment, its height minus the first height of the segment, and its position in the chunk.
pub(super) type PaymentRecord = (Fingerprint, (u32, u32));

impl Record for PaymentRecord {
    const BYTE_COUNT: usize = 20;
    type Key = Fingerprint;

    fn key(&self) -> Fingerprint {
        self.0
    }
}

/// The net effect of one chunk on one balance. An account whose balances a transaction leaves
/// unchanged has a `change` of 0, so that the index locates each of its ledger records.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct ActivityRecord {
    /// The account's leaf index in the upper 24 bits and the currency in the lower 8.
    balance_key: u32,
    /// The chunk's height minus the first height of the segment.
    height_offset: u32,
    change: i64,
}

impl Record for ActivityRecord {
    const BYTE_COUNT: usize = 16;
    type Key = u64;

    fn key(&self) -> u64 {
        (self.balance_key >> 8).into()
    }
}

/// The net effect of the chunk at `height` on one balance of an account.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub struct Activity {
    pub height: Height,
    pub currency: CurrencyId,
    pub change: i64,
}

impl ActivityRecord {
    pub fn unpack(self, first_height: Height) -> Activity {
        Activity {
            height: first_height.saturating_add(self.height_offset.into()),
            currency: CurrencyId(self.balance_key as u8),
            change: self.change,
        }
    }
}

/// Returns one record per balance that `chunk` touches, sorted by account.
pub(super) fn derive_activity(
    chunk: &Chunk,
    height_offset: u32,
    shard_count: u16,
) -> Vec<ActivityRecord> {
    let mut records = Vec::with_capacity(2 * chunk.body.transactions.len());
    let build_record = |account: AccountId, currency: CurrencyId, change: i64| {
        let balance_key = (account.get_leaf_index(shard_count) as u32) << 8 | u32::from(currency.0);
        ActivityRecord { balance_key, height_offset, change }
    };
    for credit in chunk.body.incoming.iter().flat_map(|batch| &batch.credits) {
        records.push(build_record(credit.account, credit.currency, credit.amount.0.cast_signed()));
    }
    for (signed, &outcome) in chunk.body.transactions.iter().zip(&chunk.body.outcomes) {
        let (transaction, shard, start) = (&signed.transaction, chunk.header.shard, records.len());
        transaction.visit_postings(outcome, |Posting { account, effect, .. }| {
            if let Some((currency, change)) = effect.get_balance_change()
                && account.get_shard(shard_count) == shard
            {
                records.push(build_record(account, currency, change));
            }
        });
        visit_record_accounts(transaction, outcome, (shard, shard_count), |account| {
            let record = build_record(account, CurrencyId(0), 0);
            if records[start..].iter().all(|other| other.key() != record.key()) {
                records.push(record);
            }
        });
    }
    records.sort_unstable_by_key(|record| record.balance_key);
    // Partial sums may wrap in this order, but a net change is below the supply, which fits in i64.
    records.dedup_by(|next, sum| {
        let is_same_balance = next.balance_key == sum.balance_key;
        if is_same_balance {
            sum.change = sum.change.wrapping_add(next.change);
        }
        is_same_balance
    });
    records.shrink_to_fit();
    records
}
