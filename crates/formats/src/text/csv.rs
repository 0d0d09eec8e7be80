//! Splits CSV (RFC 4180, with any delimiter and line end) into fields, and records which of them were quoted.
//!
//! A quote opens a field only at its start, after optional spaces; anywhere else it is an ordinary character.

use memchr::{memchr, memchr_iter};

use super::chunk::{Chunk, count_lines, skip_line_end};
use super::row::{Field, FieldKind, Fields, Record, Row, build_row_problem, decode_row};
use crate::Result;
use crate::error::RowProblem;
use crate::parse::Problem;

/// How a file separates its fields.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Dialect {
    pub delimiter: u8,
    /// Whether the header has spaces around its delimiters. Spaces around ids are then padding too.
    pub is_padded: bool,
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
    while !rest.is_empty() {
        let bytes = splitter.split_row(rest);
        if splitter.has_value() {
            let row = splitter.finish_row(bytes).and_then(|text| {
                if !is_fully_named || splitter.fields.fields.len() != header.len() {
                    splitter.keep_named_fields(header, text)?;
                }
                Ok(text)
            });
            visit(Record { line, bytes, row: row.map(|text| Row { header, text, fields: &splitter.fields }) })?;
        }
        line += 1 + if splitter.has_quotes { count_lines(bytes) } else { 0 };
        rest = &rest[skip_line_end(rest, bytes.len())..];
    }
    Ok(())
}

/// Returns the fields of the first row of `line`, with their padding, or `None` if it is malformed.
pub(super) fn split_line(line: &[u8], delimiter: u8) -> Option<Vec<String>> {
    let mut splitter = RowSplitter::new(Dialect { delimiter, is_padded: false });
    let bytes = splitter.split_row(line);
    let text = splitter.finish_row(bytes).ok()?;
    Some(splitter.fields.fields.iter().map(|field| splitter.fields.get_text(field, text).to_owned()).collect())
}

/// Returns the indexes of the opening quote and, if it has one, the closing quote of the first quoted field from
/// `start` on. `bytes` begins with a row, and `start` is outside quotes.
pub(super) fn find_quoted_field(bytes: &[u8], start: usize, delimiter: u8) -> Option<(usize, Option<usize>)> {
    let opening_index = memchr_iter(b'"', &bytes[start..]).map(|index| start + index).find(|&index| {
        bytes[..index].iter().rfind(|&&byte| byte != b' ').is_none_or(|&byte| is_field_end(byte, delimiter))
    })?;
    Some((opening_index, find_closing_quote(bytes, opening_index).map(|(index, _)| index)))
}

/// Returns the index of the closing quote, and whether the field contains doubled quotes.
fn find_closing_quote(bytes: &[u8], opening_index: usize) -> Option<(usize, bool)> {
    let mut start = opening_index + 1;
    loop {
        let index = start + memchr(b'"', &bytes[start..])?;
        if bytes.get(index + 1) != Some(&b'"') {
            return Some((index, start > opening_index + 1));
        }
        start = index + 2;
    }
}

#[inline]
fn is_field_end(byte: u8, delimiter: u8) -> bool {
    byte == delimiter || byte == b'\n' || byte == b'\r'
}

struct RowSplitter {
    dialect: Dialect,
    fields: Fields,
    has_quotes: bool,
    problem: Option<Problem>,
}

impl RowSplitter {
    fn new(dialect: Dialect) -> Self {
        Self { dialect, fields: Fields::default(), has_quotes: false, problem: None }
    }

    /// Splits the row at the start of `bytes`, and returns it without its line end.
    fn split_row<'a>(&mut self, bytes: &'a [u8]) -> &'a [u8] {
        self.fields.clear();
        (self.has_quotes, self.problem) = (false, None);
        let mut start = 0;
        loop {
            let value_start = start + bytes[start..].iter().take_while(|&&byte| byte == b' ').count();
            let end = match bytes.get(value_start) {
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
        let end = self.find_field_end(bytes, value_start);
        let value = &bytes[value_start..end];
        // `\N` is how MySQL, PostgreSQL and ClickHouse write null.
        let kind = if matches!(value, b"" | b"\\N") { FieldKind::Null } else { FieldKind::Bare };
        let range =
            if self.dialect.is_padded { value_start..value_start + value.trim_ascii_end().len() } else { start..end };
        self.fields.fields.push(Field { column_index: self.fields.fields.len(), kind, range, is_escaped: false });
        end
    }

    fn split_quoted_field(&mut self, bytes: &[u8], opening_index: usize) -> usize {
        self.has_quotes = true;
        let Some((closing_index, is_escaped)) = find_closing_quote(bytes, opening_index) else {
            self.problem = Some(Problem::UnclosedQuote);
            return bytes.len();
        };
        let end = self.find_field_end(bytes, closing_index + 1);
        if bytes[closing_index + 1..end].iter().any(|&byte| byte != b' ') {
            self.problem = Some(Problem::TextAfterQuote);
        }
        let mut range = opening_index + 1..closing_index;
        if is_escaped {
            // Invalid UTF-8 is reported for the whole row, by `finish_row`.
            range = self.fields.store_unescaped(&String::from_utf8_lossy(&bytes[range]).replace("\"\"", "\""));
        }
        let kind = if range.is_empty() { FieldKind::Null } else { FieldKind::Quoted };
        self.fields.fields.push(Field { column_index: self.fields.fields.len(), kind, range, is_escaped });
        end
    }

    #[inline]
    fn find_field_end(&self, bytes: &[u8], start: usize) -> usize {
        start + bytes[start..].iter().take_while(|&&byte| !is_field_end(byte, self.dialect.delimiter)).count()
    }

    fn has_value(&self) -> bool {
        self.problem.is_some() || self.fields.fields.iter().any(|field| field.kind != FieldKind::Null)
    }

    fn finish_row<'a>(&mut self, bytes: &'a [u8]) -> Result<&'a str, Box<RowProblem>> {
        match self.problem.take() {
            Some(problem) => Err(build_row_problem(bytes, problem)),
            None => decode_row(bytes),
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
