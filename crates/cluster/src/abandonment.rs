//! The operator's way out when every copy of some data is gone: record the loss and continue without it.
//!
//! Invariant: nothing is recorded as lost that a replica has. One that lacks what another has applied copies that one.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use userseq_catalog::{AbandonNodes, CatalogState, DatasetId, LostCommits, RecordLosses};
use userseq_model::{HashRange, Result};
use userseq_runtime::{NodeId, Request};

use crate::Node;
use crate::context::Context;
use crate::error::ClusterError;
use crate::multicast::{Multicast, Outcomes, call_storing_nodes};

/// What one range of one dataset lacks and cannot obtain from the log.
pub(crate) type Deficit = (DatasetId, HashRange, LostCommits);

/// Flushes each of the recipient's replicas and returns its deficit, which may be empty.
#[derive(Serialize, Deserialize)]
pub(crate) struct ListDeficits {
    /// The recipient first waits for this placement, which follows [`AbandonNodes`].
    pub placement_version: u64,
}

impl Request for ListDeficits {
    const SERVICE: &'static str = "replica.list_deficits";
    type Response = Result<Vec<Deficit>>;
}

impl Multicast for ListDeficits {
    const RELAY_SERVICE: &'static str = "replica.list_deficits.relay";
    type Output = Vec<Deficit>;

    fn get_timeout(context: &Context, _: NodeId) -> Duration {
        context.settings().bulk_rpc_timeout
    }
}

impl Node {
    /// Removes the members with the ids or addresses `lost_nodes`, which must be exactly those that are down, and
    /// records as lost whatever no other node has. Safe to repeat, and must be repeated after a retryable error.
    pub async fn abandon_data(&self, lost_nodes: &[String]) -> Result<()> {
        let catalog = self.catalog();
        let state = catalog.read_linearizable().await?;
        let node_ids = lost_nodes.iter().map(|name| state.resolve_node_name(name)).collect::<Result<_>>()?;
        let member_version = catalog.propose(AbandonNodes { node_ids }).await?;
        tracing::warn!(?lost_nodes, "the operator abandons the data that no running node has");
        let request = ListDeficits { placement_version: catalog.get_state().placement.version };
        let reports = call_storing_nodes(&self.context, request).await;
        // Read afterwards, so that no reported range is narrower than a partition.
        let losses = find_losses(&*catalog.read_linearizable().await?, reports)?;
        catalog.propose(RecordLosses { member_version, losses: losses.clone() }).await?;
        for (dataset_id, range, commits) in losses {
            tracing::error!(%dataset_id, %range, ?commits, "acknowledged events are recorded as lost");
        }
        Ok(())
    }
}

/// Returns the smallest deficit of each partition, unless it is empty. Equal ones of adjacent partitions are joined.
fn find_losses(state: &CatalogState, reports: Outcomes<ListDeficits>) -> Result<Vec<Deficit>> {
    let mut smallest: BTreeMap<(DatasetId, HashRange), (LostCommits, BTreeSet<NodeId>)> = BTreeMap::new();
    for (node_id, report) in reports {
        for (dataset_id, range, commits) in report? {
            for partition in state.placement.find_partitions(range) {
                let entry =
                    smallest.entry((dataset_id, partition.range)).or_insert((LostCommits::All, BTreeSet::new()));
                entry.1.insert(node_id);
                if count_commits(&commits) < count_commits(&entry.0) {
                    entry.0 = commits.clone();
                }
            }
        }
    }
    let mut losses: Vec<Deficit> = Vec::new();
    for dataset in state.datasets.values() {
        for partition in &state.placement.partitions {
            let deficit = smallest.remove(&(dataset.id, partition.range));
            let (commits, _) = deficit
                .filter(|(_, reporters)| partition.replicas.iter().all(|node_id| reporters.contains(node_id)))
                .ok_or_else(|| {
                    ClusterError::TooFewNodes(format!("a replica of hash range {} is starting", partition.range))
                })?;
            match losses.last_mut() {
                _ if count_commits(&commits) == 0 => {}
                Some((id, range, last))
                    if (*id, &*last) == (dataset.id, &commits) && range.last + 1 == partition.range.first =>
                {
                    range.last = partition.range.last;
                }
                _ => losses.push((dataset.id, partition.range, commits)),
            }
        }
    }
    Ok(losses)
}

fn count_commits(commits: &LostCommits) -> usize {
    match commits {
        LostCommits::Only(sequences) => sequences.len(),
        LostCommits::All => usize::MAX,
    }
}

/// Returns the warning that accompanies every read of a dataset that has lost events.
pub fn describe_losses(state: &CatalogState, dataset_id: DatasetId) -> Option<String> {
    let sequence = state.get_losses(dataset_id).last()?.sequence;
    Some(format!(
        "the dataset is incomplete: an operator abandoned events that were acknowledged before sequence {sequence}; \
         `userseq status` lists them"
    ))
}
