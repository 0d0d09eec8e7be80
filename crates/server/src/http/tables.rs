//! Puts, lists, exports and drops tables and audiences.

use std::sync::Arc;

use axum::Json;
use axum::body::Body;
use axum::extract::State;
use axum::http::HeaderMap;
use axum::response::Response;
use serde::Deserialize;
use userseq_api::{DeletionCommit, TableCommit, TableDefinition, TableList, TableSummary};
use userseq_catalog::{DatasetId, IdempotencyKey, format_storage_name};
use userseq_cluster::CommitOptions;
use userseq_formats::{Format, RowWriter, find_table_key_type};
use userseq_model::{ConflictPolicy, Error, Property, PropertyType, Query, Result, Sequence, Table};
use utoipa::IntoParams;

use super::access::DatasetAccess;
use super::body::read_text;
use super::download::{FileWriter, PendingOutput, parse_file_format, stream_export};
use super::error::ApiResult;
use super::events::get_content_type;
use super::export::start_export;
use super::extract::{CreateOnly, Path, QueryString, RequestKey};
use super::loads::convert_receipt;
use super::queries::run_audited_query;
use super::{Api, ApiState};
use crate::security::Role;

#[derive(Deserialize)]
pub(super) struct TablePath {
    table: String,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct SnapshotParameter {
    /// The default is the first that has every acknowledged commit.
    snapshot: Option<u64>,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct KeyParameter {
    /// The key column: a property of the dataset, or `user_id`.
    key: String,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct RowsParameters {
    /// The default is the first that has every acknowledged commit.
    snapshot: Option<u64>,
    /// `parquet` (default), `arrow`, `csv` or `ndjson`.
    format: Option<String>,
    /// Selects one of `part_count` disjoint sets of keys, counted from 0. It requires `snapshot`.
    part: Option<u32>,
    /// See `part`.
    part_count: Option<u32>,
}

pub(super) fn convert_table(definition: &TableDefinition) -> userseq_cluster::TableDefinition {
    let Table { name, key, columns, .. } = definition.to_table();
    userseq_cluster::TableDefinition { name, key, columns }
}

fn create_commit_options(request_key: Option<IdempotencyKey>, is_create_only: bool) -> CommitOptions {
    CommitOptions { request_key, is_create_only, ..CommitOptions::new(ConflictPolicy::Fail) }
}

fn get_storage_name(table: &Table) -> String {
    format_storage_name(DatasetId(table.version.storage_id))
}

async fn summarize_table(api: &Api, table: &Table, snapshot: Sequence) -> Result<TableSummary> {
    let query_json = format!(r#"{{"type": "count", "snapshot": {snapshot}}}"#);
    let row_count = api.node.query(&get_storage_name(table), &query_json).await?.stats.event_count;
    let TableDefinition { name, key, columns } = table.into();
    let has_losses =
        api.node.catalog().get_state().iter_effective_losses(DatasetId(table.version.storage_id)).next().is_some();
    let warning = has_losses.then(|| format!("table {name:?} is incomplete: an operator abandoned some of its rows"));
    Ok(TableSummary { name, key, columns, row_count, warning })
}

/// Returns the tables and audiences of a dataset, with the number of their rows.
#[utoipa::path(get, path = "/v1/datasets/{dataset}/tables", params(SnapshotParameter), responses((status = OK, body = TableList)))]
pub(super) async fn list_tables(
    State(api): ApiState,
    access: DatasetAccess,
    QueryString(SnapshotParameter { snapshot }): QueryString<SnapshotParameter>,
) -> ApiResult<Json<TableList>> {
    let (tables, snapshot) = api.node.list_tables(access.authorize(Role::Read)?, snapshot.map(Sequence)).await?;
    let state = api.node.catalog().get_state();
    let find_sequence = |table: &Table| {
        let sequences = state.find_stored_table(DatasetId(table.version.storage_id))?.sequences.as_ref()?;
        Some((table.name.clone(), sequences.start.0))
    };
    let sequences = tables.iter().filter_map(|table| find_sequence(table)).collect();
    let mut summaries = Vec::new();
    for table in tables {
        summaries.push(summarize_table(&api, &table, snapshot).await?);
    }
    Ok(Json(TableList { snapshot: snapshot.0, tables: summaries, sequences }))
}

/// Creates or replaces a table with the rows of one file, whose column types are inferred.
#[utoipa::path(
    put,
    path = "/v1/datasets/{dataset}/tables/{table}",
    params(KeyParameter, ("Idempotency-Key" = Option<String>, Header), ("If-None-Match" = Option<String>, Header)),
    request_body(content_type = "*/*"),
    responses((status = OK, body = TableCommit))
)]
pub(super) async fn put_table(
    State(api): ApiState,
    access: DatasetAccess,
    Path(TablePath { table: name }): Path<TablePath>,
    QueryString(KeyParameter { key }): QueryString<KeyParameter>,
    (request_key, CreateOnly(is_create_only)): (RequestKey, CreateOnly),
    headers: HeaderMap,
    body: Body,
) -> ApiResult<Json<TableCommit>> {
    let dataset = access.authorize(Role::Write)?;
    let format = Format::from_content_type(get_content_type(&headers));
    let (bytes, _reservation) = api.uploads.read_body(body).await?;
    let content = (bytes.clone(), is_create_only);
    let request_key = api.environment.run_blocking(move || request_key.bind(&content)).await;
    let key_type = find_table_key_type(&api.node.resolve_request_target(dataset, request_key).await?.schema, &key);
    if let Some(receipt) = api.node.find_request_receipt(request_key) {
        return Ok(Json(convert_receipt(receipt).into()));
    }
    let (slot, key_column) = (Arc::clone(&api.parser_slots).acquire_owned().await, key.clone());
    let budget = api.decoded_bodies.clone();
    let parse = move || {
        let _slot = slot;
        budget.read_table_body(bytes, format, (&key_column, key_type), None)
    };
    let (schema, body) = api.environment.run_blocking(parse).await.map_err(Error::from)?;
    let table = userseq_cluster::TableDefinition { name, key, columns: schema.properties };
    let options = create_commit_options(request_key, is_create_only);
    Ok(Json(convert_receipt(api.node.put_table(dataset, table, body.batches, options).await?).into()))
}

/// Creates or replaces an audience with all users of a query of the type `users`, or of the `sample` of any query.
#[utoipa::path(
    put,
    path = "/v1/datasets/{dataset}/audiences/{table}",
    params(("Idempotency-Key" = Option<String>, Header), ("If-None-Match" = Option<String>, Header)),
    request_body = Query,
    responses((status = OK, body = TableCommit))
)]
pub(super) async fn save_audience(
    State(api): ApiState,
    access: DatasetAccess,
    Path(TablePath { table }): Path<TablePath>,
    key: RequestKey,
    CreateOnly(is_create_only): CreateOnly,
    body: Body,
) -> ApiResult<Json<TableCommit>> {
    let (dataset, query_json) = (access.authorize(Role::Write)?, read_text(body).await?);
    let key = key.bind(&(&query_json, is_create_only));
    api.node.resolve_request_target(dataset, key).await?;
    let receipt = match api.node.find_request_receipt(key) {
        // The query may no longer be valid.
        Some(receipt) => receipt,
        None => {
            let (tables, _) = api.node.list_tables(dataset, None).await?;
            if let Ok(table) = Table::find(&tables, &table) {
                TableDefinition::from(&**table).check_audience()?;
            }
            let execution =
                api.node.save_audience(dataset, &table, &query_json, create_commit_options(key, is_create_only));
            run_audited_query(&api, (&access.claims.name, dataset, None), &query_json, execution).await?
        }
    };
    let commit = convert_receipt(receipt).into();
    let state = api.node.catalog().get_state();
    let warning =
        state.get_dataset(dataset).ok().and_then(|dataset| userseq_cluster::describe_losses(&state, dataset.id));
    Ok(Json(TableCommit { warning, ..commit }))
}

