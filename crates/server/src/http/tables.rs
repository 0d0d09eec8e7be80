//! Puts, lists, exports and drops tables and audiences.

use axum::Json;
use axum::extract::State;
use axum::response::Response;
use serde::Deserialize;
use userseq_api::{DeletionCommit, TableCommit, TableList, TableSelection};
use userseq_formats::RowWriter;
use userseq_model::{DateOrder, DecimalSeparator, Error, ParseOptions, Property, PropertyType, Query, Sequence};
use userseq_service::{ExportPart, TableRequest};
use utoipa::IntoParams;

use super::ApiState;
use super::access::DatasetAccess;
use super::body::RequestBody;
use super::download::{FileWriter, PendingOutput, parse_file_format, stream_export};
use super::error::ApiResult;
use super::extract::{CreateOnly, Path, QueryString, RequestKey};

#[derive(Deserialize)]
pub(super) struct TablePath {
    table: String,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct OwnerParameter {
    /// Replaces the audience whoever owns it, and gives it to the tokens with this name or, if that is empty, to all with
    /// the role `write`. It needs that role.
    owner: Option<String>,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct PutParameters {
    /// The key column: a property of the dataset, or `user_id`. Without one, the table is standalone.
    #[serde(default)]
    key: String,
    /// Replaces the table whoever owns it, and gives it to the tokens with this name or, if that is empty, to all with the
    /// role `write`. It needs that role.
    owner: Option<String>,
    /// Decides `1.234` and `1,234`, in place of the dataset's setting.
    decimal_separator: Option<DecimalSeparator>,
    /// Decides `01/02/2026`, in place of the dataset's setting.
    date_order: Option<DateOrder>,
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

/// Returns the tables and audiences of a dataset, with the number of their rows.
#[utoipa::path(get, path = "/v1/datasets/{dataset}/tables", params(TableSelection), responses((status = OK, body = TableList)))]
pub(super) async fn list_tables(
    State(api): ApiState,
    access: DatasetAccess,
    QueryString(selection): QueryString<TableSelection>,
) -> ApiResult<Json<TableList>> {
    Ok(Json(api.queries.list_tables(&access.principal, &access.name, selection).await?))
}

/// Creates or replaces a table with the rows of one file, whose column types are inferred. Another owner's is a `conflict`.
#[utoipa::path(
    put,
    path = "/v1/datasets/{dataset}/tables/{table}",
    params(PutParameters, ("Idempotency-Key" = Option<String>, Header), ("If-None-Match" = Option<String>, Header)),
    request_body(content_type = "*/*"),
    responses((status = OK, body = TableCommit))
)]
pub(super) async fn put_table(
    State(api): ApiState,
    access: DatasetAccess,
    Path(TablePath { table: name }): Path<TablePath>,
    QueryString(PutParameters { key, owner, decimal_separator, date_order }): QueryString<PutParameters>,
    RequestKey(request_key): RequestKey,
    CreateOnly(is_create_only): CreateOnly,
    RequestBody(body): RequestBody,
) -> ApiResult<Json<TableCommit>> {
    let request = TableRequest { name: access.resolve_name(&api, name), owner, request_key, is_create_only };
    let parsing = ParseOptions { decimal_separator, date_order, ..ParseOptions::default() };
    Ok(Json(api.writes.put_table(&access.principal, &access.name, request, key, parsing, body).await?))
}

/// Creates or replaces an audience with all users of a query of the type `users`, or of the `sample` of any query.
#[utoipa::path(
    put,
    path = "/v1/datasets/{dataset}/audiences/{table}",
    params(OwnerParameter, ("Idempotency-Key" = Option<String>, Header), ("If-None-Match" = Option<String>, Header)),
    request_body = Query,
    responses((status = OK, body = TableCommit))
)]
pub(super) async fn save_audience(
    State(api): ApiState,
    access: DatasetAccess,
    Path(TablePath { table }): Path<TablePath>,
    QueryString(OwnerParameter { owner }): QueryString<OwnerParameter>,
    RequestKey(request_key): RequestKey,
    CreateOnly(is_create_only): CreateOnly,
    RequestBody(body): RequestBody,
) -> ApiResult<Json<TableCommit>> {
    let request = TableRequest { name: table, owner, request_key, is_create_only };
    Ok(Json(api.writes.save_audience(&access.principal, &access.name, request, &body.read_text().await?).await?))
}

/// Downloads the rows of a table or an audience. The header `Userseq-Snapshot` names their snapshot.
#[utoipa::path(get, path = "/v1/datasets/{dataset}/tables/{table}/export", params(RowsParameters), responses((status = OK)))]
pub(super) async fn export_table(
    State(api): ApiState,
    access: DatasetAccess,
    Path(TablePath { table }): Path<TablePath>,
    QueryString(RowsParameters { snapshot, format, part, part_count }): QueryString<RowsParameters>,
) -> ApiResult<Response> {
    let format = parse_file_format(format.as_deref())?;
    let part = ExportPart { snapshot: snapshot.map(Sequence), index: part, count: part_count };
    let table = access.resolve_name(&api, table);
    let (export, table) = api.queries.export_table(&access.principal, &access.name, &table, part).await?;
    let key_column = Property { name: table.key.clone(), property_type: PropertyType::String };
    let (columns, output) = ([vec![key_column], table.columns.clone()].concat(), PendingOutput::default());
    let writer = RowWriter::for_table(output.clone(), format, columns).map_err(Error::from)?;
    Ok(stream_export(&api, export, format, FileWriter::Table(writer), output))
}

/// Removes a table or an audience, in one commit. Another owner's needs the role `write`.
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
    RequestKey(key): RequestKey,
) -> ApiResult<Json<DeletionCommit>> {
    let table = access.resolve_name(&api, table);
    Ok(Json(api.writes.drop_table(&access.principal, &access.name, &table, key).await?))
}
