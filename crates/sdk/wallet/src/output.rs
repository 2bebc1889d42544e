//! Results, errors, exit statuses, and the escaping of text that other people wrote.

use std::{
    io::{self, ErrorKind, Write},
    process::ExitCode,
};

use basalt_api::{Disposition, PaymentIdText, PaymentKey};
use basalt_client::{ClientError, Rejection};
use basalt_types::{Amount, Currency, PaymentId};
use jiff::Timestamp;
use serde::Serialize;
use serde_json::json;

/// The context of a look-up's error, after which the payment may have executed.
#[derive(Debug, thiserror::Error)]
#[error("the outcome is unknown")]
pub struct UnknownOutcome;

/// An unknown outcome, with the first id of its order.
#[derive(Debug, thiserror::Error)]
#[error("{error}")]
pub struct RepeatAdvice {
    pub error: ClientError,
    pub key: PaymentKey,
    pub uses_successor: bool,
}

/// The context of an error after which the group with this id may have members.
#[derive(Debug, thiserror::Error)]
#[error("some members may be open")]
pub struct UnfinishedGroup(pub PaymentId);

/// The exit status of a wallet command. Status 2 is a usage error.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ExitStatus {
    Success = 0,
    Failure = 1,
    OutcomeUnknown = 3,
}

/// The result of a command in both formats.
pub struct Output {
    text: String,
    json: String,
    pub(crate) exit_status: ExitStatus,
}

impl Output {
    pub fn new(text: String, value: &impl Serialize) -> Self {
        let json = serde_json::to_string_pretty(value).expect("results have only string keys");
        Self { text, json, exit_status: ExitStatus::Success }
    }

    pub fn with_exit_status(self, exit_status: ExitStatus) -> Self {
        Self { exit_status, ..self }
    }

    fn from_error(error: &anyhow::Error) -> Self {
        let advice = error.downcast_ref::<RepeatAdvice>();
        let client_error = advice.map(|advice| &advice.error).or(error.downcast_ref());
        let disposition = match client_error {
            _ if error.is::<UnknownOutcome>() => Disposition::Unknown,
            Some(error) => error.get_disposition(),
            None => Disposition::Rejected,
        };
        let payment_key = match client_error {
            _ if advice.is_some() => advice.map(|advice| advice.key),
            Some(ClientError::Unknown { attempt, .. }) => {
                PaymentKey::from_transaction(&attempt.transaction)
            }
            _ => None,
        };
        let (id, decline) = match client_error {
            Some(ClientError::Rejected(Rejection::Declined { id, reason, leg, .. })) => {
                (Some(id), Some((reason, leg)))
            }
            Some(
                ClientError::Unknown { id, .. }
                | ClientError::Rejected(Rejection::PaymentConflict { id, .. }),
            ) => (Some(id), None),
            _ => (None, None),
        };
        let group_id = error.downcast_ref().map(|&UnfinishedGroup(id)| id);
        let message = basalt_files::redact_error_message(format!("{error:#}"));
        let mut value = json!({"error": {
            "disposition": disposition,
            "message": message,
            "id": id,
            "payment_id": group_id.or(payment_key.map(|key| key.payment_id)),
            "decline_reason": decline.map(|(reason, _)| reason),
        }});
        if let Some((_, Some(leg))) = decline {
            value["error"]["declined_leg"] = json!(leg);
        }
        let mut output = Self::new(format!("error: {message}"), &value);
        if disposition != Disposition::Unknown {
            return output.with_exit_status(ExitStatus::Failure);
        }
        let payment_id = payment_key.map(|key| PaymentIdText::from_key(key).to_string());
        if let Some(id) = group_id.map(|id| id.to_string()).or(payment_id) {
            output.text += &format!("\nRepeat the command only with --payment-id {id}");
            if advice.is_some_and(|advice| advice.uses_successor) {
                output.text += " --use-successor";
            }
        }
        output.with_exit_status(ExitStatus::OutcomeUnknown)
    }
}

/// Prints `result` to standard output, or an error in text format to standard error.
pub fn print_result(result: anyhow::Result<Output>, is_json: bool) -> ExitCode {
    let is_error = result.is_err();
    let output = result.unwrap_or_else(|error| Output::from_error(&error));
    let write_result = match (is_json, is_error) {
        (true, _) => writeln!(io::stdout(), "{}", output.json),
        (false, false) => writeln!(io::stdout(), "{}", output.text.trim_end_matches('\n')),
        (false, true) => writeln!(io::stderr(), "{}", output.text),
    };
    match write_result {
        Err(error) if error.kind() != ErrorKind::BrokenPipe => {
            print_progress(format_args!("error: cannot print the result: {error}"));
            ExitCode::from(ExitStatus::OutcomeUnknown as u8)
        }
        _ => ExitCode::from(output.exit_status as u8),
    }
}

