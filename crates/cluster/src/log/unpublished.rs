//! The commits of a dataset that are acknowledged, but in no published snapshot yet.

use userseq_catalog::{CatalogState, Commit, DatasetId, Sequence};

use super::count_events;
use super::steps::{LiveStep, get_dataset_id};

/// Bound the work of one read. Beyond them, a reader waits for the next snapshot.
const MAX_SEGMENT_COUNT: usize = 128;
const MAX_EVENT_COUNT: u64 = 128 << 10;
const MAX_BYTE_COUNT: u64 = 16 << 20;

/// Returns the segments of `dataset_id` above the published snapshot and up to `through`. Returns `None` if they
/// exceed the limits, or if the dataset has another kind of commit there, which only replicas can apply.
pub(crate) fn plan_unpublished_step(
    state: &CatalogState,
    dataset_id: DatasetId,
    through: Sequence,
) -> Option<LiveStep> {
    let after = state.published.sequence.min(through);
    let (mut step, mut event_count) = (LiveStep { after, through, segments: Vec::new(), byte_count: 0 }, 0);
    for (_, commit) in state.iter_commits(after, through) {
        match commit {
            Commit::Segment(segment) if get_dataset_id(segment) == dataset_id => {
                step.segments.push(segment.clone());
                step.byte_count += segment.byte_count;
                event_count += count_events(segment);
                let is_small = step.segments.len() <= MAX_SEGMENT_COUNT
                    && event_count <= MAX_EVENT_COUNT
                    && step.byte_count <= MAX_BYTE_COUNT;
                if !is_small || segment.holders.is_empty() {
                    return None;
                }
            }
            Commit::Load(load) if load.dataset_id == dataset_id => return None,
            Commit::Deletion(deletion) if deletion.dataset_id == dataset_id => return None,
            _ => {}
        }
    }
    Some(step)
}
