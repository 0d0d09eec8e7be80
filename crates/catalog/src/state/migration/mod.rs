//! Opens the catalogs of formats 1 to 5.
//!
//! `files` decodes them, and the other modules replay the commands that no node proposes any more.
//!
//! Invariant: a replay of an old Raft log gives the same state as the conversion of an old checkpoint at its end, since
//! voters have checkpoints at different positions. Any other change waits for [`CatalogState::end_migration`].

mod commands;
mod deletions;
mod files;
mod format_5;
mod layout;
mod precision;
mod source_columns;

use std::sync::Arc;

use imbl::OrdMap;
use serde::{Deserialize, Serialize};
use userseq_model::{Error, RoundedRanges, Schema, check_unreserved_name};

use super::{CatalogState, DatasetId, Sequence};

pub(super) use commands::*;
pub(crate) use files::{decode_checkpoint, decode_identity, decode_log_record};
pub(super) use precision::{BeginRangeScan, FreezePrecision, RoundIdentities};
pub(super) use source_columns::RecordSourceColumns;

/// The part of the state that only the commands of earlier releases write.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub(super) struct LegacyState {
    /// The last id that an earlier release may have issued, once the migration has ended.
    last_id: Option<u64>,
    /// The datasets that were created before that.
    pub datasets: OrdMap<DatasetId, LegacyDataset>,
    /// The last commit that release 0.5.0 may have made, once a later one has started.
    last_format_5_sequence: Option<Sequence>,
}

#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub(super) struct LegacyDataset {
    /// If release 0.4.0 created it, and so with exact identities: whether it has a commit of events.
    has_events: Option<bool>,
    /// An older dataset rounds everywhere until it has ranges, which may be empty.
    rounded_ranges: Option<Arc<RoundedRanges>>,
    range_scan: Option<precision::RangeScan>,
    /// The last sequence when it got `rounded_ranges` from a scan.
    last_provisional_sequence: Option<Sequence>,
    /// By property.
    source_columns: OrdMap<String, source_columns::SourceColumn>,
}

impl LegacyState {
    /// Records a new dataset, unless the migration has ended.
    pub fn add_dataset(&mut self, dataset_id: DatasetId) {
        if self.last_id.is_none() {
            self.datasets.insert(dataset_id, LegacyDataset::default());
        }
    }

    /// Returns the entry of a dataset, unless the migration has ended.
    fn find_dataset_mut(&mut self, dataset_id: DatasetId) -> Option<&mut LegacyDataset> {
        self.last_id.is_none().then(|| self.datasets.get_mut(&dataset_id))?
    }
}

impl CatalogState {
    /// Fails if `name` is reserved and `schema` lacks it, unless the command may be that of a release that reserved fewer names.
    pub(super) fn check_property_name(&self, schema: &Schema, name: &str) -> Result<(), Error> {
        match self.legacy.last_id.is_none() || schema.find_property(name).is_some() {
            true => Ok(()),
            false => check_unreserved_name(name),
        }
    }

    /// Records that no command of an earlier release follows. Only the first call has an effect.
    pub(super) fn end_migration(&mut self) {
        if self.legacy.last_id.is_some() {
            return;
        }
        self.legacy.last_id = Some(self.last_id);
        for dataset_id in Vec::from_iter(self.legacy.datasets.keys().copied()) {
            self.end_range_scan(dataset_id);
            self.convert_source_columns(dataset_id);
            if self.get_dataset_by_id(dataset_id).is_ok_and(|dataset| self.may_have_commits(dataset)) {
                self.record_migrated_rows(dataset_id, self.legacy.datasets[&dataset_id].has_events.is_none());
            }
        }
    }
}
