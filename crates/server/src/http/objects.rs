//! Parts of a bulk load that this node reads from object storage.

use axum::Json;
use axum::extract::State;
use bytes::Bytes;
use jiff::tz::TimeZone;
use userseq_catalog::LoadPart;
use userseq_client::sources::{ObjectInput, ObjectList, ObjectLocation, ReadSettings};
use userseq_client::wire::{DatasetDefinition, FinishedPart};
use userseq_cluster::SliceAddress;
use userseq_formats::{Batches, Input, ReadOptions, infer_schema};
use userseq_loader::take_slice_batches;
use userseq_model::{Error, Result};
use userseq_storage::Slice;

use super::access::DatasetAccess;
use super::error::ApiResult;
use super::extract::{JsonBody, Path};
use super::loads::{PartPath, authorize_load};
use super::{Api, ApiState};
use crate::security::Role;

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
    access.authorize(Role::Write)?;
    Ok(Json(ObjectList { objects: api.objects.list_objects(&url).await? }))
}

/// Infers the properties of a new dataset from one object.
#[utoipa::path(
    post,
    path = "/v1/datasets/{dataset}/objects/infer",
    request_body = ObjectInput,
    responses((status = OK, body = DatasetDefinition))
)]
pub(super) async fn infer_definition(
    State(api): ApiState,
    access: DatasetAccess,
    JsonBody(request): JsonBody<ObjectInput>,
) -> ApiResult<Json<DatasetDefinition>> {
    access.authorize(Role::Write)?;
    let _slot = api.object_slots.acquire().await;
    let input = open_object(&api, request).await?;
    let schema = api.environment.run_blocking(move || infer_schema(&[input])).await.map_err(Error::from)?;
    Ok(Json(DatasetDefinition::from_schema(&schema)))
}

/// Reads one object, and stages and finishes it as a part. Safe to repeat, on any node.
#[utoipa::path(
    put,
    path = "/v1/datasets/{dataset}/loads/{load_id}/parts/{part}/object",
    request_body = ObjectInput,
    responses((status = OK, body = FinishedPart))
)]
pub(super) async fn load_object(
    State(api): ApiState,
    access: DatasetAccess,
    Path(PartPath { load_id, part }): Path<PartPath>,
    JsonBody(request): JsonBody<ObjectInput>,
) -> ApiResult<Json<FinishedPart>> {
    authorize_load(&api, &access, load_id).await?;
    let dataset = api.node.refresh_dataset(access.authorize(Role::Write)?).await?;
    let _slot = api.object_slots.acquire().await;
    let input = open_object(&api, request).await?;
    let batches = api.environment.run_blocking(move || input.read_batches(&dataset.schema)).await;
    let mut batches: Batches = Box::new(batches.map_err(Error::from)?.fuse());
    let (attempt, mut slice_count, mut event_count) = (api.environment.generate_random(), 0, 0);
    while let Some((slice, remaining_batches)) = api.environment.run_blocking(move || sort_next_slice(batches)).await? {
        let address = SliceAddress { part, attempt, slice_index: slice_count };
        event_count += api.node.add_load_slice(load_id, address, slice).await?;
        slice_count += 1;
        batches = remaining_batches;
    }
    api.node.finish_load_part(load_id, part, LoadPart { attempt, slice_count, event_count }).await?;
    Ok(Json(FinishedPart { attempt, slice_count, event_count }))
}

fn sort_next_slice(mut batches: Batches) -> Result<Option<(Bytes, Batches)>> {
    let group = take_slice_batches(&mut batches)?;
    if group.is_empty() {
        return Ok(None);
    }
    Ok(Some((Slice::from_batches(&group)?.as_bytes().clone(), batches)))
}

async fn open_object(api: &Api, ObjectInput { object, settings }: ObjectInput) -> Result<Input> {
    let options = parse_settings(settings).map_err(Error::invalid_request)?;
    let bytes = api.objects.download_object(&object, api.node.read_progress().await?.available_bytes).await?;
    Ok(Input::from_named_bytes(&object.url, bytes, &options)?)
}

fn parse_settings(settings: ReadSettings) -> Result<ReadOptions, String> {
    Ok(ReadOptions {
        renames: settings.renames,
        header: settings.header,
        event_type: settings.event_type,
        date_order: settings.date_order.as_deref().map(str::parse).transpose()?,
        decimal_separator: settings.decimal_separator.as_deref().map(str::parse).transpose()?,
        timezone: settings.timezone.as_deref().map(TimeZone::get).transpose().map_err(|error| error.to_string())?,
        rejected_rows: None,
    })
}
