//! Decides whether this node can [take over](super::takeover) users from a straggler, and how many a straggler gives up.

use std::collections::VecDeque;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use userseq_engine::ScanProgress;
use userseq_model::{HashRange, intersect_ranges};
use userseq_storage::CacheStatistics;

/// Twice the queries that a cluster runs at a time.
const MAX_SCAN_COUNT: usize = 64;
/// A takeover lasts at most this fraction of the helper's own scan, so that it does not become the straggler.
const MAX_DURATION_FRACTION: f64 = 0.6;
/// How many times as long users take that are not cached, and those whose projection is not built.
const UNCACHED_COST_FACTOR: f64 = 5.0;
const UNPROJECTED_COST_FACTOR: f64 = 12.0;
/// Such users move once the straggler is late by this many times what they would add to the helper's own scan.
const MIN_LATENESS_FACTOR: f64 = 2.0;
/// Takeovers and hedges that read from disk get at most this fraction of a busy node's time, after a burst of [`MAX_COLD_SECONDS`].
const MAX_COLD_FRACTION: f64 = 0.02;
const MAX_COLD_SECONDS: f64 = 0.4;
/// A scan that has waited for the disk for this fraction of its time was not cached either.
const MIN_UNCACHED_DISK_FRACTION: f64 = 0.25;
/// What a takeover costs besides its scan: four messages, a plan and a merge.
const FIXED_SECONDS: f64 = 0.008;
/// A cache is too small if it has evicted one part in this many of its capacity, still in use, within the period.
const MAX_DISPLACED_DIVISOR: usize = 8;
const CACHE_PRESSURE_PERIOD: Duration = Duration::from_secs(5);

/// What a helper can take.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Offer {
    /// Coalesced.
    pub ranges: Vec<HashRange>,
    max_width: u64,
    /// Its time per hash for this query.
    seconds_per_hash: f64,
}

/// This node's scan of its own share for one query.
#[derive(Clone, Copy)]
pub(super) struct FinishedScan {
    /// Identifies the query.
    pub order_time: Duration,
    pub width: u128,
    pub seconds: f64,
    pub disk_seconds: f64,
    pub end_time: Instant,
    pub has_projection: bool,
}

/// What this node's recent scans have shown.
#[derive(Default)]
pub(super) struct ScanHistory {
    scans: VecDeque<FinishedScan>,
    /// The cache's count of displaced bytes at each change within the last period, and before the first of those.
    displacements: VecDeque<(Instant, u64)>,
    earlier_displaced_bytes: u64,
    /// When the takeovers and hedges that have read from disk will be within their fraction of the time.
    cold_debt_end: Option<Instant>,
}

impl ScanHistory {
    pub fn add_scan(&mut self, scan: FinishedScan) {
        self.scans.truncate(MAX_SCAN_COUNT);
        self.scans.push_front(scan);
    }

    /// Returns whether the cache is too small for the scans.
    pub fn has_cache_pressure(
        &mut self,
        CacheStatistics { displaced_bytes, capacity_bytes, .. }: CacheStatistics,
    ) -> bool {
        if self.displacements.back().map_or(self.earlier_displaced_bytes, |(_, byte_count)| *byte_count)
            != displaced_bytes
        {
            self.displacements.push_back((Instant::now(), displaced_bytes));
        }
        while let Some((_, byte_count)) =
            self.displacements.pop_front_if(|(time, _)| time.elapsed() >= CACHE_PRESSURE_PERIOD)
        {
            self.earlier_displaced_bytes = byte_count;
        }
        displaced_bytes.saturating_sub(self.earlier_displaced_bytes) > (capacity_bytes / MAX_DISPLACED_DIVISOR) as u64
    }

    /// The debt is bounded, so that the budget returns soon after an idle node has served many hedges.
    pub fn charge_cold_scan(&mut self, seconds: f64) {
        let get_duration = |seconds| Duration::from_secs_f64(seconds / MAX_COLD_FRACTION);
        let start = self.cold_debt_end.map_or(Instant::now(), |end| end.max(Instant::now()));
        self.cold_debt_end =
            Some((start + get_duration(seconds)).min(Instant::now() + get_duration(2.0 * MAX_COLD_SECONDS)));
    }

