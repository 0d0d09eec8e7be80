//! The [`IdentityDeclaration`](userseq_model::IdentityDeclaration) of each dataset.
//!
//! Invariants:
//! - A key is declared once, and applies to the commits after [`Dataset::key_sequence`]. No store applies commits from
//!   both sides of that sequence, or of a [`RuleChange`], together.
//! - A load commits with the key that it was prepared with: while it is sealed, only its own key can be declared.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use userseq_model::{Coverage, DeclaredKey, Error, ErrorCode, IdScheme, IdentityRules, Timestamp};

use super::{CatalogState, Dataset, DatasetId, Load, LoadId, LoadStatus, OverlapCheck, Proposal, Sequence};
use crate::Rejection;

/// The fields of [`IdentityRules`] for the commits after `sequence`.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct RuleChange {
    sequence: Sequence,
    append: bool,
    loaded_until: Option<Timestamp>,
}

impl Dataset {
    /// Returns the [`IdentityRules::loaded_until`] of the next commit.
    pub(super) fn get_loaded_until(&self) -> Option<Timestamp> {
        self.rule_changes.last()?.loaded_until
    }

    /// Fails unless the dataset has `key`, or can get it.
    pub(super) fn check_key(&self, key: &DeclaredKey) -> Result<(), Error> {
        let (names, new_names) = (self.identity.key.get_names(), key.get_names());
        if !names.is_empty() && names != new_names {
            let message = format!("dataset {:?} has the key {names:?}, which cannot become {new_names:?}", self.name);
            return Err(Error::invalid_request(message));
        }
        let check_name = |name: &String| self.schema.require_property(name).map(drop);
        new_names.iter().try_for_each(check_name).map_err(|error| error.with_context("key"))
    }
}

impl CatalogState {
    /// Returns the rules that identify the rows of the commit `sequence` of `dataset`.
    pub fn get_identity_rules(&self, dataset: &Dataset, sequence: Sequence) -> IdentityRules {
        let change = dataset.rule_changes.iter().rfind(|change| change.sequence < sequence);
        let RuleChange { append, loaded_until, .. } = change.copied().unwrap_or_default();
        let key = if sequence > dataset.key_sequence { dataset.identity.key.clone() } else { DeclaredKey::default() };
        let (is_format_5, legacy_precision) =
            (self.is_format_5(sequence), self.get_commit_precision(dataset.id, sequence));
        IdentityRules { key, append, loaded_until, is_format_5, legacy_precision }
    }

    /// Makes the later commits of a dataset follow its `append`, and a [`IdentityRules::loaded_until`] of at least `time`.
    pub(super) fn update_identity_rules(
        &mut self,
        dataset_id: DatasetId,
        time: Option<Timestamp>,
    ) -> Result<(), Error> {
        let mut dataset = self.get_dataset_by_id(dataset_id)?.clone();
        let current = dataset.rule_changes.last().copied().unwrap_or_default();
        let change =
            RuleChange { append: dataset.identity.append, loaded_until: current.loaded_until.max(time), ..current };
        if change != current {
            let sequence =
                if self.may_have_commits(&dataset) { self.create_snapshot_boundary() } else { self.last_sequence };
            let changes = &mut Arc::make_mut(&mut dataset).rule_changes;
            changes.drain(..changes.partition_point(|change| change.sequence <= self.log_floor).saturating_sub(1));
            changes.push(RuleChange { sequence, ..change });
            self.datasets.insert(dataset.name.clone(), dataset);
        }
        Ok(())
    }

    /// Gives a dataset the `scheme` of a backup, unless that would change the ids of rows that it has.
    pub(super) fn restore_id_scheme(&mut self, dataset_id: DatasetId, scheme: IdScheme) -> Result<(), Error> {
        let (mut dataset, history) = (self.get_dataset_by_id(dataset_id)?.clone(), self.get_write_history(dataset_id));
        if !history.loaded.has_generated_ids() && !history.live.has_generated_ids() {
            Arc::make_mut(&mut dataset).id_scheme = scheme;
            self.datasets.insert(dataset.name.clone(), dataset);
        }
        Ok(())
    }

