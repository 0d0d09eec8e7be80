//! CSV and NDJSON: a sequential pass cuts the text into chunks of whole rows, and each chunk is parsed by itself.

mod chunk;
mod csv;
mod csv_header;
mod ndjson;
mod row;

pub(crate) use chunk::Chunk;
use chunk::Chunker;
use csv::Dialect;
use row::Record;

use crate::source::Reader;
use crate::{Error, Format, ReadOptions, Result};

/// How to split the rows of a text.
#[derive(Clone, Debug)]
pub(crate) enum Syntax {
    Csv { dialect: Dialect, header: Vec<String> },
    Ndjson { first_keys: Vec<String> },
}

impl Syntax {
    /// The CSV header, or the keys of the first NDJSON row.
    pub(crate) fn header(&self) -> &[String] {
        match self {
            Self::Csv { header, .. } => header,
            Self::Ndjson { first_keys } => first_keys,
        }
    }

    pub(crate) fn delimiter(&self) -> Option<u8> {
        match self {
            Self::Csv { dialect, .. } => Some(dialect.delimiter),
            Self::Ndjson { .. } => None,
        }
    }

    /// Calls `visit` for every row of `chunk` that is not blank, until it fails.
    pub(crate) fn visit_records(&self, chunk: &Chunk, visit: impl FnMut(Record<'_>) -> Result<()>) -> Result<()> {
        match self {
            Self::Csv { dialect, header } => csv::visit_records(chunk, *dialect, header, visit),
            Self::Ndjson { .. } => ndjson::visit_records(chunk, visit),
        }
    }
}

/// A text whose header has been read.
pub(crate) struct TextReader {
    pub syntax: Syntax,
    chunker: Chunker,
}

impl TextReader {
    /// Reads up to the first row. Without a `format`, a text that starts like JSON is NDJSON and any other is CSV.
    /// A blank text is NDJSON without rows.
    pub(crate) fn open(input: &str, reader: Reader, format: Option<Format>, options: &ReadOptions) -> Result<Self> {
        let mut chunker = Chunker::new(reader);
        let line = chunker.peek_line().map_err(|cause| Error::from_read(input, cause))?.unwrap_or_default();
        let is_ndjson = match format {
            Some(format) => format == Format::Ndjson,
            None => matches!(line.trim_ascii(), [b'{', ..] | [b'['] | [b'[', b'{', ..]),
        };
        let syntax = if is_ndjson || line.is_empty() {
            Syntax::Ndjson { first_keys: ndjson::read_keys(line) }
        } else {
            let (dialect, header) = csv_header::read_header(input, &mut chunker, options)?;
            Syntax::Csv { dialect, header }
        };
        Ok(Self { syntax, chunker })
    }

    /// Returns the chunks of at least `min_byte_count` bytes, but for the last.
    pub(crate) fn into_chunks(
        mut self,
        input: &str,
        min_byte_count: usize,
    ) -> impl Iterator<Item = Result<Chunk>> + use<> {
        let input = input.to_owned();
        std::iter::from_fn(move || {
            let chunk = self.chunker.read_chunk(min_byte_count, self.syntax.delimiter());
            chunk.map_err(|cause| Error::from_read(&input, cause)).transpose()
        })
    }
}
