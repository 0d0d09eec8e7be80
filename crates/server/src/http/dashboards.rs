//! Saves, lists and opens dashboards. A client runs their queries itself, with its own rights.

use std::collections::BTreeSet;
use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use serde::Deserialize;
use userseq_api::{DashboardContent, DashboardDefinition, DashboardList, Empty, check_argument_names};
use userseq_catalog::{CatalogState, ChangeDashboard, Dashboard, DatasetId, IdempotencyKey, Report, RequestedChange};
use userseq_model::{Error, ErrorCode, Namespace, Result, Role};
use userseq_service::{read_dataset, read_dataset_with_quorum};

use super::access::DatasetAccess;
use super::datasets::QuorumParameter;
use super::error::ApiResult;
use super::extract::{ArgumentsAnd, CreateOnly, JsonBody, NoParameters, Path, QueryString, RequestKey};
use super::reports::{check_report_tables, describe_bound_report};
use super::{Api, ApiState};

#[derive(Deserialize)]
pub(super) struct DashboardPath {
    dashboard: String,
}

fn describe_dashboard(name: &str, dashboard: &Dashboard) -> userseq_api::Dashboard {
    userseq_api::Dashboard {
        name: name.to_owned(),
        owner: dashboard.owner.clone(),
        reports: dashboard.report_names.clone(),
    }
}

/// Returns the report that the dashboard with the stored name `dashboard_name` calls `name`.
fn get_listed_report<'a>(
    state: &'a CatalogState,
    dataset_id: DatasetId,
    dashboard_name: &str,
    name: &str,
) -> Result<&'a Arc<Report>> {
    state.get_report(dataset_id, &Namespace::split_name(dashboard_name).1.qualify_name(name))
}

/// Returns the id of the dataset, and the dashboard with the stored `name` or the error of its absence. Fails unless the
/// caller may change that dashboard. `key` is that of the request.
async fn open_dashboard(
    api: &Api,
    access: &DatasetAccess,
    key: Option<IdempotencyKey>,
    name: &str,
) -> Result<(DatasetId, Result<Arc<Dashboard>>)> {
    let dataset_id = api.node.resolve_request_target(access.authorize_filtered_access(api).await?, key).await?.id;
    let dashboard = api.node.catalog().get_state().get_dashboard(dataset_id, name).cloned();
    if let Ok(dashboard) = &dashboard {
        access.authorize_owner("dashboard", name, &dashboard.owner)?;
    }
    Ok((dataset_id, dashboard))
}

/// Returns the dashboards of a dataset.
#[utoipa::path(get, path = "/v1/datasets/{dataset}/dashboards", params(QuorumParameter), responses((status = OK, body = DashboardList)))]
pub(super) async fn list_dashboards(
    State(api): ApiState,
    access: DatasetAccess,
    QueryString(QuorumParameter { require_quorum }): QueryString<QuorumParameter>,
) -> ApiResult<Json<DashboardList>> {
    let name = access.authorize_filtered_access(&api).await?;
    let dataset_id = read_dataset_with_quorum(&api.node, name, require_quorum).await?.id;
    let (state, namespace) = (api.node.catalog().get_state(), access.principal.get_namespace());
    let dashboards = state.iter_dashboards(dataset_id);
    let dashboards = dashboards
        .filter_map(|(name, dashboard)| Some(describe_dashboard(namespace.find_local_name(name)?, dashboard)));
    Ok(Json(DashboardList { dashboards: dashboards.collect() }))
}

/// Returns the reports of a dashboard. Each argument `param.NAME=VALUE` applies to those that have its parameter.
#[utoipa::path(get, path = "/v1/datasets/{dataset}/dashboards/{dashboard}", responses((status = OK, body = DashboardContent)))]
pub(super) async fn get_dashboard(
    State(api): ApiState,
    access: DatasetAccess,
    Path(DashboardPath { dashboard: name }): Path<DashboardPath>,
    ArgumentsAnd(arguments, NoParameters {}): ArgumentsAnd<NoParameters>,
) -> ApiResult<Json<DashboardContent>> {
    let dataset_id = read_dataset(&api.node, access.authorize_filtered_access(&api).await?).await?.id;
    let name = access.resolve_name(&api, name);
    let (state, name) = (api.node.catalog().get_state(), access.principal.get_namespace().qualify_name(&name));
    let (mut reports, mut missing_reports, mut parameter_names) = (Vec::new(), Vec::new(), BTreeSet::new());
    for report_name in &state.get_dashboard(dataset_id, &name)?.report_names {
        let Ok(report) = get_listed_report(&state, dataset_id, &name, report_name) else {
            missing_reports.push(report_name.clone());
            continue;
        };
        parameter_names.extend(report.parameters.keys());
        let own_arguments = arguments.iter().filter(|(name, _)| report.parameters.contains_key(name));
        let report = describe_bound_report(&api, report_name, report, &Vec::from_iter(own_arguments.cloned()));
        let report = report.map_err(|error| error.with_context(format!("report {report_name:?}")))?;
        let stored_name = Namespace::split_name(&name).1.qualify_name(report_name);
        check_report_tables(&api, &access, &stored_name, report.query.get()).await?;
        reports.push(report);
    }
    check_argument_names(&Vec::from_iter(parameter_names), &arguments)?;
    Ok(Json(DashboardContent { reports, missing_reports }))
}

