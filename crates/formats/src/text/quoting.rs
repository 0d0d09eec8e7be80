//! Finds the [`Quoting`] of a CSV file from all of its rows.
//!
//! It runs only once a row turns up that the candidates read differently, so most files are never scanned for it.

use std::cmp::Ordering;
use std::io;

use memchr::{memchr, memchr_iter, memmem};

use super::chunk::{Chunker, count_lines};
use super::csv::{self, Dialect, decode_escape, is_escaped};
use crate::Quoting;

const CHUNK_BYTES: usize = 1 << 20;

/// The rows of a CSV file, which can be read any number of times.
pub(super) struct Rows<'a> {
    pub open: &'a dyn Fn() -> io::Result<Chunker>,
    pub dialect: Dialect,
    pub header: &'a [String],
}

/// Returns whether `bytes` may mean something else than under standard quoting. Only tab-separated files are commonly
/// written without quoting.
pub(super) fn is_quoting_relevant(bytes: &[u8], delimiter: u8) -> bool {
    (delimiter == b'\t' && memchr(b'"', bytes).is_some())
        || memchr_iter(b'\\', bytes).any(|index| bytes.get(index + 1) != Some(&b'N'))
}

/// Returns whether `row` of a stream, which has `column_count` fields under standard quoting, is valid under another
/// one too. Only all rows could settle that.
pub(super) fn is_row_ambiguous(row: &[u8], dialect: Dialect, column_count: usize) -> bool {
    let may_be_unquoted = dialect.delimiter == b'\t' && !dialect.has_quoted_header;
    let split_fields = || csv::split_line(row, Dialect { quoting: Quoting::Backslash, ..dialect });
    (may_be_unquoted && is_quoting_relevant(row, dialect.delimiter))
        || (contains_escaped_quote(row) && split_fields().is_some_and(|fields| fields.len() == column_count))
}

fn contains_escaped_quote(bytes: &[u8]) -> bool {
    memmem::find_iter(bytes, b"\\\"").any(|index| is_escaped(bytes, index + 1))
}

impl Rows<'_> {
    pub(super) fn detect_quoting(&self) -> io::Result<Quoting> {
        // A table has no timestamps, so its header stands in for them.
        let has_quoted_timestamp = self.dialect.timestamp_index.is_none() && self.dialect.has_quoted_header;
        let (mut evidence, mut has_escaped_quote) =
            (LineEvidence { has_quoted_timestamp, ..LineEvidence::default() }, false);
        let (mut chunker, dialect) = ((self.open)()?, Dialect { quoting: Quoting::Escaped, ..self.dialect });
        while let Some(chunk) = chunker.read_chunk(CHUNK_BYTES, |_| Ok(Some(dialect)))? {
            has_escaped_quote |= contains_escaped_quote(&chunk.bytes);
            if dialect.delimiter == b'\t' && !evidence.has_quoted_timestamp {
                evidence.add_lines(&chunk.bytes, dialect, self.header.len());
            }
        }
        if let Some(quoting) = evidence.choose_unquoted()? {
            return Ok(quoting);
        } else if !has_escaped_quote {
            return Ok(Quoting::Standard);
        }
        // A row that is malformed under both is no evidence, and may be skipped later.
        match self.count_malformed_rows(Quoting::Backslash)?.cmp(&self.count_malformed_rows(Quoting::Standard)?) {
            Ordering::Less => Ok(Quoting::Backslash),
            Ordering::Greater => Ok(Quoting::Standard),
            Ordering::Equal => {
                Err(describe_ambiguity("a backslash before a quote may be an escape", "backslash", "standard"))
            }
        }
    }

    /// A malformed row counts once for each of its lines, which may be rows that a stray quote has enclosed.
    fn count_malformed_rows(&self, quoting: Quoting) -> io::Result<u64> {
        let (mut chunker, dialect, mut row_count) = ((self.open)()?, Dialect { quoting, ..self.dialect }, 0);
        let mut add_record = |record: super::Record<'_>| {
            row_count += record.row.map_or_else(|_| 1 + count_lines(record.bytes.trim_ascii_end()), |_| 0);
            Ok(())
        };
        loop {
            match chunker.read_chunk(CHUNK_BYTES, |_| Ok(Some(dialect))) {
                Ok(Some(chunk)) => {
                    csv::visit_records(&chunk, dialect, self.header, &mut add_record).map_err(io::Error::other)?
                }
                Ok(None) => return Ok(row_count),
                Err(error) if error.kind() == io::ErrorKind::FileTooLarge => return Ok(u64::MAX),
                Err(error) => return Err(error),
            }
        }
    }
}

