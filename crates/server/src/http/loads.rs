//! Bulk loads: begin, stage slices, finish parts, and commit or abort.

use std::sync::Arc;

use axum::Json;
use axum::body::Body;
use axum::extract::State;
use axum::http::HeaderMap;
use serde::Deserialize;
use userseq_api::{
    Empty, FinishedPart, Load, LoadCommit, LoadCounts, LoadList, LoadRequest, LoadSummary, ReadReport,
    SLICE_CONTENT_TYPE, StagedSlice, parse_range,
};
use userseq_catalog::{CatalogState, Dataset, LoadId, LoadPart, LoadStatus, PartAttempt, PutDataset, Replacement};
use userseq_cluster::{CommitOptions, LoadReceipt, SliceAddress};
use userseq_formats::limits::MAX_COLUMN_COUNT;
use userseq_formats::{find_table_key_type, name_header_properties};
use userseq_model::{
    ConflictPolicy, Error, ErrorCode, EventBatch, LoadReport, MAX_TIMESTAMP, PropertyType, Result, describe_range,
    parse_timestamp,
};
use userseq_runtime::JobPriority;
use userseq_storage::{Slice, StorageError};
use utoipa::IntoParams;

use super::access::DatasetAccess;
use super::audit::AUDIT_TARGET;
use super::datasets::convert_definition;
use super::error::ApiResult;
use super::events::{get_content_type, parse_events, parse_format, parse_with_schema};
use super::extract::{IdempotencyKey, JsonBody, Path, QueryString};
use super::load_columns::{commit_with_columns, create_or_check_dataset, extend_load};
use super::readings::record_slice_readings;
use super::tables::convert_table;
use super::{Api, ApiState};
use crate::security::Role;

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
    let dataset = api.node.refresh_dataset(access.authorize(Role::Read)?).await?;
    let state = api.node.catalog().get_state();
    let loads = state.loads.values().filter(|load| state.get_load_owner_id(load) == dataset.id).map(|load| {
        let (state, sequence) = match load.status {
            LoadStatus::Open => ("open", None),
            LoadStatus::Sealed => ("committing", None),
            LoadStatus::Committed(sequence) => ("committed", Some(sequence)),
        };
        let (part_count, event_count) = (load.parts.len() as u64, load.count_events());
        LoadSummary {
            load_id: load.id.0,
            state: state.to_owned(),
            part_count,
            event_count,
            sequence: sequence.map(|sequence| sequence.0),
        }
    });
    Ok(Json(LoadList { loads: loads.collect() }))
}

/// Begins a bulk load, or returns the one that has the idempotency key.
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
    let name = access.authorize(if request.replace.is_some() { Role::Admin } else { Role::Write })?;
    let load = match request {
        request if resume => {
            let key = key.filter(|_| request == LoadRequest::default());
            let key =
                key.ok_or_else(|| Error::invalid_request("resume requires an Idempotency-Key and an empty body"))?;
            api.node.resume_load(name, &key).await?
        }
        LoadRequest {
            table: Some(table),
            dataset: None,
            header: None,
            fingerprint,
            replace: None,
            base_load_id: None,
        } => api.node.begin_table_load_of_input(name, convert_table(&table), key.as_deref(), fingerprint).await?,
        LoadRequest { table: Some(_), .. } => {
            return Err(Error::invalid_request("table excludes the other fields but fingerprint").into());
        }
        LoadRequest { table: None, dataset, header, fingerprint, replace, base_load_id } => {
            let replaced_range = replace.map(|range| parse_range(Some(&range.from), Some(&range.to))).transpose();
            let replaced_range = replaced_range.map_err(|error| error.with_context("replace"))?;
            let mut properties = Vec::new();
            if let Some(definition) = dataset {
                let definition = name_properties(&api, convert_definition(name, definition), header).await?;
                create_or_check_dataset(&api, &definition).await?;
                properties = definition.properties;
            }
            api.node.begin_range_scan_for_load(name).await?;
            let load =
                api.node.begin_load_with_base(name, key.as_deref(), fingerprint, replaced_range, base_load_id).await?;
            if !properties.is_empty() {
                extend_load(&api, LoadId(load.load_id), &properties).await?;
            }
            load
        }
    };
    let committed = load.committed.map(convert_receipt);
    let state = api.node.catalog().get_state();
    let properties = state.list_pending_load_properties(LoadId(load.load_id)).into_iter();
    Ok(Json(Load {
        load_id: load.load_id,
        finished_parts: load.finished_parts,
        finished_attempts: load.finished_attempts,
        committed,
        properties: properties.map(|property| (property.name.clone(), property.property_type)).collect(),
        replaced_snapshot: load.replaced_snapshot.map(|sequence| sequence.0),
        replace: load.replaced_range.as_ref().map(Into::into),
    }))
}

