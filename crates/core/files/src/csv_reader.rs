//! The streaming reader of every CSV input.
//!
//! It accepts files as spreadsheets save them: UTF-8, or UTF-16 with a byte order mark; any line
//! ending; commas, semicolons, tabs or pipes; title rows above the header; columns in any order
//! and letter case; additional named columns; empty rows; and spaces around values.

use std::{
    fmt::Display,
    fs::File,
    io::{self, Cursor, Read},
    path::{Path, PathBuf},
    str::FromStr,
};

use csv::ByteRecord;
use encoding_rs_io::DecodeReaderBytes;

use crate::{FileError, WithPath};

const SEPARATORS: [u8; 4] = *b",;\t|";
/// The header must end within this many bytes from the start of the file.
const MAX_HEADER_OFFSET_BYTES: u64 = 16 << 10;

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
         quote any value that contains the separator"
    )]
    TooManyFields { line: u64, field_count: usize, column_count: usize },
    #[error("line {line}: a quoted value has no closing quote")]
    UnclosedQuote { line: u64 },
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
    records: csv::Reader<LineFeedReader>,
    record: ByteRecord,
    column_count: usize,
    row: CsvRow,
}

/// One data row. Methods that take a `column` panic unless it was passed to [`CsvReader::open`].
#[derive(Debug)]
pub struct CsvRow {
    path: PathBuf,
    line: u64,
    cells: Vec<Cell>,
}

#[derive(Debug)]
struct Cell {
    column: &'static str,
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
        let mut input = DecodeReaderBytes::new(File::open(path).with_path(path)?);
        let mut prefix = Vec::new();
        input.by_ref().take(MAX_HEADER_OFFSET_BYTES).read_to_end(&mut prefix).with_path(path)?;
        let (separator, title_row_count) = find_header(&prefix, required).with_path(path)?;
        // With a final line feed, only an unclosed quote makes a record reach the end of the input.
        let input = Box::new(Cursor::new(prefix).chain(input).chain(&b"\n"[..]));
        let input = LineFeedReader { input, follows_carriage_return: false, is_at_end: false };
        let mut reader = Self {
            records: create_parser(separator, input),
            record: ByteRecord::new(),
            column_count: 0,
            row: CsvRow { path: path.to_owned(), line: 0, cells: Vec::new() },
        };
        for _ in 0..=title_row_count {
            reader.read_record()?;
        }
        reader.column_count = count_fields(&reader.record);
        for &column in required.iter().chain(optional) {
            let mut indexes = find_column(&reader.record, column);
            reader.row.cells.push(Cell {
                column,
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

    /// Returns whether the header has the optional `column`.
    pub fn has_column(&self, column: &str) -> bool {
        self.row.get_cell(column).field_index.is_some()
    }

    /// Returns the next non-empty row, or `None` at the end of the file.
    pub fn read_row(&mut self) -> Result<Option<&CsvRow>, FileError> {
        while self.read_record()? {
            if count_fields(&self.record) > 0 {
                self.decode_record().with_path(&self.row.path)?;
                return Ok(Some(&self.row));
            }
        }
        Ok(None)
    }

    fn read_record(&mut self) -> Result<bool, FileError> {
        let result = self.records.read_byte_record(&mut self.record).map_err(io::Error::from);
        if !result.with_path(&self.row.path)? {
            return Ok(false);
        }
        // The parser's own start position precedes any skipped empty lines.
        let line_feed_count = memchr::memchr_iter(b'\n', self.record.as_slice()).count();
        let line = self.records.position().line() - line_feed_count as u64;
        if self.records.get_ref().is_at_end {
            return Err(CsvError::UnclosedQuote { line }).with_path(&self.row.path);
        }
        self.row.line = line - 1;
        Ok(true)
    }

    fn decode_record(&mut self) -> Result<(), CsvError> {
        let (line, column_count) = (self.row.line, self.column_count);
        let field_count = count_fields(&self.record);
        if field_count > column_count {
            return Err(CsvError::TooManyFields { line, field_count, column_count });
        }
        for Cell { column, field_index, value } in &mut self.row.cells {
            let bytes = field_index.and_then(|index| self.record.get(index)).unwrap_or_default();
            let text = str::from_utf8(bytes).map_err(|_| CsvError::Encoding { line, column })?;
            text.trim().clone_into(value);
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
    pub fn get(&self, column: &str) -> &str {
        &self.get_cell(column).value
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

fn create_parser<R: Read>(separator: u8, input: R) -> csv::Reader<R> {
    csv::ReaderBuilder::new()
        .delimiter(separator)
        .has_headers(false)
        .flexible(true)
        .from_reader(input)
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

/// Returns the indexes of the fields that equal `column`, ignoring case, spaces and punctuation.
fn find_column(header: &ByteRecord, column: &str) -> impl Iterator<Item = usize> {
    fn normalize_name(name: &[u8]) -> impl Iterator<Item = u8> {
        name.iter().map(u8::to_ascii_lowercase).filter(u8::is_ascii_alphanumeric)
    }
    (0..header.len())
        .filter(|&index| normalize_name(&header[index]).eq(normalize_name(column.as_bytes())))
}

/// Counts the fields through the last non-empty one.
fn count_fields(record: &ByteRecord) -> usize {
    record.iter().rposition(|field| !field.trim_ascii().is_empty()).map_or(0, |index| index + 1)
}

/// Converts CRLF and CR to LF, because the parser's line numbers are exact only for LF.
struct LineFeedReader {
    input: Box<dyn Read + Send>,
    follows_carriage_return: bool,
    is_at_end: bool,
}

impl Read for LineFeedReader {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let mut output_length = 0;
        while output_length == 0 && !self.is_at_end && !buffer.is_empty() {
            let input_length = self.input.read(buffer)?;
            self.is_at_end = input_length == 0;
            if !self.follows_carriage_return && !buffer[..input_length].contains(&b'\r') {
                return Ok(input_length);
            }
            for index in 0..input_length {
                let byte = buffer[index];
                if byte != b'\n' || !self.follows_carriage_return {
                    buffer[output_length] = if byte == b'\r' { b'\n' } else { byte };
                    output_length += 1;
                }
                self.follows_carriage_return = byte == b'\r';
            }
        }
        Ok(output_length)
    }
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
            ("Hosts, May\r\rhost\tx\tapi_port\ra\t\"x\ry\"\t1\rb\t\t2\r", ["4:a:1", "6:b:2"]),
            ("sep=|\nhost|api_port\na|1\nb|2\n\n", ["3:a:1", "4:b:2"]),
        ];
        for (content, expected) in cases {
            assert_eq!(read_rows(content).unwrap(), expected, "{content:?}");
        }
        let code_units = "\u{feff}host,api_port\né,1".encode_utf16();
        let utf16: Vec<u8> = code_units.flat_map(u16::to_le_bytes).collect();
        assert_eq!(read_rows(utf16).unwrap(), ["2:é:1"]);
    }

    #[test]
    fn reports_line_and_cause() {
        let (required, missing) = (vec!["host", "api_port"], vec!["api_port"]);
        let (value, cause) = ("x".into(), "invalid digit found in string".into());
        let cases: [(&[u8], _); 6] = [
            (b"host;port\na;1", CsvError::MissingColumns { required, missing }),
            (b"host,api_port,Host", CsvError::DuplicateColumn { line: 1, column: "host" }),
            (
                b"host,api_port,\na,1,000",
                CsvError::TooManyFields { line: 2, field_count: 3, column_count: 2 },
            ),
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
