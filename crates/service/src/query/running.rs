//! Runs, lists and cancels queries.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;
use userseq_api::RunningQuery;
use userseq_cluster::Answer;
use userseq_model::{Error, ErrorCode, Principal, Result, Role, RowFilter};

use super::{QueryService, run_audited_query};
use crate::authorize_filtered_access;

/// The queries that this node is coordinating, by id.
#[derive(Default)]
pub(super) struct RunningQueries(Mutex<BTreeMap<String, Arc<QueryEntry>>>);

struct QueryEntry {
    id: String,
    datasets: Vec<String>,
    caller: String,
    row_filter: RowFilter,
    text: String,
    start: Instant,
    cancellation: CancellationToken,
}

impl QueryEntry {
    /// Callers see their own queries, and an administrator of a dataset sees all of its queries.
    fn is_visible_to(&self, principal: &Principal) -> bool {
        let is_own = principal.name == self.caller && principal.row_filter == self.row_filter;
        let is_administrator = principal.role == Role::Admin && principal.row_filter.is_empty();
        (is_own || is_administrator)
            && self.datasets.iter().all(|name| principal.authorize_filtered_access(name).is_ok())
    }
}

/// Keeps a query listed until it is answered or its future is dropped.
pub(super) struct Registration<'a> {
    queries: &'a RunningQueries,
    entry: Arc<QueryEntry>,
}

impl Drop for Registration<'_> {
    fn drop(&mut self) {
        self.queries.0.lock().remove(&self.entry.id);
    }
}

impl Registration<'_> {
    pub fn id(&self) -> &str {
        &self.entry.id
    }

    pub async fn run_until_cancelled<T>(&self, execution: impl Future<Output = Result<T>>) -> Result<T> {
        let outcome = self.entry.cancellation.run_until_cancelled(execution).await;
        outcome.ok_or_else(|| Error::new(ErrorCode::Cancelled, format!("query {} was cancelled", self.id())))?
    }
}

impl QueryService {
    /// Answers a query. Dropping the future cancels it on every node.
    pub async fn run_query(&self, principal: &Principal, dataset: &str, query_json: &str) -> Result<Arc<Answer>> {
        authorize_filtered_access(&self.node, principal, dataset).await?;
        let registration = self.register_query(principal, vec![dataset.to_owned()], query_json);
        let execution = registration.run_until_cancelled(self.node.query_as(principal, dataset, query_json));
        let subject = (principal, dataset, Some(registration.id()));
        run_audited_query(&self.node, subject, query_json, execution).await
    }

    pub(super) fn register_query(&self, principal: &Principal, datasets: Vec<String>, text: &str) -> Registration<'_> {
        let entry = Arc::new(QueryEntry {
            id: format!("{:016x}", self.environment.generate_random()),
            datasets,
            caller: principal.name.clone(),
            row_filter: principal.row_filter.clone(),
            text: text.to_owned(),
            start: Instant::now(),
            cancellation: CancellationToken::new(),
        });
        self.running_queries.0.lock().insert(entry.id.clone(), Arc::clone(&entry));
        Registration { queries: &self.running_queries, entry }
    }

    /// Returns the number of queries that this node is coordinating, for its metrics.
    pub fn count_running_queries(&self) -> usize {
        self.running_queries.0.lock().len()
    }

    /// Returns those of this node's queries that `principal` may see, oldest first.
    pub fn list_running_queries(&self, principal: &Principal) -> Vec<RunningQuery> {
        let mut entries = Vec::from_iter(self.running_queries.0.lock().values().cloned());
        entries.sort_by_key(|entry| entry.start);
        let queries = entries.iter().filter(|entry| entry.is_visible_to(principal)).map(|entry| RunningQuery {
            id: entry.id.clone(),
            dataset: entry.datasets.join(", "),
            caller: entry.caller.clone(),
            elapsed_seconds: entry.start.elapsed().as_secs_f64(),
            query: entry.text.clone(),
        });
        queries.collect()
    }

    /// Cancels a query that this node is coordinating.
    pub fn cancel_query(&self, principal: &Principal, query_id: &str) -> Result<()> {
        let entry = self.running_queries.0.lock().get(query_id).filter(|entry| entry.is_visible_to(principal)).cloned();
        let create_error =
            || Error::new(ErrorCode::NotFound, format!("query {query_id:?} is not running on this node"));
        entry.ok_or_else(create_error)?.cancellation.cancel();
        Ok(())
    }
}
