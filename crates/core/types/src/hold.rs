//! Holds: legs whose amounts are reserved until a settlement pays them, or until they expire.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::encoding::{read_bounded_list, read_varint, write_varint};
use crate::{
    AccountId, Amount, Height, Leg, Legs, MAX_LEG_COUNT, Operation, Reference, ReplayKey,
    Signatures, SignedTransaction, Transaction, TransactionId,
};

/// A hold expires at most this long after its creation: 31 days.
pub const MAX_HOLD_LIFETIME_MS: u64 = 31 * 24 * 3_600_000;
/// Maximum number of open holds of one sender. An operation on one puts all of them in the witness.
pub const MAX_SENDER_HOLDS: usize = 256;
/// Maximum encoded size of those holds. An eighth of `max_witness_bytes` replaces it if that is less.
pub const MAX_SENDER_HOLD_BYTES: usize = 32 << 10;
/// The number of a shard's open holds from which a sender has only [`GUARANTEED_HOLD_BYTES`].
pub const MAX_SHARD_HOLDS: u32 = 1 << 16;
/// Replaces [`MAX_SENDER_HOLDS`] from half of [`MAX_SHARD_HOLDS`] on, so that a few senders cannot use it up.
pub const MAX_CONGESTED_SENDER_HOLDS: usize = 16;
/// Replaces [`MAX_SENDER_HOLD_BYTES`] from [`MAX_SHARD_HOLDS`] on. It is 0 before [`crate::Feature::GuaranteedHolds`].
pub const GUARANTEED_HOLD_BYTES: usize = 2 << 10;

/// The terms of [`Operation::Hold`].
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Hold {
    /// The most that a settlement can pay. Every debited account is on the sender's shard, and signs.
    pub legs: Legs,
    /// The account, on the sender's shard, that may settle or void the hold.
    pub settler: AccountId,
    /// No block with a later timestamp pays a leg. Producers then release the amounts.
    #[borsh(serialize_with = "write_varint", deserialize_with = "read_varint")]
    pub expires_at_ms: u64,
    /// No block with a later timestamp creates the hold. It then ends the validity of the signatures.
    pub valid_until_ms: Option<u64>,
    /// The text on the statements of all legs.
    pub reference: Reference,
}

impl Hold {
    /// Returns the latest timestamp of a block that may create the hold.
    pub fn get_deadline_ms(&self) -> u64 {
        self.valid_until_ms.unwrap_or(u64::MAX).min(self.expires_at_ms)
    }
}

/// A hold as the ledger stores it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct OpenHold {
    /// The id of the transaction that created it. The account `id.from` stores the hold.
    pub id: TransactionId,
    /// The operation of that transaction.
    pub terms: Hold,
}

impl OpenHold {
    /// Returns the only valid release of the hold in a chunk with `last_inclusion_height`.
    pub fn into_release(self, last_inclusion_height: Height) -> SignedTransaction {
        let transaction = Transaction {
            from: self.id.from,
            replay_key: ReplayKey::Absent,
            expiry_height: last_inclusion_height,
            operation: Operation::Release(Box::new(self)),
        };
        SignedTransaction { transaction, signatures: Signatures::default() }
    }
}

/// The terms of [`Operation::Settle`]. It repeats the hold, so that its postings need no state.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Settlement {
    /// The hold to end.
    pub hold: OpenHold,
    /// What each leg pays, from 0 to its held amount. The rest becomes available again.
    #[borsh(deserialize_with = "read_bounded_list::<MAX_LEG_COUNT, _, _>")]
    pub amounts: Vec<Amount>,
}

impl Settlement {
    /// Creates the settlement that pays every leg of `hold` in full.
    pub fn full(hold: OpenHold) -> Self {
        Self { amounts: hold.terms.legs.iter().map(|leg| leg.amount).collect(), hold }
    }

    /// Creates the settlement that pays nothing.
    pub fn void(hold: OpenHold) -> Self {
        Self { amounts: vec![Amount(0); hold.terms.legs.len()], hold }
    }

    /// Returns whether no leg pays anything.
    pub fn is_void(&self) -> bool {
        self.amounts.iter().all(|&amount| amount == Amount(0))
    }

    /// Iterates over the legs that pay something, each with its index and the paid amount.
    pub fn iter_paid_legs(&self) -> impl Iterator<Item = (u8, Leg)> + Clone {
        let legs = self.hold.terms.legs.iter_indexed().zip(&self.amounts);
        let paid = legs.filter(|&(_, &amount)| amount != Amount(0));
        paid.map(|((index, leg), &amount)| (index, Leg { amount, ..leg }))
    }
}

impl From<Hold> for Operation {
    fn from(hold: Hold) -> Self {
        Self::Hold(Box::new(hold))
    }
}

impl From<Settlement> for Operation {
    fn from(settlement: Settlement) -> Self {
        Self::Settle(Box::new(settlement))
    }
}

impl Operation {
    /// Returns the hold that a settlement or a release ends.
    #[inline]
    pub fn find_ended_hold(&self) -> Option<&OpenHold> {
        match self {
            Self::Settle(settlement) => Some(&settlement.hold),
            Self::Release(hold) => Some(hold),
            _ => None,
        }
    }

    /// Returns the terms of the hold that the operation creates or ends.
    #[inline]
    pub fn find_hold_terms(&self) -> Option<&Hold> {
        match self {
            Self::Hold(terms) => Some(terms),
            _ => self.find_ended_hold().map(|hold| &hold.terms),
        }
    }
}
