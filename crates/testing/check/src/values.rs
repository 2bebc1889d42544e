//! The scalar values that the API writes as JSON strings.

use std::{fmt, marker::PhantomData};

use serde::{Deserialize, Deserializer, de};

pub type Height = u64;

trait ParseText: Sized {
    fn parse_text(text: &str) -> Option<Self>;
}

struct TextVisitor<T>(&'static str, PhantomData<T>);

impl<T: ParseText> de::Visitor<'_> for TextVisitor<T> {
    type Value = T;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(self.0)
    }

    fn visit_str<E: de::Error>(self, text: &str) -> Result<T, E> {
        T::parse_text(text).ok_or_else(|| E::invalid_value(de::Unexpected::Str(text), &self))
    }
}

macro_rules! deserialize_from_text {
    ($($name:ty),*) => {$(
        impl<'de> Deserialize<'de> for $name {
            fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                deserializer.deserialize_str(TextVisitor(stringify!($name), PhantomData))
            }
        }
    )*};
}

deserialize_from_text!(
    Account,
    BlockVersion,
    BlsSignature,
    Currency,
    Decimal,
    Hash,
    PaymentId,
    TransactionId
);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Account(pub u64);

impl Account {
    pub fn get_shard(self, shard_count: usize) -> usize {
        (self.0 % shard_count as u64) as usize
    }

    pub fn get_leaf_index(self, shard_count: usize) -> u64 {
        self.0 / shard_count as u64
    }
}

impl ParseText for Account {
    fn parse_text(text: &str) -> Option<Self> {
        text.split_once('-')?.1.parse().ok().map(Self)
    }
}

impl fmt::Display for Account {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        // ISO 7064 MOD 97-10.
        let check_digits = 98 - u128::from(self.0) * 100 % 97;
        write!(formatter, "BP{check_digits:02}-{}", self.0)
    }
}

/// A currency code, padded with zero bytes.
#[derive(Clone, Copy, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct Currency([u8; 8]);

impl Currency {
    pub const USD: Self = Self(*b"USD\0\0\0\0\0");
}

impl ParseText for Currency {
    fn parse_text(text: &str) -> Option<Self> {
        let mut code = [0; 8];
        code.get_mut(..text.len())?.copy_from_slice(text.as_bytes());
        Some(Self(code))
    }
}

impl fmt::Debug for Currency {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(String::from_utf8_lossy(&self.0).trim_end_matches('\0'))
    }
}

/// The protocol version, which is the first field of an encoded block header.
#[derive(Clone, Copy, Default)]
pub struct BlockVersion(u16);

impl BlockVersion {
    /// Returns whether balances include the counted credits that no chunk has applied.
    pub fn has_credit_overlay(self) -> bool {
        self.0 >= 5
    }

    /// Returns whether a sender can create a few holds, however many its shard has.
    pub fn has_guaranteed_holds(self) -> bool {
        self.0 >= 6
    }

    /// Returns whether committees may skip a region, and have quorums for their shard.
    pub fn has_regional_committees(self) -> bool {
        self.0 >= 5
    }
}

impl ParseText for BlockVersion {
    fn parse_text(text: &str) -> Option<Self> {
        const_hex::decode_to_array(text.get(..4)?).ok().map(u16::from_le_bytes).map(Self)
    }
}

pub struct BlsSignature(pub [u8; 48]);

impl ParseText for BlsSignature {
    fn parse_text(text: &str) -> Option<Self> {
        const_hex::decode_to_array(text).ok().map(Self)
    }
}

/// An amount or a nonce.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Decimal(pub u64);

impl ParseText for Decimal {
    fn parse_text(text: &str) -> Option<Self> {
        text.parse().ok().map(Self)
    }
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Hash(pub [u8; 32]);

impl ParseText for Hash {
    fn parse_text(text: &str) -> Option<Self> {
        let mut bytes = [0; 32];
        const_hex::decode_to_slice(text, &mut bytes).ok().map(|()| Self(bytes))
    }
}

impl fmt::Debug for Hash {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(&const_hex::encode(self.0))
    }
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct TransactionId {
    pub expiry_height: Height,
    pub from: Account,
    hash: Hash,
}

impl ParseText for TransactionId {
    fn parse_text(text: &str) -> Option<Self> {
        Some(Self {
            expiry_height: u64::from_str_radix(text.get(..16)?, 16).ok()?,
            from: Account(u64::from_str_radix(text.get(16..32)?, 16).ok()?),
            hash: Hash::parse_text(text.get(32..96)?)?,
        })
    }
}

impl fmt::Debug for TransactionId {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{:016x}{:016x}{:?}", self.expiry_height, self.from.0, self.hash)
    }
}

/// The bytes of a UUID.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct PaymentId([u8; 16]);

impl PaymentId {
    /// Returns the Unix time in the first 48 bits.
    pub fn get_created_ms(self) -> u64 {
        (u128::from_be_bytes(self.0) >> 80) as u64
    }
}

impl ParseText for PaymentId {
    fn parse_text(text: &str) -> Option<Self> {
        const_hex::decode_to_array(text.replace('-', "")).ok().map(Self)
    }
}

impl fmt::Debug for PaymentId {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(&const_hex::encode(self.0))
    }
}

/// One movement of money. A transfer has one, and a payment up to 16.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
pub struct Leg {
    pub from: Account,
    pub to: Account,
    pub currency: Currency,
    #[serde(deserialize_with = "deserialize_amount")]
    pub amount: u64,
}

