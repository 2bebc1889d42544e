//! Transactions: transfers, payments, holds, account openings and key rotations.

use std::{fmt, io, str::FromStr};

use borsh::{BorshDeserialize, BorshSerialize};
use compact_str::CompactString;

use crate::{
    AccountChange, AccountId, Amount, CurrencyId, Feature, Hash, HashDomain, Height, Hold, Nonce,
    OpenHold, ParseError, Payment, PaymentId, PublicKey, ReplayKey, SecretKey, Sequence,
    Settlement, Signature, Signatures, SigningDomain, encoding::build_invalid_data, ids::parse_hex,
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
#[borsh(use_discriminant = true)]
#[repr(u8)]
#[allow(missing_docs)]
pub enum Operation {
    /// Moves `amount` of `currency` from the sender to `to`.
    Transfer { to: AccountId, currency: CurrencyId, amount: Amount, reference: Reference },
    /// Opens an account at the next free index of the sender's shard. The sender must be that
    /// shard's registrar account.
    OpenAccount { public_key: PublicKey },
    /// Replaces the sender's key.
    RotateKey { public_key: PublicKey },
    /// Applies several legs together. The box keeps every other transaction small.
    Payment(Box<Payment>),
    /// Moves the amounts of several legs from available to held.
    Hold(Box<Hold>),
    /// Ends a hold, and pays each leg up to its held amount.
    Settle(Box<Settlement>),
    /// Ends an expired hold. Only producers create it, and nobody signs it.
    Release(Box<OpenHold>),
    /// Changes the keys or the status of `account`, which is on the sender's shard.
    ChangeAccount { account: AccountId, change: AccountChange } = 7,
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
/// The same for a [`Sequence`].
const SEQUENCE_TAG: u8 = 0x81;
/// Precedes any other tag of a signed transaction whose [`Signatures`] are not a single one.
const SIGNATURES_TAG: u8 = 0x82;

/// The sender, the nonce field, the expiry height and the first tag.
type Prefix = (AccountId, Nonce, Height, u8);

impl BorshSerialize for Transaction {
    #[inline]
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.write_fields(false, writer)
    }
}

impl BorshDeserialize for Transaction {
    #[inline]
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Self::read_after_prefix(Prefix::deserialize_reader(reader)?, reader)
    }
}

impl Transaction {
    #[inline]
    fn write_fields<W: io::Write>(
        &self,
        has_signatures_tag: bool,
        writer: &mut W,
    ) -> io::Result<()> {
        let nonce = self.replay_key.get_nonce().unwrap_or_default();
        BorshSerialize::serialize(&(self.from, nonce, self.expiry_height), writer)?;
        if has_signatures_tag {
            writer.write_all(&[SIGNATURES_TAG])?;
        }
        match self.replay_key {
            ReplayKey::Nonce(_) | ReplayKey::Absent => {}
            ReplayKey::Payment(id) => BorshSerialize::serialize(&(PAYMENT_ID_TAG, id), writer)?,
            ReplayKey::Sequence(sequence) => (SEQUENCE_TAG, sequence).serialize(writer)?,
        }
        self.operation.serialize(writer)
    }

    #[inline]
    fn read_after_prefix<R: io::Read>(
        (from, nonce, expiry_height, mut tag): Prefix,
        reader: &mut R,
    ) -> io::Result<Self> {
        let mut replay_key = ReplayKey::Nonce(nonce);
        if nonce == Nonce(0) && matches!(tag, PAYMENT_ID_TAG | SEQUENCE_TAG) {
            replay_key = match tag {
                PAYMENT_ID_TAG => PaymentId::deserialize_reader(reader)?.into(),
                _ => ReplayKey::Sequence(Sequence::deserialize_reader(reader)?),
            };
            tag = u8::deserialize_reader(reader)?;
        }
        let operation = <Operation as borsh::de::EnumExt>::deserialize_variant(reader, tag)?;
        if matches!(operation, Operation::Release(_)) && replay_key == Nonce(0).into() {
            replay_key = ReplayKey::Absent;
        }
        Ok(Self { from, replay_key, expiry_height, operation })
    }

    /// Returns the digest that the keys of the account `signer` sign, given the transaction's `hash`.
    /// That of a co-signer names its account, because several accounts can have one key.
    #[inline]
    pub fn compute_digest(&self, domain: &SigningDomain, hash: &Hash, signer: AccountId) -> Hash {
        let hash = &match self.replay_key {
            ReplayKey::Sequence(_) => self.compute_terms_hash(domain.chain_id()),
            ReplayKey::Nonce(_) | ReplayKey::Payment(_) | ReplayKey::Absent => *hash,
        };
        if signer == self.from {
            return domain.compute_transaction_digest(hash);
        }
        Hash::from_value(HashDomain::CoSignature, &(domain, hash, signer))
    }

