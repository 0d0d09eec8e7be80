//! Converts events to Arrow record batches, for Parquet files and Arrow streams.

use std::io::Write;
use std::sync::Arc;

use arrow_array::builder::StringBuilder;
use arrow_array::{
    ArrayRef, BooleanArray, Decimal128Array, DictionaryArray, Int32Array, Int64Array, RecordBatch, StringArray,
    TimestampMicrosecondArray, new_null_array,
};
use arrow_buffer::{BooleanBuffer, NullBuffer};
use arrow_ipc::writer::StreamWriter;
use arrow_schema::{DataType, Field, SchemaRef, TimeUnit};
use parquet::arrow::ArrowWriter;
use parquet::basic::{Compression, ZstdLevel};
use parquet::file::properties::WriterProperties;
use userseq_model::{
    Amount, DictionaryColumn, EventBatch, Id, IdColumn, IdScheme, IdentityDeclaration, ParseSettings, PropertyColumn,
    PropertyType, Schema,
};

use super::WriteOptions;
use crate::arrow::{
    DATASET_SETTINGS_KEY, EVENT_ORDER_KEY, ID_SCHEME_KEY, IDENTITY_KEY, USED_SETTINGS_KEY, get_dictionary_type,
    infer_property_type,
};
use crate::names::Reserved;
use crate::{Error, Format, Result};

/// A `decimal` that was widened from an `integer` can have 19 digits before the point.
const DECIMAL_TYPE: DataType = DataType::Decimal128(19 + Amount::PLACE_COUNT as u8, Amount::PLACE_COUNT as i8);
const TIMEZONE: &str = "UTC";

fn get_parquet_properties() -> WriterProperties {
    WriterProperties::builder()
        .set_compression(Compression::ZSTD(ZstdLevel::default()))
        .set_column_dictionary_enabled(Reserved::Timestamp.name().into(), false)
        .set_column_dictionary_enabled(Reserved::EventId.name().into(), false)
        .build()
}

/// Returns the Arrow schema of a file with `fields`. Its metadata has the event order, which marks the file as an export,
/// and the parse settings.
pub(super) fn create_schema(fields: Vec<Field>, schema: &Schema) -> SchemaRef {
    let metadata = [
        (EVENT_ORDER_KEY.to_owned(), serde_json::Value::from(schema.event_order.clone()).to_string()),
        (DATASET_SETTINGS_KEY.to_owned(), serde_json::json!(schema.parsing).to_string()),
    ];
    Arc::new(arrow_schema::Schema::new_with_metadata(fields, std::collections::HashMap::from(metadata)))
}

/// Writes record batches as a Parquet file or an Arrow stream.
pub(super) enum BinaryWriter<W: Write + Send> {
    /// With the encoded size at which a row group ends.
    Parquet(Box<ArrowWriter<W>>, usize),
    Arrow(Box<StreamWriter<W>>),
}

impl<W: Write + Send> BinaryWriter<W> {
    pub(super) fn new(output: W, format: Format, schema: SchemaRef) -> Result<Self> {
        Ok(if format == Format::Parquet {
            let writer = ArrowWriter::try_new(output, schema, Some(get_parquet_properties()));
            Self::Parquet(Box::new(writer.map_err(Error::from_write)?), usize::MAX)
        } else {
            Self::Arrow(Box::new(StreamWriter::try_new(output, &schema).map_err(Error::from_write)?))
        })
    }

    pub(super) fn limit_row_group_bytes(&mut self, byte_count: usize) {
        if let Self::Parquet(_, max_row_group_bytes) = self {
            *max_row_group_bytes = byte_count;
        }
    }

    pub(super) fn write(&mut self, batch: &RecordBatch) -> Result<()> {
        match self {
            Self::Parquet(writer, max_row_group_bytes) => {
                writer.write(batch).map_err(Error::from_write)?;
                if writer.in_progress_size() >= *max_row_group_bytes {
                    writer.flush().map_err(Error::from_write)?;
                }
                Ok(())
            }
            Self::Arrow(writer) => writer.write(batch).map_err(Error::from_write),
        }
    }

    pub(super) fn finish(self) -> Result<W> {
        let mut output = match self {
            Self::Parquet(writer, _) => writer.into_inner().map_err(Error::from_write)?,
            Self::Arrow(writer) => writer.into_inner().map_err(Error::from_write)?,
        };
        output.flush().map_err(Error::from_write)?;
        Ok(output)
    }
}

pub(super) struct RecordBatchEncoder {
    arrow_schema: SchemaRef,
    options: WriteOptions,
}

impl RecordBatchEncoder {
    pub(super) fn new(schema: &Schema, options: WriteOptions) -> Self {
        let timestamp_type = DataType::Timestamp(TimeUnit::Microsecond, Some(TIMEZONE.into()));
        let mut fields = vec![
            Field::new(Reserved::UserId.name(), DataType::Utf8, false),
            Field::new(Reserved::Timestamp.name(), timestamp_type, false),
            Field::new(Reserved::EventType.name(), get_dictionary_type(), false),
            Field::new(Reserved::EventId.name(), DataType::Utf8, true),
        ];
        fields.extend(options.occurrence_column.then(|| Field::new(Reserved::Occurrence.name(), DataType::Utf8, true)));
        fields.extend(schema.properties.iter().map(|property| {
            let data_type = match property.property_type {
                PropertyType::String => get_dictionary_type(),
                PropertyType::Integer => DataType::Int64,
                PropertyType::Decimal => DECIMAL_TYPE,
                PropertyType::Boolean => DataType::Boolean,
                PropertyType::Unknown => DataType::Null,
            };
            Field::new(&property.name, data_type, true)
        }));
        Self { arrow_schema: create_schema(fields, schema), options }
    }

