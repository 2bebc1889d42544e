//! Decimal amounts in major units, as people write them.

use basalt_types::{Amount, Currency};

const DECIMAL_MARKS: [char; 2] = ['.', ','];
const GROUP_SEPARATORS: [char; 7] = ['.', ',', ' ', '\u{a0}', '\u{202f}', '\'', '’'];
/// The symbols that may accompany an amount, by currency code. A longer one precedes its suffix.
const SYMBOLS: [(&str, &[&str]); 7] = [
    ("USD", &["US$", "$"]),
    ("MXN", &["MX$", "$"]),
    ("CAD", &["CA$", "$"]),
    ("AUD", &["A$", "$"]),
    ("EUR", &["€"]),
    ("GBP", &["£"]),
    ("JPY", &["¥"]),
];

/// Text that does not denote exactly one amount.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum AmountError {
    #[error(
        "expected an unsigned decimal amount such as 1234.50, without an exponent or the symbol of \
         another currency"
    )]
    Malformed,
    #[error(
        "{separator:?} may be a decimal mark or a thousands separator; write the amount without \
         thousands separators, with a decimal point and at most {decimals} decimals"
    )]
    Ambiguous { separator: char, decimals: u8 },
    #[error("the amount has {digit_count} decimals, but {code} has {decimals}")]
    TooManyDecimals { digit_count: usize, code: String, decimals: u8 },
    #[error("the amount exceeds the limit of 2^63 - 1 minor units")]
    TooLarge,
}

/// Formats `amount` in major units with a decimal point and no currency code, such as `1234.50`.
pub fn format_amount(amount: Amount, currency: &Currency) -> String {
    let decimals = usize::from(currency.decimals);
    let mut text = format!("{:0width$}", amount.0, width = decimals + 1);
    if decimals > 0 {
        text.insert(text.len() - decimals, '.');
    }
    text
}

/// Parses an amount in major units of `currency`, and never rounds.
///
/// Accepts `1234.50`, `1234,50`, `1,234.50`, `1.234,50` and `1 234`. Rejects `1,234` as ambiguous,
/// and `1.234` too unless the currency has at least three decimals. The code or symbol of
/// `currency` may precede or follow the number. A code with digits needs a letter and a space.
pub fn parse_amount(text: &str, currency: &Currency) -> Result<Amount, AmountError> {
    let decimals = currency.decimals;
    let (integer, fraction) = split_fraction(remove_symbol(text.trim(), &currency.code), decimals)?;
    let integer = remove_group_separators(integer).ok_or(AmountError::Malformed)?;
    let fraction = fraction.trim_end_matches('0');
    if fraction.len() > decimals.into() {
        let (digit_count, code) = (fraction.len(), currency.code.clone());
        return Err(AmountError::TooManyDecimals { digit_count, code, decimals });
    }
    let digits = format!("{integer}{fraction:0<width$}", width = decimals.into());
    let minor_units: i64 = digits.parse().map_err(|_| AmountError::TooLarge)?;
    Ok(Amount(minor_units.unsigned_abs()))
}

/// An amount whose period may be a thousands separator, given the rest of its file.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "line {line}: the period in the amount {text:?} may be a thousands separator, because {cause}; \
     write the amount without one, or with a decimal point and 4 decimals"
)]
pub struct NotationError {
    line: u64,
    text: String,
    cause: String,
}

/// Compares the amounts of one file. [`parse_amount`] reads `1.250` as a decimal number in a
/// currency with three decimals, which is wrong if the file uses periods to group digits.
#[derive(Debug)]
pub struct AmountNotation {
    first_doubtful_amount: Option<(u64, String)>,
    decimal_comma_evidence: Option<String>,
}

impl AmountNotation {
    /// Starts a file whose fields are separated by `separator`.
    pub fn new(separator: u8) -> Self {
        // Spreadsheets separate fields with semicolons where the comma is the decimal mark.
        let evidence = (separator == b';').then(|| "the file has semicolons".to_owned());
        Self { first_doubtful_amount: None, decimal_comma_evidence: evidence }
    }

    /// Adds the `text` on `line`, which [`parse_amount`] has accepted.
    pub fn add_amount(&mut self, line: u64, text: &str, currency: &Currency) {
        let number = remove_symbol(text.trim(), &currency.code);
        match split_fraction(number, 0) {
            Err(_) => _ = self.first_doubtful_amount.get_or_insert_with(|| (line, text.to_owned())),
            Ok((integer, _))
                if integer.contains('.') || (integer != number && is_last_mark_comma(number)) =>
            {
                self.decimal_comma_evidence
                    .get_or_insert_with(|| format!("line {line} has {text:?}"));
            }
            Ok(_) => {}
        }
    }

    /// Fails if one of the added amounts has two readings.
    pub fn check_consistency(self) -> Result<(), NotationError> {
        let conflict = self.first_doubtful_amount.zip(self.decimal_comma_evidence);
        conflict.map_or(Ok(()), |((line, text), cause)| Err(NotationError { line, text, cause }))
    }
}

fn is_last_mark_comma(number: &str) -> bool {
    number.rmatches(DECIMAL_MARKS).next() == Some(",")
}

fn remove_symbol<'a>(text: &'a str, code: &str) -> &'a str {
    let symbols =
        SYMBOLS.iter().filter(|entry| entry.0 == code).flat_map(|entry| entry.1.iter().copied());
    let strip_symbol = |symbol: &str| text.strip_prefix(symbol).or(text.strip_suffix(symbol));
    // The digits of a code could belong to the amount, even before a space, as in `826 500`.
    let number = if !code.contains(|character: char| character.is_ascii_digit()) {
        strip_symbol(code)
    } else if is_digits(code) {
        None
    } else {
        text.strip_prefix(&format!("{code} ")).or(text.strip_suffix(&format!(" {code}")))
    };
    symbols.filter_map(strip_symbol).chain(number).next().map_or(text, str::trim)
}

