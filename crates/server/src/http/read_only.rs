//! The routes of a voter that cannot start because its disk accepts no writes.

use axum::routing::get;
use axum::{Json, Router};
use userseq_api::Empty;
use userseq_model::{Error, ErrorCode};
use userseq_runtime::Rpc;

use super::access::NodeAccess;
use super::error::ApiError;

/// Serves node RPC and `/v1/health`. Every other request fails with `reason`.
pub(crate) fn create_read_only_router(rpc: Rpc, access: NodeAccess, reason: String) -> Router {
    Router::new()
        .route("/v1/health", get(async || Json(Empty {})))
        .fallback(async move || ApiError::from(Error::new(ErrorCode::NoQuorum, reason)))
        .merge(super::create_node_routes(rpc, access))
}
