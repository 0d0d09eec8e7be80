//! The aggregate of the analyses that count by group, and how a node answers their rounds.

use std::sync::OnceLock;

use serde::{Deserialize, Serialize};

use crate::ScanRequest;
use crate::group_slices::{Sampling, hash_groups};
use crate::group_table::{GroupTable, add_counters};
use crate::request::Round;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct GroupPartial {
    pub groups: GroupTable,
    /// Present in the first round, if `groups` may be a sample.
    pub sampling: Option<Sampling>,
    /// Counters whose keys hold the values of two groups.
    pub group_pairs: GroupTable,
    /// Counters that belong to no group.
    pub totals: Vec<i128>,
}

impl GroupPartial {
    pub fn byte_count(&self) -> usize {
        self.groups.byte_count() + self.group_pairs.byte_count()
    }

    pub fn merge(&mut self, other: Self) {
        self.groups.merge(other.groups);
        if let Some((sampling, other_sampling)) = self.sampling.as_mut().zip(other.sampling) {
            sampling.merge(other_sampling, &mut self.groups);
        }
        self.group_pairs.merge(other.group_pairs);
        add_counters(&mut self.totals, &other.totals);
    }
}

/// All groups of one node's scan.
pub(crate) struct GroupOutput {
    partial: GroupPartial,
    group_hashes: OnceLock<Vec<u32>>,
}

impl GroupOutput {
    pub fn new(partial: GroupPartial) -> Self {
        Self { partial, group_hashes: OnceLock::new() }
    }

    pub fn fits_one_reply(&self) -> bool {
        !self.partial.sampling.is_some_and(|sampling| sampling.is_exceeded_by(&self.partial.groups))
    }

    pub fn into_partial(self) -> GroupPartial {
        self.partial
    }

    pub fn memory_bytes(&self) -> usize {
        self.partial.byte_count()
    }

    pub fn answer_round(&self, request: &ScanRequest) -> GroupPartial {
        let GroupPartial { groups, sampling, group_pairs, totals } = &self.partial;
        let get_hashes = || self.group_hashes.get_or_init(|| hash_groups(groups, request.query().breakdown.len()));
        let (groups, sampling) = match (&request.round, *sampling) {
            (Round::First, Some(mut sampling)) => (sampling.draw_sample(groups, get_hashes()), Some(sampling)),
            (Round::Slice(slice), _) => (slice.select_rows(groups, get_hashes()), None),
            _ => (groups.clone(), None),
        };
        if request.round.carries_totals() {
            GroupPartial { groups, sampling, group_pairs: group_pairs.clone(), totals: totals.clone() }
        } else {
            GroupPartial { groups, ..GroupPartial::default() }
        }
    }
}
