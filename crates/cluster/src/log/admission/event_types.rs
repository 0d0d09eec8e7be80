//! Applies the limit on the event types of a dataset before events are logged or staged.

use userseq_catalog::{AddEventTypes, DatasetId};
use userseq_model::{EventBatch, Result};

use crate::context::Context;

impl Context {
    /// Records `names` as event types of a dataset. Fails with `too_large` if that would give it too many.
    pub(crate) async fn add_event_types(&self, dataset_id: DatasetId, names: &[impl AsRef<str>]) -> Result<()> {
        let (state, names) = (self.catalog.get_state(), names.iter().map(AsRef::as_ref));
        // The rows of a table have one type.
        if state.find_stored_table(dataset_id).is_some() {
            return Ok(());
        }
        match AddEventTypes::plan(&state, dataset_id, names, self.config.get_event_type_limit())? {
            Some(command) if command.is_deferrable(&state) => {
                // If the proposal fails, the next batch with these types repeats it.
                let catalog = self.catalog.clone();
                self.environment().spawn(async move { catalog.propose(command).await });
                Ok(())
            }
            Some(command) => Ok(self.catalog.propose(command).await?),
            None => Ok(()),
        }
    }
}

/// Returns the event types that rows of `batch` have. Its dictionary may have more.
pub(in crate::log) fn list_event_types(batch: &EventBatch) -> Vec<&str> {
    let mut are_used = vec![false; batch.event_types.dictionary.len() + 1];
    for &code in &batch.event_types.codes {
        if let Some(is_used) = are_used.get_mut(code as usize) {
            *is_used = true;
        }
    }
    let names = batch.event_types.dictionary.iter().zip(&are_used[1..]);
    names.filter(|(_, is_used)| **is_used).map(|(name, _)| name).collect()
}