/// With a `header`, replaces the properties of `definition`, which are its columns, by those that the dataset lacks for them.
async fn name_properties(api: &Api, definition: PutDataset, header: Option<Vec<String>>) -> Result<PutDataset> {
    let Some(header) = header else { return Ok(definition) };
    let column_count = header.len().max(definition.properties.len());
    if column_count > MAX_COLUMN_COUNT {
        let message = format!("{column_count} columns exceed the limit of {MAX_COLUMN_COUNT}");
        return Err(Error::new(ErrorCode::TooLarge, message));
    }
    let state = api.node.catalog().read_linearizable().await?;
    let schema = state.datasets.get(&definition.name).map(|dataset| dataset.schema.clone()).unwrap_or_default();
    let rename = move || PutDataset {
        properties: name_header_properties(&definition.properties, &header, &schema),
        ..definition
    };
    Ok(api.environment.run_blocking(rename).await)
}

/// Stages one slice of a part.
#[utoipa::path(
    put,
    path = "/v1/datasets/{dataset}/loads/{load_id}/parts/{part}/attempts/{attempt}/slices/{index}",
    request_body(content_type = "*/*"),
    responses((status = OK, body = ReadReport<StagedSlice>))
)]
pub(super) async fn add_slice(
    State(api): ApiState,
    access: DatasetAccess,
    Path(SlicePath { load_id, part, attempt, index }): Path<SlicePath>,
    headers: HeaderMap,
    body: Body,
) -> ApiResult<Json<ReadReport<StagedSlice>>> {
    authorize_load(&api, &access, load_id).await?;
    let content_type = get_content_type(&headers);
    let format = (content_type != SLICE_CONTENT_TYPE).then(|| parse_format(content_type)).transpose()?;
    let (bytes, _reservation) = api.uploads.read_body(body).await?;
    let address = SliceAddress { part, attempt, slice_index: index };
    let Some(format) = format else {
        let outcome = StagedSlice { event_count: api.node.add_load_slice(load_id, address, bytes).await? };
        return Ok(Json(ReadReport { outcome, rounded_value_count: 0 }));
    };
    let (api, bytes) = (&api, &bytes);
    let encode = |body: &userseq_formats::Body| {
        (Slice::from_batches(&body.batches), EventBatch::count_rounded_values(&body.batches))
    };
    let stage = |dataset: Arc<Dataset>, slice: Slice, rounded_value_count| async move {
        let event_count =
            api.node.add_parsed_slice(load_id, address, slice.as_bytes().clone(), &dataset.schema).await?;
        Ok(ReadReport { outcome: StagedSlice { event_count }, rounded_value_count })
    };
    let part = PartAttempt { load_id: LoadId(load_id), part_number: part, attempt };
    let parse_and_stage = |dataset| async move {
        let (batches, (slice, rounded_value_count), _reservation) =
            parse_events(api, Arc::clone(&dataset), Some(part), format, bytes.clone(), encode).await?;
        drop(batches);
        record_slice_readings(api, Arc::clone(&dataset), load_id, format, bytes.clone()).await?;
        stage(dataset, slice?, rounded_value_count).await
    };
    let error = match api.node.retry_if_load_schema_changed(part, parse_and_stage).await {
        Err(error) if is_refusal(&error) => error,
        outcome => return Ok(Json(outcome?)),
    };
    // A repeated body has the rows of its first copy only under the schema of that copy.
    let state = api.node.catalog().read_linearizable().await.map_err(Error::from)?;
    let Some(dataset) = state.find_slice_dataset(part, index).map(Arc::new) else { return Err(error.into()) };
    let dataset = &dataset;
    let stage_repeat = |parsed: Result<(userseq_formats::Body, EncodedBody)>| async move {
        let (body, (slice, rounded_value_count)) = parsed?;
        drop(body.batches);
        stage(Arc::clone(dataset), slice?, rounded_value_count).await
    };
    let parsed = parse_with_schema(api, Arc::clone(dataset), Some(part), format, bytes.clone(), encode).await;
    let mut outcome = stage_repeat(parsed).await;
    // The keys of a table follow a property of its owner, which may have been absent or narrower. The recorded hash of the
    // slice shows which.
    if let Some(table) = state.find_stored_table(dataset.id) {
        let earlier_types: &[_] =
            match find_table_key_type(&state.get_dataset_by_id(table.owner_id)?.schema, &table.key) {
                None => &[],
                Some(PropertyType::Decimal) => &[Some(PropertyType::Integer), Some(PropertyType::Unknown), None],
                Some(_) => &[Some(PropertyType::Unknown), None],
            };
        for &key_type in earlier_types {
            if !outcome.as_ref().is_err_and(is_refusal) {
                break;
            }
            let slot = Arc::clone(&api.parser_slots).acquire_owned().await;
            let (budget, bytes) = (api.decoded_bodies.clone(), bytes.clone());
            let (key, dataset) = (table.key.clone(), Arc::clone(dataset));
            let parse = move || -> Result<_> {
                let _slot = slot;
                let (_, body) = budget.read_table_body(bytes, Some(format), (&key, key_type), Some(&dataset.schema))?;
                let encoded = encode(&body);
                Ok((body, encoded))
            };
            outcome = stage_repeat(api.environment.run_blocking_at(JobPriority::Feed, parse).await).await;
        }
    }
    Ok(Json(outcome.map_err(|failure| if is_refusal(&failure) { error } else { failure })?))
}

