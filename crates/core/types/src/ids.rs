//! Integer identifiers and quantities, with their text forms.

use std::{fmt, str::FromStr};

use basalt_crypto::HexError;
pub(crate) use basalt_crypto::parse_hex;
use serde::{Deserialize, Serialize};

/// Text that does not represent a value of the expected type.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum ParseError {
    #[error(transparent)]
    Hex(#[from] HexError),
    #[error("expected an unsigned decimal integer of at most {bit_count} bits")]
    Decimal { bit_count: usize },
    #[error("expected an account id: BP, two check digits, a hyphen and a number, such as BP95-1")]
    AccountFormat,
    #[error("the check digits of the account id do not match its number")]
    AccountCheckDigits,
    #[error("expected a payment id: a UUIDv7 or a ULID")]
    PaymentId,
    #[error("check the id: the check digits of the transaction id do not match its other digits")]
    TransactionCheckDigits,
    #[error("reference has {byte_count} bytes, the limit is {max_bytes}")]
    ReferenceTooLong { byte_count: usize, max_bytes: usize },
}

pub(crate) fn parse_decimal<T: FromStr>(text: &str) -> Result<T, ParseError> {
    let value = text.parse().ok().filter(|_| !text.starts_with('+'));
    value.ok_or(ParseError::Decimal { bit_count: 8 * size_of::<T>() })
}

define_integer! {
    /// Position of a block in the chain. The genesis has height 0.
    #[derive(Serialize, Deserialize)]
    Height, u64
}
define_integer! {
    /// Consensus round within one height, starting at 0.
    #[derive(Serialize, Deserialize)]
    Round, u32
}
define_integer! {
    /// Index of a shard.
    #[derive(Serialize, Deserialize)]
    ShardId, u16
}
define_integer! {
    /// Index of a validator in the genesis.
    #[derive(Serialize, Deserialize)]
    ValidatorId, u16
}
define_integer! {
    /// An authenticated peer. A validator has its [`ValidatorId`]. Observers are numbered from
    /// [`PeerId::FIRST_OBSERVER`] by the local configuration.
    #[derive(Serialize, Deserialize)]
    PeerId, u16
}
define_integer! {
    /// Index of a currency: those of the genesis, then the added ones.
    #[derive(Serialize, Deserialize)]
    CurrencyId, u8
}
define_integer! {
    /// A quantity of money in minor units. JSON carries it as a string.
    Amount, u64
}
define_integer! {
    /// A single-use number chosen by the sender. JSON carries it as a string.
    Nonce, u64
}
define_integer! {
    /// An account number. Its text form, such as `BP95-1`, has ISO 7064 MOD 97-10 check digits.
    AccountId, u64
}

impl_decimal_text!(Height, Round, ShardId, ValidatorId, PeerId, CurrencyId, Amount, Nonce);
impl_serde_as_text!(Amount);
impl_serde_as_text!(Nonce);
impl_serde_as_text!(AccountId);

impl Height {
    /// Returns the following height. Arithmetic on heights saturates, because peers supply them.
    pub fn next(self) -> Self {
        self.saturating_add(1)
    }

    /// Returns the height `block_count` blocks later.
    pub fn saturating_add(self, block_count: u64) -> Self {
        Self(self.0.saturating_add(block_count))
    }

    /// Returns the height `block_count` blocks earlier, or 0.
    pub fn saturating_sub(self, block_count: u64) -> Self {
        Self(self.0.saturating_sub(block_count))
    }

    /// Returns the number of blocks from `earlier` to `self`, or 0 if `earlier` is greater.
    pub fn count_blocks_since(self, earlier: Self) -> u64 {
        self.0.saturating_sub(earlier.0)
    }
}

impl Round {
    /// Returns the following round, saturating.
    pub fn next(self) -> Self {
        Self(self.0.saturating_add(1))
    }
}

macro_rules! impl_as_index {
    ($($name:ident),*) => {$(
        impl $name {
            /// Returns the value as a slice index.
            pub fn as_index(self) -> usize {
                usize::from(self.0)
            }
        }
    )*};
}
impl_as_index!(ShardId, ValidatorId, PeerId, CurrencyId);

impl PeerId {
    /// The lowest id of an observer. It exceeds every validator id.
    pub const FIRST_OBSERVER: Self = Self(1 << 15);

    /// Returns the id of the observer at `index`, which must be below 2^15.
    pub fn from_observer_index(index: u16) -> Self {
        Self(Self::FIRST_OBSERVER.0.strict_add(index))
    }

    /// Returns the index of this observer in the local configuration, or `None` for a validator.
    pub fn get_observer_index(self) -> Option<usize> {
        self.0.checked_sub(Self::FIRST_OBSERVER.0).map(usize::from)
    }
}

impl From<ValidatorId> for usize {
    fn from(validator: ValidatorId) -> Self {
        validator.as_index()
    }
}

impl From<ValidatorId> for PeerId {
    fn from(validator: ValidatorId) -> Self {
        Self(validator.0)
    }
}

impl AccountId {
    /// Returns the account at `leaf_index` of `shard`.
    pub fn from_leaf_index(shard: ShardId, leaf_index: u32, shard_count: u16) -> Self {
        Self(u64::from(leaf_index) * u64::from(shard_count) + u64::from(shard.0))
    }

    /// Returns the shard that stores this account.
    pub fn get_shard(self, shard_count: u16) -> ShardId {
        ShardId((self.0 % u64::from(shard_count)) as u16)
    }

    /// Returns the index of this account in its shard's trie.
    pub fn get_leaf_index(self, shard_count: u16) -> u64 {
        self.0 / u64::from(shard_count)
    }

    fn compute_check_digits(self) -> u64 {
        98 - self.0 % 97 * 100 % 97
    }
}

impl fmt::Display for AccountId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "BP{:02}-{}", self.compute_check_digits(), self.0)
    }
}

impl FromStr for AccountId {
    type Err = ParseError;

    fn from_str(text: &str) -> Result<Self, ParseError> {
        let split_fields = || -> Option<(u64, u64)> {
            let (prefix, remainder) = text.split_at_checked(2)?;
            let (check_digits, number) = remainder.split_once('-')?;
            let fields = (parse_decimal(check_digits).ok()?, parse_decimal(number).ok()?);
            (prefix.eq_ignore_ascii_case("BP") && check_digits.len() == 2).then_some(fields)
        };
        let (check_digits, number) = split_fields().ok_or(ParseError::AccountFormat)?;
        if Self(number).compute_check_digits() != check_digits {
            return Err(ParseError::AccountCheckDigits);
        }
        Ok(Self(number))
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn rejects_mistyped_account_ids() {
        assert_eq!("bp95-1".parse(), Ok(AccountId(1)));
        assert_eq!(AccountId(1234).to_string(), "BP82-1234");
        assert_eq!("BP82-1243".parse::<AccountId>(), Err(ParseError::AccountCheckDigits));
        assert_eq!("BP82-1235".parse::<AccountId>(), Err(ParseError::AccountCheckDigits));
        for text in ["1234", "BP82-+1234", "BP082-1234", "é", ""] {
            assert_eq!(text.parse::<AccountId>(), Err(ParseError::AccountFormat), "{text}");
        }
    }

    proptest! {
        #[test]
        fn round_trips_account_text(number: u64) {
            prop_assert_eq!(AccountId(number).to_string().parse(), Ok(AccountId(number)));
        }
    }
}
