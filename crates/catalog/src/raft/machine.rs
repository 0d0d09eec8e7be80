//! openraft's state machine, in memory, and its checkpoint `catalog/raft/checkpoint` (Raft's "snapshot").
//!
//! Invariants: the checkpoint on disk only moves forward. An entry reaches the [`Feed`] before its proposer is answered.

use std::io;
use std::sync::Arc;

use futures::{Stream, TryStreamExt};
use openraft::storage::{EntryResponder, RaftStateMachine};
use openraft::type_config::alias::{SnapshotMetaOf, SnapshotOf, StoredMembershipOf};
use openraft::{EntryPayload, RaftSnapshotBuilder};
use tokio::sync::Mutex;
use userseq_disk::Disk;
use userseq_runtime::frame::{self, FrameError};
use userseq_runtime::{Environment, JobPriority};

use super::checkpoint_file::Content;
use super::{Entry, LogId, Membership, Outcome, Types, to_position, to_voters};
use crate::feed::{Change, Effect, EncodedChange, Feed};
use crate::{CatalogState, Command, CommitKey, Sequence};

pub(super) type CheckpointMeta = SnapshotMetaOf<Types>;
pub(super) type Checkpoint = SnapshotOf<Types, Content>;

#[derive(Clone)]
pub(crate) struct StateMachine {
    environment: Environment,
    disk: Arc<dyn Disk>,
    feed: Arc<Feed>,
    content: Content,
    /// What the checkpoint on disk holds. Locked while that is written.
    saved_content: Arc<Mutex<Option<Content>>>,
}

/// Corruption is `InvalidData`. A newer format is `Unsupported`, so that it is never discarded as corrupt.
pub(super) fn to_io_error(location: &str, error: FrameError) -> io::Error {
    let kind = if error == FrameError::Checksum { io::ErrorKind::InvalidData } else { io::ErrorKind::Unsupported };
    io::Error::new(kind, format!("{location}: {error}"))
}

impl StateMachine {
    pub(super) async fn open(environment: Environment, disk: Arc<dyn Disk>, feed: Arc<Feed>) -> io::Result<Self> {
        let job_disk = disk.clone();
        let content = environment.run_blocking(move || Content::read(&*job_disk)).await?;
        let saved_content = Arc::new(Mutex::new(content.clone()));
        Ok(Self { environment, disk, feed, content: content.unwrap_or_default(), saved_content })
    }

    pub(super) fn get_last_applied(&self) -> Option<LogId> {
        self.content.meta.last_log_id
    }

    pub(super) fn find_repeated_reply(&self, key: CommitKey) -> Option<Sequence> {
        self.content.keys.find_repeated_reply(key)
    }

    pub(super) fn get_membership(&self) -> Option<(LogId, Membership)> {
        let membership = &self.content.meta.last_membership;
        Some(((*membership.log_id())?, membership.membership().clone()))
    }

    /// Returns the state that `entries` lead to, without changing or publishing the state of this machine. Blocks.
    pub(super) fn compute_state(mut self, entries: Vec<Entry>) -> CatalogState {
        self.feed = Arc::default();
        let last_applied = self.get_last_applied();
        for entry in entries.into_iter().filter(|entry| Some(entry.log_id) > last_applied) {
            self.apply_entry(entry);
        }
        self.content.state
    }

    fn apply_entry(&mut self, entry: Entry) -> Outcome {
        let Content { meta, state, keys } = &mut self.content;
        let effect = match entry.payload {
            EntryPayload::Blank => Effect::None,
            EntryPayload::Normal(mut command) => {
                if let Command::CommitSegmentsV2(commit) = &command {
                    command = commit.convert().into();
                }
                if let Some(commit) = command.get_segment_commit_mut() {
                    keys.resolve(commit);
                    commit.remove_known_rows(state);
                }
                Effect::Command(command)
            }
            EntryPayload::Membership(membership) => {
                let voters = to_voters(&entry.log_id, &membership);
                meta.last_membership = StoredMembershipOf::<Types>::new(Some(entry.log_id), membership);
                Effect::Voters(Arc::new(voters))
            }
        };
        meta.last_log_id = Some(entry.log_id);
        let leader = meta.last_membership.get_node(&entry.log_id.leader_id.node_id).map(|node| node.peer.id);
        let (start, position) = (state.position, to_position(&entry.log_id));
        let mut change = Change { position, leader, effect };
        let reply = change.apply(state);
        if let (Effect::Command(command), Ok(reply)) = (&mut change.effect, &reply)
            && let Some(commit) = command.get_segment_commit_mut()
        {
            let sequences: Vec<Vec<Sequence>> = frame::decode(reply).expect("the reply was just encoded");
            keys.record(commit, &sequences);
            commit.remove_keys(&sequences);
        }
        keys.advance_clock(state.clock);
        self.feed.publish(start, vec![EncodedChange::encode(&change, state.clock)], Arc::new(state.clone()));
        Outcome { position, reply }
    }

