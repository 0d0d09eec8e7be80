//! The wall time, corrected by the clocks of two other members, so that one wrong clock has no effect on any node.
//!
//! It needs no quorum: a reading of another clock is continued by the monotonic clock until a newer one replaces it.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::SetOnce;
use tokio::time::{Instant, sleep};
use userseq_catalog::CatalogState;
use userseq_model::{MICROS_PER_SECOND, Timestamp};
use userseq_runtime::{NodeId, Peer, Request};

use super::Context;
use crate::Node;

const PEER_COUNT: usize = 2;
const POLL_INTERVAL: Duration = Duration::from_secs(10);
/// It bounds the error of a reading.
const READ_TIMEOUT: Duration = Duration::from_secs(1);
/// The own clock is used while it is this close to the median.
const TOLERANCE: Timestamp = 2 * MICROS_PER_SECOND;

#[derive(Serialize, Deserialize)]
struct ReadClock;

impl Request for ReadClock {
    const SERVICE: &'static str = "clock.read";
    type Response = Timestamp;
}

struct Reading {
    node_id: NodeId,
    wall_time: Timestamp,
    received_at: Instant,
}

/// The newest readings of up to [`PEER_COUNT`] other members.
#[derive(Default)]
pub(super) struct PeerClocks {
    readings: Mutex<VecDeque<Reading>>,
    first_poll: SetOnce<()>,
}

impl Context {
    /// Returns the wall time: this node's, unless the other clocks refute it. On a node that has just become ready, it
    /// waits up to [`READ_TIMEOUT`] for them.
    pub async fn read_corrected_time(&self) -> Timestamp {
        if self.catalog.is_ready() {
            self.peer_clocks.first_poll.wait().await;
        }
        self.get_corrected_time()
    }

    /// Like [`Self::read_corrected_time`], without the wait.
    pub fn get_corrected_time(&self) -> Timestamp {
        self.correct_time(self.environment().get_wall_time())
    }

    /// Returns the time after which an event of a commit is in the future. Only without the reading of another clock
    /// does the watermark bound it from above, since that is old after an outage.
    pub async fn read_commit_time(&self) -> Timestamp {
        let wall_time = self.read_corrected_time().await;
        let bounded_time = self.catalog.get_state().correct_wall_time(wall_time);
        if self.peer_clocks.readings.lock().is_empty() { bounded_time } else { bounded_time.max(wall_time) }
    }

    fn correct_time(&self, own_time: Timestamp) -> Timestamp {
        let readings = self.peer_clocks.readings.lock();
        let peer_times =
            readings.iter().map(|reading| reading.wall_time + reading.received_at.elapsed().as_micros() as i64);
        choose_time(own_time, peer_times.collect(), self.catalog.get_state().published.watermark)
    }

    pub(super) fn start_clock_polling(self: &Arc<Self>) {
        self.register(self, |context, ReadClock| async move { context.environment().get_wall_time() });
        self.environment().spawn(self.clone().keep_readings_current());
    }

    /// Polls more often after a failure, and while the own clock is refuted, since all clocks may have jumped together.
    async fn keep_readings_current(self: Arc<Self>) {
        self.catalog.wait_until_ready().await;
        let (mut next_poll, mut was_refuted) = (Instant::now(), false);
        loop {
            let own_time = self.environment().get_wall_time();
            let error_seconds = (own_time - self.correct_time(own_time)) / MICROS_PER_SECOND;
            let is_refuted = error_seconds != 0;
            if is_refuted && !was_refuted {
                tracing::warn!(
                    error_seconds,
                    "this node's clock differs from those of other members, and is corrected"
                );
            }
            was_refuted = is_refuted;
            if (is_refuted || Instant::now() >= next_poll) && self.poll_clocks().await {
                next_poll = Instant::now() + POLL_INTERVAL;
            }
            let _ = self.peer_clocks.first_poll.set(());
            sleep(READ_TIMEOUT).await;
        }
    }

