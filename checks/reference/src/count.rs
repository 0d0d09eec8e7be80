//! The `count` analysis. The counters of a row are events, users, the sum and those of each measure.

use userseq_model::query::Count;
use userseq_model::{Amount, CountRow, Query, QueryResult, Result};

use crate::event::EventRef;
use crate::matcher::is_match_in_range;
use crate::measures;
use crate::table::{RowKey, Table};

pub fn add_user(query: &Query, count: &Count, events: &[EventRef], table: &mut Table) {
    let mut user_table = Table::default();
    let matches = events.iter().filter(|event| is_match_in_range(query, &count.events, **event));
    for &event in matches.take(if count.is_first_only { 1 } else { usize::MAX }) {
        let mut increments = vec![1, event.get_amount(count.sum.as_ref()).0];
        for value in count.measures.iter().map(|field| event.get_value(field).to_amount()) {
            increments.extend([value.is_some().into(), value.unwrap_or_default().0]);
        }
        user_table.add(RowKey::from_event(query, count.interval, event), &increments);
    }
    for (key, counters) in user_table.into_rows() {
        let mut increments = vec![counters[0], 1, counters[1]];
        for measure in counters[2..].chunks(2) {
            increments.extend(measures::count_user(measure[0], measure[1]));
        }
        table.add(key, &increments);
    }
}

pub fn finish(query: &Query, count: &Count, mut table: Table) -> Result<QueryResult> {
    table.add_ungrouped_row(query, count.interval, 3 + count.measures.len() * measures::COUNTER_COUNT);
    let (rows, truncated) = table.select_rows(query.limit, |RowKey { group, period }, counters| {
        Ok(CountRow {
            group,
            period,
            events: counters[0] as u64,
            users: counters[1] as u64,
            sum: count.sum.is_some().then_some(Amount(counters[2])),
            measures: counters[3..]
                .chunks(measures::COUNTER_COUNT)
                .map(|measure| measures::finish(measure, counters[1]))
                .collect::<Result<_>>()?,
            open: false,
            partial: false,
        })
    });
    Ok(QueryResult::Count { rows: rows.into_iter().collect::<Result<_>>()?, truncated })
}
