//! Keeps the generated ids of what release 0.5.0 has stored, and its rules of repeats for the commits that it has made.

use std::sync::Arc;

use userseq_model::IdScheme;

use crate::state::{CatalogState, Dataset, Sequence};

impl CatalogState {
    /// Records that no command of release 0.5.0 follows. Only the first call has an effect.
    pub(in crate::state) fn upgrade_ids(&mut self) {
        if self.legacy.last_format_5_sequence.is_some() {
            return;
        }
        self.legacy.last_format_5_sequence = Some(self.create_snapshot_boundary());
        for mut dataset in Vec::from_iter(self.iter_event_datasets().cloned()) {
            let scheme = self.create_legacy_scheme(&dataset);
            Arc::make_mut(&mut dataset).id_scheme.merge(&scheme);
            self.datasets.insert(dataset.name.clone(), dataset);
        }
    }

    /// Returns the scheme of the rows that were committed to `dataset`, or staged for it.
    fn create_legacy_scheme(&self, dataset: &Dataset) -> IdScheme {
        let loads = self.loads.values().filter(|load| load.dataset_id == dataset.id);
        let mut histories = Vec::from_iter(loads.flat_map(|load| load.part_histories.values().cloned()));
        histories.push(self.get_write_history(dataset.id));
        IdScheme::from_legacy_writes(histories.iter().map(Arc::as_ref), dataset.identity.append)
    }

    /// Returns the [`IdentityRules::is_format_5`](userseq_model::IdentityRules::is_format_5) of the commit `sequence`.
    pub(in crate::state) fn is_format_5(&self, sequence: Sequence) -> bool {
        self.legacy.last_format_5_sequence.is_none_or(|last_sequence| sequence <= last_sequence)
    }
}
