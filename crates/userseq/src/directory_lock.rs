//! Keeps two processes from using one data directory.

use std::fs::{self, File, TryLockError};
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, bail};

use crate::connection::wait_until;

/// A killed process holds its lock, and its port, until the kernel has freed its memory.
const RELEASE_TIMEOUT: Duration = Duration::from_secs(5);

/// Creates `directory` if it is missing, and locks it until the returned file is closed or the process ends.
pub async fn lock_directory(directory: &Path) -> Result<File> {
    let describe_failure = || format!("cannot use the data directory {}", directory.display());
    let file = fs::create_dir_all(directory).and_then(|()| File::open(directory)).with_context(describe_failure)?;
    wait_until(RELEASE_TIMEOUT, async || !matches!(file.try_lock(), Err(TryLockError::WouldBlock))).await;
    match file.try_lock() {
        Err(TryLockError::WouldBlock) => bail!("{}: another userseq process is using it", describe_failure()),
        outcome => outcome.map(|()| file).with_context(describe_failure),
    }
}
