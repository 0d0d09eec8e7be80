//! How releases up to 0.4.0 compared the decimals of a dataset's events without an id. Replicas replay their commits with it.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use userseq_model::{Error, IdentityPrecision, PrecisionMap, RoundedRanges};

use super::LegacyDataset;
use crate::{CatalogState, DatasetId, Load, LoadStatus, Proposal, Rejection, Sequence};

impl LegacyDataset {
    /// Returns whether it rounds everywhere, because no scan has found its ranges.
    pub(super) fn is_unscanned(&self) -> bool {
        self.rounded_ranges.is_none() && self.has_events.is_none()
    }

    /// Returns whether it may still take or lose the ranges of a backup or an export.
    fn is_precision_mutable(&self) -> bool {
        self.has_events == Some(false) && self.last_provisional_sequence.is_none()
    }
}

impl CatalogState {
    /// Returns the precision with which a replica applies the commit `sequence`, however far it lags.
    pub fn get_commit_precision(&self, dataset_id: DatasetId, sequence: Sequence) -> PrecisionMap {
        match self.legacy.datasets.get(&dataset_id) {
            Some(dataset) if dataset.is_unscanned() || Some(sequence) <= dataset.last_provisional_sequence => {
                IdentityPrecision::Rounded.into()
            }
            Some(LegacyDataset { rounded_ranges: Some(ranges), .. }) if !ranges.is_empty() => {
                PrecisionMap::Partial(ranges.clone())
            }
            _ => IdentityPrecision::Exact.into(),
        }
    }

    pub(in crate::state) fn has_range_scan(&self, dataset_id: DatasetId) -> bool {
        self.legacy.datasets.get(&dataset_id).is_some_and(|dataset| dataset.range_scan.is_some())
    }

    pub(super) fn end_range_scan(&mut self, dataset_id: DatasetId) {
        if self.legacy.datasets[&dataset_id].range_scan.take().is_some() {
            self.touch_open_loads(dataset_id);
        }
    }

    /// Records that a new dataset has exact identities.
    pub(in crate::state) fn record_exact_dataset(&mut self, dataset_id: DatasetId) {
        if let Some(dataset) = self.legacy.find_dataset_mut(dataset_id) {
            dataset.has_events = Some(false);
        }
    }

    /// Records that a dataset has a commit of events.
    pub(in crate::state) fn freeze_identity_precision(&mut self, dataset_id: DatasetId) {
        if let Some(LegacyDataset { has_events: Some(has_events), .. }) = self.legacy.find_dataset_mut(dataset_id) {
            *has_events = true;
        }
    }

    /// Removes the rounded ranges of a dataset that has no load and a mutable precision.
    pub(in crate::state) fn remove_unused_ranges(&mut self, dataset_id: DatasetId) {
        if let Some(dataset) = self.legacy.find_dataset_mut(dataset_id)
            && dataset.is_precision_mutable()
            && self.loads.values().all(|load| load.dataset_id != dataset_id)
        {
            dataset.rounded_ranges = None;
        }
    }

    fn has_load(&self, dataset_id: DatasetId, condition: fn(&Load) -> bool) -> bool {
        self.loads.values().any(|load| load.dataset_id == dataset_id && condition(load))
    }

    pub(super) fn get_legacy_dataset_mut(&mut self, dataset_id: DatasetId) -> Result<&mut LegacyDataset, Rejection> {
        let dataset = self.legacy.find_dataset_mut(dataset_id);
        dataset.ok_or_else(|| Rejection::Stale(format!("dataset id {dataset_id} is not being migrated")))
    }
}

/// An unfinished scan for the [`RoundedRanges`] of a dataset.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct RangeScan {
    last_sequence: Sequence,
    started_at: Duration,
}

/// Records a [`RangeScan`] for an unscanned dataset that has no uncommitted load.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct BeginRangeScan {
    dataset_id: DatasetId,
}

impl Proposal for BeginRangeScan {
    type Reply = ();

    fn apply(&self, state: &mut CatalogState) -> Result<(), Rejection> {
        let has_load = state.has_load(self.dataset_id, |load| !matches!(load.status, LoadStatus::Committed(_)));
        let dataset = state.get_legacy_dataset_mut(self.dataset_id)?;
        if dataset.is_unscanned() && dataset.range_scan.is_none() && !has_load {
            let scan = RangeScan { last_sequence: state.create_snapshot_boundary(), started_at: state.clock };
            state.get_legacy_dataset_mut(self.dataset_id)?.range_scan = Some(scan);
        }
        Ok(())
    }
}

