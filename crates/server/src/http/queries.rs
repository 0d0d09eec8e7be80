//! Runs, lists and cancels queries.

use std::time::Instant;

use axum::body::Body;
use axum::extract::State;
use axum::http::header::{CONTENT_LENGTH, CONTENT_TYPE};
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use bytes::Bytes;
use serde::Deserialize;
use userseq_api::{Empty, QueryList};
use userseq_cluster::MemoryPool;
use userseq_formats::Format;
use userseq_model::{Principal, Query, QueryResponse, Result};
use utoipa::IntoParams;

use super::access::{Caller, DatasetAccess};
use super::body::RequestBody;
use super::download::{ResultBody, parse_file_format};
use super::error::ApiResult;
use super::extract::{Path, QueryString};
use super::flat_results::send_flat_result;
use super::{Api, ApiState};

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct FormatParameter {
    /// `json`, or for a flat result `csv`, `parquet`, `arrow` or `ndjson`.
    pub format: Option<String>,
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
    RequestBody(body): RequestBody,
) -> ApiResult<Response> {
    let format = parse_result_format(format.as_deref())?;
    Ok(answer_query(&api, &access.principal, &access.name, &body.read_text().await?, format).await?)
}

/// Parses the format of a result. `None` is JSON.
pub(super) fn parse_result_format(name: Option<&str>) -> Result<Option<Format>> {
    name.filter(|name| !name.eq_ignore_ascii_case("json")).map(|name| parse_file_format(Some(name))).transpose()
}

/// Runs a query for `principal`, and returns its result as a file of `format`, or else as JSON.
pub(super) async fn answer_query(
    api: &Api,
    principal: &Principal,
    dataset: &str,
    query_json: &str,
    format: Option<Format>,
) -> Result<Response> {
    let start = Instant::now();
    let response = api.queries.run_query(principal, dataset, query_json).await?;
    api.metrics.record_query(&response, start.elapsed().as_secs_f64());
    if let Some(format) = format {
        return send_flat_result(api, principal, dataset, query_json, response, format).await;
    }
    let pool = response.get_memory_pool().clone();
    let json = api.environment.run_blocking(move || response.encode_json()).await?;
    Ok(send_result(&pool, "application/json", json))
}

/// Returns a response whose `body` counts against `pool` until it is sent.
pub(super) fn send_result(pool: &MemoryPool, content_type: &str, body: Bytes) -> Response {
    let headers = [(CONTENT_TYPE, content_type.to_owned()), (CONTENT_LENGTH, body.len().to_string())];
    (headers, Body::from_stream(ResultBody::new(pool, futures::stream::iter([Ok(body)])))).into_response()
}

/// Returns the queries that this node is coordinating.
#[utoipa::path(get, path = "/v1/queries", responses((status = OK, body = QueryList)))]
pub(super) async fn list_queries(State(api): ApiState, Extension(principal): Caller) -> Json<QueryList> {
    Json(QueryList { queries: api.queries.list_running_queries(&principal) })
}

/// Cancels a query that this node is coordinating.
#[utoipa::path(delete, path = "/v1/queries/{query_id}", responses((status = OK, body = Empty)))]
pub(super) async fn cancel_query(
    State(api): ApiState,
    Extension(principal): Caller,
    Path(query_id): Path<String>,
) -> ApiResult<Json<Empty>> {
    api.queries.cancel_query(&principal, &query_id)?;
    Ok(Json(Empty {}))
}
