//! Saves, lists and runs reports, and serves their links.
//!
//! Invariant: the token of a link is never stored or logged. The catalog has its digest, and logs omit query strings.

use std::sync::Arc;

use aws_lc_rs::digest::{SHA256, digest};
use axum::Json;
use axum::extract::State;
use axum::http::HeaderValue;
use axum::http::header::CACHE_CONTROL;
use axum::response::Response;
use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use serde::Deserialize;
use serde_json::value::RawValue;
use userseq_api::{Empty, ReportDefinition, ReportList, bind_arguments, check_parameters};
use userseq_catalog::{CatalogState, ChangeReport, DatasetId, IdempotencyKey, Report, ReportLink, RequestedChange};
use userseq_model::query::{QueryType, Scope};
use userseq_model::{Error, ErrorCode, Namespace, Query, Result, format_timestamp};
use userseq_service::{authorize_filtered_access, describe_dataset, read_dataset, read_dataset_with_quorum};
use utoipa::IntoParams;

use super::access::DatasetAccess;
use super::datasets::QuorumParameter;
use super::error::ApiResult;
use super::extract::{ArgumentsAnd, CreateOnly, JsonBody, NoParameters, Path, QueryString, RequestKey};
use super::queries::{FormatParameter, answer_query, parse_result_format};
use super::{Api, ApiState};
use crate::security::{Principal, Role};

/// `GET` on this route needs no bearer token.
pub(super) const LINK_ROUTE: &str = "/v1/datasets/{dataset}/reports/{report}/link";
const TOKEN_BYTES: usize = 32;

