//! Bulk loads that replace a time range.
//!
//! Such a load deletes the events that its range had in one snapshot, its *base*: the commits before the load began.
//!
//! Invariant: every store retains the base, whatever the snapshot floor, until the load is garbage.

use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use userseq_model::{Error, ErrorCode, Timestamp, WriteHistory, describe_range};

use super::{BeginLoad, CatalogState, DatasetId, Load, LoadId, LoadStatus, Proposal, Sequence};
use crate::Rejection;

/// What a bulk load deletes.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Replacement {
    /// The times of the deleted events, and of all rows of the load.
    pub range: Range<Timestamp>,
    /// The snapshot that has the deleted events.
    pub base_sequence: Sequence,
    /// The commits since the base, whose rows the load keeps. Its own commit clears it.
    #[serde(default)]
    pub(super) later_writes: Arc<WriteHistory>,
}

impl CatalogState {
    /// Returns what the load `load_id` deletes, if anything.
    pub fn find_replacement(&self, load_id: LoadId) -> Option<&Replacement> {
        self.loads.get(&load_id)?.replacement.as_ref()
    }

    /// Returns the uncommitted loads of a dataset that replace a range.
    pub(super) fn iter_open_replacements(&self, dataset_id: DatasetId) -> impl Iterator<Item = (LoadId, &Replacement)> {
        let is_open =
            move |load: &&Arc<Load>| load.dataset_id == dataset_id && !matches!(load.status, LoadStatus::Committed(_));
        self.loads.values().filter(is_open).filter_map(|load| Some((load.id, load.replacement.as_ref()?)))
    }

    /// Calls `update` with the [`Replacement::later_writes`] of each of [`Self::iter_open_replacements`].
    pub(super) fn update_open_replacements(&mut self, dataset_id: DatasetId, update: impl Fn(&mut WriteHistory)) {
        for load_id in Vec::from_iter(self.iter_open_replacements(dataset_id).map(|(load_id, _)| load_id)) {
            let replacement = &mut Arc::make_mut(&mut self.loads[&load_id]).replacement;
            replacement.iter_mut().for_each(|replacement| update(Arc::make_mut(&mut replacement.later_writes)));
        }
    }

    /// Records that the uncommitted replacements of a dataset keep the rows of `history`.
    pub(super) fn extend_open_replacements(&mut self, dataset_id: DatasetId, history: &WriteHistory) {
        self.update_open_replacements(dataset_id, |later_writes| later_writes.merge(history));
    }
}

/// A [`BeginLoad`] whose commit also deletes the events that `range` has now.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct BeginReplacement {
    /// The load.
    pub load: BeginLoad,
    /// See [`Replacement::range`].
    pub range: Range<Timestamp>,
}

impl Proposal for BeginReplacement {
    type Reply = Arc<Load>;

    fn apply(&self, state: &mut CatalogState) -> Result<Arc<Load>, Rejection> {
        let last_id = state.last_id;
        let load = self.load.apply(state)?;
        if load.id.0 > last_id {
            let (range, base_sequence) = (self.range.clone(), state.create_snapshot_boundary());
            let replacement = Replacement { range, base_sequence, later_writes: Arc::default() };
            state.get_load_mut(load.id)?.replacement = Some(replacement);
        } else if state.find_replacement(load.id).is_none_or(|replacement| replacement.range != self.range) {
            let (load_id, range) = (load.id, describe_range(&self.range));
            let message = format!(
                "the idempotency key was used for load {load_id}, which does not replace the events {range}; use a new key"
            );
            return Err(Error::new(ErrorCode::Conflict, message).into());
        }
        Ok(state.loads[&load.id].clone())
    }
}

/// A [`BeginReplacement`] that takes over the base of another load, and discards that one. A loader can thus fix the base
/// before it has read the input, from which its key and its properties follow.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct InheritReplacement {
    /// The load. If its key exists, it keeps its own base.
    pub replacement: BeginReplacement,
    /// An open load that replaces the same range of the same dataset.
    pub base_load_id: LoadId,
}

impl Proposal for InheritReplacement {
    type Reply = Arc<Load>;

    fn apply(&self, state: &mut CatalogState) -> Result<Arc<Load>, Rejection> {
        let (last_id, base_load_id) = (state.last_id, self.base_load_id);
        let load = self.replacement.apply(state)?;
        let is_open = state.loads.get(&base_load_id).is_some_and(|other| {
            other.id != load.id && other.dataset_id == load.dataset_id && other.status == LoadStatus::Open
        });
        let base = state.find_replacement(base_load_id).filter(|base| is_open && base.range == self.replacement.range);
        let (base, is_new) = (base.cloned(), load.id.0 > last_id);
        if let Some(base) = base {
            state.loads.remove(&base_load_id);
            if is_new {
                state.get_load_mut(load.id)?.replacement = Some(base);
            }
        } else if is_new {
            let range = describe_range(&self.replacement.range);
            let message = format!("base_load_id {base_load_id} is no open load that replaces the events {range}");
            return Err(Error::new(ErrorCode::NotFound, message).into());
        }
        Ok(state.loads[&load.id].clone())
    }
}
