//! Applies the limit on the event types of a dataset before events are logged or staged.

use std::sync::Arc;

use userseq_catalog::{
    AddEventTypes, CatalogState, DatasetId, ExcessEventTypes, PartAttempt, RemoveDeletedEventTypes, RemoveEventTypes,
};
use userseq_model::{Error, ErrorCode, EventBatch, Result};

use crate::context::Context;
use crate::replica::find_absent_event_types;

impl Context {
    /// Records `names` as event types of a live batch, or of `part_attempt`. Fails with `too_large` if that would give
    /// the dataset too many. Returns the command to propose if the live batch is then refused.
    pub(crate) async fn add_event_types(
        &self,
        dataset_id: DatasetId,
        part_attempt: Option<PartAttempt>,
        names: &[impl AsRef<str>],
    ) -> Result<Option<RemoveEventTypes>> {
        let (mut state, max_count) = (self.catalog.get_state(), self.config.get_event_type_limit());
        // The rows of a table have one type.
        if state.find_stored_table(dataset_id).is_some() {
            return Ok(None);
        }
        let mut is_state_current = false;
        loop {
            let plan =
                AddEventTypes::plan(&state, dataset_id, part_attempt, names.iter().map(AsRef::as_ref), max_count);
            let command = match plan {
                Ok(Some(command)) => command,
                Ok(None) => return Ok(None),
                Err(_) if !is_state_current => {
                    (state, is_state_current) = (self.refresh_event_types(dataset_id).await?, true);
                    continue;
                }
                Err(excess) => return self.record_stored_event_types(excess).await.map(|()| None),
            };
            let removal = command.to_removal();
            if command.is_deferrable(&state) {
                // If the proposal fails, the next batch with these types repeats it.
                let catalog = self.catalog.clone();
                self.environment().spawn(async move { catalog.propose(command).await });
                return Ok(Some(removal));
            }
            match self.catalog.propose(command).await.map_err(Error::from) {
                // Another writer has added types since `state`.
                Err(error) if error.code == ErrorCode::TooLarge => state = self.catalog.read_linearizable().await?,
                outcome => return outcome.map(|()| Some(removal)),
            }
        }
    }

    /// Returns a current state, in which a dataset has no recorded type whose events were all deleted.
    pub(crate) async fn refresh_event_types(&self, dataset_id: DatasetId) -> Result<Arc<CatalogState>> {
        let state = self.catalog.read_linearizable().await?;
        let Some(mut command) = RemoveDeletedEventTypes::plan(&state, dataset_id) else { return Ok(state) };
        command.name_hashes = find_absent_event_types(self, dataset_id, &command.name_hashes).await?;
        self.catalog.propose(command).await?;
        Ok(self.catalog.get_state())
    }

    /// Records the types of `excess` if the dataset already stores all of them, and otherwise fails with its error.
    pub(crate) async fn record_stored_event_types(&self, excess: ExcessEventTypes) -> Result<()> {
        let ExcessEventTypes { dataset_id, name_hashes, error } = excess;
        if !find_absent_event_types(self, dataset_id, &name_hashes).await?.is_empty() {
            return Err(error);
        }
        Ok(self.catalog.propose(AddEventTypes::from_stored_types(dataset_id, name_hashes)).await?)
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
