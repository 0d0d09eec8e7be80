//! The `retention` analysis. The counters of a row are the cohort size, then the users of each period.

use userseq_model::query::{Retention, RetentionMode};
use userseq_model::{Period, Query, QueryResult, RetentionRow, Timestamp};

use crate::calendar::Calendar;
use crate::event::EventRef;
use crate::matcher::{is_match, is_match_in_range};
use crate::table::{RowKey, Table, to_user_counts};

pub fn add_user(query: &Query, retention: &Retention, events: &[EventRef], table: &mut Table) {
    let Some(start_index) = events.iter().position(|event| is_match_in_range(query, &retention.start, *event)) else {
        return;
    };
    let start = events[start_index];
    let calendar = Calendar { timezone: &query.timezone, interval: retention.interval };
    let cohort = calendar.find_period(start.timestamp);
    let mut has_returned = vec![0; retention.periods + 1];
    for (index, &event) in events.iter().enumerate() {
        if index == start_index || event.timestamp < start.timestamp || !is_match(&retention.returning, event) {
            continue;
        }
        let period_index = match retention.rolling_period {
            Some(length) => ((event.timestamp - start.timestamp) / length) as usize,
            None => calendar.count_periods(cohort, calendar.find_period(event.timestamp)),
        };
        match retention.mode {
            RetentionMode::On if period_index <= retention.periods => has_returned[period_index] = 1,
            RetentionMode::On => {}
            RetentionMode::OnOrAfter => has_returned[..=period_index.min(retention.periods)].fill(1),
        }
    }
    let key = RowKey { group: start.get_group(&query.breakdown), period: Some(Period::Date(cohort)) };
    table.add(key, &[vec![1], has_returned].concat());
}

pub fn finish(query: &Query, retention: &Retention, table: Table, complete_until: Timestamp) -> QueryResult {
    let calendar = Calendar { timezone: &query.timezone, interval: retention.interval };
    let (rows, truncated) = table.select_rows(query.limit, |RowKey { group, period }, counters| {
        let cohort = period.and_then(Period::to_date).expect("a retention row has a cohort");
        let get_end = |index: usize| calendar.get_start(calendar.add_periods(cohort, index + 1));
        let period_ends = (0..=retention.periods).map(|index| match retention.rolling_period {
            Some(length) => get_end(0) + (index as i64 + 1) * length,
            None => get_end(index),
        });
        RetentionRow {
            group,
            cohort,
            cohort_size: counters[0] as u64,
            users: to_user_counts(&counters[1..]),
            complete_periods: period_ends.filter(|end| *end <= complete_until).count(),
            open: false,
            partial: false,
        }
    });
    QueryResult::Retention { rows, truncated }
}
