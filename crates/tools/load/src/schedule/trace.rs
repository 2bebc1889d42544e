//! Traces: CSV files with one scheduled transfer per row.

use std::{path::Path, time::Duration};

use basalt_files::{CsvReader, FileError};
use basalt_types::{AccountId, Amount, CurrencyId, ParseError};

use super::{MAX_RUN_SECONDS, ScheduledTransfer};

/// Reads the whole trace, so that an invalid row is reported before anything is sent. Senders must
/// be below `sender_count`.
pub fn read_trace(
    path: &Path,
    sender_count: u64,
    find_currency: impl Fn(&str) -> Option<CurrencyId>,
) -> Result<Vec<ScheduledTransfer>, FileError> {
    let mut reader =
        CsvReader::open(path, &["offset_ms", "from", "to", "currency", "amount"], &[])?;
    let mut transfers = Vec::new();
    let (mut min_offset_ms, max_offset_ms) = (0.0, 1000.0 * MAX_RUN_SECONDS as f64);
    while let Some(row) = reader.read_row()? {
        let offset_ms: f64 = row.parse("offset_ms")?;
        if !(min_offset_ms..=max_offset_ms).contains(&offset_ms) {
            let cause = format!("expected {min_offset_ms} to {max_offset_ms}, in ascending order");
            return Err(row.build_error("offset_ms", cause));
        }
        min_offset_ms = offset_ms;
        let from = row.parse_with("from", parse_account)?;
        if from.0 >= sender_count {
            return Err(
                row.build_error("from", format!("expected an account below {sender_count}"))
            );
        }
        let amount = row.parse("amount")?;
        if amount == Amount(0) {
            return Err(row.build_error("amount", "expected at least 1 minor unit"));
        }
        transfers.push(ScheduledTransfer {
            offset: Duration::from_micros((1000.0 * offset_ms) as u64),
            from,
            to: row.parse_with("to", parse_account)?,
            currency: row.parse_with("currency", |code| {
                find_currency(code)
                    .ok_or("expected a currency code of the genesis or of genesis.epochs.json")
            })?,
            amount,
            ..ScheduledTransfer::default()
        });
    }
    Ok(transfers)
}

/// Parses an account number, or an account id with check digits.
fn parse_account(text: &str) -> Result<AccountId, ParseError> {
    text.parse().map(AccountId).or_else(|_| text.parse())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read_rows(rows: &str) -> Result<Vec<ScheduledTransfer>, String> {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, format!("offset_ms,from,to,currency,amount\n{rows}")).unwrap();
        read_trace(file.path(), 10, |code| (code == "EUR").then_some(CurrencyId(1)))
            .map_err(|error| error.kind.to_string())
    }

    #[test]
    fn keeps_identical_rows_as_distinct_transfers() {
        let expected = ScheduledTransfer {
            offset: Duration::from_millis(5),
            from: AccountId(9),
            to: AccountId(1),
            currency: CurrencyId(1),
            amount: Amount(70),
            ..ScheduledTransfer::default()
        };
        assert_eq!(
            read_rows("5,9,1,EUR,70\n5,9,1,EUR,70\n5,9,BP95-1,EUR,70"),
            Ok(vec![expected; 3])
        );
    }

    #[test]
    fn names_the_line_and_column_of_an_invalid_row() {
        for (row, column, value, cause) in [
            ("4,1,2,EUR,1", "offset_ms", "4", "5 to 604800000, in ascending order"),
            ("NaN,1,2,EUR,1", "offset_ms", "NaN", "5 to 604800000, in ascending order"),
            ("5,10,2,EUR,1", "from", "10", "an account below 10"),
            (
                "5,1,2,GBP,1",
                "currency",
                "GBP",
                "a currency code of the genesis or of genesis.epochs.json",
            ),
            ("5,1,2,EUR,0", "amount", "0", "at least 1 minor unit"),
            ("5,1,2,EUR,1.5", "amount", "1.5", "an unsigned decimal integer of at most 64 bits"),
        ] {
            let expected =
                format!("line 3: column {column} has the value {value:?}: expected {cause}");
            assert_eq!(read_rows(&format!("5,1,2,EUR,1\n{row}")), Err(expected));
        }
    }
}
