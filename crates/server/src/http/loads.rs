//! Bulk loads: begin, stage slices, finish parts, and commit or abort.

use axum::Json;
use axum::extract::State;
use serde::Deserialize;
use userseq_api::{Empty, FinishedPart, Load, LoadCommit, LoadList, LoadRequest, ReadReport, StagedSlice};
use userseq_cluster::{CommitOptions, SliceAddress};
use userseq_model::{ConflictPolicy, Error, MAX_TIMESTAMP, ParseOptions, parse_timestamp};
use utoipa::IntoParams;

use super::ApiState;
use super::access::DatasetAccess;
use super::body::RequestBody;
use super::error::ApiResult;
use super::extract::{IdempotencyKey, JsonBody, Path, QueryString};

#[derive(Deserialize)]
pub(super) struct LoadPath {
    load_id: u64,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct BeginParameters {
    /// Only returns the load of events that has the idempotency key, and never opens one. The body must be empty.
    #[serde(default)]
    resume: bool,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct CommitParameters {
    /// An RFC 3339 instant beyond which the load does not advance the dataset's `complete_until`.
    complete_until: Option<String>,
    /// An instant to which the load advances it at least, or to the present if that is earlier.
    min_complete_until: Option<String>,
    /// `fail` commits nothing if over 1% of an event type's rows conflict. `keep-first` drops any number of them.
    #[serde(default)]
    #[param(value_type = Option<String>)]
    on_conflict: ConflictPolicy,
    /// The rows are those of a dataset that had lost events, so every answer of this one gets a warning too.
    #[serde(default)]
    incomplete: bool,
    /// Commits slices that were loaded before as other users, timestamps or event types, and keeps those events too.
    #[serde(default)]
    allow_reread: bool,
}

#[derive(Deserialize)]
pub(super) struct PartPath {
    pub load_id: u64,
    pub part: u32,
}

#[derive(Deserialize)]
pub(super) struct SlicePath {
    load_id: u64,
    part: u32,
    attempt: u64,
    index: u32,
}

/// Lists the bulk loads that are running, or were committed in the last day.
#[utoipa::path(get, path = "/v1/datasets/{dataset}/loads", responses((status = OK, body = LoadList)))]
pub(super) async fn list_loads(State(api): ApiState, access: DatasetAccess) -> ApiResult<Json<LoadList>> {
    Ok(Json(api.writes.list_loads(&access.principal, &access.name).await?))
}

/// Begins a bulk load, or returns the one that has the idempotency key.
///
/// If the key was used with another `fingerprint`, a committed load is a `conflict`, and an open one is discarded for the
/// new one. It is always a `conflict` if only one of the two requests has a fingerprint, if they differ and either is for
/// a table, or if they differ only in the high 32 bits. A fingerprint below 2^32 is compared with the low 32 bits of the
/// other. Keys of `restore-` and a number, without a fingerprint, are reserved for restores.
#[utoipa::path(
    post,
    path = "/v1/datasets/{dataset}/loads",
    params(BeginParameters, ("Idempotency-Key" = Option<String>, Header)),
    request_body = LoadRequest,
    responses((status = OK, body = Load))
)]
pub(super) async fn begin_load(
    State(api): ApiState,
    access: DatasetAccess,
    IdempotencyKey(key): IdempotencyKey,
    QueryString(BeginParameters { resume }): QueryString<BeginParameters>,
    JsonBody(request): JsonBody<LoadRequest>,
) -> ApiResult<Json<Load>> {
    if !resume {
        return Ok(Json(api.writes.begin_load(&access.principal, &access.name, request, key.as_deref()).await?));
    }
    let key = key.filter(|_| request == LoadRequest::default());
    let key = key.ok_or_else(|| Error::invalid_request("resume requires an Idempotency-Key and an empty body"))?;
    Ok(Json(api.writes.resume_load(&access.principal, &access.name, &key).await?))
}

