//! Files, which can be read many times, and streams, which can be read once.

use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::fs::File;
use std::io::{self, Read};
use std::path::Path;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use parking_lot::Mutex;
use userseq_model::{ParseSettings, Schema, is_same_name};

use crate::arrow::EntryColumns;
use crate::directory::{parse_partition_values, resolve_path};
use crate::load::Load;
use crate::local_file::LocalFile;
use crate::names::is_within;
use crate::parallel::map_in_parallel;
use crate::parse::Inference;
use crate::reader::{Block, BlockReader, Descriptor};
use crate::source::Source;
use crate::survey::Survey;
use crate::unit::stop_after_error;
use crate::{Batches, Error, Format, ReadOptions, Result, Units};

/// The bytes of text in a unit.
const CHUNK_BYTES: usize = 4 << 20;

/// A file, or bytes in memory, that can be read any number of times.
#[derive(Clone)]
pub struct Input {
    pub(crate) descriptor: Descriptor,
    source: Source,
    byte_count: u64,
    survey: Arc<OnceLock<Result<Survey>>>,
    /// Set by [`Self::join_load`].
    load: Option<Arc<Load>>,
    /// Set by [`Self::set_load_settings`].
    pub(crate) inference: Option<Inference>,
    /// Whether the caller sets [`EventBatch::file_columns`](userseq_model::EventBatch::file_columns) itself.
    pub(crate) is_body: bool,
}

impl Input {
    /// Opens the file at `path`, or standard input for `-`. Standard input and pipes are copied to a temporary file.
    /// The format and compression are recognised by content; the extension only tells CSV from NDJSON.
    pub fn open(path: impl AsRef<Path>, options: &ReadOptions) -> Result<Self> {
        let input = Self::open_part(path.as_ref(), options)?;
        if input.byte_count == 0 { Err(Error::from_input(input.name(), "the file is empty")) } else { Ok(input) }
    }

    /// Like [`Self::open`], but the file may be empty.
    pub(crate) fn open_part(path: &Path, options: &ReadOptions) -> Result<Self> {
        let (name, absolute_path, source) = match path.to_str() {
            Some("-") => ("standard input".to_owned(), String::new(), Source::spool(io::stdin().lock())),
            _ => (path.display().to_string(), resolve_path(path), open_path(path)),
        };
        let source = source.map_err(|cause| Error::from_read(&name, cause))?;
        Ok(Self::new(name, &absolute_path, source, find_format_by_extension(path), options))
    }

    /// Wraps `bytes`, which errors call `name`. Without a `format`, the content decides.
    pub fn from_bytes(name: &str, bytes: Bytes, format: Option<Format>, options: &ReadOptions) -> Result<Self> {
        Ok(Self::new(name.to_owned(), name, Source::Memory(bytes), format, options))
    }

    /// Wraps the content of a file whose `name` tells CSV from NDJSON, as in [`Self::open`].
    pub fn from_named_bytes(name: &str, bytes: Bytes, options: &ReadOptions) -> Result<Self> {
        Self::from_bytes(name, bytes, find_format_by_extension(name.as_ref()), options)
    }

    fn new(name: String, path: &str, source: Source, format: Option<Format>, options: &ReadOptions) -> Self {
        let byte_count = source.get_byte_count();
        let partition_values = parse_partition_values(path, &options.null_text_partitions);
        let options = ReadOptions { partition_values, ..options.clone() };
        let descriptor = Descriptor { name, format, options, min_chunk_bytes: CHUNK_BYTES };
        Self { descriptor, source, byte_count, survey: Arc::default(), load: None, inference: None, is_body: false }
    }

    /// The name by which errors refer to the input.
    pub fn name(&self) -> &str {
        &self.descriptor.name
    }

    /// The size of the input before decompression.
    pub fn byte_count(&self) -> u64 {
        self.byte_count
    }

    /// The properties that the `name=value` directories of the input's path supply.
    pub fn partition_values(&self) -> &[(String, Option<String>)] {
        &self.descriptor.options.partition_values
    }

    /// Returns a reader of the input's bytes before decompression.
    pub fn open_bytes(&self) -> io::Result<impl Read> {
        self.source.open()
    }

    /// Checks the input's columns against `schema`, and returns its units for reading in parallel.
    pub fn read_units(&self, schema: &Schema) -> Result<Units> {
        Units::new(&self.descriptor, self.open_reader()?, Some(self), schema)
    }

    /// Reads the input on the caller's thread.
    pub fn read_batches(&self, schema: &Schema) -> Result<Batches> {
        Ok(self.read_units(schema)?.into_batches())
    }

