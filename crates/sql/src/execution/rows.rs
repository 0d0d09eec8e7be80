//! Holds, encodes and scans the rows that pass between stages and nodes.

use std::sync::Arc;

use bytes::Bytes;
use datafusion::arrow::array::{ArrayRef, AsArray, RecordBatch, RecordBatchOptions, UInt32Array};
use datafusion::arrow::compute::{cast_with_options, take};
use datafusion::arrow::datatypes::{Field, Schema, SchemaRef};
use datafusion::arrow::ipc::reader::StreamReader;
use datafusion::arrow::ipc::writer::StreamWriter;
use datafusion::common::format::DEFAULT_CAST_OPTIONS;
use datafusion::common::utils::memory::get_record_batch_memory_size;
use datafusion::datasource::memory::MemorySourceConfig;
use datafusion::physical_plan::ExecutionPlan;

use crate::error::Result;

pub(crate) fn count_bytes(batches: &[RecordBatch]) -> usize {
    batches.iter().map(|batch| size_of::<RecordBatch>() + get_record_batch_memory_size(batch)).sum()
}

/// Returns nullable columns with the types of `schema`, named by their indexes.
pub(crate) fn create_positional_schema(schema: &Schema) -> SchemaRef {
    let fields = schema.fields().iter().enumerate();
    Schema::new(Vec::from_iter(
        fields.map(|(index, field)| Field::new(index.to_string(), field.data_type().clone(), true)),
    ))
    .into()
}

pub(crate) fn create_nullable_schema(schema: &Schema) -> SchemaRef {
    Schema::new(Vec::from_iter(schema.fields().iter().map(|field| Field::clone(field).with_nullable(true)))).into()
}

/// Returns the columns of `batch` under the names and types of `schema`.
pub(crate) fn cast_batch(batch: &RecordBatch, schema: &SchemaRef) -> Result<RecordBatch> {
    let arrays = batch
        .columns()
        .iter()
        .zip(schema.fields())
        .map(|(array, field)| cast_with_options(array, field.data_type(), &DEFAULT_CAST_OPTIONS));
    let options = RecordBatchOptions::new().with_row_count(Some(batch.num_rows()));
    Ok(RecordBatch::try_new_with_options(schema.clone(), arrays.collect::<Result<_, _>>()?, &options)?)
}

/// Copies `batch`, which may be a small part of large buffers, into buffers of its own.
pub(crate) fn compact_batch(batch: &RecordBatch) -> Result<RecordBatch> {
    let rows = UInt32Array::from_iter_values(0..batch.num_rows() as u32);
    let compact = |array: &ArrayRef| match array.as_string_view_opt() {
        Some(strings) => Ok(Arc::new(strings.gc()) as _),
        None => take(array, &rows, None),
    };
    let arrays = batch.columns().iter().map(compact).collect::<Result<_, _>>()?;
    let options = RecordBatchOptions::new().with_row_count(Some(batch.num_rows()));
    Ok(RecordBatch::try_new_with_options(create_positional_schema(batch.schema_ref()), arrays, &options)?)
}

/// Returns a plan that yields `batches` as the columns of `schema`, all nullable.
pub(crate) fn scan_batches(schema: &Schema, batches: &[RecordBatch]) -> Result<Arc<dyn ExecutionPlan>> {
    let schema = create_nullable_schema(schema);
    let batches = batches.iter().map(|batch| cast_batch(batch, &schema)).collect::<Result<_>>()?;
    Ok(MemorySourceConfig::try_new_exec(&[batches], schema, None)?)
}

pub(crate) fn encode_batches(batches: &[RecordBatch]) -> Result<Bytes> {
    encode_stream(&batches.first().map_or_else(|| Schema::empty().into(), RecordBatch::schema), batches)
}

pub(crate) fn encode_stream(schema: &Schema, batches: &[RecordBatch]) -> Result<Bytes> {
    let mut writer = StreamWriter::try_new(Vec::new(), schema)?;
    batches.iter().try_for_each(|batch| writer.write(batch))?;
    Ok(writer.into_inner()?.into())
}

pub(crate) fn decode_batches(bytes: &[u8]) -> Result<Vec<RecordBatch>> {
    Ok(StreamReader::try_new(bytes, None)?.collect::<Result<_, _>>()?)
}