    /// Returns whether every chosen peer answered.
    async fn poll_clocks(&self) -> bool {
        let read_clock = async |peer: Peer| {
            let sent_at = Instant::now();
            let outcome = self.rpc.call(&peer, &ReadClock, READ_TIMEOUT).await;
            // A reply that waited for this process to resume does not time out.
            let wall_time = outcome.ok().filter(|_| sent_at.elapsed() <= READ_TIMEOUT)?;
            let mut readings = self.peer_clocks.readings.lock();
            readings.retain(|reading| reading.node_id != peer.id);
            readings.push_front(Reading { node_id: peer.id, wall_time, received_at: Instant::now() });
            readings.truncate(PEER_COUNT);
            Some(())
        };
        let peers = choose_peers(&self.catalog.get_state(), self.node_id());
        join_all(peers.into_iter().map(read_clock)).await.iter().all(Option::is_some)
    }
}

impl Node {
    /// Returns the wall time: this node's, unless the clocks of other members refute it. It is uncorrected until the
    /// node is ready.
    pub async fn read_corrected_time(&self) -> Timestamp {
        self.context.read_corrected_time().await
    }

    /// Returns the corrected time, unless other members are up and none of their clocks has been read.
    pub fn find_confirmed_time(&self) -> Option<Timestamp> {
        let has_reading = !self.context.peer_clocks.readings.lock().is_empty();
        let is_confirmed = has_reading || choose_peers(&self.catalog().get_state(), self.context.node_id()).is_empty();
        is_confirmed.then(|| self.get_corrected_time())
    }

    /// Like [`Self::read_corrected_time`], but also uncorrected for up to a second after the node became ready.
    pub fn get_corrected_time(&self) -> Timestamp {
        self.context.get_corrected_time()
    }
}

/// Returns the members that are up and follow `own_id` in a ring. Those on other machines come first, since the nodes
/// of one machine share a clock.
fn choose_peers(state: &CatalogState, own_id: NodeId) -> Vec<Peer> {
    let mut candidates =
        Vec::from_iter(state.members.values().filter(|member| member.is_up() && member.peer.id != own_id));
    candidates.sort_by_key(|member| member.peer.id < own_id);
    let mut machines = Vec::from_iter(state.members.get(&own_id).map(|member| &member.machine));
    let mut peers = Vec::new();
    while peers.len() < PEER_COUNT && !candidates.is_empty() {
        let index = candidates.iter().position(|member| !machines.contains(&&member.machine));
        let member = candidates.remove(index.unwrap_or(0));
        machines.push(&member.machine);
        peers.push(member.peer.clone());
    }
    peers
}

/// Returns the median of three clocks, or `own_time` if that is close to it. The `watermark` stands in for a third clock.
fn choose_time(own_time: Timestamp, mut times: Vec<Timestamp>, watermark: Timestamp) -> Timestamp {
    if times.is_empty() {
        return own_time;
    }
    times.push(own_time);
    times.sort_unstable();
    // Of two clocks, the earlier one is wrong if the cluster has already seen a later time.
    let median = if times.len() == 2 && times[0] + TOLERANCE >= watermark { times[0] } else { times[1] };
    if own_time.abs_diff(median) <= TOLERANCE.unsigned_abs() { own_time } else { median }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_wrong_clock_is_outvoted_by_two_others_or_by_one_and_the_watermark() {
        let (now, watermark) = (1_000 * MICROS_PER_SECOND, 999 * MICROS_PER_SECOND);
        for wrong_time in [0, 2 * now] {
            assert_eq!(choose_time(wrong_time, vec![now, now], watermark), now);
            assert_eq!(choose_time(now, vec![wrong_time, now - 1], watermark), now);
            assert_eq!(choose_time(wrong_time, vec![now], watermark), now);
            assert_eq!(choose_time(now, vec![wrong_time], watermark), now);
        }
        assert_eq!(choose_time(now, vec![now, now], 2 * now), now);
    }
}