    /// Makes the commit of a load declare `key` and `append`, each unless it is `None`. Only an open load can get a key.
    pub(super) fn add_load_declarations(
        &mut self,
        load_id: LoadId,
        key: Option<&DeclaredKey>,
        append: Option<bool>,
    ) -> Result<(), Error> {
        let dataset = self.get_load_dataset(self.get_load(load_id)?)?;
        let load = self.get_load_mut(load_id)?;
        if let Some(key) = key.filter(|key| **key != dataset.identity.key) {
            dataset.check_key(key)?;
            if load.status != LoadStatus::Open {
                return Err(Error::invalid_request(format!("load {load_id} cannot get a key: its commit has begun")));
            }
            load.declared_key = Some(key.clone());
        }
        load.append = append.or(load.append);
        Ok(())
    }

    /// Makes the declarations of a load that is about to commit.
    pub(super) fn commit_load_declarations(&mut self, load_id: LoadId, check: &OverlapCheck) -> Result<(), Rejection> {
        let Load { dataset_id, declared_key: key, append, .. } = &**self.get_load(load_id)?;
        let (dataset_id, key, append) = (*dataset_id, key.clone(), *append);
        if let Some(key) = key {
            let keyless_rows = check.probe.as_ref().map(|probe| probe.keyless_rows.clone());
            DeclareKey { dataset_id, key, checked_sequence: check.key_checked_sequence, keyless_rows }.apply(self)?;
        }
        append.map(|append| DeclareAppend { dataset_id, append }.apply(self)).transpose()?;
        let load = self.get_load_mut(load_id)?;
        (load.declared_key, load.append) = (None, None);
        Ok(())
    }
}

/// Gives a dataset its key.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct DeclareKey {
    /// The dataset.
    pub dataset_id: DatasetId,
    /// The key.
    pub key: DeclaredKey,
    /// A snapshot in which the key merges no events. The command is stale if a load has committed since.
    pub checked_sequence: Sequence,
    /// The rows of that snapshot whose key is null. `None` only in a Raft log of release 0.5.0.
    #[serde(default)]
    pub keyless_rows: Option<Coverage>,
}

impl Proposal for DeclareKey {
    type Reply = Arc<Dataset>;

    fn apply(&self, state: &mut CatalogState) -> Result<Arc<Dataset>, Rejection> {
        let mut dataset = state.get_dataset_by_id(self.dataset_id)?.clone();
        if dataset.identity.key == self.key {
            return Ok(dataset);
        }
        dataset.check_key(&self.key)?;
        for load in state.loads.values().filter(|load| load.dataset_id == dataset.id) {
            match load.status {
                LoadStatus::Sealed if load.declared_key.as_ref() != Some(&self.key) => {
                    let message = format!(
                        "a key cannot be declared while load {} is committing; wait for it, or abort it and load again",
                        load.id
                    );
                    return Err(Error::new(ErrorCode::Conflict, message).into());
                }
                LoadStatus::Committed(sequence) if sequence > self.checked_sequence => {
                    return Err(Rejection::Stale(format!("load {} has committed since the key was checked", load.id)));
                }
                _ => {}
            }
        }
        match &self.keyless_rows {
            Some(rows) => state.update_histories(dataset.id, |history| history.apply_key(rows)),
            None => state.assume_ids(dataset.id),
        }
        let changed = Arc::make_mut(&mut dataset);
        changed.identity.key = self.key.clone();
        if state.may_have_commits(changed) {
            changed.key_sequence = state.commit_gap();
        }
        state.datasets.insert(dataset.name.clone(), dataset.clone());
        Ok(dataset)
    }
}

impl CatalogState {
    /// Returns `false` only if nothing was ever committed to `dataset`.
    pub fn may_have_commits(&self, dataset: &Dataset) -> bool {
        !dataset.is_provisional && dataset.created_sequence < self.last_sequence
    }
}

/// Declares or withdraws `append`.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct DeclareAppend {
    /// The dataset.
    pub dataset_id: DatasetId,
    /// The new value.
    pub append: bool,
}

impl Proposal for DeclareAppend {
    type Reply = Arc<Dataset>;

    fn apply(&self, state: &mut CatalogState) -> Result<Arc<Dataset>, Rejection> {
        let mut dataset = state.get_dataset_by_id(self.dataset_id)?.clone();
        Arc::make_mut(&mut dataset).identity.append = self.append;
        state.datasets.insert(dataset.name.clone(), dataset);
        state.update_identity_rules(self.dataset_id, None)?;
        Ok(state.get_dataset_by_id(self.dataset_id)?.clone())
    }
}
