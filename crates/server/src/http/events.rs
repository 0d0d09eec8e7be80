//! Parses bodies of events, and commits live batches.

mod new_columns;

use std::ops::ControlFlow;
use std::sync::Arc;

use axum::Json;
use axum::body::Body;
use axum::extract::State;
use axum::http::HeaderMap;
use axum::http::header::CONTENT_TYPE;
use bytes::Bytes;
use serde::Deserialize;
use userseq_api::{Commit, ReadReport};
use userseq_catalog::{CatalogError, CatalogState, Dataset, ExtendDataset, PartAttempt, PutDataset, Rejection};
use userseq_cluster::BatchKey;
use userseq_formats::{BodyReservation, Format, add_new_properties, find_table_key_type};
use userseq_model::{
    Error, ErrorCode, EventBatch, IdentityPrecision, OccurrenceCounter, OffsetUpdate, PrecisionMap, PropertyType,
    Result, count_conflicts,
};
use userseq_runtime::JobPriority;
use utoipa::IntoParams;

use super::access::DatasetAccess;
use super::error::ApiResult;
use super::extract::{IdempotencyKey, QueryString};
use super::offsets::parse_offsets_header;
use super::source_columns::{check_new_properties, check_source_columns};
use super::{Api, ApiState};
use crate::security::Role;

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
    params(EventParameters, ("Idempotency-Key" = Option<String>, Header), ("Userseq-Offsets" = Option<String>, Header)),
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
    QueryString(EventParameters { add_columns }): QueryString<EventParameters>,
    headers: HeaderMap,
    body: Body,
) -> ApiResult<Json<ReadReport<Commit>>> {
    let dataset = api.node.get_dataset(access.authorize(Role::Write)?).await?;
    let format = parse_format(get_content_type(&headers))?;
    let offsets = parse_offsets_header(&headers)?;
    let (bytes, _reservation) = api.uploads.read_body(body).await?;
    let batch = LiveBatch { format, bytes, key, offsets };
    let commit = |dataset| commit_batch(&api, Arc::clone(&dataset), dataset, &batch);
    let mut outcome = api.node.retry_if_schema_changed(Arc::clone(&dataset), commit).await;
    if add_columns && outcome.as_ref().is_err_and(|error| error.code == ErrorCode::InvalidRequest) {
        let (api, batch) = (&api, &batch);
        let extend_and_commit = |dataset: Arc<Dataset>| async move {
            let extended_dataset = new_columns::infer_extended_dataset(api, &dataset, batch).await?;
            commit_batch(api, dataset, extended_dataset, batch).await
        };
        outcome = api.node.retry_if_schema_changed(api.node.get_dataset(&dataset.name).await?, extend_and_commit).await;
    }
    Ok(Json(match outcome {
        Err(error) if matches!(error.code, ErrorCode::InvalidRequest | ErrorCode::Conflict) => {
            find_first_reply(&api, &dataset.name, &batch).await?.ok_or(error)?
        }
        outcome => outcome?,
    }))
}

/// A request to commit a live batch.
struct LiveBatch {
    format: Format,
    bytes: Bytes,
    key: Option<String>,
    offsets: Option<OffsetUpdate>,
}

/// Parses `batch` with the schema of `extended_dataset`, which is `dataset` with any new columns. Commits both to that
/// dataset and no successor of its name.
async fn commit_batch(
    api: &Api,
    dataset: Arc<Dataset>,
    extended_dataset: Arc<Dataset>,
    batch: &LiveBatch,
) -> Result<ReadReport<Commit>> {
    let ticket = api.node.issue_ingest_ticket()?;
    let (body, key, mut reply) = parse_batch(api, Arc::clone(&extended_dataset), batch).await?;
    let (batches, _reservation) = check_body(api, &dataset, None, body).await?;
    let new_columns = new_columns::find_new_columns(api, &dataset, &extended_dataset, &batches).await?;
    let receipt =
        api.node.ingest_with_offsets(ticket, dataset, batches, key, batch.offsets.clone(), new_columns).await?;
    api.metrics.record_live_events(receipt.event_count);
    reply.outcome.sequence = receipt.sequence.0;
    Ok(reply)
}

