//! The replicated log of live batches. It is the write-ahead log of every replica.
//!
//! The catalog orders the log and lists the holders of each segment; [`crate::slices`] stores the segments.

mod admission;
mod committer;
mod holders;
mod repair;
mod router;
mod writer;

use userseq_catalog::{CatalogState, Commit, Sequence};

pub(crate) use self::repair::repair_segments;
pub(crate) use self::router::{AppendBatch, Log};

/// Returns the event count of each segment in the closed epochs above `after`.
fn count_live_events(state: &CatalogState, after: Sequence) -> impl Iterator<Item = u64> {
    state.iter_commits(after, state.closed_sequence).filter_map(|(_, commit)| match commit {
        Commit::Segment(segment) => Some(segment.batches.iter().map(|batch| batch.event_count).sum()),
        Commit::Load(_) | Commit::Deletion(_) | Commit::Gap(_) => None,
    })
}
