//! Bounds the memory of the exports that a node streams at one time.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use userseq_cluster::NodeConfig;
use userseq_model::{Error, ErrorCode, Result};

/// The memory for exports on a node without a memory limit.
const DEFAULT_EXPORT_BYTES: u64 = 8 << 30;
/// An export holds two pages, a batch in two forms and a row group, whose sizes are multiples of that of a page.
const PAGES_PER_EXPORT: usize = 6;
const PAGES_PER_ROW_GROUP: usize = 2;
/// The buffers of a Parquet writer for one column.
const WRITER_BYTES_PER_COLUMN: usize = 256 << 10;
/// Each row group adds about 1 KB per column to the footer, which stays in memory, so wide ones are larger.
const ROW_GROUP_BYTES_PER_COLUMN: usize = 64 << 10;
const BYTES_PER_PERMIT: usize = 1 << 20;
/// Long enough for the files of a parallel backup to take turns.
const ADMISSION_TIMEOUT: Duration = Duration::from_secs(300);

/// Admits exports in the order of their arrival, within a quarter of the memory limit.
pub(super) struct ExportBudget {
    permits: Arc<Semaphore>,
    permit_count: usize,
    page_bytes: usize,
    waiting_count: AtomicUsize,
}

/// The memory that is reserved for one export.
pub struct ExportPermit {
    budget: Arc<ExportBudget>,
    /// The encoded size at which the export must end a row group.
    pub max_row_group_bytes: usize,
    _permit: OwnedSemaphorePermit,
}

impl ExportPermit {
    /// Returns whether another export waits for memory.
    pub fn is_contended(&self) -> bool {
        self.budget.waiting_count.load(Ordering::Relaxed) > 0
    }
}

/// Counts one waiting export until it is dropped.
struct WaitGuard<'a>(&'a AtomicUsize);

impl Drop for WaitGuard<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Ordering::Relaxed);
    }
}

impl ExportBudget {
    pub fn new(config: &NodeConfig) -> Arc<Self> {
        let budget_bytes = config.memory_limit.map_or(DEFAULT_EXPORT_BYTES, |limit| limit / 4);
        let (permit_count, page_bytes) =
            ((budget_bytes as usize / BYTES_PER_PERMIT).max(1), config.get_export_page_bytes());
        Arc::new(Self {
            permits: Arc::new(Semaphore::new(permit_count)),
            permit_count,
            page_bytes,
            waiting_count: 0.into(),
        })
    }

    /// Waits until an export of `column_count` columns fits. One that exceeds the whole budget runs alone.
    pub async fn admit_export(self: &Arc<Self>, column_count: usize) -> Result<ExportPermit> {
        let byte_count =
            self.page_bytes * PAGES_PER_EXPORT + column_count * (WRITER_BYTES_PER_COLUMN + ROW_GROUP_BYTES_PER_COLUMN);
        let permit_count = byte_count.div_ceil(BYTES_PER_PERMIT).min(self.permit_count) as u32;
        self.waiting_count.fetch_add(1, Ordering::Relaxed);
        let _guard = WaitGuard(&self.waiting_count);
        let Ok(Ok(permit)) =
            tokio::time::timeout(ADMISSION_TIMEOUT, self.permits.clone().acquire_many_owned(permit_count)).await
        else {
            let message = format!("other exports have used this node's memory for exports for {ADMISSION_TIMEOUT:?}");
            return Err(Error::new(ErrorCode::Overloaded, message));
        };
        let max_row_group_bytes = self.page_bytes * PAGES_PER_ROW_GROUP + column_count * ROW_GROUP_BYTES_PER_COLUMN;
        Ok(ExportPermit { budget: self.clone(), max_row_group_bytes, _permit: permit })
    }
}

#[cfg(test)]
mod tests {
    use futures::poll;

    use super::*;

    #[tokio::test]
    async fn an_export_waits_until_earlier_ones_release_their_memory() -> Result<()> {
        let budget = ExportBudget::new(&NodeConfig { memory_limit: Some(1_000_000_000), ..NodeConfig::default() });
        let permits = [budget.admit_export(10).await?, budget.admit_export(10).await?];
        assert!(!permits[0].is_contended());
        let mut admission = Box::pin(budget.admit_export(1000));
        assert!(poll!(&mut admission).is_pending());
        assert!(permits[0].is_contended());
        drop(permits);
        assert!(!admission.await?.is_contended());
        Ok(())
    }
}
