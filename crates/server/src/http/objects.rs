//! Parts of a bulk load that this node reads from object storage.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use axum::response::{IntoResponse, Response};
use jiff::tz::TimeZone;
use serde::Deserialize;
use userseq_api::{DatasetDefinition, FinishedPart, ObjectInput, ObjectList, ObjectLocation, ReadReport, ReadSettings};
use userseq_catalog::{Dataset, LoadId, LoadPart, PartAttempt};
use userseq_cluster::SliceAddress;
use userseq_formats::{Input, ReadOptions, infer_schema, take_slice_batches};
use userseq_model::{Error, ErrorCode, EventBatch, ParseSettings, PartHistory, Result, Schema};
use userseq_runtime::JobPriority;
use userseq_service::read_dataset;
use userseq_storage::Slice;
use utoipa::IntoParams;

use super::access::DatasetAccess;
use super::error::ApiResult;
use super::extract::{JsonBody, Path, QueryString};
use super::loads::PartPath;
use super::{Api, ApiState};
use crate::objects::Requester;
use crate::security::Role;

const TYPICAL_FOOTER_BYTES: u64 = 1 << 20;

/// Lists the objects at an allowed location. The dataset need not exist.
#[utoipa::path(
    post,
    path = "/v1/datasets/{dataset}/objects/list",
    request_body = ObjectLocation,
    responses((status = OK, body = ObjectList))
)]
pub(super) async fn list_objects(
    State(api): ApiState,
    access: DatasetAccess,
    JsonBody(ObjectLocation { url }): JsonBody<ObjectLocation>,
) -> ApiResult<Json<ObjectList>> {
    Ok(Json(ObjectList { objects: api.objects.list_objects(authorize_requester(&access)?, &url).await? }))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct InferenceParameters {
    /// Returns the evidence that `userseq load` joins over all objects instead. Its form is no stable interface.
    #[serde(default)]
    evidence: bool,
    /// Returns what the object proves about the ambiguous values of its load instead. That is no stable interface either.
    #[serde(default)]
    survey: bool,
    /// Returns the columns that the options name and the object lacks instead. That is no stable interface either.
    #[serde(default)]
    absent_columns: bool,
}

/// Infers the properties of a new dataset from one object.
#[utoipa::path(
    post,
    path = "/v1/datasets/{dataset}/objects/infer",
    params(InferenceParameters),
    request_body = ObjectInput,
    responses((status = OK, body = DatasetDefinition))
)]
pub(super) async fn infer_definition(
    State(api): ApiState,
    access: DatasetAccess,
    QueryString(InferenceParameters { evidence, survey, absent_columns }): QueryString<InferenceParameters>,
    JsonBody(request): JsonBody<ObjectInput>,
) -> ApiResult<Response> {
    let schema = match read_dataset(&api.node, access.authorize(Role::Write)?).await {
        Err(error) if error.code == ErrorCode::NotFound => Schema::default(),
        outcome => outcome?.schema.clone(),
    };
    let _slot = api.object_slots.acquire().await;
    if absent_columns {
        let names = parse_settings(request.settings.clone()).map_err(Error::invalid_request)?.list_named_columns();
        let input = open_object(&api, &access, request, &schema, 0).await?;
        let absent_columns = api.environment.run_blocking(move || input.find_absent_columns(names)).await;
        return Ok(Json(absent_columns.map_err(Error::from)?).into_response());
    } else if survey {
        let input = open_object(&api, &access, request, &schema, 0).await?;
        let survey = api.environment.run_blocking(move || input.encode_survey()).await;
        return Ok(Json(survey.map_err(Error::from)?).into_response());
    }
    let infer_from = async |first_byte| {
        let input = open_object(&api, &access, request.clone(), &schema, first_byte).await?;
        let infer = move || -> Result<Response> {
            Ok(match evidence {
                true => Json(input.collect_type_evidence()?).into_response(),
                false => Json(DatasetDefinition::from_schema(&infer_schema(&[input])?)).into_response(),
            })
        };
        api.environment.run_blocking(infer).await
    };
    // The footer of a Parquet file has its types, unless only the values tell whether integers fit 64 bits.
    let is_parquet = request.object.url.ends_with(".parquet");
    let footer_start = if is_parquet { request.object.byte_count.saturating_sub(TYPICAL_FOOTER_BYTES) } else { 0 };
    Ok(match infer_from(footer_start).await {
        Err(_) if footer_start > 0 => infer_from(0).await?,
        outcome => outcome?,
    })
}

