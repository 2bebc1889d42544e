//! Payment ids as users copy them. A UUID has no check digits, and a mistyped one is a new payment.

use std::{fmt, str::FromStr};

use anyhow::ensure;
use basalt_types::PaymentId;

const CHECK_DIGIT_COUNT: usize = 6;

/// A UUID or ULID. The wallet prints it with a period and check digits, which are optional on input.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PaymentIdText {
    pub id: PaymentId,
    pub has_check_digits: bool,
}

impl From<PaymentId> for PaymentIdText {
    fn from(id: PaymentId) -> Self {
        Self { id, has_check_digits: true }
    }
}

fn compute_check_digits(id: PaymentId) -> String {
    blake3::hash(id.to_string().as_bytes()).to_hex()[..CHECK_DIGIT_COUNT].to_owned()
}

impl fmt::Display for PaymentIdText {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}.{}", self.id, compute_check_digits(self.id))
    }
}

impl FromStr for PaymentIdText {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let Some((id, check_digits)) = text.split_once('.') else {
            return Ok(Self { id: text.parse()?, has_check_digits: false });
        };
        let id = id.parse()?;
        ensure!(
            check_digits.eq_ignore_ascii_case(&compute_check_digits(id)),
            "the check digits do not match; check the id"
        );
        Ok(id.into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn refuses_every_change_of_one_digit() {
        let id = PaymentIdText::from(PaymentId::new(1 << 40, [7; 10]));
        let text = id.to_string();
        assert_eq!(text.parse::<PaymentIdText>().unwrap(), id);
        for (index, digit) in
            (0..text.len()).flat_map(|index| (0..16).map(move |digit| (index, digit)))
        {
            let mistyped = format!("{}{digit:x}{}", &text[..index], &text[index + 1..]);
            assert_eq!(mistyped.parse::<PaymentIdText>().is_ok(), mistyped == text, "{mistyped}");
        }
    }
}