#[derive(Deserialize)]
pub(super) struct ReportPath {
    dataset: String,
    report: String,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct LinkParameters {
    /// The secret of the link.
    token: String,
    /// `csv` (default), `parquet`, `arrow`, `ndjson` or `json`.
    format: Option<String>,
}

/// Returns whether `link` has neither expired nor lost its creator.
fn is_link_active(api: &Api, link: &ReportLink) -> bool {
    let now = api.node.get_corrected_time();
    link.expires_at.is_none_or(|expires_at| now < expires_at)
        && !api.authenticator.revocations().is_revoked(&link.creator)
        && !api.is_secret_replaced(link.secret_id)
}

fn describe_report(api: &Api, name: &str, report: &Report) -> userseq_api::Report {
    let convert_json = |json: &String| RawValue::from_string(json.clone()).expect("a report holds valid JSON");
    userseq_api::Report {
        name: name.to_owned(),
        owner: report.owner.clone(),
        query: convert_json(&report.query_json),
        view: report.view_json.as_ref().map(convert_json),
        parameters: report.parameters.clone(),
        saved_at: format_timestamp(report.saved_at),
        has_link: report.link.as_ref().is_some_and(|link| is_link_active(api, link)),
    }
}

/// Describes `report` with `arguments` in its query.
pub(super) fn describe_bound_report(
    api: &Api,
    name: &str,
    report: &Report,
    arguments: &[(String, String)],
) -> Result<userseq_api::Report> {
    let query_json = bind_arguments(&report.query_json, &report.parameters, arguments)?;
    Ok(describe_report(api, name, &Report { query_json, ..report.clone() }))
}

/// Fails if the caller would run `query_json`, that of the report `stored_name`, with other tables than those of its namespace.
pub(super) async fn check_report_tables(
    api: &Api,
    access: &DatasetAccess,
    stored_name: &str,
    query_json: &str,
) -> Result<()> {
    let (report_namespace, own_namespace) = (Namespace::split_name(stored_name).1, access.principal.get_namespace());
    if report_namespace.is_root() || !own_namespace.is_root() {
        return Ok(());
    }
    let (state, now) = (api.node.catalog().get_state(), Some(api.environment.get_wall_time()));
    let (dataset, stored_name) = (state.get_dataset(&access.name)?.clone(), stored_name.to_owned());
    let scopes = [report_namespace, own_namespace].map(|it| state.list_tables_in(&it, dataset.id, state.last_sequence));
    let check_query = move |query_json: &str| {
        let parse = |tables| Query::parse_in_scope(query_json, Scope { schema: &dataset.schema, tables, now }).ok();
        let mut queries = scopes.iter().filter_map(|tables| parse(tables));
        queries.try_for_each(|query| Namespace::check_report_tables(&stored_name, &query))
    };
    api.node.run_query_parser(query_json, check_query).await?
}

/// Returns the report of `dataset` that `principal` calls `name`.
pub(super) async fn read_report(api: &Api, principal: &Principal, dataset: &str, name: &str) -> Result<Arc<Report>> {
    authorize_filtered_access(&api.node, principal, dataset).await?;
    let dataset_id = read_dataset(&api.node, dataset).await?.id;
    api.node.catalog().get_state().get_report(dataset_id, &principal.get_namespace().qualify_name(name)).cloned()
}

/// Returns the id of the dataset, and the report with the stored `name` or the error of its absence. Fails unless the caller may
/// change that report. `key` is that of the request.
async fn open_report(
    api: &Api,
    access: &DatasetAccess,
    key: Option<IdempotencyKey>,
    name: &str,
) -> Result<(DatasetId, Result<Arc<Report>>)> {
    let dataset_id = api.node.resolve_request_target(access.authorize_filtered_access(api).await?, key).await?.id;
    let report = api.node.catalog().get_state().get_report(dataset_id, name).cloned();
    if let Ok(report) = &report {
        access.authorize_owner("report", name, &report.owner)?;
    }
    Ok((dataset_id, report))
}

/// Returns the change that replaces the version of a report that `report` was copied from, if `exists`.
fn create_change(api: &Api, dataset_id: DatasetId, name: &str, report: Report, exists: bool) -> RequestedChange {
    let replaced_version = exists.then_some(report.version);
    let report = Some(Arc::new(Report { version: api.environment.generate_random(), ..report }));
    RequestedChange::ChangeReport(ChangeReport { dataset_id, name: name.to_owned(), replaced_version, report })
}

/// Sets or removes the link of the report `name`, unless an earlier copy of the request did. Returns the dataset's id.
/// A previous link that satisfies `is_protected` is a `conflict`.
async fn store_link(
    api: &Api,
    access: &DatasetAccess,
    key: &userseq_service::RequestKey,
    name: &str,
    link: Option<ReportLink>,
    is_protected: impl Fn(&ReportLink) -> bool,
) -> Result<DatasetId> {
    let (dataset_id, report) = open_report(api, access, key.bind(&()), name).await?;
    // The change names the version that is checked here.
    if report.as_ref().is_ok_and(|report| report.link.as_ref().is_some_and(&is_protected)) {
        return Err(Error::new(ErrorCode::Conflict, format!("a link of report {name:?} already exists")));
    }
    let report = report.map(|report| Report { link, ..Arc::unwrap_or_clone(report) });
    let change = report.map(|report| create_change(api, dataset_id, name, report, true));
    api.node.apply_once(key.bind(&()), change).await.map(|_| dataset_id)
}

/// Refuses what no stored query can have, whatever its dataset.
pub(super) fn check_query_kind(query_json: &str) -> Result<()> {
    #[derive(Deserialize)]
    struct Fields {
        r#type: QueryType,
        snapshot: Option<u64>,
    }
    // `Fields` would also deserialize from an array.
    if !query_json.starts_with('{') {
        return Err(Error::invalid_request("query: expected a JSON object"));
    }
    match serde_json::from_str(query_json).map_err(|error| Error::invalid_request(format!("query: {error}")))? {
        Fields { snapshot: Some(_), .. } => {
            Err(Error::invalid_request("query: a stored query cannot name a snapshot, which expires"))
        }
        Fields { r#type: QueryType::Timeline, .. } => Err(Error::invalid_request(
            "query: a stored query cannot be a timeline, whose user an erasure would not remove",
        )),
        _ => Ok(()),
    }
}

