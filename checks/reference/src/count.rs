//! The `count` analysis. The counters of a row are events, users and the sum.

use userseq_model::query::Count;
use userseq_model::{Amount, CountRow, Query, QueryResult};

use crate::event::EventRef;
use crate::matcher::is_match_in_range;
use crate::table::{RowKey, Table};

pub fn add_user(query: &Query, count: &Count, events: &[EventRef], table: &mut Table) {
    let mut user_table = Table::default();
    for &event in events.iter().filter(|event| is_match_in_range(query, &count.events, **event)) {
        user_table.add(RowKey::from_event(query, count.interval, event), &[1, event.get_amount(count.sum.as_ref()).0]);
    }
    for (key, counters) in user_table.into_rows() {
        table.add(key, &[counters[0], 1, counters[1]]);
    }
}

pub fn finish(query: &Query, count: &Count, mut table: Table) -> QueryResult {
    table.add_ungrouped_row(query, count.interval, 3);
    let (rows, truncated) = table.select_rows(query.limit, |RowKey { group, period }, counters| CountRow {
        group,
        period,
        events: counters[0] as u64,
        users: counters[1] as u64,
        sum: count.sum.is_some().then_some(Amount(counters[2])),
        open: false,
        partial: false,
    });
    QueryResult::Count { rows, truncated }
}
