//! Request bodies: read whole, and therefore bounded in every dimension that compression can inflate.

use std::io::{self, Read};

use bytes::Bytes;
use userseq_model::{EventBatch, ParseOptions, Schema};
use xxhash_rust::xxh3::xxh3_128;

use crate::arrow::{ParquetFile, count_decompressed_ipc_bytes};
use crate::grouping::{count_batch_bytes, count_text_bytes};
use crate::limits::{MAX_BODY_BYTES, MAX_BODY_CELL_COUNT};
use crate::names::Reserved;
use crate::source::{Content, Source};
use crate::{BodyBudget, BodyReservation, Error, Format, Input, ReadOptions, Result, infer_schema_with_notes};

pub(crate) const BODY_NAME: &str = "request body";
/// The bytes that are decompressed before they are reserved.
const STEP_BYTES: u64 = 1 << 20;
/// The batches, and the slice that is encoded from them.
const BATCH_COPY_COUNT: usize = 2;
/// The memory that numbering identical rows, and later sorting them by user, takes for each row.
const WORKING_ROW_BYTES: usize = 64;

/// The events of a request body.
#[derive(Debug)]
pub struct Body {
    /// The events, in order.
    pub batches: Vec<EventBatch>,
    /// See [`Units::has_occurrence_column`](crate::Units::has_occurrence_column).
    pub has_occurrence_column: bool,
    /// See [`Units::has_provisional_column`](crate::Units::has_provisional_column).
    pub has_provisional_column: bool,
    /// A `string` property whose text the client has parsed as another type, so that its spelling is lost.
    pub retyped_property: Option<String>,
    /// The notes of [`infer_schema_with_notes`], if the rows of a table were read without a schema.
    pub notes: Vec<String>,
    /// The memory of the events until they are stored.
    pub reservation: BodyReservation,
    /// The decompressed bytes, which `reservation` covers.
    bytes: Bytes,
}

impl Body {
    /// Returns a hash of the decompressed bytes. Unlike the events, it depends on no schema.
    pub fn hash_bytes(&self) -> u128 {
        xxh3_128(&self.bytes)
    }
}

/// Like [`BodyBudget::read_body`], without a budget.
pub fn read_body(bytes: Bytes, format: Format, schema: &Schema) -> Result<Body> {
    BodyBudget::new(u64::MAX).read_body(bytes, format, schema)
}

impl BodyBudget {
    /// Decompresses, decodes and validates a whole request body, within the body [`limits`](crate::limits).
    pub fn read_body(&self, bytes: Bytes, format: Format, schema: &Schema) -> Result<Body> {
        self.read_body_with_options(bytes, format, schema, ParseOptions::default())
    }

    /// Like [`Self::read_body`], with options that override the settings of `schema`.
    pub fn read_body_with_options(
        &self,
        bytes: Bytes,
        format: Format,
        schema: &Schema,
        parsing: ParseOptions,
    ) -> Result<Body> {
        let options = ReadOptions { parsing, ..ReadOptions::default() };
        let mut reservation = self.create_reservation();
        let bytes = decompress_body(bytes, &mut reservation)?;
        let input = open_body(bytes.clone(), Some(format), &options.adapt_to_schema(schema), &mut reservation)?;
        read_input(&input, bytes, schema, reservation)
    }

    /// Returns the schema that the columns of a request body imply, with the names of a dataset that has `schema`.
    pub fn infer_body_schema(
        &self,
        bytes: Bytes,
        format: Format,
        schema: &Schema,
        parsing: ParseOptions,
    ) -> Result<Schema> {
        let (mut reservation, options) = (self.create_reservation(), ReadOptions { parsing, ..ReadOptions::default() });
        let input = open_body(bytes, Some(format), &options.adapt_to_schema(schema), &mut reservation)?;
        Ok(infer_schema_with_notes(&[input], schema)?.0)
    }

