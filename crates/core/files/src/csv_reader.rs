//! The streaming reader of every CSV input.
//!
//! It accepts files as spreadsheets save them: UTF-8, or UTF-16 with a byte order mark; any line
//! ending; commas, semicolons, tabs or pipes; title rows above the header; columns in any order
//! and letter case; additional named columns; empty rows; and spaces around values. It refuses
//! every row whose fields or quotes could have been meant in another way.

use std::{
    cmp::Ordering,
    fmt::Display,
    fs::File,
    io::{self, Cursor, Read},
    path::{Path, PathBuf},
    str::FromStr,
};

use basalt_types::{AccountId, Currency, has_secret_key_prefix};
use csv::ByteRecord;
use encoding_rs::{ISO_2022_JP, UTF_16BE, UTF_16LE};
use encoding_rs_io::DecodeReaderBytesBuilder;

use crate::{AmountError, Encoding, FileError, WithPath, csv_input::CsvInput, parse_amount};

const SEPARATORS: [u8; 4] = *b",;\t|";
/// These separate the parts of a date or time.
const DATE_SEPARATORS: [char; 3] = ['-', '/', ':'];
/// These join digits into one number, date, time or account id, as in `2027-10`.
const DIGIT_JOINERS: [char; 6] = ['-', '/', ':', '.', '\'', '’'];
/// The header must end within this many bytes from the start of the file.
const MAX_HEADER_OFFSET_BYTES: u64 = 16 << 10;
const SPLIT_AMOUNT_ADVICE: &str = "if that is meant, write it as one field with a decimal point. \
    Otherwise put each field of the row in double quotes";