    /// Returns the rule that introduced the replay key or the operation, unless every version has it.
    #[inline]
    pub fn find_feature(&self) -> Option<Feature> {
        match self.operation {
            Operation::Hold(_) | Operation::Settle(_) | Operation::Release(_) => {
                Some(Feature::Holds)
            }
            _ if self.replay_key.get_sequence().is_some() => Some(Feature::KeySets),
            Operation::ChangeAccount { change: AccountChange::SetKeys(_), .. } => {
                Some(Feature::KeySets)
            }
            Operation::ChangeAccount { .. } => Some(Feature::Controllers),
            Operation::Transfer { .. }
            | Operation::OpenAccount { .. }
            | Operation::RotateKey { .. } => None,
            Operation::Payment(_) => Some(Feature::MultiLegPayments),
        }
    }

    /// Returns the hash that identifies the transaction in every incarnation of `chain_id`.
    pub fn compute_hash(&self, chain_id: &Hash) -> Hash {
        Hash::from_value(HashDomain::Transaction, &(chain_id, self))
    }

    /// Returns the hash with an expiry height of 0, which the signatures of a [`Sequence`] cover.
    #[cold]
    pub fn compute_terms_hash(&self, chain_id: &Hash) -> Hash {
        Self { expiry_height: Height(0), ..self.clone() }.compute_hash(chain_id)
    }

    /// Returns the id under which nodes report the transaction's status.
    pub fn compute_id(&self, chain_id: &Hash) -> TransactionId {
        let hash = self.compute_hash(chain_id);
        TransactionId { expiry_height: self.expiry_height, from: self.from, hash }
    }

    /// Signs the transaction for the incarnation of `domain`.
    pub fn sign(self, domain: &SigningDomain, secret_key: &SecretKey) -> SignedTransaction {
        let hash = self.compute_hash(domain.chain_id());
        let signature = secret_key.sign(&self.compute_digest(domain, &hash, self.from));
        SignedTransaction { transaction: self, signatures: signature.into() }
    }
}

/// A transaction with the signatures of its sender and of any co-signers.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
#[allow(missing_docs)]
pub struct SignedTransaction {
    pub transaction: Transaction,
    pub signatures: Signatures,
}

impl BorshSerialize for SignedTransaction {
    #[inline]
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let single = self.signatures.find_single();
        self.transaction.write_fields(single.is_none(), writer)?;
        match single {
            Some(signature) => BorshSerialize::serialize(&signature, writer),
            None => self.signatures.serialize(writer),
        }
    }
}

impl BorshDeserialize for SignedTransaction {
    #[inline]
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let mut prefix = Prefix::deserialize_reader(reader)?;
        let is_single = prefix.3 != SIGNATURES_TAG;
        if !is_single {
            prefix.3 = u8::deserialize_reader(reader)?;
        }
        let transaction = Transaction::read_after_prefix(prefix, reader)?;
        if is_single {
            return Ok(Self {
                transaction,
                signatures: Signature::deserialize_reader(reader)?.into(),
            });
        }
        let signatures = Signatures::deserialize_reader(reader)?;
        if signatures.find_single().is_some() {
            return Err(build_invalid_data("a single signature must not have a list's encoding"));
        }
        Ok(Self { transaction, signatures })
    }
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
    fn gives_each_list_of_signatures_one_encoding() {
        let sign = |indexes: &[(u8, u8)]| {
            let entries = indexes.iter().map(|&(signer_index, key_index)| crate::KeySignature {
                signer_index,
                key_index,
                signature: Signature([0xee; 64]),
            });
            SignedTransaction { transaction: build_transfer(), signatures: entries.collect() }
        };
        let (prefix, suffix, signature) = ("01078001", "00ac020205026869", "ee".repeat(64));
        let cases = [
            (sign(&[(0, 0)]), format!("{prefix}{suffix}{signature}")),
            (sign(&[(0, 7)]), format!("{prefix}82{suffix}0180{signature}")),
            (
                sign(&[(2, 0), (0, 2), (0, 0)]),
                format!("{prefix}82{suffix}0305{signature}{signature}0001{signature}"),
            ),
        ];
        for (signed, text) in cases {
            assert_eq!(hex::encode(encode(&signed)), text);
            assert_eq!(decode(&encode(&signed)), Ok(signed));
        }
        let surplus = format!("12{}01{signature}", "00".repeat(17));
        for list in [format!("0101{signature}"), format!("0201{signature}00"), surplus] {
            let bytes = hex::decode(format!("{prefix}82{suffix}{list}")).unwrap();
            assert!(decode::<SignedTransaction>(&bytes).is_err(), "{list}");
        }
    }

    #[test]
    fn binds_a_co_signature_to_its_account() {
        let (domain, hash) = (SigningDomain::from_chain_id(Hash([1; 32])), Hash([2; 32]));
        let [sender, first, second] =
            [1, 2, 3].map(|id| build_transfer().compute_digest(&domain, &hash, AccountId(id)));
        assert_eq!(sender, hash);
        assert!(first != sender && second != sender && first != second);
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
