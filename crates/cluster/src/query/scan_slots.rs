//! Limits the scans that run on this node at a time. A scan waits while too many precede it in the order of service, but
//! not for long scans: while none starts, the waiting ones start one at a time, and the scan threads serve the short ones
//! first. Admission bounds their number.
//!
//! A node refuses only hedges: the query was [admitted](super::admission), and other nodes are already scanning for it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use tokio::time::{Instant, timeout_at};
use userseq_engine::{ScanAccount, ScanOrder};
use userseq_model::{Error, ErrorCode, Result};

use super::ticket::QueryOrder;

/// Enough to keep the scan threads busy; few enough that each has a useful share of memory.
pub(super) const MAX_RUNNING_SCANS: usize = 8;
/// A node refuses a hedge that this many scans would precede. It would rarely win, and would lengthen the queue that
/// caused it.
const BUSY_SCAN_COUNT: usize = 2;
/// A scan stops waiting once no slot has been acquired for this long.
const STALL_TIMEOUT: Duration = Duration::from_millis(500);
/// During a stall, the next scan starts when the previous one has ended or has run for this long.
const STALLED_START_INTERVAL: Duration = Duration::from_millis(100);

/// How a scan is treated on a busy node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Priority {
    /// The share of another replica that is slow. It runs at once or is refused.
    Hedge,
    /// The first round of a query. It waits for a slot.
    FirstRound,
    /// A later round. It runs at once, since it usually reads only what the first round left in memory.
    LaterRound,
    /// A part of the share of a slower replica. It runs at once, since its query is late.
    Takeover,
}

impl Priority {
    /// Returns whether the users stay in another node's share. Those of a node that has failed do not.
    pub fn is_foreign(self) -> bool {
        matches!(self, Self::Hedge | Self::Takeover)
    }
}

pub(super) struct ScanSlots {
    state: Mutex<State>,
    releases: Notify,
}

struct State {
    /// The running and the waiting scans, in order of arrival.
    scans: BTreeMap<u64, Scan>,
    /// By principal hash.
    accounts: BTreeMap<u64, Arc<ScanAccount>>,
    /// When a scan last started that did not have to wait for a stall.
    last_acquisition_time: Instant,
    /// The scan that started last because of a stall, and when, unless it has ended.
    stalled_start: Option<(u64, Instant)>,
}

struct Scan {
    order: ScanOrder,
    is_running: bool,
}

/// Counts a scan until it is dropped.
pub(super) struct Slot {
    slots: Arc<ScanSlots>,
    scan_id: u64,
}

impl ScanSlots {
    pub fn new() -> Arc<Self> {
        let state = State {
            scans: BTreeMap::new(),
            accounts: BTreeMap::new(),
            last_acquisition_time: Instant::now(),
            stalled_start: None,
        };
        Arc::new(Self { state: state.into(), releases: Notify::new() })
    }

    /// Returns `order` with this node's account of its principal.
    pub fn get_scan_order(&self, QueryOrder { time, principal_hash, weight }: QueryOrder) -> ScanOrder {
        let accounts = &mut self.state.lock().accounts;
        if !accounts.contains_key(&principal_hash) {
            accounts.retain(|_, account| Arc::strong_count(account) > 1 || !account.is_idle());
        }
        ScanOrder { time, account: Arc::clone(accounts.entry(principal_hash).or_default()), weight }
    }

    pub fn count_running_scans(&self) -> usize {
        self.state.lock().scans.values().filter(|scan| scan.is_running).count()
    }

    /// Returns the number of running scans that are served no later than one of `order`.
    pub fn count_scans_until(&self, order: &ScanOrder) -> usize {
        self.state.lock().scans.values().filter(|scan| scan.is_running && scan.order.compare(order).is_le()).count()
    }

    /// Waits until a scan of `order` may run.
    pub async fn acquire_slot(self: &Arc<Self>, priority: Priority, order: ScanOrder) -> Result<Slot> {
        if priority == Priority::Hedge && self.count_scans_until(&order) >= BUSY_SCAN_COUNT {
            return Err(Error::new(ErrorCode::Overloaded, "the node is too busy for a hedge"));
        }
        let slot = {
            let scans = &mut self.state.lock().scans;
            let scan_id = scans.last_key_value().map_or(0, |(scan_id, _)| scan_id + 1);
            scans.insert(scan_id, Scan { order, is_running: false });
            Slot { slots: Arc::clone(self), scan_id }
        };
        loop {
            let release = self.releases.notified();
            let Err(deadline) = self.state.lock().try_start(slot.scan_id, priority) else { return Ok(slot) };
            let _ = timeout_at(deadline, release).await;
        }
    }
}

