//! Indexes consecutive deletions by dataset. An erasure commits once for each user table, so a walk over those commits
//! by each store would cost the square of the tables.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use userseq_catalog::{CatalogState, Commit, DatasetId, Sequence};

/// The stores of a node are rarely more runs apart.
const MAX_CACHED_RUN_COUNT: usize = 16;

/// The runs that the stores of a node have reached last.
#[derive(Default)]
pub(super) struct DeletionRuns(Mutex<VecDeque<Arc<DeletionRun>>>);

/// Deletions up to the next other commit or the end of their epoch.
pub(super) struct DeletionRun {
    epoch_hash: u64,
    /// From the sequence before the first deletion to that of the last.
    pub sequences: Range<Sequence>,
    /// Sorted.
    deletions: Vec<(DatasetId, Sequence)>,
}

impl DeletionRuns {
    /// Returns a run that has the deletions which directly follow `after`. A closed epoch must follow `after`.
    pub fn find_run(&self, state: &CatalogState, after: Sequence) -> Arc<DeletionRun> {
        let (epoch, mut runs) = (state.iter_epochs(after).next().expect("the deletion is closed"), self.0.lock());
        if let Some(run) = runs.iter().find(|run| run.epoch_hash == epoch.hash && run.sequences.contains(&after)) {
            return run.clone();
        }
        let read_deletion = |(sequence, commit)| match commit {
            Commit::Deletion(deletion) => Some((deletion.dataset_id, sequence)),
            _ => None,
        };
        let mut deletions = Vec::from_iter(state.iter_commits(after, epoch.sequence).map_while(read_deletion));
        let sequences = after..deletions.last().map_or(after, |(_, sequence)| *sequence);
        deletions.sort_unstable();
        runs.truncate(MAX_CACHED_RUN_COUNT - 1);
        runs.push_front(Arc::new(DeletionRun { epoch_hash: epoch.hash, sequences, deletions }));
        runs[0].clone()
    }
}

impl DeletionRun {
    /// Iterates over the sequences above `after` of the deletions of `dataset_id`.
    pub fn iter_sequences(&self, dataset_id: DatasetId, after: Sequence) -> impl Iterator<Item = Sequence> {
        let deletions = &self.deletions[self.deletions.partition_point(|deletion| *deletion <= (dataset_id, after))..];
        deletions.iter().map_while(move |(id, sequence)| (*id == dataset_id).then_some(*sequence))
    }
}
