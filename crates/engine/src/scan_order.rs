//! The position of a scan in the order of service, and the account that its service is charged to.
//!
//! An account that has recently had much of the scan threads is served after the others. So accounts that compete get
//! shares in proportion to their weights, whatever the number and the estimated cost of their queries.

use std::cmp::Ordering;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// The time constant with which service stops being recent.
const USAGE_DECAY_TIME: Duration = Duration::from_secs(10);
/// This much recent service delays nothing, so that the ordinary scans of different accounts are not interleaved.
const FREE_USAGE_SECONDS: f64 = 0.8;
/// The delay that each further unit of recent service adds.
const USAGE_DELAY_RATE: f64 = 8.0;

/// The recent service of the scans of one principal, per thread and divided by their weight.
#[derive(Default)]
pub struct ScanAccount(Mutex<Option<(Instant, f64)>>);

impl ScanAccount {
    /// Returns whether the account has no service that could delay a scan.
    pub fn is_idle(&self) -> bool {
        self.get_usage_seconds(Instant::now()) < FREE_USAGE_SECONDS / 1000.0
    }

    fn get_usage_seconds(&self, now: Instant) -> f64 {
        decay_usage(*self.0.lock(), now)
    }
}

fn decay_usage(usage: Option<(Instant, f64)>, now: Instant) -> f64 {
    usage.map_or(0.0, |(time, seconds)| seconds * (-(now - time).div_duration_f64(USAGE_DECAY_TIME)).exp())
}

/// Decides which scan a free thread serves.
#[derive(Clone)]
pub struct ScanOrder {
    /// The position of the query, on a clock that all queries share.
    pub time: Duration,
    /// The account of the query's principal.
    pub account: Arc<ScanAccount>,
    /// The share of `account` against others. It must be positive.
    pub weight: f64,
}

impl ScanOrder {
    /// Returns the order of a scan at `time` that has an account of its own.
    pub fn from_time(time: Duration) -> Self {
        Self { time, account: Arc::default(), weight: 1.0 }
    }

    /// Returns `Less` if a scan of this order is now served before one of `other`.
    pub fn compare(&self, other: &Self) -> Ordering {
        let now = Instant::now();
        self.get_position_at(now).cmp(&other.get_position_at(now))
    }

    pub(crate) fn get_position_at(&self, now: Instant) -> Duration {
        let excess_seconds = (self.account.get_usage_seconds(now) - FREE_USAGE_SECONDS).max(0.0);
        self.time + Duration::from_secs_f64(excess_seconds * USAGE_DELAY_RATE)
    }

    pub(crate) fn charge_service(&self, service_time: Duration, now: Instant) {
        let mut usage = self.account.0.lock();
        *usage = Some((now, decay_usage(*usage, now) + service_time.as_secs_f64() / self.weight));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TASK_TIME: Duration = Duration::from_millis(10);

    /// Serves accounts that keep `(weight, scan_count, task_count)` scans in flight. Returns their percentages of 200 s.
    fn measure_shares(accounts: &[(f64, usize, u32)]) -> Vec<u32> {
        let mut scans = Vec::new();
        for (index, &(weight, scan_count, task_count)) in accounts.iter().enumerate() {
            let order = ScanOrder { weight, ..ScanOrder::from_time(Duration::ZERO) };
            scans.extend(vec![(index, order, task_count); scan_count]);
        }
        let (start, mut task_counts) = (Instant::now(), vec![0; accounts.len()]);
        for step in 0..20_000 {
            let now = start + TASK_TIME * step;
            let (index, order, remaining_count) =
                scans.iter_mut().min_by_key(|(_, order, _)| order.get_position_at(now)).unwrap();
            order.charge_service(TASK_TIME, now);
            task_counts[*index] += 1;
            *remaining_count -= 1;
            if *remaining_count == 0 {
                (order.time, *remaining_count) = (TASK_TIME * step, accounts[*index].2);
            }
        }
        Vec::from_iter(task_counts.iter().map(|count| count / 200))
    }

    #[test]
    fn shares_follow_weights_and_not_the_number_or_size_of_scans() {
        for (accounts, expected) in [
            ([(1.0, 16, 10), (1.0, 1, 10)], 50),
            ([(1.0, 2, 100), (1.0, 16, 1)], 50),
            ([(3.0, 12, 5), (1.0, 4, 5)], 75),
        ] {
            let shares = measure_shares(&accounts);
            assert!(shares[0].abs_diff(expected) <= 3, "{accounts:?}: {shares:?}");
        }
    }

    #[test]
    fn only_recent_service_beyond_an_ordinary_scan_delays() {
        let (order, now) = (ScanOrder::from_time(Duration::ZERO), Instant::now());
        order.charge_service(Duration::from_millis(700), now);
        assert_eq!(order.get_position_at(now), Duration::ZERO);
        order.charge_service(Duration::from_secs(5), now);
        assert!(order.get_position_at(now) > Duration::from_secs(30));
        assert_eq!(order.get_position_at(now + 2 * USAGE_DECAY_TIME), Duration::ZERO);
    }
}
