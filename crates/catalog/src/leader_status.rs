//! Tells a node whose requests are unanswered which voter leads, and whether that is still working on them.
//!
//! Invariant: a node polls each voter at most once per heartbeat interval, however many of its requests wait.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};
use userseq_runtime::{NodeId, Peer, Request};

use crate::context::Context;
use crate::{Voters, raft};

/// Has the newest committed membership that the sender knows.
#[derive(Serialize, Deserialize)]
struct ReadLeaderStatus(Arc<Voters>);

impl Request for ReadLeaderStatus {
    const SERVICE: &'static str = "catalog.leader_status";
    /// The age of the oldest request in progress, or `None` unless a majority follows the recipient.
    type Response = Option<Duration>;
}

#[derive(Clone, Copy)]
struct Poll {
    time: Instant,
    oldest_request_age: Option<Duration>,
}

#[derive(Default)]
pub(crate) struct LeaderStatuses {
    /// The last poll of each voter. It is locked during the next one.
    polls: Mutex<BTreeMap<NodeId, Arc<tokio::sync::Mutex<Option<Poll>>>>>,
    /// The arrival times of the requests that this node is serving as the leader, in order.
    arrival_times: Mutex<BTreeMap<u64, Instant>>,
}

/// Counts a request as in progress until it is dropped.
pub(crate) struct RequestGuard<'a>(&'a LeaderStatuses, u64);

impl LeaderStatuses {
    pub fn track_request(&self) -> RequestGuard<'_> {
        let mut arrival_times = self.arrival_times.lock();
        let number = arrival_times.last_key_value().map_or(0, |(number, _)| number + 1);
        arrival_times.insert(number, Instant::now());
        RequestGuard(self, number)
    }
}

impl Drop for RequestGuard<'_> {
    fn drop(&mut self) {
        self.0.arrival_times.lock().remove(&self.1);
    }
}

pub(crate) fn register_services(context: &Arc<Context>) {
    context.serve(|context, ReadLeaderStatus(voters)| async move {
        raft::learn_voters(&context, &voters).await;
        context.voter.get_running().ok().filter(|voter| voter.has_quorum(&context.config))?;
        Some(context.leader_statuses.arrival_times.lock().values().next().map_or(Duration::ZERO, Instant::elapsed))
    });
}

async fn poll_voter(context: &Context, peer: &Peer) -> Poll {
    let slot = context.leader_statuses.polls.lock().entry(peer.id).or_default().clone();
    let mut last_poll = slot.lock().await;
    if let Some(poll) = last_poll.filter(|poll| poll.time.elapsed() < context.config.heartbeat_interval) {
        return poll;
    }
    let request = ReadLeaderStatus(context.get_known_voters());
    let response = context.rpc.call(peer, &request, context.config.failure_timeout).await;
    *last_poll.insert(Poll { time: Instant::now(), oldest_request_age: response.ok().flatten() })
}

/// Returns whether `peer` leads and is serving a request as old as one that was sent at `send_time`, as when disks stall.
/// Otherwise an unanswered request is lost.
pub(crate) async fn is_request_in_progress(context: &Context, peer: &Peer, send_time: Instant) -> bool {
    let poll = poll_voter(context, peer).await;
    poll.oldest_request_age.is_some_and(|age| send_time + age + context.config.failure_timeout / 2 >= poll.time)
}

/// Returns once a voter other than `excluded_id` leads, polling at `interval`. The tree would tell this node too, but
/// only after its own repair.
pub(crate) async fn wait_for_leader(context: &Context, excluded_id: Option<NodeId>, interval: Duration) -> Peer {
    let wait_until_leading = |peer: Peer| async move {
        loop {
            sleep(interval).await;
            if poll_voter(context, &peer).await.oldest_request_age.is_some() {
                return peer;
            }
        }
    };
    let mut polls = FuturesUnordered::new();
    for peer in context.get_known_voters().iter_peers().filter(|peer| Some(peer.id) != excluded_id) {
        polls.push(wait_until_leading(context.addresses.resolve(peer)));
    }
    match polls.next().await {
        Some(leader) => leader,
        None => std::future::pending().await,
    }
}
