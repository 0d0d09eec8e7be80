//! Runs the schedules that are due.
//!
//! A schedule is assigned to one of the nodes that are up, as a function of the catalog's state, so a failover needs no
//! handover. Two nodes may then attempt one run, and only one has an effect: the commit of an audience finishes the run in
//! the catalog, and an object has the due time in its name and is never replaced.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::Instant;
use userseq_api::bind_arguments;
use userseq_catalog::{CatalogState, FinishRun, Schedule, ScheduledRun, ScheduledTask};
use userseq_cluster::{MemoryPool, Reservation};
use userseq_model::{Error, ErrorCode, MICROS_PER_SECOND, Result, Timestamp, format_timestamp};
use userseq_service::AUDIT_TARGET;

use super::Api;
use super::download::parse_file_format;
use super::queries::answer_query;
use super::reports::read_report;

const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// On one node. No two of them have the same owner, so one owner's schedules cannot delay all others.
const MAX_CONCURRENT_RUNS: usize = 4;
/// A due time that is older is skipped if a later one has come, since both runs would read the same events.
const MAX_DELAY_MICROS: i64 = 600 * MICROS_PER_SECOND;
/// How long a node repeats a run that fails for a transient cause.
const RETRY_TIMEOUT: Duration = Duration::from_secs(600);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(60);
/// A file is one request, and is held in the memory of queries meanwhile.
const MAX_FILE_BYTES: usize = 256 << 20;

/// The version of a schedule, and its oldest unfinished due time. Skipping to a later one does not restart the retries.
type RunKey = (u64, Timestamp);

/// A run that is due, with what it needs.
struct DueRun {
    run: ScheduledRun,
    dataset: String,
    schedule: Arc<Schedule>,
}

impl DueRun {
    fn get_key(&self) -> RunKey {
        (self.run.version, self.schedule.next_due_at)
    }
}

/// The failed attempts of a run on this node.
#[derive(Clone, Copy)]
struct Retry {
    first_failure_time: Instant,
    next_attempt_time: Instant,
}

/// Runs the schedules that are assigned to this node, for as long as it runs.
pub(crate) async fn run_schedules(api: Arc<Api>) {
    let (mut attempts, mut busy_owners) = (FuturesUnordered::new(), BTreeSet::new());
    let mut retries = BTreeMap::<RunKey, Retry>::new();
    loop {
        let is_ready = api.node.check_ready().is_ok();
        let due_runs = if is_ready { list_due_runs(&api, &api.node.catalog().get_state()) } else { Vec::new() };
        let due_keys = BTreeSet::from_iter(due_runs.iter().map(DueRun::get_key));
        retries.retain(|key, _| due_keys.contains(key));
        for due_run in due_runs {
            let (key, owner) = (due_run.get_key(), due_run.schedule.principal.name.clone());
            let retry = retries.get(&key).copied();
            let is_waiting = retry.is_some_and(|retry| Instant::now() < retry.next_attempt_time);
            if !is_waiting && attempts.len() < MAX_CONCURRENT_RUNS && busy_owners.insert(owner.clone()) {
                let may_retry = retry.is_none_or(|retry| retry.first_failure_time.elapsed() < RETRY_TIMEOUT);
                let task = api.environment.spawn(attempt_run(api.clone(), due_run, may_retry));
                attempts.push(async move { (key, owner, task.await.unwrap_or(false)) });
            }
        }
        tokio::select! {
            () = api.environment.sleep_until_tick(POLL_INTERVAL) => {}
            Some((key, owner, is_finished)) = attempts.next() => {
                busy_owners.remove(&owner);
                if !is_finished {
                    let first_failure_time = retries.get(&key).map_or_else(Instant::now, |retry| retry.first_failure_time);
                    let delay = first_failure_time.elapsed().clamp(POLL_INTERVAL, MAX_RETRY_DELAY);
                    retries.insert(key, Retry { first_failure_time, next_attempt_time: Instant::now() + delay });
                }
            }
        }
    }
}

/// Returns the runs that are due and assigned to this node, the oldest first.
fn list_due_runs(api: &Api, state: &CatalogState) -> Vec<DueRun> {
    let node_ids = Vec::from_iter(state.members.keys().filter(|node_id| state.is_up(**node_id)));
    let Some(own_index) = node_ids.iter().position(|node_id| **node_id == api.node.catalog().node_id()) else {
        return Vec::new();
    };
    // A run at a wrong time would postpone its schedule for good.
    let Some(now) = api.node.find_confirmed_time() else { return Vec::new() };
    let mut due_runs = Vec::new();
    for dataset in state.iter_event_datasets() {
        for (name, schedule) in state.iter_schedules(dataset.id) {
            let Schedule { timetable, next_due_at, version, .. } = &**schedule;
            if now < *next_due_at || version % node_ids.len() as u64 != own_index as u64 {
                continue;
            }
            let is_late = now - next_due_at > MAX_DELAY_MICROS;
            let due_at = if is_late { timetable.find_last_due_time(now).max(*next_due_at) } else { *next_due_at };
            let next_due_at = timetable.find_next_due_time(due_at);
            let run =
                ScheduledRun { dataset_id: dataset.id, name: name.clone(), version: *version, due_at, next_due_at };
            due_runs.push(DueRun { run, dataset: dataset.name.clone(), schedule: schedule.clone() });
        }
    }
    due_runs.sort_by_key(|due_run| due_run.schedule.next_due_at);
    due_runs
}

