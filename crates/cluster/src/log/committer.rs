//! Commits written segments in the catalog and acknowledges their batches.
//!
//! Invariants:
//! - A batch is acknowledged only after its segment is synced on its holders and its commit record is committed.
//! - One proposal is in flight at a time, with segment numbers above those of every earlier one. A proposal that
//!   timed out can therefore commit only before the next, and the catalog rejects it afterwards. The
//!   exception is a proposal that was rejected for a dropped dataset, which is repeated without that dataset.
//! - A segment with a schema plan has a proposal of its own, which is repeated with another change if that was stale.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use futures::FutureExt;
use tokio::sync::{mpsc, oneshot};
use userseq_catalog::{
    CatalogError, CommitSegments, CommitWithSchema, DatasetId, LeaseId, NewSegment, Rejection, Sequence,
};
use userseq_model::{Error, Result};
use userseq_runtime::{Cancelled, Task};

use super::admission::Permit;
use crate::context::Context;
use crate::error::ClusterError;
use crate::widening::SchemaPlan;

pub(super) type Reply = oneshot::Sender<Result<Sequence>>;

/// A segment that is being written to its holders.
pub(super) struct PendingSegment {
    pub lease_id: LeaseId,
    pub dataset_id: DatasetId,
    pub schema_plan: Option<SchemaPlan>,
    pub write: Task<Result<NewSegment>>,
    /// One per batch.
    pub replies: Vec<Reply>,
    /// The batches count against the writer's queue until they are answered.
    pub permits: Vec<Permit>,
}

/// The sending side of the task that commits segments.
pub(super) struct Committer {
    sender: mpsc::UnboundedSender<PendingSegment>,
    /// The segments that were pushed and are not answered yet.
    pending_count: Arc<AtomicUsize>,
}

impl Committer {
    pub fn start(context: &Arc<Context>) -> Self {
        let (sender, receiver) = mpsc::unbounded_channel();
        let pending_count = Arc::<AtomicUsize>::default();
        context.environment().spawn(commit_segments(context.clone(), receiver, pending_count.clone()));
        Self { sender, pending_count }
    }

    /// Returns whether every segment has been committed or has failed.
    pub fn is_idle(&self) -> bool {
        self.pending_count.load(Ordering::Relaxed) == 0
    }

    /// Queues a segment whose number is above all earlier ones.
    pub fn push(&self, segment: PendingSegment) {
        self.pending_count.fetch_add(1, Ordering::Relaxed);
        // The receiver is gone only after shutdown, which also fails the batches.
        let _ = self.sender.send(segment);
    }
}

/// A segment that its holders have synced, with the replies and permits of its batches.
struct WrittenSegment {
    dataset_id: DatasetId,
    segment: NewSegment,
    replies: Vec<Reply>,
    permits: Vec<Permit>,
}

/// The written segments of one proposal.
#[derive(Default)]
struct Group {
    segments: Vec<WrittenSegment>,
    /// Includes the segments whose write has failed.
    added_count: usize,
}

impl Group {
    fn add(&mut self, pending: PendingSegment, outcome: Result<Result<NewSegment>, Cancelled>) {
        let PendingSegment { dataset_id, replies, permits, .. } = pending;
        self.added_count += 1;
        match outcome.unwrap_or_else(|_| Err(ClusterError::Shutdown.into())) {
            Ok(segment) => self.segments.push(WrittenSegment { dataset_id, segment, replies, permits }),
            Err(error) => fail_batches(replies, &error),
        }
    }

    async fn commit(mut self, context: &Context, lease_id: LeaseId) {
        while !self.segments.is_empty() {
            let segments = self.segments.iter().map(|written| written.segment.clone()).collect();
            let (failed_segments, error) = match context.catalog.propose(CommitSegments { lease_id, segments }).await {
                Ok(sequences) if sequences.len() == self.segments.len() => return self.acknowledge_batches(sequences),
                // The catalog identifies a repeated proposal by its last segment, so this is the reply to a late copy.
                Ok(_) => {
                    let rejection = Rejection::Stale(format!("lease {lease_id} has committed an earlier proposal"));
                    (std::mem::take(&mut self.segments), CatalogError::Rejected(rejection))
                }
                Err(error) => (self.take_failed_segments(context, &error).await, error),
            };
            let error = Error::from(error);
            failed_segments.into_iter().for_each(|written| fail_batches(written.replies, &error));
        }
    }

