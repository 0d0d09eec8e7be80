//! Lists all the users that a query selects, in pages of a bounded size.
//!
//! Invariants: the pages tile the hash space, and all read one snapshot. A sample gives the bytes of the selected users,
//! and the pages, rounds and slices are sized to fit the memory that the listing has reserved.

use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use futures::{Stream, StreamExt, stream};
use serde::Deserialize;
use serde::de::IgnoredAny;
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::{Instant, timeout_at};
use userseq_catalog::{DatasetId, Sequence};
use userseq_engine::{Outcome, ScanRequest};
use userseq_model::query::QueryType;
use userseq_model::{Error, ErrorCode, EventBatch, HashRange, Principal, Query, QueryResult, Result, intersect_ranges};

use super::admission::Grant;
use super::costs::QueryProfile;
use super::executor::Executor;
use super::plan::Share;
use super::protocol::{Round, Work};
use super::scan_slots::Priority;
use super::{Coordinator, RESTART_DELAYS, describe_timeout};
use crate::pins::PinGuard;
use crate::tables::encode_users;

/// The users of the dataset in one page. Finding those behind a cell runs the analysis on each of them.
const PAGE_USER_COUNT: u64 = 100_000;
const SAMPLE_PAGE_USER_COUNT: u64 = 10_000;
/// The pages that are scanned at a time, for each node and in all.
const PAGES_PER_NODE: usize = 2;
const MAX_CONCURRENT_PAGES: usize = 64;
/// The users of the dataset from which the size of a listing is estimated. A smaller dataset needs no estimate.
const ESTIMATE_USER_COUNT: u64 = 4_096;
/// The memory of a user in a batch, besides the text of its id.
const BATCH_BYTES_PER_USER: usize = 64;
/// A page while it is scanned, and a slice while it is built, take up to this multiple of the memory of their batches.
const GROWTH_FACTOR: usize = 4;
/// The most memory of the batches of one round, and of those of one slice.
const MAX_ROUND_BYTES: usize = 256 << 20;
const MAX_SLICE_BYTES: usize = 64 << 20;
const REFUSAL_DELAY: Duration = Duration::from_millis(500);

/// The selected users of a part of the hash space.
pub(crate) struct UserPage {
    pub batch: EventBatch,
    pub byte_count: usize,
}

/// The users that a query selects in one snapshot, which the replicas retain meanwhile.
pub(crate) struct UserListing {
    coordinator: Arc<Coordinator>,
    principal: Arc<Principal>,
    pub dataset_id: DatasetId,
    pub sequence: Sequence,
    request: Arc<ScanRequest>,
    page_count: u64,
    max_concurrent_page_count: usize,
    /// The [`UserPage::byte_count`] from which pages are staged as a slice.
    pub slice_bytes: usize,
    /// The end of the timeout, if the query names one.
    deadline: Option<Instant>,
    _pin: PinGuard,
    permits: Vec<OwnedSemaphorePermit>,
}

#[derive(Deserialize)]
struct TimeoutField {
    timeout: Option<IgnoredAny>,
}

/// Runs one step of a listing until `deadline`. Without one, each step has the default timeout of `query`, since a
/// listing of billions of users takes longer as a whole. A step that is refused is repeated meanwhile, since one of
/// hundreds would otherwise discard the work of all others.
async fn run_with_timeout<T, F: Future<Output = Result<T>>>(
    query: &Query,
    deadline: Option<Instant>,
    run_step: impl Fn() -> F,
) -> Result<T> {
    let deadline = deadline.unwrap_or_else(|| Instant::now() + query.timeout);
    loop {
        let outcome = timeout_at(deadline, run_step()).await;
        match outcome.map_err(|_| describe_timeout(query, "the listing of its users did not finish"))? {
            Err(error) if error.code == ErrorCode::Overloaded && Instant::now() + 2 * REFUSAL_DELAY < deadline => {}
            outcome => return outcome,
        }
        tokio::time::sleep(REFUSAL_DELAY).await;
    }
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
        let permits = vec![self.reserve_query_memory(query_json).await?];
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
        let count = run_with_timeout(query, deadline, || self.query(principal, dataset, &count_json)).await?;
        let QueryResult::Count { rows, .. } = &count.result else { unreachable!("the query is a count") };
        let request = Arc::new(ScanRequest::clone(&pinned.first_request).with_all_users());
        let mut listing = UserListing {
            coordinator: self.clone(),
            principal: pinned.principal.clone(),
            dataset_id,
            sequence,
            request,
            page_count: rows[0].users.min(1),
            max_concurrent_page_count: 1,
            slice_bytes: MAX_SLICE_BYTES,
            deadline,
            _pin: pin,
            permits,
        };
        if rows[0].users > ESTIMATE_USER_COUNT {
            listing.divide_users(rows[0].users).await?;
        }
        Ok(listing)
    }
}

