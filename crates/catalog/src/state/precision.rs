//! How each dataset compares the decimals of events without an id.
//!
//! Invariant: all replicas give the rows of a commit the same identities. The precision of a dataset that has had a write
//! changes only from provisional to final. The final one rounds wherever the earlier commits depend on that, and no
//! later commit that depends on it is proposed before the change.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use userseq_model::{Error, IdentityPrecision, PrecisionMap, RoundedRanges};

use super::{CatalogState, DatasetId, LoadStatus, Proposal, Sequence};
use crate::Rejection;

impl CatalogState {
    /// Returns the precision of a dataset. It is exact unless a release before 0.4.0 created the dataset or its backup.
    pub fn get_identity_precision(&self, dataset_id: DatasetId) -> PrecisionMap {
        match self.rounded_ranges.get(&dataset_id) {
            Some(ranges) if ranges.is_empty() => IdentityPrecision::Exact.into(),
            Some(ranges) => PrecisionMap::Partial(ranges.clone()),
            None if self.exact_datasets.contains_key(&dataset_id) => IdentityPrecision::Exact.into(),
            None => IdentityPrecision::Rounded.into(),
        }
    }

    /// Returns the precision with which a replica applies the commit `sequence`, however far it lags. The final ranges may
    /// omit rows that were purged before the scan.
    pub fn get_commit_precision(&self, dataset_id: DatasetId, sequence: Sequence) -> PrecisionMap {
        match self.last_provisional_sequences.get(&dataset_id) {
            Some(last_sequence) if sequence <= *last_sequence => IdentityPrecision::Rounded.into(),
            _ => self.get_identity_precision(dataset_id),
        }
    }

    /// Returns whether a dataset is provisional, and has no [`RangeScan`] yet.
    fn needs_range_scan(&self, dataset_id: DatasetId) -> bool {
        self.get_identity_precision(dataset_id).is_provisional() && !self.range_scans.contains_key(&dataset_id)
    }

    /// Returns whether a provisional dataset has an open or sealed load of a release before 0.4.0. Later loads begin only
    /// after [`BeginRangeScan`].
    pub fn has_legacy_load(&self, dataset_id: DatasetId) -> bool {
        self.needs_range_scan(dataset_id)
            && self
                .loads
                .values()
                .any(|load| load.dataset_id == dataset_id && !matches!(load.status, LoadStatus::Committed(_)))
    }

    /// Returns whether [`BeginRangeScan`] would have an effect.
    pub fn can_begin_range_scan(&self, dataset_id: DatasetId) -> bool {
        self.needs_range_scan(dataset_id) && !self.has_legacy_load(dataset_id)
    }

    /// Returns whether a dataset may still take or lose the ranges of a backup or an export: it has had neither a commit
    /// of events nor [`FreezePrecision`].
    fn is_precision_mutable(&self, dataset_id: DatasetId) -> bool {
        self.exact_datasets.get(&dataset_id) == Some(&false)
            && !self.last_provisional_sequences.contains_key(&dataset_id)
    }

    /// Removes the rounded ranges of a dataset that has no load and a mutable precision.
    pub(super) fn remove_unused_ranges(&mut self, dataset_id: DatasetId) {
        if self.is_precision_mutable(dataset_id) && self.loads.values().all(|load| load.dataset_id != dataset_id) {
            self.rounded_ranges.remove(&dataset_id);
        }
    }

    /// Records that a dataset has a commit of events.
    pub(super) fn freeze_identity_precision(&mut self, dataset_id: DatasetId) {
        if self.exact_datasets.get(&dataset_id) == Some(&false) {
            self.exact_datasets.insert(dataset_id, true);
        }
    }
}

/// An unfinished scan for the [`RoundedRanges`] of a dataset.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct RangeScan {
    /// No later commit has rows of a release before 0.4.0. Stores retain this snapshot like that of a pin.
    pub last_sequence: Sequence,
    /// By [`CatalogState::clock`].
    pub started_at: Duration,
}

/// Records a [`RangeScan`] for a provisional dataset. It precedes the dataset's first write of release 0.4.0.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct BeginRangeScan {
    /// The dataset.
    pub dataset_id: DatasetId,
}

impl Proposal for BeginRangeScan {
    type Reply = ();

    fn apply(&self, state: &mut CatalogState) -> Result<(), Rejection> {
        state.get_dataset_by_id(self.dataset_id)?;
        if state.can_begin_range_scan(self.dataset_id) {
            let scan = RangeScan { last_sequence: state.create_snapshot_boundary(), started_at: state.clock };
            state.range_scans.insert(self.dataset_id, scan);
        }
        Ok(())
    }
}

/// Gives a dataset [`IdentityPrecision::Rounded`] within `ranges`.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct RoundIdentities {
    /// The dataset.
    pub dataset_id: DatasetId,
    /// The events that an earlier release has written.
    pub ranges: Arc<RoundedRanges>,
    /// Whether `ranges` cover the dataset's own events, and so replace a provisional precision and no other. Otherwise
    /// they are those of a backup, and the dataset must have them already or be unused.
    pub is_scanned: bool,
}

