//! Where an input's bytes come from, and their decompression.

use std::io::{self, Cursor, Read, Seek, SeekFrom};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use tempfile::NamedTempFile;

use crate::local_file::LocalFile;

const SEARCH_WINDOW_BYTES: usize = 1 << 20;
/// Enough for two magic numbers and the separator between them.
const OVERLAP_BYTES: usize = 64 << 10;
/// Enough for the magic number of every format and compression.
const MAGIC_LENGTH: u64 = 8;

pub(crate) type Reader = Box<dyn Read + Send>;

/// Bytes that can be read more than once. A file is opened for each read, so a load may have any number of inputs.
#[derive(Clone)]
pub(crate) enum Source {
    File(LocalFile),
    Memory(Bytes),
}

impl Source {
    /// Copies `reader` to a temporary file.
    pub(crate) fn spool(mut reader: impl Read) -> io::Result<Self> {
        let mut file = NamedTempFile::new()?;
        io::copy(&mut reader, &mut file)?;
        LocalFile::new(file.into_temp_path()).map(Self::File)
    }

    pub(crate) fn open(&self) -> io::Result<Reader> {
        Ok(match self {
            Self::File(file) => Box::new(file.open_reader()?),
            Self::Memory(bytes) => Box::new(Cursor::new(bytes.clone())),
        })
    }

    /// Fails if the bytes are no longer those of the first read.
    pub(crate) fn check_version(&self) -> io::Result<()> {
        match self {
            Self::File(file) => file.open().map(drop),
            Self::Memory(_) => Ok(()),
        }
    }

    /// Returns the bytes of `range` that exist.
    pub(crate) fn read_range(&self, range: Range<u64>) -> io::Result<Bytes> {
        let end = range.end.min(self.get_byte_count());
        let start = range.start.min(end);
        Ok(match self {
            Self::File(file) => {
                let (mut file, mut bytes) = (file.open()?, vec![0; (end - start) as usize]);
                file.seek(SeekFrom::Start(start))?;
                file.read_exact(&mut bytes).map(|()| bytes.into())?
            }
            Self::Memory(bytes) => bytes.slice(start as usize..end as usize),
        })
    }

    pub(crate) fn read_suffix(&self, byte_count: usize) -> io::Result<Bytes> {
        self.read_range(self.get_byte_count().saturating_sub(byte_count as u64)..u64::MAX)
    }

    pub(crate) fn ends_with(&self, suffix: &[u8]) -> io::Result<bool> {
        Ok(self.read_suffix(suffix.len())? == suffix)
    }

    /// Fails if `range` has a `magic` number for whose offset, previous bytes and next bytes `is_boundary` holds.
    /// A reader would use only the last footer.
    pub(crate) fn check_single_file(
        &self,
        range: Range<u64>,
        magic: &[u8],
        is_boundary: impl Fn(u64, &[u8], &[u8]) -> io::Result<bool>,
    ) -> io::Result<()> {
        for start in range.clone().step_by(SEARCH_WINDOW_BYTES) {
            let window = self.read_range(start..range.end.min(start + (SEARCH_WINDOW_BYTES + OVERLAP_BYTES) as u64))?;
            for index in memchr::memmem::find_iter(&window, magic) {
                if is_boundary(start + index as u64, &window[..index], &window[index + magic.len()..])? {
                    return Err(io::Error::other("it is a concatenation of several files; pass each as its own input"));
                }
            }
        }
        Ok(())
    }

    pub(crate) fn get_byte_count(&self) -> u64 {
        match self {
            Self::File(file) => file.get_byte_count(),
            Self::Memory(bytes) => bytes.len() as u64,
        }
    }
}

/// The decompressed bytes of an input.
pub(crate) struct Content {
    pub reader: Reader,
    /// The first bytes of `reader`.
    pub magic: Vec<u8>,
    pub is_compressed: bool,
    /// The bytes read so far, before decompression.
    pub position: Arc<AtomicU64>,
}

impl Content {
    /// Returns the bytes in a form that allows random access, and the size of the input. `source` is where they come
    /// from, unless that is a stream.
    pub(crate) fn into_source(self, source: Option<&Source>) -> io::Result<(Source, u64)> {
        match source {
            Some(source) if !self.is_compressed => Ok((source.clone(), source.get_byte_count())),
            _ => Ok((Source::spool(self.reader)?, self.position.load(Ordering::Relaxed))),
        }
    }

    /// Wraps `reader` in the gzip or zstd decoder that its first bytes call for.
    pub(crate) fn open(reader: Reader) -> io::Result<Self> {
        let position = Arc::new(AtomicU64::new(0));
        let (magic, reader) = peek_magic(Box::new(CountingReader { reader, position: position.clone() }))?;
        let decoder: Reader = match magic[..] {
            [0x1f, 0x8b, ..] => Box::new(flate2::read::MultiGzDecoder::new(reader)),
            // A zstd frame, or the skippable frame with which parallel compressors start.
            [0x28, 0xb5, 0x2f, 0xfd, ..] | [0x50..=0x5f, 0x2a, 0x4d, 0x18, ..] => Box::new(zstd::Decoder::new(reader)?),
            _ => return Ok(Self { reader, magic, is_compressed: false, position }),
        };
        let (magic, reader) = peek_magic(decoder)?;
        Ok(Self { reader, magic, is_compressed: true, position })
    }
}

fn peek_magic(mut reader: Reader) -> io::Result<(Vec<u8>, Reader)> {
    let mut magic = Vec::new();
    reader.by_ref().take(MAGIC_LENGTH).read_to_end(&mut magic)?;
    Ok((magic.clone(), Box::new(Cursor::new(magic).chain(reader))))
}

struct CountingReader {
    reader: Reader,
    position: Arc<AtomicU64>,
}

impl Read for CountingReader {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let byte_count = self.reader.read(buffer)?;
        self.position.fetch_add(byte_count as u64, Ordering::Relaxed);
        Ok(byte_count)
    }
}
