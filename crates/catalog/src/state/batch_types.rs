//! The new properties, wider types and inferred settings of a live batch, which its dataset gets only with the commit.

use serde::{Deserialize, Serialize};
use userseq_model::{ParseSettings, Property};

use super::{CatalogState, CommitSegments, DatasetId, ExtendDataset, Proposal, PutDataset};
use crate::Rejection;

/// What one batch changes in the schema of its dataset.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct SchemaChange {
    /// The dataset.
    pub dataset_id: DatasetId,
    /// The properties that it adds or widens.
    pub properties: Vec<Property>,
    /// See [`ExtendDataset::known_names`].
    pub known_names: Option<Vec<String>>,
    /// Empty, except in a Raft log of release 0.4.0.
    pub source_columns: Vec<(String, String)>,
    /// The parse settings on which the batch depends.
    #[serde(default)]
    pub settings: Box<ParseSettings>,
}

impl SchemaChange {
    fn apply(&self, state: &mut CatalogState) -> Result<(), Rejection> {
        let Self { dataset_id, properties, known_names, source_columns: columns, settings } = self.clone();
        let definition =
            PutDataset { name: state.get_dataset_by_id(dataset_id)?.name.clone(), properties, event_order: None };
        ExtendDataset { definition, is_provisional: false, known_names, settings }.apply(state)?;
        state.replay_batch_columns(dataset_id, columns)
    }
}

/// Commits a segment of one batch and, unless that is void, its change of the schema.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct CommitWithSchema {
    /// The segment.
    pub commit: CommitSegments,
    /// The change. If it is rejected, so is the segment.
    pub change: SchemaChange,
}

impl Proposal for CommitWithSchema {
    type Reply = <CommitSegments as Proposal>::Reply;

    fn apply(&self, state: &mut CatalogState) -> Result<Self::Reply, Rejection> {
        let previous_sequence = state.last_sequence;
        let reply = self.commit.apply(state)?;
        if state.last_sequence > previous_sequence {
            self.change.apply(state)?;
        }
        Ok(reply)
    }
}
