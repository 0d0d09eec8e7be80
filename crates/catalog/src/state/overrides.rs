//! The histories of a cluster. A quorum override may lose commits and issue their sequences again.
//!
//! Invariant: two stores of one range with the same [`HistoryId`] have the same events at the same sequence.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use userseq_model::{Error, ErrorCode, HashRange, Timestamp};

use super::{CatalogState, CloseEpoch, DatasetId, Proposal, Sequence, SkipLostHistory};
use crate::Rejection;

/// A quorum override.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct QuorumOverride {
    /// Random, since a later override may lose this one.
    pub id: u64,
    /// The snapshot that was published. The commits up to it belong to the lost history too.
    pub published_sequence: Sequence,
    /// The first commit after the surviving log.
    pub sequence: Sequence,
    /// A report of an older placement describes stores of the lost history.
    pub placement_version: u64,
}

/// Identifies the history whose commits a store applies.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct HistoryId {
    /// The id of the last override, or 0.
    pub override_id: u64,
    /// The commit that recorded the range's last [`super::LostInterval`], or 0.
    pub loss_sequence: Sequence,
}

impl CatalogState {
    /// Returns the history that the stores of `range` of a dataset must have.
    pub fn get_history_id(&self, dataset_id: DatasetId, range: HashRange) -> HistoryId {
        HistoryId {
            override_id: self.get_override_id(),
            loss_sequence: self.find_lost_interval(dataset_id, range).map_or(Sequence::ZERO, |(sequence, _)| sequence),
        }
    }

    /// Returns the id of the newest override, or 0. A sequence names the same commit only under the same id.
    pub fn get_override_id(&self) -> u64 {
        self.overrides.last().map_or(0, |last| last.id)
    }

    /// Fails unless [`Self::get_override_id`] is `override_id`, that of the node which chose a snapshot.
    pub fn check_override_id(&self, override_id: u64) -> Result<(), Error> {
        if override_id != self.get_override_id() {
            let message = "the quorum was overridden, and one of the nodes has not received the new state yet";
            return Err(Error::new(ErrorCode::PartitionUnavailable, message));
        }
        Ok(())
    }

    /// Returns the newest override.
    pub fn get_last_override(&self) -> Option<QuorumOverride> {
        self.overrides.last().copied()
    }

    /// Returns the override that followed `override_id`, or the first for 0. Returns `None` if `override_id` was lost.
    pub fn find_next_override(&self, override_id: u64) -> Option<QuorumOverride> {
        let previous_ids = std::iter::once(0).chain(self.overrides.iter().map(|previous| previous.id));
        previous_ids.zip(self.overrides.iter()).find(|(id, _)| *id == override_id).map(|(_, next)| *next)
    }

    /// Returns the hash of the epoch that ends at `sequence`, if there is one at or above the log floor.
    pub fn find_epoch_hash(&self, sequence: Sequence) -> Option<u64> {
        let next_epoch = self.iter_epochs(sequence).next();
        let (end, hash) = next_epoch
            .map_or((self.closed_sequence, self.closed_hash), |epoch| (epoch.previous_sequence, epoch.previous_hash));
        (end == sequence).then_some(hash)
    }
}

/// The first command after a quorum override: a [`SkipLostHistory`] that also begins a new history for all stores.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct RecordOverride {
    /// See [`QuorumOverride::id`].
    pub id: u64,
}

impl Proposal for RecordOverride {
    type Reply = ();

    fn apply(&self, state: &mut CatalogState) -> Result<(), Rejection> {
        SkipLostHistory.apply(state)?;
        // The lost history may have closed the same epoch, whose hash then shows that a store has the surviving commits.
        CloseEpoch { watermark: Timestamp::MIN, elapsed: Duration::ZERO, snapshot_retention: Duration::MAX }
            .apply(state)?;
        // The log floor passes this commit only once every partition has enough stores of the new history.
        let sequence = state.commit_gap();
        let (published_sequence, placement_version) = (state.published.sequence, state.placement.version);
        let record = QuorumOverride { id: self.id, published_sequence, sequence, placement_version };
        Arc::make_mut(&mut state.overrides).push(record);
        Ok(())
    }
}
