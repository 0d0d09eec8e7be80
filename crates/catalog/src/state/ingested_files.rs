//! Decides whether the files of one `userseq ingest` may commit as a live batch, which waits for no bulk load.
//!
//! Invariant: the batch commits only if the catalog alone shows that ids decide which of its rows are new, so that no replica
//! compares one by value. Otherwise the command sends the files as a load, and only the checks of a load refuse them.

use std::sync::Arc;

use userseq_model::query::UNBOUNDED_RANGE;
use userseq_model::{Coverage, FileDigests, IdKind, MAX_LATENESS, WriteHistory};

use super::{CatalogState, Dataset, Load, LoadStatus};

impl CatalogState {
    /// Returns why `files`, whose rows have `coverage`, need the checks of a load, if they do.
    pub(super) fn find_reason_for_load(
        &self,
        dataset: &Dataset,
        coverage: &Coverage,
        files: &FileDigests,
    ) -> Option<&'static str> {
        let history = self.get_write_history(dataset.id);
        if !coverage.has_common_id() {
            return Some("its rows have no common id");
        }
        if history.find_changed_file(files).or(history.find_file_with_other_ids(files)).is_some() {
            return Some("a file was read as other events before");
        }
        // The replicas may have probed such a load already. They compare a load that is sealed later with this batch.
        let is_sealed = |load: &&Arc<Load>| load.dataset_id == dataset.id && load.status == LoadStatus::Sealed;
        let iter_sealed_loads = || self.loads.values().filter(is_sealed);
        let has_file = |writes: &Arc<WriteHistory>| files.keys().any(|source| writes.files.contains_key(source));
        // A digest from before the key's declaration omits its values, so only the generated ids show a reading with others.
        if coverage.has_kind(IdKind::Key)
            && (has_file(&history) || iter_sealed_loads().flat_map(|load| load.iter_part_histories()).any(has_file))
        {
            return Some("a file may have been read with other values of the key before");
        }
        // Even with `append`, a load compares the generated id of a row that has the key.
        let is_exempt = |append: bool| append && !coverage.has_kind(IdKind::Key);
        let is_probed = |load: &&Arc<Load>| !is_exempt(load.append.unwrap_or(dataset.identity.append));
        let mut probed_parts = iter_sealed_loads().filter(is_probed).flat_map(|load| load.iter_part_histories());
        if probed_parts.any(|part| part.loaded.may_lack_common_id(coverage)) {
            return Some("a load that is committing may have its events under other ids");
        }
        if is_exempt(dataset.identity.append) {
            return None;
        }
        // The history may lack the rows before these times, as it does those of releases up to 0.4.0.
        let unrecorded_end = dataset.get_loaded_until().max(history.respelled_until);
        let may_repeat_events = unrecorded_end
            .is_some_and(|end| coverage.overlaps_range(&(UNBOUNDED_RANGE.start..end)))
            || history.loaded.may_lack_common_id(coverage)
            || history.live.may_lack_common_id(coverage)
            || (files.values().any(|digest| digest.lacks_key)
                && (coverage.may_have_other_event_id(&history.loaded)
                    || coverage.may_have_other_event_id(&history.live)))
            || history.live.find_ambiguous_rows(coverage, MAX_LATENESS).is_some();
        may_repeat_events.then_some("the dataset may have its events under other ids")
    }
}
