//! The bytes that the CSV parser reads: with normalized line endings, and with the quoting checked.

use std::{
    collections::VecDeque,
    io::{self, Read},
};

#[derive(Clone, Copy, PartialEq, Eq)]
enum QuoteState {
    FieldStart,
    Unquoted,
    Quoted,
    /// After a quote that either closes a value or is the first of an escaped pair.
    AfterQuote,
    /// In the spaces after a closing quote.
    Closed,
}

/// Converts CRLF and CR to LF, because the parser's line numbers are exact only for LF. It also
/// finds text after a closing quote, which the parser would append to the value without an error,
/// and the lines whose values are all quoted, which the parser does not report.
pub(crate) struct CsvInput {
    input: Box<dyn Read + Send>,
    separator: u8,
    /// The last two bytes of `input`, before their conversion.
    last_bytes: [u8; 2],
    state: QuoteState,
    line: u64,
    opening_quote_line: u64,
    /// The first line of each malformed value that has been read.
    malformed_lines: VecDeque<u64>,
    /// The last line of each record that has been read and has no unquoted value.
    quoted_lines: VecDeque<u64>,
    has_unquoted_value: bool,
    pub is_at_end: bool,
}

impl CsvInput {
    pub fn new(input: impl Read + Send + 'static, separator: u8) -> Self {
        Self {
            // With a final line feed, only an unclosed quote makes a record reach the end.
            input: Box::new(input.chain(&b"\n"[..])),
            separator,
            last_bytes: [0; 2],
            state: QuoteState::FieldStart,
            line: 1,
            opening_quote_line: 0,
            malformed_lines: VecDeque::new(),
            quoted_lines: VecDeque::new(),
            has_unquoted_value: false,
            is_at_end: false,
        }
    }

    /// Removes the malformed values that start before `end_line`, and returns the first one's line.
    pub fn take_malformed_line(&mut self, end_line: u64) -> Option<u64> {
        let line_count = self.malformed_lines.partition_point(|&line| line < end_line);
        self.malformed_lines.drain(..line_count).next()
    }

    /// Removes the quoted lines through `line`, and returns whether `line` is one of them.
    pub fn take_quoted_line(&mut self, line: u64) -> bool {
        let line_count = self.quoted_lines.partition_point(|&quoted_line| quoted_line <= line);
        self.quoted_lines.drain(..line_count).next_back() == Some(line)
    }

    /// Returns whether the input, once it is read to its end, had a final line break of its own.
    pub fn has_final_line_break(&self) -> bool {
        b"\r\n".contains(&self.last_bytes[0])
    }

    fn advance_state(&mut self, byte: u8) {
        use QuoteState::*;
        self.state = match (self.state, byte) {
            (Quoted, b'"') => AfterQuote,
            (Quoted, _) | (AfterQuote, b'"') => Quoted,
            _ if byte == self.separator || byte == b'\n' => FieldStart,
            (FieldStart, b'"') => {
                self.opening_quote_line = self.line;
                Quoted
            }
            (FieldStart | Unquoted, _) => Unquoted,
            (AfterQuote | Closed, b' ') => Closed,
            (AfterQuote | Closed, _) => {
                self.malformed_lines.push_back(self.opening_quote_line);
                Unquoted
            }
        };
        self.has_unquoted_value |= self.state == Unquoted;
        if byte == b'\n' {
            if self.state != Quoted && !std::mem::take(&mut self.has_unquoted_value) {
                self.quoted_lines.push_back(self.line);
            }
            self.line += 1;
        }
    }
}

impl Read for CsvInput {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let mut output_length = 0;
        while output_length == 0 && !self.is_at_end && !buffer.is_empty() {
            let input_length = self.input.read(buffer)?;
            self.is_at_end = input_length == 0;
            for index in 0..input_length {
                let byte = buffer[index];
                if byte != b'\n' || self.last_bytes[1] != b'\r' {
                    buffer[output_length] = if byte == b'\r' { b'\n' } else { byte };
                    self.advance_state(buffer[output_length]);
                    output_length += 1;
                }
                self.last_bytes = [self.last_bytes[1], byte];
            }
        }
        Ok(output_length)
    }
}
