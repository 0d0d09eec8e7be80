//! The bodies that define groups of principals and report their usage.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// Principals whose queries share one weight and one set of limits.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Group {
    /// The names of tokens. One that ends in `*` matches every name with that prefix.
    pub members: Vec<String>,
    /// The share of the whole group on a busy cluster, from 1 to 1000. A token without a group has 1.
    #[serde(default = "get_default_weight")]
    pub weight: u32,
    /// The most queries that run at a time.
    pub max_running_queries: Option<u32>,
    /// The most queries that wait at a time.
    pub max_queued_queries: Option<u32>,
}

fn get_default_weight() -> u32 {
    1
}

/// All groups.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct GroupList {
    /// By name.
    pub groups: std::collections::BTreeMap<String, Group>,
}

/// What the queries of one principal have used.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct CallerUsage {
    /// The name of the token.
    pub caller: String,
    /// The group that the name now belongs to.
    pub group: Option<String>,
    /// The admitted executions. Identical queries that share one count once.
    pub query_count: u64,
    /// The queries that admission refused.
    pub refusal_count: u64,
    /// The CPU time of their completed rounds, on all nodes.
    pub cpu_seconds: f64,
    /// The time for which the admitted ones waited.
    pub admission_seconds: f64,
}

/// Who has used the cluster.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct UsageReport {
    /// By descending CPU time.
    pub callers: Vec<CallerUsage>,
    /// The nodes that did not report. The queries that they coordinated are missing.
    pub missing_node_count: usize,
}