/// The slice of a body, and the number of its rounded values.
type EncodedBody = (std::result::Result<Slice, StorageError>, u64);

fn is_refusal(error: &Error) -> bool {
    matches!(error.code, ErrorCode::InvalidRequest | ErrorCode::Conflict)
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
    authorize_load(&api, &access, load_id).await?;
    api.node.record_fingerprint(LoadId(load_id), Some(part), Some(fingerprint)).await?;
    Ok(Json(Empty {}))
}

/// Adds a part to the load, once all its slices are staged.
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
    JsonBody(FinishedPart { attempt, slice_count, event_count }): JsonBody<FinishedPart>,
) -> ApiResult<Json<Empty>> {
    authorize_load(&api, &access, load_id).await?;
    api.node.finish_load_part(load_id, part, LoadPart { attempt, slice_count, event_count }).await?;
    Ok(Json(Empty {}))
}

/// Commits the finished parts atomically.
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
    let CommitParameters { complete_until, min_complete_until, on_conflict, incomplete } = parameters;
    let dataset = authorize_load(&api, &access, load_id).await?;
    let replacement = api.node.catalog().get_state().find_replacement(LoadId(load_id)).cloned();
    if replacement.is_some() {
        access.authorize(Role::Admin)?;
    }
    let complete_until = complete_until.as_deref().map_or(Ok(MAX_TIMESTAMP), parse_timestamp)?;
    let min_complete_until = min_complete_until.as_deref().map(parse_timestamp).transpose()?;
    let options = CommitOptions {
        complete_until,
        min_complete_until,
        is_incomplete: incomplete,
        ..CommitOptions::new(on_conflict)
    };
    let receipt = commit_with_columns(&api, LoadId(load_id), options).await?;
    if let Some(Replacement { range, .. }) = replacement {
        let (caller, dataset, sequence) = (access.claims.name.as_str(), dataset.name.as_str(), receipt.sequence);
        tracing::info!(target: AUDIT_TARGET, caller, dataset, %sequence, "replaced the events {}", describe_range(&range));
    }
    Ok(Json(convert_receipt(receipt)))
}

pub(super) fn convert_receipt(LoadReceipt { sequence, event_count, report }: LoadReceipt) -> LoadCommit {
    let convert_report = |LoadReport { inserted_count, replaced_count, duplicate_count, conflict_count, conflict }| {
        LoadCounts { inserted_count, replaced_count, duplicate_count, conflict_count, conflict }
    };
    LoadCommit { sequence: sequence.0, event_count, counts: report.map(Arc::unwrap_or_clone).map(convert_report) }
}

/// Discards an uncommitted load. It succeeds if the load no longer exists, so it can be repeated.
#[utoipa::path(delete, path = "/v1/datasets/{dataset}/loads/{load_id}", responses((status = OK, body = Empty)))]
pub(super) async fn abort_load(
    State(api): ApiState,
    access: DatasetAccess,
    Path(LoadPath { load_id }): Path<LoadPath>,
) -> ApiResult<Json<Empty>> {
    match authorize_load(&api, &access, load_id).await {
        Ok(_) => api.node.abort_load(load_id).await?,
        // An earlier attempt may have dropped the dataset with its only load.
        Err(error) if error.code == ErrorCode::NotFound => {}
        Err(error) => return Err(error.into()),
    }
    Ok(Json(Empty {}))
}

/// Returns the dataset that the load writes to, if that is the one in the path or the storage of one of its tables. Load
/// ids are cluster-wide, so without this check a token for one dataset could write to a load of another.
pub(super) async fn authorize_load(api: &Api, access: &DatasetAccess, load_id: u64) -> Result<Arc<Dataset>> {
    let (name, catalog) = (access.authorize(Role::Write)?, api.node.catalog());
    catalog.check_ready()?;
    let find_dataset = |state: &CatalogState| {
        let owner = state.get_dataset(name)?;
        let load = state.loads.get(&LoadId(load_id)).filter(|load| state.get_load_owner_id(load) == owner.id);
        // A committed load outlasts the storage of a table that was replaced or dropped.
        load.map(|load| Arc::clone(state.get_dataset_by_id(load.dataset_id).unwrap_or(owner))).ok_or_else(|| {
            Error::new(ErrorCode::NotFound, format!("the dataset has no load {load_id}; it may have been aborted"))
        })
    };
    match find_dataset(&catalog.get_state()) {
        // The local state may lack the load, and still give the name to a dropped dataset.
        Err(_) => find_dataset(&*catalog.read_linearizable().await?),
        dataset => dataset,
    }
}