fn deserialize_amount<'de, D: serde::Deserializer<'de>>(deserializer: D) -> Result<u64, D::Error> {
    Decimal::deserialize(deserializer).map(|amount| amount.0)
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PaymentTerms {
    legs: Vec<Leg>,
    valid_until_ms: Option<u64>,
}

/// The fields of a hold.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct Hold {
    pub legs: Vec<Leg>,
    pub settler: Account,
    pub expires_at_ms: u64,
    pub valid_until_ms: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct OpenHold {
    pub id: TransactionId,
    #[serde(flatten)]
    pub terms: Hold,
}

/// A settlement or a release.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct HoldEnd {
    pub hold: OpenHold,
    /// The legs with the paid amounts, which may be zero. A release has none.
    pub paid_legs: Option<Vec<Leg>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct KeySet {
    pub threshold: usize,
    public_keys: Vec<Hash>,
}

impl KeySet {
    pub fn find_single_key(&self) -> Option<Hash> {
        (self.public_keys.len() == 1).then(|| self.public_keys[0])
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ChangeKind {
    SetKeys,
    Freeze,
    Unfreeze,
    RequestRecovery,
    CompleteRecovery,
    Close,
    Reopen,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AccountChange {
    pub account: Account,
    pub kind: ChangeKind,
    pub keys: Option<KeySet>,
}

/// The fields of a transaction that determine its effect on balances, keys and statuses.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Terms {
    Transfer(Leg),
    Payment(Box<PaymentTerms>),
    Change(Box<AccountChange>),
    Hold(Box<Hold>),
    HoldEnd(Box<HoldEnd>),
}

impl Terms {
    /// Iterates over the legs, each with the index by which the API names it. A settlement has those that it pays.
    pub fn iter_legs(&self) -> impl Iterator<Item = (Option<u8>, Leg)> {
        let (legs, has_indexes) = match self {
            Self::Transfer(leg) => (std::slice::from_ref(leg), false),
            Self::Payment(payment) => (&payment.legs[..], true),
            Self::Change(_) => (&[][..], false),
            Self::Hold(hold) => (&hold.legs[..], true),
            Self::HoldEnd(end) => (end.paid_legs.as_deref().unwrap_or_default(), true),
        };
        let legs =
            (0..).zip(legs).filter(|(_, leg)| leg.amount > 0 || !matches!(self, Self::HoldEnd(_)));
        legs.map(move |(index, &leg)| (has_indexes.then_some(index), leg))
    }

    /// Like [`Self::iter_legs`], without those that only reserve.
    pub fn iter_paid_legs(&self) -> impl Iterator<Item = (Option<u8>, Leg)> {
        self.iter_legs().filter(|_| !matches!(self, Self::Hold(_)))
    }

    pub fn find_leg(&self, index: Option<u8>) -> Option<Leg> {
        self.iter_legs().find(|leg| leg.0 == index).map(|(_, leg)| leg)
    }

    pub fn find_deadline_ms(&self) -> Option<u64> {
        match self {
            Self::Payment(payment) => payment.valid_until_ms,
            Self::Hold(hold) => hold.valid_until_ms,
            _ => None,
        }
    }
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum OperationType {
    RotateKey,
    Release,
    #[default]
    #[serde(other)]
    Other,
}

/// The `operation` of a transaction: the fields of a transfer, a payment, an account change or a hold, or none.
#[derive(Clone, Deserialize)]
pub struct Operation {
    #[serde(default)]
    pub r#type: OperationType,
    pub account: Option<Account>,
    pub change: Option<ChangeKind>,
    pub keys: Option<Box<KeySet>>,
    pub to: Option<Account>,
    pub currency: Option<Currency>,
    pub amount: Option<Decimal>,
    pub legs: Option<Vec<Leg>>,
    pub valid_until_ms: Option<u64>,
    pub settler: Option<Account>,
    pub expires_at_ms: Option<u64>,
    pub hold: Option<Box<OpenHold>>,
    pub amounts: Option<Vec<Decimal>>,
}

impl Operation {
    pub fn to_terms(&self, from: Account) -> Option<Terms> {
        let Self { to, currency, amount, valid_until_ms, .. } = *self;
        if let Some((account, kind)) = self.account.zip(self.change) {
            let keys = self.keys.as_deref().cloned();
            return Some(Terms::Change(AccountChange { account, kind, keys }.into()));
        }
        if let Some(hold) = self.hold.as_deref().cloned() {
            let paid_legs = self.amounts.as_ref().map(|amounts| {
                let legs = hold.terms.legs.iter().zip(amounts);
                legs.map(|(&leg, &Decimal(amount))| Leg { amount, ..leg }).collect()
            });
            return Some(Terms::HoldEnd(HoldEnd { hold, paid_legs }.into()));
        }
        Some(match self.legs.clone() {
            Some(legs)
                if let Some((settler, expires_at_ms)) = self.settler.zip(self.expires_at_ms) =>
            {
                Terms::Hold(Hold { legs, settler, expires_at_ms, valid_until_ms }.into())
            }
            Some(legs) => Terms::Payment(PaymentTerms { legs, valid_until_ms }.into()),
            None => Terms::Transfer(Leg { from, to: to?, currency: currency?, amount: amount?.0 }),
        })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DeclineReason {
    InsufficientFunds,
    UnknownRecipient,
    ShardFull,
    DeadlinePassed,
    UnknownAccount,
    AccountFrozen,
    AccountNotFrozen,
    RecoveryNotRequested,
    RecoveryNotDue,
    HoldExpired,
    HoldNotFound,
    TooManyHolds,
}
