//! Gives the tokens of one row filter one namespace, whichever names of its properties they have.

use userseq_model::{Namespace, Principal, RowFilter};

use super::{CatalogState, Dataset};

impl CatalogState {
    /// Returns `principal` with the spelling of its row filter under which objects are saved, if that is not its own. The
    /// result covers `dataset_name`, or else the datasets that `principal` can read, and selects the same events of them.
    pub fn resolve_namespace(&self, principal: &Principal, dataset_name: Option<&str>) -> Option<Principal> {
        let own_filter = Some(&principal.row_filter).filter(|filter| !filter.is_empty())?;
        let datasets = Vec::from_iter(self.datasets.values().filter(|dataset| {
            dataset_name.is_none_or(|name| name == dataset.name)
                && self.find_stored_table(dataset.id).is_none()
                && principal.can_read_dataset(&dataset.name, &dataset.schema)
        }));
        let mut spellings = own_filter.list_spellings(&datasets.first()?.schema);
        spellings.retain(|spelling| spelling != own_filter);
        for dataset in &datasets[1..] {
            let other_spellings = own_filter.list_spellings(&dataset.schema);
            spellings.retain(|spelling| other_spellings.contains(spelling));
        }
        let has_objects = |filter: &RowFilter| {
            let namespace = Namespace::new(filter);
            datasets.iter().any(|dataset| self.has_saved_objects(dataset, &namespace))
                || (dataset_name.is_none() && self.views.keys().any(|name| namespace.find_local_name(name).is_some()))
        };
        if spellings.is_empty() || has_objects(own_filter) {
            return None;
        }
        let Some(row_filter) = spellings.into_iter().find(has_objects) else {
            // SQL has one namespace for all datasets, so the first object of a dataset goes to that of the others.
            return dataset_name.and_then(|_| self.resolve_namespace(principal, None));
        };
        let datasets = datasets.iter().map(|dataset| dataset.name.clone()).collect();
        Some(Principal { row_filter, datasets, ..principal.clone() })
    }

    /// Returns `name` with the suffix that the tokens of its row filter use, if `principal` has no filter and `name` has the
    /// suffix of another spelling. An object under that spelling would hide all the others from those tokens.
    pub fn resolve_name(&self, principal: &Principal, dataset_name: Option<&str>, name: String) -> String {
        let (local_name, namespace) = Namespace::split_name(&name);
        let row_filter = namespace.find_row_filter().filter(|_| principal.row_filter.is_empty());
        let reader = row_filter.map(|row_filter| Principal { row_filter, ..principal.clone() });
        match reader.and_then(|reader| self.resolve_namespace(&reader, dataset_name)) {
            Some(reader) => reader.get_namespace().qualify_name(local_name),
            None => name,
        }
    }

    fn has_saved_objects(&self, dataset: &Dataset, namespace: &Namespace) -> bool {
        let records = self.dataset_records.get(&dataset.id).into_iter();
        let names = records.flat_map(|it| it.reports.keys().chain(it.dashboards.keys()).chain(it.schedules.keys()));
        let tables = self.iter_tables(dataset.id).filter(|(_, table)| table.is_visible_at(self.last_sequence));
        names.chain(tables.map(|(_, table)| &table.name)).any(|name| namespace.find_local_name(name).is_some())
    }
}
