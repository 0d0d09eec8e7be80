//! The input column that release 0.4.0 recorded for each property. It rejected a live batch with another one, so a replay
//! needs these records. At the end of the migration they become aliases.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use userseq_model::{Error, Property, is_same_name};

use crate::state::remove_where;
use crate::{CatalogState, DatasetId, LoadId, LoadStatus, Proposal, Rejection};

/// The first column that [`RecordSourceColumns`] has recorded for a property.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct SourceColumn {
    /// It is empty while no column has filled a new property, or only a *plain* one, which has the name of the property.
    name: String,
    /// Whether no other column can have filled the property before.
    is_first_writer: bool,
    /// Whether a committed load had a plain column before the entry had a name.
    has_plain_column: bool,
    /// The uncommitted loads that have the column. It is empty once the entry is permanent.
    load_ids: Vec<LoadId>,
}

const PLACEHOLDER: SourceColumn =
    SourceColumn { name: String::new(), is_first_writer: true, has_plain_column: false, load_ids: Vec::new() };

impl CatalogState {
    fn find_source_column(&self, dataset_id: DatasetId, property: &str) -> Option<&SourceColumn> {
        self.legacy.datasets.get(&dataset_id)?.source_columns.get(property)
    }

    fn has_committed_property(&self, dataset_id: DatasetId, property: &str) -> bool {
        self.get_dataset_by_id(dataset_id).is_ok_and(|dataset| dataset.schema.find_property(property).is_some())
    }

    /// Records that no column has filled the `new_properties` of a dataset, except those that have an entry.
    pub(in crate::state) fn track_source_columns(&mut self, dataset_id: DatasetId, new_properties: &[Property]) {
        let Some(dataset) = self.legacy.find_dataset_mut(dataset_id) else { return };
        for Property { name, .. } in new_properties {
            dataset.source_columns.entry(name.clone()).or_insert(PLACEHOLDER);
        }
    }

    /// Records the (property, column) names of a live batch, and fails if a property has another column.
    pub(in crate::state) fn replay_batch_columns(
        &mut self,
        dataset_id: DatasetId,
        columns: Vec<(String, String)>,
    ) -> Result<(), Rejection> {
        if !columns.is_empty() {
            RecordSourceColumns { dataset_id, columns: columns.clone(), load_id: None }.apply(self)?;
        }
        for (property, name) in columns {
            if self.find_source_column(dataset_id, &property).is_some_and(|it| !it.name.is_empty() && it.name != name) {
                return Err(Rejection::Stale(format!("property {property:?} has another source column")));
            }
        }
        Ok(())
    }

    /// Makes the entries of the load `load_id`, which is being committed, permanent.
    pub(in crate::state) fn commit_source_columns(&mut self, load_id: LoadId) -> Result<(), Error> {
        let dataset_id = self.get_load(load_id)?.dataset_id;
        let mut properties = self.list_load_properties(load_id).to_vec();
        properties.retain(|property| !self.has_committed_property(dataset_id, &property.name));
        self.track_source_columns(dataset_id, &properties);
        let Some(dataset) = self.legacy.find_dataset_mut(dataset_id) else { return Ok(()) };
        let columns = &mut dataset.source_columns;
        // Such a load may be a backup or an export, whose values had any columns.
        if dataset.has_events == Some(false) && columns.values().all(|column| !column.load_ids.contains(&load_id)) {
            remove_where(columns, |column| *column == PLACEHOLDER);
        }
        for (property, column) in columns.clone().into_iter().filter(|(_, it)| it.load_ids.contains(&load_id)) {
            let has_plain_column = column.has_plain_column || column.name.is_empty();
            columns.insert(property, SourceColumn { has_plain_column, load_ids: Vec::new(), ..column });
        }
        Ok(())
    }

    /// Removes the columns that only discarded loads had.
    pub(in crate::state) fn prune_source_columns(&mut self) {
        for (dataset_id, dataset) in self.legacy.datasets.clone() {
            for (property, mut column) in dataset.source_columns.into_iter().filter(|(_, it)| !it.load_ids.is_empty()) {
                column.load_ids.retain(|load_id| self.loads.contains_key(load_id));
                let is_tracked = column.is_first_writer && self.has_committed_property(dataset_id, &property);
                let columns = &mut self.legacy.datasets[&dataset_id].source_columns;
                if !column.load_ids.is_empty() {
                    columns.insert(property, column);
                } else if is_tracked {
                    columns.insert(property, SourceColumn { name: String::new(), ..column });
                } else {
                    columns.remove(&property);
                }
            }
        }
    }

    /// Replaces the entries of a dataset by aliases. That of a property which a load adds belongs to the load.
    pub(super) fn convert_source_columns(&mut self, dataset_id: DatasetId) {
        let columns = std::mem::take(&mut self.legacy.datasets[&dataset_id].source_columns).into_iter();
        let columns =
            columns.filter(|(property, column)| !column.name.is_empty() && !is_same_name(&column.name, property));
        let (permanent_columns, pending_columns): (Vec<_>, Vec<_>) = columns
            .partition(|(property, it)| it.load_ids.is_empty() || self.has_committed_property(dataset_id, property));
        let Ok(mut dataset) = self.get_dataset_by_id(dataset_id).cloned() else { return };
        let schema = &mut Arc::make_mut(&mut dataset).schema;
        for (property, column) in permanent_columns {
            if schema.find_property(&property).is_some() && schema.parsing.find_alias(&column.name).is_none() {
                schema.parsing.aliases.insert(column.name, property);
            }
        }
        self.datasets.insert(dataset.name.clone(), dataset);
        for (property, column) in pending_columns {
            for load_id in column.load_ids {
                // The load must stay able to commit, even if that costs it the alias.
                if let Ok(state) = self.clone().add_load_alias(load_id, &column.name, &property) {
                    *self = state;
                }
            }
        }
    }