/// Stages one slice of a part.
///
/// A slice can be sent again unchanged, even after a change of the schema. Other rows or another order at the same address
/// are a `conflict` until the part is finished, and are ignored afterwards. The type `application/vnd.userseq.slice` is a
/// slice that the loader has already sorted, as `crates/storage/README.md` describes.
///
/// With `Userseq-Frame: FINGERPRINT-FIRST_ROW`, a 64-bit hash of a data frame's values and the index of the slice's first row
/// in it identify the rows without an `event_id`, in place of the slice's bytes. One load must have all rows of the frame.
#[utoipa::path(
    put,
    path = "/v1/datasets/{dataset}/loads/{load_id}/parts/{part}/attempts/{attempt}/slices/{index}",
    params(ParseOptions, ("Userseq-Frame" = Option<String>, Header)),
    request_body(content_type = "*/*"),
    responses((status = OK, body = ReadReport<StagedSlice>))
)]
pub(super) async fn add_slice(
    State(api): ApiState,
    access: DatasetAccess,
    Path(SlicePath { load_id, part, attempt, index }): Path<SlicePath>,
    QueryString(parsing): QueryString<ParseOptions>,
    headers: axum::http::HeaderMap,
    RequestBody(body): RequestBody,
) -> ApiResult<Json<ReadReport<StagedSlice>>> {
    let frame =
        headers.get("userseq-frame").map(|value| String::from_utf8_lossy(value.as_bytes()).parse()).transpose()?;
    let options = userseq_service::SliceOptions { parsing, frame };
    let address = SliceAddress { part, attempt, slice_index: index };
    Ok(Json(api.writes.add_slice(&access.principal, &access.name, load_id, address, options, body).await?))
}

/// Records the 64-bit fingerprint of the input of a part, unless another one has the same low 32 bits.
/// It serves the command line, whose attempts hold only those bits, and is no stable interface.
#[utoipa::path(
    put,
    path = "/v1/datasets/{dataset}/loads/{load_id}/parts/{part}/fingerprint",
    request_body(content = u64, content_type = "application/json"),
    responses((status = OK, body = Empty))
)]
pub(super) async fn record_part_fingerprint(
    State(api): ApiState,
    access: DatasetAccess,
    Path(PartPath { load_id, part }): Path<PartPath>,
    JsonBody(fingerprint): JsonBody<u64>,
) -> ApiResult<Json<Empty>> {
    api.writes.record_part_fingerprint(&access.principal, &access.name, load_id, part, fingerprint).await?;
    Ok(Json(Empty {}))
}

/// Adds a part to the load, once all its slices are staged.
///
/// It is a `conflict` if an earlier attempt finished the part with another `event_count`, or if another part or write has
/// stored a different parse setting.
#[utoipa::path(
    put,
    path = "/v1/datasets/{dataset}/loads/{load_id}/parts/{part}",
    request_body = FinishedPart,
    responses((status = OK, body = Empty))
)]
pub(super) async fn finish_part(
    State(api): ApiState,
    access: DatasetAccess,
    Path(PartPath { load_id, part }): Path<PartPath>,
    JsonBody(totals): JsonBody<FinishedPart>,
) -> ApiResult<Json<Empty>> {
    api.writes.finish_part(&access.principal, &access.name, load_id, part, totals).await?;
    Ok(Json(Empty {}))
}

/// Commits the finished parts atomically.
///
/// It is a `conflict` if their rows do not add up to their `event_count`, or if another write has stored a different parse
/// setting. The reply to a repeated commit lacks `conflict` after the purge of a later deletion, since that quotes a row.
#[utoipa::path(
    post,
    path = "/v1/datasets/{dataset}/loads/{load_id}/commit",
    params(CommitParameters),
    responses((status = OK, body = LoadCommit))
)]
pub(super) async fn commit_load(
    State(api): ApiState,
    access: DatasetAccess,
    Path(LoadPath { load_id }): Path<LoadPath>,
    QueryString(parameters): QueryString<CommitParameters>,
) -> ApiResult<Json<LoadCommit>> {
    let CommitParameters { complete_until, min_complete_until, on_conflict, incomplete, allow_reread } = parameters;
    let complete_until = complete_until.as_deref().map_or(Ok(MAX_TIMESTAMP), parse_timestamp)?;
    let min_complete_until = min_complete_until.as_deref().map(parse_timestamp).transpose()?;
    let options = CommitOptions {
        complete_until,
        min_complete_until,
        is_incomplete: incomplete,
        allows_reread: allow_reread,
        ..CommitOptions::new(on_conflict)
    };
    Ok(Json(api.writes.commit_load(&access.principal, &access.name, load_id, options).await?))
}

/// Discards an uncommitted load. It succeeds if the load no longer exists, so it can be repeated.
///
/// Aborting the last load of a dataset that it created drops the dataset, unless that has had a commit, a `PUT` or a time
/// to live since.
#[utoipa::path(delete, path = "/v1/datasets/{dataset}/loads/{load_id}", responses((status = OK, body = Empty)))]
pub(super) async fn abort_load(
    State(api): ApiState,
    access: DatasetAccess,
    Path(LoadPath { load_id }): Path<LoadPath>,
) -> ApiResult<Json<Empty>> {
    api.writes.abort_load(&access.principal, &access.name, load_id).await?;
    Ok(Json(Empty {}))
}
