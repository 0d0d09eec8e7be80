//! The leader's group commit of live segments.
//!
//! A Raft round costs the leader two calls to every voter, and each of them a sync. In a large cluster every query waits
//! for the busiest node, so the commands of all writers share a few rounds a second.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};
use tokio::time::sleep;

use crate::Command;
use crate::context::Context;
use crate::raft::{NotLeader, Outcome, RunningVoter};

const INTERVAL_PER_MEMBER: Duration = Duration::from_millis(2);
const MAX_INTERVAL: Duration = Duration::from_millis(80);

type Reply = oneshot::Sender<Result<Outcome, NotLeader>>;

/// The commands of the next round. Each writer has at most one in flight.
#[derive(Default)]
pub(crate) struct CommitRounds {
    queue: Mutex<Vec<(Command, Reply)>>,
    arrival: Notify,
}

impl CommitRounds {
    /// Commits `command` through `voter`, in the next round unless the cluster is small.
    pub async fn write(&self, context: &Context, voter: &RunningVoter, command: Command) -> Result<Outcome, NotLeader> {
        if context.feed.get_state().members.len() < context.config.five_voter_node_count {
            return voter.write(command).await;
        }
        let (reply, receiver) = oneshot::channel();
        self.queue.lock().push((command, reply));
        self.arrival.notify_one();
        receiver.await.unwrap_or_else(|_| Err(voter.describe_refusal()))
    }
}

pub(crate) async fn run_rounds(context: Arc<Context>) {
    loop {
        context.commit_rounds.arrival.notified().await;
        let queue = std::mem::take(&mut *context.commit_rounds.queue.lock());
        let (commands, replies): (Vec<_>, Vec<_>) = queue.into_iter().filter(|(_, reply)| !reply.is_closed()).unzip();
        if let Some(voter) = context.voter.get_running().ok().filter(|_| !commands.is_empty()) {
            context.environment().spawn(write_round(voter, commands, replies, context.config.disk_stall_timeout));
        }
        sleep((INTERVAL_PER_MEMBER * context.feed.get_state().members.len() as u32).min(MAX_INTERVAL)).await;
    }
}

/// A reply that is dropped counts as a refusal.
async fn write_round(voter: Arc<RunningVoter>, commands: Vec<Command>, replies: Vec<Reply>, timeout: Duration) {
    let outcomes = tokio::time::timeout(timeout, voter.write_many(commands)).await.unwrap_or_default();
    for (reply, outcome) in replies.into_iter().zip(outcomes) {
        let _ = reply.send(outcome);
    }
}
