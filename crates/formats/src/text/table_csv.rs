//! The CSV rules of tables and audiences. Their rows need no timestamp, so the header shows what quotes mean.

use userseq_model::is_same_name;

use super::csv::Dialect;
use super::export_header::is_export_header;
use super::row::{Field, FieldKind, Fields};
use crate::ReadOptions;
use crate::formula::unescape_formula;
use crate::names::{ColumnNames, Reserved, Role};
use crate::parse::{is_float_spelling, is_text_id};

/// The fields that the writer of a file quotes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum QuoteStyle {
    /// Every name of the header, so quotes say nothing about a value.
    All,
    /// Only some. A formula in quotes may be escaped, as in a flat result.
    Selective,
    /// Every string, as in an export of events or of a table with a `string` column.
    Strings,
}

impl QuoteStyle {
    /// `names` are those of the header, each with whether it is quoted.
    pub(super) fn detect(names: &[(String, bool)], delimiter: u8, options: &ReadOptions) -> Self {
        let header = Vec::from_iter(names.iter().map(|(name, _)| name.as_str()));
        // An export of events also starts with these columns, so that no file of another writer changes its reading.
        let is_events = options.table_key.is_none() || has_event_columns(&header);
        if is_export_header(names, delimiter)
            && (!is_events || header.starts_with(&Reserved::EXPORTED.map(Reserved::name)))
        {
            return Self::Strings;
        }
        let has_optional_quotes =
            |(name, is_quoted): &(String, bool)| *is_quoted && !name.contains([char::from(delimiter), '"']);
        match names {
            [first, others @ ..] if has_optional_quotes(first) && others.iter().all(|(_, is_quoted)| *is_quoted) => {
                Self::All
            }
            _ => Self::Selective,
        }
    }

    pub(super) fn unescape_text(self, text: &str) -> &str {
        if self == Self::All { text } else { unescape_formula(text) }
    }
}

fn has_event_columns(header: &[impl AsRef<str>]) -> bool {
    [Reserved::UserId, Reserved::Timestamp, Reserved::EventType]
        .iter()
        .all(|reserved| header.iter().any(|name| name.as_ref() == reserved.name()))
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct TableDialect {
    quote_style: QuoteStyle,
    /// The index of the key column, unless it is read as a property.
    pub(super) id_index: Option<usize>,
    /// The index of the timestamp column, if the file also serves as events.
    timestamp_index: Option<usize>,
    /// Whether the file has the columns of events, whose text is unescaped only in an export.
    has_event_columns: bool,
}

impl TableDialect {
    pub(super) fn new(quote_style: QuoteStyle, header: &[String], options: &ReadOptions) -> Self {
        let names = ColumnNames::new(header, options);
        let key_index = header.iter().position(|name| names.get_role(name) == Role::Reserved(Reserved::UserId));
        let timestamp_index = header.iter().position(|name| is_same_name(name, Reserved::Timestamp.name()));
        Self {
            has_event_columns: has_event_columns(header),
            quote_style,
            id_index: key_index.filter(|_| options.table_key_type.is_none()),
            timestamp_index,
        }
    }

    /// Gives the quoted `fields` of the row `row_text` the kind and the text that their writer meant.
    pub(super) fn interpret_quotes(self, fields: &mut Fields, row_text: &str) {
        let timestamp = self.timestamp_index.and_then(|index| fields.fields.get(index));
        // As in events, a writer that quotes timestamps may quote floats too.
        let may_quote_floats =
            timestamp.map_or(self.quote_style == QuoteStyle::All, |field| field.kind == FieldKind::Quoted);
        for index in 0..fields.fields.len() {
            let field = &fields.fields[index];
            if field.kind != FieldKind::Quoted {
                continue;
            }
            let text = fields.get_text(field, row_text);
            let escape_length =
                if self.has_event_columns { 0 } else { text.len() - self.quote_style.unescape_text(text).len() };
            if escape_length > 0 {
                let range = field.range.start + escape_length..field.range.end;
                fields.fields[index] = Field { kind: FieldKind::String, range, ..*field };
            } else if may_quote_floats && self.id_index == Some(index) && (is_float_spelling(text) || is_text_id(text))
            {
                fields.fields[index].kind = FieldKind::Bare;
            }
        }
    }
}

/// Returns whether two stray quotes may have joined rows of `column_count` fields into one of `fields`: without the
/// quotes, its first and its last line would be rows, and so would one of the lines between them, if it has any.
pub(super) fn has_enclosed_table_row(fields: &Fields, row_text: &str, dialect: Dialect, column_count: usize) -> bool {
    let field_count = fields.fields.len();
    // Before a space, a delimiter is punctuation, unless the header is padded too.
    let count_fields = |line: &str| {
        1 + line
            .split(char::from(dialect.delimiter))
            .skip(1)
            .filter(|field| dialect.is_padded || !field.starts_with(' '))
            .count()
    };
    let is_row = |count: usize| count == column_count || count == field_count;
    fields.fields.iter().enumerate().any(|(index, field)| {
        let lines = Vec::from_iter(fields.get_text(field, row_text).split(['\r', '\n']));
        let [first, inner @ .., last] = &lines[..] else { return false };
        let mut inner = inner.iter().filter(|line| !line.trim_ascii().is_empty()).peekable();
        is_row(index + count_fields(first))
            && is_row(count_fields(last) + field_count - index - 1)
            && (inner.peek().is_none() || inner.any(|line| is_row(count_fields(line))))
    })
}
