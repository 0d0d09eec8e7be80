//! Lists all the users that a query selects, in pages of a bounded size.
//!
//! Invariant: the pages tile the hash space, and all read one snapshot.

use std::sync::Arc;

use futures::future::try_join_all;
use futures::{Stream, StreamExt, stream};
use serde::Deserialize;
use serde::de::IgnoredAny;
use tokio::time::{Instant, timeout_at};
use userseq_catalog::{DatasetId, Sequence};
use userseq_engine::{Outcome, ScanRequest};
use userseq_model::query::QueryType;
use userseq_model::{Error, ErrorCode, HashRange, Principal, Query, QueryResult, Result, UserRow};

use super::admission::Grant;
use super::costs::QueryProfile;
use super::plan::Share;
use super::protocol::{Round, Work};
use super::scan_slots::Priority;
use super::{Coordinator, describe_timeout};
use crate::error::ClusterError;
use crate::pins::PinGuard;

/// The users of the dataset in one page. Finding those behind a cell runs the analysis on each of them.
const PAGE_USER_COUNT: u64 = 100_000;
const SAMPLE_PAGE_USER_COUNT: u64 = 10_000;
/// The pages that are scanned at a time, for each node and in all.
const PAGES_PER_NODE: usize = 2;
const MAX_CONCURRENT_PAGES: usize = 64;

/// The users that a query selects in one snapshot, which the replicas retain meanwhile.
pub(crate) struct UserListing {
    coordinator: Arc<Coordinator>,
    principal: Arc<Principal>,
    pub dataset_id: DatasetId,
    pub sequence: Sequence,
    request: Arc<ScanRequest>,
    page_count: u64,
    /// The end of the timeout, if the query names one.
    deadline: Option<Instant>,
    _pin: PinGuard,
}

#[derive(Deserialize)]
struct TimeoutField {
    timeout: Option<IgnoredAny>,
}

/// Runs one step of a listing until `deadline`. Without one, each step has the default timeout of `query`, since a
/// listing of billions of users takes longer as a whole.
async fn run_with_timeout<T>(
    query: &Query,
    deadline: Option<Instant>,
    step: impl Future<Output = Result<T>>,
) -> Result<T> {
    let outcome = timeout_at(deadline.unwrap_or_else(|| Instant::now() + query.timeout), step).await;
    outcome.map_err(|_| describe_timeout(query, "the listing of its users did not finish"))?
}

impl Coordinator {
    /// Validates `query_json`, which must be of the type `users` or have a `sample`, and pins its snapshot.
    pub async fn list_users(
        self: &Arc<Self>,
        principal: &Principal,
        dataset: &str,
        query_json: &str,
    ) -> Result<UserListing> {
        let start = Instant::now();
        let pinned = self.pin_query(principal, dataset, query_json, start).await?;
        let (dataset_id, sequence, query) = (pinned.dataset_id, pinned.snapshot.sequence, pinned.first_request.query());
        if query.query_type() != QueryType::Users {
            return Err(Error::invalid_request("the query of an audience must have the type users, or a sample"));
        }
        let reads_tables = !pinned.first_request.tables().is_empty();
        let pin = PinGuard::acquire(self.context.clone(), dataset_id, sequence, reads_tables).await;
        let has_timeout = serde_json::from_str::<TimeoutField>(query_json).is_ok_and(|field| field.timeout.is_some());
        let deadline = has_timeout.then(|| start + query.timeout);
        let count_json = format!(r#"{{"type": "count", "snapshot": {sequence}, "timeout": "1h"}}"#);
        let count = run_with_timeout(query, deadline, self.query(principal, dataset, &count_json)).await?;
        let QueryResult::Count { rows, .. } = &count.result else { unreachable!("the query is a count") };
        let page_count =
            rows[0].users.div_ceil(if query.sample.is_some() { SAMPLE_PAGE_USER_COUNT } else { PAGE_USER_COUNT });
        let request = Arc::new(ScanRequest::clone(&pinned.first_request).with_all_users());
        let (coordinator, principal) = (self.clone(), pinned.principal.clone());
        Ok(UserListing { coordinator, principal, dataset_id, sequence, request, page_count, deadline, _pin: pin })
    }
}

impl UserListing {
    /// Returns the users of all pages, a round of pages at a time. Each round waits for admission like a query.
    pub fn read_pages(&self) -> impl Stream<Item = Result<Vec<Vec<UserRow>>>> + Send {
        let node_count = self.coordinator.context.catalog.get_state().members.len();
        let round_count = self.page_count.div_ceil((node_count * PAGES_PER_NODE).clamp(1, MAX_CONCURRENT_PAGES) as u64);
        stream::iter(0..round_count).then(move |round| {
            // The pages of a round lie far apart, and so on different nodes.
            let pages = (round..self.page_count).step_by(round_count as usize);
            let profile = QueryProfile::new(self.dataset_id, "audience", "", 0);
            let permit = self.coordinator.executor.admission.create_permit(&self.principal, profile, None, false);
            let pages = permit.run_when_admitted(move |grant| async move {
                try_join_all(pages.map(|page| self.read_page(page, &grant))).await
            });
            run_with_timeout(self.request.query(), self.deadline, pages)
        })
    }

