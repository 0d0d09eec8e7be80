//! Reads what the cluster says about its members and partitions.

use std::time::Duration;

use anyhow::{Context, Result};
use userseq_client::Client;
use userseq_client::wire::{ClusterStatus, NodeStatus, Partition};
use userseq_testkit::cluster::POLL_INTERVAL;

use crate::record::Operation;
use crate::session::Session;

/// Longer than the pause between two moves of a rebalancing.
const STABLE_PLACEMENT_DURATION: Duration = Duration::from_secs(2);

pub fn list_members(status: ClusterStatus) -> Vec<NodeStatus> {
    status.nodes.into_iter().filter(|node| !["removed", "replaced"].contains(&node.state.as_str())).collect()
}

pub async fn list_partitions(session: &Session) -> Result<Vec<Partition>> {
    session
        .retry_request(Operation::Administration, |client: Client| async move { client.list_partitions().await })
        .await
}

/// Waits until no partition moves, and returns the replicas of each.
pub async fn wait_for_stable_placement(session: &Session) -> Result<Vec<Vec<String>>> {
    let mut previous_partitions = Vec::new();
    loop {
        let partitions = list_partitions(session).await?;
        if partitions == previous_partitions
            && partitions.iter().all(|partition| partition.incoming.is_empty() && partition.replicas.len() <= 3)
        {
            return Ok(partitions.into_iter().map(|partition| partition.replicas).collect());
        }
        previous_partitions = partitions;
        tokio::time::sleep(STABLE_PLACEMENT_DURATION).await;
    }
}

/// Waits until every node reports that all are up, that there is a leader and that every partition is replicated.
pub async fn wait_until_healthy(session: &Session) -> Result<ClusterStatus> {
    let nodes = session.list_nodes();
    let is_healthy = |status: &ClusterStatus| {
        let members = list_members(status.clone());
        members.len() == nodes.len()
            && members.iter().all(|member| member.state == "up")
            && members.iter().any(|member| member.leader)
            && status.under_replicated_partitions == 0
    };
    let mut confirmations = Vec::new();
    while let Some(node) = nodes.get(confirmations.len()) {
        match node.client.check_readiness().await.and(node.client.get_cluster().await) {
            Ok(status) if is_healthy(&status) => confirmations.push(status),
            _ => {
                confirmations.clear();
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        }
    }
    confirmations.pop().context("the cluster has no nodes")
}
