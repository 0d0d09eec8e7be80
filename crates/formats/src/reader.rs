//! An input of any format whose header has been read, and its division into blocks of rows.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use arrow_array::{ArrayRef, RecordBatch};
use arrow_schema::{Field, SchemaRef};

use crate::arrow::{EVENT_ORDER_KEY, FILE_MAGIC, IpcReader, ParquetFile, get_header, has_entries};
use crate::names::ColumnNames;
use crate::source::{self, Content, Source};
use crate::text::{Chunk, Syntax, TextReader};
use crate::{Error, Format, ReadOptions, Result};

/// The most rows of a batch decoded from Parquet or Arrow: enough to make copying its dictionaries cheap.
const MAX_BATCH_ROW_COUNT: usize = 64 << 10;
/// The most rows times columns of any batch.
pub(crate) const MAX_BATCH_CELL_COUNT: usize = 4 << 20;

/// Consecutive rows that can be decoded independently of the others.
pub(crate) enum Block {
    Text {
        syntax: Arc<Syntax>,
        chunk: Chunk,
    },
    /// `batches` is lazy. `first_row` numbers the first row in its input, from 1.
    Arrow {
        batches: Box<dyn Iterator<Item = Result<RecordBatch>> + Send>,
        first_row: u64,
    },
}

/// The blocks of an input in order, each with the bytes of the input that it accounts for.
pub(crate) type Blocks = Box<dyn Iterator<Item = Result<(Block, u64)>> + Send>;

/// The columns of an input.
pub(crate) enum Layout {
    Text(Arc<Syntax>),
    Arrow(SchemaRef),
}

impl Layout {
    pub(crate) fn get_header(&self) -> Vec<String> {
        match self {
            Self::Text(syntax) => syntax.header().to_vec(),
            Self::Arrow(schema) => get_header(schema),
        }
    }

    /// Returns whether every row has just the header's columns, which is not so in NDJSON, nor with a map.
    pub(crate) fn is_fixed(&self, names: &ColumnNames) -> bool {
        match self {
            Self::Text(syntax) => syntax.delimiter().is_some(),
            Self::Arrow(schema) => !schema.fields().iter().any(|field| has_entries(field, names)),
        }
    }

    /// Returns the columns that every row has. The name of a map is empty, since only its entries are read.
    pub(crate) fn list_fixed_columns(&self, names: &ColumnNames) -> Vec<String> {
        match self {
            Self::Text(syntax) => syntax.delimiter().map(|_| self.get_header()).unwrap_or_default(),
            Self::Arrow(schema) => {
                let get_name =
                    |field: &Field| if has_entries(field, names) { String::new() } else { field.name().clone() };
                schema.fields().iter().map(|field| get_name(field)).collect()
            }
        }
    }

    /// Returns whether this crate wrote the input.
    pub(crate) fn is_export(&self) -> bool {
        matches!(self, Self::Arrow(schema) if schema.metadata().contains_key(EVENT_ORDER_KEY))
    }

    /// Returns the naming rules. In an export, a name such as `eventId` is that of a property.
    pub(crate) fn create_names(&self, options: &ReadOptions) -> ColumnNames {
        let header = self.get_header();
        let properties = header.iter().filter(|_| self.is_export() || self.has_export_header());
        ColumnNames::new(&header, &options.clone().add_shadowing_properties(properties))
    }

    /// Parses the JSON that the metadata of Parquet or Arrow has under `key`.
    pub(crate) fn parse_metadata<T: serde::de::DeserializeOwned>(&self, input: &str, key: &str) -> Result<Option<T>> {
        let Self::Arrow(schema) = self else { return Ok(None) };
        let describe = |cause| Error::from_input(input, format!("invalid metadata {key}: {cause}"));
        schema.metadata().get(key).map(|json| serde_json::from_str(json).map_err(describe)).transpose()
    }

    /// Returns whether the input is text without a header or a row.
    pub(crate) fn is_blank(&self) -> bool {
        matches!(self, Self::Text(syntax) if matches!(**syntax, Syntax::Ndjson { is_blank: true, .. }))
    }

    /// Returns whether the input is CSV from a writer that quotes text, as R does.
    pub(crate) fn has_quoted_header(&self) -> bool {
        matches!(self, Self::Text(syntax) if matches!(**syntax, Syntax::Csv { dialect, .. } if dialect.has_quoted_header))
    }

    /// Returns whether the input is CSV whose header has the mark of an export.
    pub(crate) fn has_export_header(&self) -> bool {
        matches!(self, Self::Text(syntax) if matches!(**syntax, Syntax::Csv { dialect, .. } if dialect.is_export))
    }

    /// Returns the delimiter, if the input is CSV.
    pub(crate) fn get_delimiter(&self) -> Option<u8> {
        if let Self::Text(syntax) = self { syntax.delimiter() } else { None }
    }
}

/// What is known about an input before it is opened.
#[derive(Clone)]
pub(crate) struct Descriptor {
    pub name: String,
    /// The format that a file extension or a content type gives; the first bytes decide otherwise.
    pub format: Option<Format>,
    pub options: ReadOptions,
    /// The bytes of text to gather into one block.
    pub min_chunk_bytes: usize,
}

pub(crate) struct BlockReader {
    pub layout: Layout,
    pub blocks: Blocks,
    parquet_file: Option<ParquetFile>,
}

impl BlockReader {
    pub(crate) fn open_source(descriptor: &Descriptor, source: &Source) -> Result<Self> {
        let reader = source.open().map_err(|cause| Error::from_read(&descriptor.name, cause))?;
        Self::open(descriptor, reader, Some(source))
    }

