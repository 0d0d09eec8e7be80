//! Splits CSV (RFC 4180, with any delimiter and line end) into fields, and records which of them were quoted.
//!
//! A quote opens a field only at its start, after optional spaces; anywhere else it is an ordinary character.
//! The other forms of [`Quoting`] replace doubled quotes, or quotes altogether, by backslash escapes.

use std::cell::LazyCell;

use memchr::{memchr, memchr_iter, memchr2};

use super::chunk::{Chunk, count_lines, skip_line_end};
use super::export_header::convert_export_fields;
use super::quoting::is_row_ambiguous;
use super::row::{Field, FieldKind, Fields, Record, Row, build_row_problem, decode_row};
use super::table_csv::{TableDialect, has_enclosed_table_row};
use crate::error::RowProblem;
use crate::limits::MAX_ROW_BYTES;
use crate::parse::{DateReadings, Problem};
use crate::{Quoting, Result};

/// How a file separates its fields.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Dialect {
    pub delimiter: u8,
    /// Whether the header has spaces around its delimiters. Spaces around ids are then padding too.
    pub is_padded: bool,
    /// Whether the header starts with a quote, which shows that the writer quotes fields.
    pub has_quoted_header: bool,
    /// Whether the header has the mark of an export, whose quoting is standard and marks the strings.
    pub is_export: bool,
    pub quoting: Quoting,
    /// Whether the input is a stream without a declared quoting. A row that depends on the quoting is then invalid.
    pub is_quoting_assumed: bool,
    /// The index of the timestamp column, by which to recognise rows that a stray quote has enclosed.
    /// `None` if the user has declared the quoting.
    pub timestamp_index: Option<usize>,
    /// Whether the user has declared the quoting.
    pub is_quoting_declared: bool,
    /// `None` if the rows are events.
    pub table: Option<TableDialect>,
}

impl Dialect {
    pub(super) fn new(delimiter: u8, quoting: Option<Quoting>) -> Self {
        Self {
            delimiter,
            is_padded: false,
            is_quoting_assumed: false,
            has_quoted_header: false,
            is_export: false,
            quoting: quoting.unwrap_or(Quoting::Standard),
            timestamp_index: None,
            is_quoting_declared: quoting.is_some(),
            table: None,
        }
    }

    pub(super) fn has_quotes(&self) -> bool {
        matches!(self.quoting, Quoting::Standard | Quoting::Backslash)
    }

    /// Returns whether the first line of `row` and a later one both have `column_count` fields, with a timestamp in the right one.
    fn has_enclosed_row(&self, row: &[u8], column_count: usize) -> bool {
        let is_timestamp = |field: &[u8]| {
            let text = str::from_utf8(field.trim_ascii()).unwrap_or_default();
            DateReadings::parse(text).is_some() || text.parse::<f64>().is_ok_and(|number| number >= 1e8)
        };
        let is_row = |line: &[u8]| {
            let mut fields = line.split(|byte| *byte == self.delimiter);
            fields.clone().count() >= column_count
                && self.timestamp_index.and_then(|index| fields.nth(index)).is_some_and(is_timestamp)
        };
        let mut lines = row.split(|byte| b"\r\n".contains(byte));
        lines.next().is_some_and(is_row) && lines.any(is_row)
    }
}

