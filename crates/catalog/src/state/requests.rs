//! Changes that a client may send several times, through several nodes.
//!
//! Each node chooses the version that its command replaces when the request arrives, so the versions alone would let a
//! late copy of a request undo what the client did after its retry.
//!
//! Invariant: within [`REQUEST_RETENTION`], only the first command with a key has an effect, even if that one failed.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use userseq_model::{Error, ErrorCode, Namespace};

use super::{
    CatalogState, ChangeDashboard, ChangeParseSettings, ChangeReport, ChangeSchedule, CommitLoad, DatasetId,
    DeclareAppend, DeclareKey, DropDataset, DropTable, ExtendDataset, IdempotencyKey, Proposal, PutView,
    RenameProperty, Sequence, SetTimeToLive, remove_where,
};
use crate::Rejection;

/// How long a request answers its copies.
const REQUEST_RETENTION: Duration = Duration::from_secs(3600);

/// The first command with an idempotency key.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct RequestRecord {
    applied_at: Duration,
    outcome: Result<Sequence, Refusal>,
}

/// An error that depends on the state, so that a late copy of the request might escape it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
enum Refusal {
    NotFound,
    Conflict,
}

impl Refusal {
    fn create_error(self) -> Error {
        let (code, reason) = match self {
            Self::NotFound => (ErrorCode::NotFound, "its target did not exist"),
            Self::Conflict => (ErrorCode::Conflict, "it conflicted with another change"),
        };
        Error::new(code, format!("the first request with this Idempotency-Key failed because {reason}"))
    }
}

/// What a request changes. The index of a variant is its tag on disk: append only.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum RequestedChange {
    /// Nothing, because the proposer found no dataset, table or report of the requested name.
    NotFound,
    /// See [`DropDataset`].
    DropDataset(DropDataset),
    /// See [`SetTimeToLive`].
    SetTimeToLive(SetTimeToLive),
    /// See [`CommitLoad`]. Each copy of the request has a load of its own.
    CommitLoad(CommitLoad),
    /// See [`DropTable`].
    DropTable(DropTable),
    /// See [`ChangeReport`].
    ChangeReport(ChangeReport),
    /// Like [`Self::CommitLoad`], but a load that would replace a table is a `conflict`.
    CommitNewTable(CommitLoad),
    /// See [`ExtendDataset`].
    ExtendDataset(ExtendDataset),
    /// See [`ChangeDashboard`].
    ChangeDashboard(ChangeDashboard),
    /// See [`ChangeSchedule`].
    ChangeSchedule(ChangeSchedule),
    /// See [`DeclareKey`] and [`DeclareAppend`]. Both take effect, or neither.
    DeclareIdentity(Option<DeclareKey>, Option<DeclareAppend>),
    /// See [`RenameProperty`].
    RenameProperty(RenameProperty),
    /// See [`ChangeParseSettings`].
    ChangeParseSettings(ChangeParseSettings),
    /// See [`PutView`].
    PutView(PutView),
}

impl RequestedChange {
    fn apply(&self, state: &mut CatalogState) -> Result<Sequence, Rejection> {
        match self {
            Self::NotFound => Err(Error::new(ErrorCode::NotFound, "the target of the request does not exist").into()),
            Self::DropDataset(command) => state.apply(command),
            Self::SetTimeToLive(command) => state.apply(command).map(|_| state.last_sequence),
            Self::CommitLoad(command) => state.apply(command),
            Self::DropTable(command) => state.apply(command),
            Self::PutView(command) => state.apply(command).map(|()| state.last_sequence),
            Self::ChangeReport(command) => state.apply(command).map(|()| state.last_sequence),
            Self::ChangeDashboard(command) => state.apply(command).map(|()| state.last_sequence),
            Self::ChangeSchedule(command) => state.apply(command).map(|()| state.last_sequence),
            Self::CommitNewTable(command) => {
                state.check_table_is_new(state.get_load(command.load_id)?.dataset_id)?;
                state.apply(command)
            }
            Self::ExtendDataset(command) => state.apply(command).map(|_| state.last_sequence),
            Self::DeclareIdentity(key, append) => {
                key.as_ref().map(|command| state.apply(command)).transpose()?;
                append.as_ref().map(|command| state.apply(command)).transpose()?;
                Ok(state.last_sequence)
            }
            Self::RenameProperty(command) => state.apply(command).map(|_| state.last_sequence),
            Self::ChangeParseSettings(command) => state.apply(command).map(|_| state.last_sequence),
        }
    }
}

