//! Counts the starts a range at a time, if their depth depends on their time alone and the second step is the rarer.

use userseq_model::Timestamp;

use super::super::lists::Column;
use super::Steps;
use super::counts::FunnelCounts;
use super::step_join::StepChains;
use super::step_lists::StepLists;
use crate::scan::rank_times;

/// With fewer starts for each event of the second step, linking every start costs less.
pub(super) const MIN_STARTS_PER_EVENT: usize = 3;

/// The *edges* of a list of disjoint, ascending ranges are the start and the end of each.
#[derive(Clone, Default)]
pub(super) struct StartRanges {
    /// Those of the times of the starts that reach each depth, deepest first.
    edge_times: Column<Timestamp>,
    /// The same, as indexes of starts.
    edge_indexes: Column<u32>,
    /// Per depth: its number of edges.
    edge_counts: Column<usize>,
}

impl StartRanges {
    /// Records all chains of the user. Each event of the second step has `chains`, and follows the starts from its
    /// element of `min_times` on.
    pub fn add_chains<const N: usize>(
        &mut self,
        (steps, lists): (&Steps, &StepLists),
        min_times: &[Timestamp],
        chains: &StepChains<N>,
        counts: &mut FunnelCounts,
    ) {
        let Self { edge_times, edge_indexes, edge_counts } = self;
        let (starts, times) = (lists.get_list(0), &*lists.get_list(1).times);
        edge_times.truncate(0);
        edge_counts.assign((1..lists.max_depth).rev().map(|step| {
            let (first_edge, mut len) = (edge_times.len(), 0);
            let edges = edge_times.append(2 * times.len());
            for (event, (&time, &min_time)) in times.iter().zip(min_times).enumerate() {
                let mut start = min_time.max(chains.get_time(event as u32, step) - steps.window);
                if start <= time {
                    while len > 0 && edges[len - 1] >= start {
                        (start, len) = (start.min(edges[len - 2]), len - 2);
                    }
                    (edges[len], edges[len + 1], len) = (start, time + 1, len + 2);
                }
            }
            edge_times.truncate(first_edge + len);
            len
        }));
        let indexes = edge_indexes.reset(edge_times.len());
        rank_times(&starts.times[..lists.count_events(0)], edge_times, |time| *time, indexes);
        edge_indexes.extend_from_slice(&[0, lists.count_events(0) as u32]);
        edge_counts.extend_from_slice(&[2]);
        counts.begin_user();
        let (mut edges, mut deeper_ranges) = (&**edge_indexes, &[][..]);
        for (&edge_count, depth) in edge_counts.iter().zip((1..=lists.max_depth).rev()) {
            let ranges = edges.split_off(..edge_count).unwrap_or_default().as_chunks::<2>().0;
            let mut holes = std::mem::replace(&mut deeper_ranges, ranges).iter().peekable();
            for &[mut start, end] in ranges {
                while start < end {
                    let [hole_start, hole_end] = holes.next_if(|hole| hole[0] < end).copied().unwrap_or([end; 2]);
                    if start < hole_start {
                        counts.count_groups(
                            starts.groups.get(start as usize..hole_start as usize).unwrap_or(&[0]),
                            depth,
                        );
                    }
                    start = start.max(hole_end);
                }
            }
        }
    }

    pub fn memory_bytes(&self) -> usize {
        self.edge_times.memory_bytes() + self.edge_indexes.memory_bytes() + self.edge_counts.memory_bytes()
    }
}