/// Gives a dataset [`IdentityPrecision::Rounded`] within `ranges`.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct RoundIdentities {
    dataset_id: DatasetId,
    ranges: Arc<RoundedRanges>,
    /// Whether `ranges` cover the dataset's own events. Otherwise they are those of a backup.
    is_scanned: bool,
}

impl Proposal for RoundIdentities {
    type Reply = ();

    fn apply(&self, state: &mut CatalogState) -> Result<(), Rejection> {
        let has_load = state.has_load(self.dataset_id, |load| load.status != LoadStatus::Open);
        let (last_sequence, dataset) = (state.last_sequence, state.get_legacy_dataset_mut(self.dataset_id)?);
        let old_ranges = dataset.rounded_ranges.clone().unwrap_or_default();
        match (dataset.is_unscanned(), self.is_scanned) {
            (true, true) => dataset.last_provisional_sequence = Some(last_sequence),
            (false, _) if self.is_scanned || old_ranges.covers(&self.ranges) => return Ok(()),
            _ if dataset.is_precision_mutable() && !has_load => {}
            _ => return Err(Error::invalid_request("the dataset has had a write with another precision").into()),
        }
        dataset.rounded_ranges = Some(self.ranges.clone());
        state.end_range_scan(self.dataset_id);
        Ok(())
    }
}

/// Makes the precision of a dataset permanent before its first commit.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct FreezePrecision {
    dataset_id: DatasetId,
}

impl Proposal for FreezePrecision {
    type Reply = ();

    fn apply(&self, state: &mut CatalogState) -> Result<(), Rejection> {
        let dataset = state.get_legacy_dataset_mut(self.dataset_id)?;
        if dataset.is_precision_mutable() {
            dataset.last_provisional_sequence = Some(Sequence::ZERO);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{BeginLoad, ExpireLoads, ExtendDataset, IdempotencyKey, PutDataset};

    fn create_definition(name: &str) -> PutDataset {
        PutDataset { name: name.into(), properties: Vec::new(), event_order: None }
    }

    #[test]
    fn each_commit_keeps_the_precision_of_its_release() {
        let mut state = CatalogState::default();
        let [unscanned_id, dataset_id] = ["a", "b"].map(|name| state.apply(&create_definition(name)).unwrap().id);
        let exact_id = state.apply(&ExtendDataset::from(create_definition("c"))).unwrap().id;
        let ranges: Arc<RoundedRanges> = serde_json::from_str(r#"{"1": [[0, 5]]}"#).unwrap();
        let sequence = state.commit_gap();
        state.apply(&RoundIdentities { dataset_id, ranges: ranges.clone(), is_scanned: true }).unwrap();
        state.end_migration();
        let new_id = state.apply(&create_definition("d")).unwrap().id;
        assert_eq!(state.get_commit_precision(dataset_id, sequence), IdentityPrecision::Rounded.into());
        assert_eq!(state.get_commit_precision(dataset_id, sequence.next()), PrecisionMap::Partial(ranges));
        assert_eq!(state.get_commit_precision(unscanned_id, Sequence::MAX), IdentityPrecision::Rounded.into());
        for dataset_id in [exact_id, new_id] {
            assert_eq!(state.get_commit_precision(dataset_id, Sequence::MAX), IdentityPrecision::Exact.into());
        }
    }

    #[test]
    fn an_unfinished_scan_keeps_a_load_open_only_until_the_migration_ends() {
        let (mut state, timeout) = (CatalogState::default(), Duration::from_secs(60));
        let dataset_id = state.apply(&create_definition("a")).unwrap().id;
        state.apply(&BeginRangeScan { dataset_id }).unwrap();
        state.apply(&BeginLoad { dataset_id, key: IdempotencyKey::new(dataset_id, "monday") }).unwrap();
        for (elapsed, expected_count) in [(2 * timeout, 1), (timeout, 1), (timeout, 0)] {
            state.clock += elapsed;
            state.apply(&ExpireLoads { timeout }).unwrap();
            assert_eq!(state.loads.len(), expected_count);
            state.end_migration();
        }
    }
}
