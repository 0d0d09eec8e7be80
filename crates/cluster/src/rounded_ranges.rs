//! Gives a dataset of a release before 0.4.0 its final precision, from a scan of one replica of each partition.
//!
//! No commit after the scan depends on the provisional precision: writers wait for the final one before they seal a load,
//! or number rows that [need the ranges](PrecisionMap::needs_ranges). Other live batches do not wait.
//!
//! The first write records where the commits of earlier releases end, and the catalog's leader scans that snapshot in the
//! background. Stores retain it until the scan ends or it has blocked a purge for too long. Any later snapshot is safe too,
//! but its ranges cover those batches. A load that is uncommitted before that record is of an earlier release. No snapshot
//! has its rows, so the whole dataset stays rounded.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::FutureExt;
use futures::future::{BoxFuture, Shared, try_join_all};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;
use userseq_catalog::{BeginRangeScan, CatalogState, DatasetId, RoundIdentities, Sequence};
use userseq_model::{Error, ErrorCode, HashRange, PrecisionMap, PropertyType, Result, RoundedRanges, Schema};
use userseq_runtime::{JobPriority, NodeId, Request};

use crate::Node;
use crate::context::Context;
use crate::error::ClusterError;
use crate::log::failover::Failover;
use crate::replica::{Refusal, Replicas};

/// A replica reports a running scan after this many RPC timeouts. Its caller waits twice as long.
const POLL_TIMEOUT_FACTOR: u32 = 4;

#[derive(Serialize, Deserialize)]
struct FindRoundedRanges {
    dataset_id: DatasetId,
    schema: Schema,
    /// The scan reads the oldest of these snapshots that the replica retains.
    sequences: BTreeSet<Sequence>,
    range: HashRange,
}

impl Request for FindRoundedRanges {
    const SERVICE: &'static str = "precision.find_rounded_ranges";
    /// `None` while the scan is running.
    type Response = Result<Option<RoundedRanges>>;
}

/// The result of each scan, by dataset and bounds of the hash range. It holds for later sequences too.
type ScanResults = BTreeMap<(DatasetId, u64, u64), Shared<BoxFuture<'static, Result<RoundedRanges>>>>;

struct RoundedRangeService {
    context: Arc<Context>,
    replicas: Arc<Replicas>,
    results: Mutex<ScanResults>,
    permits: Semaphore,
}

pub(crate) fn register_service(context: &Arc<Context>, replicas: &Arc<Replicas>) {
    let service = RoundedRangeService {
        context: context.clone(),
        replicas: replicas.clone(),
        results: Mutex::default(),
        permits: Semaphore::new(context.config.get_job_limit()),
    };
    context.register(&Arc::new(service), RoundedRangeService::find_ranges);
}

impl RoundedRangeService {
    async fn find_ranges(self: Arc<Self>, request: FindRoundedRanges) -> Result<Option<RoundedRanges>> {
        let (key, service) = ((request.dataset_id, request.range.first, request.range.last), self.clone());
        // The scan outlives the request, so that the next one makes progress.
        let start_scan = || {
            let task = self.context.environment().spawn(async move { service.scan_snapshots(request).await });
            task.map(|outcome| outcome.unwrap_or_else(|_| Err(ClusterError::Shutdown.into()))).boxed().shared()
        };
        let result = self.results.lock().entry(key).or_insert_with(start_scan).clone();
        let outcome = tokio::time::timeout(self.context.settings().rpc_timeout * POLL_TIMEOUT_FACTOR, result).await;
        outcome.ok().transpose().inspect_err(|_| drop(self.results.lock().remove(&key)))
    }

    async fn scan_snapshots(&self, request: FindRoundedRanges) -> Result<RoundedRanges> {
        let FindRoundedRanges { dataset_id, schema, sequences, range } = request;
        let (context, mut snapshots) = (&self.context, Err(Refusal::Expired));
        for &sequence in &sequences {
            if matches!(snapshots, Err(Refusal::Expired)) {
                snapshots =
                    self.replicas.get_snapshots(dataset_id, range, sequence, context.settings().rpc_timeout).await;
            }
        }
        let snapshots = snapshots.map_err(|refusal| {
            let message = format!("{} cannot read a snapshot: {refusal}", context.rpc.address());
            Error::new(ErrorCode::PartitionUnavailable, message)
        })?;
        let _permit = self.permits.acquire().await;
        if !context.catalog.get_state().get_identity_precision(dataset_id).is_provisional() {
            // The catalog ignores the result of a second scan.
            return Ok(RoundedRanges::create_unbounded());
        }
        let scan = move || {
            let mut ranges = RoundedRanges::default();
            for (snapshot, range) in snapshots {
                snapshot.find_rounded_ranges(range, &schema, &mut ranges)?;
            }
            Ok(ranges)
        };
        context.environment().run_blocking_at(JobPriority::Low, scan).await
    }
}

impl Node {
    /// Keeps the live batches that follow out of the ranges of a provisional dataset, and starts its scan.
    pub(crate) async fn begin_range_scan(&self, dataset_id: DatasetId) -> Result<()> {
        if self.catalog().get_state().can_begin_range_scan(dataset_id) {
            self.catalog().propose(BeginRangeScan { dataset_id }).await?;
        }
        Ok(())
    }

    /// Starts the scan of a provisional dataset. Call it before beginning a load, which would otherwise count as one of an
    /// earlier release. It does not wait for the scan, since a replacement deletes what is committed until it begins.
    pub async fn begin_range_scan_for_load(&self, dataset_name: &str) -> Result<()> {
        self.catalog().check_ready()?;
        let state = self.catalog().read_linearizable().await?;
        let dataset_id = state.get_dataset(dataset_name)?.id;
        if state.has_legacy_load(dataset_id) {
            let ranges = RoundedRanges::create_unbounded().into();
            self.catalog().propose(RoundIdentities { dataset_id, ranges, is_scanned: true }).await?;
        }
        self.begin_range_scan(dataset_id).await
    }

