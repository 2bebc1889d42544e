//! The part of a reference that survives a round trip through a spreadsheet.

use unicode_normalization::UnicodeNormalization;

const MONTH_NAMES: [&str; 12] = [
    "january",
    "february",
    "march",
    "april",
    "may",
    "june",
    "july",
    "august",
    "september",
    "october",
    "november",
    "december",
];
/// Spreadsheets save numbers from this value on with an exponent and few digits.
const MIN_ROUNDED_NUMBER: f64 = 1e11;

/// Returns a key that is equal for references that a spreadsheet can turn into each other, such as
/// `000123` and `123`, or `2027-01` and `Jan-27`. Payment ids derive from it, so builds that
/// compute it differently do not exclude each other's concurrent runs.
pub fn normalize_reference(reference: &str) -> String {
    // A wrong encoding replaces accented Latin letters with other ones or with punctuation.
    // Explicit ranges are equal in every language and Unicode version, unlike character classes.
    let is_stable = |character: char| {
        character.is_ascii_alphanumeric()
            || matches!(character, '\u{370}'..='\u{1fff}' | '\u{2c00}'..='\u{fffc}' | '\u{fffe}'..)
    };
    let text = reference.nfc().collect::<String>().to_lowercase();
    match text.parse::<f64>() {
        Ok(number) if number.abs() >= MIN_ROUNDED_NUMBER => return format!("{number:.2e}"),
        Ok(number) => return number.to_string(),
        Err(_) => {}
    }
    let words = text.split(|character| !is_stable(character)).filter(|word| !word.is_empty());
    let Some(mut fields) = words.clone().map(parse_date_field).collect::<Option<Vec<_>>>() else {
        return Vec::from_iter(words).join(" ");
    };
    // A date may gain the day 1 or the time 0:00, and its fields may change their order.
    fields.retain(|&field| field > 1);
    fields.sort_unstable();
    fields.iter().map(|field| format!("/{field}")).collect()
}

fn parse_date_field(word: &str) -> Option<usize> {
    match word.parse() {
        Ok(year @ 1900..2100) => Some(year % 100),
        Ok(number) => (number < 100).then_some(number),
        Err(_) => {
            let is_month = |name: &&str| word.len() >= 3 && name.starts_with(word);
            Some(MONTH_NAMES.iter().position(is_month)? + 1)
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    #[test]
    fn merges_spreadsheet_conversions_and_separates_recurring_references() {
        let groups: [&[&str]; 12] = [
            &["000123", "123", "123.0"],
            &["124"],
            &["2027-01", "Jan-27", "1/1/2027", "01.01.2027 00:00", "January 2027"],
            &["2027-02", "Feb-27", "2/1/2027"],
            &["2027-02-15", "15/02/27"],
            &["Jos\u{e9} 7", "Jose\u{301} 7", "Jos\u{c3}\u{a9} 7", "JOS? 7"],
            &["123456789012345", "1.23457E+14", "1.23E+14"],
            &["salary 2027-01"],
            &["salary 2027-02"],
            &["一月"],
            &["二月"],
            &[""],
        ];
        let mut keys = HashSet::new();
        for group in groups {
            let expected = normalize_reference(group[0]);
            group.iter().for_each(|text| assert_eq!(normalize_reference(text), expected, "{text}"));
            assert!(keys.insert(expected), "{group:?}");
        }
    }
}
