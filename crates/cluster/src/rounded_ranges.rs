//! Gives a dataset of a release before 0.4.0 its final precision, from a scan of one replica of each partition.
//!
//! No commit after the scan depends on the provisional precision: writers call [`Node::finalize_precision`] before they
//! begin a load, or number rows that [need the ranges](PrecisionMap::needs_ranges). A load that is uncommitted at that
//! time is therefore of an earlier release. No snapshot has its rows, so the whole dataset stays rounded.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::OnceCell;
use userseq_catalog::{CatalogState, DatasetId, LoadStatus, RoundIdentities, Sequence};
use userseq_model::{Error, ErrorCode, HashRange, PrecisionMap, PropertyType, Result, RoundedRanges, Schema};
use userseq_runtime::{NodeId, Request};

use crate::Node;
use crate::context::Context;
use crate::error::ClusterError;
use crate::log::failover::{Failover, order_replicas};
use crate::replica::Replicas;

const CONCURRENT_REQUEST_COUNT: usize = 16;

#[derive(Serialize, Deserialize)]
struct FindRoundedRanges {
    dataset_id: DatasetId,
    schema: Schema,
    sequence: Sequence,
    range: HashRange,
}

impl Request for FindRoundedRanges {
    const SERVICE: &'static str = "precision.find_rounded_ranges";
    type Response = Result<RoundedRanges>;
}

/// The result of each scan, by dataset and bounds of the hash range. It holds for later sequences too.
type ScanResults = BTreeMap<(DatasetId, u64, u64), Arc<OnceCell<RoundedRanges>>>;

struct RoundedRangeService {
    context: Arc<Context>,
    replicas: Arc<Replicas>,
    results: Mutex<ScanResults>,
}

pub(crate) fn register_service(context: &Arc<Context>, replicas: &Arc<Replicas>) {
    let service =
        RoundedRangeService { context: context.clone(), replicas: replicas.clone(), results: Mutex::default() };
    context.register(&Arc::new(service), RoundedRangeService::find_ranges);
}

impl RoundedRangeService {
    async fn find_ranges(self: Arc<Self>, request: FindRoundedRanges) -> Result<RoundedRanges> {
        let key = (request.dataset_id, request.range.first, request.range.last);
        let (result, service) = (self.results.lock().entry(key).or_default().clone(), self.clone());
        // The scan outlives a request that times out, so that a retry makes progress.
        let scan = async move { result.get_or_try_init(|| service.scan_snapshots(request)).await.cloned() };
        self.context.environment().spawn(scan).await.unwrap_or_else(|_| Err(ClusterError::Shutdown.into()))
    }

    async fn scan_snapshots(&self, request: FindRoundedRanges) -> Result<RoundedRanges> {
        let FindRoundedRanges { dataset_id, schema, sequence, range } = request;
        let snapshots = self.replicas.get_snapshots(dataset_id, range, sequence, self.context.settings().rpc_timeout);
        let snapshots = snapshots.await.map_err(|refusal| {
            let message = format!("{} cannot read snapshot {sequence}: {refusal}", self.context.rpc.address());
            Error::new(ErrorCode::PartitionUnavailable, message)
        })?;
        let scan = move || {
            let mut ranges = RoundedRanges::default();
            for (snapshot, range) in snapshots {
                snapshot.find_rounded_ranges(range, &schema, &mut ranges)?;
            }
            Ok(ranges)
        };
        self.context.environment().run_blocking(scan).await
    }
}

impl Node {
    /// Returns the precision of a dataset, which is not provisional. If it was, it also rounds within `ranges`.
    pub async fn finalize_precision(&self, dataset_id: DatasetId, mut ranges: RoundedRanges) -> Result<PrecisionMap> {
        let catalog = &self.context.catalog;
        if catalog.get_state().get_identity_precision(dataset_id).is_provisional() {
            let state = catalog.read_linearizable().await?;
            if state.get_identity_precision(dataset_id).is_provisional() {
                ranges.merge(&self.scan_rounded_ranges(&state, dataset_id).await?);
                catalog.propose(RoundIdentities { dataset_id, ranges: ranges.into(), is_scanned: true }).await?;
            }
        }
        let state = catalog.get_state();
        state.get_dataset_by_id(dataset_id)?;
        Ok(state.get_identity_precision(dataset_id))
    }

    /// Returns ranges that cover all commits of `state`.
    async fn scan_rounded_ranges(&self, state: &CatalogState, dataset_id: DatasetId) -> Result<RoundedRanges> {
        let (context, mut ranges) = (&self.context, RoundedRanges::default());
        if state
            .loads
            .values()
            .any(|load| load.dataset_id == dataset_id && !matches!(load.status, LoadStatus::Committed(_)))
        {
            return Ok(RoundedRanges::create_unbounded());
        }
        let schema = &state.get_dataset_by_id(dataset_id)?.schema;
        if schema.properties.iter().all(|property| property.property_type != PropertyType::Decimal) {
            return Ok(ranges);
        }
        let publication = context.catalog.wait_until(|later| later.published.sequence >= state.last_sequence);
        let published_state = tokio::time::timeout(context.settings().rpc_timeout, publication).await;
        let published_state = published_state.map_err(|_| ClusterError::ReplicaBehind(state.last_sequence))?;
        let mut scans = Vec::new();
        for partition in published_state.placement.find_partitions(HashRange::FULL) {
            let sequence = published_state.published.sequence;
            let request = FindRoundedRanges { dataset_id, schema: schema.clone(), sequence, range: partition.range };
            scans.push(request_ranges(
                context,
                order_replicas(context, &published_state, &partition.replicas),
                request,
            ));
        }
        let mut results = stream::iter(scans).buffered(CONCURRENT_REQUEST_COUNT);
        while let Some(result) = results.try_next().await? {
            ranges.merge(&result);
        }
        Ok(ranges)
    }
}

/// Sends `request` to `node_ids`, until one answers.
async fn request_ranges(context: &Context, node_ids: Vec<NodeId>, request: FindRoundedRanges) -> Result<RoundedRanges> {
    let read = |node_id| context.call(node_id, &request, context.settings().bulk_rpc_timeout);
    Failover::default().read_from_any(context, node_ids, read).await.map_err(|error| {
        let message = format!("hash range {} cannot be searched for rounded events: {}", request.range, error.message);
        Error::new(ErrorCode::PartitionUnavailable, message)
    })
}
