//! Transactions: transfers, account openings and key rotations.

use std::{fmt, io, str::FromStr};

use borsh::{BorshDeserialize, BorshSerialize};
use compact_str::CompactString;
use serde::{Deserialize, Serialize};

use crate::{
    AccountId, Amount, CurrencyId, Hash, HashDomain, Height, Nonce, ParseError, PaymentId,
    PublicKey, ReplayKey, SecretKey, Signature, SigningDomain, encoding::build_invalid_data,
    ids::parse_hex,
};

/// Maximum length of a [`Reference`] in UTF-8 bytes.
pub const MAX_REFERENCE_BYTES: usize = 64;

/// The client's text attached to a transfer. Its binary form is one length byte and UTF-8.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Reference(CompactString);

impl Reference {
    /// Returns the text.
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl fmt::Display for Reference {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.0)
    }
}

#[inline]
fn validate_reference_length(byte_count: usize) -> Result<(), ParseError> {
    if byte_count > MAX_REFERENCE_BYTES {
        return Err(ParseError::ReferenceTooLong { byte_count, max_bytes: MAX_REFERENCE_BYTES });
    }
    Ok(())
}

impl FromStr for Reference {
    type Err = ParseError;

    fn from_str(text: &str) -> Result<Self, ParseError> {
        validate_reference_length(text.len())?;
        Ok(Self(text.into()))
    }
}

impl_serde_as_text!(Reference);

impl BorshSerialize for Reference {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        writer.write_all(&[self.0.len() as u8])?;
        writer.write_all(self.0.as_bytes())
    }
}

impl BorshDeserialize for Reference {
    #[inline]
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let byte_count = u8::deserialize_reader(reader)?.into();
        validate_reference_length(byte_count).map_err(build_invalid_data)?;
        let bytes = &mut [0; MAX_REFERENCE_BYTES][..byte_count];
        reader.read_exact(bytes)?;
        CompactString::from_utf8(bytes).map(Self).map_err(build_invalid_data)
    }
}

/// What a transaction does.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs)]
pub enum Operation {
    /// Moves `amount` of `currency` from the sender to `to`.
    Transfer { to: AccountId, currency: CurrencyId, amount: Amount, reference: Reference },
    /// Opens an account at the next free index of the sender's shard. The sender must be that
    /// shard's registrar account.
    OpenAccount { public_key: PublicKey },
    /// Replaces the sender's key.
    RotateKey { public_key: PublicKey },
}

/// The fields that an account signs, together with the chain id.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Transaction {
    /// The sender, whose shard executes the transaction.
    pub from: AccountId,
    /// Single-use per sender, in any order.
    pub replay_key: ReplayKey,
    /// The last height at which the transaction may execute.
    pub expiry_height: Height,
    /// The requested operation.
    pub operation: Operation,
}

/// Precedes a payment id, in the position of the operation's tag. The nonce field is then 0.
const PAYMENT_ID_TAG: u8 = 0x80;

impl BorshSerialize for Transaction {
    #[inline]
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let nonce = self.replay_key.get_nonce().unwrap_or_default();
        BorshSerialize::serialize(&(self.from, nonce, self.expiry_height), writer)?;
        if let ReplayKey::Payment(payment_id) = self.replay_key {
            BorshSerialize::serialize(&(PAYMENT_ID_TAG, payment_id), writer)?;
        }
        self.operation.serialize(writer)
    }
}

impl BorshDeserialize for Transaction {
    #[inline]
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (from, nonce, expiry_height, mut tag) =
            <(_, Nonce, _, u8)>::deserialize_reader(reader)?;
        let mut replay_key = ReplayKey::Nonce(nonce);
        if (nonce, tag) == (Nonce(0), PAYMENT_ID_TAG) {
            replay_key = PaymentId::deserialize_reader(reader)?.into();
            tag = u8::deserialize_reader(reader)?;
        }
        let operation = <Operation as borsh::de::EnumExt>::deserialize_variant(reader, tag)?;
        Ok(Self { from, replay_key, expiry_height, operation })
    }
}

impl Transaction {
    /// Returns the hash that identifies the transaction in every incarnation of `chain_id`.
    pub fn compute_hash(&self, chain_id: &Hash) -> Hash {
        Hash::from_value(HashDomain::Transaction, &(chain_id, self))
    }

    /// Returns the id under which nodes report the transaction's status.
    pub fn compute_id(&self, chain_id: &Hash) -> TransactionId {
        let hash = self.compute_hash(chain_id);
        TransactionId { expiry_height: self.expiry_height, from: self.from, hash }
    }

    /// Signs the transaction for the incarnation of `domain`.
    pub fn sign(self, domain: &SigningDomain, secret_key: &SecretKey) -> SignedTransaction {
        let hash = self.compute_hash(domain.chain_id());
        let signature = secret_key.sign(&domain.compute_transaction_digest(&hash));
        SignedTransaction { transaction: self, signature }
    }
}

