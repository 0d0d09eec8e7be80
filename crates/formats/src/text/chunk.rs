//! Cuts a stream of text into chunks of whole rows, which can then be parsed in parallel.

use std::io::{self, BufRead, BufReader};

use encoding_rs_io::DecodeReaderBytesBuilder;
use memchr::{memchr_iter, memchr2, memchr2_iter, memrchr2};

use super::csv::{Dialect, find_last_unquoted_index, find_quoted_field, is_escaped};
use crate::Quoting;
use crate::limits::MAX_ROW_BYTES;
use crate::source::Reader;

const READ_BUFFER_BYTES: usize = 256 << 10;

/// Whole rows of text.
pub(crate) struct Chunk {
    pub bytes: Vec<u8>,
    pub first_line: u64,
    /// `None` for NDJSON.
    pub dialect: Option<Dialect>,
}

/// Reads UTF-8, or the encoding that a byte-order mark names. Lines end with LF, CRLF or CR.
pub(crate) struct Chunker {
    reader: Box<dyn BufRead + Send>,
    /// Bytes that were read and not yet returned. They start at a row boundary.
    buffer: Vec<u8>,
    /// The number of the line with which `buffer` starts.
    first_line: u64,
    is_finished: bool,
}

impl Chunker {
    pub(crate) fn new(reader: Reader) -> Self {
        let decoder = DecodeReaderBytesBuilder::new().utf8_passthru(true).strip_bom(true).build(reader);
        let reader = Box::new(BufReader::with_capacity(READ_BUFFER_BYTES, decoder));
        Self { reader, buffer: Vec::new(), first_line: 1, is_finished: false }
    }

    /// Returns the next line that is not blank, with its line end, and leaves it unread.
    pub(crate) fn peek_line(&mut self) -> io::Result<Option<&[u8]>> {
        loop {
            let text_start = self.buffer.len() - self.buffer.trim_ascii_start().len();
            let line_start = memrchr2(b'\n', b'\r', self.get_settled_bytes(text_start)).map_or(0, |index| index + 1);
            self.skip_bytes(line_start);
            let settled = self.get_settled_bytes(self.buffer.len());
            if let Some(index) = memchr2(b'\n', b'\r', settled) {
                return Ok(Some(&self.buffer[..skip_line_end(&self.buffer, index)]));
            } else if self.is_finished {
                return Ok((!self.buffer.trim_ascii().is_empty()).then_some(&self.buffer));
            }
            self.check_row_length()?;
            self.read_more()?;
        }
    }

    /// Returns the next `min_byte_count` bytes or more, unless the input ends before, and leaves them unread.
    pub(crate) fn peek_bytes(&mut self, min_byte_count: usize) -> io::Result<&[u8]> {
        while self.buffer.len() < min_byte_count && !self.is_finished {
            self.read_more()?;
        }
        Ok(&self.buffer)
    }

    /// Drops `byte_count` bytes, which must be whole lines that `peek_line` has buffered.
    pub(crate) fn skip_bytes(&mut self, byte_count: usize) {
        self.first_line += count_lines(&self.buffer[..byte_count]);
        self.buffer.drain(..byte_count);
    }

    /// Returns the complete rows among the next `min_byte_count` bytes or more. `get_dialect` sees those bytes, and
    /// returns their dialect if they are CSV, in which a field may contain line ends.
    pub(crate) fn read_chunk(
        &mut self,
        min_byte_count: usize,
        mut get_dialect: impl FnMut(&[u8]) -> io::Result<Option<Dialect>>,
    ) -> io::Result<Option<Chunk>> {
        self.peek_bytes(min_byte_count)?;
        let (end, dialect) = loop {
            let bytes = self.get_settled_bytes(self.buffer.len());
            let line_end = memrchr2(b'\n', b'\r', bytes).map_or(0, |index| index + 1);
            let lines = if self.is_finished { bytes } else { &bytes[..line_end] };
            let dialect = get_dialect(lines)?;
            if let Some(end) = if self.is_finished { Some(lines.len()) } else { find_last_row_end(lines, dialect) } {
                break (end, dialect);
            }
            self.check_row_length()?;
            self.read_more()?;
        };
        let rest = self.buffer.split_off(end);
        let chunk = Chunk { bytes: std::mem::replace(&mut self.buffer, rest), first_line: self.first_line, dialect };
        self.first_line += count_lines(&chunk.bytes);
        Ok((end > 0).then_some(chunk))
    }

