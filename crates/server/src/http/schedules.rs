//! Saves, lists and deletes schedules.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use serde::Deserialize;
use serde_json::value::RawValue;
use userseq_api::{Empty, ScheduleDefinition, ScheduleList, ScheduledAudience, ScheduledOutput, bind_arguments};
use userseq_catalog::{ChangeSchedule, Dataset, RequestedChange, Schedule, ScheduledTask};
use userseq_model::query::QueryType;
use userseq_model::{
    Error, ErrorCode, MICROS_PER_SECOND, Principal, Result, Role, Timetable, format_duration, format_timestamp,
    validate_table_name,
};
use userseq_service::{describe_dataset, read_dataset};

use super::access::DatasetAccess;
use super::download::parse_file_format;
use super::error::ApiResult;
use super::extract::{JsonBody, Path, RequestKey};
use super::reports::{check_query_kind, read_report};
use super::{Api, ApiState};

/// A shorter interval needs the role `admin`, since each run is a change of the catalog.
const MIN_INTERVAL_MICROS: i64 = 60 * MICROS_PER_SECOND;

#[derive(Deserialize)]
pub(super) struct SchedulePath {
    schedule: String,
}

fn describe_schedule(name: &str, schedule: &Schedule) -> userseq_api::Schedule {
    let Schedule { principal, task, timetable, next_due_at, last_run, .. } = schedule.clone();
    let (audience, output) = match task {
        ScheduledTask::SaveAudience { name, query_json } => {
            let query = RawValue::from_string(query_json).expect("a schedule holds valid JSON");
            (Some(ScheduledAudience { name, query }), None)
        }
        ScheduledTask::WriteReport { name, arguments, location, format } => {
            (None, Some(ScheduledOutput { report: name, arguments, location, format: Some(format) }))
        }
    };
    let (every, start) = (format_duration(timetable.interval_micros), Some(format_timestamp(timetable.start)));
    userseq_api::Schedule {
        name: name.to_owned(),
        owner: principal.name,
        expires_at: principal.expires_at.map(format_timestamp),
        definition: ScheduleDefinition { every, start, timezone: Some(timetable.timezone), audience, output },
        next_due_at: format_timestamp(next_due_at),
        last_due_at: last_run.as_ref().map(|(due_at, _)| format_timestamp(*due_at)),
        last_error: last_run.and_then(|(_, error)| error),
    }
}

/// Returns the type of `query_json`, if that is valid for `principal` now.
async fn parse_query_type(
    api: &Api,
    principal: &Principal,
    dataset: &Dataset,
    query_json: String,
) -> Result<QueryType> {
    let (dataset, now) = (describe_dataset(&api.node, principal, dataset), api.node.get_corrected_time());
    let parse = move |query_json: &str| dataset.parse_query(query_json, now).map(|query| query.query_type());
    api.node.run_query_parser(&query_json, parse).await?.map_err(|error| error.with_context("query"))
}

async fn create_audience_task(
    api: &Api,
    principal: &Principal,
    dataset: &Dataset,
    audience: ScheduledAudience,
) -> Result<ScheduledTask> {
    let (name, query_json) = (audience.name, audience.query.get().to_owned());
    check_query_kind(&query_json)?;
    if parse_query_type(api, principal, dataset, query_json.clone()).await? != QueryType::Users {
        return Err(Error::invalid_request("the query of an audience must have the type users, or a sample"));
    }
    api.writes.check_audience_name(principal, dataset.id, &name)?;
    Ok(ScheduledTask::SaveAudience { name, query_json })
}

async fn create_output_task(
    api: &Api,
    principal: &Principal,
    dataset: &Dataset,
    output: ScheduledOutput,
) -> Result<ScheduledTask> {
    let ScheduledOutput { report: name, arguments, location, format } = output;
    // The tokens of a row filter could change the query of a report in their namespace.
    principal.authorize_result_name(&name)?;
    let report = read_report(api, principal, &dataset.name, &name).await?;
    let query_json = bind_arguments(&report.query_json, &report.parameters, &arguments)?;
    parse_query_type(api, principal, dataset, query_json).await?;
    api.outputs.authorize_url(principal, &dataset.name, &location)?;
    let format = parse_file_format(format.as_deref().or(Some("csv")))?.extension().to_owned();
    Ok(ScheduledTask::WriteReport { name, arguments, location, format })
}

/// Returns the schedules of a dataset, each with the outcome of its last run.
#[utoipa::path(get, path = "/v1/datasets/{dataset}/schedules", responses((status = OK, body = ScheduleList)))]
pub(super) async fn list_schedules(State(api): ApiState, access: DatasetAccess) -> ApiResult<Json<ScheduleList>> {
    let dataset_id = read_dataset(&api.node, access.authorize_filtered_access(&api).await?).await?.id;
    let (state, namespace) = (api.node.catalog().get_state(), access.principal.get_namespace());
    let schedules = state.iter_schedules(dataset_id);
    let schedules =
        schedules.filter_map(|(name, schedule)| Some(describe_schedule(namespace.find_local_name(name)?, schedule)));
    Ok(Json(ScheduleList { schedules: schedules.collect() }))
}