/// Creates a dashboard that the caller owns, or changes its reports. With `If-None-Match: *`, a change is a `conflict`.
#[utoipa::path(
    put,
    path = "/v1/datasets/{dataset}/dashboards/{dashboard}",
    params(("Idempotency-Key" = Option<String>, Header), ("If-None-Match" = Option<String>, Header)),
    request_body = DashboardDefinition,
    responses((status = OK, body = userseq_api::Dashboard))
)]
pub(super) async fn put_dashboard(
    State(api): ApiState,
    CreateOnly(is_create_only): CreateOnly,
    access: DatasetAccess,
    Path(DashboardPath { dashboard: name }): Path<DashboardPath>,
    RequestKey(key): RequestKey,
    JsonBody(DashboardDefinition { reports, owner, is_unchecked }): JsonBody<DashboardDefinition>,
) -> ApiResult<Json<userseq_api::Dashboard>> {
    let key = key.bind(&(&access.principal.name, &reports, &owner, is_create_only));
    // A restore keeps every name.
    let name = if is_unchecked { name } else { access.resolve_name(&api, name) };
    let stored_name = access.principal.authorize_name(&name)?;
    let (dataset_id, previous) = open_dashboard(&api, &access, key, &stored_name).await?;
    // A restore keeps the owners, whose dashboards together may exceed the quota of one.
    let is_restored = is_unchecked && previous.is_err() && access.authorize(Role::Write).is_ok();
    if !is_restored {
        owner.iter().try_for_each(|owner| access.authorize_owner("dashboard", &name, owner))?;
    }
    let state = api.node.catalog().get_state();
    for report_name in reports.iter().filter(|_| !is_unchecked) {
        get_listed_report(&state, dataset_id, &stored_name, report_name)?;
    }
    // The catalog refuses to create a dashboard that exists.
    let previous = previous.ok().filter(|_| !is_create_only);
    let owner = owner.or(previous.as_ref().map(|dashboard| dashboard.owner.clone()));
    let dashboard = Arc::new(Dashboard {
        owner: owner.unwrap_or_else(|| access.principal.name.clone()),
        report_names: reports,
        version: api.environment.generate_random(),
    });
    let replaced_version = previous.map(|dashboard| dashboard.version);
    let command = ChangeDashboard {
        dataset_id,
        name: stored_name,
        replaced_version,
        dashboard: Some(dashboard.clone()),
        is_restored,
    };
    api.node.apply_once(key, Ok(RequestedChange::ChangeDashboard(command))).await.map_err(|error| {
        match error.code {
            ErrorCode::Conflict if is_create_only => {
                Error::new(error.code, format!("dashboard {name:?} already exists"))
            }
            _ => error,
        }
    })?;
    Ok(Json(describe_dashboard(&name, &dashboard)))
}

/// Deletes a dashboard, but not its reports.
#[utoipa::path(
    delete,
    path = "/v1/datasets/{dataset}/dashboards/{dashboard}",
    params(("Idempotency-Key" = Option<String>, Header)),
    responses((status = OK, body = Empty))
)]
pub(super) async fn delete_dashboard(
    State(api): ApiState,
    access: DatasetAccess,
    RequestKey(key): RequestKey,
    Path(DashboardPath { dashboard: name }): Path<DashboardPath>,
) -> ApiResult<Json<Empty>> {
    let name = access.resolve_name(&api, name);
    let (name, key) = (access.principal.get_namespace().qualify_name(&name), key.bind(&access.principal.name));
    let (dataset_id, dashboard) = open_dashboard(&api, &access, key, &name).await?;
    let command = dashboard.map(|dashboard| ChangeDashboard {
        dataset_id,
        name,
        replaced_version: Some(dashboard.version),
        dashboard: None,
        is_restored: false,
    });
    api.node.apply_once(key, command.map(RequestedChange::ChangeDashboard)).await?;
    Ok(Json(Empty {}))
}
