//! Copies one snapshot of a dataset out of a cluster, and into another.
//!
//! The snapshot is pinned and cut into *parts* by user hash, whatever the cluster's partitions are. Each part is one
//! Parquet file or, in an incremental backup, some tiles of several, and becomes one part of a bulk load.
//! `docs/backup.md` describes the files.

mod chain;
mod dashboards;
mod definition;
mod erasures;
mod error;
mod export;
mod location;
mod manifest;
mod restore;
mod restore_parts;
mod save;
mod snapshot;
mod views;

pub use chain::PreviousBackup;
pub use error::{BackupError, Result};
pub use export::export_snapshot;
pub use location::Location;
pub use manifest::{Manifest, PartFile};
pub use restore::{RestoreOptions, RestoreOutcome, restore_backup};
pub use save::save_backup;
pub use snapshot::{SnapshotOptions, SnapshotPlan, TablePlan, count_events};

/// Receives the numbers of finished parts and of all parts.
pub type ReportProgress<'a> = &'a (dyn Fn(u64, u64) + Sync);