    /// Adds the `settings` on which the values depend to the metadata.
    pub(super) fn record_used_settings(&mut self, settings: &ParseSettings) {
        let json = serde_json::json!(settings).to_string();
        Arc::make_mut(&mut self.arrow_schema).metadata.insert(USED_SETTINGS_KEY.to_owned(), json);
    }

    /// Adds the declarations of the dataset to the metadata.
    pub(super) fn record_identity(&mut self, identity: &IdentityDeclaration) {
        let json = serde_json::json!(identity).to_string();
        Arc::make_mut(&mut self.arrow_schema).metadata.insert(IDENTITY_KEY.to_owned(), json);
    }

    /// Adds the `scheme` under which the dataset has generated ids to the metadata.
    pub(super) fn record_id_scheme(&mut self, scheme: &IdScheme) {
        let json = serde_json::json!(scheme).to_string();
        Arc::make_mut(&mut self.arrow_schema).metadata.insert(ID_SCHEME_KEY.to_owned(), json);
    }

    pub(super) fn arrow_schema(&self) -> SchemaRef {
        self.arrow_schema.clone()
    }

    pub(super) fn encode(&self, batch: &EventBatch) -> Result<RecordBatch> {
        let mut arrays: Vec<ArrayRef> = vec![
            encode_ids(&batch.user_ids),
            Arc::new(TimestampMicrosecondArray::from(batch.timestamps.clone()).with_timezone(TIMEZONE)),
            encode_strings(&batch.event_types),
            encode_ids(&batch.event_ids),
        ];
        if self.options.occurrence_column {
            let texts = super::format_generated_ids(batch);
            arrays.push(Arc::new(StringArray::from_iter(texts.iter().map(|text| (!text.is_empty()).then_some(text)))));
        }
        for field in &self.arrow_schema.fields()[arrays.len()..] {
            let column = batch.find_property(field.name());
            let property_type = infer_property_type(field.data_type());
            let array = column.map(|column| encode_property(&column.widen(property_type)));
            arrays.push(array.unwrap_or_else(|| new_null_array(field.data_type(), batch.len())));
        }
        RecordBatch::try_new(self.arrow_schema(), arrays).map_err(Error::from_write)
    }
}

fn encode_ids(ids: &IdColumn) -> ArrayRef {
    let (mut builder, mut buffer) = (StringBuilder::with_capacity(ids.len(), ids.len() * 16), itoa::Buffer::new());
    for row in 0..ids.len() {
        match ids.get(row) {
            Id::Generated(_) => builder.append_null(),
            Id::Integer(value) => builder.append_value(buffer.format(value)),
            Id::Text(text) => builder.append_value(text),
        }
    }
    Arc::new(builder.finish())
}

fn encode_strings(column: &DictionaryColumn) -> ArrayRef {
    let validity = BooleanBuffer::collect_bool(column.codes.len(), |row| column.codes[row] != 0);
    let keys =
        Int32Array::new(column.codes.iter().map(|code| code.saturating_sub(1) as i32).collect(), Some(validity.into()));
    Arc::new(DictionaryArray::new(keys, Arc::new(StringArray::from_iter_values(column.dictionary.iter()))))
}

fn encode_property(column: &PropertyColumn) -> ArrayRef {
    let get_validity = |validity: &[bool]| Some(NullBuffer::from(validity));
    match column {
        PropertyColumn::String(strings) => encode_strings(strings),
        PropertyColumn::Sparse(column) => encode_property(&column.to_dense()),
        PropertyColumn::Integer(numbers) => {
            Arc::new(Int64Array::new(numbers.values.clone().into(), get_validity(&numbers.validity)))
        }
        PropertyColumn::Decimal(numbers) => {
            let values = (0..numbers.values.len())
                .map(|row| numbers.get_decimal(row).unwrap_or_default().to_amount().0)
                .collect();
            Arc::new(Decimal128Array::new(values, get_validity(&numbers.validity)).with_data_type(DECIMAL_TYPE))
        }
        PropertyColumn::Boolean(numbers) => Arc::new(BooleanArray::new(
            numbers.values.iter().map(|&value| value != 0).collect(),
            get_validity(&numbers.validity),
        )),
    }
}

#[cfg(test)]
mod tests {
    use userseq_model::{Event, OwnedId};

    use super::*;

    #[test]
    fn a_row_group_leaves_memory_at_its_byte_limit() -> Result<()> {
        let create_event = |id: u64| Event {
            user_id: OwnedId::Integer(id),
            timestamp: id as i64,
            event_type: "click".into(),
            event_id: OwnedId::Integer(id),
            properties: Default::default(),
        };
        let (schema, events) = (Schema::default(), Vec::from_iter((0..100).map(create_event)));
        let encoder = RecordBatchEncoder::new(&schema, WriteOptions::default());
        let batch = encoder.encode(&EventBatch::from_events(&schema, &events))?;
        for (max_bytes, expected_row_count) in [(1 << 20, 100), (100, 0)] {
            let mut writer = BinaryWriter::new(Vec::new(), Format::Parquet, encoder.arrow_schema())?;
            writer.limit_row_group_bytes(max_bytes);
            writer.write(&batch)?;
            assert!(
                matches!(writer, BinaryWriter::Parquet(writer, _) if writer.in_progress_rows() == expected_row_count)
            );
        }
        Ok(())
    }
}
