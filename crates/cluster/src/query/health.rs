//! What this node has observed of its peers: which are unresponsive or slow, and how many hedges it may still send.
//!
//! These observations only choose between replicas. A wrong one costs time, never a correct answer.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::stream::{FuturesUnordered, StreamExt};
use parking_lot::Mutex;
use tokio::time::Instant;
use userseq_runtime::{NodeId, Peer, Rpc};

use super::plan::Rank;
use super::protocol::CountRunningScans;

/// How often a peer that answers no other call is probed, while a call to it is outstanding or it is believed to be down.
const PROBE_INTERVAL: Duration = Duration::from_millis(150);
/// A peer that answers is probed less often as a call gets older, since calls are long when the cluster is busiest.
const PROBE_BACKOFF_DIVISOR: u32 = 2;
const MAX_PROBE_INTERVAL: Duration = Duration::from_millis(500);
/// How long the choice of the least busy replica waits for their answers.
const LOAD_PROBE_TIMEOUT: Duration = Duration::from_millis(30);
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
/// After a probe has been unanswered for this long, the peer's ranges also go to other replicas.
pub(super) const FAILOVER_SILENCE: Duration = Duration::from_millis(300);
/// After this long, a call is abandoned even though no other replica can take over.
pub(super) const ABANDON_SILENCE: Duration = Duration::from_secs(3);
/// A call is not probed until it has taken this many times as long as recent ones, unless half of its siblings have ended.
const USUAL_DURATION_FACTOR: u32 = 2;
const MAX_PROBE_DELAY: Duration = Duration::from_secs(2);
/// The duration of a call says nothing of calls that start this much later.
const USUAL_DURATION_LIFETIME: Duration = Duration::from_secs(10);
const REFUSAL_PENALTY: Duration = Duration::from_secs(1);
const SLOWNESS_PENALTY: Duration = Duration::from_secs(5);
/// The number of consecutive calls lost to a hedge that makes a peer slow rather than unlucky.
const SLOW_CALL_THRESHOLD: u32 = 3;
/// Hedges add at most one call to this many, after an initial burst of `MAX_HEDGE_BURST`.
const CALLS_PER_HEDGE: u32 = 20;
const MAX_HEDGE_BURST: u32 = 5;

#[derive(Default)]
struct PeerHealth {
    /// When the oldest probe was sent of an uninterrupted series of unanswered ones.
    silent_since: Option<Instant>,
    is_probing: bool,
    last_probe_end: Option<Instant>,
    did_last_probe_fail: bool,
    slow_call_count: u32,
    degraded_until: Option<Instant>,
}

impl PeerHealth {
    fn is_silent_for(&self, duration: Duration) -> bool {
        self.silent_since.is_some_and(|since| since.elapsed() >= duration)
    }

    fn has_answered_within(&self, duration: Duration) -> bool {
        self.silent_since.is_none() && self.last_probe_end.is_some_and(|end| end.elapsed() < duration)
    }

    /// Returns whether a probe is due, and records its start if so.
    fn begin_probe(&mut self) -> bool {
        let idle_time = self.last_probe_end.map_or(Duration::MAX, |end| end.elapsed());
        if self.is_probing || idle_time < PROBE_INTERVAL / 2 {
            return false;
        }
        // The peer may have recovered while nobody probed it.
        if self.silent_since.is_none() || idle_time > PROBE_TIMEOUT {
            self.silent_since = Some(Instant::now());
        }
        self.is_probing = true;
        true
    }

    fn end_probe(&mut self, is_answered: bool) {
        self.is_probing = false;
        self.record_answer(is_answered);
    }

    /// A successful call counts as an answered probe.
    fn record_answer(&mut self, is_answered: bool) {
        self.last_probe_end = Some(Instant::now());
        self.did_last_probe_fail = !is_answered;
        self.silent_since = self.silent_since.filter(|_| !is_answered);
    }
}

/// Shared by all queries, so a peer gets one probe at a time however many calls wait for it.
pub(crate) struct HealthMonitor {
    rpc: Rpc,
    peers: Arc<Mutex<BTreeMap<NodeId, PeerHealth>>>,
    /// A hedge costs `CALLS_PER_HEDGE` credits, and every completed call earns one.
    hedge_credits: Mutex<u32>,
    /// The median duration of the latest calls that this node made together, and when it was known.
    usual_duration: Mutex<Option<(Duration, Instant)>>,
}

impl HealthMonitor {
    pub fn new(rpc: Rpc) -> Self {
        Self {
            rpc,
            peers: Arc::default(),
            hedge_credits: Mutex::new(MAX_HEDGE_BURST * CALLS_PER_HEDGE),
            usual_duration: Mutex::default(),
        }
    }

