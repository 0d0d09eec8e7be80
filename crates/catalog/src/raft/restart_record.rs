//! Proves that a voter's disk has not gone back in time, so that a restart of its process need not wait for every voter.
//!
//! The record is kept on [`crate::CatalogConfig::volatile_disk`], which no copy of the data directory includes.
//!
//! Invariants:
//! - If a record exists, the voter has acknowledged nothing beyond it within the record's [`Lineage`].
//! - A voter starts a new lineage only after every other voter has heard of it, or must restart. Those who still know the
//!   old one therefore confirm that no copy of the disk has run elsewhere since.
//! - Only one process at a time uses the records of a node, so two never have the same lineage.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use userseq_disk::Disk;
use userseq_runtime::frame;

use super::{LogId, Vote};
use crate::VoterId;
use crate::context::Context;

/// Identifies consecutive boots of a voter, each of which found the record of the previous one.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Lineage(pub u64);

/// The lineages that each voter has named during this boot, oldest first.
#[derive(Default)]
pub(super) struct KnownLineages(Mutex<BTreeMap<VoterId, Vec<Lineage>>>);

impl KnownLineages {
    /// A delayed message cannot make an earlier lineage the newest again.
    pub fn insert(&self, (voter_id, lineage): (VoterId, Lineage)) {
        let mut lineages_by_voter = self.0.lock();
        let lineages = lineages_by_voter.entry(voter_id).or_default();
        if !lineages.contains(&lineage) {
            lineages.push(lineage);
        }
    }

    pub fn clear(&self) {
        self.0.lock().clear();
    }

    pub fn list_newest(&self) -> BTreeMap<VoterId, Lineage> {
        self.0.lock().iter().filter_map(|(voter_id, lineages)| Some((*voter_id, *lineages.last()?))).collect()
    }
}

/// The state of a Raft log after a sync.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(super) struct LogPosition {
    pub vote: Option<Vote>,
    pub last_log_id: Option<LogId>,
}

/// Locks this node's records until its boot ends. Returns `false` if it has no volatile disk, or another process has the lock.
pub(super) fn lock_records(context: &Context) -> bool {
    let Some(disk) = &context.config.volatile_disk else { return false };
    let hold_lock = |lock| async move {
        let _lock = lock;
        std::future::pending::<()>().await;
    };
    disk.lock_file(&format!("node-{}", context.node_id))
        .map(|lock| drop(context.environment().spawn(hold_lock(lock))))
        .inspect_err(|error| tracing::warn!(%error, "the restart record cannot be locked, so this voter keeps none"))
        .is_ok()
}

/// The record of one voter. Its methods block.
#[derive(Clone)]
pub(super) struct RestartRecord {
    disk: Arc<dyn Disk>,
    path: String,
}

impl RestartRecord {
    /// Returns `None` unless [`lock_records`] has succeeded.
    pub fn new(context: &Context, voter_id: VoterId) -> Option<Self> {
        let disk =
            context.config.volatile_disk.clone().filter(|_| context.voter.has_record_lock.get() == Some(&true))?;
        Some(Self { disk, path: format!("voter-{voter_id}") })
    }

    /// Returns the recorded lineage if a log at `position` holds all that it acknowledged.
    pub fn find_lineage(&self, position: LogPosition) -> Option<Lineage> {
        let (lineage, recorded): (Lineage, LogPosition) = frame::decode(&self.disk.read(&self.path).ok()?).ok()?;
        (position.vote >= recorded.vote && position.last_log_id >= recorded.last_log_id).then_some(lineage)
    }

    /// Fails only if an outdated record remains.
    pub fn write(&self, lineage: Lineage, position: LogPosition) -> io::Result<()> {
        self.disk.write_atomic(&self.path, &frame::encode(&(lineage, position))).or_else(|_| self.remove())
    }

    pub fn remove(&self) -> io::Result<()> {
        self.disk.remove_file(&self.path)
    }
}
