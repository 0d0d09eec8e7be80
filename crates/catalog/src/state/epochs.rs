//! Epochs, the published snapshot and the two floors.
//!
//! An epoch ends at a commit and is named by that commit's sequence. Closing an epoch with no new commit only raises
//! the watermark of the previous one, so replicas have nothing to do in an idle cluster.

use std::ops::Bound;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use userseq_model::{DeletionFilter, Timestamp};
use userseq_runtime::frame;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{CatalogState, Commit, LogRecord, Proposal, Sequence, remove_through, remove_where};
use crate::Rejection;

/// The commits between two consecutive snapshots.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Epoch {
    /// The sequence of the previous epoch, or 0.
    pub previous_sequence: Sequence,
    /// The hash of the previous epoch, or 0.
    pub previous_hash: u64,
    /// The sequence of its last commit.
    pub sequence: Sequence,
    /// Covers its commits and `previous_hash`. A replica whose hash differs has applied another history.
    pub hash: u64,
    /// Every commit acknowledged before this time has a sequence of at most `sequence`.
    pub watermark: Timestamp,
}

/// A snapshot that a majority of every partition's replicas has applied. Newer ones are greater.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PublishedSnapshot {
    /// The sequence of its epoch.
    pub sequence: Sequence,
    /// Every commit acknowledged before this time is in the snapshot.
    pub watermark: Timestamp,
}

/// A formerly published snapshot that is still readable.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct RetiredSnapshot {
    /// Its last watermark.
    pub watermark: Timestamp,
    retired_at: Duration,
}

impl CatalogState {
    /// Returns the epochs above `after`, in order. The list is complete only if `after >= log_floor`.
    pub fn iter_epochs(&self, after: Sequence) -> impl Iterator<Item = &Epoch> {
        self.epochs.range((Bound::Excluded(after), Bound::Unbounded)).map(|(_, epoch)| epoch)
    }

    /// Returns the last time that a majority of the voters' clocks had reached, or 0 before the first epoch is closed.
    pub(crate) fn get_newest_watermark(&self) -> Timestamp {
        self.published.watermark.max(self.epochs.get(&self.closed_sequence).map_or(0, |epoch| epoch.watermark))
    }

    /// Returns the oldest readable snapshot. Replicas may release the older ones.
    pub fn get_snapshot_floor(&self) -> Sequence {
        self.retired_snapshots.get_min().map_or(self.published.sequence, |(sequence, _)| *sequence)
    }

    /// Returns the snapshot `sequence`, if it was published and is still readable.
    pub fn find_snapshot(&self, sequence: Sequence) -> Option<PublishedSnapshot> {
        let retired = self.retired_snapshots.get(&sequence);
        let retired = retired.map(|snapshot| PublishedSnapshot { sequence, watermark: snapshot.watermark });
        retired.or((sequence == self.published.sequence).then_some(self.published))
    }

    /// Returns the newest epoch above the log floor whose sequence is at most `sequence`.
    pub(crate) fn find_epoch_at_most(&self, sequence: Sequence) -> Option<Epoch> {
        self.epochs.get_prev(&sequence).map(|(_, epoch)| *epoch)
    }

    fn hash_open_commits(&self) -> u64 {
        let commits = self.iter_commits(self.closed_sequence, self.last_sequence);
        commits.fold(self.closed_hash, |hash, (sequence, commit)| {
            xxh3_64_with_seed(&encode_commit(sequence, commit), hash)
        })
    }
}

/// Returns the bytes that the hash of an epoch covers. Stores keep such hashes, so the bytes must be equal in all releases:
/// the fields are listed here, and one that a type gains is not hashed.
fn encode_commit(sequence: Sequence, commit: Commit) -> Vec<u8> {
    match commit {
        Commit::Segment(segment) => {
            let batches = segment.batches.iter().map(|batch| (batch.dataset_id, batch.event_count, batch.sequence));
            frame::encode(&(sequence, segment.id.lease_id, segment.id.number, Vec::from_iter(batches)))
        }
        Commit::Load(load) => {
            let parts =
                load.parts.iter().map(|(number, part)| (number, part.attempt, part.slice_count, part.event_count));
            frame::encode(&(sequence, load.id, load.dataset_id, Vec::from_iter(parts)))
        }
        Commit::Deletion(deletion) => match deletion.filter.as_deref() {
            Some(DeletionFilter::Events(selection)) => {
                const VARIANT_INDEX: u32 = 2;
                let schema = selection.schema();
                let properties = Vec::from_iter(schema.properties.iter().map(|it| (&it.name, it.property_type)));
                let filter =
                    (VARIANT_INDEX, selection.range(), selection.matcher_json(), properties, &schema.event_order);
                frame::encode(&(sequence, deletion.dataset_id, Some(filter)))
            }
            filter => frame::encode(&(sequence, deletion.dataset_id, filter)),
        },
        Commit::Gap(batches) => frame::encode(&(sequence, batches)),
    }
}

