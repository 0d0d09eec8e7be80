//! Compaction of a whole dataset on request.

use std::collections::BTreeSet;
use std::sync::Arc;

use userseq_catalog::{CatalogState, Sequence};
use userseq_model::{Error, ErrorCode, HashRange, Result};
use userseq_runtime::NodeId;

use crate::Node;
use crate::error::ClusterError;
use crate::multicast::{Outcomes, call_storing_nodes};
use crate::replica::CompactDataset;

impl Node {
    /// Folds every commit acknowledged so far into the base of each live replica, and waits until it is visible.
    pub async fn compact(&self, dataset_name: &str) -> Result<()> {
        self.catalog().check_ready()?;
        let state = self.catalog().read_linearizable().await?;
        let request = CompactDataset { dataset_id: state.get_dataset(dataset_name)?.id, sequence: state.last_sequence };
        self.wait_until_published(request.sequence).await?;
        let results = call_storing_nodes(&self.context, request).await;
        self.check_live_replicas(&results).await?;
        let ranges: BTreeSet<HashRange> = results.values().flatten().flatten().copied().collect();
        let is_compacted =
            |hash| ranges.range(..=HashRange::new(hash, u64::MAX)).rev().any(|range| range.contains(hash));
        // A hash without a compacted replica lies at the start of the hash space or right after a compacted range.
        let range_starts = ranges.iter().filter_map(|range| range.last.checked_add(1));
        let Some(hash) = range_starts.chain([0]).find(|hash| !is_compacted(*hash)) else { return Ok(()) };
        let failure = results
            .into_values()
            .find_map(Result::err)
            .unwrap_or(ClusterError::TooFewNodes("none is up".to_owned()).into());
        Err(failure.with_context(format!("no replica of hash {hash:016x} was compacted")))
    }

    /// Fails with the error of a replica that stays up. One that has just died is declared down within the timeout.
    async fn check_live_replicas(&self, results: &Outcomes<CompactDataset>) -> Result<()> {
        let find_failure = |state: &CatalogState| {
            let is_replica = |node_id: &NodeId| {
                state.placement.partitions.iter().any(|partition| partition.replicas.contains(node_id))
            };
            results.iter().find_map(|(node_id, result)| {
                let error = result.as_ref().err().filter(|_| state.is_up(*node_id) && is_replica(node_id))?;
                Some(error.clone().with_context(format!("{} was not compacted", state.get_peer(*node_id)?)))
            })
        };
        let verdict = self.context.wait_for(|state| find_failure(&state).is_none().then_some(()));
        match tokio::time::timeout(self.context.settings().rpc_timeout, verdict).await {
            Ok(()) => Ok(()),
            Err(_) => find_failure(&self.catalog().get_state()).map_or(Ok(()), Err),
        }
    }

    pub(crate) async fn wait_until_published(&self, sequence: Sequence) -> Result<()> {
        let find_outcome = |state: Arc<CatalogState>| match state.count_unavailable_partitions() {
            _ if state.published.sequence >= sequence => Some(Ok(())),
            0 => None,
            count => Some(Err(ClusterError::TooFewNodes(format!("{count} partitions have no live replica")).into())),
        };
        let outcome =
            tokio::time::timeout(self.context.settings().bulk_rpc_timeout, self.context.wait_for(find_outcome));
        outcome.await.map_err(|_| Error::new(ErrorCode::Timeout, format!("sequence {sequence} is not visible yet")))?
    }
}
