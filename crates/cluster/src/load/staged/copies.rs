//! Copies the rows of a sealed load to the future replicas of the partitions that have too few for a commit.
//!
//! That is the case while a cluster grows from one node, and lasts until the last partition has moved. The copies stay
//! until the log floor passes the load, which it does only once enough replicas have the load in their stores.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use userseq_catalog::{CatalogState, LoadId, LoadStatus, Partition};
use userseq_model::{HashRange, Result};
use userseq_runtime::{NodeId, Request};

use super::{FetchError, StageRows, StagedLoads};
use crate::context::Context;
use crate::error::ClusterError;
use crate::multicast::{Multicast, Outcomes, call_targets};

/// Makes the recipient a durable copy of the rows of a sealed load in `ranges`.
#[derive(Serialize, Deserialize)]
pub(crate) struct CopyRows {
    load_id: LoadId,
    ranges: Vec<HashRange>,
}

impl Request for CopyRows {
    const SERVICE: &'static str = "slices.copy_rows";
    type Response = Result<Result<(), FetchError>>;
}

impl Multicast for CopyRows {
    const RELAY_SERVICE: &'static str = "slices.copy_rows.relay";
    type Output = Result<(), FetchError>;

    fn get_timeout(context: &Context, node_id: NodeId) -> Duration {
        StageRows::get_timeout(context, node_id)
    }
}

/// Returns the live nodes that are to become replicas of `partition`, unless it has enough replicas for a commit.
pub(crate) fn list_copy_nodes(state: &CatalogState, partition: &Partition) -> Vec<NodeId> {
    if partition.replicas.len() >= state.get_min_copy_count() {
        return Vec::new();
    }
    let group = state.placement.groups[partition.group_index].iter().copied();
    group.filter(|node_id| state.is_up(*node_id) && !partition.replicas.contains(node_id)).collect()
}

/// Sends each node of [`list_copy_nodes`] one request for all of its partitions.
pub(crate) async fn copy_rows(context: &Context, state: &CatalogState, load_id: LoadId) -> Outcomes<CopyRows> {
    let mut ranges_by_node: BTreeMap<NodeId, Vec<HashRange>> = BTreeMap::new();
    for partition in &state.placement.partitions {
        for node_id in list_copy_nodes(state, partition) {
            ranges_by_node.entry(node_id).or_default().push(partition.range);
        }
    }
    let requests =
        ranges_by_node.into_iter().map(|(node_id, ranges)| (node_id, Arc::new(CopyRows { load_id, ranges })));
    call_targets(context, &Vec::from_iter(requests)).await
}

impl StagedLoads {
    pub(super) async fn serve_copy(self: Arc<Self>, request: CopyRows) -> <CopyRows as Request>::Response {
        let CopyRows { load_id, ranges } = request;
        self.context.check_in_service()?;
        // An open load may lack parts.
        let load = self.context.catalog.get_state().loads.get(&load_id).cloned();
        let load = load.filter(|load| load.status != LoadStatus::Open);
        let load = load.ok_or_else(|| ClusterError::MissingData(format!("load {load_id} is not sealed here yet")))?;
        for range in ranges {
            if let Err(error) = self.fetch_load(&load, range).await {
                return Ok(Err(error));
            }
        }
        Ok(Ok(()))
    }
}
