//! The output of one scan, from which a node answers every round of the query.

use std::sync::OnceLock;

use crate::analyses::paths::HashedPaths;
use crate::group_slices::hash_groups;
use crate::group_table::GroupTable;
use crate::request::Round;
use crate::{Partial, ScanRequest};

#[derive(Default)]
pub(crate) struct ScanOutput {
    /// Everything but the paths and the groups.
    remainder: Partial,
    paths: Option<HashedPaths>,
    groups: GroupTable,
    group_hashes: OnceLock<Vec<u32>>,
}

impl ScanOutput {
    pub fn new(mut partial: Partial, paths: Option<HashedPaths>) -> Self {
        Self { groups: std::mem::take(&mut partial.groups), remainder: partial, paths, ..Self::default() }
    }

    /// Returns whether the reply to the first round is the whole output, and a later round is unlikely.
    pub fn fits_one_reply(&self) -> bool {
        self.paths.is_none() && !self.remainder.sampling.is_some_and(|sampling| sampling.is_exceeded_by(&self.groups))
    }

    pub fn into_partial(self) -> Partial {
        Partial { groups: self.groups, ..self.remainder }
    }

    pub fn memory_bytes(&self) -> usize {
        self.groups.byte_count() + self.paths.as_ref().map_or(0, HashedPaths::memory_bytes)
    }

    pub fn answer_round(&self, request: &ScanRequest) -> Partial {
        let get_hashes =
            || self.group_hashes.get_or_init(|| hash_groups(&self.groups, request.query().breakdown.len()));
        let mut partial = Partial { sampling: None, ..self.remainder.clone() };
        match (&request.round, &self.paths, self.remainder.sampling) {
            (Round::First, Some(paths), _) => partial.paths = paths.answer_first_round(),
            (Round::Paths(round), Some(paths), _) => partial.paths = paths.answer_later_round(round),
            (Round::First, _, Some(sampling)) => {
                partial.groups = partial.sampling.insert(sampling).draw_sample(&self.groups, get_hashes());
            }
            (Round::Slice(slice), ..) => {
                // The slices are merged in the end, so only one of them carries the totals.
                let remainder = if slice.index == 0 { partial } else { Partial::default() };
                partial = Partial { groups: slice.select_rows(&self.groups, get_hashes()), ..remainder };
            }
            _ => partial.groups = self.groups.clone(),
        }
        partial
    }
}