    pub fn has_cold_budget(&self) -> bool {
        let debt = self.cold_debt_end.map_or(Duration::ZERO, |end| end.saturating_duration_since(Instant::now()));
        debt.as_secs_f64() * MAX_COLD_FRACTION < MAX_COLD_SECONDS
    }

    fn find_scan(&self, order_time: Duration) -> Option<&FinishedScan> {
        self.scans.iter().filter(|scan| scan.order_time == order_time).max_by_key(|scan| scan.width)
    }

    /// Returns whether a projection could answer the query that has `order_time`.
    pub fn has_projection(&self, order_time: Duration) -> bool {
        self.find_scan(order_time).is_some_and(|scan| scan.has_projection)
    }

    /// Returns nothing unless this node has finished its own share of the query that has `order_time`. It offers
    /// `warm_ranges`, and then `cold_ranges` if the straggler is late enough for their cost.
    pub fn list_offers(
        &self,
        order_time: Duration,
        warm_ranges: Vec<HashRange>,
        cold_ranges: Vec<HashRange>,
    ) -> Vec<Offer> {
        let Some(scan) = self.find_scan(order_time) else { return Vec::new() };
        let cold_factor = match scan.has_projection {
            true => UNPROJECTED_COST_FACTOR,
            false if scan.disk_seconds >= MIN_UNCACHED_DISK_FRACTION * scan.seconds => 1.0,
            false => UNCACHED_COST_FACTOR,
        };
        // The budget also stops offers of ranges that are no longer as warm as the latest warm-up left them.
        let has_budget = cold_factor == 1.0 || self.has_cold_budget();
        let min_width = scan.width as f64 * (FIXED_SECONDS / scan.seconds).min(MAX_DURATION_FRACTION / 2.0);
        let offers = [(warm_ranges, 1.0), (cold_ranges, cold_factor)].into_iter().filter(|(ranges, factor)| {
            has_budget
                && ranges.iter().map(|range| range.width() as f64).sum::<f64>() > min_width
                && scan.end_time.elapsed().as_secs_f64() >= MIN_LATENESS_FACTOR * (factor - 1.0) * scan.seconds
        });
        let create_offer = |(ranges, factor): (_, f64)| Offer {
            ranges,
            max_width: (scan.width as f64 * MAX_DURATION_FRACTION / factor) as u64,
            seconds_per_hash: factor * scan.seconds / scan.width as f64,
        };
        offers.map(create_offer).collect()
    }
}

impl Offer {
    /// Returns the last hashes of the ascending `ranges` that the helper accepts.
    pub fn choose_ranges(&self, ranges: &[HashRange]) -> Vec<HashRange> {
        let mut spare_width = self.max_width;
        let cut_range = |HashRange { first, last }| {
            let range = HashRange::new(first.max(last.saturating_sub(spare_width.checked_sub(1)?)), last);
            spare_width -= range.width() as u64;
            Some(range)
        };
        intersect_ranges(ranges, &self.ranges).into_iter().rev().map_while(cut_range).collect()
    }