/// Reads one object, and stages and finishes it as a part. Safe to repeat, on any node.
#[utoipa::path(
    put,
    path = "/v1/datasets/{dataset}/loads/{load_id}/parts/{part}/object",
    request_body = ObjectInput,
    responses((status = OK, body = ReadReport<FinishedPart>))
)]
pub(super) async fn load_object(
    State(api): ApiState,
    access: DatasetAccess,
    Path(PartPath { load_id, part }): Path<PartPath>,
    JsonBody(request): JsonBody<ObjectInput>,
) -> ApiResult<Json<ReadReport<FinishedPart>>> {
    access.authorize(Role::Write)?;
    api.writes.authorize_load(&access.principal, &access.name, load_id).await?;
    let _slot = api.object_slots.acquire().await;
    // An object is not read again if its reading depends on the schema, so that must be current.
    api.node.refresh_dataset(access.authorize(Role::Write)?).await?;
    // Each call of `stage` is a new attempt, so its schema is that of an attempt without slices.
    let part = PartAttempt { load_id: LoadId(load_id), part_number: part, attempt: api.environment.generate_random() };
    let stage = |dataset| stage_object(&api, &access, dataset, (load_id, part.part_number), request.clone());
    Ok(Json(api.node.retry_if_load_schema_changed(part, stage).await?))
}

/// Stages and finishes an object as a new attempt of `part`.
async fn stage_object(
    api: &Api,
    access: &DatasetAccess,
    dataset: Arc<Dataset>,
    (load_id, part): (u64, u32),
    request: ObjectInput,
) -> Result<ReadReport<FinishedPart>> {
    let mut schema = dataset.schema.clone();
    if request.has_siblings || request.load_settings.is_some() {
        // Timing decides which other objects are finished, so their settings may only contradict those of this one.
        let stored_settings = api.node.catalog().get_state().get_dataset_by_id(dataset.id)?.schema.parsing.clone();
        *schema.parsing = ParseSettings { aliases: schema.parsing.aliases.clone(), ..*stored_settings };
    }
    let input = open_object(api, access, request, &schema, 0).await?;
    let batches = api.environment.run_blocking(move || input.read_load_batches(&schema)).await;
    let mut batches = batches.map_err(Error::from)?.fuse().peekable();
    let (attempt, mut slice_count, mut event_count) = (api.environment.generate_random(), 0, 0);
    let (mut rounded_value_count, mut history) = (0, PartHistory::default());
    let part_attempt = PartAttempt { load_id: LoadId(load_id), part_number: part, attempt };
    loop {
        let group;
        (group, batches) = api
            .environment
            .run_blocking_at(JobPriority::Low, move || (take_slice_batches(&mut batches), batches))
            .await;
        let group = group.map_err(Error::from)?;
        if group.is_empty() {
            break;
        }
        rounded_value_count += EventBatch::count_rounded_values(&group);
        let settings = EventBatch::join_parse_settings(&group)?;
        api.writes.record_part_settings(&access.principal, &access.name, part_attempt, settings).await?;
        let key = dataset.identity.key.clone();
        let encode_slice = move || (Slice::from_load_batches(&group), PartHistory::from_batches(&group, &key));
        let (slice, slice_history) = api.environment.run_blocking_at(JobPriority::Bulk, encode_slice).await;
        history.merge(slice_history);
        let slice = slice.map_err(Error::from)?.as_bytes().clone();
        let address = SliceAddress { part, attempt, slice_index: slice_count };
        event_count += api.node.add_load_slice(load_id, address, slice).await?;
        slice_count += 1;
    }
    api.writes.record_part_history(&access.principal, &access.name, part_attempt, history.finish()).await?;
    api.node.finish_load_part(load_id, part, LoadPart { attempt, slice_count, event_count }).await?;
    Ok(ReadReport { outcome: FinishedPart { attempt, slice_count, event_count }, rounded_value_count })
}

fn authorize_requester(access: &DatasetAccess) -> Result<Requester<'_>> {
    let may_write_all_datasets = access.principal.authorize_cluster(Role::Write).is_ok();
    Ok(Requester { dataset: access.authorize(Role::Write)?, may_write_all_datasets })
}

async fn open_object(
    api: &Api,
    access: &DatasetAccess,
    request: ObjectInput,
    schema: &Schema,
    first_byte: u64,
) -> Result<Input> {
    let ObjectInput { object, settings, has_siblings, load_settings } = request;
    let options = parse_settings(settings).map_err(Error::invalid_request)?.adapt_to_schema(schema);
    let bytes = api
        .objects
        .download_object(authorize_requester(access)?, &object, first_byte, || api.read_available_bytes())
        .await?;
    let mut input = Input::from_named_bytes(&object.url, bytes, &options)?;
    if has_siblings || load_settings.is_some() {
        input.set_load_settings(load_settings);
    }
    Ok(input)
}

fn parse_settings(settings: ReadSettings) -> Result<ReadOptions, String> {
    Ok(ReadOptions {
        parsing: settings.get_parse_options(),
        renames: settings.renames,
        header: settings.header,
        event_type: settings.event_type,
        timezone: settings.timezone.as_deref().map(TimeZone::get).transpose().map_err(|error| error.to_string())?,
        quoting: settings.quoting.as_deref().map(str::parse).transpose()?,
        user_id_columns: settings.user_id_columns.clone(),
        null_text_partitions: settings.null_text_partitions,
        ..ReadOptions::default()
    })
}
