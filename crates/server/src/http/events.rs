//! Commits live batches.

use axum::Json;
use axum::extract::State;
use axum::http::HeaderMap;
use serde::Deserialize;
use userseq_api::{Commit, ReadReport};
use userseq_model::ParseOptions;
use userseq_service::BatchRequest;
use utoipa::IntoParams;

use super::ApiState;
use super::access::DatasetAccess;
use super::body::RequestBody;
use super::error::ApiResult;
use super::extract::{IdempotencyKey, QueryString};
use super::offsets::parse_offsets_header;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct EventParameters {
    /// Adds the columns that the dataset lacks in every spelling of their names.
    #[serde(default)]
    pub add_columns: bool,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct BatchParameters {
    /// Adds the columns that the dataset lacks in every spelling of their names.
    #[serde(default)]
    add_columns: bool,
    /// Records the rows as a file's, and not as a feed's. It serves `userseq ingest`, and is no stable interface.
    #[serde(default)]
    from_file: bool,
}

/// Commits one live batch of CSV, NDJSON, Arrow or Parquet atomically.
#[utoipa::path(
    post,
    path = "/v1/datasets/{dataset}/events",
    params(BatchParameters, ParseOptions, ("Idempotency-Key" = Option<String>, Header), ("Userseq-Offsets" = Option<String>, Header)),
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
    QueryString(BatchParameters { add_columns, from_file }): QueryString<BatchParameters>,
    QueryString(parse_options): QueryString<ParseOptions>,
    headers: HeaderMap,
    RequestBody(body): RequestBody,
) -> ApiResult<Json<ReadReport<Commit>>> {
    let request = BatchRequest {
        idempotency_key,
        offsets: parse_offsets_header(&headers)?,
        adds_columns: add_columns,
        parse_options,
        is_from_file: from_file,
    };
    let reply = api.writes.commit_batch(&access.principal, &access.name, request, body).await?;
    api.metrics.record_live_events(reply.outcome.event_count);
    Ok(Json(reply))
}