impl State {
    /// The error is the time at which the wait ends, unless another scan starts before.
    fn try_start(&mut self, scan_id: u64, priority: Priority) -> Result<(), Instant> {
        let order = &self.scans[&scan_id].order;
        let preceding =
            self.scans.iter().filter(|(id, scan)| scan.order.compare(order).then(scan_id.cmp(id).reverse()).is_lt());
        let deadline = self.last_acquisition_time + STALL_TIMEOUT;
        let deadline = self.stalled_start.map_or(deadline, |(_, time)| deadline.max(time + STALLED_START_INTERVAL));
        if preceding.count() < MAX_RUNNING_SCANS {
            self.last_acquisition_time = Instant::now();
        } else if priority == Priority::FirstRound {
            if deadline > Instant::now() {
                return Err(deadline);
            }
            self.stalled_start = Some((scan_id, Instant::now()));
        }
        self.scans.entry(scan_id).and_modify(|scan| scan.is_running = true);
        Ok(())
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        let mut state = self.slots.state.lock();
        state.scans.remove(&self.scan_id);
        state.stalled_start.take_if(|(scan_id, _)| *scan_id == self.scan_id);
        drop(state);
        self.slots.releases.notify_waiters();
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use futures::future::try_join_all;

    use super::*;

    fn create_order(seconds: u64) -> ScanOrder {
        ScanOrder::from_time(Duration::from_secs(seconds))
    }

    #[tokio::test(start_paused = true)]
    async fn a_scan_does_not_wait_for_long_scans() {
        let (slots, start) = (ScanSlots::new(), Instant::now());
        let take_slot = || slots.acquire_slot(Priority::FirstRound, create_order(0));
        let _long_scans = try_join_all((0..MAX_RUNNING_SCANS).map(|_| take_slot())).await.unwrap();
        for _ in 0..2 {
            assert!(tokio::time::timeout(10 * STALL_TIMEOUT, take_slot()).await.is_ok());
            assert_eq!(start.elapsed(), STALL_TIMEOUT);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_stall_starts_one_scan_at_a_time() {
        let (slots, start) = (ScanSlots::new(), Instant::now());
        let take_slot = || slots.acquire_slot(Priority::FirstRound, create_order(0));
        let _long_scans = try_join_all((0..MAX_RUNNING_SCANS + 5).map(|_| take_slot())).await.unwrap();
        assert_eq!(start.elapsed(), STALL_TIMEOUT + 4 * STALLED_START_INTERVAL);
    }

    #[tokio::test(start_paused = true)]
    async fn priority_decides_on_a_busy_node() {
        let slots = ScanSlots::new();
        let take_slots =
            |count, priority| try_join_all((0..count).map(|_| slots.acquire_slot(priority, create_order(1))));
        let poll_slot =
            |priority| slots.acquire_slot(priority, create_order(1)).now_or_never().map(|outcome| outcome.is_ok());
        let _hedges = take_slots(BUSY_SCAN_COUNT, Priority::Hedge).await.unwrap();
        assert_eq!(poll_slot(Priority::Hedge), Some(false));
        let _scans = take_slots(MAX_RUNNING_SCANS - BUSY_SCAN_COUNT, Priority::FirstRound).await.unwrap();
        assert_eq!(poll_slot(Priority::FirstRound), None);
        assert_eq!(poll_slot(Priority::LaterRound), Some(true));
        assert!(slots.acquire_slot(Priority::Hedge, create_order(0)).await.is_ok(), "an earlier query goes first");
    }

    #[tokio::test(start_paused = true)]
    async fn scans_start_in_the_order_of_service() {
        let slots = ScanSlots::new();
        let take_slot = |seconds| Box::pin(slots.acquire_slot(Priority::FirstRound, create_order(seconds)));
        let mut running = try_join_all((0..MAX_RUNNING_SCANS).map(|_| take_slot(1))).await.unwrap();
        let (mut late_scan, mut early_scan) = (take_slot(3), take_slot(2));
        assert!((&mut late_scan).now_or_never().is_none() && (&mut early_scan).now_or_never().is_none());
        assert!(take_slot(0).now_or_never().is_some(), "it precedes all running scans");
        running.pop();
        assert!((&mut late_scan).now_or_never().is_none() && early_scan.now_or_never().is_some());
    }
}
