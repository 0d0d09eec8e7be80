//! Reads the row groups of a Parquet file, keeping dictionary-encoded strings as dictionaries.

use std::slice;
use std::sync::Arc;

use arrow_array::RecordBatch;
use arrow_schema::{DataType, Field, FieldRef, Schema, SchemaRef, TimeUnit};
use parquet::arrow::arrow_reader::{
    ArrowReaderMetadata, ArrowReaderOptions, ParquetRecordBatchReader, ParquetRecordBatchReaderBuilder,
};
use parquet::errors::ParquetError;
use parquet::file::metadata::{ColumnChunkMetaData, ParquetMetaData, RowGroupMetaData};
use parquet::file::reader::ChunkReader;

use super::flatten::{flatten_batch, flatten_schema};
use super::page_limit::{check_pages, count_page_bytes};
use super::panic_guard::run_decoder;
use super::{INT96_ZONE, get_dictionary_type};
use crate::limits::MAX_BODY_BYTES;
use crate::source::Source;
use crate::{Error, Result};

const MAGIC: &[u8] = b"PAR1";
/// The bytes between two concatenated files, up to which their magic numbers alone prove the concatenation.
const MAX_SEPARATOR_BYTES: usize = 16 << 10;
/// The key of the metadata that Spark writes. Its INT96 timestamps are instants.
const SPARK_KEY: &str = "org.apache.spark.sql.parquet.row.metadata";

/// A Parquet file whose footer has been read. Clones share it.
#[derive(Clone)]
pub(crate) struct ParquetFile {
    input: Arc<str>,
    source: Source,
    metadata: ArrowReaderMetadata,
}

impl ParquetFile {
    pub(crate) fn open(input: &str, source: Source) -> Result<Self> {
        let metadata = run_decoder(|| match &source {
            Source::File(file) => read_footer(&file.open()?),
            Source::Memory(bytes) => read_footer(bytes),
        });
        let metadata = metadata.map_err(|cause| match source.ends_with(MAGIC) {
            Ok(true) => Error::from_input(input, format!("cannot read the Parquet footer: {cause}")),
            Ok(false) => {
                Error::from_input(input, format!("not a complete Parquet file; it may be truncated ({cause})"))
            }
            Err(cause) => Error::from_read(input, cause),
        })?;
        check_single_file(&source, metadata.metadata()).map_err(|cause| Error::from_read(input, cause))?;
        Ok(Self { input: input.into(), source, metadata })
    }

    pub(crate) fn schema(&self) -> SchemaRef {
        flatten_schema(self.metadata.schema().clone())
    }

    pub(crate) fn row_groups(&self) -> &[RowGroupMetaData] {
        self.metadata.metadata().row_groups()
    }

    /// Returns the size that the footer declares or, if the file is in memory and that is more, its page headers.
    pub(crate) fn count_decompressed_bytes(&self) -> u64 {
        let count_group_bytes = |group| match &self.source {
            // Reading the row group reports a failure.
            Source::Memory(bytes) => {
                run_decoder(|| count_page_bytes(bytes, group, get_max_page_bytes(group))).unwrap_or(0)
            }
            Source::File(_) => 0,
        };
        let byte_counts = self.row_groups().iter().map(|group| count_footer_bytes(group).max(count_group_bytes(group)));
        byte_counts.fold(0, u64::saturating_add)
    }

    /// Returns whether the statistics show that `column` is null in every row.
    pub(crate) fn is_column_empty(&self, column: &str) -> bool {
        self.row_groups().iter().all(|group| {
            let chunk = group.columns().iter().find(|chunk| chunk.column_path().string() == column);
            let null_count = chunk.and_then(|chunk| chunk.statistics()?.null_count_opt());
            null_count.unwrap_or(0) == group.num_rows() as u64
        })
    }

