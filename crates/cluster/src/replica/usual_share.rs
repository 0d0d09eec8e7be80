//! The users that this node usually scans. Its share changes by the second, and caching whatever it has just got would
//! cost more than the move gains.

use std::collections::VecDeque;
use std::time::Duration;

use tokio::time::Instant;
use userseq_model::{HashRange, coalesce_ranges};

const SAMPLE_INTERVAL: Duration = Duration::from_secs(2);
const SAMPLE_COUNT: usize = 12;

#[derive(Default)]
pub(super) struct UsualShare {
    /// The newest first.
    samples: VecDeque<(Instant, Vec<HashRange>)>,
}

impl UsualShare {
    pub fn is_empty(&self) -> bool {
        self.samples.is_empty()
    }

    /// Returns whether it was time for a sample.
    pub fn add_share(&mut self, ranges: &[HashRange]) -> bool {
        let is_due = self.samples.front().is_none_or(|(time, _)| time.elapsed() >= SAMPLE_INTERVAL);
        if is_due {
            self.samples.push_front((Instant::now(), ranges.to_vec()));
            self.samples.truncate(SAMPLE_COUNT);
        }
        is_due
    }

    /// Returns the coalesced ranges that at least half of the samples have, or `None` if there is no sample.
    pub fn list_ranges(&self) -> Option<Vec<HashRange>> {
        let ranges = self.samples.iter().flat_map(|(_, ranges)| ranges);
        let edges = ranges.flat_map(|range| [(u128::from(range.first), 1), (u128::from(range.last) + 1, -1)]);
        let mut edges = Vec::from_iter(edges);
        edges.sort_unstable();
        let mut count = 0;
        let usual_ranges = edges.windows(2).filter_map(|pair| {
            let [(start, step), (end, _)] = [pair[0], pair[1]];
            count += step;
            (start < end && 2 * count >= self.samples.len() as i32)
                .then(|| HashRange::new(start as u64, (end - 1) as u64))
        });
        Some(coalesce_ranges(usual_ranges.collect())).filter(|_| !self.samples.is_empty())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_a_lasting_change_of_the_share_counts() {
        let (mut share, [narrow, wide]) =
            (UsualShare::default(), [500, 0].map(|first| HashRange::new(first, u64::MAX)));
        assert_eq!(share.list_ranges(), None);
        let mut scan_for = async |range, seconds| {
            for _ in 0..10 * seconds {
                share.add_share(&[range]);
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
            share.list_ranges().unwrap()
        };
        assert_eq!(scan_for(narrow, 30).await, [narrow]);
        assert_eq!(scan_for(wide, 8).await, [narrow]);
        assert_eq!(scan_for(wide, 6).await, [wide]);
        assert_eq!(scan_for(narrow, 14).await, [narrow]);
    }
}
