//! Infers the schema of a data frame from its slices. It serves the Python client, and is no stable interface.

use axum::Json;
use axum::extract::State;
use serde::Deserialize;
use userseq_model::ParseOptions;
use userseq_service::{ColumnStatistics, InferenceOptions, InferredSchema};
use utoipa::IntoParams;

use super::ApiState;
use super::access::DatasetAccess;
use super::body::RequestBody;
use super::error::ApiResult;
use super::extract::QueryString;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct TableParameter {
    /// The key column, if the rows are those of a table.
    table_key: Option<String>,
}

/// Returns the column statistics of one body of rows.
#[utoipa::path(
    post,
    path = "/v1/datasets/{dataset}/inference/statistics",
    params(TableParameter, ParseOptions),
    request_body(content_type = "*/*"),
    responses((status = OK))
)]
pub(super) async fn collect_statistics(
    State(api): ApiState,
    access: DatasetAccess,
    QueryString(TableParameter { table_key }): QueryString<TableParameter>,
    QueryString(parsing): QueryString<ParseOptions>,
    RequestBody(body): RequestBody,
) -> ApiResult<Json<ColumnStatistics>> {
    let options = InferenceOptions { table_key, parsing };
    Ok(Json(api.writes.collect_statistics(&access.principal, &access.name, options, body).await?))
}

/// Returns the schema that a JSON array of column statistics implies.
#[utoipa::path(
    post,
    path = "/v1/datasets/{dataset}/inference/schema",
    params(TableParameter, ParseOptions),
    request_body(content_type = "application/json"),
    responses((status = OK))
)]
pub(super) async fn infer_schema(
    State(api): ApiState,
    access: DatasetAccess,
    QueryString(TableParameter { table_key }): QueryString<TableParameter>,
    QueryString(parsing): QueryString<ParseOptions>,
    RequestBody(body): RequestBody,
) -> ApiResult<Json<InferredSchema>> {
    let options = InferenceOptions { table_key, parsing };
    Ok(Json(api.writes.infer_schema(&access.principal, &access.name, options, body).await?))
}
