//! The input column whose values each property has, where its name alone cannot tell `Cost ($)` from `Cost (€)`.
//!
//! Invariant: an entry stays as long as one of the writes that it [covers](SourceColumn::covers_write) can commit, so a
//! node may accept such a write by its local state.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use userseq_model::{Error, Property, is_same_name};

use super::{CatalogState, DatasetId, LoadId, LoadStatus, Proposal, remove_where};
use crate::Rejection;

/// The first column that [`RecordSourceColumns`] has recorded for a property.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct SourceColumn {
    /// The name of the column. It is empty while no column has filled a new property, or only a *plain* one, which has
    /// the name of the property under a header such as `user_id`.
    pub name: String,
    /// Whether no other column can have filled the property before, such as that of a feed that predates an upgrade or a restore.
    pub is_first_writer: bool,
    /// Whether a committed load had a plain column before the entry had a name.
    has_plain_column: bool,
    /// The uncommitted loads that have the column. It is empty once the entry is permanent.
    load_ids: Vec<LoadId>,
}

impl SourceColumn {
    const PLACEHOLDER: Self =
        Self { name: String::new(), is_first_writer: true, has_plain_column: false, load_ids: Vec::new() };

    /// Returns whether the entry outlasts a write, which is the load `load_id` or else live.
    pub fn covers_write(&self, load_id: Option<LoadId>) -> bool {
        self.load_ids.is_empty() || load_id.is_some_and(|load_id| self.load_ids.contains(&load_id))
    }

    /// Returns whether the load `load_id` has the column, and no write has committed it.
    pub fn is_pending_for_load(&self, load_id: LoadId) -> bool {
        self.load_ids.contains(&load_id)
    }
}

impl CatalogState {
    /// Returns the entry of `property`, if that has a column.
    pub fn find_source_column(&self, dataset_id: DatasetId, property: &str) -> Option<&SourceColumn> {
        self.find_source_entry(dataset_id, property).filter(|column| !column.name.is_empty())
    }

    /// Returns whether `property` has no column yet, and the next one will be its [first writer](SourceColumn::is_first_writer).
    pub fn awaits_first_column(&self, dataset_id: DatasetId, property: &str) -> bool {
        self.find_source_entry(dataset_id, property)
            .is_some_and(|column| column.name.is_empty() && column.is_first_writer)
    }

    /// Returns whether `property` has no entry, although columns may have filled it before an upgrade or a restore.
    pub fn may_have_unrecorded_column(&self, dataset_id: DatasetId, property: &str) -> bool {
        self.find_source_entry(dataset_id, property).is_none()
            && !self.is_dataset_unused(dataset_id)
            && self.has_committed_property(dataset_id, property)
    }

    /// Returns whether the first column of `property` was a plain one of a committed load.
    pub fn has_plain_column(&self, dataset_id: DatasetId, property: &str) -> bool {
        self.find_source_entry(dataset_id, property).is_some_and(|column| column.has_plain_column)
    }

    /// Returns whether the first column of `property` is a plain one of the uncommitted load `load_id`.
    pub fn has_pending_plain_column(&self, dataset_id: DatasetId, property: &str, load_id: LoadId) -> bool {
        self.find_source_entry(dataset_id, property)
            .is_some_and(|column| column.name.is_empty() && column.is_pending_for_load(load_id))
    }

    /// Returns whether a plain column of the load `load_id` may be the first column of `property`, and is not recorded.
    pub fn lacks_plain_column(&self, dataset_id: DatasetId, property: &str, load_id: LoadId) -> bool {
        match self.find_source_entry(dataset_id, property) {
            Some(column) => column.name.is_empty() && !column.has_plain_column && !column.load_ids.contains(&load_id),
            None => !self.has_committed_property(dataset_id, property),
        }
    }

    fn find_source_entry(&self, dataset_id: DatasetId, property: &str) -> Option<&SourceColumn> {
        self.source_columns.get(&dataset_id)?.get(property)
    }

    fn has_committed_property(&self, dataset_id: DatasetId, property: &str) -> bool {
        self.get_dataset_by_id(dataset_id).is_ok_and(|dataset| dataset.schema.find_property(property).is_some())
    }

    /// Records that no column has filled the `new_properties` of a dataset, except those that have an entry.
    pub(super) fn track_source_columns(&mut self, dataset_id: DatasetId, new_properties: &[Property]) {
        for Property { name, .. } in new_properties {
            self.source_columns.entry(dataset_id).or_default().entry(name.clone()).or_insert(SourceColumn::PLACEHOLDER);
        }
    }

    /// Returns whether this release has created the dataset, and no commit has added events to it.
    fn is_dataset_unused(&self, dataset_id: DatasetId) -> bool {
        self.exact_datasets.get(&dataset_id) == Some(&false)
    }

