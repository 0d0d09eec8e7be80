//! Writes CSV and NDJSON.

use std::io::{self, Write};

use jiff::fmt::temporal::DateTimePrinter;
use userseq_model::{Amount, EventBatch, Id, PropertyColumn, Schema, Timestamp};

use super::{WriteOptions, format_generated_ids};
use crate::Format;
use crate::formula::escape_formula;
use crate::names::Reserved;
use crate::parse::is_null_key;
use crate::text::find_unquoted_index;

/// The bytes gathered before one write to the output.
const BUFFER_BYTES: usize = 256 << 10;

/// A value that is not null.
#[derive(Clone, Copy)]
pub(super) enum Field<'a> {
    Text(&'a str),
    IntegerId(u64),
    Timestamp(Timestamp),
    Integer(i64),
    Decimal(Amount),
    Boolean(bool),
}

/// What the rows of a file are. All but events have explicit nulls in NDJSON.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum RowKind {
    Event,
    FlatResult,
    /// The key is the first column. `has_export_header` is false if no value can be misread without that.
    Table {
        has_export_header: bool,
    },
}

impl RowKind {
    /// Returns whether CSV has the header of an export and quotes all strings after the first column, which is how a
    /// reader tells `"1.10"` from a number and `""` from null.
    fn quotes_strings(self) -> bool {
        matches!(self, Self::Event | Self::Table { has_export_header: true })
    }
}

/// Writes a header and rows of fields.
pub(super) struct LineWriter<W> {
    output: W,
    is_csv: bool,
    row_kind: RowKind,
    /// The `"name":` of each column.
    json_keys: Vec<String>,
    /// The number of unnamed, empty CSV columns that follow, if the names cannot carry the mark of an export.
    padding_count: usize,
}

impl<W: Write> LineWriter<W> {
    pub(super) fn new(output: W, format: Format, row_kind: RowKind, header: &[&str]) -> io::Result<Self> {
        let json_keys = header.iter().map(|&name| format!("{}:", serde_json::Value::from(name))).collect();
        let mut writer = Self { output, is_csv: format == Format::Csv, row_kind, json_keys, padding_count: 0 };
        if writer.is_csv && row_kind != RowKind::FlatResult {
            let mut names = Vec::from_iter(header.iter().map(|name| escape_formula(name)));
            while row_kind.quotes_strings() && find_unquoted_index(&names).is_none() {
                names.push("".into());
                writer.padding_count += 1;
            }
            let (mut buffer, unquoted_index) = (Vec::new(), find_unquoted_index(&names));
            for (index, name) in names.iter().enumerate() {
                buffer.extend((index > 0).then_some(b','));
                let is_quoted = (row_kind.quotes_strings() && Some(index) != unquoted_index)
                    || name.contains([',', '"', '\r', '\n']);
                write_csv_text(&mut buffer, name, is_quoted)?;
            }
            buffer.push(b'\n');
            writer.output.write_all(&buffer)?;
        } else if writer.is_csv {
            writer.write_rows([header.iter().map(|name| Some(Field::Text(name)))])?;
        }
        Ok(writer)
    }

    pub(super) fn write_rows<'a>(
        &mut self,
        rows: impl IntoIterator<Item = impl Iterator<Item = Option<Field<'a>>>>,
    ) -> io::Result<()> {
        let mut buffer = Vec::new();
        for fields in rows {
            if self.is_csv {
                write_csv_row(&mut buffer, self.row_kind, fields.chain(std::iter::repeat_n(None, self.padding_count)))?
            } else {
                write_json_row(&mut buffer, self.row_kind, &self.json_keys, fields)?
            }
            if buffer.len() >= BUFFER_BYTES {
                self.output.write_all(&buffer)?;
                buffer.clear();
            }
        }
        self.output.write_all(&buffer)
    }

    pub(super) fn finish(mut self) -> io::Result<W> {
        self.output.flush().map(|()| self.output)
    }
}

/// Writes events.
pub(super) struct TextWriter<W> {
    pub lines: LineWriter<W>,
    options: WriteOptions,
    property_names: Vec<String>,
}

impl<W: Write> TextWriter<W> {
    pub(super) fn new(output: W, format: Format, schema: &Schema, options: WriteOptions) -> io::Result<Self> {
        let property_names: Vec<String> = schema.properties.iter().map(|property| property.name.clone()).collect();
        let reserved =
            Reserved::ALL.into_iter().filter(|&reserved| reserved != Reserved::Occurrence || options.occurrence_column);
        let header: Vec<&str> =
            reserved.map(|reserved| reserved.name()).chain(property_names.iter().map(String::as_str)).collect();
        Ok(Self { lines: LineWriter::new(output, format, RowKind::Event, &header)?, options, property_names })
    }

