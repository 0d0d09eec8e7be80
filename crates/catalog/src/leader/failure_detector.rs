//! Declares a node down after its parent missed its heartbeats and direct probes failed.
//!
//! The leader probes a few suspects itself. It divides more among its children, which do the same. A node that
//! fails may only be overloaded, as many are after an election, or the prober may be. So it gets a last, long probe,
//! unless its whole zone is silent while another answers. One that refuses connections fails that at once.
//!
//! A node that answers also fails if no parent accepts its reports, since the cluster would wait for them forever, or
//! if it can call only its own zone, whose nodes then accept each other's. That counts only while the leader is known to
//! be reachable, or an unreachable one would evict the healthy nodes.
//!
//! A wrong verdict costs time only: the node registers again when it sees it.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering;

use futures::future::{join, join_all, select_all};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use serde::{Deserialize, Serialize};
use tokio::time::sleep;
use userseq_runtime::{NodeId, Peer, Request, Task};

use super::Leader;
use super::reachability::REPORT_TIMEOUT_FACTOR;
use crate::context::Context;
use crate::{BootId, CatalogState, Lifecycle, MarkDown, Member, invitation, tree};

/// The attempts are sequential, so a pause of the leader itself can fail only one.
const PROBE_COUNT: u32 = 2;
const MAX_CONCURRENT_PROBES: usize = 256;
/// A node that is given more suspects passes them on to its children.
const MAX_OWN_SUSPECT_COUNT: usize = 16;
/// The timeout of the last probe, in failure timeouts.
const LAST_PROBE_TIMEOUT_FACTOR: u32 = 3;
/// Zones are checked if more than one node, and one more for this many members, are suspected together.
const MEMBERS_PER_ISOLATED_FAILURE: usize = 64;
/// A zone is silent if this many of its nodes, the first by their random ids, fail their probes.
const ZONE_SAMPLE_SIZE: usize = 5;
const INVITATIONS_PER_ROUND: usize = 16;

/// Each tells whether its node answered and is in service.
type LastProbes = BTreeMap<(NodeId, BootId), Task<bool>>;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct CheckLiveness {
    pub is_leader_reachable: bool,
}

impl Request for CheckLiveness {
    const SERVICE: &'static str = "catalog.probe";
    /// Whether the node is in service and, if `is_leader_reachable`, delivers its reports.
    type Response = bool;
}

#[derive(Serialize, Deserialize)]
struct ProbeSuspects(Vec<Peer>, CheckLiveness);

impl Request for ProbeSuspects {
    const SERVICE: &'static str = "catalog.probe_suspects";
    /// The suspects that failed their probes.
    type Response = Vec<NodeId>;
}

pub(crate) fn register_services(context: &Arc<Context>) {
    context.serve(|context, ProbeSuspects(suspects, check)| async move {
        find_failed_nodes(&context, suspects, check).await
    });
    context.serve(|context, CheckLiveness { is_leader_reachable }| async move {
        let is_delivering = context.tree.reports.is_delivering(context.config.failure_timeout * REPORT_TIMEOUT_FACTOR);
        context.out_of_service_reason.get().is_none()
            && (!is_leader_reachable || (is_delivering && can_leave_zone(&context).await))
    });
}

/// Returns whether the leader is in this node's zone, or a voter of another zone answers this node.
async fn can_leave_zone(context: &Context) -> bool {
    let state = context.feed.get_state();
    let is_remote = |node_id| state.members.get(&node_id).is_some_and(|member| member.zone != context.config.zone);
    if !state.leader.is_some_and(is_remote) {
        return true;
    }
    let check = &CheckLiveness { is_leader_reachable: false };
    let calls = FuturesUnordered::new();
    for peer in state.voters.iter_peers().filter(|peer| is_remote(peer.id)) {
        calls.push(context.rpc.call(peer, check, context.config.failure_timeout * LAST_PROBE_TIMEOUT_FACTOR));
    }
    calls.any(|outcome| std::future::ready(outcome.is_ok())).await
}