/// A transaction with its sender's signature.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs)]
pub struct SignedTransaction {
    pub transaction: Transaction,
    pub signature: Signature,
}

/// Identifies a transaction. The sender routes a lookup to its shard, and the expiry height bounds
/// the history that can hold it. The text form is 96 hexadecimal digits of the big-endian fields,
/// followed by 8 check digits, which are optional on input.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
#[allow(missing_docs)]
pub struct TransactionId {
    pub expiry_height: Height,
    pub from: AccountId,
    pub hash: Hash,
}

impl TransactionId {
    /// Length of the text form without the check digits.
    pub const FIELD_DIGIT_COUNT: usize = 96;

    /// Returns the CRC-32 of the big-endian fields.
    fn compute_checksum(&self) -> u32 {
        let mut hasher = crc32fast::Hasher::new();
        hasher.update(&self.expiry_height.0.to_be_bytes());
        hasher.update(&self.from.0.to_be_bytes());
        hasher.update(&self.hash.0);
        hasher.finalize()
    }
}

impl fmt::Display for TransactionId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:016x}{:016x}{}", self.expiry_height.0, self.from.0, self.hash)?;
        write!(formatter, "{:08x}", self.compute_checksum())
    }
}

impl FromStr for TransactionId {
    type Err = ParseError;

    fn from_str(text: &str) -> Result<Self, ParseError> {
        if text.len() == Self::FIELD_DIGIT_COUNT {
            let bytes: [u8; 48] = parse_hex(text)?;
            let (words, _) = bytes.as_chunks::<8>();
            return Ok(Self {
                expiry_height: Height(u64::from_be_bytes(words[0])),
                from: AccountId(u64::from_be_bytes(words[1])),
                hash: Hash(*bytes.last_chunk().expect("48 bytes end with 32 bytes")),
            });
        }
        let bytes: [u8; 52] = parse_hex(text)?;
        let id: Self = text[..Self::FIELD_DIGIT_COUNT].parse()?;
        let is_intact = bytes.ends_with(&id.compute_checksum().to_be_bytes());
        is_intact.then_some(id).ok_or(ParseError::TransactionCheckDigits)
    }
}

impl_serde_as_text!(TransactionId);

/// Why an executed transaction had no effect other than using its replay key.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum DeclineReason {
    /// The sender's balance is below the amount.
    InsufficientFunds,
    /// The recipient account has not been opened.
    UnknownRecipient,
    /// The shard already has the maximum number of accounts.
    ShardFull,
}

/// The final result of an executed transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum Outcome {
    /// The sender was debited, or its key was replaced.
    Applied,
    /// The given account was opened.
    Opened(AccountId),
    /// Only the replay key was used.
    Declined(DeclineReason),
}

impl Outcome {
    /// Returns the leaf of a chunk's `outcomes_root` for the transaction with `transaction_hash`.
    pub fn compute_leaf_hash(&self, transaction_hash: &Hash) -> Hash {
        Hash::from_value(HashDomain::TransactionOutcome, &(transaction_hash, self))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::encoding::{decode, encode};

    fn build_transfer() -> Transaction {
        let operation = Operation::Transfer {
            to: AccountId(300),
            currency: CurrencyId(2),
            amount: Amount(5),
            reference: "hi".parse().unwrap(),
        };
        Transaction {
            from: AccountId(1),
            replay_key: Nonce(7).into(),
            expiry_height: Height(128),
            operation,
        }
    }

    #[test]
    fn encodes_a_transfer_as_fixed_bytes() {
        let bytes = encode(&build_transfer());
        assert_eq!(hex::encode(&bytes), "0107800100ac020205026869");
        assert_eq!(decode(&bytes), Ok(build_transfer()));
    }

    #[test]
    fn encodes_a_payment_id_only_after_a_zero_nonce() {
        let transaction =
            Transaction { replay_key: PaymentId([0xab; 16]).into(), ..build_transfer() };
        let mut bytes = encode(&transaction);
        assert_eq!(hex::encode(&bytes), format!("0100800180{}00ac020205026869", "ab".repeat(16)));
        assert_eq!(decode(&bytes), Ok(transaction));
        bytes[1] = 1;
        assert!(decode::<Transaction>(&bytes).is_err());
    }

    #[test]
    fn binds_the_id_to_the_chain() {
        let id = build_transfer().compute_id(&Hash([1; 32]));
        assert_ne!(id, build_transfer().compute_id(&Hash([2; 32])));
        assert_eq!(id.to_string().parse(), Ok(id));
    }

    #[test]
    fn limits_the_reference_length() {
        assert!("x".repeat(64).parse::<Reference>().is_ok());
        let expected = ParseError::ReferenceTooLong { byte_count: 65, max_bytes: 64 };
        assert_eq!("x".repeat(65).parse::<Reference>(), Err(expected));
        assert!(decode::<Reference>(&[65; 66]).is_err());
    }
}
