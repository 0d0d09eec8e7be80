//! Files, which can be read many times, and streams, which can be read once.

mod parts;

use std::ffi::OsStr;
use std::fs::File;
use std::io::{self, Read};
use std::path::Path;
use std::sync::{Arc, LazyLock};

use bytes::Bytes;
use userseq_model::Schema;

use crate::directory::{parse_partition_values, resolve_path};
use crate::infer::{LazySchema, infer_lazily};
use crate::reader::{BlockReader, Descriptor};
use crate::source::Source;
use crate::survey::{LazyLoadSurvey, LazySurvey, Survey, join_surveys_lazily};
use crate::{Batches, Error, Format, ReadOptions, Result, Units};

/// The bytes of text in a unit.
const CHUNK_BYTES: usize = 4 << 20;

/// A file, or bytes in memory, that can be read any number of times.
#[derive(Clone)]
pub struct Input {
    pub(crate) descriptor: Descriptor,
    source: Source,
    byte_count: u64,
    pub(crate) survey: LazySurvey,
    /// Set by [`Self::join_load`].
    load_schema: Option<LazySchema>,
    /// Set by [`Self::join_load`].
    load_survey: Option<LazyLoadSurvey>,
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
        Self::new(name, &absolute_path, source, find_format_by_extension(path), options)
    }

    /// Wraps `bytes`, which errors call `name`. Without a `format`, the content decides.
    pub fn from_bytes(name: &str, bytes: Bytes, format: Option<Format>, options: &ReadOptions) -> Result<Self> {
        Self::new(name.to_owned(), name, Source::Memory(bytes), format, options)
    }

    /// Wraps the content of a file whose `name` tells CSV from NDJSON, as in [`Self::open`].
    pub fn from_named_bytes(name: &str, bytes: Bytes, options: &ReadOptions) -> Result<Self> {
        Self::from_bytes(name, bytes, find_format_by_extension(name.as_ref()), options)
    }

    fn new(name: String, path: &str, source: Source, format: Option<Format>, options: &ReadOptions) -> Result<Self> {
        let byte_count = source.get_byte_count().map_err(|cause| Error::from_read(&name, cause))?;
        let partition_values = parse_partition_values(path, &options.null_text_partitions);
        let options = ReadOptions { partition_values, ..options.clone() };
        Ok(Self::from_descriptor(
            Descriptor { name, format, options, min_chunk_bytes: CHUNK_BYTES },
            source,
            byte_count,
        ))
    }

    fn from_descriptor(descriptor: Descriptor, source: Source, byte_count: u64) -> Self {
        let (survey_descriptor, survey_source) = (descriptor.clone(), source.clone());
        let survey: LazySurvey =
            Arc::new(LazyLock::new(Box::new(move || Survey::run(&survey_descriptor, &survey_source))));
        Self { descriptor, source, byte_count, survey, load_schema: None, load_survey: None }
    }

    /// Returns `inputs`, which are one load, as if opened with [`ReadOptions::adapt_to_schema`], if that changes them.
    pub(crate) fn adapt_load_to_schema(inputs: &[Self], schema: &Schema) -> Option<Vec<Self>> {
        if !ReadOptions::default().adapt_to_schema(schema).requires_exact_event_id
            || inputs.iter().all(|input| input.descriptor.options.requires_exact_event_id)
        {
            return None;
        }
        let mut inputs =
            Vec::from_iter(inputs.iter().cloned().map(|Self { mut descriptor, source, byte_count, .. }| {
                descriptor.options = descriptor.options.adapt_to_schema(schema);
                Self::from_descriptor(descriptor, source, byte_count)
            }));
        Self::join_load(&mut inputs);
        Some(inputs)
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

    /// Declares `inputs` one load, so that the values of them all settle ambiguous values, and decide the type of a
    /// property that has none yet.
    pub(crate) fn join_load(inputs: &mut [Self]) {
        let survey = join_surveys_lazily(inputs);
        inputs.iter_mut().for_each(|input| input.load_survey = Some(survey.clone()));
        let schema = infer_lazily(inputs.to_vec());
        inputs.iter_mut().for_each(|input| input.load_schema = Some(schema.clone()));
    }

    pub(crate) fn get_load_survey(&self) -> LazyLoadSurvey {
        self.load_survey.clone().unwrap_or_else(|| join_surveys_lazily(std::slice::from_ref(self)))
    }

    pub(crate) fn get_inferred_schema(&self) -> LazySchema {
        self.load_schema.clone().unwrap_or_else(|| infer_lazily(vec![self.clone()]))
    }

    pub(crate) fn open_reader(&self) -> Result<BlockReader> {
        BlockReader::open_source(&self.descriptor, &self.source)
    }
}

fn open_path(path: &Path) -> io::Result<Source> {
    let file = File::open(path)?;
    if file.metadata()?.is_file() { Ok(Source::File(Arc::new(path.to_owned()))) } else { Source::spool(file) }
}

fn find_format_by_extension(path: &Path) -> Option<Format> {
    let parse_extension = |path: &Path| path.extension().and_then(OsStr::to_str)?.parse().ok();
    parse_extension(path).or_else(|| parse_extension(path.file_stem()?.as_ref()))
}

/// Reads `reader` once, and returns a unit as soon as complete rows have arrived. Blocks until the header has.
///
/// The rest of a stream cannot settle an ambiguous date or number, as the rest of a file can; only `options` do.
/// See `StreamEvidence` for the values that have a default reading.
pub fn read_stream(name: &str, reader: Box<dyn Read + Send>, options: &ReadOptions, schema: &Schema) -> Result<Units> {
    let descriptor = Descriptor { name: name.to_owned(), format: None, options: options.clone(), min_chunk_bytes: 1 };
    Units::new(&descriptor, BlockReader::open(&descriptor, reader, None)?, None, schema)
}
