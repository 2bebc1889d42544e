//! The balances of an account.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use smallvec::SmallVec;

use crate::encoding::{build_invalid_data, read_varint, write_varints};
use crate::{AccountId, Amount, ChainSpec, CurrencyId, MAX_CURRENCY_COUNT};

/// An account's balances as its leaf stores them: indexed by currency, without trailing zeros, and
/// XORed with [`ChainSpec::get_balance_mask`].
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Balances(SmallVec<[u64; 3]>);

/// The derived implementation goes through an iterator, with several times the instructions.
impl Clone for Balances {
    #[inline]
    fn clone(&self) -> Self {
        Self(match self.0[..] {
            [value] => SmallVec::from_buf_and_len([value, 0, 0], 1),
            ref values => SmallVec::from_slice(values),
        })
    }
}

impl Balances {
    /// Returns the balance in `currency`, given that these are the balances of `account`.
    #[inline]
    pub fn get_unmasked(
        &self,
        spec: &ChainSpec,
        account: AccountId,
        currency: CurrencyId,
    ) -> Amount {
        Amount(self.get(currency).0 ^ spec.get_balance_mask(account, currency))
    }

    /// Iterates over the balances of `account` in the first `currency_count` currencies.
    pub fn iter_unmasked(
        &self,
        spec: &ChainSpec,
        account: AccountId,
        currency_count: usize,
    ) -> impl Iterator<Item = (CurrencyId, Amount)> {
        let currencies = (0..currency_count as u8).map(CurrencyId);
        currencies.map(move |currency| (currency, self.get_unmasked(spec, account, currency)))
    }

    /// The stored value of each currency, without trailing zeros.
    pub fn values(&self) -> &[u64] {
        &self.0
    }

    /// Returns the stored value for `currency`.
    pub fn get(&self, currency: CurrencyId) -> Amount {
        Amount(self.0.get(currency.as_index()).copied().unwrap_or(0))
    }

    /// Replaces the stored value for `currency`.
    pub fn set(&mut self, currency: CurrencyId, amount: Amount) {
        if self.0.len() <= currency.as_index() {
            self.0.resize(currency.as_index() + 1, 0);
        }
        self.0[currency.as_index()] = amount.0;
        while self.0.last() == Some(&0) {
            self.0.pop();
        }
    }

    /// Replaces the balance of `account` in `currency` by any result of `update`, and returns that.
    #[inline]
    pub fn update_balance(
        &mut self,
        spec: &ChainSpec,
        account: AccountId,
        currency: CurrencyId,
        update: impl FnOnce(u64) -> Option<u64>,
    ) -> Option<Amount> {
        let mask = spec.get_balance_mask(account, currency);
        let balance = update(self.get(currency).0 ^ mask)?;
        match self.0.get_mut(currency.as_index()) {
            Some(value) if balance != mask => *value = balance ^ mask,
            _ => self.set(currency, Amount(balance ^ mask)),
        }
        Some(Amount(balance))
    }

    /// Decodes into `self`, which must be empty. Moving a just-decoded value would stall the CPU.
    #[inline]
    pub fn read_in_place(&mut self, reader: &mut impl Read) -> io::Result<()> {
        self.read_values(read_varint(reader)?, reader)
    }

    /// Like [`Self::read_in_place`], after the caller has read `balance_count`.
    #[inline]
    pub fn read_values(&mut self, balance_count: usize, reader: &mut impl Read) -> io::Result<()> {
        if balance_count > MAX_CURRENCY_COUNT {
            return Err(build_invalid_data("balance_count exceeds MAX_CURRENCY_COUNT"));
        }
        for _ in 0..balance_count {
            self.0.push(read_varint(reader)?);
        }
        if self.0.last() == Some(&0) {
            return Err(build_invalid_data("the last balance must not be zero"));
        }
        Ok(())
    }
}

impl BorshSerialize for Balances {
    #[inline]
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        write_varints(&self.0, writer)
    }
}

impl BorshDeserialize for Balances {
    #[inline]
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let mut balances = Self::default();
        balances.read_in_place(reader).map(|()| balances)
    }
}
