//! Reads local files at any offset, with a bounded number of file descriptors.
//!
//! A file that is opened beyond the bound keeps no descriptor and is reopened for each read. It gets one just before
//! its name is removed, so that it stays readable.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;

use crate::counted_file::CountedFile;
use crate::{DiskCounters, DiskReader};

/// Linux cuts advice off at the device's largest request, which is at least this size.
#[cfg(target_os = "linux")]
const PREFETCH_STEP_BYTES: usize = 128 << 10;

type Descriptor = Arc<OnceLock<CountedFile>>;

/// The readers of one disk.
#[derive(Debug)]
pub(crate) struct Readers {
    max_descriptor_count: usize,
    counters: Arc<DiskCounters>,
    descriptor_count: AtomicUsize,
    next_id: AtomicU64,
    /// The readers without a descriptor, by path and id.
    closed_readers: Mutex<BTreeMap<(PathBuf, u64), Descriptor>>,
}

impl Readers {
    pub fn new(max_descriptor_count: usize, counters: Arc<DiskCounters>) -> Arc<Self> {
        let (descriptor_count, next_id, closed_readers) = Default::default();
        Arc::new(Self { max_descriptor_count, counters, descriptor_count, next_id, closed_readers })
    }

    /// Opens `path`. Unless `uses_page_cache`, each read evicts its pages from the kernel's cache.
    pub fn open(self: &Arc<Self>, path: PathBuf, uses_page_cache: bool) -> io::Result<LocalReader> {
        let file = self.open_without_read_ahead(&path)?;
        let reader = LocalReader {
            readers: self.clone(),
            byte_count: file.byte_count,
            key: (path, self.next_id.fetch_add(1, Ordering::Relaxed)),
            descriptor: Descriptor::default(),
            uses_page_cache,
        };
        if self.descriptor_count.load(Ordering::Relaxed) < self.max_descriptor_count {
            self.assign_descriptor(&reader.descriptor, file);
        } else {
            self.closed_readers.lock().insert(reader.key.clone(), reader.descriptor.clone());
        }
        Ok(reader)
    }

    /// Gives a descriptor to each reader of the file `path` or of a file below it. Call it before the name changes.
    pub fn retain_files(&self, path: &Path) -> io::Result<()> {
        let mut closed_readers = self.closed_readers.lock();
        while let Some((key, descriptor)) = closed_readers.range((path.to_owned(), 0)..).next()
            && key.0.starts_with(path)
        {
            match self.open_without_read_ahead(&key.0) {
                Err(error) if error.kind() == ErrorKind::NotFound => {}
                file => self.assign_descriptor(descriptor, file?),
            }
            let key = key.clone();
            closed_readers.remove(&key);
        }
        Ok(())
    }

    /// Readers ask for exactly the columns that they need. The kernel would read up to megabytes after each.
    fn open_without_read_ahead(&self, path: &Path) -> io::Result<CountedFile> {
        let file = File::open(path)?;
        #[cfg(target_os = "linux")]
        let _ = rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::Random);
        let byte_count = file.metadata()?.len() as usize;
        Ok(CountedFile::new(file, self.counters.clone(), byte_count))
    }

    fn assign_descriptor(&self, descriptor: &Descriptor, file: CountedFile) {
        self.descriptor_count.fetch_add(usize::from(descriptor.set(file).is_ok()), Ordering::Relaxed);
    }
}

#[derive(Debug)]
pub(crate) struct LocalReader {
    readers: Arc<Readers>,
    byte_count: usize,
    key: (PathBuf, u64),
    descriptor: Descriptor,
    uses_page_cache: bool,
}