    /// Returns the rows of one row group, in batches of `batch_row_count`.
    pub(crate) fn read_row_group(
        &self,
        index: usize,
        batch_row_count: usize,
    ) -> Box<dyn Iterator<Item = Result<RecordBatch>> + Send> {
        let reader = run_decoder(|| match &self.source {
            Source::File(file) => self.build_reader(file.open()?, index, batch_row_count),
            Source::Memory(bytes) => {
                let group = &self.row_groups()[index];
                check_pages(bytes, group, get_max_page_bytes(group))?;
                self.build_reader(bytes.clone(), index, batch_row_count)
            }
        });
        let (input, source) = (self.input.clone(), self.source.clone());
        let check_version = move || source.check_version().map_err(|cause| Error::from_read(&input, cause));
        let (input, check_first) = (self.input.clone(), check_version.clone());
        let describe = move |cause: String| {
            let message = format!("Parquet row group {index} is corrupt: {cause}");
            check_first().err().unwrap_or_else(|| Error::from_input(&input, message))
        };
        let mut reader = match reader {
            Ok(reader) => reader,
            Err(cause) => return Box::new(std::iter::once(Err(describe(cause)))),
        };
        let mut unread_row_count = self.row_groups()[index].num_rows();
        Box::new(std::iter::from_fn(move || match run_decoder(|| reader.next().transpose()).transpose() {
            Some(Ok(batch)) if batch.num_rows() as i64 <= unread_row_count => {
                unread_row_count -= batch.num_rows() as i64;
                Some(Ok(flatten_batch(batch)))
            }
            Some(Err(cause)) => Some(Err(describe(cause))),
            None if unread_row_count == 0 => check_version().err().map(Err),
            _ => Some(Err(describe("its row count differs from the footer's".to_owned()))),
        }))
    }

    fn build_reader(
        &self,
        reader: impl ChunkReader + 'static,
        index: usize,
        batch_row_count: usize,
    ) -> Result<ParquetRecordBatchReader, ParquetError> {
        ParquetRecordBatchReaderBuilder::new_with_metadata(reader, self.metadata.clone())
            .with_row_groups(vec![index])
            .with_batch_size(batch_row_count)
            .build()
    }
}

/// Fails if another file ends between the footer and all that it refers to. No value lies there.
fn check_single_file(source: &Source, metadata: &ParquetMetaData) -> std::io::Result<()> {
    let list_ranges = |chunk: &ColumnChunkMetaData| {
        [
            (chunk.dictionary_page_offset().or(Some(chunk.data_page_offset())), Some(chunk.compressed_size())),
            (chunk.column_index_offset(), chunk.column_index_length().map(i64::from)),
        ]
    };
    let ranges = metadata.row_groups().iter().flat_map(RowGroupMetaData::columns).flat_map(list_ranges);
    let end = ranges.filter_map(|(offset, length)| offset?.checked_add(length?)).max().unwrap_or(0);
    let trailer = source.read_suffix(size_of::<u32>() + MAGIC.len())?;
    let footer_length = trailer.first_chunk().map_or(0, |length| u32::from_le_bytes(*length)) as usize + trailer.len();
    // A magic number may also be in a Bloom filter, or in the statistics that old writers put after a column. In those,
    // no zero precedes it, as the last byte of the length of a footer below 16 MiB does.
    let is_boundary = |offset: u64, before: &[u8], after: &[u8]| {
        let separator_length = memchr::memmem::find(&after[..after.len().min(MAX_SEPARATOR_BYTES)], MAGIC);
        Ok(separator_length.is_some_and(|length| before.ends_with(&[0]) || after[..length].trim_ascii().is_empty())
            || has_footer_before(source, offset)?)
    };
    let footer_start = source.get_byte_count().saturating_sub(footer_length as u64);
    source.check_single_file(end.unsigned_abs()..footer_start, MAGIC, is_boundary)
}

/// Returns whether a footer and its length precede `magic_offset`. It reads only the ends of the footer, so that the
/// time for each magic number is constant.
fn has_footer_before(source: &Source, magic_offset: u64) -> std::io::Result<bool> {
    let footer_end = magic_offset.saturating_sub(size_of::<u32>() as u64);
    // In Thrift's compact protocol, a struct ends with a zero.
    let suffix = source.read_range(footer_end.saturating_sub(1)..magic_offset)?;
    let [0, length @ ..] = &suffix[..] else { return Ok(false) };
    let footer_length = length.try_into().map_or(0, u32::from_le_bytes);
    let Some(footer_start) = footer_end.checked_sub(footer_length.into()) else { return Ok(false) };
    // Its first fields are the version, an integer of 1 or 2, and the schema, a list.
    let prefix = source.read_range(footer_start..footer_end.min(footer_start + 3))?;
    Ok(matches!(prefix[..], [0x15 | 0x16, 2 | 4, 0x19]))
}

