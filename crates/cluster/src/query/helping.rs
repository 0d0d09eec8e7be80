//! Decides whether this node can [take over](super::takeover) users from a straggler, and how many a straggler gives up.

use std::collections::VecDeque;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use userseq_engine::ScanProgress;
use userseq_model::HashRange;
use userseq_storage::CacheStatistics;

/// Twice the queries that a cluster runs at a time.
const MAX_SCAN_COUNT: usize = 64;
/// A helper takes at most one part in this many of its own share at a time, so that it does not become the straggler.
const MAX_WIDTH_DIVISOR: u128 = 2;
/// What a takeover costs besides its scan: four messages, a plan and a merge.
const FIXED_SECONDS: f64 = 0.008;
/// A cache is too small if it has evicted one part in this many of its capacity, still in use, within the period.
const MAX_DISPLACED_DIVISOR: usize = 8;
const CACHE_PRESSURE_PERIOD: Duration = Duration::from_secs(5);

/// What a helper can take.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Offer {
    /// The coalesced ranges that it has cached.
    warm_ranges: Vec<HashRange>,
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
    pub has_projection: bool,
}

/// What this node's recent scans have shown.
#[derive(Default)]
pub(super) struct ScanHistory {
    scans: VecDeque<FinishedScan>,
    /// The cache's count of displaced bytes at each change within the last period, and before the first of those.
    displacements: VecDeque<(Instant, u64)>,
    earlier_displaced_bytes: u64,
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

    fn find_scan(&self, order_time: Duration) -> Option<&FinishedScan> {
        self.scans.iter().filter(|scan| scan.order_time == order_time).max_by_key(|scan| scan.width)
    }

    /// Returns whether a projection could answer the query that has `order_time`.
    pub fn has_projection(&self, order_time: Duration) -> bool {
        self.find_scan(order_time).is_some_and(|scan| scan.has_projection)
    }

    /// Returns `None` unless this node has finished its own share of the query that has `order_time`.
    pub fn create_offer(&self, order_time: Duration, warm_ranges: Vec<HashRange>) -> Option<Offer> {
        let scan = self.find_scan(order_time)?;
        let max_width = (scan.width / MAX_WIDTH_DIVISOR) as u64;
        Some(Offer { warm_ranges, max_width, seconds_per_hash: scan.seconds / scan.width as f64 })
    }
}

impl Offer {
    /// Returns the lowest hash that the helper accepts of a scan that ends at `last_hash`.
    pub fn find_min_hash(&self, last_hash: u64) -> Option<u64> {
        let range = self.warm_ranges.iter().find(|range| range.contains(last_hash))?;
        Some(range.first.max(last_hash.saturating_sub(self.max_width)))
    }

    /// Returns how many units a straggler gives up so that both nodes finish together, and the lowest hash that the
    /// helper accepts. The straggler has scanned for `own_seconds`, or with `None` cannot tell when it will finish.
    pub fn choose_units(&self, progress: ScanProgress, own_seconds: Option<f64>) -> (usize, u64) {
        let ScanProgress { visited_count, remaining_count, last_hash, remaining_width } = progress;
        let Some(min_hash) = self.find_min_hash(last_hash) else { return (0, 0) };
        let count = match own_seconds.filter(|_| visited_count > 0) {
            None => remaining_count,
            Some(seconds) => {
                let own_remaining_seconds = seconds / visited_count as f64 * remaining_count as f64;
                let helper_seconds = self.seconds_per_hash * remaining_width as f64;
                let fraction = (own_remaining_seconds - FIXED_SECONDS) / (own_remaining_seconds + helper_seconds);
                let is_worthwhile = fraction * own_remaining_seconds >= FIXED_SECONDS && fraction > 0.0;
                if is_worthwhile { (fraction * remaining_count as f64) as usize } else { 0 }
            }
        };
        (count, min_hash)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HALF_DONE: ScanProgress =
        ScanProgress { visited_count: 50, remaining_count: 50, last_hash: 1999, remaining_width: 500 };

    /// Returns the offer of a node that has cached `warm_range`, and has scanned 1,000 hashes in 0.1 s.
    fn create_offer(warm_range: HashRange) -> Offer {
        let mut history = ScanHistory::default();
        history.add_scan(create_scan());
        let other_offer = history.create_offer(Duration::from_secs(1), Vec::new());
        assert!(other_offer.is_none(), "another query is not finished");
        history.create_offer(Duration::ZERO, vec![warm_range]).unwrap()
    }

    fn create_scan() -> FinishedScan {
        FinishedScan { order_time: Duration::ZERO, width: 1000, seconds: 0.1, has_projection: false }
    }

    #[test]
    fn a_slower_straggler_gives_up_more() {
        let counts = [Some(0.01), Some(0.05), Some(0.2), None]
            .map(|seconds| create_offer(HashRange::FULL).choose_units(HALF_DONE, seconds));
        assert_eq!(counts, [(0, 1499), (21, 1499), (38, 1499), (50, 1499)]);
    }

    #[test]
    fn a_helper_gets_only_hashes_that_it_has_cached() {
        assert_eq!(create_offer(HashRange::new(1800, 3000)).choose_units(HALF_DONE, None), (50, 1800));
        assert_eq!(create_offer(HashRange::new(0, 1900)).choose_units(HALF_DONE, None).0, 0);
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