/// Creates or replaces a schedule that runs with the caller's token. Another owner's is a `conflict`.
#[utoipa::path(
    put,
    path = "/v1/datasets/{dataset}/schedules/{schedule}",
    params(("Idempotency-Key" = Option<String>, Header)),
    request_body = ScheduleDefinition,
    responses((status = OK, body = userseq_api::Schedule))
)]
pub(super) async fn put_schedule(
    State(api): ApiState,
    access: DatasetAccess,
    Path(SchedulePath { schedule: name }): Path<SchedulePath>,
    RequestKey(key): RequestKey,
    JsonBody(definition): JsonBody<ScheduleDefinition>,
) -> ApiResult<Json<userseq_api::Schedule>> {
    let principal = Principal::clone(&access.principal);
    let key = key.bind(&(&principal.name, serde_json::to_string(&definition).expect("a definition serializes")));
    let dataset = api.node.resolve_request_target(access.authorize_filtered_access(&api).await?, key).await?;
    validate_table_name(&name).map_err(|error| error.with_context("a schedule is named like a table"))?;
    let (stored_name, now) = (principal.get_namespace().qualify_name(&name), api.node.get_corrected_time());
    let previous = api.node.catalog().get_state().get_schedule(dataset.id, &stored_name).ok().cloned();
    if let Some(owner) =
        previous.as_ref().map(|schedule| &schedule.principal.name).filter(|owner| **owner != principal.name)
    {
        let message =
            format!("schedule {name:?} belongs to {owner:?}; choose another name, or have an admin delete it");
        return Err(Error::new(ErrorCode::Conflict, message).into());
    }
    let ScheduleDefinition { every, start, timezone, audience, output } = definition;
    let timetable = Timetable::parse(&every, start.as_deref(), timezone.as_deref().unwrap_or("UTC"), now)?;
    if timetable.interval_micros < MIN_INTERVAL_MICROS {
        access
            .authorize(Role::Admin)
            .map_err(|error| error.with_context(format!("every {every:?} is under a minute")))?;
    }
    let task = match (audience, output) {
        (Some(audience), None) => create_audience_task(&api, &principal, &dataset, audience).await?,
        (None, Some(output)) => create_output_task(&api, &principal, &dataset, output).await?,
        _ => return Err(Error::invalid_request("expected exactly one of audience and output").into()),
    };
    let (next_due_at, version) =
        (timetable.find_next_due_time(now - MICROS_PER_SECOND), api.environment.generate_random());
    let schedule = Arc::new(Schedule {
        principal,
        secret_id: api.secret_id,
        task,
        timetable,
        next_due_at,
        last_run: None,
        version,
    });
    let replaced_version = previous.map(|schedule| schedule.version);
    let command = ChangeSchedule {
        dataset_id: dataset.id,
        name: stored_name.clone(),
        replaced_version,
        schedule: Some(schedule.clone()),
    };
    api.node.apply_once(key, Ok(RequestedChange::ChangeSchedule(command))).await?;
    Ok(Json(describe_schedule(
        &name,
        api.node.catalog().get_state().get_schedule(dataset.id, &stored_name).unwrap_or(&schedule),
    )))
}

/// Deletes a schedule, but not its audience or its files. Another owner's needs the role `admin`.
#[utoipa::path(
    delete,
    path = "/v1/datasets/{dataset}/schedules/{schedule}",
    params(("Idempotency-Key" = Option<String>, Header)),
    responses((status = OK, body = Empty))
)]
pub(super) async fn delete_schedule(
    State(api): ApiState,
    access: DatasetAccess,
    RequestKey(key): RequestKey,
    Path(SchedulePath { schedule: name }): Path<SchedulePath>,
) -> ApiResult<Json<Empty>> {
    let (name, key) = (access.principal.get_namespace().qualify_name(&name), key.bind(&access.principal.name));
    let dataset_id = api.node.resolve_request_target(access.authorize_filtered_access(&api).await?, key).await?.id;
    let schedule = api.node.catalog().get_state().get_schedule(dataset_id, &name).cloned();
    if let Ok(schedule) = &schedule {
        access.authorize_owner("schedule", &name, &schedule.principal.name)?;
    }
    let command = schedule.map(|schedule| ChangeSchedule {
        dataset_id,
        name,
        replaced_version: Some(schedule.version),
        schedule: None,
    });
    api.node.apply_once(key, command.map(RequestedChange::ChangeSchedule)).await?;
    Ok(Json(Empty {}))
}
