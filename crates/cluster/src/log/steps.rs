//! Divides the closed epochs into the steps in which stores apply them.
//!
//! Invariants:
//! - No step spans an epoch boundary, so a store retains every snapshot that the catalog can publish.
//! - Steps depend on neither the dataset nor the hash range, so the stores of a node share one read of each.

use std::sync::Arc;

use userseq_catalog::{CatalogState, Commit, DatasetId, REPLICA_COUNT, Segment, Sequence};
use userseq_storage::MAX_SLICE_ROWS;

use super::count_events;
use crate::NodeConfig;

/// A row counts as at least this many bytes, since its decoded size does not shrink with its encoding.
const MIN_ROW_BYTES: u64 = 16;

/// What follows a sequence in the log.
pub(crate) enum Step<'a> {
    Live(LiveStep),
    /// A load, a deletion, a gap or a segment without a holder.
    Single(Sequence, Commit<'a>),
}

/// The consecutive segments above `after` and up to `through`.
pub(crate) struct LiveStep {
    pub after: Sequence,
    pub through: Sequence,
    pub segments: Vec<Arc<Segment>>,
    pub(super) byte_count: u64,
}

impl LiveStep {
    pub fn iter_segments(&self, dataset_id: DatasetId) -> impl Iterator<Item = &Arc<Segment>> {
        self.segments.iter().filter(move |segment| get_dataset_id(segment) == dataset_id)
    }
}

/// A committed segment has at least one batch, and all its batches belong to one dataset.
pub(crate) fn get_dataset_id(segment: &Segment) -> DatasetId {
    segment.batches[0].dataset_id
}

/// Returns the bytes of segments of which an average node's share is as much as it may read at a time.
pub(super) fn get_read_byte_limit(state: &CatalogState, config: &NodeConfig) -> u64 {
    config.get_node_step_byte_limit() * state.members.len().div_ceil(REPLICA_COUNT) as u64
}

/// Returns the step after the sequence `after`, or `None` if that ends the last closed epoch.
pub(crate) fn plan_step<'a>(state: &'a CatalogState, config: &NodeConfig, after: Sequence) -> Option<Step<'a>> {
    let epoch = state.iter_epochs(after).next()?;
    // Even if all rows of a step have one user, they must fit in one slice.
    let byte_limit = get_read_byte_limit(state, config).min(MAX_SLICE_ROWS as u64 * MIN_ROW_BYTES);
    let mut step = LiveStep { after, through: after, segments: Vec::new(), byte_count: 0 };
    for (sequence, commit) in state.iter_commits(after, epoch.sequence) {
        match commit {
            Commit::Segment(segment) if !segment.holders.is_empty() => {
                let byte_count = step.byte_count + segment.byte_count.max(count_events(segment) * MIN_ROW_BYTES);
                if byte_count > byte_limit && !step.segments.is_empty() {
                    break;
                }
                (step.through, step.byte_count) = (sequence, byte_count);
                step.segments.push(segment.clone());
            }
            _ if step.segments.is_empty() => return Some(Step::Single(sequence, commit)),
            _ => break,
        }
    }
    (step.through > after).then_some(Step::Live(step))
}
