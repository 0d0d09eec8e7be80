//! Immutable columnar runs of per-user events, and the store that maintains them.

mod disk;

pub use disk::{Disk, DiskFile, LocalDisk, MemoryDisk};