/// Some writers understate the size in the footer.
fn get_max_page_bytes(row_group: &RowGroupMetaData) -> u64 {
    count_footer_bytes(row_group).saturating_mul(2).max(MAX_BODY_BYTES)
}

fn count_footer_bytes(row_group: &RowGroupMetaData) -> u64 {
    row_group.columns().iter().map(|chunk| chunk.uncompressed_size().unsigned_abs()).fold(0, u64::saturating_add)
}

fn read_footer(reader: &impl ChunkReader) -> Result<ArrowReaderMetadata, ParquetError> {
    let default = ArrowReaderMetadata::load(reader, ArrowReaderOptions::new())?;
    let is_int96_utc = default.schema().metadata().contains_key(SPARK_KEY);
    let mut chunks = default.metadata().row_groups().first().map_or(&[][..], RowGroupMetaData::columns).iter();
    let choose = |field| choose_type(field, &mut chunks, is_int96_utc, false);
    let fields: Vec<FieldRef> = default.schema().fields().iter().map(choose).collect();
    let schema = Schema::new_with_metadata(fields, default.schema().metadata().clone());
    ArrowReaderMetadata::try_new(default.metadata().clone(), ArrowReaderOptions::new().with_schema(Arc::new(schema)))
}

/// Returns `field` with the type in which to read it. Each of its leaves takes the next of `chunks`. `is_repeated` tells
/// whether it lies in a list or a map.
fn choose_type(
    field: &FieldRef,
    chunks: &mut slice::Iter<'_, ColumnChunkMetaData>,
    is_int96_utc: bool,
    is_repeated: bool,
) -> FieldRef {
    let mut choose = |child, is_repeated| choose_type(child, chunks, is_int96_utc, is_repeated);
    let data_type = match field.data_type() {
        DataType::Struct(members) => DataType::Struct(members.iter().map(|it| choose(it, is_repeated)).collect()),
        DataType::Map(entries, is_sorted) => DataType::Map(choose(entries, true), *is_sorted),
        DataType::List(item) => DataType::List(choose(item, true)),
        DataType::LargeList(item) => DataType::LargeList(choose(item, true)),
        DataType::ListView(item) => DataType::ListView(choose(item, true)),
        DataType::LargeListView(item) => DataType::LargeListView(choose(item, true)),
        DataType::FixedSizeList(item, length) => DataType::FixedSizeList(choose(item, true), *length),
        leaf_type => match (leaf_type, chunks.next()) {
            // Nanoseconds would wrap around outside the years 1677 to 2262.
            (DataType::Timestamp(_, zone), Some(chunk)) if chunk.column_type() == parquet::basic::Type::INT96 => {
                let zone = zone.clone().or_else(|| is_int96_utc.then(|| INT96_ZONE.into()));
                DataType::Timestamp(TimeUnit::Microsecond, zone)
            }
            _ if is_repeated => leaf_type.clone(),
            (DataType::Dictionary(_, value_type), Some(chunk)) if value_type.is_string() => choose_string_type(chunk),
            (_, Some(chunk)) if leaf_type.is_string() => choose_string_type(chunk),
            _ => leaf_type.clone(),
        },
    };
    Field::clone(field).with_data_type(data_type).into()
}

/// Reads a string column as a dictionary only if all its pages are dictionary-encoded. The decoder would otherwise
/// build one by hashing every value, which is wasted on ids. Other strings are views of their pages.
fn choose_string_type(chunk: &ColumnChunkMetaData) -> DataType {
    use parquet::basic::Encoding::{PLAIN, PLAIN_DICTIONARY, RLE_DICTIONARY};
    let is_dictionary = chunk.encodings().any(|encoding| matches!(encoding, PLAIN_DICTIONARY | RLE_DICTIONARY))
        && chunk.page_encoding_stats_mask().is_none_or(|encodings| !encodings.is_set(PLAIN));
    if is_dictionary { get_dictionary_type() } else { DataType::Utf8View }
}