fn split_fraction(text: &str, decimals: u8) -> Result<(&str, &str), AmountError> {
    let Some((integer, fraction)) = text.rsplit_once(DECIMAL_MARKS) else {
        return Ok((text, ""));
    };
    let separator = char::from(text.as_bytes()[integer.len()]);
    if integer.contains(separator) {
        return Ok((text, ""));
    }
    if !is_digits(fraction) {
        return Err(AmountError::Malformed);
    }
    let is_canonical = separator == '.' && decimals >= 3;
    if fraction.len() == 3 && is_leading_group(integer) && !is_canonical {
        return Err(AmountError::Ambiguous { separator, decimals });
    }
    Ok((if integer.is_empty() { "0" } else { integer }, fraction))
}

fn remove_group_separators(integer: &str) -> Option<String> {
    let Some(separator) = integer.matches(GROUP_SEPARATORS).next() else {
        return is_digits(integer).then(|| integer.to_owned());
    };
    let mut groups = integer.split(separator);
    let is_well_formed = groups.next().is_some_and(is_leading_group)
        && groups.all(|group| group.len() == 3 && is_digits(group));
    is_well_formed.then(|| integer.replace(separator, ""))
}

fn is_leading_group(text: &str) -> bool {
    is_digits(text) && text.len() <= 3 && !text.starts_with('0')
}

fn is_digits(text: &str) -> bool {
    !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit())
}

#[cfg(test)]
mod tests {
    use basalt_types::AccountId;
    use proptest::prelude::*;

    use super::*;

    fn create_currency(decimals: u8) -> Currency {
        Currency { code: "USD".into(), decimals, supply: Amount(1), treasury: AccountId(0) }
    }

    #[test]
    fn parses_unambiguous_forms() {
        let currency = create_currency(2);
        for text in [
            "1234.5",
            " 1234,50 ",
            "1,234.50",
            "1.234,50",
            "1 234,5",
            "$1,234.50",
            "1234,50 US$",
            "USD 1234.5",
            "1'234.5000",
        ] {
            assert_eq!(parse_amount(text, &currency), Ok(Amount(123_450)), "{text}");
        }
        assert_eq!(parse_amount("1,234,567", &currency), Ok(Amount(123_456_700)));
        assert_eq!(parse_amount(".05", &currency), Ok(Amount(5)));
    }

    #[test]
    fn rejects_ambiguous_forms() {
        for (text, separator, decimals) in [("1,234", ',', 2), ("1.000", '.', 2), ("1,234", ',', 3)]
        {
            let expected = AmountError::Ambiguous { separator, decimals };
            assert_eq!(parse_amount(text, &create_currency(decimals)), Err(expected));
        }
    }

    #[test]
    fn rejects_malformed_inexact_and_oversized_amounts() {
        let currency = create_currency(2);
        for text in [
            "", ".", "-1", "+1", "(1)", "€1", "MX$1", "1 EUR", "$-1", "1e3", "1.", "1.2.3",
            "12,34.50", "1 2",
        ] {
            assert_eq!(parse_amount(text, &currency), Err(AmountError::Malformed), "{text}");
        }
        let expected =
            AmountError::TooManyDecimals { digit_count: 3, code: "USD".into(), decimals: 2 };
        assert_eq!(parse_amount("0.125", &currency), Err(expected));
        assert_eq!(parse_amount("92233720368547758.07", &currency), Ok(Amount(i64::MAX as u64)));
        assert_eq!(parse_amount("92233720368547758.08", &currency), Err(AmountError::TooLarge));
    }

    #[test]
    fn rejects_three_decimals_in_a_file_with_decimal_commas() {
        let check_file = |separator, other| {
            let mut notation = AmountNotation::new(separator);
            notation.add_amount(2, "1.250", &create_currency(3));
            notation.add_amount(3, other, &create_currency(3));
            notation.check_consistency().map_err(|error| (error.line, error.cause))
        };
        for other in ["2.000,500", "2,5", ",5", "1.000.000"] {
            assert_eq!(check_file(b'\t', other), Err((2, format!("line 3 has {other:?}"))));
        }
        for other in ["2,000.500", "2.5", ".5", "1,000,000", "7"] {
            assert_eq!(check_file(b'\t', other), Ok(()), "{other}");
        }
        assert_eq!(check_file(b';', "7"), Err((2, "the file has semicolons".to_owned())));
    }

    #[test]
    fn never_takes_digits_of_the_amount_for_the_currency_code() {
        for (code, text, expected) in [
            ("826", "8265.00", Ok(Amount(826_500))),
            ("826", "826.50", Ok(Amount(82_650))),
            ("826", "1826", Ok(Amount(182_600))),
            ("826", "826 500", Ok(Amount(82_650_000))),
            ("USD1", "USD15.00", Err(AmountError::Malformed)),
            ("1INCH", "51INCH", Err(AmountError::Malformed)),
            ("USD1", "USD1 5.00", Ok(Amount(500))),
            ("1INCH", "5 1INCH", Ok(Amount(500))),
        ] {
            let currency = Currency { code: code.into(), ..create_currency(2) };
            assert_eq!(parse_amount(text, &currency), expected, "{text}");
        }
    }

    proptest! {
        #[test]
        fn round_trips_formatted_amounts(bits: u64, shift in 1..64, decimals in 0..=18u8) {
            let (amount, currency) = (Amount(bits >> shift), create_currency(decimals));
            prop_assert_eq!(parse_amount(&format_amount(amount, &currency), &currency), Ok(amount));
        }
    }
}
