//! What a run sent and received. It can be saved, and checked later on a larger machine.

use std::collections::BTreeSet;

use rand::SeedableRng;
use rand::seq::SliceRandom;
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};
use userseq_generator::Config;

use crate::dataset::Extent;
use crate::queries::Answer;
use crate::{BenchError, Result};

/// The commits and the sampled answers of one or more consecutive runs.
#[derive(Serialize, Deserialize)]
pub struct Evidence {
    pub(crate) config: Config,
    /// What the runs before these added to the history.
    pub(crate) earlier_extent: Extent,
    /// The sequence and the index of each live batch.
    pub(crate) live_commits: Vec<(u64, u64)>,
    /// The sequence and the event count of each nightly load.
    pub(crate) nightly_commits: Vec<(u64, u64)>,
    /// The sequence of each expiry, which removed one more day.
    #[serde(default)]
    pub(crate) expiry_sequences: Vec<u64>,
    pub(crate) answers: Vec<Answer>,
    /// Each snapshot that was read, with each event count that a response reported for it.
    pub(crate) event_counts: BTreeSet<(u64, u64)>,
}

impl Evidence {
    /// Adds the run that directly followed these, so that one pass over the data checks them all.
    pub fn append(&mut self, next: Self) -> Result<()> {
        let mut extent = self.earlier_extent.clone();
        extent.live_batch_count += self.live_commits.len() as u64;
        extent.nightly_event_counts.extend(self.nightly_commits.iter().map(|(_, event_count)| event_count));
        extent.expired_day_count += self.expiry_sequences.len() as u32;
        if next.config != self.config || next.earlier_extent != extent {
            let message = "the run does not directly follow the previous one on the same dataset";
            return Err(BenchError::Configuration(message.to_owned()));
        }
        self.live_commits.extend(next.live_commits);
        self.nightly_commits.extend(next.nightly_commits);
        self.expiry_sequences.extend(next.expiry_sequences);
        self.answers.extend(next.answers);
        self.event_counts.extend(next.event_counts);
        Ok(())
    }

    /// Keeps a seeded sample of at most `answer_count` answers. Every event count is still checked.
    pub fn sample_answers(&mut self, answer_count: usize) {
        self.answers.shuffle(&mut ChaCha8Rng::seed_from_u64(self.config.seed));
        self.answers.truncate(answer_count);
    }
}
