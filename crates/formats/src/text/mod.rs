//! CSV and NDJSON: a sequential pass cuts the text into chunks of whole rows, and each chunk is parsed by itself.

mod chunk;
mod csv;
mod csv_header;
mod export_header;
mod key_value_lists;
mod ndjson;
mod quoting;
mod row;
mod table_csv;

use std::io;

pub(crate) use chunk::Chunk;
use chunk::Chunker;
use csv::Dialect;
pub(crate) use export_header::find_unquoted_index;
use row::Record;

use crate::names::ColumnNames;
use crate::reader::Descriptor;
use crate::source::{Content, Reader, Source};
use crate::{Error, Format, ReadOptions, Result};

/// How to split the rows of a text.
#[derive(Clone, Debug)]
pub(crate) enum Syntax {
    Csv { dialect: Dialect, header: Vec<String> },
    Ndjson { first_keys: Vec<String>, names: ColumnNames, is_blank: bool },
}

impl Syntax {
    /// The CSV header, or the keys of the first NDJSON row.
    pub(crate) fn header(&self) -> &[String] {
        match self {
            Self::Csv { header, .. } => header,
            Self::Ndjson { first_keys, .. } => first_keys,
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
            Self::Csv { dialect, header } => {
                csv::visit_records(chunk, chunk.dialect.unwrap_or(*dialect), header, visit)
            }
            Self::Ndjson { names, .. } => ndjson::visit_records(chunk, names, visit),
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
            let names = ColumnNames::new(&[], options);
            Syntax::Ndjson { first_keys: ndjson::read_keys(line, &names), names, is_blank: line.is_empty() }
        } else {
            let (dialect, header) = csv_header::read_header(input, &mut chunker, options)?;
            Syntax::Csv { dialect, header }
        };
        Ok(Self { syntax, chunker })
    }

    /// Returns the chunks. `source` holds the input's bytes, if they can be read again.
    pub(crate) fn into_chunks(
        mut self,
        descriptor: &Descriptor,
        source: Option<&Source>,
    ) -> impl Iterator<Item = Result<Chunk>> + use<> {
        let (descriptor, source, mut quoting) = (descriptor.clone(), source.cloned(), descriptor.options.quoting);
        std::iter::from_fn(move || {
            let get_dialect = |lines: &[u8]| {
                let Syntax::Csv { dialect, header } = &self.syntax else { return Ok(None) };
                if let Some(source) = &source
                    && quoting.is_none()
                    && !dialect.is_export
                    && quoting::is_quoting_relevant(lines, dialect.delimiter)
                {
                    let open = || reopen_rows(&descriptor, source);
                    quoting = Some(quoting::Rows { open: &open, dialect: *dialect, header }.detect_quoting()?);
                }
                let is_quoting_assumed = quoting.is_none() && source.is_none() && !dialect.is_export;
                Ok(Some(Dialect { quoting: quoting.unwrap_or(dialect.quoting), is_quoting_assumed, ..*dialect }))
            };
            let chunk = self.chunker.read_chunk(descriptor.min_chunk_bytes, get_dialect);
            chunk.map_err(|cause| Error::from_read(&descriptor.name, cause)).transpose()
        })
    }
}

/// Opens all rows of the CSV file in `source`.
fn reopen_rows(descriptor: &Descriptor, source: &Source) -> io::Result<Chunker> {
    let mut chunker = Chunker::new(Content::open(source.open()?)?.reader);
    csv_header::read_header(&descriptor.name, &mut chunker, &descriptor.options).map_err(io::Error::other)?;
    Ok(chunker)
}