    fn add_load_alias(mut self, load_id: LoadId, column: &str, property: &str) -> Result<Self, Error> {
        let types = self.get_load_mut(load_id)?.types.get_or_insert_default();
        types.settings.aliases.insert(column.to_owned(), property.to_owned());
        self.get_load_dataset(self.get_load(load_id)?)?;
        Ok(self)
    }
}

/// Records the source column of each property that has none, and makes an entry with exactly that name outlast the write.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct RecordSourceColumns {
    dataset_id: DatasetId,
    /// (property, column) names, with an empty one for a plain column of a load.
    columns: Vec<(String, String)>,
    /// The load that has the columns, unless they are those of a live batch.
    load_id: Option<LoadId>,
}

impl RecordSourceColumns {
    fn is_ignored(&self, state: &CatalogState, property: &str, name: &str) -> bool {
        let is_committed = state.has_committed_property(self.dataset_id, property);
        let loads = state.loads.values().filter(|load| load.dataset_id == self.dataset_id);
        if !is_committed && !loads.flat_map(|load| state.list_load_properties(load.id)).any(|it| it.name == property) {
            return true;
        }
        match (self.load_id, state.find_source_column(self.dataset_id, property)) {
            (Some(load_id), Some(column)) if column.name.is_empty() => {
                (name != property && column.load_ids.contains(&load_id)) || (name.is_empty() && column.has_plain_column)
            }
            (Some(_), None) => name.is_empty() && is_committed,
            _ => name.is_empty(),
        }
    }
}

impl Proposal for RecordSourceColumns {
    type Reply = ();

    fn apply(&self, state: &mut CatalogState) -> Result<(), Rejection> {
        let &Self { dataset_id, load_id, .. } = self;
        let is_unused = state.get_legacy_dataset_mut(dataset_id)?.has_events == Some(false);
        let load = load_id.map(|load_id| state.get_load(load_id)).transpose()?;
        if load.is_some_and(|load| matches!(load.status, LoadStatus::Committed(_))) {
            return Ok(());
        }
        for (property, name) in &self.columns {
            if self.is_ignored(state, property, name) {
                continue;
            }
            let is_first_writer = is_unused || !state.has_committed_property(dataset_id, property);
            let columns = &mut state.get_legacy_dataset_mut(dataset_id)?.source_columns;
            let column = columns.entry(property.clone()).or_insert(SourceColumn { is_first_writer, ..PLACEHOLDER });
            let new_load_id = load_id.filter(|load_id| !column.load_ids.contains(load_id));
            if name.is_empty() {
                column.load_ids.extend(new_load_id);
            } else if column.name.is_empty() || (column.name == *name && load_id.is_none()) {
                (column.name, column.load_ids) = (name.clone(), Vec::from_iter(load_id));
            } else if column.name == *name && !column.load_ids.is_empty() {
                column.load_ids.extend(new_load_id);
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use userseq_model::PropertyType;

    use super::*;
    use crate::{BeginLoad, CommitLoad, ExtendDataset, ExtendLoad, IdempotencyKey, PutDataset, SealLoad};

    #[test]
    fn columns_become_aliases_at_the_end_of_the_migration_or_with_their_load() {
        let create_properties = |name: &str| vec![Property { name: name.into(), property_type: PropertyType::Decimal }];
        let list_aliases =
            |state: &CatalogState| Vec::from_iter(state.datasets["ads"].schema.parsing.aliases.keys().cloned());
        let mut state = CatalogState::default();
        let definition = PutDataset { name: "ads".into(), properties: create_properties("cost"), event_order: None };
        let dataset_id = state.apply(&ExtendDataset::from(definition)).unwrap().id;
        let load_id =
            state.apply(&BeginLoad { dataset_id, key: IdempotencyKey::new(dataset_id, "monday") }).unwrap().id;
        let (properties, known_names) = (create_properties("tax"), vec!["cost".into()]);
        state
            .apply(&ExtendLoad { load_id, properties, known_names, settings: Box::default(), key: None, append: None })
            .unwrap();
        for (property, column, load_id) in [("cost", "Cost ($)", None), ("tax", "Tax ($)", Some(load_id))] {
            state
                .apply(&RecordSourceColumns { dataset_id, columns: vec![(property.into(), column.into())], load_id })
                .unwrap();
        }
        state.apply(&crate::state::tests::create_registration(0, 0, 0)).unwrap();
        assert_eq!(list_aliases(&state), ["Cost ($)"]);
        state.apply(&SealLoad { load_id }).unwrap();
        state.apply(&CommitLoad::new(load_id, 0)).unwrap();
        assert_eq!(list_aliases(&state), ["Cost ($)", "Tax ($)"]);
    }
}