/// Closes an epoch, advances the clock and raises the snapshot floor. Never retried, because `elapsed` adds up.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct CloseEpoch {
    /// Read before the command was proposed.
    pub(crate) watermark: Timestamp,
    /// The leader's monotonic time since it proposed the previous epoch.
    pub(crate) elapsed: Duration,
    pub(crate) snapshot_retention: Duration,
}

impl Proposal for CloseEpoch {
    type Reply = ();

    fn apply(&self, state: &mut CatalogState) -> Result<(), Rejection> {
        state.clock += self.elapsed;
        state.drop_unused_tables();
        let watermark = self.watermark.max(state.get_newest_watermark());
        if state.last_sequence > state.closed_sequence {
            let (sequence, hash) = (state.last_sequence, state.hash_open_commits());
            let (previous_sequence, previous_hash) = (state.closed_sequence, state.closed_hash);
            state.epochs.insert(sequence, Epoch { previous_sequence, previous_hash, sequence, hash, watermark });
            (state.closed_sequence, state.closed_hash) = (sequence, hash);
        } else if let Some(epoch) = state.epochs.get_mut(&state.closed_sequence) {
            epoch.watermark = watermark;
        }
        if state.published.sequence == state.last_sequence {
            state.published.watermark = watermark;
        }
        let cutoff = state.clock.saturating_sub(self.snapshot_retention);
        remove_where(&mut state.retired_snapshots, |snapshot| snapshot.retired_at < cutoff);
        state.remove_old_deletions();
        state.remove_old_offsets();
        Ok(())
    }
}

/// Publishes the newest epoch at or below `sequence`.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct PublishSnapshot {
    pub(crate) sequence: Sequence,
}

impl Proposal for PublishSnapshot {
    type Reply = ();

    fn apply(&self, state: &mut CatalogState) -> Result<(), Rejection> {
        let previous = state.published;
        if let Some(epoch) = state.find_epoch_at_most(self.sequence).filter(|epoch| epoch.sequence > previous.sequence)
        {
            let retired = RetiredSnapshot { watermark: previous.watermark, retired_at: state.clock };
            state.retired_snapshots.insert(previous.sequence, retired);
            state.published = PublishedSnapshot { sequence: epoch.sequence, watermark: epoch.watermark };
        }
        Ok(())
    }
}

/// Restarts the retention of the snapshot `sequence` and of all newer ones, if they are still readable.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct RetainSnapshot {
    /// A snapshot that a query has just returned.
    pub sequence: Sequence,
}

impl Proposal for RetainSnapshot {
    type Reply = ();
    const WAITS_FOR_LOCAL_STATE: bool = false;
    const IS_RELAYED: bool = true;

    fn apply(&self, state: &mut CatalogState) -> Result<(), Rejection> {
        for (sequence, snapshot) in state.retired_snapshots.clone().range(self.sequence..) {
            state.retired_snapshots.insert(*sequence, RetiredSnapshot { retired_at: state.clock, ..*snapshot });
        }
        Ok(())
    }
}

/// Raises the log floor to the newest published epoch at or below `sequence`, and forgets the commits up to it.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct AdvanceLogFloor {
    pub(crate) sequence: Sequence,
    pub(crate) placement_version: u64,
    /// Stands for the boot ids of the nodes whose reports justified `sequence`.
    pub(crate) member_version: u64,
}

impl Proposal for AdvanceLogFloor {
    type Reply = ();

    fn apply(&self, state: &mut CatalogState) -> Result<(), Rejection> {
        state.check_placement_version(self.placement_version)?;
        state.check_member_version(self.member_version)?;
        let Some(epoch) = state.find_epoch_at_most(self.sequence.min(state.published.sequence)) else { return Ok(()) };
        state.log_floor = epoch.sequence;
        remove_through(&mut state.epochs, epoch.sequence);
        for record in remove_through(&mut state.log, epoch.sequence) {
            match record {
                LogRecord::Segment(id) => drop(state.segments.remove(&id)),
                LogRecord::Deletion(sequence) => state.redact_deletion(sequence),
                LogRecord::Load(id) => state.redact_replacement(id),
                LogRecord::Gap(_) => {}
            }
        }
        Ok(())
    }
}