/// Prints a line to standard error. A write error must not interrupt a payment, so it is ignored.
pub fn print_progress(message: std::fmt::Arguments) {
    let _ = writeln!(io::stderr(), "{message}");
}

/// Formats `amount` in major units, followed by the currency code.
pub fn format_money(amount: Amount, currency: &Currency) -> String {
    format!("{} {}", basalt_files::format_amount(amount, currency), currency.code)
}

/// Formats a Unix time as RFC 3339 in UTC, to the second. An absent or invalid time is empty.
pub fn format_time(timestamp_ms: Option<u64>) -> String {
    let time =
        timestamp_ms.and_then(|time_ms| Timestamp::from_millisecond(time_ms.try_into().ok()?).ok());
    time.map(|time| format!("{time:.0}")).unwrap_or_default()
}

/// Returns the JSON name of a unit variant.
pub fn format_variant(variant: impl Serialize) -> String {
    json!(variant).as_str().unwrap_or_default().to_owned()
}

/// Replaces control characters, line separators and bidirectional overrides with `\u{..}`.
pub fn escape_controls(text: &str) -> String {
    let mut escaped = String::with_capacity(text.len());
    for character in text.chars() {
        let changes_layout = matches!(
            character,
            '\u{61c}' | '\u{200e}' | '\u{200f}' | '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}'
        );
        if character.is_control() || changes_layout {
            escaped.extend(character.escape_unicode());
        } else {
            escaped.push(character);
        }
    }
    escaped
}

/// Inserts an apostrophe wherever a spreadsheet could see the start of a formula. That includes
/// the position after a semicolon, where some locales split the row regardless of quotes.
fn escape_formulas(text: &str) -> String {
    let escape_segment = |segment: &str| {
        let content = segment.trim_start_matches(|c: char| c.is_whitespace() || c == '"');
        let is_formula = content.starts_with(['=', '+', '-', '@', '＝', '＋', '－', '＠']);
        format!("{}{segment}", if is_formula { "'" } else { "" })
    };
    escape_controls(text).split_inclusive(';').map(escape_segment).collect()
}

/// Formats CSV in which no cell is a formula or holds a control character.
pub fn format_csv<const N: usize>(
    header: [&str; N],
    rows: impl Iterator<Item = [String; N]>,
) -> anyhow::Result<String> {
    let mut writer = csv::Writer::from_writer(Vec::new());
    writer.write_record(header)?;
    for row in rows {
        writer.write_record(row.map(|cell| escape_formulas(&cell)))?;
    }
    Ok(String::from_utf8(writer.into_inner()?)?)
}

/// Formats a table without control characters. All columns but the last are right-aligned.
pub fn format_table<const N: usize>(
    header: [&str; N],
    rows: impl Iterator<Item = [String; N]>,
) -> String {
    let mut table = vec![header.map(str::to_uppercase)];
    table.extend(rows.map(|row| row.map(|cell| escape_controls(&cell))));
    let widths: [usize; N] =
        std::array::from_fn(|column| table.iter().map(|row| row[column].len()).max().unwrap_or(0));
    let format_row = |row: &[String; N]| {
        let cells =
            row[..N - 1].iter().zip(widths).map(|(cell, width)| format!("{cell:>width$}  "));
        (cells.collect::<String>() + &row[N - 1]).trim_end().to_owned() + "\n"
    };
    table.iter().map(format_row).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn csv_cells_cannot_start_a_formula() {
        for (text, expected) in [
            ("=SUM(A1)", "'=SUM(A1)"),
            (" +1", "' +1"),
            ("a;@b", "a;'@b"),
            ("\t-1", "\\u{9}-1"),
            ("invoice 7-a", "invoice 7-a"),
        ] {
            let csv = format_csv(["reference"], [[text.to_owned()]].into_iter()).unwrap();
            assert_eq!(csv, format!("reference\n{expected}\n"));
        }
    }

    #[test]
    fn table_aligns_columns_and_escapes_terminal_sequences() {
        let rows = [["5".to_owned(), "\u{1b}[2J\u{202e}é".to_owned()]];
        let expected = "AMOUNT  REFERENCE\n     5  \\u{1b}[2J\\u{202e}é\n";
        assert_eq!(format_table(["amount", "reference"], rows.into_iter()), expected);
    }
}