/// Returns the reports of a dataset.
#[utoipa::path(get, path = "/v1/datasets/{dataset}/reports", params(QuorumParameter), responses((status = OK, body = ReportList)))]
pub(super) async fn list_reports(
    State(api): ApiState,
    access: DatasetAccess,
    QueryString(QuorumParameter { require_quorum }): QueryString<QuorumParameter>,
) -> ApiResult<Json<ReportList>> {
    let name = access.authorize_filtered_access(&api).await?;
    let dataset_id = read_dataset_with_quorum(&api.node, name, require_quorum).await?.id;
    let (state, namespace) = (api.node.catalog().get_state(), access.principal.get_namespace());
    let reports = state.iter_reports(&namespace, dataset_id).map(|(name, report)| describe_report(&api, name, report));
    Ok(Json(ReportList { reports: reports.collect() }))
}

/// Returns a report. Its query has the arguments `param.NAME=VALUE` of the query string.
#[utoipa::path(get, path = "/v1/datasets/{dataset}/reports/{report}", responses((status = OK, body = userseq_api::Report)))]
pub(super) async fn get_report(
    State(api): ApiState,
    access: DatasetAccess,
    Path(ReportPath { report: name, .. }): Path<ReportPath>,
    ArgumentsAnd(arguments, NoParameters {}): ArgumentsAnd<NoParameters>,
) -> ApiResult<Json<userseq_api::Report>> {
    let name = access.resolve_name(&api, name);
    let report = read_report(&api, &access.principal, &access.name, &name).await?;
    let report = describe_bound_report(&api, &name, &report, &arguments)?;
    check_report_tables(&api, &access, &name, report.query.get()).await?;
    Ok(Json(report))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct SaveParameters {
    /// Revokes the link of the replaced report in the same change, so that it never serves the new query.
    #[serde(default)]
    revoke_link: bool,
}

/// Creates a report that the caller owns, or changes its query. With `If-None-Match: *`, a change is a `conflict`.
#[utoipa::path(
    put,
    path = "/v1/datasets/{dataset}/reports/{report}",
    params(SaveParameters, ("Idempotency-Key" = Option<String>, Header), ("If-None-Match" = Option<String>, Header)),
    request_body = ReportDefinition,
    responses((status = OK, body = userseq_api::Report))
)]
pub(super) async fn put_report(
    State(api): ApiState,
    CreateOnly(is_create_only): CreateOnly,
    access: DatasetAccess,
    Path(ReportPath { dataset, report: name }): Path<ReportPath>,
    RequestKey(key): RequestKey,
    QueryString(SaveParameters { revoke_link }): QueryString<SaveParameters>,
    JsonBody(ReportDefinition { query, view, parameters, owner, is_unchecked }): JsonBody<ReportDefinition>,
) -> ApiResult<Json<userseq_api::Report>> {
    let content = (query.get(), view.as_deref().map(RawValue::get), &owner, is_create_only);
    // A request without parameters keeps the key that earlier releases gave it.
    let key = if parameters.is_empty() { key.bind(&content) } else { key.bind(&(content, &parameters)) };
    // A restore keeps every name.
    let name = if is_unchecked { name } else { access.resolve_name(&api, name) };
    let stored_name = access.principal.authorize_name(&name)?;
    let (dataset_id, previous) = open_report(&api, &access, key, &stored_name).await?;
    if owner.as_ref().is_some_and(|owner| *owner != access.principal.name) {
        access.authorize(Role::Admin)?;
    }
    // The catalog refuses to create a report that exists.
    let previous = previous.ok().filter(|_| !is_create_only);
    let (query_json, now) = (query.get().to_owned(), api.environment.get_wall_time());
    check_query_kind(&query_json)?;
    check_parameters(&query_json, &parameters)?;
    if !is_unchecked {
        let mut dataset = describe_dataset(&api.node, &access.principal, &*api.node.get_dataset(&dataset).await?);
        // A report that is handed to a namespace reads the tables of that namespace.
        let (state, namespace) = (api.node.catalog().get_state(), Namespace::split_name(&stored_name).1);
        let tables = state.list_tables_in(&namespace, dataset_id, state.last_sequence);
        dataset.tables = tables.iter().map(|table| (&**table).into()).collect();
        let parse = move |query_json: &str| dataset.parse_query(query_json, now).map(drop);
        api.node.run_query_parser(&query_json, parse).await?.map_err(|error| error.with_context("query"))?;
    }
    let report = Report {
        owner: owner
            .or(previous.as_ref().map(|report| report.owner.clone()))
            .unwrap_or_else(|| access.principal.name.clone()),
        query_json: userseq_api::redact_user_id(&query_json),
        view_json: view.map(|view| view.get().to_owned()),
        parameters,
        saved_at: now,
        link: previous.as_ref().filter(|_| !revoke_link).and_then(|report| report.link.clone()),
        version: previous.as_ref().map_or(0, |report| report.version),
    };
    let change = create_change(&api, dataset_id, &stored_name, report.clone(), previous.is_some());
    api.node.apply_once(key, Ok(change)).await.map_err(|error| match error.code {
        ErrorCode::Conflict if is_create_only => Error::new(error.code, format!("report {name:?} already exists")),
        _ => error,
    })?;
    Ok(Json(describe_report(&api, &name, &report)))
}

