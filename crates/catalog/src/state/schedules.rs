//! Schedules: tasks that the nodes run at fixed times, for the token that saved them.
//!
//! Invariants:
//! - Every change names the version that it replaces, so a delayed or repeated command undoes no later one.
//! - Within one version, a run finishes at most once for each due time, and in the order of the due times.
//! - The commit of an audience finishes its run, or fails. So several nodes may attempt a run, but only one has an effect.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use userseq_model::{Error, ErrorCode, Namespace, Principal, Timestamp, Timetable};

use super::{CatalogState, DatasetId, Proposal};
use crate::Rejection;

/// For one dataset and namespace.
const MAX_SCHEDULES_PER_OWNER: usize = 50;
/// Every node holds all schedules, and every checkpoint rewrites them.
const MAX_SCHEDULES_PER_DATASET: usize = 10_000;
const MAX_TASK_BYTES: usize = 8 << 10;
const MAX_ERROR_BYTES: usize = 1 << 10;

/// What a schedule does.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum ScheduledTask {
    /// Saves the users of a query as an audience.
    SaveAudience {
        /// The name of the audience in the schedule's namespace.
        name: String,
        /// The query.
        query_json: String,
    },
    /// Writes the result of a report to a new object.
    WriteReport {
        /// The name of the report in the schedule's namespace.
        name: String,
        /// The values of its parameters.
        arguments: Vec<(String, String)>,
        /// The S3 URL of the prefix.
        location: String,
        /// The extension of the file format.
        format: String,
    },
}

impl ScheduledTask {
    fn count_bytes(&self) -> usize {
        match self {
            Self::SaveAudience { name, query_json } => name.len() + query_json.len(),
            Self::WriteReport { name, arguments, location, format } => {
                let argument_texts = arguments.iter().flat_map(|(name, value)| [name, value]);
                argument_texts.chain([name, location, format]).map(String::len).sum()
            }
        }
    }
}

/// A task with its due times.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Schedule {
    /// The claims of the token that saved it, with which it runs.
    pub principal: Principal,
    /// The id of the secret that signed that token. Releases up to 0.5.0 recorded none.
    #[serde(default)]
    pub secret_id: Option<u64>,
    /// What it does.
    pub task: ScheduledTask,
    /// When it does that.
    pub timetable: Timetable,
    /// The first due time that has neither a finished run nor been skipped.
    pub next_due_at: Timestamp,
    /// The due time of the last finished run, and the message of its error if it failed.
    pub last_run: Option<(Timestamp, Option<String>)>,
    /// A random number, drawn for each change of the definition. A run keeps it.
    pub version: u64,
}

/// Identifies the run of a schedule for one due time.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScheduledRun {
    /// The dataset.
    pub dataset_id: DatasetId,
    /// The stored name of the schedule.
    pub name: String,
    /// Its [`Schedule::version`].
    pub version: u64,
    /// The due time.
    pub due_at: Timestamp,
    /// The one after it. The proposer computes it, since the nodes may have different rules of time zones.
    pub next_due_at: Timestamp,
}

impl CatalogState {
    /// Iterates over the schedules of a dataset, with their stored names.
    pub fn iter_schedules(&self, dataset_id: DatasetId) -> impl Iterator<Item = (&String, &Arc<Schedule>)> {
        self.dataset_records.get(&dataset_id).into_iter().flat_map(|records| &records.schedules)
    }

    /// Returns the schedule with the stored `name`, or a `not_found` error.
    pub fn get_schedule(&self, dataset_id: DatasetId, name: &str) -> Result<&Arc<Schedule>, Error> {
        let schedule = self.dataset_records.get(&dataset_id).and_then(|records| records.schedules.get(name));
        schedule.ok_or_else(|| Error::new(ErrorCode::NotFound, format!("schedule {name:?} does not exist")))
    }

    /// Returns the schedule of `run`. Fails with `conflict` if that has changed, or has finished this run or a later one.
    pub fn get_pending_schedule(&self, run: &ScheduledRun) -> Result<&Arc<Schedule>, Error> {
        let schedule = self.get_schedule(run.dataset_id, &run.name).ok();
        schedule.filter(|schedule| schedule.version == run.version && schedule.next_due_at <= run.due_at).ok_or_else(
            || {
                Error::new(
                    ErrorCode::Conflict,
                    format!("schedule {:?} has changed, or has finished this run", run.name),
                )
            },
        )
    }

    /// Finishes `run` with the commit of its audience, unless its token is revoked.
    pub(super) fn finish_committed_run(&mut self, run: &ScheduledRun) -> Result<(), Error> {
        let name = &self.get_pending_schedule(run)?.principal.name;
        if self.revoked_token_names.contains(name) {
            return Err(Error::new(ErrorCode::Unauthorized, format!("token {name:?} is revoked")));
        }
        self.finish_run(run, None)
    }

    fn finish_run(&mut self, run: &ScheduledRun, error: Option<&str>) -> Result<(), Error> {
        let error = error.map(|message| message[..message.floor_char_boundary(MAX_ERROR_BYTES)].to_owned());
        let (next_due_at, last_run) = (run.next_due_at, Some((run.due_at, error)));
        let schedule = Schedule { next_due_at, last_run, ..Schedule::clone(self.get_pending_schedule(run)?) };
        self.get_records_mut(run.dataset_id)?.schedules.insert(run.name.clone(), Arc::new(schedule));
        Ok(())
    }
}

