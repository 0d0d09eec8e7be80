//! Writes rows that are not events: those of a table, or of a flat result.

use std::io::Write;
use std::sync::Arc;

use arrow_array::{ArrayRef, BooleanArray, Decimal128Array, Int64Array, NullArray, RecordBatch, StringArray};
use arrow_schema::{DataType, SchemaRef};
use userseq_model::{Amount, EventBatch, Property, PropertyType, Value};

use super::arrow::{BinaryWriter, create_schema};
use super::text::{Field, LineWriter, RowKind};
use crate::{Error, Format, Result};

/// Holds every sum.
const DECIMAL_TYPE: DataType = DataType::Decimal128(38, Amount::PLACE_COUNT as i8);

/// Writes rows of values. The output is complete only after [`Self::finish`].
pub struct RowWriter<W: Write + Send> {
    columns: Vec<Property>,
    encoder: Encoder<W>,
}

enum Encoder<W: Write + Send> {
    Binary(SchemaRef, BinaryWriter<W>),
    Text(LineWriter<W>),
}

impl<W: Write + Send> RowWriter<W> {
    /// Writes the header of `format` to `output`, which needs no buffering.
    pub fn new(output: W, format: Format, columns: Vec<Property>) -> Result<Self> {
        Self::with_row_kind(output, format, columns, RowKind::FlatResult)
    }

    /// Like [`Self::new`], for a table whose key is the first of `columns`. Its CSV reads back with the same values.
    pub fn for_table(output: W, format: Format, columns: Vec<Property>) -> Result<Self> {
        let is_ambiguous =
            |column: &Property| matches!(column.property_type, PropertyType::String | PropertyType::Decimal);
        // The key of a lookup table may be a decimal.
        let has_export_header = columns.iter().skip(1).any(is_ambiguous)
            || columns.first().is_some_and(|key| key.name != userseq_model::USER_KEY);
        Self::with_row_kind(output, format, columns, RowKind::Table { has_export_header })
    }

    fn with_row_kind(output: W, format: Format, columns: Vec<Property>, row_kind: RowKind) -> Result<Self> {
        let encoder = if matches!(format, Format::Csv | Format::Ndjson) {
            let header = Vec::from_iter(columns.iter().map(|column| column.name.as_str()));
            Encoder::Text(LineWriter::new(output, format, row_kind, &header).map_err(Error::from_write)?)
        } else {
            let describe = |column: &Property| {
                arrow_schema::Field::new(
                    &column.name,
                    encode_column(column.property_type, [].iter()).data_type().clone(),
                    true,
                )
            };
            let schema = create_schema(columns.iter().map(describe).collect(), &userseq_model::Schema::default());
            Encoder::Binary(schema.clone(), BinaryWriter::new(output, format, schema)?)
        };
        Ok(Self { columns, encoder })
    }

    /// Ends a Parquet row group, which stays in memory until then, once its encoded size reaches `byte_count`.
    pub fn limit_row_group_bytes(&mut self, byte_count: usize) {
        if let Encoder::Binary(_, writer) = &mut self.encoder {
            writer.limit_row_group_bytes(byte_count);
        }
    }

    /// Appends `rows`, each of which has one value for each column: null, or of a type that the column's holds.
    pub fn write(&mut self, rows: &[Vec<Value>]) -> Result<()> {
        match &mut self.encoder {
            Encoder::Text(writer) => {
                writer.write_rows(rows.iter().map(|row| row.iter().map(convert_value))).map_err(Error::from_write)
            }
            Encoder::Binary(schema, writer) => {
                let arrays = self
                    .columns
                    .iter()
                    .enumerate()
                    .map(|(index, column)| encode_column(column.property_type, rows.iter().map(|row| &row[index])));
                writer.write(&RecordBatch::try_new(schema.clone(), arrays.collect()).map_err(Error::from_write)?)
            }
        }
    }

    /// Appends the stored rows of a table, whose key is the first column.
    pub fn write_table_rows(&mut self, batch: &EventBatch) -> Result<()> {
        let columns = Vec::from_iter(self.columns[1..].iter().map(|column| batch.find_property(&column.name)));
        let read_row = |row| {
            let values = columns.iter().map(|column| column.map_or(Value::Null, |column| column.get(row)));
            std::iter::once(Value::String(batch.user_ids.get(row).to_string())).chain(values).collect()
        };
        self.write(&Vec::from_iter((0..batch.len()).map(read_row)))
    }

    /// Writes the footer, flushes the output and returns it.
    pub fn finish(self) -> Result<W> {
        match self.encoder {
            Encoder::Binary(_, writer) => writer.finish(),
            Encoder::Text(writer) => writer.finish().map_err(Error::from_write),
        }
    }
}

fn convert_value(value: &Value) -> Option<Field<'_>> {
    Some(match value {
        Value::Null => return None,
        Value::Boolean(value) => Field::Boolean(*value),
        Value::Integer(value) => Field::Integer(*value),
        Value::Decimal(amount) => Field::Decimal(*amount),
        Value::String(text) => Field::Text(text),
    })
}

fn encode_column<'a>(property_type: PropertyType, values: impl Iterator<Item = &'a Value>) -> ArrayRef {
    match property_type {
        PropertyType::String => Arc::new(StringArray::from_iter(
            values.map(|value| if let Value::String(text) = value { Some(text) } else { None }),
        )),
        PropertyType::Integer => Arc::new(Int64Array::from_iter(values.map(|value| value.to_amount()?.to_integer()))),
        PropertyType::Decimal => Arc::new(
            Decimal128Array::from_iter(values.map(|value| Some(value.to_amount()?.0))).with_data_type(DECIMAL_TYPE),
        ),
        PropertyType::Boolean => Arc::new(BooleanArray::from_iter(
            values.map(|value| if let Value::Boolean(value) = value { Some(*value) } else { None }),
        )),
        PropertyType::Unknown => Arc::new(NullArray::new(values.count())),
    }
}
