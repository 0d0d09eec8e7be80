//! Limits the scans that run on this node at a time. The others wait in order of arrival, but not for long scans:
//! while no slot changes hands, they run without one, and the scan threads serve the short ones first.
//!
//! A node refuses only hedges: the query was [admitted](super::admission), and other nodes are already scanning for it.

use std::pin::pin;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, timeout_at};
use userseq_model::{Error, ErrorCode, Result};

/// Enough to keep the scan threads busy; few enough that each has a useful share of memory.
pub(super) const MAX_RUNNING_SCANS: usize = 8;
/// A node refuses a hedge that this many scans would precede. It would rarely win, and would lengthen the queue that
/// caused it.
const BUSY_SCAN_COUNT: usize = 2;
/// A scan stops waiting once no slot has been acquired for this long.
const STALL_TIMEOUT: Duration = Duration::from_millis(500);

/// How a scan is treated on a busy node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Priority {
    /// The share of another replica that is slow. It runs at once or is refused.
    Hedge,
    /// The first round of a query. It waits for a slot.
    FirstRound,
    /// A later round. It runs at once, since it usually reads only what the first round left in memory.
    LaterRound,
    /// The end of the share of a slower replica. It runs at once, since its query is late.
    Takeover,
}

pub(super) struct ScanSlots {
    permits: Arc<Semaphore>,
    last_acquisition_time: Mutex<Instant>,
    /// The arrival time of the query of each running scan.
    arrival_times: Mutex<Vec<Weak<Duration>>>,
}

/// Counts a scan as running until it is dropped.
pub(super) struct Slot {
    _permit: Option<OwnedSemaphorePermit>,
    _arrival_time: Arc<Duration>,
}

impl ScanSlots {
    pub fn new() -> Self {
        Self {
            permits: Semaphore::new(MAX_RUNNING_SCANS).into(),
            last_acquisition_time: Instant::now().into(),
            arrival_times: Mutex::default(),
        }
    }

    pub fn count_running_scans(&self) -> usize {
        self.count_scans_until(Duration::MAX)
    }

    /// Returns the number of running scans whose query arrived no later than `arrival_time`.
    pub fn count_scans_until(&self, arrival_time: Duration) -> usize {
        self.arrival_times.lock().iter().filter_map(Weak::upgrade).filter(|time| **time <= arrival_time).count()
    }

    /// Waits until a scan may run for the query that arrived at `arrival_time`.
    pub async fn acquire_slot(&self, priority: Priority, arrival_time: Duration) -> Result<Slot> {
        let permits = Arc::clone(&self.permits);
        let permit = match priority {
            Priority::Hedge if self.count_scans_until(arrival_time) >= BUSY_SCAN_COUNT => {
                return Err(Error::new(ErrorCode::Overloaded, "the node is too busy for a hedge"));
            }
            Priority::FirstRound => self.wait_for_permit().await,
            Priority::Hedge | Priority::LaterRound | Priority::Takeover => permits.try_acquire_owned().ok(),
        };
        if permit.is_some() {
            *self.last_acquisition_time.lock() = Instant::now();
        }
        let (arrival_time, mut arrival_times) = (Arc::new(arrival_time), self.arrival_times.lock());
        arrival_times.retain(|time| time.strong_count() > 0);
        arrival_times.push(Arc::downgrade(&arrival_time));
        Ok(Slot { _permit: permit, _arrival_time: arrival_time })
    }

    /// Returns `None` if long scans hold all permits.
    async fn wait_for_permit(&self) -> Option<OwnedSemaphorePermit> {
        let mut acquisition = pin!(Arc::clone(&self.permits).acquire_owned());
        let get_deadline = || *self.last_acquisition_time.lock() + STALL_TIMEOUT;
        loop {
            match timeout_at(get_deadline(), &mut acquisition).await {
                Ok(permit) => return permit.ok(),
                Err(_) if get_deadline() <= Instant::now() => return None,
                Err(_) => {}
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use futures::future::try_join_all;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_scan_does_not_wait_for_long_scans() {
        let (slots, start) = (ScanSlots::new(), Instant::now());
        let take_slot = || slots.acquire_slot(Priority::FirstRound, Duration::ZERO);
        let _long_scans = try_join_all((0..MAX_RUNNING_SCANS).map(|_| take_slot())).await.unwrap();
        for _ in 0..2 {
            assert!(tokio::time::timeout(10 * STALL_TIMEOUT, take_slot()).await.is_ok());
            assert_eq!(start.elapsed(), STALL_TIMEOUT);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn priority_decides_on_a_busy_node() {
        let (slots, arrival_time) = (ScanSlots::new(), Duration::from_secs(1));
        let take_slots = |count, priority| try_join_all((0..count).map(|_| slots.acquire_slot(priority, arrival_time)));
        let poll_slot =
            |priority| slots.acquire_slot(priority, arrival_time).now_or_never().map(|outcome| outcome.is_ok());
        let _hedges = take_slots(BUSY_SCAN_COUNT, Priority::Hedge).await.unwrap();
        assert_eq!(poll_slot(Priority::Hedge), Some(false));
        let _scans = take_slots(MAX_RUNNING_SCANS - BUSY_SCAN_COUNT, Priority::FirstRound).await.unwrap();
        assert_eq!(poll_slot(Priority::FirstRound), None);
        assert_eq!(poll_slot(Priority::LaterRound), Some(true));
        assert!(slots.acquire_slot(Priority::Hedge, Duration::ZERO).await.is_ok(), "an older query goes first");
    }
}
