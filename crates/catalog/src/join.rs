//! Founding a cluster, finding it, and keeping this node's member record current.
//!
//! Invariant: only [`found_cluster`] creates a cluster id, and only if every node of the join list answers that it has
//! none. So a node with an empty disk never starts a second cluster.

use std::collections::BTreeSet;
use std::future::ready;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};
use userseq_model::{Error, Timestamp};
use userseq_runtime::{ClusterId, NodeId, Request};

use crate::context::Context;
use crate::{
    AdmitLegacyMember, AdmitMember, CatalogError, CatalogState, Lifecycle, MarkDown, REPLICA_COUNT, RegisterMember,
    Rejection, Voters, client, invitation, raft,
};

/// The number of seeds that a joining node asks per round.
const SEEDS_PER_ROUND: usize = 4;
const MAX_CONCURRENT_DISCOVERIES: usize = 64;
const MIN_RETRY_DELAY: Duration = Duration::from_millis(50);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(1);
/// A founder whose clock is further ahead of its seeds waits for three nodes.
const MAX_FOUNDER_CLOCK_LEAD: Duration = Duration::from_secs(1);

#[derive(Serialize, Deserialize)]
struct Discover;

pub(crate) type Discovery = (ClusterId, Arc<Voters>);

impl Request for Discover {
    const SERVICE: &'static str = "catalog.discover";
    const IS_PUBLIC: bool = true;
    type Response = Option<Discovery>;
}

/// Asks a node without a cluster for its id and wall time. The response is `None` if it has no seed, and so joins none.
#[derive(Serialize, Deserialize)]
struct ReadJoiningClock;

impl Request for ReadJoiningClock {
    const SERVICE: &'static str = "catalog.read_joining_clock";
    const IS_PUBLIC: bool = true;
    type Response = Option<(NodeId, Timestamp)>;
}

pub(crate) fn start(context: &Arc<Context>) {
    context.serve(|context, _: ReadJoiningClock| async move {
        context.iter_seeds().next().map(|_| (context.node_id, context.environment().get_wall_time()))
    });
    context.serve(|context, _: Discover| async move { describe_cluster(&context) });
    invitation::register_services(context);
    let context = context.clone();
    context.environment().clone().spawn(async move {
        let cluster_id = tokio::select! {
            biased;
            cluster_id = context.identity.wait_for_cluster_id() => cluster_id,
            error = search_cluster(&context) => return context.take_out_of_service(&error.to_string()),
        };
        context.rpc.set_identity(cluster_id, context.node_id);
        context.original_absence.wait().await;
        register_boot(&context).await;
        if let Err(error) = context.save_address().await {
            context.take_out_of_service(&format!("catalog storage failed: {error}"));
        }
        tokio::join!(biased; wait_for_placement(&context), maintain_member_record(&context));
    });
}

/// Returns whether a new cluster was founded.
pub(crate) async fn found_cluster(context: Arc<Context>, node_count: usize) -> Result<bool, CatalogError> {
    if context.identity.get().cluster_id.is_some() {
        return Ok(false);
    }
    match (discover(&context, context.iter_seeds().cloned().collect()).await, context.config.cluster_id) {
        (Ok((_, discovery)), _) => return Ok(adopt_cluster(&context, discovery).await.map(|()| false)?),
        (Err(DiscoveryError::NotFound(failures)), None) if failures.is_empty() => {}
        (Err(DiscoveryError::NotFound(failures)), None) => {
            return Err(CatalogError::NoQuorum(format!(
                "this node founds no cluster while a node of --join does not answer, since that node may belong to one; \
                 start it, or remove it from --join ({})",
                failures.join("; ")
            )));
        }
        (Err(DiscoveryError::NotFound(_)), Some(cluster_id)) => {
            return Err(reject_request(format!("this node founds no cluster, since it has --cluster-id {cluster_id}")));
        }
        (Err(error), _) => return Err(reject_request(error.to_string())),
    }
    // The watermark never falls, and follows the founder's clock alone in a cluster of fewer than three nodes.
    let needs_more_clocks = node_count < REPLICA_COUNT && is_clock_ahead_of_seeds(&context).await;
    let node_count = if needs_more_clocks { REPLICA_COUNT } else { node_count };
    let is_founded = raft::found_cluster(&context, node_count).await?;
    context.rpc.set_identity(context.identity.wait_for_cluster_id().await, context.node_id);
    Ok(is_founded)
}