    /// Returns how many hashes a straggler gives up so that both nodes finish together. It has scanned for
    /// `own_seconds`, or with `None` cannot tell when it will finish.
    pub fn choose_width(&self, progress: ScanProgress, own_seconds: Option<f64>) -> u128 {
        let ScanProgress { visited_width, remaining_width } = progress;
        let width = match own_seconds.filter(|_| visited_width > 0) {
            None => remaining_width,
            Some(seconds) => {
                let own_remaining_seconds = seconds / visited_width as f64 * remaining_width as f64;
                let helper_seconds = self.seconds_per_hash * remaining_width as f64;
                let fraction = (own_remaining_seconds - FIXED_SECONDS) / (own_remaining_seconds + helper_seconds);
                let is_worthwhile = fraction * own_remaining_seconds >= FIXED_SECONDS && fraction > 0.0;
                if is_worthwhile { (fraction * remaining_width as f64) as u128 } else { 0 }
            }
        };
        width.min(self.max_width.into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HALF_DONE: ScanProgress = ScanProgress { visited_width: 500, remaining_width: 500 };
    const WARM_RANGE: HashRange = HashRange { first: 1800, last: 3000 };

    /// Returns the offers of a node that has scanned 1,000 hashes in 0.1 s, `lateness_milliseconds` ago.
    fn list_offers(lateness_milliseconds: u64, disk_seconds: f64, has_projection: bool) -> Vec<Offer> {
        let (mut history, end_time) =
            (ScanHistory::default(), Instant::now() - Duration::from_millis(lateness_milliseconds));
        let order_time = Duration::ZERO;
        history.add_scan(FinishedScan {
            order_time,
            width: 1000,
            seconds: 0.1,
            disk_seconds,
            end_time,
            has_projection,
        });
        let list_offers = |order_time| history.list_offers(order_time, vec![WARM_RANGE], vec![HashRange::FULL]);
        assert!(list_offers(Duration::from_secs(1)).is_empty(), "another query is not finished");
        list_offers(order_time)
    }

    #[tokio::test(start_paused = true)]
    async fn a_slower_straggler_gives_up_more() {
        let offer = &list_offers(0, 0.0, false)[0];
        let widths = [Some(0.01), Some(0.05), Some(0.2), None].map(|seconds| offer.choose_width(HALF_DONE, seconds));
        assert_eq!(widths, [0, 210, 384, 500]);
    }

    #[tokio::test(start_paused = true)]
    async fn costlier_users_are_offered_later_and_fewer() {
        let list_widths = |offers: Vec<Offer>| Vec::from_iter(offers.iter().map(|offer| offer.max_width));
        assert_eq!(list_widths(list_offers(700, 0.0, false)), [600]);
        assert_eq!(list_widths(list_offers(900, 0.0, false)), [600, 120]);
        assert_eq!(list_widths(list_offers(900, 0.0, true)), [600]);
        assert_eq!(list_widths(list_offers(2300, 0.0, true)), [600, 50]);
        assert_eq!(list_widths(list_offers(0, 0.05, false)), [600, 600]);
    }

    #[tokio::test(start_paused = true)]
    async fn scans_of_other_shares_that_read_from_disk_get_a_small_part_of_the_time() {
        let (mut history, mut cold_seconds) = (ScanHistory::default(), 0.0);
        for _ in 0..1000 {
            if history.has_cold_budget() {
                history.charge_cold_scan(0.1);
                cold_seconds += 0.1;
            }
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        assert!((2.3..2.6).contains(&cold_seconds), "{cold_seconds}");
        history.charge_cold_scan(100.0);
        tokio::time::sleep(Duration::from_secs(21)).await;
        assert!(history.has_cold_budget());
    }

    #[tokio::test(start_paused = true)]
    async fn a_waiting_scan_gives_up_only_the_offered_hashes() {
        let ranges = [HashRange::new(0, 2499), HashRange::new(2900, 3999)];
        let chosen_ranges = list_offers(0, 0.0, false)[0].choose_ranges(&ranges);
        assert_eq!(chosen_ranges, [HashRange::new(2900, 3000), HashRange::new(2001, 2499)]);
    }

    #[tokio::test(start_paused = true)]
    async fn cache_pressure_outlasts_its_cause() {
        let mut history = ScanHistory::default();
        let mut has_pressure = |displaced_bytes| {
            history.has_cache_pressure(CacheStatistics { displaced_bytes, capacity_bytes: 80, ..Default::default() })
        };
        assert_eq!([0, 6, 12, 12].map(&mut has_pressure), [false, false, true, true]);
        tokio::time::sleep(CACHE_PRESSURE_PERIOD).await;
        assert!(!has_pressure(18));
    }
}
