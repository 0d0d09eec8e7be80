//! Converts results to JSON, Arrow and the text of PostgreSQL.

use std::sync::Arc;

use bytes::Bytes;
use datafusion::arrow::array::{Array, ArrayRef, AsArray, ListArray, RecordBatch, StringArray, StructArray};
use datafusion::arrow::buffer::OffsetBuffer;
use datafusion::arrow::compute::cast;
use datafusion::arrow::datatypes::{DataType, Field, FieldRef, Schema};
use datafusion::arrow::error::ArrowError;
use datafusion::arrow::json::writer::{Encoder, EncoderFactory, EncoderOptions, NullableEncoder, make_encoder};
use datafusion::arrow::util::display::array_value_to_string;
use serde_json::value::RawValue;
use userseq_api::{SqlColumn, SqlResponse};
use userseq_model::Result;

use crate::error::convert_error;
use crate::execution::rows::encode_stream;
use crate::functions::text::find_formatter;
use crate::{Outcome, Rows};

/// The key under which the metadata of an Arrow stream has the JSON of [`Rows::read`].
const READ_METADATA_KEY: &str = "userseq.read";

/// Returns the decimal at `row` of `array`, without trailing zeros, unless it is null.
pub fn format_decimal(array: &dyn Array, row: usize) -> Option<String> {
    let text = array_value_to_string(array, row).ok().filter(|_| array.is_valid(row))?;
    Some(if text.contains('.') { text.trim_end_matches('0').trim_end_matches('.').to_owned() } else { text })
}

/// Returns `array` with PostgreSQL's text in place of its times, intervals, floats and decimals, also within arrays and rows.
pub fn format_values(array: &ArrayRef) -> Result<ArrayRef> {
    convert_to_text(array).map_err(convert_error)
}

fn convert_to_text(array: &ArrayRef) -> crate::error::Result<ArrayRef> {
    let create_field = |name: &str, values: &ArrayRef| Field::new(name, values.data_type().clone(), true);
    Ok(match array.data_type() {
        data_type if data_type.is_decimal() => {
            Arc::new(StringArray::from_iter((0..array.len()).map(|row| format_decimal(array, row))))
        }
        data_type if let Some((input_type, format)) = find_formatter(data_type) => {
            Arc::new(format(&cast(array, &input_type)?)?)
        }
        DataType::List(_) => {
            let (lists, offsets) = (array.as_list::<i32>(), array.as_list::<i32>().offsets());
            let (start, end) = (offsets[0] as usize, offsets[lists.len()] as usize);
            let items = convert_to_text(&lists.values().slice(start, end - start))?;
            let (field, offsets) = (create_field("item", &items), OffsetBuffer::from_lengths(offsets.lengths()));
            Arc::new(ListArray::try_new(field.into(), offsets, items, lists.nulls().cloned())?)
        }
        DataType::LargeList(item) | DataType::FixedSizeList(item, _) => {
            convert_to_text(&cast(array, &DataType::List(item.clone()))?)?
        }
        DataType::Struct(fields) if !fields.is_empty() => {
            let columns = array.as_struct().columns().iter().map(convert_to_text).collect::<Result<Vec<_>, _>>()?;
            let fields = fields.iter().zip(&columns).map(|(field, column)| create_field(field.name(), column));
            Arc::new(StructArray::try_new(fields.collect(), columns, array.nulls().cloned())?)
        }
        _ => array.clone(),
    })
}

impl Outcome {
    /// Returns the body of a response in JSON.
    pub fn encode_json(&self) -> Result<Bytes> {
        let response = match self {
            Self::Done(command) | Self::Change(command, _) => {
                SqlResponse { command: (*command).to_owned(), ..SqlResponse::default() }
            }
            Self::Rows(Rows { schema, batches, read, .. }) => {
                let describe = |field: &FieldRef| SqlColumn {
                    name: field.name().clone(),
                    type_name: field.data_type().to_string(),
                };
                let mut rows = Vec::new();
                batches
                    .iter()
                    .try_for_each(|batch| append_rows(batch, &mut rows))
                    .map_err(|error| convert_error(error.into()))?;
                SqlResponse {
                    command: "SELECT".to_owned(),
                    columns: schema.fields().iter().map(describe).collect(),
                    rows,
                    read: read.clone(),
                }
            }
        };
        Ok(serde_json::to_vec(&response).expect("a response serializes").into())
    }

    /// Returns an Arrow stream, which has no columns unless the statement is a query.
    pub fn encode_arrow(&self) -> Result<Bytes> {
        let Self::Rows(rows) = self else { return encode_stream(&Schema::empty(), &[]).map_err(convert_error) };
        let read_json = rows.read.iter().map(|read| serde_json::to_string(read).expect("a report serializes"));
        let metadata = read_json.map(|json| (READ_METADATA_KEY.to_owned(), json));
        encode_stream(&Schema::clone(&rows.schema).with_metadata(metadata.collect()), &rows.batches)
            .map_err(convert_error)
    }
}

fn append_rows(batch: &RecordBatch, rows: &mut Vec<Box<RawValue>>) -> Result<(), ArrowError> {
    let options = EncoderOptions::default().with_explicit_nulls(true).with_encoder_factory(Arc::new(DecimalEncoding));
    let encoders = batch
        .schema_ref()
        .fields()
        .iter()
        .zip(batch.columns())
        .map(|(field, array)| make_encoder(field, array, &options));
    let mut encoders = encoders.collect::<Result<Vec<_>, _>>()?;
    for row in 0..batch.num_rows() {
        let mut json = vec![b'['];
        for (index, encoder) in encoders.iter_mut().enumerate() {
            json.extend((index > 0).then_some(b','));
            if encoder.is_null(row) { json.extend(b"null") } else { encoder.encode(row, &mut json) }
        }
        json.push(b']');
        rows.push(serde_json::from_slice(&json).map_err(|error| ArrowError::JsonError(error.to_string()))?);
    }
    Ok(())
}

#[derive(Debug)]
struct DecimalEncoding;

impl EncoderFactory for DecimalEncoding {
    fn make_default_encoder<'a>(
        &self,
        _: &'a FieldRef,
        array: &'a dyn Array,
        _: &'a EncoderOptions,
    ) -> Result<Option<NullableEncoder<'a>>, ArrowError> {
        Ok(array
            .data_type()
            .is_decimal()
            .then(|| NullableEncoder::new(Box::new(DecimalEncoder(array)), array.nulls().cloned())))
    }
}

struct DecimalEncoder<'a>(&'a dyn Array);

impl Encoder for DecimalEncoder<'_> {
    fn encode(&mut self, row: usize, json: &mut Vec<u8>) {
        json.extend(format_decimal(self.0, row).expect("only values are encoded").bytes());
    }
}