    /// Reads a page with the current types of the properties, and again if they widen meanwhile.
    async fn read_page(&self, page: u64, grant: &Grant) -> Result<Vec<UserRow>> {
        let (coordinator, mut request) = (&self.coordinator, self.request.clone());
        loop {
            if let Some(dataset) = coordinator.find_widened_dataset(self.dataset_id, &request)? {
                let query_id = coordinator.generate_query_id();
                let widen = move || request.with_widened_types(query_id, &dataset.schema);
                request = Arc::new(coordinator.context.environment().run_blocking(widen).await?);
            }
            match self.scan_page(page, grant, request.clone()).await {
                Err(error) if error.code == ErrorCode::PartitionUnavailable => {
                    let _ = coordinator.context.refresh_state().await;
                    coordinator.find_widened_dataset(self.dataset_id, &request)?.ok_or(error)?;
                }
                outcome => return outcome,
            }
        }
    }

    async fn scan_page(&self, page: u64, grant: &Grant, request: Arc<ScanRequest>) -> Result<Vec<UserRow>> {
        let (context, range) =
            (&self.coordinator.context, HashRange::FULL.get_part(page.into(), self.page_count.into()));
        let state = context.catalog.get_state();
        let shares = state.placement.find_partitions(range).iter().map(|partition| {
            let replicas = Vec::from_iter(partition.replicas.iter().filter(|node_id| state.is_up(**node_id)));
            let replica = replicas.get(page as usize % replicas.len().max(1));
            let node_id =
                **replica.ok_or_else(|| ClusterError::TooFewNodes(format!("hash range {range} has no replica")))?;
            let ranges = Vec::from_iter(partition.range.intersect(range));
            Ok(Share::new(node_id, ranges))
        });
        let round = Round {
            dataset_id: self.dataset_id,
            sequence: self.sequence,
            placement_version: state.placement.version,
            work: Work::Analysis(request.clone()),
            priority: Priority::FirstRound,
            order: grant.order,
            dataset_size: None,
            rotation: page as usize,
            is_divided: false,
            depth: 0,
        };
        let shares = shares.collect::<Result<Vec<_>>>()?;
        let (partial, cost) = self.coordinator.executor.tree.gather_range(&round, &shares, range).await?;
        grant.record_cost(&cost);
        match context.environment().run_blocking(move || request.finish(partial, 0)).await? {
            Outcome::Done { result: QueryResult::Users { rows, .. }, .. } => Ok(rows),
            _ => unreachable!("a query for users takes one round"),
        }
    }
}
