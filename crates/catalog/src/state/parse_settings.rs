//! The [`ParseSettings`] of datasets.
//!
//! Invariant: a write commits only together with the settings that it inferred, so of two writes that inferred different
//! ones, at most one commits.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use userseq_model::{Error, ErrorCode, ParseSettings, Schema};

use super::{CatalogState, Dataset, DatasetId, Proposal};
use crate::Rejection;

/// Adds the `settings` of a write to `schema`, which has the write's new properties after its first `existing_count`.
pub(super) fn add_inferred_settings(
    schema: &mut Schema,
    existing_count: usize,
    settings: &ParseSettings,
) -> Result<(), Error> {
    // A write creates an alias only together with its property.
    for (column, property) in settings.aliases.iter().filter(|(column, _)| schema.parsing.find_alias(column).is_none())
    {
        if [column, property]
            .into_iter()
            .any(|name| schema.find_column(name).is_some_and(|index| index < existing_count))
        {
            let message = format!("column {column:?} cannot become an alias of {property:?}, since one of them exists");
            return Err(Error::new(ErrorCode::Conflict, message));
        }
    }
    schema.add_parse_settings(settings)
}

/// Replaces the settings of a dataset. Stored events keep their values.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct ChangeParseSettings {
    /// The dataset.
    pub dataset_id: DatasetId,
    /// The settings that the proposer has edited. The command is stale if the dataset has others.
    pub previous: Box<ParseSettings>,
    /// The new settings.
    pub settings: Box<ParseSettings>,
    /// Whether a setting may change although live rows without an id would then count twice if they were sent again.
    pub allows_reread: bool,
}

impl Proposal for ChangeParseSettings {
    type Reply = Arc<Dataset>;

    fn apply(&self, state: &mut CatalogState) -> Result<Arc<Dataset>, Rejection> {
        let mut dataset = Dataset::clone(state.get_dataset_by_id(self.dataset_id)?);
        if std::mem::take(&mut dataset.schema.parsing) != self.previous {
            return Err(Rejection::Stale(format!("dataset {:?} has other parse settings", dataset.name)));
        }
        dataset.schema.add_parse_settings(&self.settings)?;
        if let Some(name) = self.previous.find_changed_setting(&self.settings)
            && !(self.allows_reread || dataset.identity.append)
            && state.get_write_history(dataset.id).live.has_generated_ids()
        {
            let message = format!(
                "dataset {:?} has live rows without an event_id, which would count twice if they were sent again with \
                 another {name}. Delete their time range first or, if none will be sent again, pass --allow-reread \
                 (allow_reread in HTTP)",
                dataset.name
            );
            return Err(Error::new(ErrorCode::AmbiguousIdentity, message).into());
        }
        let dataset = Arc::new(Dataset { is_provisional: false, ..dataset });
        state.datasets.insert(dataset.name.clone(), dataset.clone());
        Ok(dataset)
    }
}
