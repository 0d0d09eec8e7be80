//! Runs, lists and cancels queries.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Instant;

use axum::body::Body;
use axum::extract::State;
use axum::http::header::{CONTENT_LENGTH, CONTENT_TYPE};
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use parking_lot::Mutex;
use serde::Deserialize;
use serde_json::value::RawValue;
use tokio_util::sync::CancellationToken;
use userseq_api::{Empty, QueryList, RunningQuery};
use userseq_formats::Format;
use userseq_model::query::Scope;
use userseq_model::{Error, ErrorCode, Query, QueryResponse, Result};
use utoipa::IntoParams;

use super::access::{Caller, DatasetAccess};
use super::audit::AUDIT_TARGET;
use super::body::read_text;
use super::download::{ResultBody, parse_file_format};
use super::error::ApiResult;
use super::extract::{Path, QueryString};
use super::flat_results::send_flat_result;
use super::{Api, ApiState};
use crate::security::{Claims, Role};

const MAX_LOGGED_QUERY_BYTES: usize = 4096;

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct FormatParameter {
    /// `json`, or for a flat result `csv`, `parquet`, `arrow` or `ndjson`.
    pub format: Option<String>,
}

/// The queries that this node is coordinating, by id.
#[derive(Default)]
pub(super) struct RunningQueries(Mutex<BTreeMap<String, Arc<QueryEntry>>>);

struct QueryEntry {
    id: String,
    dataset: String,
    caller: String,
    query_json: String,
    start: Instant,
    cancellation: CancellationToken,
}

impl QueryEntry {
    /// Callers see their own queries, and an administrator of a dataset sees all of its queries.
    fn is_visible_to(&self, claims: &Claims) -> bool {
        let role = if claims.name == self.caller { Role::Read } else { Role::Admin };
        claims.authorize_dataset(role, &self.dataset).is_ok()
    }
}

/// Keeps a query listed until its handler returns or is dropped.
struct Registration<'a> {
    queries: &'a RunningQueries,
    entry: Arc<QueryEntry>,
}

impl Drop for Registration<'_> {
    fn drop(&mut self) {
        self.queries.0.lock().remove(&self.entry.id);
    }
}

impl RunningQueries {
    pub fn count(&self) -> usize {
        self.0.lock().len()
    }

    fn register(&self, entry: QueryEntry) -> Registration<'_> {
        let entry = Arc::new(entry);
        self.0.lock().insert(entry.id.clone(), Arc::clone(&entry));
        Registration { queries: self, entry }
    }
}

/// Answers a query. `docs/queries.md` describes the body and the response.
#[utoipa::path(
    post,
    path = "/v1/datasets/{dataset}/query",
    params(FormatParameter),
    request_body = Query,
    responses((status = OK, body = QueryResponse))
)]
pub(super) async fn run_query(
    State(api): ApiState,
    access: DatasetAccess,
    QueryString(FormatParameter { format }): QueryString<FormatParameter>,
    body: Body,
) -> ApiResult<Response> {
    let (dataset, format) = (access.authorize(Role::Read)?, parse_result_format(format.as_deref())?);
    Ok(answer_query(&api, dataset, &access.claims.name, read_text(body).await?, format).await?)
}

/// Parses the format of a result. `None` is JSON.
pub(super) fn parse_result_format(name: Option<&str>) -> Result<Option<Format>> {
    name.filter(|name| !name.eq_ignore_ascii_case("json")).map(|name| parse_file_format(Some(name))).transpose()
}

/// Writes the text of a query to the audit log. `id` is that by which it can be cancelled.
fn audit_query(caller: &str, dataset: &str, id: Option<&str>, query_json: &str) {
    let query = redact_user_id(query_json);
    let query = &query[..query.floor_char_boundary(MAX_LOGGED_QUERY_BYTES)];
    tracing::info!(target: AUDIT_TARGET, caller, dataset, id, query);
}