/// Returns whether the wall clocks of two other nodes that are about to join are behind this node's.
async fn is_clock_ahead_of_seeds(context: &Context) -> bool {
    let min_time = context.environment().get_wall_time() - MAX_FOUNDER_CLOCK_LEAD.as_micros() as Timestamp;
    let read_clock = |seed: String| async move {
        context.rpc.call_address(&seed, &ReadJoiningClock, context.config.failure_timeout).await.ok().flatten()
    };
    let seeds = Vec::from_iter(context.iter_seeds().cloned());
    let readings: Vec<_> =
        futures::stream::iter(seeds).map(read_clock).buffer_unordered(MAX_CONCURRENT_DISCOVERIES).collect().await;
    let slower_nodes = readings.into_iter().flatten().filter(|(_, wall_time)| *wall_time < min_time);
    BTreeSet::from_iter(slower_nodes.map(|(node_id, _)| node_id)).len() >= REPLICA_COUNT - 1
}

pub(crate) fn reject_request(message: String) -> CatalogError {
    Rejection::from(Error::invalid_request(message)).into()
}

#[derive(Debug, thiserror::Error)]
enum DiscoveryError {
    /// Lists the seeds that did not answer or belong to another cluster than the configured one.
    #[error("{}", describe_missing_cluster(.0))]
    NotFound(Vec<String>),
    #[error("--join names nodes of two clusters ({0}); correct it, or choose one with --cluster-id")]
    Ambiguous(String),
}

/// Returns the first seed that knows the cluster, and its answer. The others get one more heartbeat to contradict it.
async fn discover(context: &Context, seeds: Vec<String>) -> Result<(String, Discovery), DiscoveryError> {
    let ask = |seed: String| async move {
        let discovery = context.rpc.call_address(&seed, &Discover, context.config.failure_timeout).await;
        match discovery.map_err(|error| format!("{seed}: {error}"))? {
            Some((id, _)) if !context.config.admits_cluster(id) => Err(format!("{seed} is in another cluster, {id}")),
            discovery => Ok(discovery.map(|discovery| (seed, discovery))),
        }
    };
    let mut failures = Vec::new();
    let responses = futures::stream::iter(seeds).map(ask).buffer_unordered(MAX_CONCURRENT_DISCOVERIES);
    let mut discoveries =
        responses.filter_map(|response| ready(response.map_err(|failure| failures.push(failure)).ok().flatten()));
    let Some((seed, (cluster_id, voters))) = discoveries.next().await else {
        drop(discoveries);
        return Err(DiscoveryError::NotFound(failures));
    };
    let mut contradictions = discoveries.filter(|(_, (other_id, _))| ready(*other_id != cluster_id));
    match timeout(context.config.heartbeat_interval, contradictions.next()).await {
        Ok(Some((other_seed, (other_id, _)))) => {
            Err(DiscoveryError::Ambiguous(format!("{seed} is in {cluster_id}, {other_seed} in {other_id}")))
        }
        _ => Ok((seed, (cluster_id, voters))),
    }
}

pub(crate) fn describe_cluster(context: &Context) -> Option<Discovery> {
    Some((context.identity.get().cluster_id?, context.get_known_voters()))
}

pub(crate) async fn adopt_cluster(context: &Context, (cluster_id, voters): Discovery) -> std::io::Result<()> {
    let update = context.identity.update(|identity| {
        if identity.cluster_id.is_none() && context.config.admits_cluster(cluster_id) {
            (identity.cluster_id, identity.voters) = (Some(cluster_id), voters);
        }
    });
    update.await
}

