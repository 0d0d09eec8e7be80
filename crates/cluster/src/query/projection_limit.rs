//! Takes memory from the projections while the column cache is too small for the scans.
//!
//! Most queries read each cached column, and few use each projection. So a byte saves several times as much in the cache.

use std::sync::Arc;
use std::time::Duration;

use userseq_engine::Engine;
use userseq_storage::{CacheStatistics, ColumnCache};

const CHECK_INTERVAL: Duration = Duration::from_secs(2);
/// The cache is too small if it has evicted one part in this many of its capacity, still in use, since the last check.
const MAX_DISPLACED_DIVISOR: usize = 12;
/// The limit rises after this many checks in a row have passed, and from then on after each [`RAISE_CHECK_COUNT`].
const HOLD_CHECK_COUNT: usize = 15;
const RAISE_CHECK_COUNT: usize = 5;

#[derive(Debug, PartialEq, Eq)]
enum Adjustment {
    Lower,
    Raise,
}

#[derive(Default)]
struct Controller {
    displaced_bytes: u64,
    passed_check_count: usize,
}

impl Controller {
    fn choose_adjustment(&mut self, statistics: CacheStatistics) -> Option<Adjustment> {
        let previous_bytes = std::mem::replace(&mut self.displaced_bytes, statistics.displaced_bytes);
        if statistics.displaced_bytes - previous_bytes > (statistics.capacity_bytes / MAX_DISPLACED_DIVISOR) as u64 {
            self.passed_check_count = 0;
            return Some(Adjustment::Lower);
        }
        self.passed_check_count += 1;
        let is_due =
            self.passed_check_count >= HOLD_CHECK_COUNT && self.passed_check_count.is_multiple_of(RAISE_CHECK_COUNT);
        is_due.then_some(Adjustment::Raise)
    }
}

pub(super) async fn adjust_projection_limit(engine: Arc<Engine>, cache: Arc<ColumnCache>) {
    let mut controller = Controller::default();
    loop {
        tokio::time::sleep(CHECK_INTERVAL).await;
        match controller.choose_adjustment(cache.get_statistics()) {
            Some(Adjustment::Lower) => {
                engine.lower_projection_limit();
                tracing::debug!(byte_count = engine.get_projection_statistics().byte_count, "evicted projections");
            }
            Some(Adjustment::Raise) => engine.raise_projection_limit(),
            None => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_limit_falls_at_once_and_rises_after_a_delay() {
        let mut controller = Controller::default();
        let adjustments = [150, 300].into_iter().chain([350; 21]).enumerate().filter_map(|(index, displaced_bytes)| {
            let statistics = CacheStatistics { displaced_bytes, capacity_bytes: 1200, ..CacheStatistics::default() };
            Some((index, controller.choose_adjustment(statistics)?))
        });
        let expected =
            [(0, Adjustment::Lower), (1, Adjustment::Lower), (16, Adjustment::Raise), (21, Adjustment::Raise)];
        assert_eq!(Vec::from_iter(adjustments), expected);
    }
}
