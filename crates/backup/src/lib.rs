//! Copies one snapshot of a dataset out of a cluster, and into another.
//!
//! The snapshot is pinned and cut into *parts* by user hash, whatever the cluster's partitions are. Each part is one
//! Parquet file, and becomes one part of a bulk load. `docs/backup.md` describes the files.

mod error;
mod location;
mod manifest;
mod restore;
mod save;
mod snapshot;

pub use error::{BackupError, Result};
pub use location::Location;
pub use manifest::{Manifest, PartFile};
pub use restore::restore_backup;
pub use save::{export_snapshot, save_backup};
pub use snapshot::{SnapshotOptions, SnapshotPlan, TablePlan, count_events};

/// Receives the numbers of finished parts and of all parts.
pub type ReportProgress<'a> = &'a (dyn Fn(u64, u64) + Sync);