    /// Makes the entries of the load `load_id`, which is being committed, permanent.
    pub(super) fn commit_source_columns(&mut self, load_id: LoadId) -> Result<(), Error> {
        let dataset_id = self.get_load(load_id)?.dataset_id;
        let (schema, mut properties) =
            (&self.get_dataset_by_id(dataset_id)?.schema, self.list_load_properties(load_id).to_vec());
        properties.retain(|property| schema.find_property(&property.name).is_none());
        self.track_source_columns(dataset_id, &properties);
        // Such a load may be a backup or an export, whose values had any columns.
        if self.is_dataset_unused(dataset_id)
            && let Some(columns) = self.source_columns.get_mut(&dataset_id)
            && columns.values().all(|column| !column.load_ids.contains(&load_id))
        {
            remove_where(columns, |column| *column == SourceColumn::PLACEHOLDER);
        }
        for (property, column) in self.source_columns.get(&dataset_id).cloned().unwrap_or_default() {
            if column.load_ids.contains(&load_id) {
                self.add_source_alias(dataset_id, &property, &column.name);
                let has_plain_column = column.has_plain_column || column.name.is_empty();
                let column = SourceColumn { has_plain_column, load_ids: Vec::new(), ..column };
                self.source_columns.entry(dataset_id).or_default().insert(property, column);
            }
        }
        Ok(())
    }

    /// Makes each permanent entry an alias. Call it once, on the state of a checkpoint of format 4.
    pub(crate) fn convert_source_columns(&mut self) {
        for (dataset_id, columns) in self.source_columns.clone() {
            for (property, column) in columns {
                if column.load_ids.is_empty() && self.has_committed_property(dataset_id, &property) {
                    self.add_source_alias(dataset_id, &property, &column.name);
                }
            }
        }
    }

    /// Makes `column` an alias of `property`, unless it matches without one.
    fn add_source_alias(&mut self, dataset_id: DatasetId, property: &str, column: &str) {
        let Ok(mut dataset) = self.get_dataset_by_id(dataset_id).cloned() else { return };
        if !column.is_empty() && !is_same_name(column, property) && dataset.schema.parsing.find_alias(column).is_none()
        {
            Arc::make_mut(&mut dataset).schema.parsing.aliases.insert(column.to_owned(), property.to_owned());
            self.datasets.insert(dataset.name.clone(), dataset);
        }
    }

    /// Removes the columns that only discarded loads had.
    pub(super) fn prune_source_columns(&mut self) {
        let is_discarded = |load_id: &LoadId| !self.loads.contains_key(load_id);
        for (dataset_id, columns) in self.source_columns.clone() {
            for (property, column) in columns.iter().filter(|(_, column)| column.load_ids.iter().any(is_discarded)) {
                let mut column = column.clone();
                column.load_ids.retain(|load_id| !is_discarded(load_id));
                let is_tracked = column.is_first_writer && self.has_committed_property(dataset_id, property);
                let columns = self.source_columns.entry(dataset_id).or_default();
                if !column.load_ids.is_empty() {
                    columns.insert(property.clone(), column);
                } else if is_tracked {
                    columns.insert(property.clone(), SourceColumn { name: String::new(), ..column });
                } else {
                    columns.remove(property);
                }
            }
        }
    }
}

/// Records the source column of each property that has none, and makes an entry with exactly that name cover the write.
/// The proposer compares the names, so that the rules for spellings stay out of the Raft log.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct RecordSourceColumns {
    /// The dataset.
    pub dataset_id: DatasetId,
    /// (property, column) names, with an empty one for a plain column of a load.
    /// A property that neither the dataset nor one of its loads has is ignored.
    pub columns: Vec<(String, String)>,
    /// The load that has the columns, unless they are those of a live batch.
    pub load_id: Option<LoadId>,
}

impl Proposal for RecordSourceColumns {
    type Reply = ();

    fn apply(&self, state: &mut CatalogState) -> Result<(), Rejection> {
        let dataset = state.get_dataset_by_id(self.dataset_id)?.clone();
        let load = self.load_id.map(|load_id| state.get_load(load_id)).transpose()?;
        if load.is_some_and(|load| matches!(load.status, LoadStatus::Committed(_))) {
            return Ok(());
        }
        let is_unused = state.is_dataset_unused(dataset.id);
        for (property, name) in &self.columns {
            let is_new_plain_column = |load_id| state.lacks_plain_column(dataset.id, property, load_id);
            // The proposer must still find a plain column of its load, to compare it with `name`.
            let has_plain_column = |load_id| state.has_pending_plain_column(dataset.id, property, load_id);
            if !state.is_property_defined(dataset.id, property)
                || (name != property && self.load_id.is_some_and(has_plain_column))
                || (name.is_empty() && !self.load_id.is_some_and(is_new_plain_column))
            {
                continue;
            }
            let create_column = || SourceColumn {
                name: name.clone(),
                is_first_writer: is_unused || dataset.schema.find_property(property).is_none(),
                has_plain_column: false,
                load_ids: Vec::from_iter(self.load_id),
            };
            let columns = state.source_columns.entry(dataset.id).or_default();
            let column = columns.entry(property.clone()).or_insert_with(create_column);
            if name.is_empty() {
                column.load_ids.extend(self.load_id.filter(|load_id| !column.load_ids.contains(load_id)));
            } else if column.name.is_empty() {
                (column.name, column.load_ids) = (name.clone(), Vec::from_iter(self.load_id));
            } else if column.name == *name && !column.covers_write(self.load_id) {
                match self.load_id {
                    Some(load_id) => column.load_ids.push(load_id),
                    None => column.load_ids.clear(),
                }
            }
            if column.load_ids.is_empty() && column.name == *name && dataset.schema.find_property(property).is_some() {
                state.add_source_alias(dataset.id, property, name);
            }
        }
        Ok(())
    }
}