    async fn save(&self, content: &Content) -> io::Result<()> {
        let mut saved_content = self.saved_content.lock().await;
        if saved_content.as_ref().is_none_or(|saved| saved.meta.last_log_id <= content.meta.last_log_id) {
            let (disk, job_content) = (self.disk.clone(), content.clone());
            self.environment.run_blocking_at(JobPriority::Unbudgeted, move || job_content.write(&*disk)).await?;
            *saved_content = Some(content.clone());
        }
        Ok(())
    }
}

impl RaftSnapshotBuilder<Types> for StateMachine {
    type SnapshotData = Content;

    async fn build_snapshot(&mut self) -> io::Result<Checkpoint> {
        self.save(&self.content).await?;
        Ok(Checkpoint { meta: self.content.meta.clone(), snapshot: self.content.clone() })
    }
}

impl RaftStateMachine<Types> for StateMachine {
    type SnapshotData = Content;
    type SnapshotBuilder = Self;

    async fn applied_state(&mut self) -> io::Result<(Option<LogId>, StoredMembershipOf<Types>)> {
        Ok((self.content.meta.last_log_id, self.content.meta.last_membership.clone()))
    }

    async fn apply<S>(&mut self, mut entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        while let Some((entry, responder)) = entries.try_next().await? {
            let outcome = self.apply_entry(entry);
            if let Some(responder) = responder {
                responder.send(outcome);
            }
            tokio::task::coop::consume_budget().await;
        }
        Ok(())
    }

    async fn get_snapshot_builder(&mut self) -> Self {
        self.clone()
    }

    async fn install_snapshot(&mut self, _: &CheckpointMeta, content: Content) -> io::Result<()> {
        self.save(&content).await?;
        self.feed.publish(self.content.state.position, Vec::new(), Arc::new(content.state.clone()));
        self.content = content;
        Ok(())
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<Checkpoint>> {
        let content = self.saved_content.lock().await.clone();
        Ok(content.map(|content| Checkpoint { meta: content.meta.clone(), snapshot: content }))
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use userseq_disk::MemoryDisk;

    use super::super::{DIRECTORY, log_file};
    use super::*;

    async fn open_checkpoint(checkpoint: &[u8]) -> StateMachine {
        let disk = MemoryDisk::new();
        disk.create_directory(DIRECTORY).unwrap();
        disk.write_atomic("catalog/raft/checkpoint", checkpoint).unwrap();
        Content::read(&disk).unwrap().unwrap().write(&disk).unwrap();
        StateMachine::open(Environment::from_system(), Arc::new(disk), Arc::default()).await.unwrap()
    }

    /// Voters have checkpoints at different positions, so a replay must give exactly the converted state of the release,
    /// with its ids, sequences and epoch hashes. `tests/samples/write_all_commands.rs` wrote the sample.
    #[tokio::test]
    async fn a_log_with_every_released_command_replays_to_the_checkpoints_of_the_release() {
        let sample = zstd::decode_all(&include_bytes!("../../tests/samples/all-commands-0.4.0.zst")[..]).unwrap();
        let (log, checkpoints): (Bytes, Vec<Bytes>) = frame::decode(&sample).unwrap();
        let disk = MemoryDisk::new();
        disk.create_directory(DIRECTORY).unwrap();
        disk.write_atomic("catalog/raft/log", &log).unwrap();
        log_file::replace(&disk, &log_file::read(&disk).unwrap().to_operations()).unwrap();
        let mut entries = log_file::read(&disk).unwrap().entries.into_values().skip(1);
        let mut machine = open_checkpoint(&checkpoints[0]).await;
        for checkpoint in &checkpoints[1..] {
            let expected = open_checkpoint(checkpoint).await.content;
            while machine.content.state.position < expected.state.position {
                machine.apply_entry(entries.next().unwrap());
            }
            let [actual_text, expected_text] = [&machine.content, &expected]
                .map(|content| rmpv::decode::read_value(&mut &content.encode()[1..]).unwrap().to_string());
            let lines = Vec::from_iter(actual_text.split(", ").zip(expected_text.split(", ")));
            if let Some(index) = lines.iter().position(|(actual, expected)| actual != expected) {
                panic!(
                    "(actual, expected) at {:?}: {:#?}",
                    expected.state.position,
                    &lines[index.saturating_sub(8)..=index]
                );
            }
        }
        assert!(entries.next().is_none());
    }
}
