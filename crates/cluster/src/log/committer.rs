//! Commits written segments in the catalog and acknowledges their batches.
//!
//! Invariants:
//! - A batch is acknowledged only after its segment is synced on its holders and its commit record is committed.
//! - One proposal is in flight at a time, with segment numbers above those of every earlier one. A proposal that
//!   timed out can therefore commit only before the next, and the catalog rejects it afterwards.

use std::sync::Arc;

use futures::FutureExt;
use tokio::sync::{mpsc, oneshot};
use userseq_catalog::{CommitSegments, LeaseId, NewSegment, Sequence};
use userseq_model::{Error, Result};
use userseq_runtime::{Cancelled, Task};

use super::admission::Permit;
use crate::context::Context;
use crate::error::ClusterError;

pub(super) type Reply = oneshot::Sender<Result<Sequence>>;

/// A segment that is being written to its holders.
pub(super) struct PendingSegment {
    pub lease_id: LeaseId,
    pub write: Task<Result<NewSegment>>,
    /// One per batch.
    pub replies: Vec<Reply>,
    /// The batches count against the writer's queue until they are answered.
    pub permits: Vec<Permit>,
}

/// The sending side of the task that commits segments.
pub(super) struct Committer(mpsc::UnboundedSender<PendingSegment>);

impl Committer {
    pub fn start(context: &Arc<Context>) -> Self {
        let (sender, receiver) = mpsc::unbounded_channel();
        context.environment().spawn(commit_segments(context.clone(), receiver));
        Self(sender)
    }

    /// Queues a segment whose number is above all earlier ones.
    pub fn push(&self, segment: PendingSegment) {
        // The receiver is gone only after shutdown, which also fails the batches.
        let _ = self.0.send(segment);
    }
}

/// The written segments of one proposal.
#[derive(Default)]
struct Group {
    segments: Vec<NewSegment>,
    replies: Vec<Reply>,
    permits: Vec<Permit>,
}

impl Group {
    fn add(&mut self, pending: PendingSegment, outcome: Result<Result<NewSegment>, Cancelled>) {
        match outcome.unwrap_or_else(|_| Err(ClusterError::Shutdown.into())) {
            Ok(segment) => {
                self.segments.push(segment);
                self.replies.extend(pending.replies);
                self.permits.extend(pending.permits);
            }
            Err(error) => fail_batches(pending.replies, &error),
        }
    }

    async fn commit(self, context: &Context, lease_id: LeaseId) {
        if self.segments.is_empty() {
            return;
        }
        match context.catalog.propose(CommitSegments { lease_id, segments: self.segments }).await {
            Ok(sequences) => {
                self.permits.into_iter().for_each(Permit::record_commit);
                for (reply, sequence) in self.replies.into_iter().zip(sequences.into_iter().flatten()) {
                    let _ = reply.send(Ok(sequence));
                }
            }
            Err(error) => fail_batches(self.replies, &error.into()),
        }
    }
}

async fn commit_segments(context: Arc<Context>, mut queue: mpsc::UnboundedReceiver<PendingSegment>) {
    let mut next_segment = queue.recv().await;
    while let Some(mut first_segment) = next_segment {
        let (lease_id, mut group) = (first_segment.lease_id, Group::default());
        let outcome = (&mut first_segment.write).await;
        group.add(first_segment, outcome);
        let unfinished_segment = loop {
            let Ok(mut segment) = queue.try_recv() else { break None };
            match (segment.lease_id == lease_id).then(|| (&mut segment.write).now_or_never()).flatten() {
                Some(outcome) => group.add(segment, outcome),
                None => break Some(segment),
            }
        };
        group.commit(&context, lease_id).await;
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
