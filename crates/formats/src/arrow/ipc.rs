//! Reads the record batches of an Arrow IPC stream, or of the stream that an Arrow IPC file contains.

use std::io::{self, BufRead, BufReader, Read};

use arrow_array::RecordBatch;
use arrow_ipc::reader::StreamReader;
use arrow_schema::SchemaRef;

use super::panic_guard::run_decoder;
use crate::source::Reader;
use crate::{Error, Result};

const FILE_MAGIC: &[u8] = b"ARROW1";
/// The first byte of every message. A file's magic number and padding, which come before, do not contain it.
const CONTINUATION_BYTE: u8 = 0xff;
const TRUNCATION_MESSAGE: &str = "it is truncated, or its writer was not closed";

pub(crate) struct IpcReader {
    input: String,
    stream: StreamReader<StrictReader>,
}

impl IpcReader {
    pub(crate) fn open(input: &str, reader: Reader) -> Result<Self> {
        let mut reader = BufReader::new(reader);
        let start = reader.fill_buf().map_err(|cause| Error::from_read(input, cause))?;
        let reader: Reader = if start.starts_with(FILE_MAGIC) {
            reader.skip_until(CONTINUATION_BYTE).map_err(|cause| Error::from_read(input, cause))?;
            Box::new([CONTINUATION_BYTE].as_slice().chain(reader))
        } else {
            Box::new(reader)
        };
        let stream = run_decoder(|| StreamReader::try_new(StrictReader(reader), None))
            .map_err(|cause| describe_error(input, cause))?;
        Ok(Self { input: input.to_owned(), stream })
    }

    pub(crate) fn schema(&self) -> SchemaRef {
        self.stream.schema()
    }
}

impl Iterator for IpcReader {
    type Item = Result<RecordBatch>;

    fn next(&mut self) -> Option<Self::Item> {
        run_decoder(|| self.stream.next().transpose()).map_err(|cause| describe_error(&self.input, cause)).transpose()
    }
}

fn describe_error(input: &str, cause: String) -> Error {
    Error::from_input(input, format!("invalid Arrow stream: {cause}"))
}

/// Returns the total size that the compressed buffers of a stream declare, which the decoder does not exceed.
/// It stops at the first malformed message, where the decoder does too.
pub(crate) fn count_decompressed_stream_bytes(bytes: &[u8]) -> u64 {
    let start = if bytes.starts_with(FILE_MAGIC) { memchr::memchr(CONTINUATION_BYTE, bytes) } else { Some(0) };
    let mut rest = &bytes[start.unwrap_or(bytes.len())..];
    std::iter::from_fn(|| take_message_byte_count(&mut rest)).fold(0, u64::saturating_add)
}

fn take_message_byte_count(rest: &mut &[u8]) -> Option<u64> {
    let (length, bytes) = rest.strip_prefix(&[CONTINUATION_BYTE; 4]).unwrap_or(rest).split_first_chunk()?;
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
struct StrictReader(Reader);

impl Read for StrictReader {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        match self.0.read(buffer) {
            Ok(0) if !buffer.is_empty() => Err(io::Error::other(TRUNCATION_MESSAGE)),
            Err(cause) if cause.kind() == io::ErrorKind::UnexpectedEof => Err(io::Error::other(TRUNCATION_MESSAGE)),
            result => result,
        }
    }
}
