//! Counts the users at each step of all paths, and those who move between two steps, in rounds of bounded size.
//!
//! The most common labels of a step are the top paths once every path is cut down to that step, so [`PathSearch`] finds
//! them, one step after the other. A last round counts the links between these labels and the rest.

use std::collections::BTreeMap;

use userseq_model::{FlowLink, FlowNode, FlowNodeKind, Flows, QueryResult};

use super::partial::{PathPartial, get_user_count};
use super::rounds::{Conclusion, PathRound, PathSearch};
use crate::group_table::GroupTable;

/// The rank of the labels that a step does not name. A named label's rank is its index among them.
const OTHER_RANK: u8 = u8::MAX - 1;
/// The rank of the step after the last label of a path.
const END_RANK: u8 = u8::MAX;

/// The coordinator's state between two rounds, once it has the top paths.
#[derive(Clone, Debug)]
pub(crate) struct FlowSearch {
    result: QueryResult,
    depth: usize,
    /// The search of a step before its first round.
    empty_search: PathSearch,
    step_search: PathSearch,
    /// The named labels of the steps that were searched, most common first.
    labels_by_step: Vec<Vec<String>>,
}

impl FlowSearch {
    /// Returns the first round of a search that adds the flows to `result`. `step_search` has the limit on labels.
    pub fn start(result: QueryResult, depth: usize, step_search: PathSearch) -> Conclusion<Self> {
        Self { result, depth, empty_search: step_search.clone(), step_search, labels_by_step: Vec::new() }
            .search_step(None)
    }

    /// Takes the aggregate of `round`. Returns the result or the next round.
    pub fn conclude_round(mut self, round: &PathRound, partial: PathPartial) -> Conclusion<Self> {
        let PathRound::Step { round, .. } = round else {
            if let QueryResult::Paths { flows, .. } = &mut self.result {
                *flows = Some(build_flows(&self.labels_by_step, &partial.listed_paths));
            }
            return Conclusion::Done(self.result);
        };
        let step_search = std::mem::replace(&mut self.step_search, self.empty_search.clone());
        let rows = match step_search.conclude_round(round.as_deref(), partial) {
            Conclusion::NextRound(round, step_search) => return Self { step_search, ..self }.search_step(Some(round)),
            Conclusion::Done(QueryResult::Paths { rows, .. }) => rows,
            Conclusion::Done(_) => unreachable!("a search returns paths"),
        };
        let is_last_step = rows.is_empty() || self.labels_by_step.len() == self.depth;
        self.labels_by_step.push(rows.into_iter().flat_map(|row| row.path).collect());
        if is_last_step {
            return Conclusion::NextRound(PathRound::Links(self.labels_by_step.clone()), self);
        }
        self.search_step(None)
    }

    fn search_step(self, round: Option<PathRound>) -> Conclusion<Self> {
        Conclusion::NextRound(PathRound::Step { step: self.labels_by_step.len(), round: round.map(Box::new) }, self)
    }
}

/// Counts the users of `paths` by a step, their rank at the step before, and their rank at it. Step 0 follows rank 0.
pub(super) fn count_links<'a>(
    paths: impl Iterator<Item = (impl Iterator<Item = &'a str>, u32)>,
    labels_by_step: &'a [Vec<String>],
) -> GroupTable {
    let ranks_by_step: Vec<foldhash::HashMap<&str, u8>> =
        labels_by_step.iter().map(|labels| labels.iter().map(String::as_str).zip(0..).collect()).collect();
    let mut user_counts = foldhash::HashMap::<[u8; 3], i128>::default();
    for (labels, user_count) in paths {
        let mut previous_rank = 0;
        for ((step, ranks), label) in ranks_by_step.iter().enumerate().zip(labels.map(Some).chain([None])) {
            let rank = label.map_or(END_RANK, |label| ranks.get(label).copied().unwrap_or(OTHER_RANK));
            *user_counts.entry([step as u8, previous_rank, rank]).or_default() += i128::from(user_count);
            previous_rank = rank;
        }
    }
    user_counts.into_iter().map(|(key, user_count)| (key, [user_count])).collect()
}

/// Builds the nodes and links from the merged tables of [`count_links`].
fn build_flows(labels_by_step: &[Vec<String>], table: &GroupTable) -> Flows {
    let iter_links =
        || table.iter().map(|(key, counters)| (usize::from(key[0]), key[1], key[2], get_user_count(counters)));
    let mut user_counts = BTreeMap::<(usize, u8), u64>::new();
    iter_links().for_each(|(step, _, rank, users)| *user_counts.entry((step, rank)).or_default() += users);
    let indexes: BTreeMap<(usize, u8), usize> = user_counts.keys().copied().zip(0..).collect();
    let nodes = user_counts.into_iter().map(|((step, rank), users)| {
        let (kind, label) = match rank {
            END_RANK => (FlowNodeKind::End, None),
            OTHER_RANK => (FlowNodeKind::Other, None),
            rank => (FlowNodeKind::Label, Some(labels_by_step[step][usize::from(rank)].clone())),
        };
        FlowNode { step, kind, label, users }
    });
    let links = iter_links().filter_map(|(step, previous_rank, rank, users)| {
        Some(FlowLink {
            source: indexes[&(step.checked_sub(1)?, previous_rank)],
            target: indexes[&(step, rank)],
            users,
        })
    });
    Flows { nodes: nodes.collect(), links: links.collect() }
}
