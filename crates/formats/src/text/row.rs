//! A row of CSV or NDJSON, split into fields that are not yet converted.

use std::ops::Range;

use crate::error::RowProblem;
use crate::limits::MAX_ROW_BYTES;
use crate::parse::{Cell, Problem};

/// The syntax of a field; each maps to the [`Cell`] variant of the same name.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum FieldKind {
    Null,
    Bare,
    Quoted,
    String,
    Number,
    Boolean(bool),
    Nested,
}

#[derive(Clone, Debug)]
pub(super) struct Field {
    pub column_index: usize,
    pub kind: FieldKind,
    /// A range of the row's text, or of `Fields::unescaped` if `is_escaped`.
    pub range: Range<usize>,
    pub is_escaped: bool,
}

/// The fields of the current row. The buffers are reused from row to row.
#[derive(Default)]
pub(super) struct Fields {
    pub fields: Vec<Field>,
    unescaped: String,
}

impl Fields {
    pub(super) fn clear(&mut self) {
        self.fields.clear();
        self.unescaped.clear();
    }

    /// Stores a field's value after unescaping, and returns its range.
    pub(super) fn store_unescaped(&mut self, value: &str) -> Range<usize> {
        self.unescaped.push_str(value);
        self.unescaped.len() - value.len()..self.unescaped.len()
    }

    #[inline]
    pub(super) fn get_text<'a>(&'a self, field: &Field, row_text: &'a str) -> &'a str {
        &(if field.is_escaped { &self.unescaped } else { row_text })[field.range.clone()]
    }
}

/// A well-formed row.
#[derive(Clone, Copy)]
pub(crate) struct Row<'a> {
    /// The input's column names. In NDJSON they grow as keys appear.
    pub header: &'a [String],
    pub(super) text: &'a str,
    pub(super) fields: &'a Fields,
}

impl<'a> Row<'a> {
    /// Returns each value with its index in `header`.
    #[inline]
    pub(crate) fn cells(self) -> impl Iterator<Item = (usize, Cell<'a>)> {
        self.fields.fields.iter().map(move |field| {
            let text = self.fields.get_text(field, self.text);
            let cell = match field.kind {
                FieldKind::Null => Cell::Null,
                FieldKind::Bare => Cell::Bare(text),
                FieldKind::Quoted => Cell::Quoted(text),
                FieldKind::String => Cell::String(text),
                FieldKind::Number => Cell::Number(text),
                FieldKind::Boolean(value) => Cell::Boolean(value),
                FieldKind::Nested => Cell::Nested(text),
            };
            (field.column_index, cell)
        })
    }
}

/// A row that is not blank, well-formed or not.
pub(crate) struct Record<'a> {
    pub line: u64,
    pub bytes: &'a [u8],
    pub row: Result<Row<'a>, Box<RowProblem>>,
}

#[inline]
pub(super) fn decode_row(bytes: &[u8]) -> Result<&str, Box<RowProblem>> {
    if bytes.len() > MAX_ROW_BYTES {
        return Err(build_row_problem(bytes, Problem::TooLong(MAX_ROW_BYTES)));
    }
    str::from_utf8(bytes).map_err(|_| build_row_problem(bytes, Problem::NotUtf8))
}

pub(super) fn build_row_problem(bytes: &[u8], problem: Problem) -> Box<RowProblem> {
    RowProblem::new(None, Some(&String::from_utf8_lossy(bytes)), problem)
}