    /// Completes each scan that is unfinished while this node leads the catalog.
    pub(crate) async fn run_range_scans(self) {
        self.catalog().wait_until_ready().await;
        let mut started_ids = BTreeSet::new();
        loop {
            let find_new_scan = |state: Arc<CatalogState>| {
                let dataset_id = state.range_scans.keys().copied().find(|id| !started_ids.contains(id));
                dataset_id.filter(|_| state.leader == Some(self.context.node_id()))
            };
            let (dataset_id, node) = (self.context.wait_for(find_new_scan).await, self.clone());
            started_ids.insert(dataset_id);
            self.context.environment().spawn(async move {
                while node.catalog().get_state().range_scans.contains_key(&dataset_id) {
                    if let Err(error) = node.finalize_precision(dataset_id, RoundedRanges::default()).await {
                        tracing::debug!("the scan for the rounded ranges of dataset {dataset_id} failed: {error}");
                    }
                    node.context.sleep_before_retry().await;
                }
            });
        }
    }

    /// Returns the final precision of a dataset, for a live batch. A waiting batch holds memory that all datasets share,
    /// so it fails once the scan has taken the RPC timeout.
    pub async fn wait_for_final_precision(&self, dataset_id: DatasetId) -> Result<PrecisionMap> {
        self.begin_range_scan(dataset_id).await?;
        let timeout = self.context.settings().rpc_timeout;
        let scan_end = self.catalog().wait_until(|state| {
            state.range_scans.get(&dataset_id).is_none_or(|scan| state.clock > scan.started_at + timeout)
        });
        match tokio::time::timeout(timeout, scan_end).await {
            Ok(state) if !state.range_scans.contains_key(&dataset_id) => {
                self.finalize_precision(dataset_id, RoundedRanges::default()).await
            }
            _ => Err(Error::new(
                ErrorCode::Overloaded,
                "rows that have no event_id and over 6 decimal places must wait for the scan of the events of the \
                 earlier release, which needs every partition; retry the batch",
            )),
        }
    }

    /// Returns the precision of a dataset, which is not provisional. If it was, it also rounds within `ranges`.
    pub async fn finalize_precision(&self, dataset_id: DatasetId, mut ranges: RoundedRanges) -> Result<PrecisionMap> {
        let catalog = &self.context.catalog;
        if catalog.get_state().get_identity_precision(dataset_id).is_provisional() {
            // A retry then waits for the same sequence. The leader's scan would drop any `ranges`.
            if ranges.is_empty() {
                self.begin_range_scan(dataset_id).await?;
            }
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

    /// Returns ranges that cover the commits of earlier releases, which `state` must all have.
    async fn scan_rounded_ranges(&self, state: &CatalogState, dataset_id: DatasetId) -> Result<RoundedRanges> {
        let (context, mut ranges) = (&self.context, RoundedRanges::default());
        if state.has_legacy_load(dataset_id) {
            return Ok(RoundedRanges::create_unbounded());
        }
        let schema = &state.get_dataset_by_id(dataset_id)?.schema;
        if schema.properties.iter().all(|property| property.property_type != PropertyType::Decimal) {
            return Ok(ranges);
        }
        let last_sequence = state.range_scans.get(&dataset_id).map_or(state.last_sequence, |scan| scan.last_sequence);
        let publication = context.catalog.wait_until(|later| later.published.sequence >= last_sequence);
        let published_state = tokio::time::timeout(context.settings().bulk_rpc_timeout, publication).await;
        let published_state = published_state.map_err(|_| ClusterError::ReplicaBehind(last_sequence))?;
        let sequences = list_scan_sequences(&published_state, last_sequence);
        // All requests are sent at once, so that each replica takes its snapshot before that expires.
        let mut scans = Vec::new();
        for (index, partition) in published_state.placement.partitions.iter().enumerate() {
            let (schema, sequences) = (schema.clone(), sequences.clone());
            // The rotation spreads the scans over the replicas, and is the same for all callers, who share the results.
            let replicas = partition.replicas.iter().copied().cycle().skip(index).take(partition.replicas.len());
            let request = FindRoundedRanges { dataset_id, schema, sequences, range: partition.range };
            scans.push(request_ranges(context, replicas.collect(), request));
        }
        try_join_all(scans).await?.iter().for_each(|result| ranges.merge(result));
        Ok(ranges)
    }
}

/// Returns the snapshots that a scan tries: `last_sequence`, the first readable one from there on, and the newest.
fn list_scan_sequences(state: &CatalogState, last_sequence: Sequence) -> BTreeSet<Sequence> {
    let first_retired = state.retired_snapshots.range(last_sequence..).next().map(|(sequence, _)| *sequence);
    [last_sequence, state.published.sequence].into_iter().chain(first_retired).collect()
}

/// Repeats `request` until one of `node_ids` has finished its scan. Fails once none of them reports a running one.
async fn request_ranges(context: &Context, node_ids: Vec<NodeId>, request: FindRoundedRanges) -> Result<RoundedRanges> {
    let read = |node_id| context.call(node_id, &request, context.settings().rpc_timeout * POLL_TIMEOUT_FACTOR * 2);
    loop {
        let response = Failover::default().read_from_any(context, node_ids.clone(), read).await.map_err(|error| {
            let message =
                format!("hash range {} cannot be searched for rounded events: {}", request.range, error.message);
            Error::new(ErrorCode::PartitionUnavailable, message)
        });
        if let Some(ranges) = response? {
            return Ok(ranges);
        }
    }
}
