//! The one scan thread of a machine whose scans cost simulated time.
//!
//! It serves one unit at a time, of the scan that the engine's pool would choose. Every unit is cached, and messages and
//! other jobs do not compete for its core.

use std::collections::VecDeque;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};
use tokio::time::{Instant, sleep_until};
use userseq_engine::SimulatedScan;
use userseq_model::{HashRange, Query};
use userseq_runtime::Budget;

/// What the first round of an analysis costs on one machine. It is proportional to the width of the scanned hashes.
#[derive(Clone, Copy)]
pub struct ScanCost {
    /// The number of units in the whole hash space. A scan is preempted or shortened only between them.
    pub unit_count: u64,
    /// Returns the time that one unit of a query takes at a `speed` of 1.
    pub get_unit_duration: fn(&Query) -> Duration,
    /// Divides that time.
    pub speed: f64,
}

impl ScanCost {
    fn get_unit_width(self) -> u64 {
        u64::MAX / self.unit_count
    }

    fn compute_duration(self, query: &Query, unit: HashRange) -> Duration {
        (self.get_unit_duration)(query).mul_f64(unit.width() as f64 / self.get_unit_width() as f64 / self.speed)
    }
}

struct QueuedScan {
    scan: SimulatedScan,
    remaining_units: VecDeque<HashRange>,
    /// Is dropped when the scan has been served.
    _completion: oneshot::Sender<()>,
}

pub(crate) struct ScanThread {
    queue: Mutex<Vec<QueuedScan>>,
    arrival: Notify,
    budget: Mutex<Budget>,
}

impl ScanThread {
    pub(crate) fn new() -> Self {
        let budget = Budget::new(1, Instant::now().into_std());
        Self { queue: Mutex::default(), arrival: Notify::new(), budget: budget.into() }
    }

    /// Returns once [`Self::serve_scans`] has served `scan`.
    pub(crate) async fn wait_for_service(&self, scan: SimulatedScan, cost: ScanCost) {
        let (_completion, receiver) = oneshot::channel();
        let remaining_units = scan.start_pass(cost.get_unit_width()).into();
        self.queue.lock().push(QueuedScan { scan, remaining_units, _completion });
        self.arrival.notify_one();
        _ = receiver.await;
    }

    /// Runs the thread. `get_cost` returns the machine's current cost.
    pub(crate) async fn serve_scans(&self, get_cost: impl Fn() -> ScanCost) {
        loop {
            self.arrival.notified().await;
            // Timers round up to milliseconds, which must not accumulate.
            let mut busy_until = Instant::now();
            while let Some(mut queued) = self.take_next_scan() {
                // The scan may have given up any of its units, not only the last ones.
                let mut units = std::iter::from_fn(|| queued.remaining_units.pop_front());
                let Some(unit) = units.find(|unit| queued.scan.claim_unit(*unit)) else { continue };
                let duration = get_cost().compute_duration(queued.scan.get_query(), unit);
                busy_until += duration;
                sleep_until(busy_until).await;
                self.budget.lock().record_scans(duration, Duration::ZERO, Instant::now().into_std());
                queued.scan.update_pool_usage(|usage| usage.service_time += duration);
                let mut queue = self.queue.lock();
                queue.iter().for_each(|other| other.scan.update_pool_usage(|usage| usage.queue_time += duration));
                if !queued.remaining_units.is_empty() {
                    queue.insert(0, queued);
                }
            }
        }
    }

    /// See [`userseq_runtime::Environment::get_transfer_share`].
    pub(crate) fn get_transfer_share(&self) -> f64 {
        self.budget.lock().get_transfer_share(Instant::now().into_std())
    }

    fn take_next_scan(&self) -> Option<QueuedScan> {
        let mut queue = self.queue.lock();
        let index = (0..queue.len()).min_by_key(|index| queue[*index].scan.get_priority())?;
        Some(queue.remove(index))
    }
}
