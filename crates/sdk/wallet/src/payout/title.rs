//! Currencies and units in the title rows of a payout file.

use iso_currency::Currency;

const CURRENCY_LABELS: [&str; 5] = ["currency", "ccy", "moneda", "divisa", "währung"];
/// Fractions and multiples of a major unit.
const UNIT_WORDS: &str = "cent cents ct cts ¢ eurocent eurocents centavo centavos centimo centimos céntimo \
    céntimos centime centimes centesimi pence penny pennies rappen paise minor smallest subunits hundredths \
    hundreds thousand thousands million millions miles millones milhares milliers tausend tsd mio millionen \
    billion billions lakh lakhs crore crores";
/// Abbreviations of thousands and millions, which are units only beside a currency or after "in".
const SCALE_LETTERS: [&str; 6] = ["k", "t", "m", "mm", "mn", "bn"];
const PREPOSITIONS: [&str; 3] = ["in", "en", "em"];

/// Returns the runs of letters and digits in `title`, with each currency symbol as a word of its own.
fn split_words(title: &str) -> Vec<&str> {
    let mut words = Vec::new();
    for part in title.split(|character: char| !character.is_alphanumeric() && !is_symbol(character))
    {
        for word in part.split_inclusive(is_symbol) {
            let (letters, symbol) = word.split_at(word.find(is_symbol).unwrap_or(word.len()));
            words.extend([letters, symbol].into_iter().filter(|word| !word.is_empty()));
        }
    }
    words
}

fn is_symbol(character: char) -> bool {
    matches!(character, '$' | '£' | '¥' | '\u{20a0}'..='\u{20cf}')
}

/// Returns whether `title` has a form such as `USD k`, `k€`, `TEUR` or `in K`.
fn has_scale_letter(title: &str) -> bool {
    let is_scale = |word: &str| SCALE_LETTERS.contains(&&*word.to_lowercase());
    let is_currency =
        |word: &str| word.starts_with(is_symbol) || Currency::from_code(word).is_some();
    let is_joined = |word: &&str| {
        word.split_at_checked(1).is_some_and(|(scale, code)| is_scale(scale) && is_currency(code))
    };
    let words = split_words(title);
    words.iter().any(is_joined)
        || words.windows(2).any(|pair| {
            (is_scale(pair[0]) && is_currency(pair[1]))
                || (is_scale(pair[1]) && (is_currency(pair[0]) || PREPOSITIONS.contains(&pair[0])))
        })
}

/// Returns whether `title` has the ISO 4217 name of a currency other than `code`, or the last word
/// of one: in the plural, or after a preposition.
fn has_other_currency_name(title: &str, code: &str) -> bool {
    let get_name = |currency: Currency| currency.name().to_lowercase();
    let (title, own_name) = (title.to_lowercase(), Currency::from_code(code).map(get_name));
    let (words, own_name) = (split_words(&title), own_name.unwrap_or_default());
    let currencies = (0..1000).filter_map(Currency::from_numeric);
    let currencies = currencies.filter(|currency| !currency.is_special() && !currency.is_fund());
    currencies.map(get_name).filter(|name| *name != own_name).any(|name| {
        let noun = name.rsplit(' ').next().unwrap_or_default();
        let has_noun = words.iter().any(|word| word.strip_suffix('s') == Some(noun))
            || words.windows(2).any(|pair| PREPOSITIONS.contains(&pair[0]) && pair[1] == noun);
        (name != noun && title.contains(&name)) || (has_noun && !own_name.contains(noun))
    })
}

/// Returns whether `title` has a symbol such as `CA$` or `R$` whose letters do not start `code`.
fn has_other_symbol_prefix(title: &str, code: &str) -> bool {
    title.match_indices('$').any(|(index, _)| {
        let mut words = title[..index].rsplit(|character: char| !character.is_alphabetic());
        let prefix = words.next().unwrap_or_default();
        prefix.len() <= code.len() && !code.starts_with(&prefix.to_uppercase())
    })
}

/// Returns whether `title` states that amounts are in a fraction or a multiple of the major unit.
pub fn names_other_unit(title: &str) -> bool {
    if has_scale_letter(title) {
        return true;
    }
    let title = title.to_lowercase().replace("per cent", "");
    let mut words = title.split(|character: char| !character.is_alphabetic() && character != '¢');
    let has_multiplier =
        ["'000", "’000", "(000", "$000", " 000s", "x1000", "x 1000", "x100", "x 100", "1/100"];
    words.any(|word| UNIT_WORDS.split(' ').any(|unit| unit == word))
        || has_multiplier.iter().any(|multiplier| title.contains(multiplier))
}

/// Returns whether `title` states a currency other than `code`: by an ISO 4217 code in capitals, a
/// code of the ledger, a symbol, a name, or a label such as `Currency:` without `code`.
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
        is_symbol(character)
            && !own_symbol.as_ref().is_some_and(|symbol| symbol.contains(character))
    };
    let has_label = words.clone().any(|word| CURRENCY_LABELS.contains(&&*word.to_lowercase()));
    title.contains(is_other_symbol)
        || has_other_symbol_prefix(title, code)
        || has_other_currency_name(title, code)
        || words.clone().any(|word| is_code(word) && !is_own_code(word))
        || (has_label && !words.any(is_own_code))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn separates_units_from_ordinary_titles() {
        for title in [
            "Amounts in cents",
            "USD (minor units)",
            "Importes en CENTAVOS",
            "$'000",
            "in ¢",
            "(USD k)",
            "k€",
            "$m",
            "TEUR",
            "Amounts in K",
            "Payroll in lakhs",
        ] {
            assert!(names_other_unit(title), "{title}");
        }
        for title in [
            "Cost center 1000",
            "Recent hires",
            "5 per cent bonus",
            "Amounts in USD",
            "Team K",
            "Budget $5k",
            "",
        ] {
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
            "Amounts in euros",
            "Importes en pesos",
            "Beträge in Euro",
            "Canadian dollars",
            "Payroll in CA$",
            "Folha (R$)",
            "MX$",
        ] {
            assert!(is_refused(title), "{title}");
        }
        for title in [
            "ACME INC, MAY 2027",
            "Currency: usd",
            "all staff",
            "Amounts in $",
            "Nómina",
            "in US dollars",
            "Amounts in US$",
            "Payroll$",
            "Real estate units",
            "Euro Trading payroll",
            "",
        ] {
            assert!(!is_refused(title), "{title}");
        }
    }
}
