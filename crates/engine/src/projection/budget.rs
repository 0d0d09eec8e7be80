//! Limits what a scan builds of a cell. It reads the runs of a cell that needs more, and leaves that to a background job.

use std::sync::atomic::Ordering;

use userseq_storage::StorageError;

use super::cache::ProjectionCache;

/// Building a row costs about as much as scanning this many in the runs, less their cost in a projection.
const SCANNED_ROWS_PER_BUILT_ROW: usize = 24;
/// A scan may build this many rows of any cell, which takes about 50 microseconds.
pub(super) const MIN_SCAN_BUDGET_ROWS: usize = 2048;

pub(super) enum BuildError {
    Storage(StorageError),
    /// The build exceeds its budget, or the cache has no room for it.
    Deferred,
    /// A user of the cell has so many rows that no build has the memory for them, or a needed attribute was refused.
    TooLarge,
}

impl From<StorageError> for BuildError {
    fn from(error: StorageError) -> Self {
        Self::Storage(error)
    }
}

impl BuildError {
    /// Moves a storage error to the outer result.
    pub fn extract_storage_error<T>(outcome: Result<T, Self>) -> Result<Result<T, Self>, StorageError> {
        match outcome {
            Err(Self::Storage(error)) => Err(error),
            outcome => Ok(outcome),
        }
    }
}

/// What one visit of a cell may build, over all steps of a funnel.
pub(super) struct BuildBudget<'a> {
    pub cache: &'a ProjectionCache,
    /// Other work counts as the rows that could be built in its time.
    pub remaining_rows: usize,
    /// The least [`Part::last_use_time`](super::part::Part::last_use_time) of the parts afterwards.
    pub use_time: i64,
    /// New parts need the cache to be within this size, once it has dropped parts that were used much earlier.
    pub max_cache_bytes: Option<usize>,
    /// Whether it waits for other exclusive visits of the cell, so that they build each part once.
    pub is_exclusive: bool,
}

impl<'a> BuildBudget<'a> {
    /// Allows what costs less than scanning the runs of a cell that has `row_count` rows in its parts.
    pub fn for_scan(cache: &'a ProjectionCache, row_count: usize) -> Self {
        let remaining_rows =
            (row_count / SCANNED_ROWS_PER_BUILT_ROW).max(cache.min_scan_budget_rows.load(Ordering::Relaxed));
        Self { cache, remaining_rows, use_time: cache.get_time() as i64, max_cache_bytes: None, is_exclusive: true }
    }

    pub fn charge_rows(&mut self, row_count: usize) -> Result<(), BuildError> {
        self.remaining_rows = self.remaining_rows.checked_sub(row_count).ok_or(BuildError::Deferred)?;
        Ok(())
    }

    /// Like [`Self::charge_rows`], for rows of new parts.
    pub fn charge_new_rows(&mut self, row_count: usize) -> Result<(), BuildError> {
        if row_count > self.cache.get_max_build_rows() {
            return Err(BuildError::TooLarge);
        }
        self.charge_rows(row_count)?;
        let is_full = |max_bytes| row_count > 0 && !self.cache.make_room(max_bytes, self.use_time);
        if self.max_cache_bytes.is_some_and(is_full) { Err(BuildError::Deferred) } else { Ok(()) }
    }
}
