//! Release 0.3.0 rounded a bound such as `1e-15` to 0, and 0.4.0 did not. Both logged the same command.

use std::sync::Arc;

use userseq_model::DeletionFilter;

use crate::{CatalogState, Sequence};

impl CatalogState {
    /// Gives the deletions from `first_sequence` on the meaning of release 0.3.0, unless a later release has run.
    pub(crate) fn migrate_deletions(&mut self, first_sequence: Sequence) {
        if self.has_later_release_than_0_3() {
            return;
        }
        for sequence in Vec::from_iter(self.deletions.range(first_sequence..).map(|(sequence, _)| *sequence)) {
            let filter = &mut self.deletions[&sequence].filter;
            if let Some(DeletionFilter::Events(selection)) = filter.as_deref() {
                *filter = Some(Arc::new(DeletionFilter::Events(selection.assume_release_0_3())));
            }
        }
    }

    /// Release 0.4.0 began to scan every older dataset when it started, and marked those that it created.
    fn has_later_release_than_0_3(&self) -> bool {
        self.legacy.last_id.is_some()
            || self.legacy.datasets.values().any(|dataset| !dataset.is_unscanned() || dataset.range_scan.is_some())
    }
}
