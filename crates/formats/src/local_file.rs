//! One version of a local file. A load reads a file several times, and fails if it has changed in between.

use std::fs::{File, Metadata};
use std::io::{self, Read};
use std::path::Path;
use std::sync::Arc;
use std::time::SystemTime;

#[derive(Clone)]
pub(crate) struct LocalFile {
    /// It may own a temporary file.
    path: Arc<dyn AsRef<Path> + Send + Sync>,
    version: Version,
}

/// It omits the inode, which some mounted file systems do not keep.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Version {
    byte_count: u64,
    modification_time: SystemTime,
}

impl Version {
    fn new(metadata: &Metadata) -> io::Result<Self> {
        Ok(Self { byte_count: metadata.len(), modification_time: metadata.modified()? })
    }

    fn check_file(self, file: &File) -> io::Result<()> {
        match Self::new(&file.metadata()?)? == self {
            true => Ok(()),
            false => {
                Err(io::Error::other("the file has changed while it was read; repeat the command once it is complete"))
            }
        }
    }
}

impl LocalFile {
    pub(crate) fn new(path: impl AsRef<Path> + Send + Sync + 'static) -> io::Result<Self> {
        Ok(Self { version: Version::new(&File::open(&path)?.metadata()?)?, path: Arc::new(path) })
    }

    pub(crate) fn get_byte_count(&self) -> u64 {
        self.version.byte_count
    }

    pub(crate) fn open(&self) -> io::Result<File> {
        let file = File::open(&*self.path)?;
        self.version.check_file(&file).map(|()| file)
    }

    /// Returns a reader that checks the version again at the end of the file.
    pub(crate) fn open_reader(&self) -> io::Result<impl Read + use<>> {
        Ok(CheckedReader { file: self.open()?, version: self.version })
    }
}

struct CheckedReader {
    file: File,
    version: Version,
}

impl Read for CheckedReader {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        match self.file.read(buffer)? {
            0 => self.version.check_file(&self.file).map(|()| 0),
            byte_count => Ok(byte_count),
        }
    }
}