fn describe_ambiguity(cause: &str, if_so: &str, if_not: &str) -> io::Error {
    io::Error::other(format!("{cause}; pass --quoting {if_so} if so, and --quoting {if_not} if not"))
}

/// What the lines of a tab-separated file show when they are split without regard to quotes.
#[derive(Default)]
struct LineEvidence {
    /// A field that starts or ends with a quote, in an *irregular* line: one that has not the header's number of fields.
    has_irregular_quote: bool,
    /// A well-formed quoted value that holds a tab or a line end, and starts or ends in an irregular line.
    has_split_value: bool,
    /// The line of the opening quote whose closing quote is still to come.
    open_quote: Option<QuoteLine>,
    has_quoted_timestamp: bool,
    /// A field whose quotes a writer would have added: one that is empty or holds a quote or a comma.
    has_required_quotes: bool,
    has_needless_quotes: bool,
    /// A field in quotes that has a doubled one, which a value hardly has by itself.
    has_doubled_quote: bool,
    /// A quote that no writer of quotes would have left as it is.
    has_stray_quote: bool,
    /// `\N`, which writers of quotes use for null too.
    has_null_escape: bool,
    /// `\\`, `\'` or an escaped tab or line end, which other text hardly has.
    has_typical_escape: bool,
    /// An escape such as `\t`, which may also be part of `C:\temp`.
    has_letter_escape: bool,
    has_invalid_escape: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum QuoteLine {
    Current,
    Regular,
    Irregular,
}

impl LineEvidence {
    fn add_lines(&mut self, bytes: &[u8], dialect: Dialect, column_count: usize) {
        let (mut start, mut field_index, mut has_outer_quote, mut has_closing_quote) = (0, 0, false, false);
        for end in memchr::memchr3_iter(dialect.delimiter, b'\n', b'\r', bytes).chain([bytes.len()]) {
            if end < bytes.len() && is_escaped(bytes, end) {
                continue;
            }
            let field = bytes[start..end].trim_ascii();
            self.add_escapes(&bytes[start..end]);
            match self.add_quotes(field, dialect.timestamp_index == Some(field_index)) {
                Some(QuoteLine::Irregular) => self.has_split_value = true,
                opening_line => has_closing_quote |= opening_line.is_some(),
            }
            field_index += 1;
            has_outer_quote |= matches!(field, [b'"', ..] | [.., b'"']);
            if bytes.get(end) != Some(&dialect.delimiter) {
                let is_irregular = field_index != column_count;
                self.has_irregular_quote |= has_outer_quote && is_irregular;
                self.has_split_value |= has_closing_quote && is_irregular;
                self.has_stray_quote |= has_closing_quote && !is_irregular;
                if self.open_quote == Some(QuoteLine::Current) {
                    self.open_quote = Some(if is_irregular { QuoteLine::Irregular } else { QuoteLine::Regular });
                }
                (field_index, has_outer_quote, has_closing_quote) = (0, false, false);
            }
            start = end + 1;
        }
    }