/// Deletes a report, with its link.
#[utoipa::path(
    delete,
    path = "/v1/datasets/{dataset}/reports/{report}",
    params(("Idempotency-Key" = Option<String>, Header)),
    responses((status = OK, body = Empty))
)]
pub(super) async fn delete_report(
    State(api): ApiState,
    access: DatasetAccess,
    RequestKey(key): RequestKey,
    Path(ReportPath { report: name, .. }): Path<ReportPath>,
) -> ApiResult<Json<Empty>> {
    let name = access.principal.get_namespace().qualify_name(&access.resolve_name(&api, name));
    let (dataset_id, report) = open_report(&api, &access, key.bind(&()), &name).await?;
    let command =
        report.map(|report| ChangeReport { dataset_id, name, replaced_version: Some(report.version), report: None });
    api.node.apply_once(key.bind(&()), command.map(RequestedChange::ChangeReport)).await?;
    Ok(Json(Empty {}))
}

/// Runs a report, with the arguments `param.NAME=VALUE` of the query string. The default format is `json`.
#[utoipa::path(get, path = "/v1/datasets/{dataset}/reports/{report}/result", params(FormatParameter), responses((status = OK)))]
pub(super) async fn run_report(
    State(api): ApiState,
    access: DatasetAccess,
    Path(ReportPath { report: name, .. }): Path<ReportPath>,
    ArgumentsAnd(arguments, FormatParameter { format }): ArgumentsAnd<FormatParameter>,
) -> ApiResult<Response> {
    let name = access.resolve_name(&api, name);
    let report = read_report(&api, &access.principal, &access.name, &name).await?;
    let query_json = bind_arguments(&report.query_json, &report.parameters, &arguments)?;
    check_report_tables(&api, &access, &name, &query_json).await?;
    Ok(answer_query(&api, &access.principal, &access.name, &query_json, parse_result_format(format.as_deref())?)
        .await?)
}

fn compute_digest(token: &str) -> [u8; 32] {
    digest(&SHA256, token.as_bytes()).as_ref().try_into().expect("SHA-256 has 32 bytes")
}

/// Creates the link of a report, which revokes its previous one. No token is stored, so a repeated key is a `conflict`.
/// With `If-None-Match: *`, so is an active link.
#[utoipa::path(
    post,
    path = "/v1/datasets/{dataset}/reports/{report}/link",
    params(("Idempotency-Key" = Option<String>, Header), ("If-None-Match" = Option<String>, Header)),
    responses((status = OK, body = userseq_api::ReportLink))
)]
pub(super) async fn create_link(
    State(api): ApiState,
    CreateOnly(is_create_only): CreateOnly,
    access: DatasetAccess,
    RequestKey(key): RequestKey,
    Path(ReportPath { dataset, report: name }): Path<ReportPath>,
) -> ApiResult<Json<userseq_api::ReportLink>> {
    let name = access.principal.authorize_result_name(&name)?;
    let mut random_bytes = [0; TOKEN_BYTES];
    aws_lc_rs::rand::fill(&mut random_bytes)
        .map_err(|_| Error::new(ErrorCode::Internal, "cannot draw a random token"))?;
    let token = URL_SAFE_NO_PAD.encode(random_bytes);
    let Principal { name: creator, expires_at, row_filter, .. } = Principal::clone(&access.principal);
    let link =
        ReportLink { token_digest: compute_digest(&token), creator, expires_at, row_filter, secret_id: api.secret_id };
    let is_protected = |previous: &ReportLink| is_create_only && is_link_active(&api, previous);
    let dataset_id = store_link(&api, &access, &key, &name, Some(link.clone()), is_protected).await?;
    if api.node.catalog().get_state().get_report(dataset_id, &name)?.link != Some(link) {
        let message = "another request, or an earlier copy of this one, has set the link; use a new Idempotency-Key";
        return Err(Error::new(ErrorCode::Conflict, message).into());
    }
    let path =
        format!("/v1/datasets/{dataset}/reports/{}/link?token={token}", utf8_percent_encode(&name, NON_ALPHANUMERIC));
    Ok(Json(userseq_api::ReportLink { path, expires_at: expires_at.map(format_timestamp) }))
}