/// Records the outcome of a run. It does nothing if the run is no longer pending.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct FinishRun {
    /// The run.
    pub run: ScheduledRun,
    /// The message of its error, if it failed.
    pub error: Option<String>,
}

impl Proposal for FinishRun {
    type Reply = ();

    fn apply(&self, state: &mut CatalogState) -> Result<(), Rejection> {
        if state.get_pending_schedule(&self.run).is_ok() {
            state.finish_run(&self.run, self.error.as_deref())?;
        }
        Ok(())
    }
}

/// Creates, changes or deletes a schedule. One that keeps its timetable keeps its runs, and so neither skips nor repeats one.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct ChangeSchedule {
    /// The dataset.
    pub dataset_id: DatasetId,
    /// The stored name of the schedule.
    pub name: String,
    /// The [`Schedule::version`] that it must have, or `None` if it must not exist.
    pub replaced_version: Option<u64>,
    /// What it becomes. `None` deletes it.
    pub schedule: Option<Arc<Schedule>>,
}

impl Proposal for ChangeSchedule {
    type Reply = ();

    fn apply(&self, state: &mut CatalogState) -> Result<(), Rejection> {
        let name = &self.name;
        state.confirm_dataset(self.dataset_id)?;
        let schedules = &mut state.get_records_mut(self.dataset_id)?.schedules;
        let version = schedules.get(name).map(|schedule| schedule.version);
        if version == self.schedule.as_ref().map(|schedule| schedule.version) {
            return Ok(());
        }
        if version != self.replaced_version {
            let message = format!("schedule {name:?} was changed at the same time");
            return Err(Error::new(ErrorCode::Conflict, message).into());
        }
        let Some(schedule) = &self.schedule else {
            schedules.remove(name);
            return Ok(());
        };
        let mut schedule = schedule.clone();
        if let Some(previous) = schedules.get(name).filter(|previous| previous.timetable == schedule.timetable) {
            let schedule = Arc::make_mut(&mut schedule);
            (schedule.next_due_at, schedule.last_run) = (previous.next_due_at, previous.last_run.clone());
        }
        let is_new = schedules.insert(name.clone(), schedule.clone()).is_none();
        let namespace = Namespace::split_name(name).1;
        let own_schedules = schedules.iter().filter(|(other_name, other)| {
            other.principal.name == schedule.principal.name && Namespace::split_name(other_name).1 == namespace
        });
        let message = if schedule.task.count_bytes() > MAX_TASK_BYTES {
            format!(
                "the task has {} bytes, and the limit of a schedule is {MAX_TASK_BYTES}",
                schedule.task.count_bytes()
            )
        } else if is_new
            && (own_schedules.count() > MAX_SCHEDULES_PER_OWNER || schedules.len() > MAX_SCHEDULES_PER_DATASET)
        {
            format!(
                "a dataset may have {MAX_SCHEDULES_PER_OWNER} schedules of each owner, and {MAX_SCHEDULES_PER_DATASET} in all"
            )
        } else {
            return Ok(());
        };
        Err(Error::new(ErrorCode::TooLarge, message).into())
    }
}

#[cfg(test)]
mod tests {
    use userseq_model::Role;

    use super::*;
    use crate::{PutDataset, RevokeToken};

    fn put_schedule(state: &mut CatalogState, replaced_version: Option<u64>, version: u64) -> ChangeSchedule {
        let dataset =
            state.apply(&PutDataset { name: "ads".into(), properties: Vec::new(), event_order: None }).unwrap();
        let schedule = Schedule {
            principal: Principal::new("ana", Role::Read),
            task: ScheduledTask::SaveAudience { name: "buyers".into(), query_json: "{}".into() },
            secret_id: None,
            timetable: Timetable::parse("1h", None, "UTC", 0).unwrap(),
            next_due_at: 10,
            last_run: None,
            version,
        };
        let schedule = Some(Arc::new(schedule));
        let command = ChangeSchedule { dataset_id: dataset.id, name: "hourly".into(), replaced_version, schedule };
        state.apply(&command).unwrap();
        command
    }

    #[test]
    fn a_run_commits_once_and_only_for_the_current_schedule_and_a_valid_token() {
        let mut state = CatalogState::default();
        let command = put_schedule(&mut state, None, 1);
        let create_run = |version, due_at| ScheduledRun {
            dataset_id: command.dataset_id,
            name: "hourly".into(),
            version,
            due_at,
            next_due_at: due_at + 10,
        };
        let commit_run = |state: &mut CatalogState, run| state.finish_committed_run(&run).map_err(|error| error.code);
        assert_eq!(commit_run(&mut state, create_run(1, 20)), Ok(()));
        // Neither a repeated definition nor a late failure brings back a due time.
        state.apply(&command).unwrap();
        state.apply(&FinishRun { run: create_run(1, 10), error: Some("late".into()) }).unwrap();
        assert_eq!(state.get_schedule(command.dataset_id, "hourly").unwrap().last_run, Some((20, None)));
        for due_at in [10, 20] {
            assert_eq!(commit_run(&mut state, create_run(1, due_at)), Err(ErrorCode::Conflict));
        }
        put_schedule(&mut state, Some(1), 2);
        assert_eq!(commit_run(&mut state, create_run(1, 30)), Err(ErrorCode::Conflict));
        assert_eq!(commit_run(&mut state, create_run(2, 20)), Err(ErrorCode::Conflict));
        state.apply(&RevokeToken { name: "ana".into() }).unwrap();
        assert_eq!(commit_run(&mut state, create_run(2, 30)), Err(ErrorCode::Unauthorized));
    }
}
