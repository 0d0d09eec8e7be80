//! Encodes rows in the types of PostgreSQL.

use std::sync::Arc;

use arrow_pg::datatypes::into_pg_type;
use arrow_pg::encoder::encode_value;
use futures::stream;
use pgwire::api::Type;
use pgwire::api::portal::Format;
use pgwire::api::results::{DataRowEncoder, FieldFormat, FieldInfo, QueryResponse};
use pgwire::error::{PgWireError, PgWireResult};
use pgwire::messages::data::DataRow;
use rust_decimal::Decimal;
use userseq_sql::arrow::array::RecordBatch;
use userseq_sql::arrow::datatypes::{DataType, Schema};
use userseq_sql::{Rows, format_decimal};

use crate::errors::run_conversion;

pub(crate) fn describe_columns(schema: &Schema, format: &Format) -> PgWireResult<Vec<FieldInfo>> {
    let describe_column = |index: usize| {
        let column_type = match schema.field(index).data_type() {
            DataType::Null => Type::TEXT,
            data_type if data_type.is_decimal() => Type::NUMERIC,
            data_type => into_pg_type(data_type)?,
        };
        let format = match format {
            Format::Individual(codes) if index >= codes.len() => FieldFormat::Text,
            _ => format.format_for(index),
        };
        Ok(FieldInfo::new(schema.field(index).name().clone(), None, None, column_type, format))
    };
    (0..schema.fields().len()).map(describe_column).collect()
}

pub(crate) fn encode_rows(rows: Rows, format: &Format) -> PgWireResult<QueryResponse> {
    let fields = Arc::new(describe_columns(&rows.schema, format)?);
    let row_counts = Vec::from_iter(rows.batches.iter().map(RecordBatch::num_rows));
    let positions =
        row_counts.into_iter().enumerate().flat_map(|(index, count)| (0..count).map(move |row| (index, row)));
    // The whole of `rows` moves into the stream, with the reservation of its memory.
    let (mut encoder, row_fields, rows) = (DataRowEncoder::new(fields.clone()), fields.clone(), Arc::new(rows));
    let encoded_rows = positions
        .map(move |(index, row)| run_conversion(|| encode_row(&mut encoder, &row_fields, &rows.batches[index], row)));
    Ok(QueryResponse::new(fields, stream::iter(encoded_rows)))
}

fn encode_row(
    encoder: &mut DataRowEncoder,
    fields: &[FieldInfo],
    batch: &RecordBatch,
    row: usize,
) -> PgWireResult<DataRow> {
    for ((array, field), arrow_field) in batch.columns().iter().zip(fields).zip(batch.schema_ref().fields()) {
        match (array.data_type().is_decimal(), field.format()) {
            (false, _) => encode_value(encoder, array, row, arrow_field, field)?,
            (true, FieldFormat::Text) => encoder.encode_field(&format_decimal(array, row))?,
            (true, FieldFormat::Binary) => {
                let decimal = format_decimal(array, row).map(|text| Decimal::from_str_exact(&text)).transpose();
                encoder.encode_field(&decimal.map_err(|error| PgWireError::ApiError(error.into()))?)?;
            }
        }
    }
    Ok(encoder.take_row())
}