    /// `source` holds the bytes of `reader`, if they can be read again.
    pub(crate) fn open(descriptor: &Descriptor, reader: source::Reader, source: Option<&Source>) -> Result<Self> {
        let name = &descriptor.name;
        let content = Content::open(reader).map_err(|cause| Error::from_read(name, cause))?;
        let (position, mut reported_byte_count) = (content.position.clone(), 0);
        let add_byte_count = move |block: Result<Block>| {
            let start = std::mem::replace(&mut reported_byte_count, position.load(Ordering::Relaxed));
            Ok((block?, reported_byte_count - start))
        };
        match detect_format(descriptor, &content.magic)? {
            Some(Format::Parquet) => Self::open_parquet(descriptor, content, source),
            Some(Format::Arrow) => {
                let reader = if content.magic.starts_with(FILE_MAGIC) {
                    let position = content.position.clone();
                    let (source, byte_count) =
                        content.into_source(source).map_err(|cause| Error::from_read(name, cause))?;
                    position.store(byte_count, Ordering::Relaxed);
                    IpcReader::open_file(name, &source)?
                } else {
                    IpcReader::open_stream(name, content.reader)?
                };
                let layout = Layout::Arrow(reader.schema.clone());
                Ok(Self {
                    layout,
                    blocks: Box::new(split_record_batches(reader).map(add_byte_count)),
                    parquet_file: None,
                })
            }
            text_format => {
                let reader = TextReader::open(name, content.reader, text_format, &descriptor.options)?;
                let syntax = Arc::new(reader.syntax.clone());
                let layout = Layout::Text(syntax.clone());
                let chunks = reader.into_chunks(descriptor, source);
                let blocks = chunks.map(move |chunk| Ok(Block::Text { syntax: syntax.clone(), chunk: chunk? }));
                Ok(Self { layout, blocks: Box::new(blocks.map(add_byte_count)), parquet_file: None })
            }
        }
    }

    fn open_parquet(descriptor: &Descriptor, content: Content, source: Option<&Source>) -> Result<Self> {
        let name = &descriptor.name;
        let (source, byte_count) = content.into_source(source).map_err(|cause| Error::from_read(name, cause))?;
        let file = ParquetFile::open(name, source)?;
        let (layout, batch_row_count) = (Layout::Arrow(file.schema()), get_batch_row_count(&file.schema()));
        let parquet_file = Some(file.clone());
        let (group_count, mut next_row) = (file.row_groups().len() as u64, 1_u64);
        let blocks = (0..group_count).map(move |index| {
            let first_row = next_row;
            next_row = next_row.saturating_add_signed(file.row_groups()[index as usize].num_rows());
            let block = Block::Arrow { batches: file.read_row_group(index as usize, batch_row_count), first_row };
            Ok((block, byte_count / group_count + u64::from(index < byte_count % group_count)))
        });
        Ok(Self { layout, blocks: Box::new(blocks), parquet_file })
    }

    /// Returns the columns of a Parquet or Arrow input that are null in every row.
    pub(crate) fn list_empty_columns(mut self) -> Result<Vec<String>> {
        let mut columns = self.layout.get_header();
        if let Some(file) = &self.parquet_file {
            columns.retain(|column| file.is_column_empty(column));
            return Ok(columns);
        }
        while !columns.is_empty()
            && let Some((Block::Arrow { batches, .. }, _)) = self.blocks.next().transpose()?
        {
            for batch in batches {
                let batch = batch?;
                let is_empty = |array: &ArrayRef| array.logical_null_count() == array.len();
                columns.retain(|column| batch.column_by_name(column).is_some_and(is_empty));
            }
        }
        Ok(columns)
    }
}

/// Returns the format, or `None` for a text whose first line must decide.
fn detect_format(descriptor: &Descriptor, magic: &[u8]) -> Result<Option<Format>> {
    let unsupported = |kind| {
        Err(Error::from_input(
            &descriptor.name,
            format!("{kind}; expected Parquet, Arrow, CSV or NDJSON, plain or with gzip or zstd"),
        ))
    };
    match magic {
        [b'P', b'K', 3, 4, ..] | [0xd0, 0xcf, 0x11, 0xe0, ..] => unsupported("this is a workbook or a ZIP archive"),
        [b'B', b'Z', b'h', b'1'..=b'9', b'1', ..] | [0xfd, b'7', b'z', b'X', b'Z', ..] => {
            unsupported("this is a bzip2 or xz file")
        }
        _ => Ok(Format::from_magic(magic).or(descriptor.format)),
    }
}

fn get_batch_row_count(schema: &arrow_schema::Schema) -> usize {
    (MAX_BATCH_CELL_COUNT / schema.fields().len().max(1)).clamp(1, MAX_BATCH_ROW_COUNT)
}

/// Makes one block of each record batch, however large its writer made it, and slices that into bounded batches.
fn split_record_batches(reader: IpcReader) -> impl Iterator<Item = Result<Block>> {
    let (batch_row_count, mut next_row) = (get_batch_row_count(&reader.schema), 1_u64);
    reader.map(move |batch| {
        let (batch, first_row) = (batch?, next_row);
        next_row = next_row.saturating_add(batch.num_rows() as u64);
        let starts = (0..batch.num_rows()).step_by(batch_row_count);
        let batches = starts.map(move |start| Ok(batch.slice(start, batch_row_count.min(batch.num_rows() - start))));
        Ok(Block::Arrow { batches: Box::new(batches), first_row })
    })
}
