//! The `count` analysis. The counters of a row are events, users, the sum and those of each measure.

use userseq_model::query::Count;
use userseq_model::{Amount, CountRow, Measure, Query, QueryResult};

use crate::event::EventRef;
use crate::matcher::is_match_in_range;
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
            let mut measure_counters = [0; Measure::COUNTER_COUNT];
            Measure::add_user(&mut measure_counters, measure[0] as u64, measure[1]);
            increments.extend(measure_counters);
        }
        table.add(key, &increments);
    }
}

pub fn finish(query: &Query, count: &Count, mut table: Table) -> QueryResult {
    table.add_ungrouped_row(query, count.interval, 3 + count.measures.len() * Measure::COUNTER_COUNT);
    let (rows, truncated) = table.select_rows(query.limit, |RowKey { group, period }, counters| CountRow {
        group,
        period,
        events: counters[0] as u64,
        users: counters[1] as u64,
        sum: count.sum.is_some().then_some(Amount(counters[2])),
        measures: Vec::from_iter(counters[3..].chunks(Measure::COUNTER_COUNT).map(|measure| {
            Measure::from_counters(measure, counters[1] as u64, Amount(1))
                .expect("a statistic is within the range of an amount")
        })),
        open: false,
        partial: false,
    });
    QueryResult::Count { rows, truncated }
}
