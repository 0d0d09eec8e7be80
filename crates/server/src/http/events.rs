//! Parses bodies of events, and commits live batches.

use std::sync::Arc;

use axum::Json;
use axum::body::Body;
use axum::extract::State;
use axum::http::HeaderMap;
use axum::http::header::CONTENT_TYPE;
use bytes::Bytes;
use userseq_api::{Commit, ReadReport};
use userseq_catalog::Dataset;
use userseq_cluster::CommitReceipt;
use userseq_formats::{Format, read_body};
use userseq_model::{Error, EventBatch, OccurrenceCounter, Result, count_conflicts};

use super::access::DatasetAccess;
use super::error::ApiResult;
use super::extract::IdempotencyKey;
use super::offsets::parse_offsets_header;
use super::{Api, ApiState};
use crate::security::Role;

/// Commits one live batch of CSV, NDJSON, Arrow or Parquet atomically.
#[utoipa::path(
    post,
    path = "/v1/datasets/{dataset}/events",
    params(("Idempotency-Key" = Option<String>, Header), ("Userseq-Offsets" = Option<String>, Header)),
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
    IdempotencyKey(key): IdempotencyKey,
    headers: HeaderMap,
    body: Body,
) -> ApiResult<Json<ReadReport<Commit>>> {
    let dataset = api.node.get_dataset(access.authorize(Role::Write)?).await?;
    let format = parse_format(get_content_type(&headers))?;
    let offsets = parse_offsets_header(&headers)?;
    let (bytes, _reservation) = api.uploads.read_body(body).await?;
    let ticket = api.node.issue_ingest_ticket()?;
    let batches = parse_events(&api, &dataset, format, bytes).await?;
    let rounded_value_count = EventBatch::count_rounded_values(&batches);
    let count_conflicts = move || (count_conflicts(&batches), batches);
    let slot = api.parser_slots.acquire().await;
    let (conflict_count, batches) = api.environment.run_blocking(count_conflicts).await;
    drop(slot);
    let CommitReceipt { sequence, event_count } =
        api.node.ingest_with_offsets(ticket, &dataset.name, batches, key.as_deref(), offsets).await?;
    api.metrics.record_live_events(event_count);
    Ok(Json(ReadReport { outcome: Commit { sequence: sequence.0, event_count, conflict_count }, rounded_value_count }))
}

pub(super) fn get_content_type(headers: &HeaderMap) -> &str {
    headers.get(CONTENT_TYPE).and_then(|value| value.to_str().ok()).unwrap_or_default()
}

pub(super) fn parse_format(content_type: &str) -> Result<Format> {
    Format::from_content_type(content_type).ok_or_else(|| {
        let supported = [Format::Ndjson, Format::Csv, Format::Arrow, Format::Parquet].map(Format::content_type);
        Error::invalid_request(format!("Content-Type is {content_type:?}, expected one of {}", supported.join(", ")))
    })
}

/// Parses `bytes` and numbers identical rows. A column that `dataset` lacks may have been added through another node
/// a moment ago, so an error is confirmed against a fresh schema.
pub(super) async fn parse_events(
    api: &Api,
    dataset: &Arc<Dataset>,
    format: Format,
    bytes: Bytes,
) -> Result<Vec<EventBatch>> {
    let error = match parse_with_schema(api, Arc::clone(dataset), format, bytes.clone()).await {
        Err(error) => error,
        batches => return batches,
    };
    let current = api.node.refresh_dataset(&dataset.name).await.map_err(|failure| failure.with_context(&error))?;
    if current == *dataset { Err(error) } else { parse_with_schema(api, current, format, bytes).await }
}

async fn parse_with_schema(api: &Api, dataset: Arc<Dataset>, format: Format, bytes: Bytes) -> Result<Vec<EventBatch>> {
    let slot = Arc::clone(&api.parser_slots).acquire_owned().await;
    let checked_dataset = Arc::clone(&dataset);
    let parse = move || -> Result<_> {
        let _slot = slot;
        let mut body = read_body(bytes, format, &dataset.schema)?;
        if !body.has_occurrence_column {
            let mut counter = OccurrenceCounter::default();
            body.batches.iter_mut().for_each(|batch| counter.assign(batch));
        }
        Ok(body.batches)
    };
    let batches = api.environment.run_blocking(parse).await?;
    super::reload::check_reload(api, &checked_dataset, &batches).await.map(|()| batches)
}