impl Proposal for RoundIdentities {
    type Reply = ();

    fn apply(&self, state: &mut CatalogState) -> Result<(), Rejection> {
        let name = &state.get_dataset_by_id(self.dataset_id)?.name;
        // Replicas number the rows of a load only once it is sealed.
        let has_load =
            state.loads.values().any(|load| load.dataset_id == self.dataset_id && load.status != LoadStatus::Open);
        let old_ranges = state.rounded_ranges.get(&self.dataset_id).cloned().unwrap_or_default();
        match (state.get_identity_precision(self.dataset_id).is_provisional(), self.is_scanned) {
            (true, true) => _ = state.last_provisional_sequences.insert(self.dataset_id, state.last_sequence),
            (false, _) if self.is_scanned || old_ranges.covers(&self.ranges) => return Ok(()),
            _ if state.is_precision_mutable(self.dataset_id) && !has_load => {}
            _ => {
                return Err(Error::invalid_request(format!(
                    "dataset {name:?} has had a write that compares decimals to 12 places, so it cannot take a backup \
                     that compares them to 6; drop the dataset, or restore into a new one"
                ))
                .into());
            }
        }
        if state.range_scans.remove(&self.dataset_id).is_some() {
            state.touch_open_loads(self.dataset_id);
        }
        state.rounded_ranges.insert(self.dataset_id, self.ranges.clone());
        Ok(())
    }
}

/// Makes the precision of a dataset permanent before its first commit, for a client that numbers rows by it.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct FreezePrecision {
    /// The dataset.
    pub dataset_id: DatasetId,
}

impl Proposal for FreezePrecision {
    type Reply = ();

