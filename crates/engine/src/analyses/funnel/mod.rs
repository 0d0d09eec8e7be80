//! Funnels. The *depth* of a user is the number of steps reached, and steps are indexed from 0.
//!
//! [`FunnelScanner`] takes every funnel. If one chain decides a user's depth, [`search`] jumps from step to step and
//! reads few events. Otherwise, or where that turns out to cost more, [`sweep`] finds all chains in one pass.
//! [`adjacent`] and [`any_order`] have the same two forms for the other orders of steps.
//!
//! Two scanners are faster for the most common options: [`batch_search`] and [`forward_join`].

mod adjacent;
mod any_order;
mod batch_search;
mod costs;
mod counts;
mod finish_times;
mod forward_join;
mod items;
mod latest_starts;
mod matching;
mod neighbors;
mod scanner;
mod search;
mod slab;
mod start_stamps;
mod starts;
mod steps;
mod sweep;
mod ties;

use userseq_model::query::{Funnel, StepOrder};
use userseq_model::{FunnelRow, Query, QueryResult};

pub(crate) use self::batch_search::BatchFunnelScanner;
pub(crate) use self::forward_join::ForwardJoinScanner;
pub(crate) use self::scanner::FunnelScanner;
use self::steps::{Roles, Steps, get_shared_hold, list_selections};
use super::{accumulate_from_end, name_period};
use crate::group_table::GroupTable;
use crate::scan::{Reads, Selection};

pub(crate) fn describe_reads(query: &Query, funnel: &Funnel) -> Reads {
    let selections = list_selections(funnel).into_iter().map(|(matcher, roles)| {
        let is_only_start = roles == Roles::for_step(0) && funnel.order != StepOrder::Any;
        Selection::new(&matcher, query.range.start..query.range.end + if is_only_start { 0 } else { funnel.window })
    });
    Reads {
        selections: selections.collect(),
        operand: None,
        key: get_shared_hold(funnel).map(|hold| hold.field.clone()),
        interval: funnel.interval,
    }
}

/// Builds the rows from the number of users at each depth, from 1.
pub(crate) fn build_result(query: &Query, funnel: &Funnel, mut table: GroupTable) -> QueryResult {
    if query.breakdown.is_empty() && funnel.interval.is_none() {
        table.ensure_total_row(funnel.steps.len());
    }
    let step_count = funnel.steps.len();
    let (rows, truncated) =
        table.rank_rows(&query.breakdown, query.limit, |counters| Some(counters.iter().take(step_count).sum()));
    let rows = rows.into_iter().map(|row| {
        let (depth_counts, duration_counters) = row.counters.split_at(step_count.min(row.counters.len()));
        FunnelRow {
            group: row.group,
            period: name_period(funnel.interval, row.period),
            users: accumulate_from_end(depth_counts, step_count),
            time_to_convert: funnel
                .time_to_convert
                .as_ref()
                .map(|bounds| counts::build_time_to_convert(bounds, duration_counters)),
        }
    });
    QueryResult::Funnel { rows: rows.collect(), truncated }
}