/// Downloads the rows of a table or an audience. The header `Userseq-Snapshot` names their snapshot.
#[utoipa::path(get, path = "/v1/datasets/{dataset}/tables/{table}/export", params(RowsParameters), responses((status = OK)))]
pub(super) async fn export_table(
    State(api): ApiState,
    access: DatasetAccess,
    Path(TablePath { table }): Path<TablePath>,
    QueryString(RowsParameters { snapshot, format, part, part_count }): QueryString<RowsParameters>,
) -> ApiResult<Response> {
    let (dataset, format) = (access.authorize(Role::Read)?, parse_file_format(format.as_deref())?);
    let (tables, sequence) = api.node.list_retained_tables(dataset, snapshot.map(Sequence)).await?;
    let table = Table::find(&tables, &table)?;
    let snapshot = if part.is_some() { snapshot } else { Some(sequence.0) };
    let export = start_export(&api, &get_storage_name(table), snapshot, (part, part_count), None).await?;
    let key_column = Property { name: table.key.clone(), property_type: PropertyType::String };
    let (columns, output) = ([vec![key_column], table.columns.clone()].concat(), PendingOutput::default());
    let writer = RowWriter::for_table(output.clone(), format, columns).map_err(Error::from)?;
    Ok(stream_export(&api, export, format, FileWriter::Table(writer), output))
}

/// Removes a table or an audience, in one commit.
#[utoipa::path(
    delete,
    path = "/v1/datasets/{dataset}/tables/{table}",
    params(("Idempotency-Key" = Option<String>, Header)),
    responses((status = OK, body = DeletionCommit))
)]
pub(super) async fn drop_table(
    State(api): ApiState,
    access: DatasetAccess,
    Path(TablePath { table }): Path<TablePath>,
    key: RequestKey,
) -> ApiResult<Json<DeletionCommit>> {
    let sequence = api.node.drop_table(access.authorize(Role::Write)?, &table, key.bind(&())).await?;
    Ok(Json(DeletionCommit { sequence: sequence.0 }))
}