    /// Returns [`Input::collect_type_evidence`] and [`Input::encode_survey`] of a request body.
    pub fn collect_statistics(
        &self,
        bytes: Bytes,
        format: Format,
        options: &ReadOptions,
    ) -> Result<(String, serde_json::Value)> {
        let mut reservation = self.create_reservation();
        let input = open_body(bytes, Some(format), options, &mut reservation)?;
        Ok((input.collect_type_evidence()?, input.encode_survey()?))
    }

    /// Like [`Self::read_body`], for the rows of a table, with `options` from [`ReadOptions::adapt_to_table`]. Returns
    /// them with `schema`, or else with the inferred one. Without a `format`, the content decides.
    pub fn read_table_body(
        &self,
        bytes: Bytes,
        format: Option<Format>,
        options: &ReadOptions,
        schema: Option<&Schema>,
    ) -> Result<(Schema, Body)> {
        let mut reservation = self.create_reservation();
        let bytes = decompress_body(bytes, &mut reservation)?;
        let input = open_body(bytes.clone(), format, options, &mut reservation)?;
        let (schema, notes) = match schema {
            Some(schema) => (schema.clone(), Vec::new()),
            None => infer_schema_with_notes(std::slice::from_ref(&input), &Schema::default())?,
        };
        read_input(&input, bytes, &schema, reservation).map(|body| (schema, Body { notes, ..body }))
    }
}

fn open_body(
    bytes: Bytes,
    format: Option<Format>,
    options: &ReadOptions,
    reservation: &mut BodyReservation,
) -> Result<Input> {
    let bytes = decompress_body(bytes, reservation)?;
    let decoded_bytes = count_decoded_bytes(&bytes);
    check_byte_count(decoded_bytes)?;
    reservation.grow(decoded_bytes - bytes.len() as u64)?;
    let mut input = Input::from_bytes(BODY_NAME, bytes, format, options)?;
    input.is_body = true;
    Ok(input)
}

fn read_input(input: &Input, bytes: Bytes, schema: &Schema, mut reservation: BodyReservation) -> Result<Body> {
    let mut units = input.read_units(schema)?;
    let (mut batches, mut cell_count, mut text_byte_count) = (Vec::new(), 0, 0);
    for unit in &mut units {
        for batch in unit?.read_batches() {
            let batch = batch?;
            cell_count += (batch.len() * (batch.properties.len() + Reserved::ALL.len())) as u64;
            check_limit(cell_count, MAX_BODY_CELL_COUNT, "values")?;
            text_byte_count += count_text_bytes(&batch) as u64;
            check_byte_count(text_byte_count)?;
            reservation
                .grow((BATCH_COPY_COUNT * count_batch_bytes(&batch) + batch.len() * WORKING_ROW_BYTES) as u64)?;
            batches.push(batch);
        }
    }
    let file_columns = units.list_bound_properties();
    batches.iter_mut().for_each(|batch| batch.file_columns = file_columns.clone());
    let (has_occurrence_column, has_provisional_column) =
        (units.has_occurrence_column(), units.has_provisional_column());
    let retyped_property = units.get_retyped_property().map(str::to_owned);
    Ok(Body {
        batches,
        has_occurrence_column,
        has_provisional_column,
        retyped_property,
        notes: Vec::new(),
        reservation,
        bytes,
    })
}

/// Removes one layer of gzip or zstd. A second layer is refused, since its size would go unchecked.
fn decompress_body(bytes: Bytes, reservation: &mut BodyReservation) -> Result<Bytes> {
    let describe = |cause| Error::from_read(BODY_NAME, cause);
    let open = |bytes: &Bytes| Source::Memory(bytes.clone()).open().and_then(Content::open).map_err(describe);
    let content = open(&bytes)?;
    if !content.is_compressed {
        return Ok(bytes);
    }
    let (mut reader, mut buffer) = (content.reader.take(MAX_BODY_BYTES + 1), Vec::new());
    while let byte_count @ 1.. = io::copy(&mut reader.by_ref().take(STEP_BYTES), &mut buffer).map_err(describe)? {
        reservation.grow(byte_count)?;
    }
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
