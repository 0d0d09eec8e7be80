//! openraft's log storage: the entries in memory, and a task that group-commits changes to the log file.
//!
//! Invariants: changes become durable in the order in which they were made. After a failed write nothing is written
//! or confirmed again. The file is rewritten at the first write of a boot and at every purge, which bounds its size.
//!
//! Raft's core task sends and answers no heartbeat while it awaits a write, so it awaits only a new vote or a truncation.

use std::collections::BTreeSet;
use std::fmt::Debug;
use std::io;
use std::ops::RangeBounds;
use std::sync::Arc;
use std::time::Duration;

use openraft::storage::{IOFlushed, LogState, RaftLogStorage};
use openraft::{EntryPayload, RaftLogReader};
use parking_lot::Mutex;
use tokio::sync::{Notify, SetOnce, oneshot};
use tokio::time::Instant;
use userseq_disk::{Disk, DiskFile};
use userseq_runtime::{Environment, JobPriority};

use super::log_file::{self, LogContent, Operation};
use super::restart_record::{Lineage, LogPosition, RestartRecord};
use super::{Entry, LogId, Membership, Types, Vote, to_position, to_voters};
use crate::{Position, VoterId, Voters};

type Callback = Box<dyn FnOnce(io::Result<()>) + Send>;

#[derive(Clone)]
pub(super) struct LogStore {
    state: Arc<Mutex<State>>,
    has_work: Arc<Notify>,
    failure: Arc<SetOnce<io::Error>>,
}

#[derive(Default)]
struct State {
    content: LogContent,
    unwritten: Vec<Operation>,
    callbacks: Vec<Callback>,
    record: Option<(RestartRecord, Lineage)>,
    /// The owner of the log, once [`LogStore::track_voters`] has named it.
    voter_id: Option<VoterId>,
    /// The last membership that the log or its checkpoint had when it was opened, or that was appended since.
    membership: Option<(LogId, Membership)>,
    /// The last entry that has left the file.
    durably_purged: Option<LogId>,
    appended_bytes: usize,
    is_saving_vote: bool,
    vote_save_time: Option<Instant>,
}

impl State {
    fn is_sole_voter(&self) -> bool {
        let membership = self.membership.as_ref().zip(self.voter_id);
        membership.is_some_and(|((_, membership), voter_id)| membership.voter_ids().eq([voter_id.0]))
    }
}

struct OpenFiles {
    log: Box<dyn DiskFile>,
    /// The file of [`log_file::write_end`].
    end: Option<Box<dyn DiskFile>>,
    /// What `log` has gained since it was rewritten.
    appended_bytes: usize,
}

/// One write of the file.
struct Work {
    operations: Vec<Operation>,
    callbacks: Vec<Callback>,
    /// That of the log after `operations`.
    position: LogPosition,
    last_purged: Option<LogId>,
    is_sole_voter: bool,
    record: Option<(RestartRecord, Lineage)>,
}

fn copy_error(error: &io::Error) -> io::Error {
    io::Error::new(error.kind(), error.to_string())
}

impl LogStore {
    pub async fn open(environment: &Environment, disk: Arc<dyn Disk>) -> io::Result<Self> {
        let job_disk = disk.clone();
        let content = environment.run_blocking(move || log_file::read(&*job_disk)).await?;
        let state = State { durably_purged: content.last_purged, content, ..State::default() };
        let store = Self { state: Arc::new(Mutex::new(state)), has_work: Arc::default(), failure: Arc::default() };
        environment.spawn(store.clone().run_writer(environment.clone(), disk));
        Ok(store)
    }

    pub fn get_vote(&self) -> Option<Vote> {
        self.state.lock().content.vote
    }

    pub fn get_last_log_id(&self) -> Option<LogId> {
        self.state.lock().content.get_last_log_id()
    }

    pub fn get_last_purged(&self) -> Option<LogId> {
        self.state.lock().content.last_purged
    }

    /// Returns whether `log_id` is an entry of this log, or the last purged one.
    pub fn has_log_id(&self, log_id: LogId) -> bool {
        let content = &self.state.lock().content;
        content.entries.get(&log_id.index).map(|entry| entry.log_id).or(content.last_purged) == Some(log_id)
    }