/// Returns the events of `batch`, its bound key, and its reply without the sequence.
async fn parse_batch(
    api: &Api,
    dataset: Arc<Dataset>,
    batch: &LiveBatch,
) -> Result<(userseq_formats::Body, Option<BatchKey>, ReadReport<Commit>)> {
    let key = batch.key.clone();
    let inspect = move |body: &userseq_formats::Body| {
        let event_count = body.batches.iter().map(|batch| batch.len() as u64).sum();
        let outcome = Commit { sequence: 0, event_count, conflict_count: count_conflicts(&body.batches) };
        let reply = ReadReport { outcome, rounded_value_count: EventBatch::count_rounded_values(&body.batches) };
        (key.map(|text| BatchKey { text, body_hash: body.hash_bytes() }), reply)
    };
    let (body, (key, reply)) =
        parse_with_schema(api, dataset, None, batch.format, batch.bytes.clone(), inspect).await?;
    Ok((body, key, reply))
}

/// Returns the first reply to a refused `batch`, if the dataset `name` has committed it under an earlier schema.
async fn find_first_reply(api: &Api, name: &str, batch: &LiveBatch) -> Result<Option<ReadReport<Commit>>> {
    if batch.key.is_none() {
        return Ok(None);
    }
    // A `string` holds any value, so this schema gives the number of rows whatever types the properties have now.
    let mut dataset = Arc::unwrap_or_clone(api.node.get_dataset(name).await?);
    dataset.schema.properties.iter_mut().for_each(|property| property.property_type = PropertyType::String);
    let dataset = Arc::new(dataset);
    let (key, mut reply) = match parse_batch(api, Arc::clone(&dataset), batch).await {
        Ok((_, Some(key), reply)) => (key, reply),
        Err(error) if error.code != ErrorCode::InvalidRequest => return Err(error),
        _ => return Ok(None),
    };
    let Some(sequence) = api.node.find_batch_sequence(&dataset, &key).await? else { return Ok(None) };
    reply.outcome.sequence = sequence.0;
    Ok(Some(reply))
}

/// Puts `definition`, without the properties that the dataset has under another spelling, even if a concurrent request
/// has just added them. Of the requests with one `request_key`, only the first has an effect.
pub(super) async fn add_columns(
    api: &Api,
    definition: PutDataset,
    request_key: Option<userseq_catalog::IdempotencyKey>,
) -> Result<Arc<Dataset>> {
    let catalog = api.node.catalog();
    catalog.check_ready()?;
    loop {
        let state = catalog.get_state();
        let dataset = state.datasets.get(&definition.name).cloned();
        let command = build_extension(api, state, dataset, definition.clone()).await?;
        match api.node.extend_dataset_once(request_key, command).await {
            // The local state now has the properties that were added meanwhile.
            Err(CatalogError::Rejected(Rejection::Stale(_))) => {}
            outcome => return Ok(outcome?),
        }
    }
}

/// Returns the command that puts `definition`, without the properties that `dataset` has under another spelling.
pub(super) async fn build_extension(
    api: &Api,
    state: Arc<CatalogState>,
    dataset: Option<Arc<Dataset>>,
    definition: PutDataset,
) -> Result<ExtendDataset> {
    api.environment
        .run_blocking_at(JobPriority::Feed, move || compare_names(&state, dataset.as_deref(), definition))
        .await
}

