//! What the queries of each principal have used. A node keeps the last day of the executions that it coordinated, in memory.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use userseq_model::{Error, Result};
use userseq_runtime::Request;

use crate::Node;
use crate::context::Context;
use crate::multicast::{Multicast, call_nodes, register_relay};

const MAX_HOUR_COUNT: u32 = 24;
const MICROSECONDS_PER_HOUR: i64 = 3_600_000_000;
/// Further principals of an hour are added up under [`OVERFLOW_NAME`].
const MAX_NAME_COUNT: usize = 4096;
const OVERFLOW_NAME: &str = "(others)";

/// What the queries of one principal have used.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Usage {
    /// The admitted executions. Identical queries that share one count once.
    pub query_count: u64,
    /// The queries that admission refused.
    pub refusal_count: u64,
    /// The CPU time of their completed rounds, on all nodes.
    pub cpu_seconds: f64,
    /// The time for which the admitted ones waited.
    pub admission_seconds: f64,
}

impl Usage {
    fn add(&mut self, other: Self) {
        self.query_count += other.query_count;
        self.refusal_count += other.refusal_count;
        self.cpu_seconds += other.cpu_seconds;
        self.admission_seconds += other.admission_seconds;
    }
}

type UsageByName = BTreeMap<String, Usage>;

#[derive(Serialize, Deserialize)]
struct ReadUsage {
    /// In hours since the Unix epoch.
    first_hour: i64,
}

impl Request for ReadUsage {
    const SERVICE: &'static str = "query.read_usage";
    type Response = Result<UsageByName>;
}

impl Multicast for ReadUsage {
    const RELAY_SERVICE: &'static str = "query.read_usage.relay";
    type Output = UsageByName;
}

pub(super) struct UsageLog {
    context: Arc<Context>,
    hours: Mutex<BTreeMap<i64, UsageByName>>,
}

impl UsageLog {
    pub fn start(context: &Arc<Context>) -> Arc<Self> {
        let log = Arc::new(Self { context: Arc::clone(context), hours: Mutex::default() });
        register_relay::<ReadUsage>(context);
        context.register(&log, |log, ReadUsage { first_hour }| async move {
            Ok(sum_usage(log.hours.lock().range(first_hour..).map(|(_, usage)| usage)))
        });
        log
    }

    pub fn add_usage(&self, name: &str, usage: Usage) {
        let (hour, mut hours) = (get_hour(&self.context), self.hours.lock());
        hours.retain(|other_hour, _| hour - other_hour < MAX_HOUR_COUNT.into());
        let names = hours.entry(hour).or_default();
        let name = if names.len() < MAX_NAME_COUNT || names.contains_key(name) { name } else { OVERFLOW_NAME };
        names.entry(name.to_owned()).or_default().add(usage);
    }
}

fn get_hour(context: &Context) -> i64 {
    context.get_corrected_time() / MICROSECONDS_PER_HOUR
}

fn sum_usage<'a>(parts: impl Iterator<Item = &'a UsageByName>) -> UsageByName {
    let mut sum = UsageByName::new();
    parts.flatten().for_each(|(name, usage)| sum.entry(name.clone()).or_default().add(*usage));
    sum
}

impl Node {
    /// Returns the usage by principal in the last `hour_count` clock hours, of which the current one is the last, and the
    /// number of members that did not report theirs.
    pub async fn collect_usage(&self, hour_count: u32) -> Result<(BTreeMap<String, Usage>, usize)> {
        if !(1..=MAX_HOUR_COUNT).contains(&hour_count) {
            return Err(Error::invalid_request(format!("hours is {hour_count}, expected 1 to {MAX_HOUR_COUNT}")));
        }
        self.catalog().check_ready()?;
        let state = self.catalog().get_state();
        let node_ids = state.members.keys().copied().filter(|node_id| state.is_up(*node_id)).collect();
        let request = ReadUsage { first_hour: get_hour(&self.context) + 1 - i64::from(hour_count) };
        let outcomes = call_nodes(&self.context, node_ids, request).await;
        Ok((sum_usage(outcomes.values().flatten()), state.members.len() - outcomes.values().flatten().count()))
    }
}
