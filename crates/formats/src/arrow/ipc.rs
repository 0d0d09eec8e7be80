//! Reads the record batches of an Arrow IPC stream, or of the stream that an Arrow IPC file contains.

use std::io::{self, BufRead, BufReader, Read};

use arrow_array::RecordBatch;
use arrow_ipc::reader::StreamReader;
use arrow_schema::{ArrowError, SchemaRef};

use crate::source::Reader;
use crate::{Error, Result};

/// The first byte of every message. A file's magic number and padding, which come before, do not contain it.
const CONTINUATION_BYTE: u8 = 0xff;
const TRUNCATION_MESSAGE: &str = "the Arrow stream is truncated: it has no end-of-stream marker";

pub(crate) struct IpcReader {
    input: String,
    stream: StreamReader<StrictReader>,
}

impl IpcReader {
    pub(crate) fn open(input: &str, reader: Reader) -> Result<Self> {
        let mut reader = BufReader::new(reader);
        let start = reader.fill_buf().map_err(|cause| Error::from_read(input, cause))?;
        let reader: Reader = if start.starts_with(b"ARROW1") {
            reader.skip_until(CONTINUATION_BYTE).map_err(|cause| Error::from_read(input, cause))?;
            Box::new([CONTINUATION_BYTE].as_slice().chain(reader))
        } else {
            Box::new(reader)
        };
        let stream = StreamReader::try_new(StrictReader(reader), None).map_err(|cause| describe_error(input, cause))?;
        Ok(Self { input: input.to_owned(), stream })
    }

    pub(crate) fn schema(&self) -> SchemaRef {
        self.stream.schema()
    }
}

impl Iterator for IpcReader {
    type Item = Result<RecordBatch>;

    fn next(&mut self) -> Option<Self::Item> {
        Some(self.stream.next()?.map_err(|cause| describe_error(&self.input, cause)))
    }
}

fn describe_error(input: &str, cause: ArrowError) -> Error {
    match cause {
        ArrowError::IoError(_, cause) => Error::from_read(input, cause),
        _ => Error::from_input(input, format!("invalid Arrow stream: {cause}")),
    }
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
