//! The time up to which each snapshot of a dataset has events.
//!
//! A commit carries its *latest timestamp*: the greatest among its events that is not later than the commit itself.
//! Commits of formats 1 and 2 carry none, so a query finds theirs in the stored events.

use serde::{Deserialize, Serialize};
use userseq_model::{MICROS_PER_SECOND, Timestamp};

use super::{CatalogState, DatasetId, Proposal, PublishedSnapshot, Sequence, remove_through};
use crate::Rejection;

/// How far a node's clock may be ahead of the newest watermark. It outlasts an election and a lagging copy of the state.
const MAX_CLOCK_LEAD: i64 = 60 * MICROS_PER_SECOND;

/// The point after which every commit carries its latest timestamp.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) struct Upgrade {
    last_sequence: Sequence,
    wall_time: Timestamp,
}

/// What the catalog knows of the latest timestamp in one snapshot of a dataset.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Completeness {
    /// The greatest that a commit recorded.
    pub latest_timestamp: Option<Timestamp>,
    /// If present, stored events up to this time may be later than `latest_timestamp`, and count too.
    pub unrecorded_until: Option<Timestamp>,
}

impl CatalogState {
    /// Returns the completeness of the readable `snapshot` of a dataset.
    pub fn get_completeness(&self, dataset_id: DatasetId, snapshot: PublishedSnapshot) -> Completeness {
        let records = self.dataset_records.get(&dataset_id);
        let entry = records.and_then(|records| records.latest_timestamps.range(..snapshot.sequence).next_back());
        let latest_timestamp = entry.map(|(_, timestamp)| *timestamp);
        let upgrade =
            self.upgrade.unwrap_or(Upgrade { last_sequence: snapshot.sequence, wall_time: snapshot.watermark });
        let has_older_commits =
            self.get_dataset_by_id(dataset_id).is_ok_and(|dataset| dataset.created_sequence < upgrade.last_sequence);
        let unrecorded_until =
            Some(upgrade.wall_time).filter(|time| has_older_commits && Some(*time) > latest_timestamp);
        Completeness { latest_timestamp, unrecorded_until }
    }

    /// Returns the time after which an event is in the future: a node's `wall_time`, unless the voters' clocks refute it.
    pub fn correct_wall_time(&self, wall_time: Timestamp) -> Timestamp {
        match self.get_newest_watermark() {
            0 => wall_time,
            watermark => wall_time.clamp(watermark, watermark + MAX_CLOCK_LEAD),
        }
    }

    /// Returns whether [`RecordUpgrade`] has yet to be applied to a state that has commits.
    pub(crate) fn is_upgrade_unrecorded(&self) -> bool {
        self.upgrade.is_none() && self.last_sequence > Sequence::ZERO
    }

    /// Records the latest timestamp of the commit that is about to get the next sequence.
    pub(super) fn record_latest_timestamp(&mut self, dataset_id: DatasetId, timestamp: Option<Timestamp>) {
        let Some(timestamp) = timestamp else { return };
        if self.last_sequence == Sequence::ZERO {
            self.upgrade = Some(Upgrade { last_sequence: Sequence::ZERO, wall_time: timestamp });
        }
        let snapshot_floor = self.get_snapshot_floor();
        let history = &mut self.dataset_records[&dataset_id].latest_timestamps;
        if history.get_max().is_none_or(|(_, latest)| *latest < timestamp) {
            history.insert(self.closed_sequence, timestamp);
        }
        // The oldest readable snapshot needs only the last entry before it.
        let last_obsolete_entry = history.range(..snapshot_floor).nth_back(1);
        if let Some(sequence) = last_obsolete_entry.map(|(sequence, _)| *sequence) {
            remove_through(history, sequence);
        }
    }
}

/// Bounds the commit times of the commits that carry no latest timestamp. Only the first one has an effect.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct RecordUpgrade {
    pub(crate) wall_time: Timestamp,
}

impl Proposal for RecordUpgrade {
    type Reply = ();

    fn apply(&self, state: &mut CatalogState) -> Result<(), Rejection> {
        let upgrade = Upgrade { last_sequence: state.last_sequence, wall_time: self.wall_time };
        state.upgrade.get_or_insert(upgrade);
        Ok(())
    }
}
