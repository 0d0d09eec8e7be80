//! Immutable columnar runs of per-user events, and the store that maintains them.
//!
//! Events arrive as [`Slice`]s. A [`Store`] turns them into [`Run`]s, merges the runs in the background and hands out
//! [`Snapshot`]s for scans. All file access goes through a [`Disk`]. `README.md` describes the files.

mod build;
mod cache;
mod derived;
mod duplicates;
mod error;
mod format;
mod identity;
mod latest_timestamp;
mod mask;
mod migration;
mod options;
mod packed;
mod run;
mod selection;
mod slice;
mod snapshot;
mod store;
pub mod sync;

pub use build::{MergeInput, Origins, PageLimits, ReadPosition};
pub use cache::{CacheSlot, CacheStatistics, CacheValue, ColumnCache};
pub use derived::{DerivedProperty, DerivedSource, FunctionInput, ValueFunction};
pub use duplicates::FileColumns;
pub use error::{Result, StorageError, WithPath};
pub use format::{
    CodeAutomaton, IdBuffer, PropertyView, StoredId, StoredIds, StoredText, StyledUuid, TextBuffer,
    get_thread_read_time,
};
pub use identity::compare_ties;
pub use options::StoreOptions;
pub use packed::{PADDING_BYTES, PackedColumn, has_wide_vectors};
pub use run::{
    Block, BlockInfo, Candidates, Dictionary, EntryDictionaries, ROWS_PER_TIME_SAMPLE, RowLookup, Run, RunReader,
    Section, StoredValue, SummaryKey, TimeSamples, UserLinks,
};
pub use slice::{MAX_SLICE_ROWS, Slice};
pub use snapshot::{RunView, Snapshot, WeakRunView};
pub use store::{
    ColumnId, Export, Installer, PreparedLoad, RunObserver, Store, StoreStatistics, WarmUpBudget, WindowLayout,
};
pub use userseq_disk::{Disk, DiskCounters, DiskFile, DiskReader, LocalDisk, MemoryDisk, OperationCounter};
