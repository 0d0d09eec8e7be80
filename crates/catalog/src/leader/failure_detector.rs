//! Declares a node down after its parent missed its heartbeats and the leader's direct probes failed.
//!
//! A wrong verdict costs time only: the node registers again when it sees it.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::StreamExt;
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;
use userseq_runtime::Request;

use super::Leader;
use crate::context::Context;
use crate::{Lifecycle, MarkDown, Member, invitation};

/// The attempts are sequential, so a pause of the leader itself can fail only one.
const PROBE_COUNT: u32 = 2;
const MAX_CONCURRENT_PROBES: usize = 256;
const INVITATIONS_PER_ROUND: usize = 16;

#[derive(Serialize, Deserialize)]
struct Probe;

impl Request for Probe {
    const SERVICE: &'static str = "catalog.probe";
    /// Whether the node is in service.
    type Response = bool;
}

pub(crate) fn register_services(context: &Arc<Context>) {
    context.serve(|context, _: Probe| async move { context.out_of_service_reason.get().is_none() });
}

impl Leader<'_> {
    pub(super) async fn probe_suspects(&self) {
        let sender = &self.context.tree.reports.suspects;
        // An election usually means that a voter has failed. Its missed heartbeats went to the previous leader.
        sender.send_modify(|suspects| suspects.extend(self.get_state().voters.iterate_peers().map(|peer| peer.id)));
        let mut receiver = sender.subscribe();
        while receiver.wait_for(|suspects| !suspects.is_empty()).await.is_ok() {
            let state = self.get_state();
            let suspects = sender.send_replace(BTreeSet::new()).into_iter();
            let suspects: Vec<Member> = suspects
                .filter_map(|node_id| state.members.get(&node_id).filter(|member| member.is_up()).cloned())
                .collect();
            let probes = futures::stream::iter(suspects).map(|member| async move {
                let is_down = !self.probe(&member).await;
                is_down.then(|| {
                    tracing::warn!(node = %member.peer, "declaring the node down");
                    (member.peer.id, member.boot_id)
                })
            });
            let boots: Vec<_> =
                probes.buffer_unordered(MAX_CONCURRENT_PROBES).filter_map(std::future::ready).collect().await;
            if !boots.is_empty() {
                self.propose(MarkDown { boots }).await;
            }
        }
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

    async fn probe(&self, member: &Member) -> bool {
        let config = &self.context.config;
        for _ in 0..PROBE_COUNT {
            if self.context.rpc.call(&member.peer, &Probe, config.failure_timeout / PROBE_COUNT).await == Ok(true) {
                return true;
            }
            sleep(config.heartbeat_interval).await;
        }
        false
    }
}
