//! Quotes, and the legs of an exchange at a quote. All arithmetic is in integers.

use std::str::FromStr;

use basalt_types::{AccountId, Amount, ChainSpec, CurrencyId, Leg, Legs, Payment, Reference};

use crate::Rejection;

/// A rate with more significant digits could overflow the conversion.
const MAX_RATE_DIGITS: usize = 38;
/// The conversion splits a mantissa after this many digits, so that each part times an amount fits a `u128`.
const LOW_DIGIT_COUNT: u32 = 19;

/// Major units of the target currency for one major unit of the source currency, such as `17.2531`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Rate {
    mantissa: u128,
    decimals: u32,
}

impl FromStr for Rate {
    type Err = Rejection;

    fn from_str(text: &str) -> Result<Self, Rejection> {
        let (whole, fraction) = text.split_once('.').unwrap_or((text, ""));
        let fraction = fraction.trim_end_matches('0');
        let digits = [whole, fraction].concat();
        let is_decimal = !whole.is_empty()
            && !text.ends_with('.')
            && digits.trim_start_matches('0').len() <= MAX_RATE_DIGITS
            && digits.bytes().all(|byte| byte.is_ascii_digit());
        match digits.parse() {
            Ok(mantissa @ 1..) if is_decimal => {
                Ok(Self { mantissa, decimals: fraction.len() as u32 })
            }
            _ => Err(Rejection::InvalidOperation(format!(
                "rate is {text:?}, expected a positive decimal number of at most {MAX_RATE_DIGITS} significant digits"
            ))),
        }
    }
}

impl Rate {
    /// Converts minor units between currencies with the given decimals, rounding down. Returns `None`
    /// if the result exceeds a `u64`.
    fn convert_amount(
        self,
        amount: Amount,
        source_decimals: u8,
        target_decimals: u8,
    ) -> Option<Amount> {
        // The product is `high * base + low`.
        let (amount, base) = (u128::from(amount.0), 10_u128.pow(LOW_DIGIT_COUNT));
        let low = amount * (self.mantissa % base);
        let (high, low) = (amount * (self.mantissa / base) + low / base, low % base);
        let exponent =
            i64::from(target_decimals) - i64::from(source_decimals) - i64::from(self.decimals);
        let scale_value = |value: u128, exponent: i64| match (
            exponent,
            10_u128.checked_pow(exponent.unsigned_abs() as u32),
        ) {
            _ if value == 0 => Some(0),
            (0.., power) => value.checked_mul(power?),
            (_, power) => Some(power.map_or(0, |power| value / power)),
        };
        // If `high` is rounded, `low` is less than one unit of its last digit, and so adds nothing.
        let converted = scale_value(high, exponent + i64::from(LOW_DIGIT_COUNT))?
            .checked_add(scale_value(low, exponent)?)?;
        converted.try_into().ok().map(Amount)
    }
}

/// A provider's offer to take one currency from `sender` and pay another to `recipient`. The provider
/// agrees to it by [co-signing](crate::Client::cosign_order) its payment.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Quote {
    /// The customer.
    pub sender: AccountId,
    /// Receives the target currency, on any shard.
    pub recipient: AccountId,
    /// The provider's [member](crate::AccountGroup::select_member) on the shard of `sender`.
    pub provider: AccountId,
    /// The currency of `source_amount` and `fee`.
    pub source_currency: CurrencyId,
    /// What the provider receives. The sender also pays `fee`.
    pub source_amount: Amount,
    /// The currency that the recipient receives.
    pub target_currency: CurrencyId,
    /// The recipient gets `source_amount` times this rate, rounded down to a minor unit.
    pub rate: Rate,
    /// May be 0.
    pub fee: Amount,
    /// Receives `fee`, on any shard.
    pub fee_account: AccountId,
    /// The quote's expiry, in the chain's time. The payment must execute five block intervals earlier.
    pub valid_until_ms: u64,
    /// The text on all statements.
    pub reference: Reference,
}

impl Quote {
    /// Returns the payment. Leg 0 pays the provider, leg 1 the recipient, and leg 2 any fee.
    pub fn to_payment(&self, spec: &ChainSpec) -> Result<Payment, Rejection> {
        let Self { sender, provider, source_currency, source_amount, target_currency, .. } = *self;
        let get_decimals = |currency| {
            let unknown =
                || Rejection::InvalidOperation(format!("currency {currency} does not exist"));
            spec.get_currency(currency).map(|known| known.decimals).ok_or_else(unknown)
        };
        let converted = self.rate.convert_amount(
            source_amount,
            get_decimals(source_currency)?,
            get_decimals(target_currency)?,
        );
        let amount = converted.filter(|amount| amount.0 > 0).ok_or_else(|| {
            Rejection::InvalidOperation(format!(
                "source_amount {source_amount} converts to less than one minor unit, or to more than 2^64 - 1"
            ))
        })?;
        let mut legs = vec![
            Leg { from: sender, to: provider, currency: source_currency, amount: source_amount },
            Leg { from: provider, to: self.recipient, currency: target_currency, amount },
        ];
        if self.fee.0 > 0 {
            legs.push(Leg { to: self.fee_account, amount: self.fee, ..legs[0] });
        }
        let legs = Legs::new(legs).expect("an exchange has two or three legs");
        Ok(Payment {
            legs,
            valid_until_ms: Some(self.valid_until_ms),
            reference: self.reference.clone(),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rounds_down_across_decimals() {
        for (rate, amount, decimals, expected) in [
            ("17.2531", 10_000, (2, 2), Some(172_531)),
            ("17.2531", 1, (2, 2), Some(17)),
            ("149.5", 199, (2, 0), Some(297)),
            ("0.0066", 1000, (0, 2), Some(660)),
            ("0.5", 1, (2, 2), Some(0)),
            ("17.253100000000000000", 10_000, (2, 2), Some(172_531)),
            ("0.00006299926920847718", 1_000_000_000, (2, 2), Some(62_999)),
            ("0.05796059838521773130625800581", u64::MAX, (2, 2), Some(1069184324771174591)),
            ("0.99999999999999999999999999999999999999", u64::MAX, (2, 2), Some(u64::MAX - 1)),
            ("1", u64::MAX, (2, 2), Some(u64::MAX)),
            ("1.1", u64::MAX, (2, 2), None),
            ("999999999999999999", u64::MAX, (0, 18), None),
        ] {
            let actual = rate.parse::<Rate>().unwrap().convert_amount(
                Amount(amount),
                decimals.0,
                decimals.1,
            );
            assert_eq!(actual, expected.map(Amount), "{amount} at {rate}");
        }
    }

    #[test]
    fn accepts_only_positive_decimal_rates() {
        for text in
            ["", "0", "0.00", "-1", "+1", ".5", "5.", "1e3", "1,5", "1.2.3", &"1".repeat(39)]
        {
            assert!(text.parse::<Rate>().is_err(), "{text:?}");
        }
    }
}
