//! What the admission queue knows of a query, and what it tells the scans of one that it admits.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use userseq_catalog::CatalogState;
use userseq_model::Principal;
use userseq_runtime::NodeId;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::costs::QueryProfile;

/// Identifies one execution of a query.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Ticket {
    pub id: u64,
    pub owner: Owner,
    pub profile: QueryProfile,
    pub coordinator: NodeId,
    /// The hash of the coordinator's zone.
    pub zone_hash: u64,
    /// The hash of the dataset and the query text, if the execution may be shared.
    pub query_hash: Option<u64>,
}

/// The principal of a query, and its group. A principal without a group is a group of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Owner {
    pub principal_hash: u64,
    pub group_hash: u64,
    pub group_weight: u32,
    pub max_running_queries: Option<u32>,
    pub max_queued_queries: Option<u32>,
}

impl Owner {
    pub fn new(state: &CatalogState, principal: &Principal) -> Self {
        let (principal_hash, group) = (xxh3_64(principal.name.as_bytes()), state.find_group(&principal.name));
        Self {
            principal_hash,
            group_hash: group.map_or(principal_hash, |(name, _)| xxh3_64_with_seed(name.as_bytes(), 1)),
            group_weight: group.map_or(1, |(_, group)| group.weight),
            max_running_queries: group.and_then(|(_, group)| group.max_running_queries),
            max_queued_queries: group.and_then(|(_, group)| group.max_queued_queries),
        }
    }
}

/// Orders the scans of a query among others, in the same way on every node.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct QueryOrder {
    /// The time of admission by the clock of the queue's node, plus a delay that grows with the query's cost. It also
    /// identifies the query.
    pub time: Duration,
    pub principal_hash: u64,
    /// The principal's part of the weight of its group.
    pub weight: f64,
}