    /// Returns the buffer up to `end`, without a final CR that an unread LF may follow.
    fn get_settled_bytes(&self, end: usize) -> &[u8] {
        let bytes = &self.buffer[..end];
        if self.is_finished || end < self.buffer.len() { bytes } else { bytes.strip_suffix(b"\r").unwrap_or(bytes) }
    }

    /// Fails if the buffer, which holds no complete row, is already longer than a row may be.
    fn check_row_length(&self) -> io::Result<()> {
        if self.buffer.len() <= MAX_ROW_BYTES {
            return Ok(());
        }
        let message = format!(
            "row {} exceeds the limit of {MAX_ROW_BYTES} bytes; check for a missing closing quote or line end",
            self.first_line
        );
        Err(io::Error::new(io::ErrorKind::FileTooLarge, message))
    }

    fn read_more(&mut self) -> io::Result<()> {
        let bytes = match self.reader.fill_buf() {
            Err(error) if error.kind() == io::ErrorKind::Interrupted => return Ok(()),
            result => result?,
        };
        let byte_count = bytes.len();
        self.buffer.extend_from_slice(bytes);
        self.reader.consume(byte_count);
        self.is_finished = byte_count == 0;
        Ok(())
    }
}

/// Returns the index after the line end at `index`.
#[inline]
pub(super) fn skip_line_end(bytes: &[u8], index: usize) -> usize {
    if bytes[index..].starts_with(b"\r\n") { index + 2 } else { (index + 1).min(bytes.len()) }
}

pub(super) fn count_lines(bytes: &[u8]) -> u64 {
    let lone_return_count = memchr_iter(b'\r', bytes).filter(|index| bytes.get(index + 1) != Some(&b'\n')).count();
    (memchr_iter(b'\n', bytes).count() + lone_return_count) as u64
}

/// Returns the index after the last line end that is neither quoted nor escaped.
fn find_last_row_end(bytes: &[u8], dialect: Option<Dialect>) -> Option<usize> {
    if dialect.is_some_and(|dialect| dialect.quoting == Quoting::Escaped) {
        return memchr2_iter(b'\n', b'\r', bytes).rfind(|&index| !is_escaped(bytes, index)).map(|index| index + 1);
    }
    let find_from = |start| find_row_end_from(bytes, start, dialect);
    // One thread cuts the whole input, so it must not visit every quoted field.
    let last_line_end = memrchr2(b'\n', b'\r', bytes)?;
    let start = dialect.and_then(|dialect| find_last_unquoted_index(&bytes[..last_line_end], dialect));
    start.and_then(find_from).or_else(|| find_from(0))
}

/// Like [`find_last_row_end`], among the bytes from `start` on, which is outside quotes.
fn find_row_end_from(bytes: &[u8], mut start: usize, dialect: Option<Dialect>) -> Option<usize> {
    let mut row_end = None;
    loop {
        let quoted_field =
            dialect.filter(Dialect::has_quotes).and_then(|dialect| find_quoted_field(bytes, start, dialect));
        let end = quoted_field.map_or(bytes.len(), |(opening_index, _)| opening_index);
        row_end = memrchr2(b'\n', b'\r', &bytes[start..end]).map(|index| start + index + 1).or(row_end);
        match quoted_field {
            Some((_, Some(closing_index))) => start = closing_index + 1,
            _ => return row_end,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    proptest::proptest! {
        #![proptest_config(proptest::test_runner::Config { rng_seed: proptest::test_runner::RngSeed::Fixed(1), cases: 20_000, ..Default::default() })]

        #[test]
        fn the_search_from_the_end_finds_the_row_end_of_a_full_scan(text in "[a\",\n\r \\\\]{0,16}") {
            for quoting in [Quoting::Standard, Quoting::Backslash, Quoting::None] {
                let (bytes, dialect) = (text.as_bytes(), Some(Dialect::new(b',', Some(quoting))));
                assert_eq!(find_last_row_end(bytes, dialect), find_row_end_from(bytes, 0, dialect));
            }
        }
    }
}