/// Asks the seeds in turn, forever, and adopts the first cluster found. Returns only if the disk fails.
async fn search_cluster(context: &Context) -> std::io::Error {
    let seeds: Vec<String> = context.iter_seeds().cloned().collect();
    let mut delay = MIN_RETRY_DELAY;
    for round in seeds.chunks(SEEDS_PER_ROUND).cycle() {
        let mut outcome = discover(context, round.to_vec()).await;
        // The next round might reach only the wrong cluster.
        while let Err(error @ DiscoveryError::Ambiguous(_)) = &outcome {
            drop(context.readiness.send_replace(Err(error.to_string())));
            sleep(MAX_RETRY_DELAY).await;
            outcome = discover(context, round.to_vec()).await;
        }
        match outcome {
            Ok((seed, discovery)) => {
                context.tree.discovery_seed.get_or_init(|| seed);
                if let Err(error) = adopt_cluster(context, discovery).await {
                    return error;
                }
            }
            Err(error) => drop(context.readiness.send_replace(Err(error.to_string()))),
        }
        sleep(context.environment().add_jitter(delay)).await;
        delay = delay.mul_f64(1.1).min(MAX_RETRY_DELAY);
    }
    std::future::pending().await
}

/// Suggests founding a cluster only if no unreachable seed might already belong to one.
pub(crate) fn describe_missing_cluster(seed_failures: &[String]) -> String {
    let advice = match seed_failures {
        [] => "run `cluster init` once".to_owned(),
        failures => format!("check --join and --secret-file ({})", failures.join("; ")),
    };
    format!("this node has not joined a cluster; {advice}")
}

/// Commits this boot's id. That is also the linearizable read without which the node answers nothing.
async fn register_boot(context: &Context) {
    let set_reason = |reason: String| drop(context.readiness.send_replace(Err(reason)));
    let voters: Vec<String> = context.get_known_voters().iter_peers().map(|peer| peer.address.clone()).collect();
    set_reason(format!("this node is starting and waits for the voters {}", voters.join(", ")));
    loop {
        match register(context).await {
            Ok(()) => return,
            Err(CatalogError::NoQuorum(reason)) => set_reason(reason),
            Err(CatalogError::Rejected(Rejection::Client(error))) => {
                set_reason(error.message);
                return std::future::pending().await;
            }
            // The local state did not have the previous boot id yet.
            Err(_) => {}
        }
        sleep(context.environment().add_jitter(MIN_RETRY_DELAY)).await;
    }
}

async fn register(context: &Context) -> Result<(), CatalogError> {
    let peer = context.get_peer();
    let host = peer.address.rsplit_once(':').map_or(peer.address.as_str(), |(host, _)| host);
    let registration = RegisterMember {
        machine: context.config.machine.clone().unwrap_or_else(|| host.to_owned()),
        peer,
        zone: context.config.zone.clone(),
        boot_id: context.boot_id,
        previous_boot_id: context.feed.get_state().members.get(&context.node_id).map(|member| member.boot_id),
        initial_node_count: context.identity.get().initial_node_count,
        ends_migration: true,
        upgrades_ids: true,
    };
    let admission = AdmitMember(registration);
    match context.voter.had_data.get().filter(|_| context.identity.get().address.is_none()) {
        Some(&has_data) => client::propose(context, AdmitLegacyMember { admission, has_data }).await,
        None => client::propose(context, admission).await,
    }
}

async fn wait_for_placement(context: &Context) {
    let is_placed = |state: &CatalogState| {
        if state.placement.partitions.is_empty() {
            let (joined_count, expected_count) = (state.members.len(), state.initial_node_count);
            let reason = format!("the cluster is forming: {joined_count} of {expected_count} nodes have joined");
            drop(context.readiness.send_replace(Err(reason)));
        }
        !state.placement.partitions.is_empty()
    };
    context.feed.wait_until(is_placed).await;
    drop(context.readiness.send_replace(Ok(())));
}

/// Registers again after a false verdict of the failure detector, and marks the node down once it is out of service.
async fn maintain_member_record(context: &Context) {
    loop {
        let is_in_service = || context.out_of_service_reason.get().is_none();
        let is_record_wrong = |state: &CatalogState| match state.members.get(&context.node_id) {
            Some(member) if member.lifecycle == Lifecycle::Removed => false,
            member => {
                member.is_some_and(|member| member.is_up() && member.boot_id == context.boot_id) != is_in_service()
            }
        };
        context.feed.wait_until(is_record_wrong).await;
        let result = if is_in_service() {
            register(context).await
        } else {
            client::propose(context, MarkDown { boots: vec![(context.node_id, context.boot_id)] }).await
        };
        if let Err(error) = result {
            tracing::debug!(%error, "the member record was not updated");
        }
        sleep(context.environment().add_jitter(context.config.failure_timeout / 2)).await;
    }
}
