//! Limits the scans that run on this node at a time. The others wait in order of arrival.
//!
//! A node refuses only hedges: the query was [admitted](super::admission), and other nodes are already scanning for it.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use userseq_model::{Error, ErrorCode, Result};

/// Enough that a few long scans do not block short ones; few enough that each has a useful share of memory.
pub(super) const MAX_RUNNING_SCANS: usize = 8;
/// A node that runs this many scans refuses hedges. They would rarely win, and would lengthen the queue that caused them.
const BUSY_SCAN_COUNT: usize = 2;

/// How a scan is treated on a busy node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Priority {
    /// The share of another replica that is slow. It is refused.
    Hedge,
    /// The first round of a query. It waits for a slot.
    FirstRound,
    /// A later round. It runs at once, since it usually reads only what the first round left in memory.
    LaterRound,
    /// The end of the share of a slower replica. It runs at once, since its query is late.
    Takeover,
}

pub(super) struct ScanSlots(Arc<Semaphore>);

impl ScanSlots {
    pub fn new() -> Self {
        Self(Semaphore::new(MAX_RUNNING_SCANS).into())
    }

    pub fn count_running_scans(&self) -> usize {
        MAX_RUNNING_SCANS - self.0.available_permits()
    }

    /// Waits until a scan may run. The slot, if the scan got one, is free again when the result is dropped.
    pub async fn acquire_slot(&self, priority: Priority) -> Result<Option<OwnedSemaphorePermit>> {
        let slots = Arc::clone(&self.0);
        match priority {
            Priority::Hedge if self.count_running_scans() >= BUSY_SCAN_COUNT => {
                Err(Error::new(ErrorCode::Overloaded, "the node is too busy for a hedge"))
            }
            Priority::Hedge | Priority::FirstRound => Ok(slots.acquire_owned().await.ok()),
            Priority::LaterRound | Priority::Takeover => Ok(slots.try_acquire_owned().ok()),
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use futures::future::try_join_all;

    use super::*;

    #[tokio::test]
    async fn priority_decides_on_a_busy_node() {
        let slots = ScanSlots::new();
        let take_slots = |count, priority| try_join_all((0..count).map(|_| slots.acquire_slot(priority)));
        let poll_slot = |priority| slots.acquire_slot(priority).now_or_never().map(|outcome| outcome.is_ok());
        let _hedges = take_slots(BUSY_SCAN_COUNT, Priority::Hedge).await.unwrap();
        assert_eq!(poll_slot(Priority::Hedge), Some(false));
        let _scans = take_slots(MAX_RUNNING_SCANS - BUSY_SCAN_COUNT, Priority::FirstRound).await.unwrap();
        assert_eq!(poll_slot(Priority::FirstRound), None);
        assert_eq!(poll_slot(Priority::LaterRound), Some(true));
    }
}
