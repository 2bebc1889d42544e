//! Currencies and units in the title rows of a payout file.

use iso_currency::Currency;

const CURRENCY_LABELS: [&str; 5] = ["currency", "ccy", "moneda", "divisa", "währung"];
/// Fractions and multiples of a major unit.
const UNIT_WORDS: &str = "cent cents ct cts ¢ eurocent eurocents centavo centavos centimo centimos céntimo \
    céntimos centime centimes centesimi pence penny pennies rappen paise minor smallest subunits hundredths \
    hundreds thousand thousands million millions miles millones milhares milliers tausend tsd mio millionen";

/// Returns whether `title` states that amounts are in a fraction or a multiple of the major unit.
pub fn names_other_unit(title: &str) -> bool {
    let title = title.to_lowercase().replace("per cent", "");
    let mut words = title.split(|character: char| !character.is_alphabetic() && character != '¢');
    let has_multiplier =
        ["'000", "’000", "(000", "$000", " 000s", "x1000", "x 1000", "x100", "x 100", "1/100"];
    words.any(|word| UNIT_WORDS.split(' ').any(|unit| unit == word))
        || has_multiplier.iter().any(|multiplier| title.contains(multiplier))
}

/// Returns whether `title` states a currency other than `code`: by an ISO 4217 code in capitals, a
/// code of the ledger, a symbol, or a label such as `Currency:` without `code`.
pub fn names_other_currency(
    title: &str,
    code: &str,
    is_ledger_code: impl Fn(&str) -> bool,
) -> bool {
    let mut words = title.split(|character: char| !character.is_alphabetic());
    let is_own_code = |word: &str| word.eq_ignore_ascii_case(code);
    let is_code =
        |word: &str| Currency::from_code(word).is_some() || is_ledger_code(&word.to_uppercase());
    let own_symbol = Currency::from_code(code).map(|currency| currency.symbol().symbol);
    let is_other_symbol = |character| {
        matches!(character, '$' | '£' | '¥' | '\u{20a0}'..='\u{20cf}')
            && !own_symbol.as_ref().is_some_and(|symbol| symbol.contains(character))
    };
    let has_label = words.clone().any(|word| CURRENCY_LABELS.contains(&&*word.to_lowercase()));
    title.contains(is_other_symbol)
        || words.clone().any(|word| is_code(word) && !is_own_code(word))
        || (has_label && !words.any(is_own_code))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn separates_units_from_ordinary_titles() {
        for title in
            ["Amounts in cents", "USD (minor units)", "Importes en CENTAVOS", "$'000", "in ¢"]
        {
            assert!(names_other_unit(title), "{title}");
        }
        for title in ["Cost center 1000", "Recent hires", "5 per cent bonus", "Amounts in USD", ""]
        {
            assert!(!names_other_unit(title), "{title}");
        }
    }

    #[test]
    fn separates_other_currencies_from_ordinary_titles() {
        let is_refused =
            |title| names_other_currency(title, "USD", |code| ["USD", "EUR"].contains(&code));
        for title in [
            "Currency: MXN",
            "Payroll (BRL)",
            "in eur",
            "Amounts in €",
            "currency pesos",
            "USD/MXN",
        ] {
            assert!(is_refused(title), "{title}");
        }
        for title in
            ["ACME INC, MAY 2027", "Currency: usd", "all staff", "Amounts in $", "Nómina", ""]
        {
            assert!(!is_refused(title), "{title}");
        }
    }
}