/// A CSV file with an invalid structure or value.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum CsvError {
    #[error("expected a header row with the columns {}; missing: {}", required.join(", "), missing.join(", "))]
    MissingColumns { required: Vec<&'static str>, missing: Vec<&'static str> },
    #[error("line {line}: the header has more than one {column} column")]
    DuplicateColumn { line: u64, column: &'static str },
    #[error(
        "line {line}: the row has {field_count} fields, but the header has {column_count}; \
         quote any value that contains the separator, and keep the separators of empty values"
    )]
    FieldCount { line: u64, field_count: usize, column_count: usize },
    #[error("line {line}: the row has values, but is above the header; move the header up")]
    RowAboveHeader { line: u64 },
    #[error("line {line}: a quoted value has no closing quote")]
    UnclosedQuote { line: u64 },
    #[error(
        "line {line}: a quoted value has text after its closing quote; \
         write a quote inside a quoted value as two quotes"
    )]
    MalformedQuote { line: u64 },
    #[error(
        "line {line}: a quoted value continues on the next line, so it could hide a row; remove the \
         stray quote, or replace the line break with a space"
    )]
    LineBreak { line: u64 },
    #[error(
        "line {line}: a field has an account id and other digits, so it could hide a row; give that \
         row its own line. If it is only text, put each field of the row in double quotes"
    )]
    AppendedRow { line: u64 },
    #[error(
        "line {line}: a field has the control character U+{code_point:04X}, so it could hide a row; \
         replace it with a space"
    )]
    ControlCharacter { line: u64, code_point: u32 },
    #[error("line {line}: a field has the prefix of a secret key; remove the key from the file")]
    SecretKey { line: u64 },
    #[error(
        "line {line}: the UTF-16 text has no final line break or contains 8-bit text, so it could \
         hide appended rows; check the rows, and save the file as CSV UTF-8"
    )]
    MixedEncodings { line: u64 },
    #[error("an unclosed escape of ISO-2022-JP could hide rows; save the file as CSV UTF-8")]
    StatefulEncoding,
    #[error("line {line}: field {field_number} has a value, but its column has no name")]
    UnnamedColumn { line: u64, field_number: usize },
    #[error("line {line}: column {column} is not valid UTF-8; save the file as CSV UTF-8")]
    Encoding { line: u64, column: &'static str },
    #[error("line {line}: column {column} has the value {value:?}: {cause}")]
    Value { line: u64, column: &'static str, value: String, cause: String },
}

/// Reads the data rows of a CSV file one at a time.
///
/// ```no_run
/// # use basalt_files::CsvReader;
/// let mut reader = CsvReader::open("trace.csv".as_ref(), &["offset_ms"], &["reference"])?;
/// while let Some(row) = reader.read_row()? {
///     let offset_ms: u64 = row.parse("offset_ms")?;
///     println!("{offset_ms} {}", row.get("reference"));
/// }
/// # Ok::<(), basalt_files::FileError>(())
/// ```
pub struct CsvReader {
    records: csv::Reader<CsvInput>,
    title_rows: Vec<(u64, ByteRecord)>,
    header: ByteRecord,
    is_utf16: bool,
    row: CsvRow,
}

/// One data row. Methods that take a `column` panic unless it was passed to [`CsvReader::open`].
#[derive(Debug)]
pub struct CsvRow {
    path: PathBuf,
    separator: u8,
    line: u64,
    is_fully_quoted: bool,
    record: ByteRecord,
    cells: Vec<Cell>,
}

#[derive(Debug)]
struct Cell {
    column: &'static str,
    is_required: bool,
    field_index: Option<usize>,
    value: String,
}

impl CsvReader {
    /// Opens `path` and reads through its header: the first row that has all `required` columns.
    pub fn open(
        path: &Path,
        required: &[&'static str],
        optional: &[&'static str],
    ) -> Result<Self, FileError> {
        Self::open_with_encoding(path, required, optional, None)
    }

    /// Like [`Self::open`], for a file that has `encoding` unless it starts with a byte order mark.
    pub fn open_with_encoding(
        path: &Path,
        required: &[&'static str],
        optional: &[&'static str],
        encoding: Option<&'static Encoding>,
    ) -> Result<Self, FileError> {
        let (mut file, mut first_bytes) = (File::open(path).with_path(path)?, Vec::new());
        file.by_ref().take(3).read_to_end(&mut first_bytes).with_path(path)?;
        let effective_encoding = Encoding::for_bom(&first_bytes).map(|bom| bom.0).or(encoding);
        if effective_encoding == Some(ISO_2022_JP) {
            return Err(CsvError::StatefulEncoding).with_path(path);
        }
        let file = Cursor::new(first_bytes).chain(file);
        let mut input =
            DecodeReaderBytesBuilder::new().encoding(encoding).bom_override(true).build(file);
        let mut prefix = Vec::new();
        input.by_ref().take(MAX_HEADER_OFFSET_BYTES).read_to_end(&mut prefix).with_path(path)?;
        let (separator, title_row_count) = find_header(&prefix, required).with_path(path)?;
        let input = CsvInput::new(Cursor::new(prefix).chain(input), separator);
        let (line, is_fully_quoted, record, cells) = Default::default();
        let mut reader = Self {
            records: create_parser(separator, input),
            title_rows: Vec::new(),
            header: ByteRecord::new(),
            is_utf16: [Some(UTF_16LE), Some(UTF_16BE)].contains(&effective_encoding),
            row: CsvRow { path: path.to_owned(), separator, line, is_fully_quoted, record, cells },
        };
        for _ in 0..title_row_count {
            reader.read_record()?;
            reader.take_malformed_line();
            reader.title_rows.push((reader.row.line, reader.row.record.clone()));
        }
        reader.read_record()?;
        reader.header = reader.row.record.clone();
        reader.check_quotes().with_path(path)?;
        for &(line, ref record) in &reader.title_rows {
            if is_data_row(record, &reader.header, required) {
                return Err(CsvError::RowAboveHeader { line }).with_path(path);
            }
        }
        for &column in required.iter().chain(optional) {
            let mut indexes = find_column(&reader.header, column);
            reader.row.cells.push(Cell {
                column,
                is_required: required.contains(&column),
                field_index: indexes.next(),
                value: String::new(),
            });
            if indexes.next().is_some() {
                let line = reader.row.line;
                return Err(CsvError::DuplicateColumn { line, column }).with_path(path);
            }
        }
        Ok(reader)
    }

    /// Returns the line and the text of each non-empty row above the header, except for the `sep=`
    /// line with which spreadsheets declare the separator.
    pub fn iter_titles(&self) -> impl Iterator<Item = (u64, String)> {
        self.title_rows.iter().filter_map(|(line, record)| {
            let fields = record.iter().filter(|field| !is_blank(field)).map(<[u8]>::trim_ascii);
            let text = Vec::from_iter(fields.map(String::from_utf8_lossy)).join(" ");
            (!text.is_empty() && text != "sep=").then_some((*line, text))
        })
    }

    /// Returns the byte that separates the fields.
    pub fn get_separator(&self) -> u8 {
        self.row.separator
    }

    /// Returns whether the header has the optional `column`.
    pub fn has_column(&self, column: &str) -> bool {
        self.row.get_cell(column).field_index.is_some()
    }

    /// Returns the header's spelling of `column`, which is empty if the header lacks it.
    pub fn get_column_name(&self, column: &str) -> String {
        let name = self.row.get_cell(column).field_index.map(|index| &self.header[index]);
        String::from_utf8_lossy(name.unwrap_or_default()).trim().to_owned()
    }

    /// Returns the first named column that is neither required, optional nor in `ignored_columns`.
    pub fn find_unknown_column(&self, ignored_columns: &[&str]) -> Option<String> {
        let columns = self.row.cells.iter().map(|cell| &cell.column).chain(ignored_columns);
        let is_known =
            |name| is_blank(name) || columns.clone().any(|column| is_same_name(name, column));
        let name = self.header.iter().find(|name| !is_known(name))?;
        Some(String::from_utf8_lossy(name).trim().to_owned())
    }

    /// Returns the next non-empty row, or `None` at the end of the file.
    pub fn read_row(&mut self) -> Result<Option<&CsvRow>, FileError> {
        while self.read_record()? {
            if !is_blank(self.row.record.as_slice()) {
                self.decode_record().with_path(&self.row.path)?;
                return Ok(Some(&self.row));
            }
        }
        // Appended 8-bit text has no zero bytes, so it never decodes to a line break.
        if self.is_utf16 && !self.records.get_ref().has_final_line_break() {
            return Err(CsvError::MixedEncodings { line: self.row.line }).with_path(&self.row.path);
        }
        Ok(None)
    }

    fn read_record(&mut self) -> Result<bool, FileError> {
        let result = self.records.read_byte_record(&mut self.row.record).map_err(io::Error::from);
        if !result.with_path(&self.row.path)? {
            return Ok(false);
        }
        // The parser's own start position precedes any skipped empty lines.
        let line_feed_count = memchr::memchr_iter(b'\n', self.row.record.as_slice()).count();
        let line = self.records.position().line() - line_feed_count as u64;
        if self.records.get_ref().is_at_end {
            return Err(CsvError::UnclosedQuote { line }).with_path(&self.row.path);
        }
        self.row.line = line - 1;
        self.row.is_fully_quoted =
            self.records.get_mut().take_quoted_line(self.row.line + line_feed_count as u64);
        self.check_characters().with_path(&self.row.path)?;
        Ok(true)
    }

    /// Checks every field of the record, including those of titles and ignored columns.
    fn check_characters(&self) -> Result<(), CsvError> {
        let line = self.row.line;
        for field in &self.row.record {
            let text = String::from_utf8_lossy(field);
            // `check_hidden_rows` decides on line feeds.
            let is_refused = |&character: &char| character != '\n' && is_refused_control(character);
            if let Some(character) = text.chars().find(is_refused) {
                return Err(CsvError::ControlCharacter { line, code_point: character.into() });
            }
            if has_secret_key_prefix(field) {
                return Err(CsvError::SecretKey { line });
            }
            if self.is_utf16 && has_8_bit_account_id(&text) {
                return Err(CsvError::MixedEncodings { line });
            }
        }
        Ok(())
    }

    fn take_malformed_line(&mut self) -> Option<u64> {
        let end_line = self.records.position().line();
        self.records.get_mut().take_malformed_line(end_line)
    }

    fn check_quotes(&mut self) -> Result<(), CsvError> {
        self.check_hidden_rows()?;
        self.take_malformed_line().map_or(Ok(()), |line| Err(CsvError::MalformedQuote { line }))
    }

    /// Fails if a field could itself be a row. A missing line break joins a row to a field, unless
    /// every field is quoted, and two stray quotes join whole lines into one quoted field.
    fn check_hidden_rows(&self) -> Result<(), CsvError> {
        let CsvRow { line, separator, is_fully_quoted, ref record, .. } = self.row;
        for field in record {
            let parts = field.split(|&byte| byte == separator);
            let numbers = parts.clone().filter(|part| part.iter().any(u8::is_ascii_digit));
            if field.contains(&b'\n')
                && (has_payment_terms(field)
                    || numbers.count() > 1
                    || parts.count() >= record.len())
            {
                return Err(CsvError::LineBreak { line });
            }
            if !is_fully_quoted && has_payment_terms(field) {
                return Err(CsvError::AppendedRow { line });
            }
        }
        Ok(())
    }

    fn decode_record(&mut self) -> Result<(), CsvError> {
        self.check_quotes()?;
        let (line, field_count, column_count) =
            (self.row.line, self.row.record.len(), self.header.len());
        if field_count > column_count || !self.header.iter().skip(field_count).all(is_blank) {
            return Err(CsvError::FieldCount { line, field_count, column_count });
        }
        for (index, (name, field)) in self.header.iter().zip(&self.row.record).enumerate() {
            // Data frames export their row numbers as an unnamed first column.
            let is_row_number = || index == 0 && field.iter().all(u8::is_ascii_digit);
            if is_blank(name) && !is_blank(field) && !is_row_number() {
                return Err(CsvError::UnnamedColumn { line, field_number: index + 1 });
            }
        }
        for Cell { column, is_required, field_index, value } in &mut self.row.cells {
            let bytes =
                field_index.and_then(|index| self.row.record.get(index)).unwrap_or_default();
            // A decoder replaces invalid bytes instead of failing.
            let text = str::from_utf8(bytes)
                .ok()
                .filter(|text| !text.contains(char::REPLACEMENT_CHARACTER));
            let text = text.ok_or(CsvError::Encoding { line, column })?;
            text.trim().clone_into(value);
            if value.contains('\n') {
                // A space could join two amounts into one.
                if *is_required {
                    return Err(CsvError::LineBreak { line });
                }
                *value = value.replace('\n', " ");
            }
        }
        Ok(())
    }
}

impl CsvRow {
    /// Returns the 1-based line on which the row starts.
    pub fn line(&self) -> u64 {
        self.line
    }

    /// Returns the trimmed value of `column`, which is empty if the row or the header lacks it.
    /// Only an optional column may have line breaks, which become spaces.
    pub fn get(&self, column: &str) -> &str {
        &self.get_cell(column).value
    }

    /// Returns whether the row has exactly one value outside `value_columns`, and that is one of
    /// `labels`, ignoring case, spaces and punctuation.
    pub fn has_only_label(&self, labels: &[&str], value_columns: &[&str]) -> bool {
        let is_value =
            |index| value_columns.iter().any(|name| self.get_cell(name).field_index == Some(index));
        let fields = self.record.iter().enumerate();
        let mut fields = fields.filter(|&(index, field)| !is_blank(field) && !is_value(index));
        let (Some((_, field)), None) = (fields.next(), fields.next()) else { return false };
        labels.iter().any(|label| is_same_name(field, label))
    }

    /// Fails if the row also reads as one that omits fields, and whose amount in `column` is split
    /// by commas, as in `12,5` or `1,250.00`. That reading still needs a value for `key_column`, so
    /// it counts only if `is_key` accepts a remaining field on that side of the amount.
    ///
    /// The other parts of that amount may end or start a text, as in `salary 1,250.00`. A row whose
    /// values are all quoted has one reading.
    pub fn check_split_amount(
        &self,
        column: &str,
        currency: &Currency,
        key_column: &str,
        is_key: impl Fn(&str) -> bool,
    ) -> Result<(), FileError> {
        let indexes = [column, key_column].map(|column| self.get_cell(column).field_index);
        let (b',', false, [Some(index), Some(key_index)]) =
            (self.separator, self.is_fully_quoted, indexes)
        else {
            return Ok(());
        };
        let fields = Vec::from_iter(self.record.iter().map(String::from_utf8_lossy));
        let fields = Vec::from_iter(fields.iter().map(|field| field.trim()));
        let is_digit = |character: char| character.is_ascii_digit();
        let is_split =
            |pair: &&[&str]| pair[0].ends_with(is_digit) && pair[1].starts_with(is_digit);
        let min_first = index - fields[..=index].windows(2).rev().take_while(is_split).count();
        let max_last = index + fields[index..].windows(2).take_while(is_split).count();
        // The other reading cannot omit a required column.
        let required = self.cells.iter().filter(|cell| cell.is_required);
        let sides = required.filter_map(|cell| Some(cell.field_index?.cmp(&index)));
        let [before_count, after_count] = [Ordering::Less, Ordering::Greater]
            .map(|side| sides.clone().filter(|&one| one == side).count());
        let max_last = max_last.min(fields.len() - 1 - after_count);
        for first in (min_first.max(before_count)..=index).rev() {
            for last in index.max(first + 1)..=max_last {
                let others = if key_index < index { &fields[..first] } else { &fields[last + 1..] };
                if let Some(text) = join_amount(&fields[first..=last], index - first, currency)
                    && others.iter().any(|field| is_key(field))
                {
                    let cause = format!("the amount also reads as {text}; {SPLIT_AMOUNT_ADVICE}");
                    return Err(self.build_error(column, cause));
                }
            }
        }
        Ok(())
    }

    /// Parses the value of `column` with [`FromStr`].
    pub fn parse<T: FromStr<Err: Display>>(&self, column: &str) -> Result<T, FileError> {
        self.parse_with(column, str::parse)
    }

    /// Parses the value of `column` with `parser`.
    pub fn parse_with<T, E: Display>(
        &self,
        column: &str,
        parser: impl FnOnce(&str) -> Result<T, E>,
    ) -> Result<T, FileError> {
        parser(self.get(column)).map_err(|cause| self.build_error(column, cause))
    }

    /// Returns an error that names the file, the line, `column`, its value and `cause`.
    pub fn build_error(&self, column: &str, cause: impl Display) -> FileError {
        let Cell { column, value, .. } = self.get_cell(column);
        let (line, value, cause) = (self.line, value.clone(), cause.to_string());
        let kind = CsvError::Value { line, column, value, cause }.into();
        FileError { path: self.path.clone(), kind }
    }

    fn get_cell(&self, column: &str) -> &Cell {
        let cell = self.cells.iter().find(|cell| cell.column == column);
        cell.unwrap_or_else(|| panic!("column {column} was not passed to CsvReader::open"))
    }
}

/// Returns whether no field may contain `character`: a control character other than a tab, or a line
/// or paragraph separator. Some program shows each of them as the end of a row, or as nothing.
pub fn is_refused_control(character: char) -> bool {
    (character.is_control() && character != '\t') || matches!(character, '\u{2028}' | '\u{2029}')
}

/// Returns whether the UTF-16 bytes of `text` contain the start of an account id in ASCII. That finds
/// an 8-bit row between UTF-16 rows, which otherwise decodes to valid CJK characters.
fn has_8_bit_account_id(text: &str) -> bool {
    [u16::to_le_bytes, u16::to_be_bytes].into_iter().any(|encode_unit| {
        has_account_id(&Vec::from_iter(text.encode_utf16().flat_map(encode_unit)))
    })
}

fn has_account_id(text: &[u8]) -> bool {
    text.windows(5)
        .any(|bytes| matches!(bytes, [b'B' | b'b', b'P' | b'p', b'0'..=b'9', b'0'..=b'9', b'-']))
}

/// Returns whether `field` has the least that a payment needs: an account id, and another digit.
fn has_payment_terms(field: &[u8]) -> bool {
    let Some(start) = field.windows(5).position(has_account_id) else { return false };
    let digit_count = field[start + 5..].iter().take_while(|byte| byte.is_ascii_digit()).count();
    field[..start].iter().chain(&field[start + 5 + digit_count..]).any(u8::is_ascii_digit)
}

fn create_parser<R: Read>(separator: u8, input: R) -> csv::Reader<R> {
    csv::ReaderBuilder::new()
        .delimiter(separator)
        .has_headers(false)
        .flexible(true)
        .from_reader(input)
}

/// Returns the amount that `fields` form, either whole or without the text around their digits.
/// The field at `amount_index` is always whole.
fn join_amount(fields: &[&str], amount_index: usize, currency: &Currency) -> Option<String> {
    let text = fields.join(",");
    if parse_amount(&text, currency) != Err(AmountError::Malformed) {
        return Some(text);
    }
    let is_text =
        |character: char| !character.is_ascii_digit() && !DIGIT_JOINERS.contains(&character);
    let (mut parts, last) = (fields.to_vec(), fields.len() - 1);
    if amount_index > 0 {
        parts[0] = parts[0].rsplit(is_text).next()?.trim_start_matches(DIGIT_JOINERS);
        if !is_date_or_time(parts[0]) && fields[0].parse::<AccountId>().is_err() {
            parts[0] = parts[0].rsplit(DATE_SEPARATORS).next()?;
        }
    }
    if amount_index < last {
        parts[last] = parts[last].split(is_text).next()?.trim_end_matches(DIGIT_JOINERS);
        if !is_date_or_time(parts[last]) {
            parts[last] = parts[last].split(DATE_SEPARATORS).next()?;
        }
    }
    let text = parts.join(",");
    let digit_count = parts[last].bytes().take_while(u8::is_ascii_digit).count();
    // Texts often start or end with a year, so the comma must precede minor units or thousands.
    let is_amount = match parse_amount(&text, currency) {
        Ok(_) => digit_count <= currency.decimals.into() || parts[last].contains('.'),
        Err(error) => matches!(error, AmountError::Ambiguous { .. }),
    };
    is_amount.then_some(text)
}

/// Returns whether `text` is a time, or a date with a valid month. After a year, each part needs two digits.
fn is_date_or_time(text: &str) -> bool {
    let parse_part = |part: &str| Some((part.len(), part.parse::<u16>().ok()?));
    let parts = text.split(DATE_SEPARATORS).map(parse_part).collect::<Option<Vec<_>>>();
    match (text.contains(':'), &parts.unwrap_or_default()[..]) {
        (true, [(1..=2, ..=24), (2, ..=59)] | [(1..=2, ..=24), (2, ..=59), (2, ..=59)]) => true,
        (false, [(4, _), (2, 1..=12)] | [(4, _), (2, 1..=12), (2, 1..=31)]) => true,
        (false, [(1..=2, 1..=12), (4, _)]) => true,
        (false, [(2, 1..=12), (2, _)]) => text.contains('/'),
        (false, [(1..=2, first @ 1..=31), (1..=2, second @ 1..=31), (2 | 4, _)]) => {
            *first.min(second) <= 12
        }
        _ => false,
    }
}

/// Returns the separator and the number of records above the header.
fn find_header(prefix: &[u8], required: &[&'static str]) -> Result<(u8, usize), CsvError> {
    let mut fewest_missing = required.to_vec();
    for separator in SEPARATORS {
        let records = create_parser(separator, prefix).into_byte_records();
        for (record_index, record) in records.map_while(Result::ok).enumerate() {
            let mut missing = required.to_vec();
            missing.retain(|column| find_column(&record, column).next().is_none());
            if missing.is_empty() {
                return Ok((separator, record_index));
            }
            if missing.len() < fewest_missing.len() {
                fewest_missing = missing;
            }
        }
    }
    Err(CsvError::MissingColumns { required: required.to_vec(), missing: fewest_missing })
}

/// Returns whether `record` fills the `required` columns, two of them with digits. Sorting a file
/// together with its header moves such rows above the header, where titles are skipped.
fn is_data_row(record: &ByteRecord, header: &ByteRecord, required: &[&str]) -> bool {
    let indexes = required.iter().filter_map(|column| find_column(header, column).next());
    let fields = indexes.map(|index| record.get(index).unwrap_or_default());
    !fields.clone().any(is_blank)
        && fields.filter(|field| field.iter().any(u8::is_ascii_digit)).count() >= 2
}

fn find_column(header: &ByteRecord, column: &str) -> impl Iterator<Item = usize> {
    (0..header.len()).filter(|&index| is_same_name(&header[index], column))
}

/// Compares two column names, ignoring ASCII case, spaces and punctuation.
fn is_same_name(name: &[u8], column: &str) -> bool {
    fn normalize_name(name: &str) -> impl Iterator<Item = char> {
        let characters = name.chars().filter(|character| character.is_alphanumeric());
        characters.map(|character| character.to_ascii_lowercase())
    }
    normalize_name(&String::from_utf8_lossy(name)).eq(normalize_name(column))
}

fn is_blank(bytes: &[u8]) -> bool {
    bytes.iter().all(u8::is_ascii_whitespace)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::FileErrorKind;

    /// Returns `line:host:port` for every row of `content`.
    fn read_rows(content: impl AsRef<[u8]>) -> Result<Vec<String>, CsvError> {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(file.path(), content).unwrap();
        let read_file = || -> Result<_, FileError> {
            let mut reader = CsvReader::open(file.path(), &["host", "api_port"], &["note"])?;
            let mut rows = Vec::new();
            while let Some(row) = reader.read_row()? {
                let port: u16 = row.parse("api_port")?;
                rows.push(format!("{}:{}:{port}", row.line(), row.get("host")));
            }
            Ok(rows)
        };
        read_file().map_err(|error| match error.kind {
            FileErrorKind::Csv(error) => error,
            other => panic!("expected a CSV error, got {other}"),
        })
    }

    #[test]
    fn reads_spreadsheet_formats_with_exact_line_numbers() {
        let cases = [
            ("host,api_port\na,1\nb,2", ["2:a:1", "3:b:2"]),
            ("\u{feff}API Port;Host;\r\n1; a ;\r\n;;\r\n\r\n\"2\";\"b\"\r\n", ["2:a:1", "5:b:2"]),
            ("Hosts, May\r\rhost\tx\tapi_port\ra\t\"x\ty\"\t1\rb\t\t2\r", ["4:a:1", "5:b:2"]),
            ("sep=|\nhost|api_port\na|1\nb|2\n\n", ["3:a:1", "4:b:2"]),
        ];
        for (content, expected) in cases {
            assert_eq!(read_rows(content).unwrap(), expected, "{content:?}");
        }
        let code_units = "\u{feff}host,api_port\né,1\n".encode_utf16();
        let utf16: Vec<u8> = code_units.flat_map(u16::to_le_bytes).collect();
        assert_eq!(read_rows(utf16).unwrap(), ["2:é:1"]);
    }

    #[test]
    fn refuses_rows_that_another_encoding_hides() {
        for encode_unit in [u16::to_le_bytes, u16::to_be_bytes] {
            let encode_text =
                |text: &str| Vec::from_iter(text.encode_utf16().flat_map(encode_unit));
            let start = encode_text("\u{feff}note,host,api_port,x\r\n,a,1,上海の本");
            for (appended, end) in [
                ("", ""),
                ("\r\n,b,2,x\r\n", ""),
                ("\r\n,b,2,xy\r\n", ""),
                ("\r\n,BP95-1,2,xy", "\r\n,c,3,\r\n"),
            ] {
                let content = [&start[..], appended.as_bytes(), &encode_text(end)].concat();
                assert_eq!(read_rows(content), Err(CsvError::MixedEncodings { line: 2 }));
            }
            for end in ["\r", "\n", "\r\n"] {
                assert_eq!(read_rows([&start[..], &encode_text(end)].concat()).unwrap(), ["2:a:1"]);
            }
        }
        let file = tempfile::NamedTempFile::new().unwrap();
        let result = CsvReader::open_with_encoding(file.path(), &["host"], &[], Some(ISO_2022_JP));
        let kind = result.err().unwrap().kind;
        assert!(matches!(kind, FileErrorKind::Csv(CsvError::StatefulEncoding)), "{kind}");
    }

    #[test]
    fn refuses_a_field_that_could_be_a_payment() {
        for row in [
            "x,a,1,janBP92-2;20.00",
            "x,a,1,jan BP92-2 20 USD",
            "x,a,1,2027-0120 bp92-2",
            "BP92-2;20x,a,1,jan",
            "x,a,1,\"janBP92-2,20\"",
        ] {
            let result = read_rows(format!("x,host,api_port,note\n{row}\n"));
            assert_eq!(result, Err(CsvError::AppendedRow { line: 2 }), "{row}");
        }
        for row in ["x,a,1,\"jan\nBP92-2 20\"", "\"x\",\"a\",\"1\n000\",\"jan\""] {
            let result = read_rows(format!("x,host,api_port,note\n{row}\n"));
            assert_eq!(result, Err(CsvError::LineBreak { line: 2 }), "{row}");
        }
    }

    #[test]
    fn reads_text_with_an_account_id_or_a_quoted_line_break() {
        for (row, next_line) in [
            ("BP95-1,a,1,refund for BP92-2", 3),
            ("\"x\",\"a\",\"1\",\"invoice 17 of BP92-2\"", 3),
            ("\"1 Main St,\r\nTown\",a,1,\"rent\nMay 2027\"", 5),
        ] {
            let rows = read_rows(format!("x,host,api_port,note\n{row}\nx,b,2,\n")).unwrap();
            assert_eq!(rows, ["2:a:1".to_owned(), format!("{next_line}:b:2")], "{row}");
        }
    }

    #[test]
    fn checks_the_characters_of_titles_headers_and_ignored_columns() {
        for (content, line) in [
            ("@\nhost,api_port\na,1", 1),
            ("host,api_port,@\na,1,", 1),
            ("host,api_port,x\na,1,@", 2),
        ] {
            let expected = CsvError::ControlCharacter { line, code_point: 0 };
            assert_eq!(read_rows(content.replace('@', "\0")), Err(expected));
            let result = read_rows(content.replace('@', "SECRET-KEY-2:ab"));
            assert_eq!(result, Err(CsvError::SecretKey { line }));
        }
    }

    #[test]
    fn finds_the_split_amounts_of_the_shared_vectors() {
        let text = include_str!("../../../../clients/payout-file-vectors.json");
        let (supply, treasury) = Default::default();
        let currency = Currency { code: "USD".into(), decimals: 2, supply, treasury };
        let vectors: Vec<(String, String, Option<String>)> = serde_json::from_str(text).unwrap();
        let file = tempfile::NamedTempFile::new().unwrap();
        for (header, line, second_reading) in vectors {
            let check_line = |line: &str| {
                std::fs::write(file.path(), format!("{header}\n{line}")).unwrap();
                let mut reader = CsvReader::open(file.path(), &["to", "amount"], &[]).unwrap();
                let row = reader.read_row().unwrap().unwrap();
                row.check_split_amount("amount", &currency, "to", |to| to == "BP95-1")
            };
            check_line(&format!("\"{}\"", line.replace(',', "\",\""))).unwrap();
            let result = check_line(&line);
            let message = result.err().map(|error| error.to_string()).unwrap_or_default();
            let reading = message.split_once("reads as ").and_then(|parts| parts.1.split_once(';'));
            assert_eq!(reading.map(|parts| parts.0), second_reading.as_deref(), "{line}");
        }
    }

    #[test]
    fn reports_line_and_cause() {
        let (required, missing) = (vec!["host", "api_port"], vec!["api_port"]);
        let (value, cause) = ("x".into(), "invalid digit found in string".into());
        let cases: [(&[u8], _); 14] = [
            (b"Hosts 2027\na1,1\nhost,api_port\nz2,2", CsvError::RowAboveHeader { line: 2 }),
            (b"host;port\na;1", CsvError::MissingColumns { required, missing }),
            (b"host,api_port,Host", CsvError::DuplicateColumn { line: 1, column: "host" }),
            (b"host,api_port,\na,1,000", CsvError::UnnamedColumn { line: 2, field_number: 3 }),
            (
                b"host,api_port,note\na,1,250,",
                CsvError::FieldCount { line: 2, field_count: 4, column_count: 3 },
            ),
            (
                b"host,api_port,note\na,1",
                CsvError::FieldCount { line: 2, field_count: 2, column_count: 3 },
            ),
            (
                b"host,api_port,note\na,1,\"screen 27\"\"\nb,2,\"cable\"\n",
                CsvError::LineBreak { line: 2 },
            ),
            (b"host,x,api_port\na,\"screen,1\nb,27\",2\n", CsvError::LineBreak { line: 2 }),
            (b"host,api_port,\"x\na,1,27\"\nb,2,y\n", CsvError::LineBreak { line: 1 }),
            (b"\"May\" hosts\nhost,api_port\na,\"1\"2", CsvError::MalformedQuote { line: 3 }),
            (b"\xef\xbb\xbfhost,api_port\n\xe9,1", CsvError::Encoding { line: 2, column: "host" }),
            (b"host,api_port,x\na,1,\"x\nb,2,y\n", CsvError::UnclosedQuote { line: 2 }),
            (b"host,api_port\n\xe9,1", CsvError::Encoding { line: 2, column: "host" }),
            (
                b"host,api_port\n\na,x",
                CsvError::Value { line: 3, column: "api_port", value, cause },
            ),
        ];
        for (content, expected) in cases {
            assert_eq!(read_rows(content), Err(expected));
        }
    }
}