impl Leader<'_> {
    pub(super) async fn probe_suspects(&self) {
        let sender = &self.context.tree.reports.suspects;
        // An election usually means that a voter has failed. Its missed heartbeats went to the previous leader.
        sender.send_modify(|suspects| suspects.extend(self.get_state().voters.iter_peers().map(|peer| peer.id)));
        let mut receiver = sender.subscribe();
        let mut last_probes = LastProbes::new();
        loop {
            let boots = tokio::select! {
                biased;
                boot = wait_for_failed_probe(&mut last_probes) => {
                    // Nodes that fail together are declared down together.
                    if !last_probes.is_empty() {
                        sleep(self.context.config.heartbeat_interval).await;
                    }
                    let take_failed_boot = || wait_for_failed_probe(&mut last_probes).now_or_never();
                    std::iter::once(boot).chain(std::iter::from_fn(take_failed_boot)).collect()
                }
                () = async { _ = receiver.wait_for(|suspects| !suspects.is_empty()).await } => {
                    self.probe_reported_suspects(&mut last_probes).await
                }
            };
            self.declare_down(boots).await;
        }
    }

    /// Returns the suspects that are down, and adds those that may be slow to `last_probes`.
    async fn probe_reported_suspects(&self, last_probes: &mut LastProbes) -> Vec<(NodeId, BootId)> {
        let (state, sender) = (self.get_state(), &self.context.tree.reports.suspects);
        let suspects = sender.send_replace(BTreeSet::new()).into_iter().filter(|node_id| state.is_up(*node_id));
        let suspects: Vec<Peer> = suspects.map(|node_id| state.members[&node_id].peer.clone()).collect();
        let check = CheckLiveness { is_leader_reachable: self.is_reachable.load(Ordering::Relaxed) };
        let silent_zones = self.find_silent_zones(&state, suspects.clone());
        let (failed_ids, silent_zones) = join(find_failed_nodes(self.context, suspects, check), silent_zones).await;
        let mut boots = Vec::new();
        for member in failed_ids.iter().map(|node_id| &state.members[node_id]) {
            let boot = (member.peer.id, member.boot_id);
            // A voter must be replaced before the next one fails.
            if silent_zones.contains(&member.zone) || self.is_silent_voter(&state, member.peer.id) {
                boots.push(boot);
            } else if last_probes.len() >= MAX_CONCURRENT_PROBES {
                // Its parent reports it again.
            } else if let Entry::Vacant(entry) = last_probes.entry(boot) {
                let (context, peer) = (self.context.clone(), member.peer.clone());
                let timeout = context.config.failure_timeout * LAST_PROBE_TIMEOUT_FACTOR;
                let probe = async move { context.rpc.call(&peer, &check, timeout).await == Ok(true) };
                entry.insert(self.context.environment().spawn(probe).abort_on_drop());
                self.suspect_children(&[boot]);
            }
        }
        boots
    }

    /// Returns the zones of `suspects` in which no sampled node answers this leader, while one of another zone does.
    async fn find_silent_zones(&self, state: &CatalogState, suspects: Vec<Peer>) -> BTreeSet<String> {
        if suspects.len() <= 1 + state.members.len() / MEMBERS_PER_ISOLATED_FAILURE {
            return BTreeSet::new();
        }
        let suspected_zones: BTreeSet<&String> = suspects.iter().map(|peer| &state.members[&peer.id].zone).collect();
        let members = state.members.values().filter(|member| member.is_up() && member.peer.id != self.context.node_id);
        // The key `None` has the nodes of all other zones.
        let mut samples: BTreeMap<Option<&String>, Vec<&Peer>> = BTreeMap::new();
        for member in members {
            let sample = samples.entry(suspected_zones.get(&member.zone).copied()).or_default();
            sample.extend((sample.len() < ZONE_SAMPLE_SIZE).then_some(&member.peer));
        }
        let probe_zone = async |(zone, sample): (Option<&String>, Vec<&Peer>)| {
            let check = &CheckLiveness { is_leader_reachable: false };
            let probes = FuturesUnordered::new();
            for peer in sample {
                probes.push(probe_node(self.context, peer, *check));
            }
            (zone.cloned(), probes.any(std::future::ready).await)
        };
        let mut probes = Vec::new();
        for sample in samples {
            probes.push(probe_zone(sample));
        }
        let outcomes = join_all(probes).await;
        let has_answer = outcomes.iter().any(|(_, has_answered)| *has_answered);
        outcomes.into_iter().filter_map(|(zone, has_answered)| zone.filter(|_| has_answer && !has_answered)).collect()
    }

    /// Returns whether `node_id` is a voter that does not answer Raft's messages either.
    fn is_silent_voter(&self, state: &CatalogState, node_id: NodeId) -> bool {
        let mut voters = state.voters.nodes.iter().filter(|(_, voter)| voter.peer.id == node_id && !voter.is_learner);
        voters.any(|(id, _)| self.voter.estimate_wall_time(*id, &self.context.config).is_none())
    }

    async fn declare_down(&self, mut boots: Vec<(NodeId, BootId)>) {
        let state = self.get_state();
        boots.retain(|(node_id, boot_id)| state.is_up(*node_id) && state.members[node_id].boot_id == *boot_id);
        for (node_id, _) in &boots {
            tracing::warn!(node = %state.members[node_id].peer, "declaring the node down");
        }
        if !boots.is_empty() {
            self.suspect_children(&boots);
            self.propose(MarkDown { boots }).await;
        }
    }

    /// Nobody has watched the children of `boots`, which may have failed with them.
    fn suspect_children(&self, boots: &[(NodeId, BootId)]) {
        let children = tree::list_children(&self.get_state(), &boots.iter().map(|(node_id, _)| *node_id).collect());
        self.context.tree.reports.suspects.send_modify(|suspects| suspects.extend(children));
    }

    /// Calls a few addresses of members that are down, in turn, in case a node with an empty disk waits there.
    pub(super) async fn invite_emptied_nodes(&self) {
        for round in 0.. {
            sleep(self.context.config.failure_timeout).await;
            let state = self.get_state();
            let is_down = |member: &&Member| member.lifecycle == Lifecycle::Active && !member.is_up();
            let members: Vec<&Member> = state.members.values().filter(is_down).collect();
            let round_count = members.len().div_ceil(INVITATIONS_PER_ROUND).max(1);
            let members = members.iter().skip(round % round_count).step_by(round_count);
            join_all(members.map(|member| invitation::invite_node(self.context, &state, &member.peer.address))).await;
        }
    }
}

