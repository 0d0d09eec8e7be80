//! Limits the scans that run on this node at a time. The others wait in order of arrival.
//!
//! A node refuses only hedges: the query was [admitted](super::admission), and other nodes are already scanning for it.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use userseq_model::{Error, ErrorCode, Result};

/// Enough that a few long scans do not block short ones; few enough that each has a useful share of memory.
pub(super) const MAX_RUNNING_SCANS: usize = 8;

/// How a scan is treated when all slots are taken.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Priority {
    /// The share of another replica that is slow. It is refused.
    Hedge,
    /// The first round of a query. It waits.
    FirstRound,
    /// A later round. It runs at once, since it usually reads only what the first round left in memory.
    LaterRound,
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
        match (Arc::clone(&self.0).try_acquire_owned(), priority) {
            (Ok(slot), _) => Ok(Some(slot)),
            (Err(_), Priority::Hedge) => Err(Error::new(ErrorCode::Overloaded, "no scan slot is free")),
            (Err(_), Priority::FirstRound) => Ok(Arc::clone(&self.0).acquire_owned().await.ok()),
            (Err(_), Priority::LaterRound) => Ok(None),
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use futures::future::try_join_all;

    use super::*;

    #[tokio::test]
    async fn priority_decides_when_all_slots_are_taken() {
        let slots = ScanSlots::new();
        let _taken = try_join_all((0..MAX_RUNNING_SCANS).map(|_| slots.acquire_slot(Priority::Hedge))).await.unwrap();
        let poll_slot = |priority| slots.acquire_slot(priority).now_or_never().map(|outcome| outcome.is_ok());
        assert_eq!(poll_slot(Priority::Hedge), Some(false));
        assert_eq!(poll_slot(Priority::FirstRound), None);
        assert_eq!(poll_slot(Priority::LaterRound), Some(true));
    }
}
