//! Commits live batches.

use axum::Json;
use axum::extract::State;
use axum::http::HeaderMap;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use userseq_api::{Commit, FILES_HEADER, OFFSETS_HEADER, ReadReport};
use userseq_model::{Error, ParseOptions, Result};
use userseq_service::BatchRequest;
use utoipa::IntoParams;

use super::ApiState;
use super::access::DatasetAccess;
use super::body::RequestBody;
use super::error::ApiResult;
use super::extract::{IdempotencyKey, QueryString};

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct EventParameters {
    /// Adds the columns that the dataset lacks in every spelling of their names.
    #[serde(default)]
    pub add_columns: bool,
}

/// Commits one live batch of CSV, NDJSON, Arrow or Parquet atomically.
#[utoipa::path(
    post,
    path = "/v1/datasets/{dataset}/events",
    params(EventParameters, ParseOptions, ("Idempotency-Key" = Option<String>, Header), ("Userseq-Offsets" = Option<String>, Header)),
    request_body(content(
        ("application/x-ndjson"),
        ("text/csv"),
        ("application/vnd.apache.arrow.stream"),
        ("application/vnd.apache.parquet")
    )),
    responses((status = OK, body = ReadReport<Commit>))
)]
pub(super) async fn commit_events(
    State(api): ApiState,
    access: DatasetAccess,
    IdempotencyKey(idempotency_key): IdempotencyKey,
    QueryString(EventParameters { add_columns }): QueryString<EventParameters>,
    QueryString(parse_options): QueryString<ParseOptions>,
    headers: HeaderMap,
    RequestBody(body): RequestBody,
) -> ApiResult<Json<ReadReport<Commit>>> {
    let request = BatchRequest {
        idempotency_key,
        offsets: parse_json_header(&headers, OFFSETS_HEADER)?,
        adds_columns: add_columns,
        parse_options,
        files: parse_json_header(&headers, FILES_HEADER)?,
    };
    let reply = api.writes.commit_batch(&access.principal, &access.name, request, body).await?;
    api.metrics.record_live_events(reply.outcome.event_count);
    Ok(Json(reply))
}

fn parse_json_header<T: DeserializeOwned>(headers: &HeaderMap, name: &str) -> Result<Option<T>> {
    let value = headers.get(name).map(|value| serde_json::from_slice(value.as_bytes())).transpose();
    value.map_err(|error| Error::invalid_request(format!("invalid header {name}: {error}")))
}