    /// Returns the last `max_count` entries below `end_index` and the id before them, if the log ends with `last_log_id`.
    pub fn read_entries_before(
        &self,
        last_log_id: LogId,
        end_index: u64,
        max_count: usize,
    ) -> Option<(Option<LogId>, Vec<Entry>)> {
        let content = &self.state.lock().content;
        let mut earlier_entries = content.entries.range(..end_index).rev().map(|(_, entry)| entry);
        let mut entries = Vec::from_iter(earlier_entries.by_ref().take(max_count).cloned());
        entries.reverse();
        let previous_id = earlier_entries.next().map(|entry| entry.log_id).or(content.last_purged);
        (content.get_last_log_id() == Some(last_log_id)).then_some((previous_id, entries))
    }

    /// Returns the last entry that has left the file.
    pub fn get_durably_purged(&self) -> Option<LogId> {
        self.state.lock().durably_purged
    }

    /// Returns the bytes that the file has gained since the last purge or start.
    pub fn get_appended_bytes(&self) -> usize {
        self.state.lock().appended_bytes
    }

    /// Returns whether Raft is saving a vote for another candidate or term, or has finished that within `duration`.
    pub fn has_saved_vote_within(&self, duration: Duration) -> bool {
        let state = self.state.lock();
        state.is_saving_vote || state.vote_save_time.is_some_and(|time| time.elapsed() < duration)
    }

    pub fn get_position(&self) -> LogPosition {
        self.state.lock().content.get_position()
    }

    /// Updates `record` now, and after each later write before it is confirmed.
    pub async fn start_recording(&self, record: RestartRecord, lineage: Lineage) -> io::Result<()> {
        self.state.lock().record = Some((record, lineage));
        self.write(Vec::new()).await
    }

    /// Returns the newest membership among the entries that are not purged. It may be uncommitted.
    pub fn find_last_voters(&self) -> Option<Voters> {
        let (log_id, membership) = find_last_membership(self.state.lock().content.entries.values())?;
        Some(to_voters(&log_id, &membership))
    }

    /// Starts to follow the membership of voter `id`. `checkpoint_membership` applies if the log has no later one.
    pub fn track_voters(&self, id: VoterId, checkpoint_membership: Option<(LogId, Membership)>) {
        let mut state = self.state.lock();
        let memberships = find_last_membership(state.content.entries.values()).into_iter().chain(checkpoint_membership);
        (state.voter_id, state.membership) = (Some(id), memberships.max_by_key(|(log_id, _)| *log_id));
    }

    /// Returns the voters of the last membership of this log: the old and the new ones if it is joint, otherwise one set.
    pub fn list_voter_sets(&self) -> Vec<BTreeSet<VoterId>> {
        let state = self.state.lock();
        let voter_sets = state.membership.iter().flat_map(|(_, membership)| membership.get_joint_config());
        voter_sets.map(|ids| ids.iter().copied().map(VoterId).collect()).collect()
    }

    /// Returns whether the last membership of this log has no other voter. It may have learners.
    pub fn is_sole_voter(&self) -> bool {
        self.state.lock().is_sole_voter()
    }

    /// Returns the position of the last membership that this log has held, even if that entry is purged.
    pub fn get_voters_position(&self) -> Position {
        self.state.lock().membership.as_ref().map(|(log_id, _)| to_position(log_id)).unwrap_or_default()
    }

    /// Applies `operations` and waits until they are durable, all or none.
    pub async fn write(&self, operations: Vec<Operation>) -> io::Result<()> {
        let (sender, receiver) = oneshot::channel();
        self.submit(operations, Box::new(|result| drop(sender.send(result))));
        receiver.await.map_err(io::Error::other)?
    }

    /// Returns the error of the first write that has failed, also of one that nothing awaits.
    pub async fn wait_for_failure(&self) -> io::Error {
        copy_error(self.failure.wait().await)
    }

    fn submit(&self, operations: Vec<Operation>, callback: Callback) {
        let mut state = self.state.lock();
        for operation in operations {
            if let Operation::Append(entries) = &operation
                && let Some(membership) = find_last_membership(entries.iter())
            {
                state.membership = Some(membership);
            }
            state.content.apply(operation.clone());
            state.unwritten.push(operation);
        }
        state.callbacks.push(callback);
        self.has_work.notify_one();
    }

