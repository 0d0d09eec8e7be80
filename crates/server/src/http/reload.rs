//! Refuses events that a dataset already has under another reading, and lets a client that parses files do the same.

use axum::body::Body;
use axum::extract::State;
use serde::Deserialize;
use userseq_catalog::{Dataset, LoadId};
use userseq_cluster::{FoundEvents, RowLockGuard, hash_respelled_rows};
use userseq_formats::{ReloadFilter, encode_live_body};
use userseq_model::{Error, EventBatch, Result};
use userseq_runtime::JobPriority;
use utoipa::IntoParams;

use super::access::DatasetAccess;
use super::error::ApiResult;
use super::extract::QueryString;
use super::loads::authorize_load;
use super::source_columns::check_source_columns;
use super::{Api, ApiState};
use crate::security::Role;

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct LookupParameters {
    /// Leaves out the events that this load replaces.
    load_id: Option<u64>,
}

/// Returns the events that match the filter in the body as an Arrow stream, or no bytes if there is none.
/// It serves the command line, and is no stable interface.
#[utoipa::path(
    post,
    path = "/v1/datasets/{dataset}/events/lookup",
    params(LookupParameters),
    request_body(content_type = "*/*"),
    responses((status = OK))
)]
pub(super) async fn find_events(
    State(api): ApiState,
    access: DatasetAccess,
    QueryString(LookupParameters { load_id }): QueryString<LookupParameters>,
    body: Body,
) -> ApiResult<Vec<u8>> {
    let dataset = match load_id {
        Some(load_id) => authorize_load(&api, &access, load_id).await?,
        None => api.node.get_dataset(access.authorize(Role::Write)?).await?,
    };
    let (bytes, _reservation) = api.uploads.read_body(body).await?;
    let filter = api.environment.run_blocking(move || ReloadFilter::decode(&bytes)).await;
    let filter =
        filter.ok_or_else(|| Error::invalid_request("expected the lookup filter of this release's command line"))?;
    let events = find_stored_events(&api, &dataset, load_id, filter).await?;
    if events.batches().is_empty() {
        return Ok(Vec::new());
    }
    Ok(api.environment.run_blocking(move || encode_live_body(events.batches())).await.map_err(Error::from)?)
}

/// Returns `batches`, unless they would duplicate events of `dataset` or merge two columns in one property.
/// `load_id` is their load, if they are not live.
pub(super) async fn check_reload(
    api: &Api,
    dataset: &Dataset,
    load_id: Option<u64>,
    batches: Vec<EventBatch>,
) -> Result<Vec<EventBatch>> {
    check_source_columns(api, dataset, load_id.map(LoadId), EventBatch::list_source_columns(&batches)).await?;
    check_readings(api, dataset, load_id, batches).await
}

/// Like [`check_readings`], for a live batch. Hold the lock until it is committed.
pub(super) async fn check_live_readings(
    api: &Api,
    dataset: &Dataset,
    mut batches: Vec<EventBatch>,
) -> Result<(Vec<EventBatch>, Option<RowLockGuard>)> {
    batches.iter_mut().for_each(EventBatch::remove_shifted_timestamps);
    if batches.iter().all(|batch| batch.respellings.is_empty()) {
        return Ok((batches, None));
    }
    let hash_rows = move || (hash_respelled_rows(&batches), batches);
    let (rows, batches) = api.environment.run_blocking_at(JobPriority::Feed, hash_rows).await;
    let lock = api.node.lock_rows(dataset.id, rows).await;
    Ok((check_readings(api, dataset, None, batches).await?, Some(lock)))
}

/// Returns `batches`, unless they would duplicate events that `dataset` has under another reading.
async fn check_readings(
    api: &Api,
    dataset: &Dataset,
    load_id: Option<u64>,
    batches: Vec<EventBatch>,
) -> Result<Vec<EventBatch>> {
    if batches.iter().all(|batch| batch.respellings.is_empty()) {
        return Ok(batches);
    }
    let create_filter = move || (ReloadFilter::new(&batches), batches);
    let (filter, batches) = api.environment.run_blocking_at(JobPriority::Feed, create_filter).await;
    let stored_events = find_stored_events(api, dataset, load_id, filter).await?;
    let precision = api.node.catalog().get_state().get_identity_precision(dataset.id);
    let check = move || userseq_formats::check_reload(&batches, stored_events.batches(), precision).map(|()| batches);
    api.environment.run_blocking_at(JobPriority::Feed, check).await
}

async fn find_stored_events(
    api: &Api,
    dataset: &Dataset,
    load_id: Option<u64>,
    mut filter: ReloadFilter,
) -> Result<FoundEvents> {
    let state = api.node.catalog().get_state();
    if let Some(replacement) = load_id.and_then(|load_id| state.find_replacement(LoadId(load_id))) {
        filter.retain_keys(|key| !replacement.range.contains(&key.timestamp));
    }
    api.node.find_events(dataset.id, &filter).await
}