    /// Commits the only segment, if it was written, with the change of `plan`.
    async fn commit_with_schema(self, context: &Context, lease_id: LeaseId, plan: &SchemaPlan) {
        let Some(written) = self.segments.first() else { return };
        let commit = CommitSegments { lease_id, segments: vec![written.segment.clone()] };
        match propose_with_schema(context, commit, plan).await {
            Ok(sequences) => self.acknowledge_batches(sequences),
            Err(error) => self.segments.into_iter().for_each(|written| fail_batches(written.replies, &error)),
        }
    }

    fn acknowledge_batches(self, sequences: Vec<Vec<Sequence>>) {
        for (WrittenSegment { replies, permits, .. }, sequences) in self.segments.into_iter().zip(sequences) {
            permits.into_iter().for_each(Permit::record_commit);
            replies.into_iter().zip(sequences).for_each(|(reply, sequence)| _ = reply.send(Ok(sequence)));
        }
    }

    /// Removes the segments of dropped datasets if those explain `error`, and otherwise all segments.
    async fn take_failed_segments(&mut self, context: &Context, error: &CatalogError) -> Vec<WrittenSegment> {
        if matches!(error, CatalogError::Rejected(Rejection::Stale(_)))
            && self.segments.len() > 1
            && let Ok(state) = context.refresh_state().await
        {
            let is_dropped = |written: &mut WrittenSegment| state.get_dataset_by_id(written.dataset_id).is_err();
            let dropped_segments = Vec::from_iter(self.segments.extract_if(.., is_dropped));
            if !dropped_segments.is_empty() {
                return dropped_segments;
            }
        }
        std::mem::take(&mut self.segments)
    }
}

async fn propose_with_schema(
    context: &Context,
    commit: CommitSegments,
    plan: &SchemaPlan,
) -> Result<Vec<Vec<Sequence>>> {
    let mut change = plan.build_change(context).await?;
    loop {
        let command = CommitWithSchema { commit: commit.clone(), change: change.clone() };
        let error = match context.catalog.propose(command).await {
            Err(error @ CatalogError::Rejected(Rejection::Stale(_))) => error,
            outcome => return Ok(outcome?),
        };
        // The local state now has the properties that were added meanwhile.
        let next_change = plan.build_change(context).await?;
        if next_change == change {
            return Err(error.into());
        }
        change = next_change;
    }
}

async fn commit_segments(
    context: Arc<Context>,
    mut queue: mpsc::UnboundedReceiver<PendingSegment>,
    pending_count: Arc<AtomicUsize>,
) {
    let mut next_segment = queue.recv().await;
    while let Some(mut first_segment) = next_segment {
        let (lease_id, mut group) = (first_segment.lease_id, Group::default());
        let outcome = (&mut first_segment.write).await;
        let schema_plan = first_segment.schema_plan.take();
        group.add(first_segment, outcome);
        let unfinished_segment = loop {
            let Ok(mut segment) = queue.try_recv() else { break None };
            let can_share = segment.lease_id == lease_id && schema_plan.is_none() && segment.schema_plan.is_none();
            match can_share.then(|| (&mut segment.write).now_or_never()).flatten() {
                Some(outcome) => group.add(segment, outcome),
                None => break Some(segment),
            }
        };
        let added_count = group.added_count;
        match &schema_plan {
            Some(plan) => group.commit_with_schema(&context, lease_id, plan).await,
            None => group.commit(&context, lease_id).await,
        }
        pending_count.fetch_sub(added_count, Ordering::Relaxed);
        next_segment = match unfinished_segment {
            Some(segment) => Some(segment),
            None => queue.recv().await,
        };
    }
}

fn fail_batches(replies: Vec<Reply>, error: &Error) {
    for reply in replies {
        let _ = reply.send(Err(error.clone()));
    }
}
