//! Revokes bearer tokens by name.

use axum::extract::State;
use axum::{Extension, Json};
use userseq_api::{Empty, Revocation, RevocationList};
use userseq_catalog::RevokeToken;
use userseq_service::AUDIT_TARGET;

use super::ApiState;
use super::access::Caller;
use super::error::ApiResult;
use super::extract::JsonBody;
use crate::security::Role;

/// Makes every node refuse the tokens that have a name, permanently.
#[utoipa::path(
    post,
    path = "/v1/cluster/revocations",
    request_body = Revocation,
    responses((status = OK, body = Empty))
)]
pub(super) async fn revoke_token(
    State(api): ApiState,
    Extension(principal): Caller,
    JsonBody(Revocation { name }): JsonBody<Revocation>,
) -> ApiResult<Json<Empty>> {
    principal.authorize_cluster(Role::Admin)?;
    api.node.catalog().propose(RevokeToken { name: name.clone() }).await?;
    tracing::info!(target: AUDIT_TARGET, caller = principal.name, name, "revoked a token");
    Ok(Json(Empty {}))
}

/// Returns the names of the revoked tokens.
#[utoipa::path(get, path = "/v1/cluster/revocations", responses((status = OK, body = RevocationList)))]
pub(super) async fn list_revocations(
    State(api): ApiState,
    Extension(principal): Caller,
) -> ApiResult<Json<RevocationList>> {
    principal.authorize_cluster(Role::Admin)?;
    let state = api.node.catalog().read_linearizable().await?;
    Ok(Json(RevocationList { names: state.revoked_token_names.iter().cloned().collect() }))
}
