//! Lists and restores the views of a dataset, for backups. SQL creates and drops them.

use axum::Json;
use axum::extract::State;
use userseq_api::{Empty, View, ViewList};

use super::ApiState;
use super::access::DatasetAccess;
use super::body::RequestBody;
use super::error::ApiResult;
use super::extract::parse_json_body;
use crate::security::Role;

/// A view has up to 2 MiB of text and column names, and JSON takes up to six bytes for one. The rest is for its other fields.
const MAX_VIEW_BODY_BYTES: usize = 16 << 20;

/// Lists the views that read the dataset, as far as the caller may read their other datasets too.
#[utoipa::path(get, path = "/v1/datasets/{dataset}/views", responses((status = OK, body = ViewList)))]
pub(super) async fn list_views(State(api): ApiState, access: DatasetAccess) -> ApiResult<Json<ViewList>> {
    let dataset = access.authorize(Role::Read)?;
    Ok(Json(ViewList { views: api.sql.list_views(&access.principal, dataset).await? }))
}

/// Stores a listed view without planning it, so its tables and other views may follow. Another view of its name is a `conflict`.
#[utoipa::path(post, path = "/v1/datasets/{dataset}/views", request_body = View, responses((status = OK, body = Empty)))]
pub(super) async fn restore_view(
    State(api): ApiState,
    access: DatasetAccess,
    RequestBody(body): RequestBody,
) -> ApiResult<Json<Empty>> {
    let dataset = access.authorize(Role::Write)?;
    let view = parse_json_body(&body.read_limited_text(MAX_VIEW_BODY_BYTES).await?)?;
    api.sql.restore_view(&access.principal, dataset, view).await?;
    Ok(Json(Empty {}))
}