/// Returns whether the run is finished. It is not after a transient failure, if `may_retry`.
async fn attempt_run(api: Arc<Api>, due_run: DueRun, may_retry: bool) -> bool {
    let outcome = execute_task(&api, &due_run).await;
    let DueRun { run, dataset, schedule } = due_run;
    let is_retried = may_retry && outcome.as_ref().is_err_and(is_transient);
    let (caller, due_at, error) =
        (&schedule.principal.name, format_timestamp(run.due_at), outcome.err().map(|error| error.message));
    tracing::info!(target: AUDIT_TARGET, caller, dataset, schedule = run.name, due_at, error, is_retried, "ran a schedule");
    let catalog = api.node.catalog();
    catalog.get_state().get_pending_schedule(&run).is_err()
        || !is_retried && catalog.propose(FinishRun { run, error }).await.is_ok()
}

/// An erasure during the query of an audience is a `conflict`.
fn is_transient(error: &Error) -> bool {
    use ErrorCode::{Conflict, NoQuorum, Overloaded, PartitionUnavailable, SnapshotExpired, Timeout};
    matches!(error.code, Conflict | NoQuorum | Overloaded | PartitionUnavailable | SnapshotExpired | Timeout)
}

/// Fails unless, after every acknowledged change, the run is pending and its token is valid.
async fn check_run(api: &Api, DueRun { run, schedule, .. }: &DueRun) -> Result<()> {
    if api.is_secret_replaced(schedule.secret_id) {
        let message = "the cluster secret has been replaced; save the schedule again with a new token";
        return Err(Error::new(ErrorCode::Unauthorized, message));
    }
    let refresh = async { api.node.catalog().read_linearizable().await?.get_pending_schedule(run).map(drop) };
    api.authenticator.check_validity(&schedule.principal, refresh).await
}

async fn execute_task(api: &Api, due_run: &DueRun) -> Result<()> {
    let DueRun { run, dataset, schedule } = due_run;
    check_run(api, due_run).await?;
    match &schedule.task {
        ScheduledTask::SaveAudience { name, query_json } => {
            api.writes.save_scheduled_audience(&schedule.principal, dataset, (name, query_json), run).await
        }
        ScheduledTask::WriteReport { name, arguments, location, format } => {
            let report = read_report(api, &schedule.principal, dataset, name).await?;
            let query_json = bind_arguments(&report.query_json, &report.parameters, arguments)?;
            let file_format = Some(parse_file_format(Some(format))?);
            let body = answer_query(api, &schedule.principal, dataset, &query_json, file_format).await?.into_body();
            let (content, _memory) = collect_file(body, api.node.query_memory_pool()).await?;
            check_run(api, due_run).await?;
            let (prefix, time) = (location.trim_end_matches('/'), format_timestamp(run.due_at).replace(':', ""));
            let url = format!("{prefix}/{dataset}/{}/{time}.{format}", run.name);
            api.outputs.create_object(&schedule.principal, dataset, &url, content).await
        }
    }
}

/// Returns the bytes of `body`, and their reservation in `pool`.
async fn collect_file(body: Body, pool: &MemoryPool) -> Result<(Bytes, Reservation)> {
    let (mut chunks, mut content, mut memory) = (body.into_data_stream(), Vec::new(), pool.reserve(0)?);
    let describe_failure = |cause: &dyn std::fmt::Display| {
        Error::new(ErrorCode::TooLarge, format!("cannot make a file of at most {MAX_FILE_BYTES} bytes: {cause}"))
    };
    while let Some(chunk) = chunks.next().await {
        let chunk = chunk.map_err(|error| describe_failure(&error))?;
        let byte_count = content.len() + chunk.len();
        if byte_count > MAX_FILE_BYTES {
            return Err(describe_failure(&"the result is larger"));
        }
        if byte_count > content.capacity() {
            memory.resize((byte_count + byte_count / 4).min(MAX_FILE_BYTES))?;
            content.reserve_exact(memory.byte_count() - content.len());
        }
        content.extend_from_slice(&chunk);
    }
    Ok((content.into(), memory))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_file_counts_against_the_memory_of_queries() -> Result<()> {
        let pool = MemoryPool::new(1_000);
        let collect = async |byte_count: usize| collect_file(vec![1; byte_count].into(), &pool).await;
        assert_eq!(collect(501).await.unwrap_err().code, ErrorCode::TooLarge);
        let files = [collect(400).await?, collect(400).await?];
        assert_eq!(files[0].0, vec![1; 400]);
        assert!(is_transient(&collect(1).await.unwrap_err()));
        drop(files);
        assert_eq!(pool.reserved_bytes(), 0);
        Ok(())
    }
}