impl LocalReader {
    /// Passes the file to `read`, which reads the bytes of `range`.
    fn run_read(&self, range: Range<usize>, read: impl FnOnce(&File) -> io::Result<()>) -> io::Result<()> {
        let read_file = |file: &CountedFile| {
            file.run_operation(range.len(), read)?;
            if !self.uses_page_cache {
                evict_pages(file, range.start..range.end.next_multiple_of(rustix::param::page_size()));
            }
            Ok(())
        };
        if let Some(file) = self.descriptor.get() {
            return read_file(file);
        }
        let reopened_file = self
            .readers
            .counters
            .small_operations
            .count_operation(|| self.readers.open_without_read_ahead(&self.key.0));
        // If the name has changed meanwhile, the descriptor was assigned before that.
        match self.descriptor.get() {
            Some(file) => read_file(file),
            None => read_file(&reopened_file?),
        }
    }
}

/// Appends the bytes of `range` in `file` to `buffer`, which must have the capacity for them.
fn append_range(file: &File, mut range: Range<usize>, buffer: &mut Vec<u8>) -> io::Result<()> {
    while !range.is_empty() {
        let read_bytes = rustix::io::retry_on_intr(|| {
            let unread = &mut buffer.spare_capacity_mut()[..range.len()];
            rustix::io::pread(file, unread, range.start as u64).map(|(initialized, _)| initialized.len())
        })?;
        if read_bytes == 0 {
            return Err(io::Error::new(ErrorKind::UnexpectedEof, format!("the file ends before offset {}", range.end)));
        }
        // SAFETY: `pread` has initialized the first `read_bytes` bytes of the spare capacity.
        unsafe { buffer.set_len(buffer.len() + read_bytes) };
        range.start += read_bytes;
    }
    Ok(())
}

impl DiskReader for LocalReader {
    fn byte_count(&self) -> usize {
        self.byte_count
    }

    fn read_exact_at(&self, buffer: &mut [u8], offset: usize) -> io::Result<()> {
        self.run_read(offset..offset + buffer.len(), |file| file.read_exact_at(buffer, offset as u64))
    }

    /// Unlike the default, it does not clear the buffer first.
    fn read_padded(&self, range: Range<usize>, padding_bytes: usize) -> io::Result<Vec<u8>> {
        let mut buffer = Vec::with_capacity(range.len() + padding_bytes);
        self.run_read(range.clone(), |file| append_range(file, range.clone(), &mut buffer))?;
        buffer.resize(range.len() + padding_bytes, 0);
        Ok(buffer)
    }

    fn evict_pages(&self) {
        self.descriptor.get().inspect(|file| evict_pages(file, 0..self.byte_count));
    }

    #[cfg(target_os = "linux")]
    fn prefetch_range(&self, range: Range<usize>) {
        // Only a read evicts pages, so those of a scan that ends early would stay beyond the memory limit.
        if !self.uses_page_cache {
            return;
        }
        let (Some(file), end) = (self.descriptor.get(), range.end.min(self.byte_count)) else { return };
        for start in (range.start..end).step_by(PREFETCH_STEP_BYTES) {
            let byte_count = std::num::NonZero::new((end - start).min(PREFETCH_STEP_BYTES) as u64);
            let _ = file.run_operation(PREFETCH_STEP_BYTES, |file| {
                rustix::fs::fadvise(file, start as u64, byte_count, rustix::fs::Advice::WillNeed)
            });
        }
    }
}

impl Drop for LocalReader {
    fn drop(&mut self) {
        self.readers.closed_readers.lock().remove(&self.key);
        self.readers.descriptor_count.fetch_sub(usize::from(self.descriptor.get().is_some()), Ordering::Relaxed);
    }
}

/// Drops the clean pages of `range`, which ends at a page boundary, and starts to write the dirty ones. A failure only
/// costs memory.
pub(crate) fn evict_pages(file: &CountedFile, range: Range<usize>) {
    let start = range.start - range.start % rustix::param::page_size();
    #[cfg(target_os = "linux")]
    if let Some(byte_count) = std::num::NonZero::new((range.end - start) as u64) {
        let _ = file.run_operation(range.len(), |file| {
            rustix::fs::fadvise(file, start as u64, Some(byte_count), rustix::fs::Advice::DontNeed)
        });
    }
}
