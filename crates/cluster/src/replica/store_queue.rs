//! Limits the jobs of one kind over all stores, and runs those of the stores that scans read first.
//!
//! A load or a deletion commits without the slowest nodes. Their scans then wait for it, but only in the stores of the share.

use tokio::sync::{Semaphore, SemaphorePermit};

pub(super) struct StoreQueue {
    permits: Semaphore,
    /// Is acquired first, so that few jobs of unscanned stores wait for `permits` at a time.
    unscanned_permits: Semaphore,
}

impl StoreQueue {
    /// Of the `permit_count` jobs that run at a time, at most `unscanned_permit_count` are of unscanned stores.
    pub fn new(permit_count: usize, unscanned_permit_count: usize) -> Self {
        Self { permits: Semaphore::new(permit_count), unscanned_permits: Semaphore::new(unscanned_permit_count) }
    }

    /// The job may run until the result is dropped.
    pub async fn acquire_permits(&self, is_scanned: bool) -> [Option<SemaphorePermit<'_>>; 2] {
        let unscanned_permit = if is_scanned { None } else { self.unscanned_permits.acquire().await.ok() };
        [self.permits.acquire().await.ok(), unscanned_permit]
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures::future::join_all;
    use tokio::time::{Instant, sleep};

    use super::*;

    /// Returns the second in which each job starts. All arrive at once, and take a second.
    async fn list_start_times<const N: usize>(queue: StoreQueue, scanned_flags: [bool; N]) -> Vec<u64> {
        let start_time = Instant::now();
        let run_job = async |is_scanned| {
            let _permits = queue.acquire_permits(is_scanned).await;
            let seconds = start_time.elapsed().as_secs();
            sleep(Duration::from_secs(1)).await;
            seconds
        };
        join_all(scanned_flags.map(run_job)).await
    }

    #[tokio::test(start_paused = true)]
    async fn scanned_stores_overtake_the_waiting_unscanned_ones() {
        let scanned_flags = [false, false, true, false, true];
        assert_eq!(list_start_times(StoreQueue::new(1, 1), scanned_flags).await, [0, 3, 1, 4, 2]);
        assert_eq!(list_start_times(StoreQueue::new(2, 1), scanned_flags).await, [0, 1, 0, 2, 1]);
    }
}
