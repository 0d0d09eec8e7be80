//! Reads the record batches of an Arrow IPC stream or file. Streams of one schema may follow each other.

use std::io::{self, BufRead, BufReader, Cursor, Read};

use arrow_array::{RecordBatch, RecordBatchReader};
use arrow_ipc::reader::{FileReader, StreamReader, read_footer_length};
use arrow_schema::{ArrowError, SchemaRef};

use super::flatten::{flatten_batch, flatten_schema};
use super::panic_guard::run_decoder;
use crate::source::{Reader, Source};
use crate::{Error, Result};

pub(crate) const FILE_MAGIC: &[u8] = b"ARROW1";
/// The first bytes of every message.
const CONTINUATION_MARKER: [u8; 4] = [0xff; 4];
/// The length of the footer, and the magic number.
const TRAILER_BYTES: usize = 4 + FILE_MAGIC.len();
const TRUNCATION_MESSAGE: &str = "it is truncated, or its writer was not closed";

type BatchReader = Box<dyn RecordBatchReader + Send>;

pub(crate) struct IpcReader {
    input: String,
    pub schema: SchemaRef,
    batches: BatchReader,
    /// That of a file, whose reader does not check its version.
    source: Option<Source>,
}

impl IpcReader {
    pub(crate) fn open_stream(input: &str, reader: Reader) -> Result<Self> {
        Self::open(input, || {
            Ok(Box::new(ConsecutiveStreams(StreamReader::try_new(StrictReader(BufReader::new(reader)), None)?)))
        })
    }

    pub(crate) fn open_file(input: &str, source: &Source) -> Result<Self> {
        if !source.ends_with(FILE_MAGIC).map_err(|cause| Error::from_read(input, cause))? {
            return Err(describe_error(input, TRUNCATION_MESSAGE.to_owned()));
        }
        check_single_file(source).map_err(|cause| Error::from_read(input, cause))?;
        let mut reader = Self::open(input, || match source {
            Source::File(file) => Ok(Box::new(FileReader::try_new(file.open()?, None)?)),
            Source::Memory(bytes) => Ok(Box::new(FileReader::try_new(Cursor::new(bytes.clone()), None)?)),
        })?;
        reader.source = Some(source.clone());
        Ok(reader)
    }

    fn open(input: &str, open_reader: impl FnOnce() -> Result<BatchReader, ArrowError>) -> Result<Self> {
        let open = || {
            open_reader().map(|batches| Self {
                input: input.to_owned(),
                schema: flatten_schema(batches.schema()),
                batches,
                source: None,
            })
        };
        run_decoder(open).map_err(|cause| describe_error(input, cause))
    }
}

impl Iterator for IpcReader {
    type Item = Result<RecordBatch>;

    fn next(&mut self) -> Option<Self::Item> {
        let batch = run_decoder(|| self.batches.next().transpose().map(|batch| batch.map(flatten_batch)));
        if !matches!(batch, Ok(Some(_)))
            && let Some(Err(cause)) = self.source.take().map(|source| source.check_version())
        {
            return Some(Err(Error::from_read(&self.input, cause)));
        }
        batch.map_err(|cause| describe_error(&self.input, cause)).transpose()
    }
}

/// Fails if another file precedes that of the footer. The decoder reports a malformed footer.
fn check_single_file(source: &Source) -> io::Result<()> {
    let trailer = source.read_suffix(TRAILER_BYTES)?;
    let footer_length = trailer[..].try_into().ok().and_then(|trailer| read_footer_length(trailer).ok()).unwrap_or(0);
    let footer = source.read_suffix(footer_length + TRAILER_BYTES)?;
    let Ok(footer) = arrow_ipc::root_as_footer(&footer) else { return Ok(()) };
    let blocks = footer.dictionaries().into_iter().chain(footer.recordBatches()).flatten();
    let get_end = |block: &arrow_ipc::Block| {
        block.offset().saturating_add(block.metaDataLength().into()).saturating_add(block.bodyLength())
    };
    let footer_start = source.get_byte_count().saturating_sub((footer_length + TRAILER_BYTES) as u64);
    // A file that has the last block in its place cannot have ended before it.
    let search_start = match blocks.max_by_key(|block| get_end(block)) {
        Some(block) if has_block(source, block)? => get_end(block).unsigned_abs(),
        _ => FILE_MAGIC.len() as u64,
    };
    // No value follows the last block, so any magic number there is that of another file, whatever separates the two.
    source.check_single_file(search_start..footer_start, FILE_MAGIC, |_, _, _| Ok(true))
}

/// Returns whether a message with the body length of `block` is at its offset.
fn has_block(source: &Source, block: &arrow_ipc::Block) -> io::Result<bool> {
    let start = block.offset().unsigned_abs().min(source.get_byte_count());
    let metadata = source.read_range(start..start + u64::from(block.metaDataLength().unsigned_abs()))?;
    let message = metadata.strip_prefix(&CONTINUATION_MARKER).unwrap_or(&metadata).get(size_of::<i32>()..);
    let message = message.and_then(|bytes| arrow_ipc::root_as_message(bytes).ok());
    Ok(message.is_some_and(|message| message.bodyLength() == block.bodyLength()))
}