impl UserListing {
    /// Chooses the sizes for a dataset of `user_count` users, and waits for their memory.
    async fn divide_users(&mut self, user_count: u64) -> Result<()> {
        self.page_count = user_count.div_ceil(ESTIMATE_USER_COUNT);
        let total_bytes = self.read_round(vec![0]).await?[0].byte_count * self.page_count as usize;
        let budget = &self.coordinator.audience_budget;
        // Half is for the batches of a round, and half for the building of a slice.
        let round_bytes = (budget.get_max_reservation_bytes() / 2).min(MAX_ROUND_BYTES);
        self.slice_bytes = (budget.get_max_reservation_bytes() / 2 / GROWTH_FACTOR).min(MAX_SLICE_BYTES);
        let page_user_count =
            if self.request.query().sample.is_some() { SAMPLE_PAGE_USER_COUNT } else { PAGE_USER_COUNT };
        self.page_count = user_count.div_ceil(page_user_count).max(total_bytes.div_ceil(self.slice_bytes) as u64);
        let page_bytes = total_bytes.div_ceil(self.page_count as usize).max(1);
        let node_count = self.coordinator.context.catalog.get_state().members.len();
        self.max_concurrent_page_count =
            (node_count * PAGES_PER_NODE).min(round_bytes / page_bytes).clamp(1, MAX_CONCURRENT_PAGES);
        let held_bytes = page_bytes * self.max_concurrent_page_count + self.slice_bytes * GROWTH_FACTOR;
        self.permits.push(budget.reserve(held_bytes.min(total_bytes * (1 + GROWTH_FACTOR))).await?);
        Ok(())
    }

    /// Returns all pages, a round at a time.
    pub fn read_pages(&self) -> impl Stream<Item = Result<Vec<UserPage>>> + Send {
        let round_count = self.page_count.div_ceil(self.max_concurrent_page_count as u64);
        // The pages of a round lie far apart, and so on different nodes.
        stream::iter(0..round_count)
            .then(move |round| self.read_round((round..self.page_count).step_by(round_count as usize).collect()))
    }

    /// Waits for admission like a query, and reads `pages` at once.
    async fn read_round(&self, pages: Vec<u64>) -> Result<Vec<UserPage>> {
        let (profile, pages) = (QueryProfile::new(self.dataset_id, "audience", "", 0), &pages);
        let Executor { admission, tree, .. } = &*self.coordinator.executor;
        let read_pages = || {
            let needs_shares = tree.planner.divides_partitions(self.dataset_id);
            let permit = admission.create_permit(&self.principal, profile, None, needs_shares);
            permit.run_when_admitted(move |grant| async move {
                try_join_all(Vec::from_iter(pages.iter().map(|page| self.read_page(*page, &grant)))).await
            })
        };
        run_with_timeout(self.request.query(), self.deadline, read_pages).await
    }

    /// Reads a page with the current types of the properties, and again if they widen or its ranges move meanwhile.
    async fn read_page(&self, page: u64, grant: &Grant) -> Result<UserPage> {
        let (coordinator, mut request) = (&self.coordinator, self.request.clone());
        let mut restart_delays = RESTART_DELAYS.into_iter();
        loop {
            if let Some(dataset) = coordinator.find_widened_dataset(self.dataset_id, &request)? {
                let query_id = coordinator.generate_query_id();
                let widen = move || request.with_widened_types(query_id, &dataset.schema);
                request = Arc::new(coordinator.context.environment().run_blocking(widen).await?);
            }
            match self.scan_page(page, grant, request.clone()).await {
                Err(error) if error.code == ErrorCode::PartitionUnavailable => {
                    let _ = coordinator.context.refresh_state().await;
                    if coordinator.find_widened_dataset(self.dataset_id, &request)?.is_none() {
                        tokio::time::sleep(restart_delays.next().ok_or(error)?).await;
                    }
                }
                outcome => return outcome,
            }
        }
    }

    async fn scan_page(&self, page: u64, grant: &Grant, request: Arc<ScanRequest>) -> Result<UserPage> {
        let (context, range) =
            (&self.coordinator.context, HashRange::FULL.get_part(page.into(), self.page_count.into()));
        let state = context.catalog.get_state();
        let Executor { admission, tree, .. } = &*self.coordinator.executor;
        // The nodes that scan these users for queries have cached them.
        let assignment = admission.get_assignment(grant, &state, page as usize);
        let shares = assignment.list_current_shares(&state).into_iter();
        let shares = shares.map(|share| Share::new(share.node_id, intersect_ranges(&share.ranges, &[range])));
        let shares = Vec::from_iter(shares.filter(|share| !share.ranges.is_empty()));
        let round = Round {
            dataset_id: self.dataset_id,
            sequence: self.sequence,
            override_id: state.get_override_id(),
            placement_version: state.placement.version,
            work: Work::Analysis(request.clone()),
            priority: Priority::FirstRound,
            order: grant.order,
            dataset_size: None,
            rotation: page as usize,
            is_divided: false,
            depth: 0,
        };
        let (partial, cost) = tree.gather_range(&round, &shares, range).await?;
        grant.record_cost(&cost);
        // The rows are charged to the memory of queries until they are encoded.
        let encode_page = move || match request.finish(partial, 0)? {
            Outcome::Done { result: QueryResult::Users { rows, .. }, memory: _memory, .. } => {
                let byte_count = rows.iter().map(|row| BATCH_BYTES_PER_USER + row.user_id.len()).sum();
                Ok(UserPage { batch: encode_users(&rows), byte_count })
            }
            _ => unreachable!("a query for users takes one round"),
        };
        context.environment().run_blocking(encode_page).await
    }
}
