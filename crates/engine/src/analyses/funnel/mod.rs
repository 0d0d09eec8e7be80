//! Funnels. The *depth* of a user is the number of steps reached, and steps are indexed from 0.
//!
//! [`first_step`] counts the users who cannot get past the first step, and a [`strategy`] takes the others.
//!
//! The general [`scanner`] takes every funnel. If one chain decides a user's depth, [`search`] jumps from step to step
//! and reads few events. Otherwise, or where that turns out to cost more, the user's steps are decoded as
//! [`step_lists`], in which [`list_search`] finds the chains of a few groups, or [`step_passes`] all chains. The
//! [`sweep`] takes the users who are too large for that, or whose tied events compete for steps. [`adjacent`] and
//! [`any_order`] search and sweep for the other orders, with [`adjacent_pass`] and [`any_order_pass`] as their flat passes.
//!
//! Three scanners are faster for the most common options: [`batch_search`], [`forward_join`] and [`start_search`].

mod adjacent;
mod adjacent_pass;
mod any_order;
mod any_order_automaton;
mod any_order_pass;
mod batch_search;
mod chain_bounds;
mod costs;
mod counts;
mod durations;
mod finish_times;
mod first_step;
mod forward_join;
mod held_chains;
mod held_starts;
mod items;
mod latest_starts;
mod list_search;
mod matching;
mod merged_steps;
mod neighbors;
mod scanner;
mod search;
mod slab;
mod start_ranges;
mod start_search;
mod start_stamps;
mod starts;
mod step_join;
mod step_lists;
mod step_passes;
mod steps;
mod strategy;
mod successors;
mod sweep;
#[cfg(test)]
mod tests;
mod ties;

use userseq_model::query::{Funnel, StepOrder};
use userseq_model::{DurationBucket, FunnelRow, Query, QueryResult, Result, Timestamp};

use self::steps::{Roles, Steps, find_first_time_matcher, get_shared_hold, list_selections};
use self::strategy::Strategy;
use super::{accumulate_from_end, name_period};
use crate::ScanError;
use crate::analysis::{GroupedAnalysis, Scan};
use crate::memory::charge_growth;
use crate::scan::{Reads, Selection};
use crate::scan_output::ScanOutput;
use crate::top_groups::{GroupPartial, Ranking};

impl GroupedAnalysis for Funnel {
    fn describe_reads(&self, query: &Query) -> Reads {
        let selections = list_selections(self).into_iter().map(|(matcher, roles)| {
            let is_only_start = roles == Roles::for_step(0) && self.order != StepOrder::Any;
            let times = query.range.start..query.range.end + if is_only_start { 0 } else { self.window };
            let is_required =
                self.order != StepOrder::Any && (0..=self.breakdown_step_index).any(|step| roles.has_step(step));
            Selection { is_required, ..Selection::new(&matcher, times) }
        });
        let first_matches = find_first_time_matcher(self).map(|matcher| Selection::new(matcher, query.range.clone()));
        Reads {
            selections: selections.chain(first_matches).collect(),
            key: get_shared_hold(self).map(|hold| hold.field.clone()),
            interval: self.interval,
            ..Reads::default()
        }
    }

    fn scan(&self, scan: &Scan) -> Result<ScanOutput, ScanError> {
        let strategy = Strategy::list_applicable(scan.plan, self)[0];
        let projected = match strategy::project_depths(scan, self)? {
            None => strategy.project_starts(scan, self)?,
            depths => depths,
        };
        strategy.scan(self, scan, projected)
    }

    /// Builds the rows from the number of users at each depth, from 1.
    fn list_rankings(&self) -> Vec<Ranking> {
        vec![Ranking::by_sum(0..self.steps.len())]
    }

    fn build_result(&self, query: &Query, partial: GroupPartial, _: Timestamp) -> Result<QueryResult> {
        let mut table = partial.groups;
        if query.breakdown.is_empty() && self.interval.is_none() {
            table.ensure_total_row(self.steps.len());
        }
        let step_count = self.steps.len();
        let (rows, truncated) =
            table.rank_rows(&query.breakdown, query.limit, |counters| Some(counters.iter().take(step_count).sum()));
        charge_growth(
            rows.len()
                * (step_count * size_of::<u64>()
                    + self
                        .time_to_convert
                        .as_ref()
                        .map_or(0, |bounds| (bounds.len() + 1) * size_of::<DurationBucket>())),
        );
        let rows = rows.into_iter().map(|row| {
            let (depth_counts, duration_counters) = row.counters.split_at(step_count.min(row.counters.len()));
            FunnelRow {
                group: row.group,
                period: name_period(query, self.interval, row.period),
                users: accumulate_from_end(depth_counts, step_count),
                time_to_convert: self
                    .time_to_convert
                    .as_ref()
                    .map(|bounds| durations::build_time_to_convert(bounds, duration_counters)),
                open: false,
                partial: false,
            }
        });
        Ok(QueryResult::Funnel { rows: rows.collect(), truncated })
    }
}