    /// Ranks `peer` by recent observations. A peer that is believed to be down is probed, to notice its return.
    pub(super) fn get_rank(&self, peer: &Peer) -> Rank {
        let rank = match self.peers.lock().get(&peer.id) {
            Some(health) if health.did_last_probe_fail || health.is_silent_for(FAILOVER_SILENCE) => Rank::Down,
            Some(health) if health.degraded_until.is_some_and(|until| Instant::now() < until) => Rank::Degraded,
            _ => Rank::Healthy,
        };
        if rank == Rank::Down {
            self.start_probe(peer);
        }
        rank
    }

    pub fn record_median_duration(&self, duration: Duration) {
        *self.usual_duration.lock() = Some((duration, Instant::now()));
    }

    /// Returns how long a call may go unprobed. While queries queue, probing every call would double the messages.
    pub fn get_probe_delay(&self) -> Duration {
        let usual_duration = self.usual_duration.lock().filter(|(_, time)| time.elapsed() < USUAL_DURATION_LIFETIME);
        usual_duration.map_or(Duration::ZERO, |(duration, _)| (duration * USUAL_DURATION_FACTOR).min(MAX_PROBE_DELAY))
    }

    /// Returns once `peer` has left its probes unanswered for `duration`.
    pub async fn wait_until_silent(&self, peer: &Peer, duration: Duration) {
        let start = Instant::now();
        loop {
            tokio::time::sleep(PROBE_INTERVAL).await;
            let max_idle_time = (start.elapsed() / PROBE_BACKOFF_DIVISOR).min(MAX_PROBE_INTERVAL);
            if !self.update_peer(peer, |health| health.has_answered_within(max_idle_time)) {
                self.start_probe(peer);
            }
            if self.update_peer(peer, |health| health.is_silent_for(duration)) {
                return;
            }
        }
    }

    /// Like [`Self::wait_until_silent`], but returns at once if `peer` is still being probed in vain.
    pub async fn wait_until_known_silent(&self, peer: &Peer, duration: Duration) {
        if self.get_rank(peer) != Rank::Down || !self.update_peer(peer, |health| health.is_silent_for(duration)) {
            self.wait_until_silent(peer, duration).await;
        }
    }

    /// Returns the first of `peers` to report that it runs no scan, or else the one that runs the fewest.
    pub async fn find_least_busy<'a>(&self, peers: &[&'a Peer]) -> Option<&'a Peer> {
        let probe_peer = |index: usize| async move {
            (self.rpc.call(peers[index], &CountRunningScans, LOAD_PROBE_TIMEOUT).await, index)
        };
        let mut replies: FuturesUnordered<_> = (0..peers.len()).map(probe_peer).collect();
        let mut scan_counts = Vec::new();
        while let Some((reply, index)) = replies.next().await {
            if reply == Ok(0) {
                return Some(peers[index]);
            }
            scan_counts.extend(reply.map(|scan_count| (scan_count, index)));
        }
        scan_counts.into_iter().min().map(|(_, index)| peers[index])
    }

    pub fn record_success(&self, peer: &Peer) {
        self.update_peer(peer, |health| {
            health.slow_call_count = 0;
            health.record_answer(true);
        });
        let mut credits = self.hedge_credits.lock();
        *credits = (*credits + 1).min(MAX_HEDGE_BURST * CALLS_PER_HEDGE);
    }

    /// Records that `peer` failed or refused a call.
    pub fn record_failure(&self, peer: &Peer) {
        self.update_peer(peer, |health| health.degraded_until = Some(Instant::now() + REFUSAL_PENALTY));
        self.start_probe(peer);
    }

    /// Records that other replicas answered before `peer`, although they were asked later.
    pub fn record_slow_call(&self, peer: &Peer) {
        self.update_peer(peer, |health| {
            health.slow_call_count = health.slow_call_count.saturating_add(1);
            if health.slow_call_count >= SLOW_CALL_THRESHOLD {
                health.degraded_until = Some(Instant::now() + SLOWNESS_PENALTY);
            }
        });
        self.start_probe(peer);
    }

    /// Takes one hedge from the budget, if it has one.
    pub fn try_acquire_hedge(&self) -> bool {
        let mut credits = self.hedge_credits.lock();
        credits.checked_sub(CALLS_PER_HEDGE).map(|remaining| *credits = remaining).is_some()
    }

    fn update_peer<T>(&self, peer: &Peer, update: impl FnOnce(&mut PeerHealth) -> T) -> T {
        update(self.peers.lock().entry(peer.id).or_default())
    }

    fn start_probe(&self, peer: &Peer) {
        if !self.update_peer(peer, PeerHealth::begin_probe) {
            return;
        }
        let (rpc, peers, peer) = (self.rpc.clone(), Arc::clone(&self.peers), peer.clone());
        self.rpc.environment().spawn(async move {
            let is_answered = rpc.call(&peer, &CountRunningScans, PROBE_TIMEOUT).await.is_ok();
            peers.lock().entry(peer.id).or_default().end_probe(is_answered);
        });
    }
}