/// Revokes the link of a report.
#[utoipa::path(
    delete,
    path = "/v1/datasets/{dataset}/reports/{report}/link",
    params(("Idempotency-Key" = Option<String>, Header)),
    responses((status = OK, body = Empty))
)]
pub(super) async fn revoke_link(
    State(api): ApiState,
    access: DatasetAccess,
    RequestKey(key): RequestKey,
    Path(ReportPath { report: name, .. }): Path<ReportPath>,
) -> ApiResult<Json<Empty>> {
    let name = access.principal.get_namespace().qualify_name(&access.resolve_name(&api, name));
    store_link(&api, &access, &key, &name, None, |_| false).await?;
    Ok(Json(Empty {}))
}

/// Runs a report for the holder of its link, who needs no bearer token, with the arguments `param.NAME=VALUE`.
#[utoipa::path(get, path = "/v1/datasets/{dataset}/reports/{report}/link", params(LinkParameters), responses((status = OK)))]
pub(super) async fn follow_link(
    State(api): ApiState,
    Path(ReportPath { dataset, report: name }): Path<ReportPath>,
    ArgumentsAnd(arguments, LinkParameters { token, format }): ArgumentsAnd<LinkParameters>,
) -> ApiResult<Response> {
    api.node.catalog().check_ready().map_err(hide_cause)?;
    let find_query = |state: &CatalogState| {
        let is_valid = |link: &ReportLink| link.token_digest == compute_digest(&token) && is_link_active(&api, link);
        let report = state.get_dataset(&dataset).and_then(|dataset| state.get_report(dataset.id, &name)).ok()?;
        report.link.clone().filter(is_valid).map(|link| (report.clone(), link.row_filter))
    };
    let query = match find_query(&api.node.catalog().get_state()) {
        // Another node may have just created the link.
        None => find_query(&*api.node.catalog().read_linearizable().await.map_err(hide_cause)?),
        query => query,
    };
    // The error does not tell whether the dataset or the report exists.
    let (report, row_filter) =
        query.ok_or_else(|| Error::new(ErrorCode::Unauthorized, "the link is wrong, revoked or expired"))?;
    let format = parse_result_format(format.as_deref().or(Some("csv")))?;
    let query_json = bind_arguments(&report.query_json, &report.parameters, &arguments)?;
    let (name, datasets) = (format!("link of report {name}"), vec![dataset.clone()]);
    let principal = Principal { name, datasets, row_filter, ..Principal::for_report_link() };
    let mut response = answer_query(&api, &principal, &dataset, &query_json, format).await.map_err(hide_cause)?;
    response.headers_mut().insert(CACHE_CONTROL, HeaderValue::from_static("no-store"));
    Ok(response)
}

/// Returns `error` without its message, which can name properties, tables and nodes to the anonymous holder of a link.
pub(super) fn hide_cause(error: impl Into<Error>) -> Error {
    Error::new(error.into().code, "the report failed; running it with a token shows the cause")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn even_an_unchecked_report_is_an_object_without_a_snapshot_or_a_timeline() {
        assert!(check_query_kind(r#"{"type": "count", "sum": "unknown"}"#).is_ok());
        for query_json in [r#"["count", null]"#, r#"{"type": "count", "snapshot": 1}"#, r#"{"type": "timeline"}"#] {
            assert_eq!(check_query_kind(query_json).unwrap_err().code, ErrorCode::InvalidRequest, "{query_json}");
        }
    }
}
