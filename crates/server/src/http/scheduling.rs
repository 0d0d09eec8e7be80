//! Defines groups of principals, and reports their usage.

use axum::extract::State;
use axum::{Extension, Json};
use serde::Deserialize;
use userseq_api::{CallerUsage, Empty, Group, GroupList, UsageReport};
use userseq_catalog::ChangeGroup;
use userseq_cluster::Usage;
use utoipa::IntoParams;

use super::ApiState;
use super::access::Caller;
use super::error::ApiResult;
use super::extract::{JsonBody, Path, QueryString};
use crate::security::Role;

const DEFAULT_HOUR_COUNT: u32 = 24;

/// Creates or replaces a group. It applies to the queries that arrive afterwards.
#[utoipa::path(put, path = "/v1/cluster/groups/{name}", request_body = Group, responses((status = OK, body = Empty)))]
pub(super) async fn put_group(
    State(api): ApiState,
    Extension(principal): Caller,
    Path(name): Path<String>,
    JsonBody(Group { members, weight, max_running_queries, max_queued_queries }): JsonBody<Group>,
) -> ApiResult<Json<Empty>> {
    principal.authorize_cluster(Role::Admin)?;
    let group = userseq_catalog::Group { members, weight, max_running_queries, max_queued_queries };
    api.node.catalog().propose(ChangeGroup { name, group: Some(group) }).await?;
    Ok(Json(Empty {}))
}

/// Deletes a group, if it exists.
#[utoipa::path(delete, path = "/v1/cluster/groups/{name}", responses((status = OK, body = Empty)))]
pub(super) async fn delete_group(
    State(api): ApiState,
    Extension(principal): Caller,
    Path(name): Path<String>,
) -> ApiResult<Json<Empty>> {
    principal.authorize_cluster(Role::Admin)?;
    api.node.catalog().propose(ChangeGroup { name, group: None }).await?;
    Ok(Json(Empty {}))
}

/// Returns all groups.
#[utoipa::path(get, path = "/v1/cluster/groups", responses((status = OK, body = GroupList)))]
pub(super) async fn list_groups(State(api): ApiState, Extension(principal): Caller) -> ApiResult<Json<GroupList>> {
    principal.authorize_cluster(Role::Admin)?;
    let state = api.node.catalog().read_linearizable().await?;
    let groups = state.groups.iter().map(|(name, group)| {
        let userseq_catalog::Group { members, weight, max_running_queries, max_queued_queries } = group.clone();
        (name.clone(), Group { members, weight, max_running_queries, max_queued_queries })
    });
    Ok(Json(GroupList { groups: groups.collect() }))
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct UsageParameters {
    /// The number of clock hours, of which the current one is the last: 1 to 24, by default 24.
    hours: Option<u32>,
}

/// Returns what the queries of each principal have used. A caller that is no administrator sees only its own.
#[utoipa::path(get, path = "/v1/cluster/usage", params(UsageParameters), responses((status = OK, body = UsageReport)))]
pub(super) async fn get_usage(
    State(api): ApiState,
    Extension(principal): Caller,
    QueryString(UsageParameters { hours }): QueryString<UsageParameters>,
) -> ApiResult<Json<UsageReport>> {
    let (usage, missing_node_count) = api.node.collect_usage(hours.unwrap_or(DEFAULT_HOUR_COUNT)).await?;
    let (state, is_administrator) = (api.node.catalog().get_state(), principal.authorize_cluster(Role::Admin).is_ok());
    let visible_usage = usage.into_iter().filter(|(caller, _)| is_administrator || *caller == principal.name);
    let mut callers = Vec::from_iter(visible_usage.map(|(caller, usage)| {
        let Usage { query_count, refusal_count, cpu_seconds, admission_seconds } = usage;
        let group = state.find_group(&caller).map(|(name, _)| name.clone());
        CallerUsage { caller, group, query_count, refusal_count, cpu_seconds, admission_seconds }
    }));
    callers.sort_by(|left, right| right.cpu_seconds.total_cmp(&left.cpu_seconds));
    Ok(Json(UsageReport { callers, missing_node_count }))
}
