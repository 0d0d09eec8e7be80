//! Postpones computing a value for a section until enough readers have done without it.
//!
//! A cache that is too small would otherwise compute the value for every reader, and evict it before the next.

use std::sync::atomic::{AtomicU8, Ordering};

/// With fewer rows, computing a value costs little beside opening the section, and every second request is granted.
const MIN_COSTLY_ROW_COUNT: usize = 4096;

/// The requests that were refused since the last one was granted.
#[derive(Debug, Default)]
pub(crate) struct RequestCounter(AtomicU8);

impl RequestCounter {
    /// Counts a request for a value that is not cached, in a section of `row_count` rows. Returns true for one in
    /// `interval`. Concurrent requests may count as one.
    pub fn count_request(&self, row_count: usize, interval: u8) -> bool {
        let count = self.0.load(Ordering::Relaxed) + 1;
        let is_granted = count >= if row_count < MIN_COSTLY_ROW_COUNT { interval.min(2) } else { interval };
        self.0.store(if is_granted { 0 } else { count }, Ordering::Relaxed);
        is_granted
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list_granted_requests(row_count: usize) -> Vec<usize> {
        let counter = RequestCounter::default();
        (1..=10).filter(|_| counter.count_request(row_count, 5)).collect()
    }

    #[test]
    fn a_large_section_grants_one_request_per_interval_and_a_small_one_every_second() {
        assert_eq!(list_granted_requests(MIN_COSTLY_ROW_COUNT), [5, 10]);
        assert_eq!(list_granted_requests(MIN_COSTLY_ROW_COUNT - 1), [2, 4, 6, 8, 10]);
    }
}
