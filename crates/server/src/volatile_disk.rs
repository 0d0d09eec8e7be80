//! The directory for files that outlast the process but not the machine's boot.

use std::fs::{self, DirBuilder};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::sync::Arc;

use userseq_storage::{Disk, LocalDisk};

/// A file system in memory on Linux. No backup or snapshot of a disk includes it.
const PARENT_DIRECTORY: &str = "/dev/shm";
const PRIVATE_MODE: u32 = 0o700;

/// Opens this user's directory. Fails if there is no such file system, or another user can write to the directory.
pub(crate) fn open_volatile_disk() -> io::Result<Arc<dyn Disk>> {
    let user_id = rustix::process::geteuid().as_raw();
    let path = format!("{PARENT_DIRECTORY}/userseq-{user_id}");
    let add_path = |error: io::Error| io::Error::new(error.kind(), format!("{path}: {error}"));
    match DirBuilder::new().mode(PRIVATE_MODE).create(&path) {
        Err(error) if error.kind() == ErrorKind::AlreadyExists => {}
        outcome => outcome.map_err(add_path)?,
    }
    let metadata = fs::symlink_metadata(&path).map_err(add_path)?;
    if !metadata.is_dir() || metadata.uid() != user_id || metadata.mode() & 0o777 != PRIVATE_MODE {
        return Err(add_path(io::Error::other(format!(
            "not a directory of user {user_id} with mode {PRIVATE_MODE:o}"
        ))));
    }
    Ok(Arc::new(LocalDisk::open(&path).map_err(add_path)?))
}