/// Removes the probes that have ended, until one of them has failed.
async fn wait_for_failed_probe(probes: &mut LastProbes) -> (NodeId, BootId) {
    while !probes.is_empty() {
        let (outcome, index, _) = select_all(probes.values_mut()).await;
        let boot = *probes.keys().nth(index).expect("the index is that of a probe");
        probes.remove(&boot);
        if outcome == Ok(false) {
            return boot;
        }
    }
    std::future::pending().await
}

/// Returns the `suspects` that fail their probes. Those given to a child that does not answer are left out; their
/// parents report them again.
async fn find_failed_nodes(context: &Context, suspects: Vec<Peer>, check: CheckLiveness) -> Vec<NodeId> {
    let (state, failure_timeout) = (context.feed.get_state(), context.config.failure_timeout);
    let children = context.tree.reports.list_live_children(failure_timeout * 3 / 4);
    let children: Vec<&Peer> = children.into_iter().filter_map(|node_id| state.get_peer(node_id)).collect();
    if suspects.len() <= MAX_OWN_SUSPECT_COUNT || children.len() < 2 {
        return probe_nodes(context, suspects, check).await;
    }
    let mut calls = Vec::new();
    for (share, child) in suspects.chunks(suspects.len().div_ceil(children.len())).zip(children) {
        let request = ProbeSuspects(share.to_vec(), check);
        calls.push(async move { context.rpc.call(child, &request, 2 * failure_timeout).await.unwrap_or_default() });
    }
    join_all(calls).await.concat()
}

/// Returns the `peers` that fail the probes of this node.
pub(super) async fn probe_nodes(context: &Context, peers: Vec<Peer>, check: CheckLiveness) -> Vec<NodeId> {
    let probes = futures::stream::iter(peers)
        .map(|peer| async move { (!probe_node(context, &peer, check).await).then_some(peer.id) });
    probes.buffer_unordered(MAX_CONCURRENT_PROBES).filter_map(std::future::ready).collect().await
}

/// Returns whether `peer` answers and passes `check`.
async fn probe_node(context: &Context, peer: &Peer, check: CheckLiveness) -> bool {
    let config = &context.config;
    for _ in 0..PROBE_COUNT {
        if context.rpc.call(peer, &check, config.failure_timeout / PROBE_COUNT).await == Ok(true) {
            return true;
        }
        sleep(config.heartbeat_interval).await;
    }
    false
}
