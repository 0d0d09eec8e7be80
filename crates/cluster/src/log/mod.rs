//! The replicated log of live batches. It is the write-ahead log of every replica.
//!
//! The catalog orders the log and lists the holders of each segment; [`crate::slices`] stores the segments.
//!
//! ```text
//! write: admission -> router (plan) -> writer -> holders -> committer
//! read:  steps -> reader -> relay -> sources, which exchange parts
//! ```

mod admission;
mod committer;
pub(crate) mod failover;
mod hedging;
mod holders;
mod parts;
mod plan;
mod reader;
mod relay;
mod repair;
mod router;
mod sources;
mod steps;
mod writer;
mod writer_groups;

use std::sync::Arc;

use userseq_catalog::{CatalogState, Commit, Segment, Sequence};

pub use self::admission::IngestTicket;
pub(crate) use self::holders::{MAX_STAND_IN_COUNT, take_next_holder};
pub(crate) use self::reader::{LogCursor, LogReader};
pub(crate) use self::repair::repair_segments;
pub(crate) use self::router::{AppendBatch, Log};
pub(crate) use self::steps::{LiveStep, Step, get_dataset_id, plan_step};
pub(crate) use self::writer_groups::WriterGroupCache;

/// Returns the segments above `after` and up to `through`.
fn iter_segments(state: &CatalogState, after: Sequence, through: Sequence) -> impl Iterator<Item = &Arc<Segment>> {
    state.iter_commits(after, through).filter_map(|(_, commit)| match commit {
        Commit::Segment(segment) => Some(segment),
        Commit::Load(_) | Commit::Deletion(_) | Commit::Gap(_) => None,
    })
}

fn count_events(segment: &Segment) -> u64 {
    segment.batches.iter().map(|batch| batch.event_count).sum()
}

/// Returns the number of events in the segments above `after` and up to `through`.
fn count_live_events(state: &CatalogState, after: Sequence, through: Sequence) -> u64 {
    iter_segments(state, after, through).map(|segment| count_events(segment)).sum()
}
