//! Where the time of a run's queries went, and which nodes they waited for.

use std::collections::BTreeMap;

use serde::Serialize;
use userseq_model::CriticalPath;

use crate::queries::Measurement;

/// The tail is the slowest answer of every this many.
const TAIL_DIVISOR: usize = 20;
const LISTED_NODE_COUNT: usize = 5;

/// The mean critical path of some answered queries.
#[derive(Debug, Serialize)]
pub struct CriticalPathReport {
    /// Which queries: `all` or `slowest 5%`.
    pub queries: &'static str,
    /// The mean seconds of each phase, in order.
    pub phase_seconds: Vec<(&'static str, f64)>,
    /// The nodes that were waited for most often, each with its share of the queries.
    pub awaited_nodes: Vec<(String, f64)>,
}

impl CriticalPathReport {
    /// Summarises all answered queries, then their tail.
    pub(crate) fn summarize_answers(measurements: &[Measurement]) -> Vec<Self> {
        let answers =
            measurements.iter().filter_map(|answer| Some((answer.latency_seconds?, &answer.stats.critical_path)));
        let mut answers = Vec::from_iter(answers);
        answers.sort_by(|left, right| right.0.total_cmp(&left.0));
        let paths = Vec::from_iter(answers.into_iter().map(|(_, path)| path));
        let selections = [("all", &paths[..]), ("slowest 5%", &paths[..paths.len() / TAIL_DIVISOR])];
        selections
            .into_iter()
            .filter(|(_, paths)| !paths.is_empty())
            .map(|(name, paths)| Self::summarize(name, paths))
            .collect()
    }

    fn summarize(queries: &'static str, paths: &[&CriticalPath]) -> Self {
        let weight = 1.0 / paths.len() as f64;
        let (mut phases, mut node_shares) = (CriticalPath::default().list_phases(), BTreeMap::new());
        for path in paths {
            phases.iter_mut().zip(path.list_phases()).for_each(|((_, sum), (_, seconds))| *sum += seconds * weight);
            *node_shares.entry(path.node.clone()).or_insert(0.0) += weight;
        }
        let mut awaited_nodes = Vec::from_iter(node_shares);
        awaited_nodes.sort_by(|left, right| right.1.total_cmp(&left.1));
        awaited_nodes.truncate(LISTED_NODE_COUNT);
        Self { queries, phase_seconds: phases.into(), awaited_nodes }
    }
}
