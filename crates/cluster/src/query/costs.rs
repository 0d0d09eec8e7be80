//! Estimates the cost of a query from those of earlier queries of the same shape.
//!
//! A cost is the time for which a query would occupy all scan threads of the cluster. Estimates only order queries.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use userseq_catalog::DatasetId;
use userseq_model::Query;
use userseq_model::query::QueryType;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// The cost of a type of query that has not run yet.
const UNKNOWN_COST_SECONDS: f64 = 0.25;
/// Below this, the messages and merges of a query cost more than its scans.
const MIN_COST_SECONDS: f64 = 0.002;
/// The weight of the newest measurement in an estimate.
const SAMPLE_WEIGHT: f64 = 0.3;
/// The number of recent shapes and types that are always remembered.
const GENERATION_SIZE: usize = 8192;
const MICROSECONDS_PER_DAY: i64 = 86_400_000_000;

/// What queries of similar cost have in common.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct QueryProfile {
    /// The hash of the dataset and the type of query.
    type_hash: u64,
    /// Also of the text without its digits, and of the magnitude of the time range.
    shape_hash: u64,
    /// Whether the query reads one user.
    pub is_lookup: bool,
}

impl QueryProfile {
    /// `day_count` is the length of the time range that the query reads, or 0 if that is unknown.
    pub fn new(dataset_id: DatasetId, type_name: &str, text: &str, day_count: u64) -> Self {
        let type_hash = xxh3_64_with_seed(type_name.as_bytes(), dataset_id.0);
        let shape = Vec::from_iter(text.bytes().filter(|byte| !byte.is_ascii_digit() && !byte.is_ascii_whitespace()));
        let shape_hash = xxh3_64_with_seed(&shape, type_hash ^ u64::from(day_count.leading_zeros()));
        Self { type_hash, shape_hash, is_lookup: false }
    }

    pub fn from_query(dataset_id: DatasetId, query: &Query, query_json: &str) -> Self {
        let day_count = query.range.end.saturating_sub(query.range.start).max(0) / MICROSECONDS_PER_DAY;
        let profile = Self::new(dataset_id, &format!("{:?}", query.query_type()), query_json, day_count as u64);
        Self { is_lookup: query.query_type() == QueryType::Timeline, ..profile }
    }

    pub fn has_same_type(self, other: Self) -> bool {
        self.type_hash == other.type_hash
    }
}

#[derive(Default)]
pub(super) struct CostModel {
    /// By type hash and by shape hash.
    recent_costs: BTreeMap<u64, f64>,
    older_costs: BTreeMap<u64, f64>,
}

impl CostModel {
    pub fn estimate_seconds(&self, profile: QueryProfile) -> f64 {
        let cost = self.find_cost(profile.shape_hash).or_else(|| self.find_cost(profile.type_hash));
        cost.unwrap_or(UNKNOWN_COST_SECONDS).max(MIN_COST_SECONDS)
    }

    pub fn add_sample(&mut self, profile: QueryProfile, cost_seconds: f64) {
        if self.recent_costs.len() >= GENERATION_SIZE {
            self.older_costs = std::mem::take(&mut self.recent_costs);
        }
        for hash in [profile.type_hash, profile.shape_hash] {
            let estimate = self.find_cost(hash).unwrap_or(cost_seconds);
            self.recent_costs.insert(hash, estimate + SAMPLE_WEIGHT * (cost_seconds - estimate));
        }
    }

    fn find_cost(&self, hash: u64) -> Option<f64> {
        self.recent_costs.get(&hash).or_else(|| self.older_costs.get(&hash)).copied()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_estimate_comes_from_the_same_shape_or_else_from_the_same_type() {
        let create_profile = |type_name, text, day_count| QueryProfile::new(DatasetId(1), type_name, text, day_count);
        let mut model = CostModel::default();
        model.add_sample(create_profile("funnel", "window 7d", 30), 2.0);
        model.add_sample(create_profile("funnel", "window 7d, one advertiser", 30), 0.5);
        assert_eq!(model.estimate_seconds(create_profile("funnel", "window 14d", 20)), 2.0);
        assert_eq!(model.estimate_seconds(create_profile("funnel", "window 1d, one advertiser", 30)), 0.5);
        assert_eq!(model.estimate_seconds(create_profile("funnel", "window 7d", 1)), 2.0 - SAMPLE_WEIGHT * 1.5);
        assert_eq!(model.estimate_seconds(create_profile("paths", "window 7d", 30)), UNKNOWN_COST_SECONDS);
    }
}
