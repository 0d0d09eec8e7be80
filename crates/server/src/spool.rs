//! Keeps the bodies of slow senders in unnamed files of the data directory, which vanish with the process.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use futures::FutureExt;
use futures::future::BoxFuture;
use userseq_service::{SpoolFile, UploadSpool};
use userseq_storage::Disk;

/// All files together take at most this fraction of the free space. Downloads from S3 may take half.
const FREE_SPACE_DIVISOR: u64 = 4;

pub(crate) struct DiskSpool {
    directory: PathBuf,
    disk: Arc<dyn Disk>,
    reserved_bytes: Arc<AtomicU64>,
}

struct SpoolReservation {
    reserved_bytes: Arc<AtomicU64>,
    byte_count: u64,
}

impl Drop for SpoolReservation {
    fn drop(&mut self) {
        self.reserved_bytes.fetch_sub(self.byte_count, Ordering::Relaxed);
    }
}

impl DiskSpool {
    pub fn new(directory: PathBuf, disk: Arc<dyn Disk>) -> Self {
        Self { directory, disk, reserved_bytes: Arc::default() }
    }
}

impl UploadSpool for DiskSpool {
    fn create_file(&self, byte_count: u64) -> BoxFuture<'_, Option<SpoolFile>> {
        let total_bytes = self.reserved_bytes.fetch_add(byte_count, Ordering::Relaxed) + byte_count;
        let reservation = Box::new(SpoolReservation { reserved_bytes: self.reserved_bytes.clone(), byte_count });
        let (directory, disk) = (self.directory.clone(), self.disk.clone());
        let create_file = move || {
            disk.available_bytes()
                .ok()
                .filter(|available_bytes| total_bytes <= available_bytes / FREE_SPACE_DIVISOR)?;
            let file = tempfile::tempfile_in(directory).ok()?;
            Some(SpoolFile { handle: Box::new(tokio::fs::File::from_std(file)), reservation })
        };
        tokio::task::spawn_blocking(create_file).map(|outcome| outcome.ok().flatten()).boxed()
    }
}