/// Calls `visit` for every row of `chunk` that has a value.
pub(super) fn visit_records(
    chunk: &Chunk,
    dialect: Dialect,
    header: &[String],
    mut visit: impl FnMut(Record<'_>) -> Result<()>,
) -> Result<()> {
    let (mut rest, mut line) = (&chunk.bytes[..], chunk.first_line);
    let mut splitter = RowSplitter::new(dialect);
    let is_fully_named = header.iter().all(|name| !name.is_empty());
    let usual_field_count = LazyCell::new(|| find_usual_field_count(&chunk.bytes, dialect));
    // One long validation is several times faster than one for each row.
    let chunk_text = str::from_utf8(&chunk.bytes).ok();
    while !rest.is_empty() {
        let (bytes, start) = (splitter.split_row(rest), chunk.bytes.len() - rest.len());
        let inner_line_count = if splitter.may_span_lines { count_lines(bytes) } else { 0 };
        if inner_line_count > 0 && !dialect.is_export && dialect.has_enclosed_row(bytes, header.len()) {
            splitter.problem.get_or_insert(Problem::QuotedRows);
        }
        if dialect.is_quoting_assumed && is_row_ambiguous(bytes, dialect, header.len()) {
            splitter.problem = Some(Problem::AmbiguousQuoting);
        }
        if splitter.has_value() {
            let row =
                splitter.finish_row(bytes, chunk_text.map(|text| &text[start..start + bytes.len()])).and_then(|text| {
                    if dialect.is_export {
                        convert_export_fields(
                            &mut splitter.fields,
                            text,
                            dialect.table.map_or(Some(0), |table| table.id_index),
                        );
                    } else if let Some(table) = dialect.table {
                        // Where rows end with CRLF, a lone LF ends none.
                        let is_crlf_row = rest[bytes.len()..].starts_with(b"\r\n");
                        let may_have_stray_quotes = dialect.has_quotes()
                            && !dialect.is_quoting_declared
                            && (!is_crlf_row || text.contains('\r'));
                        if inner_line_count > 0
                            && may_have_stray_quotes
                            && has_enclosed_table_row(&splitter.fields, text, dialect, header.len())
                        {
                            return Err(build_row_problem(bytes, Problem::QuotedRows));
                        }
                        table.interpret_quotes(&mut splitter.fields, text);
                    }
                    let field_count = splitter.fields.fields.len();
                    if !is_fully_named || field_count != header.len() {
                        splitter.keep_named_fields(header, text)?;
                    }
                    // Unless most rows end with a delimiter, an unquoted one may have moved an empty last field.
                    if field_count > header.len() && field_count > *usual_field_count {
                        return Err(RowProblem::new(None, Some(text), Problem::UnnamedField(field_count)));
                    }
                    Ok(text)
                });
            visit(Record { line, bytes, row: row.map(|text| Row { header, text, fields: &splitter.fields }) })?;
        }
        line += 1 + inner_line_count;
        rest = &rest[skip_line_end(rest, bytes.len())..];
    }
    Ok(())
}

/// Returns the lower median of the numbers of fields in the rows of `bytes`.
fn find_usual_field_count(mut bytes: &[u8], dialect: Dialect) -> usize {
    let (mut splitter, mut field_counts) = (RowSplitter::new(dialect), Vec::new());
    while !bytes.is_empty() {
        bytes = &bytes[skip_line_end(bytes, splitter.split_row(bytes).len())..];
        field_counts.extend(splitter.has_value().then_some(splitter.fields.fields.len()));
    }
    let index = (field_counts.len() - 1) / 2;
    *field_counts.select_nth_unstable(index).1
}

/// Returns the fields of the first row of `line`, with their padding and whether each is quoted, or `None` if it is malformed.
pub(super) fn split_line(line: &[u8], dialect: Dialect) -> Option<Vec<(String, bool)>> {
    let mut splitter = RowSplitter::new(dialect);
    let bytes = splitter.split_row(line);
    let text = splitter.finish_row(bytes, None).ok()?;
    // `""` is null, so only the byte before its range tells it from an empty field.
    let is_quoted = |field: &Field| field.kind == FieldKind::Quoted || bytes[..field.range.start].ends_with(b"\"");
    let fields = &splitter.fields;
    Some(fields.fields.iter().map(|field| (fields.get_text(field, text).to_owned(), is_quoted(field))).collect())
}

/// Returns the indexes of the opening quote and, if it has one, the closing quote of the first quoted field from
/// `start` on. `bytes` begins with a row, and `start` is outside quotes.
pub(super) fn find_quoted_field(bytes: &[u8], start: usize, dialect: Dialect) -> Option<(usize, Option<usize>)> {
    let opening_index = memchr_iter(b'"', &bytes[start..]).map(|index| start + index).find(|&index| {
        bytes[..index].iter().rfind(|&&byte| byte != b' ').is_none_or(|&byte| is_field_end(byte, dialect.delimiter))
    })?;
    Some((opening_index, find_closing_quote(bytes, opening_index, dialect.quoting).map(|(index, _)| index)))
}

/// Returns an index that is outside quotes whatever precedes it: the one after the last single quote that follows an ordinary
/// character. That quote either closes a field or is part of an unquoted one. A line end follows `bytes`.
pub(super) fn find_last_unquoted_index(bytes: &[u8], dialect: Dialect) -> Option<usize> {
    let is_ordinary = |byte: &u8| !is_field_end(*byte, dialect.delimiter) && !b" \"\\".contains(byte);
    let is_match =
        |index: &usize| bytes[..*index].last().is_some_and(is_ordinary) && bytes.get(index + 1) != Some(&b'"');
    memchr_iter(b'"', bytes).rfind(is_match).map(|index| index + 1)
}

/// Returns the index of the closing quote, and whether the field contains escapes.
#[inline]
fn find_closing_quote(bytes: &[u8], opening_index: usize, quoting: Quoting) -> Option<(usize, bool)> {
    let (mut start, has_backslashes) = (opening_index + 1, quoting == Quoting::Backslash);
    loop {
        let rest = bytes.get(start..)?;
        let index = start + if has_backslashes { memchr2(b'"', b'\\', rest) } else { memchr(b'"', rest) }?;
        if bytes[index] == b'"' && (has_backslashes || bytes.get(index + 1) != Some(&b'"')) {
            return Some((index, start > opening_index + 1));
        }
        start = index + 2;
    }
}

/// Returns whether an odd number of backslashes precedes `index`.
pub(super) fn is_escaped(bytes: &[u8], index: usize) -> bool {
    bytes[..index].iter().rev().take_while(|&&byte| byte == b'\\').count() % 2 == 1
}

/// Returns the character that a backslash followed by `letter` stands for, if a writer of `quoting` produces that.
pub(super) fn decode_escape(letter: char, quoting: Quoting) -> Option<char> {
    match (letter, quoting) {
        ('\\' | '"' | '\t' | '\n' | '\r', _) | ('\'' | ',' | ';' | '|', Quoting::Escaped) => Some(letter),
        (_, Quoting::Escaped) => Some(['\0', '\x08', '\x0c', '\n', '\r', '\t', '\x0b']["0bfnrtv".find(letter)?]),
        _ => None,
    }
}

/// Invalid UTF-8 is reported for the whole row, by [`RowSplitter::finish_row`].
fn unescape_field(bytes: &[u8], quoting: Quoting) -> String {
    let text = String::from_utf8_lossy(bytes);
    if quoting == Quoting::Standard {
        return text.replace("\"\"", "\"");
    }
    let mut characters = text.chars();
    let decode_next = || {
        let character = characters.next()?;
        let escaped =
            characters.clone().next().filter(|_| character == '\\').and_then(|letter| decode_escape(letter, quoting));
        Some(escaped.inspect(|_| _ = characters.next()).unwrap_or(character))
    };
    std::iter::from_fn(decode_next).collect()
}

#[inline]
fn is_field_end(byte: u8, delimiter: u8) -> bool {
    byte == delimiter || byte == b'\n' || byte == b'\r'
}

/// Returns the index of the first `byte` or line end from `start` on, or else the length of `bytes`.
#[inline(always)]
fn find_byte_or_line_end(bytes: &[u8], start: usize, byte: u8) -> usize {
    const ONES: u64 = u64::MAX / 0xff;
    // Fields are too short for `memchr` to pay, so eight bytes are tested at a time. The lowest flag is exact.
    let flag_bytes = |word: u64, byte: u8| {
        let differences = word ^ (ONES * u64::from(byte));
        differences.wrapping_sub(ONES) & !differences & (ONES << 7)
    };
    let mut index = start;
    while let Some(word) = bytes[index..].first_chunk().map(|chunk| u64::from_le_bytes(*chunk)) {
        match flag_bytes(word, byte) | flag_bytes(word, b'\n') | flag_bytes(word, b'\r') {
            0 => index += size_of::<u64>(),
            flags => return index + flags.trailing_zeros() as usize / 8,
        }
    }
    index + bytes[index..].iter().take_while(|&&other| !is_field_end(other, byte)).count()
}

struct RowSplitter {
    dialect: Dialect,
    fields: Fields,
    may_span_lines: bool,
    problem: Option<Problem>,
}

impl RowSplitter {
    fn new(dialect: Dialect) -> Self {
        Self { dialect, fields: Fields::default(), may_span_lines: false, problem: None }
    }

    /// Splits the row at the start of `bytes`, and returns it without its line end.
    fn split_row<'a>(&mut self, bytes: &'a [u8]) -> &'a [u8] {
        self.fields.clear();
        (self.may_span_lines, self.problem) = (false, None);
        let mut start = 0;
        loop {
            let value_start = start + bytes[start..].iter().take_while(|&&byte| byte == b' ').count();
            let end = match bytes.get(value_start) {
                _ if !self.dialect.has_quotes() => self.split_unquoted_field(bytes, start, value_start),
                Some(b'"') => self.split_quoted_field(bytes, value_start),
                _ => self.split_bare_field(bytes, start, value_start),
            };
            if bytes.get(end) != Some(&self.dialect.delimiter) {
                return &bytes[..end];
            }
            start = end + 1;
        }
    }

    #[inline]
    fn split_bare_field(&mut self, bytes: &[u8], start: usize, value_start: usize) -> usize {
        self.push_bare_field(bytes, start, value_start, self.find_field_end(bytes, value_start))
    }

    /// Splits a field of a dialect without quotes.
    fn split_unquoted_field(&mut self, bytes: &[u8], start: usize, value_start: usize) -> usize {
        let (mut end, has_escapes) =
            (self.find_field_end(bytes, value_start), self.dialect.quoting == Quoting::Escaped);
        while has_escapes && end < bytes.len() && is_escaped(bytes, end) {
            (end, self.may_span_lines) = (self.find_field_end(bytes, end + 1), true);
        }
        let (value, column_index) = (&bytes[start..end], self.fields.fields.len());
        let is_escaped = has_escapes && value != b"\\N" && value.contains(&b'\\');
        if !is_escaped {
            return self.push_bare_field(bytes, start, value_start, end);
        }
        let range = self.fields.store_unescaped(&unescape_field(value, Quoting::Escaped));
        self.fields.fields.push(Field { column_index, kind: FieldKind::Quoted, range, is_escaped });
        end
    }

    #[inline]
    fn push_bare_field(&mut self, bytes: &[u8], start: usize, value_start: usize, end: usize) -> usize {
        let value = &bytes[value_start..end];
        // `\N` is how MySQL, PostgreSQL and ClickHouse write null.
        let kind = if matches!(value, b"" | b"\\N") { FieldKind::Null } else { FieldKind::Bare };
        let range =
            if self.dialect.is_padded { value_start..value_start + value.trim_ascii_end().len() } else { start..end };
        self.fields.fields.push(Field { column_index: self.fields.fields.len(), kind, range, is_escaped: false });
        end
    }

    fn split_quoted_field(&mut self, bytes: &[u8], opening_index: usize) -> usize {
        // Most quoted fields have no escape and no line end, and the field ends with its quote.
        let index = find_byte_or_line_end(bytes, opening_index + 1, b'"');
        if self.dialect.quoting == Quoting::Standard
            && index > opening_index + 1
            && let [b'"', next, ..] = bytes[index..]
            && is_field_end(next, self.dialect.delimiter)
        {
            let (column_index, range) = (self.fields.fields.len(), opening_index + 1..index);
            self.fields.fields.push(Field { column_index, kind: FieldKind::Quoted, range, is_escaped: false });
            return index + 1;
        }
        let Some((closing_index, is_escaped)) = find_closing_quote(bytes, opening_index, self.dialect.quoting) else {
            (self.problem, self.may_span_lines) = (Some(Problem::UnclosedQuote), true);
            return bytes.len();
        };
        let end = self.find_field_end(bytes, closing_index + 1);
        if bytes[closing_index + 1..end].iter().any(|&byte| byte != b' ') {
            self.problem = Some(Problem::TextAfterQuote);
        }
        let mut range = opening_index + 1..closing_index;
        self.may_span_lines |= memchr2(b'\n', b'\r', &bytes[range.clone()]).is_some();
        if is_escaped {
            range = self.fields.store_unescaped(&unescape_field(&bytes[range], self.dialect.quoting));
        }
        let kind = if range.is_empty() && !self.dialect.is_export { FieldKind::Null } else { FieldKind::Quoted };
        self.fields.fields.push(Field { column_index: self.fields.fields.len(), kind, range, is_escaped });
        end
    }

    #[inline]
    fn find_field_end(&self, bytes: &[u8], start: usize) -> usize {
        find_byte_or_line_end(bytes, start, self.dialect.delimiter)
    }

    fn has_value(&self) -> bool {
        self.problem.is_some() || self.fields.fields.iter().any(|field| field.kind != FieldKind::Null)
    }

    /// `text` is `bytes`, if those are known to be UTF-8.
    #[inline]
    fn finish_row<'a>(&mut self, bytes: &'a [u8], text: Option<&'a str>) -> Result<&'a str, Box<RowProblem>> {
        match (self.problem.take(), text) {
            (Some(problem), _) => Err(build_row_problem(bytes, problem)),
            (None, Some(text)) if text.len() <= MAX_ROW_BYTES => Ok(text),
            (None, _) => decode_row(bytes),
        }
    }

    /// Drops the fields that have no column name. They must be empty, but for the row index that pandas and R write
    /// as an unnamed first column.
    fn keep_named_fields(&mut self, header: &[String], text: &str) -> Result<(), Box<RowProblem>> {
        let expected = header.iter().rposition(|name| !name.is_empty()).map_or(0, |index| index + 1);
        let found = self.fields.fields.len();
        if found < expected {
            return Err(RowProblem::new(Some(&header[found]), Some(text), Problem::TooFewFields { found, expected }));
        }
        let is_named = |field: &Field| header.get(field.column_index).is_some_and(|name| !name.is_empty());
        for field in self.fields.fields.iter().filter(|field| !is_named(field) && field.kind != FieldKind::Null) {
            let value = self.fields.get_text(field, text);
            if field.column_index > 0 || value.parse::<u64>().is_err() {
                return Err(RowProblem::new(None, Some(value), Problem::UnnamedField(field.column_index + 1)));
            }
        }
        self.fields.fields.retain(is_named);
        Ok(())
    }
}
