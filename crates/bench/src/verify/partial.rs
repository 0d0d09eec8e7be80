//! The reference's results over some of the users, so that several machines can share one check.

use std::collections::{BTreeMap, BTreeSet};

use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use userseq_reference::Counters;
use userseq_runtime::frame;

use crate::{BenchError, Result};

/// What the reference computed for one [`super::Evidence`] over some shards of users.
#[derive(Serialize, Deserialize)]
pub struct PartialCheck {
    pub(super) evidence_hash: u64,
    pub(super) shards: BTreeSet<usize>,
    /// For each answer; empty if there is no shard.
    pub(super) counters: Vec<Counters>,
    /// The number of events that each commit added, less those that it removed.
    pub(super) added_event_counts: BTreeMap<u64, i64>,
}

impl PartialCheck {
    pub(super) fn new(evidence_hash: u64) -> Self {
        Self { evidence_hash, shards: BTreeSet::new(), counters: Vec::new(), added_event_counts: BTreeMap::new() }
    }

    /// Returns the bytes that [`Self::decode`] of the same release reads.
    pub fn encode(&self) -> Vec<u8> {
        frame::encode(self)
    }

    /// Reverses [`Self::encode`].
    pub fn decode(bytes: &[u8]) -> Result<Self> {
        Ok(frame::decode(bytes)?)
    }

    /// Adds the shards of `other`. Fails if it belongs to other evidence or repeats a shard.
    pub fn merge(mut self, other: Self) -> Result<Self> {
        self.check_evidence(other.evidence_hash)?;
        if let Some(shard) = self.shards.intersection(&other.shards).next() {
            return Err(BenchError::Configuration(format!("user shard {shard} is in two partial checks")));
        }
        self.shards.extend(other.shards);
        let mut other_counters = other.counters.into_iter();
        let pairs = Vec::from_iter(self.counters.iter_mut().zip(&mut other_counters));
        pairs.into_par_iter().for_each(|(left, right)| left.merge(right));
        self.counters.extend(other_counters);
        for (sequence, event_count) in other.added_event_counts {
            *self.added_event_counts.entry(sequence).or_default() += event_count;
        }
        Ok(self)
    }

    pub(super) fn check_evidence(&self, evidence_hash: u64) -> Result<()> {
        if self.evidence_hash != evidence_hash {
            return Err(BenchError::Configuration("the partial check belongs to other runs or answers".to_owned()));
        }
        Ok(())
    }
}
