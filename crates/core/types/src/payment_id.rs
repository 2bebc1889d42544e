//! Payment ids, nonces and sequence numbers: the ways to make a transaction single-use.

use std::{fmt, str::FromStr};

use borsh::{BorshDeserialize, BorshSerialize};
use ulid::Ulid;
use uuid::Uuid;

use crate::encoding::{read_varint, write_varint};
use crate::{Hash, Nonce, ParseError};

/// Names one intended payment of a sender. The first 48 bits are the creation time, as in a UUIDv7
/// or a ULID. The text form is a UUID, and parsing also accepts a ULID.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct PaymentId(pub [u8; 16]);

impl PaymentId {
    /// Creates a UUIDv7. Its version and variant replace 6 bits of `random_bytes`.
    pub fn new(created_ms: u64, random_bytes: [u8; 10]) -> Self {
        let builder = uuid::Builder::from_unix_timestamp_millis(created_ms, &random_bytes);
        Self(builder.into_uuid().into_bytes())
    }

    /// Returns the creation time in milliseconds since the Unix epoch.
    pub fn get_created_ms(self) -> u64 {
        (u128::from_be_bytes(self.0) >> 80) as u64
    }
}

impl fmt::Display for PaymentId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(&Uuid::from_bytes(self.0), formatter)
    }
}

impl fmt::Debug for PaymentId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "PaymentId({self})")
    }
}

impl FromStr for PaymentId {
    type Err = ParseError;

    fn from_str(text: &str) -> Result<Self, ParseError> {
        // A first digit above 7 exceeds 128 bits, which the ULID decoder would silently drop.
        let ulid = Ulid::from_string(text).ok().filter(|_| text < "8").map(|ulid| ulid.to_bytes());
        let bytes = ulid.or_else(|| Uuid::try_parse(text).ok().map(Uuid::into_bytes));
        bytes.map(Self).ok_or(ParseError::PaymentId)
    }
}

impl_serde_as_text!(PaymentId);

/// Commits to the payment ids that a shard's senders have used. The default is the set before the
/// shard's first version-2 chunk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PaymentSetSummary {
    /// Root of the tree of records, or the zero hash without records.
    pub root: Hash,
    /// Number of records.
    #[borsh(serialize_with = "write_varint", deserialize_with = "read_varint")]
    pub record_count: u64,
    /// Timestamp of the parent block of the shard's latest chunk.
    #[borsh(serialize_with = "write_varint", deserialize_with = "read_varint")]
    pub timestamp_ms: u64,
    /// The set has the record of every used id that was created at or after this time.
    #[borsh(serialize_with = "write_varint", deserialize_with = "read_varint")]
    pub pruned_before_ms: u64,
    /// The bound of the next pruning. The ids before it had expired at the previous pruning.
    #[borsh(serialize_with = "write_varint", deserialize_with = "read_varint")]
    pub next_pruned_before_ms: u64,
    /// Number of chunks since the previous pruning.
    #[borsh(serialize_with = "write_varint", deserialize_with = "read_varint")]
    pub unpruned_chunk_count: u32,
}

impl PaymentSetSummary {
    /// Returns whether the set can no longer show if `payment_id` was used.
    pub fn is_pruned(&self, payment_id: PaymentId) -> bool {
        payment_id.get_created_ms() < self.pruned_before_ms
    }
}

/// The longest time for which a transaction with a [`Sequence`] can execute: 7 days.
pub const MAX_APPROVAL_LIFETIME_MS: u64 = 7 * 24 * 3_600_000;

/// The replay key of a transaction whose signatures are collected offline. They do not cover its
/// expiry height, so whoever has them can submit it again with another, and thus under another id.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct Sequence {
    /// Must equal the sender's sequence number, which any outcome increments.
    #[borsh(serialize_with = "write_varint", deserialize_with = "read_varint")]
    pub number: u64,
    /// The transaction is invalid after this Unix time.
    #[borsh(serialize_with = "write_varint", deserialize_with = "read_varint")]
    pub valid_until_ms: u64,
}

/// What a sender can use only once.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum ReplayKey {
    /// Recorded in the sender's account.
    Nonce(Nonce),
    /// Recorded in the payment set of the sender's shard.
    Payment(PaymentId),
    /// Counted in the sender's account.
    Sequence(Sequence),
    /// Only for a release, which is valid only while its hold is open. It is encoded as nonce 0.
    Absent,
}

impl ReplayKey {
    /// Returns the nonce, if this is one.
    pub fn get_nonce(self) -> Option<Nonce> {
        match self {
            Self::Nonce(nonce) => Some(nonce),
            Self::Payment(_) | Self::Sequence(_) | Self::Absent => None,
        }
    }

    /// Returns the sequence, if this is one.
    pub fn get_sequence(self) -> Option<Sequence> {
        match self {
            Self::Sequence(sequence) => Some(sequence),
            Self::Nonce(_) | Self::Payment(_) | Self::Absent => None,
        }
    }

    /// Returns the payment id, if this is one.
    pub fn get_payment_id(self) -> Option<PaymentId> {
        match self {
            Self::Nonce(_) | Self::Sequence(_) | Self::Absent => None,
            Self::Payment(payment_id) => Some(payment_id),
        }
    }
}

impl From<Nonce> for ReplayKey {
    fn from(nonce: Nonce) -> Self {
        Self::Nonce(nonce)
    }
}

impl From<PaymentId> for ReplayKey {
    fn from(payment_id: PaymentId) -> Self {
        Self::Payment(payment_id)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parses_a_uuid_and_the_equal_ulid() {
        let id = PaymentId::new(0x0123_4567_89ab, [0xff; 10]);
        assert_eq!(id.to_string(), "01234567-89ab-7fff-bfff-ffffffffffff");
        assert_eq!(id.get_created_ms(), 0x0123_4567_89ab);
        assert_eq!(id.to_string().to_uppercase().parse(), Ok(id));
        assert_eq!(Ulid::from_bytes(id.0).to_string().parse(), Ok(id));
        for text in ["", "order-17", "81ARZ3NDEKTSV4RRFFQ69G5FAV", &id.to_string()[1..]] {
            assert_eq!(text.parse::<PaymentId>(), Err(ParseError::PaymentId), "{text}");
        }
    }
}