    async fn run_writer(self, environment: Environment, disk: Arc<dyn Disk>) {
        let mut open_files: io::Result<Option<OpenFiles>> = Ok(None);
        loop {
            self.has_work.notified().await;
            let Work { operations, callbacks, position, last_purged, is_sole_voter, record } =
                self.take_work(&mut open_files);
            if callbacks.is_empty() {
                continue;
            }
            let disk = disk.clone();
            let write = move || {
                let mut files = match open_files? {
                    Some(mut files) => {
                        files.appended_bytes += log_file::append(&mut *files.log, &operations)?;
                        files
                    }
                    None => OpenFiles { log: log_file::replace(&*disk, &operations)?, end: None, appended_bytes: 0 },
                };
                if is_sole_voter {
                    files.end = Some(log_file::write_end(&*disk, files.end, position.last_log_id)?);
                }
                record.map_or(Ok(()), |(record, lineage)| record.write(lineage, position)).map(|()| Some(files))
            };
            open_files = environment.run_blocking_at(JobPriority::Log, write).await;
            if let Ok(Some(files)) = &open_files {
                let mut state = self.state.lock();
                (state.durably_purged, state.appended_bytes) = (last_purged, files.appended_bytes);
            }
            if let Err(error) = &open_files {
                _ = self.failure.set(copy_error(error));
            }
            for callback in callbacks {
                callback(open_files.as_ref().map(drop).map_err(copy_error));
            }
        }
    }

    /// Returns what to write next. If the file must be rewritten, closes it and returns the whole content.
    fn take_work(&self, open_files: &mut io::Result<Option<OpenFiles>>) -> Work {
        let mut state = self.state.lock();
        let mut operations = std::mem::take(&mut state.unwritten);
        if let Ok(file) = open_files
            && (file.is_none() || operations.iter().any(|operation| matches!(operation, Operation::Purge(_))))
        {
            *file = None;
            operations = state.content.to_operations();
        }
        let (callbacks, position) = (std::mem::take(&mut state.callbacks), state.content.get_position());
        let (last_purged, record) = (state.content.last_purged, state.record.clone());
        Work { operations, callbacks, position, last_purged, is_sole_voter: state.is_sole_voter(), record }
    }
}

fn find_last_membership<'a>(entries: impl DoubleEndedIterator<Item = &'a Entry>) -> Option<(LogId, Membership)> {
    entries.rev().find_map(|entry| match &entry.payload {
        EntryPayload::Membership(membership) => Some((entry.log_id, membership.clone())),
        _ => None,
    })
}

impl RaftLogReader<Types> for LogStore {
    async fn try_get_log_entries<R: RangeBounds<u64> + Clone + Debug + Send>(
        &mut self,
        range: R,
    ) -> io::Result<Vec<Entry>> {
        Ok(self.state.lock().content.entries.range(range).map(|(_, entry)| entry.clone()).collect())
    }

    async fn read_vote(&mut self) -> io::Result<Option<Vote>> {
        Ok(self.get_vote())
    }
}

impl RaftLogStorage<Types> for LogStore {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<Types>> {
        let content = &self.state.lock().content;
        Ok(LogState { last_purged_log_id: content.last_purged, last_log_id: content.get_last_log_id() })
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &Vote) -> io::Result<()> {
        // That the candidate of the saved vote has won need not be durable, since it changes no later vote. The entries of
        // that leader are written after it.
        if self.get_vote().is_some_and(|saved| saved.leader_id == vote.leader_id && !saved.committed) {
            self.submit(vec![Operation::SaveVote(*vote)], Box::new(drop));
            return Ok(());
        }
        self.state.lock().is_saving_vote = true;
        let result = self.write(vec![Operation::SaveVote(*vote)]).await;
        let mut state = self.state.lock();
        (state.is_saving_vote, state.vote_save_time) = (false, Some(Instant::now()));
        result
    }

    async fn append<I>(&mut self, entries: I, callback: IOFlushed<Types>) -> io::Result<()>
    where
        I: IntoIterator<Item = Entry> + Send,
    {
        self.submit(
            vec![Operation::Append(entries.into_iter().collect())],
            Box::new(|result| callback.io_completed(result)),
        );
        Ok(())
    }

    async fn truncate_after(&mut self, last_log_id: Option<LogId>) -> io::Result<()> {
        self.write(vec![Operation::Truncate(last_log_id.map_or(0, |log_id| log_id.index + 1))]).await
    }

    async fn purge(&mut self, log_id: LogId) -> io::Result<()> {
        // The checkpoint is durable, so a crash only brings back redundant entries.
        self.submit(vec![Operation::Purge(log_id)], Box::new(drop));
        Ok(())
    }
}
