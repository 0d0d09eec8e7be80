//! What a run sent and received. It can be saved, and checked later on a larger machine.

use std::collections::BTreeSet;

use rand::SeedableRng;
use rand::seq::SliceRandom;
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};
use userseq_generator::Config;

use crate::dataset::Extent;
use crate::feed_record::BatchRange;
use crate::feed_report::FeedMeasurement;
use crate::queries::Answer;
use crate::{BenchError, FeedReport, Result};

/// The commits and the sampled answers of one or more consecutive runs.
#[derive(Serialize, Deserialize)]
pub struct Evidence {
    pub(crate) config: Config,
    /// What the runs before these added to the history.
    pub(crate) earlier_extent: Extent,
    /// The live batches of each driver of each feed.
    pub(crate) live_ranges: BTreeSet<BatchRange>,
    /// The sequence and the index of each live batch.
    pub(crate) live_commits: Vec<(u64, u64)>,
    pub(crate) feeds: Vec<FeedMeasurement>,
    /// The sequence and the event count of each nightly load.
    pub(crate) nightly_commits: Vec<(u64, u64)>,
    /// The sequence of each expiry, which removed one more day.
    pub(crate) expiry_sequences: Vec<u64>,
    pub(crate) answers: Vec<Answer>,
    /// Each snapshot that was read, with each event count that a response reported for it.
    pub(crate) event_counts: BTreeSet<(u64, u64)>,
}

impl Evidence {
    /// Adds the run that directly followed these, or another driver of the last run, so that one pass over the data
    /// checks them all.
    pub fn append(&mut self, next: Self) -> Result<()> {
        if !self.live_ranges.is_disjoint(&next.live_ranges) {
            return Err(BenchError::Configuration("the evidence of this driver and run was given twice".to_owned()));
        }
        let (mut extent, base_index) = (self.earlier_extent.clone(), next.earlier_extent.get_next_batch_index());
        let is_shared = next.live_ranges.first().is_some_and(|range| range.shard.count > 1);
        extent.live_ranges.extend(self.live_ranges.iter().filter(|range| !is_shared || range.base_index != base_index));
        extent.bulk.nightly_event_counts.extend(self.nightly_commits.iter().map(|(_, event_count)| event_count));
        extent.bulk.expired_day_count += self.expiry_sequences.len() as u32;
        if next.config != self.config || next.earlier_extent != extent {
            let message = "the run does not directly follow the previous one on the same dataset, with all its drivers";
            return Err(BenchError::Configuration(message.to_owned()));
        }
        self.live_ranges.extend(next.live_ranges);
        self.feeds.extend(next.feeds);
        self.live_commits.extend(next.live_commits);
        self.nightly_commits.extend(next.nightly_commits);
        self.expiry_sequences.extend(next.expiry_sequences);
        self.answers.extend(next.answers);
        self.event_counts.extend(next.event_counts);
        Ok(())
    }

    /// Returns a report for each live feed, over all of its drivers.
    pub fn summarize_feeds(&self) -> Vec<FeedReport> {
        FeedReport::summarize_feeds(&self.feeds)
    }

    /// Keeps a seeded sample of at most `answer_count` answers, none of `skipped_shapes`. It prefers the shapes of which
    /// `earlier` has the fewest. Every event count is still checked.
    pub fn sample_answers(&mut self, answer_count: usize, skipped_shapes: &[String], earlier: Option<&Self>) {
        let mut candidates = std::mem::take(&mut self.answers);
        candidates.retain(|answer| !skipped_shapes.contains(&answer.shape));
        candidates.shuffle(&mut ChaCha8Rng::seed_from_u64(self.config.seed));
        for _ in 0..answer_count.min(candidates.len()) {
            let samples = earlier.iter().flat_map(|earlier| &earlier.answers).chain(&self.answers);
            let count_samples = |shape: &str| samples.clone().filter(|answer| answer.shape == shape).count();
            let index = (0..candidates.len()).min_by_key(|&index| count_samples(&candidates[index].shape));
            self.answers.extend(index.map(|index| candidates.remove(index)));
        }
    }
}