    /// Declares `inputs` one load, so that the values of them all decide the types and settings that the dataset lacks.
    pub(crate) fn join_load(inputs: &mut [Self]) {
        let load = Load::new(inputs.to_vec());
        inputs.iter_mut().for_each(|input| input.load = Some(load.clone()));
    }

    /// Declares that other processes read the other inputs of the load. Without the `settings` of
    /// [`Self::infer_load_settings`], a value that needs them is an [`Error::NeedsSurvey`].
    pub fn set_load_settings(&mut self, settings: Option<ParseSettings>) {
        self.inference = Some(Inference::Remote(settings.map(Arc::new)));
    }

    pub(crate) fn get_load(&self) -> Arc<Load> {
        self.load.clone().unwrap_or_else(|| Load::new(vec![self.clone()]))
    }

    pub(crate) fn get_survey(&self) -> Result<&Survey> {
        self.survey.get_or_init(|| Survey::run(&self.descriptor, &self.source)).as_ref().map_err(Error::clone)
    }

    /// Returns those of `names` that are no column, object or directory of the input.
    pub fn find_absent_columns(&self, mut names: Vec<String>) -> Result<Vec<String>> {
        let is_absent = |name: &String, columns: &BTreeSet<String>| {
            let mut columns = columns.iter().chain(self.partition_values().iter().map(|(column, _)| column));
            !columns.any(|column| is_same_name(column, name) || is_within(column, name))
        };
        if !names.is_empty() {
            let columns = self.list_columns(|columns| !names.iter().any(|name| is_absent(name, columns)))?;
            names.retain(|name| is_absent(name, &columns));
        }
        Ok(names)
    }

    /// Returns the names of the columns. The rows of NDJSON and of maps are read until `is_sufficient` holds for the keys so far.
    pub(crate) fn list_columns(
        &self,
        is_sufficient: impl Fn(&BTreeSet<String>) -> bool + Sync,
    ) -> Result<BTreeSet<String>> {
        let reader = self.open_reader()?;
        let columns = Mutex::new(BTreeSet::from_iter(reader.layout.get_header()));
        let names = reader.layout.create_names(&self.descriptor.options);
        if reader.layout.is_fixed(&names) || is_sufficient(&columns.lock()) {
            return Ok(columns.into_inner());
        }
        let add_keys = |block: Result<(Block, u64)>| {
            let (syntax, chunk) = match block?.0 {
                Block::Text { syntax, chunk } => (syntax, chunk),
                Block::Arrow { batches, .. } => {
                    return stop_after_error(batches).try_for_each(|batch| {
                        let batch = batch?;
                        let describe = |cause| Error::from_input(self.name(), cause);
                        let entries = EntryColumns::new(&batch, &names).map_err(describe)?;
                        let mut reader = entries.create_reader(&batch, &names);
                        // An invalid row is reported with its number when the rows are read.
                        _ = (0..batch.num_rows()).try_for_each(|row| reader.read_row(row));
                        columns.lock().extend(reader.header);
                        Ok(())
                    });
                }
            };
            let mut key_count = 0;
            syntax.visit_records(&chunk, |record| {
                if let Some(row) = record.row.ok().filter(|row| row.header.len() > key_count) {
                    columns.lock().extend(row.header[key_count..].iter().cloned());
                    key_count = row.header.len();
                }
                Ok(())
            })
        };
        let mut blocks = stop_after_error(reader.blocks);
        // The first block usually has all keys.
        blocks.next().map_or(Ok(()), add_keys)?;
        map_in_parallel(blocks.take_while(|_| !is_sufficient(&columns.lock())), add_keys)?;
        Ok(columns.into_inner())
    }

    pub(crate) fn open_reader(&self) -> Result<BlockReader> {
        BlockReader::open_source(&self.descriptor, &self.source)
    }
}

fn open_path(path: &Path) -> io::Result<Source> {
    let file = File::open(path)?;
    if file.metadata()?.is_file() { LocalFile::new(path.to_owned()).map(Source::File) } else { Source::spool(file) }
}

fn find_format_by_extension(path: &Path) -> Option<Format> {
    let parse_extension = |path: &Path| path.extension().and_then(OsStr::to_str)?.parse().ok();
    parse_extension(path).or_else(|| parse_extension(path.file_stem()?.as_ref()))
}

/// Reads `reader` once, and returns a unit as soon as complete rows have arrived. Blocks until the header has.
///
/// Later rows cannot decide a setting, as those of a file can.
pub fn read_stream(name: &str, reader: Box<dyn Read + Send>, options: &ReadOptions, schema: &Schema) -> Result<Units> {
    let descriptor = Descriptor { name: name.to_owned(), format: None, options: options.clone(), min_chunk_bytes: 1 };
    Units::new(&descriptor, BlockReader::open(&descriptor, reader, None)?, None, schema)
}