    fn apply(&self, state: &mut CatalogState) -> Result<(), Rejection> {
        state.get_dataset_by_id(self.dataset_id)?;
        if state.is_precision_mutable(self.dataset_id) {
            state.last_provisional_sequences.insert(self.dataset_id, Sequence::ZERO);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::super::{
        AbortLoad, BeginLoad, DropDataset, ExpireLoads, ExtendDataset, IdempotencyKey, PutDataset, SealLoad,
    };
    use super::*;

    fn create_definition(name: &str) -> PutDataset {
        PutDataset { name: name.into(), properties: Vec::new(), event_order: None }
    }

    fn extend_dataset(state: &mut CatalogState, name: &str) -> DatasetId {
        let command = ExtendDataset::from(create_definition(name));
        state.apply(&command).unwrap().id
    }

    fn create_ranges(last_timestamp: i64) -> Arc<RoundedRanges> {
        let mut ranges = RoundedRanges::default();
        ranges.add_range(1, (0, last_timestamp));
        ranges.into()
    }

    #[test]
    fn only_the_first_scan_sets_the_ranges() {
        let mut state = CatalogState::default();
        let dataset_id = state.apply(&create_definition("old")).unwrap().id;
        for last_timestamp in [5, 9] {
            state
                .apply(&RoundIdentities { dataset_id, ranges: create_ranges(last_timestamp), is_scanned: true })
                .unwrap();
            assert_eq!(state.get_identity_precision(dataset_id), PrecisionMap::Partial(create_ranges(5)));
        }
    }

    #[test]
    fn a_scan_keeps_the_first_sequence_without_an_uncommitted_load() {
        let mut state = CatalogState::default();
        let dataset_id = state.apply(&create_definition("old")).unwrap().id;
        let begin_scan = |state: &mut CatalogState| {
            state.apply(&BeginRangeScan { dataset_id }).unwrap();
            // A drop is a commit, so it advances the last sequence.
            let other_id = extend_dataset(state, "other");
            let key = IdempotencyKey::new(other_id, "drop");
            state.apply(&DropDataset { name: "other".into(), dataset_id: Some(other_id), key }).unwrap();
            state.range_scans.get(&dataset_id).map(|scan| scan.last_sequence)
        };
        let load_id = state.apply(&BeginLoad { dataset_id, key: IdempotencyKey::new(dataset_id, "load") }).unwrap().id;
        assert_eq!(begin_scan(&mut state), None);
        state.apply(&AbortLoad { load_id }).unwrap();
        // Commit 1 is in an open epoch, so the scan's snapshot is the gap that follows it.
        assert_eq!([begin_scan(&mut state), begin_scan(&mut state)], [Some(Sequence(2)); 2]);
        state.apply(&RoundIdentities { dataset_id, ranges: create_ranges(5), is_scanned: true }).unwrap();
        assert_eq!(begin_scan(&mut state), None);
    }

    #[test]
    fn the_idle_time_of_a_load_starts_at_the_end_of_the_scan() {
        let (mut state, timeout) = (CatalogState::default(), Duration::from_secs(3600));
        let dataset_id = state.apply(&create_definition("old")).unwrap().id;
        state.apply(&BeginRangeScan { dataset_id }).unwrap();
        state.apply(&BeginLoad { dataset_id, key: IdempotencyKey::new(dataset_id, "load") }).unwrap();
        let count_loads_after = |state: &mut CatalogState, duration| {
            state.clock += duration;
            state.apply(&ExpireLoads { timeout }).unwrap();
            state.loads.len()
        };
        assert_eq!(count_loads_after(&mut state, timeout * 2), 1);
        state.apply(&RoundIdentities { dataset_id, ranges: create_ranges(5), is_scanned: true }).unwrap();
        assert_eq!([(); 2].map(|()| count_loads_after(&mut state, timeout)), [1, 0]);
    }

    #[test]
    fn only_a_load_that_precedes_the_scan_is_of_an_earlier_release() {
        let mut state = CatalogState::default();
        let ids = ["scanned", "unscanned"].map(|name| state.apply(&create_definition(name)).unwrap().id);
        state.apply(&BeginRangeScan { dataset_id: ids[0] }).unwrap();
        for dataset_id in ids {
            state.apply(&BeginLoad { dataset_id, key: IdempotencyKey::new(dataset_id, "load") }).unwrap();
        }
        assert_eq!(ids.map(|dataset_id| state.has_legacy_load(dataset_id)), [false, true]);
    }

    #[test]
    fn a_dataset_that_a_scan_makes_exact_still_has_keys_of_an_earlier_release() {
        let mut state = CatalogState::default();
        let dataset_id = state.apply(&create_definition("old")).unwrap().id;
        for ranges in [Arc::default(), create_ranges(5)] {
            state.apply(&RoundIdentities { dataset_id, ranges, is_scanned: true }).unwrap();
            assert_eq!(state.get_identity_precision(dataset_id), IdentityPrecision::Exact.into());
        }
        let key = IdempotencyKey::new(dataset_id, "drop");
        state.apply(&DropDataset { name: "old".into(), dataset_id: Some(dataset_id), key }).unwrap();
        assert_eq!(state.list_predecessor_ids("old"), [dataset_id]);
    }

    #[test]
    fn commits_before_the_final_precision_keep_the_provisional_one() {
        let mut state = CatalogState::default();
        let dataset_id = state.apply(&create_definition("old")).unwrap().id;
        let earlier_sequence = state.allocate_sequence();
        state.apply(&RoundIdentities { dataset_id, ranges: Arc::default(), is_scanned: true }).unwrap();
        let later_sequence = state.allocate_sequence();
        assert!(state.get_commit_precision(dataset_id, earlier_sequence).is_provisional());
        assert_eq!(state.get_commit_precision(dataset_id, later_sequence), IdentityPrecision::Exact.into());
    }

    #[test]
    fn the_abort_of_the_last_load_removes_the_ranges_of_a_dataset_without_a_commit() {
        let mut state = CatalogState::default();
        for (name, has_commit) in [("unused", false), ("written", true)] {
            let dataset_id = extend_dataset(&mut state, name);
            state.apply(&create_definition(name)).unwrap();
            let load_ids = ["first", "second"].map(|key| {
                state.apply(&BeginLoad { dataset_id, key: IdempotencyKey::new(dataset_id, key) }).unwrap().id
            });
            state.apply(&RoundIdentities { dataset_id, ranges: create_ranges(5), is_scanned: false }).unwrap();
            if has_commit {
                state.freeze_identity_precision(dataset_id);
            }
            let has_ranges = load_ids.map(|load_id| {
                state.apply(&AbortLoad { load_id }).unwrap();
                state.get_identity_precision(dataset_id) != IdentityPrecision::Exact.into()
            });
            assert_eq!(has_ranges, [true, has_commit]);
        }
    }

    #[test]
    fn only_new_datasets_are_exact() {
        let mut state = CatalogState::default();
        state.apply(&create_definition("old")).unwrap();
        let ids = ["old", "new"].map(|name| extend_dataset(&mut state, name));
        assert_eq!(
            ids.map(|id| state.get_identity_precision(id)),
            [IdentityPrecision::Rounded.into(), IdentityPrecision::Exact.into()]
        );
    }

    #[test]
    fn the_precision_changes_only_before_the_first_write() {
        let mut state = CatalogState::default();
        let ids = ["unused", "written", "loading"].map(|name| extend_dataset(&mut state, name));
        state.freeze_identity_precision(ids[1]);
        let load = state.apply(&BeginLoad { dataset_id: ids[2], key: IdempotencyKey::new(ids[2], "load") }).unwrap();
        state.apply(&SealLoad { load_id: load.id }).unwrap();
        for _ in 0..2 {
            assert_eq!(
                ids.map(|dataset_id| state
                    .apply(&RoundIdentities { dataset_id, ranges: create_ranges(5), is_scanned: false })
                    .is_ok()),
                [true, false, false]
            );
        }
        extend_dataset(&mut state, "unused");
        assert_eq!(state.get_identity_precision(ids[0]), PrecisionMap::Partial(create_ranges(5)));
    }
}