    pub(super) fn write(&mut self, batch: &EventBatch) -> io::Result<()> {
        let columns: Vec<_> = self.property_names.iter().map(|name| batch.find_property(name)).collect();
        let generated_ids = self.options.occurrence_column.then(|| format_generated_ids(batch));
        self.lines.write_rows((0..batch.len()).map(|row| {
            let keys = [
                get_id_field(batch.user_ids.get(row)),
                Some(Field::Timestamp(batch.timestamps[row])),
                batch.event_types.get(row).map(Field::Text),
                get_id_field(batch.event_ids.get(row)),
            ];
            let generated_id = generated_ids.as_ref().map(|texts| texts.get(row));
            let generated_id = generated_id.map(|text| (!text.is_empty()).then_some(Field::Text(text)));
            let properties = columns.iter().map(move |column| get_property_field((*column)?, row));
            keys.into_iter().chain(generated_id).chain(properties)
        }))
    }
}

fn get_id_field(id: Id<'_>) -> Option<Field<'_>> {
    match id {
        Id::Generated(_) => None,
        Id::Integer(value) => Some(Field::IntegerId(value)),
        Id::Text(text) => Some(Field::Text(text)),
    }
}

fn get_property_field(column: &PropertyColumn, row: usize) -> Option<Field<'_>> {
    match column {
        PropertyColumn::String(strings) => strings.get(row).map(Field::Text),
        PropertyColumn::Integer(numbers) => numbers.get(row).map(Field::Integer),
        PropertyColumn::Decimal(numbers) => numbers.get_decimal(row).map(|decimal| Field::Decimal(decimal.to_amount())),
        PropertyColumn::Boolean(numbers) => numbers.get(row).map(|value| Field::Boolean(value != 0)),
        PropertyColumn::Sparse(column) => get_property_field(&column.values, column.find_row(row)?),
    }
}

fn write_csv_row<'a>(
    buffer: &mut Vec<u8>,
    row_kind: RowKind,
    fields: impl Iterator<Item = Option<Field<'a>>>,
) -> io::Result<()> {
    for (index, field) in fields.enumerate() {
        buffer.extend((index > 0).then_some(b','));
        match field {
            Some(Field::Text(text)) => {
                let text = escape_formula(text);
                // Quotes also protect what a reader interprets in a bare field: outer spaces, nulls, floats and dates.
                let is_quoted = (index > 0 && row_kind.quotes_strings())
                    || text.bytes().any(|byte| matches!(byte, 0..=b' ' | b'"' | b',' | b'\\' | b'+'))
                    || text.starts_with(|first: char| first.is_ascii_digit() || first == '-' || first == '\'')
                    || is_null_key(&text);
                write_csv_text(buffer, &text, is_quoted)?;
            }
            Some(field) => write_bare(buffer, field)?,
            None => {}
        }
    }
    buffer.write_all(b"\n")
}

fn write_csv_text(buffer: &mut Vec<u8>, text: &str, is_quoted: bool) -> io::Result<()> {
    if is_quoted { write!(buffer, "\"{}\"", text.replace('"', "\"\"")) } else { buffer.write_all(text.as_bytes()) }
}

fn write_json_row<'a>(
    buffer: &mut Vec<u8>,
    row_kind: RowKind,
    keys: &[String],
    fields: impl Iterator<Item = Option<Field<'a>>>,
) -> io::Result<()> {
    let present_fields = keys.iter().zip(fields).filter(|(_, field)| field.is_some() || row_kind != RowKind::Event);
    buffer.push(b'{');
    for (index, (key, field)) in present_fields.enumerate() {
        buffer.extend((index > 0).then_some(b','));
        buffer.extend_from_slice(key.as_bytes());
        match field {
            None => buffer.extend_from_slice(b"null"),
            Some(Field::Text(text)) => serde_json::to_writer(&mut *buffer, text)?,
            // Ids are strings, since many JSON readers round integers above 2^53.
            Some(field @ (Field::IntegerId(_) | Field::Timestamp(_))) => {
                buffer.push(b'"');
                write_bare(buffer, field)?;
                buffer.push(b'"');
            }
            Some(field) => write_bare(buffer, field)?,
        }
    }
    buffer.write_all(b"}\n")
}

fn write_bare(buffer: &mut Vec<u8>, field: Field<'_>) -> io::Result<()> {
    match field {
        Field::Text(text) => buffer.write_all(text.as_bytes()),
        Field::IntegerId(value) => buffer.write_all(itoa::Buffer::new().format(value).as_bytes()),
        Field::Integer(value) => buffer.write_all(itoa::Buffer::new().format(value).as_bytes()),
        Field::Decimal(amount) => write!(buffer, "{amount}"),
        Field::Boolean(value) => write!(buffer, "{value}"),
        Field::Timestamp(timestamp) => jiff::Timestamp::from_microsecond(timestamp)
            .and_then(|instant| DateTimePrinter::new().print_timestamp(&instant, buffer))
            .map_err(io::Error::other),
    }
}