/// The blocking part of [`build_extension`].
fn compare_names(state: &CatalogState, dataset: Option<&Dataset>, mut definition: PutDataset) -> Result<ExtendDataset> {
    let mut schema = dataset.map(|dataset| dataset.schema.clone()).unwrap_or_default();
    let known_names = Some(schema.properties.iter().map(|property| property.name.clone()).collect());
    add_new_properties(&mut schema, &definition.properties)?;
    if let Some(dataset) = dataset {
        check_new_properties(state, dataset, &schema.properties[dataset.schema.properties.len()..])?;
    }
    definition.properties.retain(|property| schema.find_property(&property.name).is_some());
    Ok(ExtendDataset { definition, is_provisional: false, known_names })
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

/// Like [`parse_with_schema`], but fails if `dataset` is out of date in a way that matters to the result, so call it
/// within `Node::retry_if_schema_changed`. `part` is the attempt of the events, if they are not live. Hold the reservation
/// until they are stored.
pub(super) async fn parse_events<T: Send + 'static>(
    api: &Api,
    dataset: Arc<Dataset>,
    part: Option<PartAttempt>,
    format: Format,
    bytes: Bytes,
    inspect: impl FnOnce(&userseq_formats::Body) -> T + Send + 'static,
) -> Result<(Vec<EventBatch>, T, BodyReservation)> {
    let (body, findings) = parse_with_schema(api, Arc::clone(&dataset), part, format, bytes, inspect).await?;
    let (batches, reservation) = check_body(api, &dataset, part, body).await?;
    let load_id = part.map(|part| part.load_id);
    check_source_columns(api, &dataset, load_id, EventBatch::list_source_columns(&batches)).await?;
    Ok((batches, findings, reservation))
}

/// Returns the events of `body`, unless `dataset` is out of date in a way that matters to them.
async fn check_body(
    api: &Api,
    dataset: &Dataset,
    part: Option<PartAttempt>,
    body: userseq_formats::Body,
) -> Result<(Vec<EventBatch>, BodyReservation)> {
    if body.has_provisional_column {
        api.node.confirm_schema(dataset, part).await?;
    }
    Ok((body.batches, body.reservation))
}

/// Parses `bytes`, numbers identical rows and calls `inspect` on them, all in one blocking job unless the numbers must
/// wait for the precision of the dataset. Those of a `part` never do.
pub(super) async fn parse_with_schema<T: Send + 'static>(
    api: &Api,
    dataset: Arc<Dataset>,
    part: Option<PartAttempt>,
    format: Format,
    bytes: Bytes,
    inspect: impl FnOnce(&userseq_formats::Body) -> T + Send + 'static,
) -> Result<(userseq_formats::Body, T)> {
    let slot = Arc::clone(&api.parser_slots).acquire_owned().await;
    let budget = api.decoded_bodies.clone();
    let state = api.node.catalog().get_state();
    // Replicas renumber the rows of a load. A fixed precision gives a repeated slice the same bytes.
    let precision =
        part.map_or_else(|| state.get_identity_precision(dataset.id), |_| IdentityPrecision::Rounded.into());
    let table_key = state.find_stored_table(dataset.id).map(|table| {
        let owner = state.get_dataset_by_id(state.get_owner_id(dataset.id));
        (table.key.clone(), owner.ok().and_then(|owner| find_table_key_type(&owner.schema, &table.key)))
    });
    let finish = move |mut body: userseq_formats::Body, precision: PrecisionMap| {
        if !body.has_occurrence_column {
            let mut counter = OccurrenceCounter::new(precision);
            body.batches.iter_mut().for_each(|batch| counter.assign(batch));
        }
        let findings = inspect(&body);
        (body, findings)
    };
    let dataset_id = dataset.id;
    let parse = move || -> Result<_> {
        let _slot = slot;
        let body = match table_key {
            Some((key, key_type)) => {
                budget.read_table_body(bytes, Some(format), (&key, key_type), Some(&dataset.schema))?.1
            }
            None => budget.read_body(bytes, format, &dataset.schema)?,
        };
        Ok(match part.is_none() && precision.needs_ranges(&body.batches) {
            true => ControlFlow::Continue((body, finish)),
            false => ControlFlow::Break(finish(body, precision)),
        })
    };
    let (body, finish) = match api.environment.run_blocking_at(JobPriority::Feed, parse).await? {
        ControlFlow::Continue(unfinished) => unfinished,
        ControlFlow::Break(outcome) => return Ok(outcome),
    };
    let precision = api.node.wait_for_final_precision(dataset_id).await?;
    Ok(api.environment.run_blocking_at(JobPriority::Feed, move || finish(body, precision)).await)
}