impl CatalogState {
    fn find_request_outcome(&self, key: IdempotencyKey) -> Option<Result<Sequence, Refusal>> {
        let record = self.requests.get(&key).filter(|record| self.clock <= record.applied_at + REQUEST_RETENTION);
        record.map(|record| record.outcome)
    }

    /// Returns the sequence of the first request with `key`, if that succeeded within [`REQUEST_RETENTION`].
    pub fn find_request_sequence(&self, key: IdempotencyKey) -> Option<Sequence> {
        self.find_request_outcome(key)?.ok()
    }

    /// Fails with `not_found` if the first request with `key` did so within [`REQUEST_RETENTION`].
    pub fn check_request_target(&self, key: IdempotencyKey) -> Result<(), Error> {
        match self.find_request_outcome(key) {
            Some(Err(refusal @ Refusal::NotFound)) => Err(refusal.create_error()),
            _ => Ok(()),
        }
    }

    /// Fails if the uncommitted table in `storage_id` has the name of a current one.
    fn check_table_is_new(&self, storage_id: DatasetId) -> Result<(), Error> {
        let Some(table) = self.find_stored_table(storage_id).filter(|table| table.sequences.is_none()) else {
            return Ok(());
        };
        if self.find_current_table(table.owner_id, &table.name).is_some() {
            let name = Namespace::split_name(&table.name).0;
            return Err(Error::new(ErrorCode::Conflict, format!("table {name:?} already exists")));
        }
        Ok(())
    }
}

/// Applies `change`, unless an earlier command had `key`.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct ApplyOnce {
    /// Identifies the request.
    pub key: IdempotencyKey,
    /// What it changes.
    pub change: RequestedChange,
}

impl Proposal for ApplyOnce {
    /// The outcome of the first command with the key. A change that is no commit has the newest sequence before it.
    type Reply = Result<Sequence, Error>;

    fn apply(&self, state: &mut CatalogState) -> Result<Self::Reply, Rejection> {
        let clock = state.clock;
        remove_where(&mut state.requests, |record| clock > record.applied_at + REQUEST_RETENTION);
        if let Some(record) = state.requests.get(&self.key) {
            return Ok(record.outcome.map_err(Refusal::create_error));
        }
        let (reply, outcome) = match self.change.apply(state) {
            Ok(sequence) => (Ok(sequence), Ok(sequence)),
            Err(Rejection::Client(error)) if error.code == ErrorCode::NotFound => (Err(error), Err(Refusal::NotFound)),
            Err(Rejection::Client(error)) if error.code == ErrorCode::Conflict => (Err(error), Err(Refusal::Conflict)),
            Err(rejection) => return Err(rejection),
        };
        state.requests.insert(self.key, RequestRecord { applied_at: clock, outcome });
        Ok(reply)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::PutDataset;

    #[test]
    fn a_late_copy_changes_nothing_whether_the_first_succeeded_or_failed() {
        let mut state = CatalogState::default();
        let drop_dataset = |state: &mut CatalogState, key: &str| {
            let (key, dataset_id) = (IdempotencyKey::hash_request(&key), state.datasets.get("ads").map(|it| it.id));
            let change = RequestedChange::DropDataset(DropDataset { name: "ads".into(), dataset_id, key });
            state.apply(&ApplyOnce { key, change }).unwrap().map_err(|error| error.code)
        };
        for (key, expected) in [("first", Err(ErrorCode::NotFound)), ("second", Ok(Sequence(1)))] {
            assert_eq!(drop_dataset(&mut state, key), expected);
            state.apply(&PutDataset { name: "ads".into(), properties: Vec::new(), event_order: None }).unwrap();
            assert_eq!(drop_dataset(&mut state, key), expected);
            assert!(state.datasets.contains_key("ads"));
        }
        state.clock += 2 * REQUEST_RETENTION;
        assert_eq!(drop_dataset(&mut state, "third"), Ok(Sequence(2)));
        assert_eq!(state.requests.len(), 1);
    }
}
