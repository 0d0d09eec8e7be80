//! Keeps the bodies of slow senders in unnamed files of the data directory, which vanish with the process.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use futures::FutureExt;
use futures::future::BoxFuture;
use rustix::process::{Resource, getrlimit};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use userseq_service::{SpoolFile, UploadSpool};
use userseq_storage::Disk;

/// All files together take at most this fraction of the free space. Downloads from S3 may take half.
const FREE_SPACE_DIVISOR: u64 = 4;
/// They take at most this fraction of the file descriptors. Connections may take half, and the stores need the rest.
const DESCRIPTOR_LIMIT_DIVISOR: u64 = 32;

pub(crate) struct DiskSpool {
    directory: PathBuf,
    disk: Arc<dyn Disk>,
    reserved_bytes: Arc<AtomicU64>,
    descriptors: Arc<Semaphore>,
}

struct SpoolReservation {
    reserved_bytes: Arc<AtomicU64>,
    byte_count: u64,
    _descriptor: OwnedSemaphorePermit,
}

impl Drop for SpoolReservation {
    fn drop(&mut self) {
        self.reserved_bytes.fetch_sub(self.byte_count, Ordering::Relaxed);
    }
}

impl DiskSpool {
    pub fn new(directory: PathBuf, disk: Arc<dyn Disk>) -> Self {
        let descriptor_count = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX) / DESCRIPTOR_LIMIT_DIVISOR;
        let descriptors = Arc::new(Semaphore::new(descriptor_count as usize));
        Self { directory, disk, reserved_bytes: Arc::default(), descriptors }
    }
}

impl UploadSpool for DiskSpool {
    fn create_file(&self, byte_count: u64) -> BoxFuture<'_, Option<SpoolFile>> {
        let Ok(_descriptor) = self.descriptors.clone().try_acquire_owned() else { return async { None }.boxed() };
        let total_bytes = self.reserved_bytes.fetch_add(byte_count, Ordering::Relaxed) + byte_count;
        let reservation =
            Box::new(SpoolReservation { reserved_bytes: self.reserved_bytes.clone(), byte_count, _descriptor });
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