    /// Returns the line of the opening quote, if `field` closes a value that an earlier field has opened.
    fn add_quotes(&mut self, field: &[u8], is_timestamp: bool) -> Option<QuoteLine> {
        if self.open_quote.is_some() {
            if are_quotes_escaped(field) && !field.ends_with(b"\\\"") {
                return None;
            } else if field.strip_suffix(b"\"").is_some_and(are_quotes_escaped) {
                return self.open_quote.take();
            }
            (self.open_quote, self.has_stray_quote) = (None, true);
        }
        match field {
            [b'"', .., b'"'] if is_timestamp => self.has_quoted_timestamp = true,
            [b'"', inner @ .., b'"'] if !inner.is_empty() && !inner.iter().any(|byte| b"\",".contains(byte)) => {
                self.has_needless_quotes = true;
            }
            [b'"', inner @ .., b'"'] if are_quotes_escaped(inner) => {
                self.has_required_quotes = true;
                self.has_doubled_quote |= memmem::find(inner, b"\"\"").is_some();
            }
            [b'"', rest @ ..] if are_quotes_escaped(rest) => self.open_quote = Some(QuoteLine::Current),
            text => self.has_stray_quote |= text.contains(&b'"'),
        }
        None
    }

    fn add_escapes(&mut self, field: &[u8]) {
        for index in memchr_iter(b'\\', field).filter(|&index| !is_escaped(field, index)) {
            let letter = field.get(index + 1).map_or(' ', |&byte| byte.into());
            match decode_escape(letter, Quoting::Escaped) {
                None if field == b"\\N" => self.has_null_escape = true,
                Some(_) if letter.is_ascii_alphanumeric() => self.has_letter_escape = true,
                Some(_) if letter != '"' => self.has_typical_escape = true,
                _ => self.has_invalid_escape = true,
            }
        }
    }

    /// Returns the quoting if the lines show that it is one without quotes.
    ///
    /// If a file has backslashes, and each starts a valid escape, a writer of escapes may have left its quotes as they
    /// were. Only a quoted timestamp or a split value then proves that they are not part of the values.
    fn choose_unquoted(&self) -> io::Result<Option<Quoting>> {
        let has_escapes = (self.has_typical_escape || self.has_null_escape) && !self.has_invalid_escape;
        let may_have_escapes = has_escapes || (self.has_letter_escape && !self.has_invalid_escape);
        let has_stray_quote = self.has_stray_quote || self.open_quote.is_some();
        let has_quoted_value = self.has_required_quotes || self.has_needless_quotes;
        let is_quoted = self.has_quoted_timestamp
            || (self.has_split_value && !(may_have_escapes && has_stray_quote))
            || (!may_have_escapes && (self.has_irregular_quote || (self.has_required_quotes && !has_stray_quote)));
        // A stray quote in an irregular line may be the remainder of a quoted value.
        let may_be_quoted = self.has_split_value
            || (has_quoted_value
                && (self.has_doubled_quote || !self.has_typical_escape)
                && (!has_stray_quote || self.has_irregular_quote));
        if is_quoted {
            Ok(None)
        } else if has_escapes && may_be_quoted {
            let cause = "the file has escapes such as \\N or \\\\, so the quotes around some fields may be part of their values";
            Err(describe_ambiguity(cause, "escaped", "standard"))
        } else if has_escapes {
            Ok(Some(Quoting::Escaped))
        } else if may_have_escapes {
            let alternative =
                if may_be_quoted { "standard (or none, to keep the quotes around fields)" } else { "none" };
            Err(describe_ambiguity("\\t, \\n and the like may be escapes", "escaped", alternative))
        } else if self.has_needless_quotes && !has_stray_quote {
            Err(describe_ambiguity("the quotes around some fields may be part of their values", "none", "standard"))
        } else {
            Ok(has_stray_quote.then_some(Quoting::None))
        }
    }
}

/// Returns whether each quote in `text` is doubled or follows a backslash.
fn are_quotes_escaped(text: &[u8]) -> bool {
    let mut indexes = memchr_iter(b'"', text).filter(|&index| !is_escaped(text, index));
    std::iter::from_fn(|| Some(indexes.next()? + 1 == indexes.next().unwrap_or(0))).all(|is_doubled| is_doubled)
}