/// Writes a query to the audit log, and awaits `execution`. The text of an invalid query is omitted, since any part of it
/// may be a user id.
pub(super) async fn run_audited_query<T>(
    api: &Api,
    (caller, dataset, id): (&str, &str, Option<&str>),
    query_json: &str,
    execution: impl Future<Output = Result<T>>,
) -> Result<T> {
    let (state, now) = (api.node.catalog().get_state(), Some(api.node.get_corrected_time()));
    let (dataset_name, text) = (dataset.to_owned(), query_json.to_owned());
    let parse_query = move || {
        let dataset = state.get_dataset(&dataset_name)?;
        let tables = state.list_tables(dataset.id, state.last_sequence);
        Query::parse_in_scope(&text, Scope { schema: &dataset.schema, tables: &tables, now }).map(drop)
    };
    if api.environment.run_blocking(parse_query).await.is_ok() {
        audit_query(caller, dataset, id, query_json);
        return execution.await;
    }
    tracing::info!(target: AUDIT_TARGET, caller, dataset, id, query = "(invalid query)");
    // It may be valid in a newer state of the catalog, or with the tables of its snapshot.
    execution.await.inspect(|_| audit_query(caller, dataset, id, query_json))
}

/// Runs a query for `caller`, and returns its result as a file of `format`, or else as JSON.
pub(super) async fn answer_query(
    api: &Api,
    dataset: &str,
    caller: &str,
    query_json: String,
    format: Option<Format>,
) -> Result<Response> {
    let registration = api.running_queries.register(QueryEntry {
        id: format!("{:016x}", api.environment.generate_random()),
        dataset: dataset.to_owned(),
        caller: caller.to_owned(),
        query_json,
        start: Instant::now(),
        cancellation: CancellationToken::new(),
    });
    let QueryEntry { id, dataset, caller, query_json, start, cancellation } = &*registration.entry;
    let execution = async {
        let outcome = cancellation.run_until_cancelled(api.node.query(dataset, query_json)).await;
        outcome.ok_or_else(|| Error::new(ErrorCode::Cancelled, format!("query {id} was cancelled")))?
    };
    let response = run_audited_query(api, (caller, dataset, Some(id)), query_json, execution).await?;
    api.metrics.record_query(&response, start.elapsed().as_secs_f64());
    if let Some(format) = format {
        return send_flat_result(api, dataset, query_json, response, format);
    }
    let pool = response.get_memory_pool().clone();
    let json = api.environment.run_blocking(move || response.encode_json()).await?;
    let headers = [(CONTENT_TYPE, "application/json".to_owned()), (CONTENT_LENGTH, json.len().to_string())];
    Ok((headers, Body::from_stream(ResultBody::new(&pool, futures::stream::iter([Ok(json)])))).into_response())
}

/// Returns `query_json` without the user that it names, whom an erasure could not remove from a log.
fn redact_user_id(query_json: &str) -> Cow<'_, str> {
    let Ok(mut fields) = serde_json::from_str::<BTreeMap<String, &RawValue>>(query_json) else {
        return "(invalid JSON)".into();
    };
    let redacted_json = fields.remove("user_id").and_then(|_| serde_json::to_string(&fields).ok());
    redacted_json.map_or(query_json.into(), Cow::Owned)
}

/// Returns the queries that this node is coordinating.
#[utoipa::path(get, path = "/v1/queries", responses((status = OK, body = QueryList)))]
pub(super) async fn list_queries(State(api): ApiState, Extension(claims): Caller) -> Json<QueryList> {
    let mut entries: Vec<Arc<QueryEntry>> = api.running_queries.0.lock().values().cloned().collect();
    entries.sort_by_key(|entry| entry.start);
    let queries = entries.iter().filter(|entry| entry.is_visible_to(&claims)).map(|entry| RunningQuery {
        id: entry.id.clone(),
        dataset: entry.dataset.clone(),
        caller: entry.caller.clone(),
        elapsed_seconds: entry.start.elapsed().as_secs_f64(),
        query: entry.query_json.clone(),
    });
    Json(QueryList { queries: queries.collect() })
}

/// Cancels a query that this node is coordinating.
#[utoipa::path(delete, path = "/v1/queries/{query_id}", responses((status = OK, body = Empty)))]
pub(super) async fn cancel_query(
    State(api): ApiState,
    Extension(claims): Caller,
    Path(query_id): Path<String>,
) -> ApiResult<Json<Empty>> {
    let entry = api.running_queries.0.lock().get(&query_id).filter(|entry| entry.is_visible_to(&claims)).cloned();
    let not_found = || Error::new(ErrorCode::NotFound, format!("query {query_id:?} is not running on this node"));
    entry.ok_or_else(not_found)?.cancellation.cancel();
    Ok(Json(Empty {}))
}