/// The batches of a stream, and of those that follow its end marker.
struct ConsecutiveStreams(StreamReader<StrictReader>);

impl ConsecutiveStreams {
    fn read_batch(&mut self) -> Result<Option<RecordBatch>, ArrowError> {
        loop {
            if let Some(batch) = self.0.next() {
                return batch.map(Some);
            } else if self.0.get_mut().0.fill_buf()?.is_empty() {
                return Ok(None);
            }
            let reader = std::mem::replace(self.0.get_mut(), StrictReader(BufReader::new(Box::new(io::empty()))));
            let describe = |problem| ArrowError::IpcError(format!("the end of a stream is followed by {problem}"));
            let stream =
                StreamReader::try_new(reader, None).map_err(|cause| describe(format!("other data ({cause})")))?;
            if !has_same_columns(&stream.schema(), &self.0.schema()) {
                return Err(describe("a stream with another schema; pass each as its own input".to_owned()));
            }
            self.0 = stream;
        }
    }
}

/// The metadata of other programs may differ, since it changes no value.
fn has_same_columns(left: &SchemaRef, right: &SchemaRef) -> bool {
    let mut own_keys = left.metadata().keys().chain(right.metadata().keys()).filter(|key| key.starts_with("userseq."));
    left.fields() == right.fields() && own_keys.all(|key| left.metadata().get(key) == right.metadata().get(key))
}

impl Iterator for ConsecutiveStreams {
    type Item = Result<RecordBatch, ArrowError>;

    fn next(&mut self) -> Option<Self::Item> {
        self.read_batch().transpose()
    }
}

impl RecordBatchReader for ConsecutiveStreams {
    fn schema(&self) -> SchemaRef {
        self.0.schema()
    }
}

fn describe_error(input: &str, cause: String) -> Error {
    Error::from_input(input, format!("invalid Arrow data: {cause}"))
}

/// Returns the total size that the buffers of a stream or file declare, which the decoder does not exceed.
/// It stops at the first malformed message, where the decoder does too.
pub(crate) fn count_decompressed_ipc_bytes(mut bytes: &[u8]) -> u64 {
    if bytes.starts_with(FILE_MAGIC) {
        return count_file_bytes(bytes).unwrap_or(0);
    }
    std::iter::from_fn(|| take_message_byte_count(&mut bytes)).fold(0, u64::saturating_add)
}

fn count_file_bytes(bytes: &[u8]) -> Option<u64> {
    let (content, trailer) = bytes.split_last_chunk()?;
    let footer_start = content.len().checked_sub(read_footer_length(*trailer).ok()?)?;
    let footer = arrow_ipc::root_as_footer(&content[footer_start..]).ok()?;
    let count_block_bytes = |block: &arrow_ipc::Block| {
        let decompressed = bytes.get(block.offset() as usize..).and_then(|mut rest| take_message_byte_count(&mut rest));
        (block.bodyLength() as u64).saturating_add(block.metaDataLength() as u64).max(decompressed.unwrap_or(0))
    };
    let blocks = footer.dictionaries().into_iter().chain(footer.recordBatches()).flatten();
    Some(blocks.map(count_block_bytes).fold(0, u64::saturating_add))
}

fn take_message_byte_count(rest: &mut &[u8]) -> Option<u64> {
    let (length, bytes) = rest.strip_prefix(&CONTINUATION_MARKER).unwrap_or(rest).split_first_chunk()?;
    if *length == [0; 4] {
        // The end marker, which another stream may follow.
        *rest = bytes;
        return Some(0);
    }
    let (metadata, bytes) = bytes.split_at_checked(u32::from_le_bytes(*length) as usize)?;
    let message = arrow_ipc::root_as_message(metadata).ok()?;
    let body;
    (body, *rest) = bytes.split_at_checked(message.bodyLength().try_into().ok()?)?;
    let batch = message.header_as_record_batch().or_else(|| message.header_as_dictionary_batch()?.data());
    let buffers = batch.filter(|batch| batch.compression().is_some()).and_then(|batch| batch.buffers());
    // A compressed buffer starts with its decompressed length, or with -1 if it is stored as it is.
    let read_length = |offset: i64| i64::from_le_bytes(*body.get(offset as usize..)?.first_chunk()?).try_into().ok();
    let buffers = buffers.into_iter().flatten().filter(|buffer| buffer.length() > 0);
    Some(buffers.filter_map(|buffer| read_length(buffer.offset())).fold(0, u64::saturating_add))
}

/// Turns the end of the bytes into an error. Arrow would accept a stream that was cut between two batches.
struct StrictReader(BufReader<Reader>);

impl Read for StrictReader {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        match self.0.read(buffer) {
            Ok(0) if !buffer.is_empty() => Err(io::Error::other(TRUNCATION_MESSAGE)),
            Err(cause) if cause.kind() == io::ErrorKind::UnexpectedEof => Err(io::Error::other(TRUNCATION_MESSAGE)),
            result => result,
        }
    }
}
