//! Request bodies: read whole, and therefore bounded in every dimension that compression can inflate.

use bytes::Bytes;
use userseq_model::{EventBatch, PropertyType, Schema};

use crate::arrow::{ParquetFile, count_decompressed_ipc_bytes};
use crate::grouping::count_text_bytes;
use crate::limits::{MAX_BODY_BYTES, MAX_BODY_CELL_COUNT};
use crate::names::Reserved;
use crate::source::{Content, Source};
use crate::{Error, Format, Input, ReadOptions, Result, infer_schema};

const BODY_NAME: &str = "request body";

/// The events of a request body.
#[derive(Debug)]
pub struct Body {
    /// The events, in order.
    pub batches: Vec<EventBatch>,
    /// See [`Units::has_occurrence_column`](crate::Units::has_occurrence_column).
    pub has_occurrence_column: bool,
}

/// Decompresses, decodes and validates a whole request body, within the body [`limits`](crate::limits).
pub fn read_body(bytes: Bytes, format: Format, schema: &Schema) -> Result<Body> {
    read_input(&open_body(bytes, Some(format), &ReadOptions::default())?, schema)
}

/// Returns the schema that the columns of a request body imply.
pub fn infer_body_schema(bytes: Bytes, format: Format) -> Result<Schema> {
    infer_schema(&[open_body(bytes, Some(format), &ReadOptions::default())?])
}

/// Like [`read_body`], for the rows of a table whose key column is `key`. Returns them with `schema`, or else with the
/// inferred one. Without a `format`, the content decides. For `key_type`, see [`ReadOptions::table_key_type`].
pub fn read_table_body(
    bytes: Bytes,
    format: Option<Format>,
    (key, key_type): (&str, Option<PropertyType>),
    schema: Option<&Schema>,
) -> Result<(Schema, Body)> {
    let bytes = decompress_body(bytes)?;
    // No rows and no columns would replace the table.
    if schema.is_none() && bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&bytes).trim_ascii().is_empty() {
        return Err(Error::from_input(BODY_NAME, format!("the file is empty, but a table needs the column {key}")));
    }
    let options = ReadOptions { table_key: Some(key.to_owned()), table_key_type: key_type, ..ReadOptions::default() };
    let input = open_body(bytes, format, &options)?;
    let schema = schema.cloned().map_or_else(|| infer_schema(std::slice::from_ref(&input)), Ok)?;
    read_input(&input, &schema).map(|body| (schema, body))
}

fn open_body(bytes: Bytes, format: Option<Format>, options: &ReadOptions) -> Result<Input> {
    let bytes = decompress_body(bytes)?;
    check_byte_count(count_decoded_bytes(&bytes))?;
    Input::from_bytes(BODY_NAME, bytes, format, options)
}

fn read_input(input: &Input, schema: &Schema) -> Result<Body> {
    let mut units = input.read_units(schema)?;
    let (mut batches, mut cell_count, mut text_byte_count) = (Vec::new(), 0, 0);
    for unit in &mut units {
        for batch in unit?.read_batches() {
            let batch = batch?;
            cell_count += (batch.len() * (batch.properties.len() + Reserved::ALL.len())) as u64;
            check_limit(cell_count, MAX_BODY_CELL_COUNT, "values")?;
            text_byte_count += count_text_bytes(&batch) as u64;
            check_byte_count(text_byte_count)?;
            batches.push(batch);
        }
    }
    Ok(Body { batches, has_occurrence_column: units.has_occurrence_column() })
}

/// Removes one layer of gzip or zstd. A second layer is refused, since its size would go unchecked.
fn decompress_body(bytes: Bytes) -> Result<Bytes> {
    let describe = |cause| Error::from_read(BODY_NAME, cause);
    let open = |bytes: &Bytes| Source::Memory(bytes.clone()).open().and_then(Content::open).map_err(describe);
    let content = open(&bytes)?;
    if !content.is_compressed {
        return Ok(bytes);
    }
    let mut buffer = Vec::new();
    std::io::copy(&mut std::io::Read::take(content.reader, MAX_BODY_BYTES + 1), &mut buffer).map_err(describe)?;
    let bytes = Bytes::from(buffer);
    if open(&bytes)?.is_compressed { Err(Error::from_input(BODY_NAME, "compressed twice")) } else { Ok(bytes) }
}

/// Returns the size of `bytes` once the format's own compression is removed, as far as its headers tell.
fn count_decoded_bytes(bytes: &Bytes) -> u64 {
    let decoded_byte_count = match Format::from_magic(bytes) {
        Some(Format::Parquet) => ParquetFile::open(BODY_NAME, Source::Memory(bytes.clone()))
            .map_or(0, |file| file.count_decompressed_bytes()),
        Some(Format::Arrow) => count_decompressed_ipc_bytes(bytes),
        _ => 0,
    };
    decoded_byte_count.max(bytes.len() as u64)
}

fn check_byte_count(byte_count: u64) -> Result<()> {
    check_limit(byte_count, MAX_BODY_BYTES, "bytes after decompression")
}

fn check_limit(count: u64, max_count: u64, unit: &str) -> Result<()> {
    if count <= max_count {
        return Ok(());
    }
    let message = format!("exceeds the limit of {max_count} {unit}; send smaller batches");
    Err(Error::TooLarge { input: BODY_NAME.to_owned(), message })
}
