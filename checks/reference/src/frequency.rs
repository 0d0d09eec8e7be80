//! The `frequency` analysis. The counters of a row are reach, events, the buckets of users and those of converters.

use userseq_model::query::Frequency;
use userseq_model::{FrequencyRow, Query, QueryResult};

use crate::event::EventRef;
use crate::matcher::is_match_in_range;
use crate::table::{RowKey, Table, to_user_counts};

pub fn add_user(query: &Query, frequency: &Frequency, events: &[EventRef], table: &mut Table) {
    let conversion_index = frequency
        .conversion
        .as_ref()
        .and_then(|matcher| events.iter().position(|event| is_match_in_range(query, matcher, *event)));
    let mut user_table = Table::default();
    for &event in &events[..conversion_index.unwrap_or(events.len())] {
        if is_match_in_range(query, &frequency.events, event) {
            user_table.add(RowKey::from_event(query, None, event), &[1]);
        }
    }
    for (key, event_counts) in user_table.into_rows() {
        let mut users = vec![0; frequency.max_frequency];
        users[frequency.max_frequency.min(event_counts[0] as usize) - 1] = 1;
        let converters = if conversion_index.is_some() { users.clone() } else { vec![0; users.len()] };
        table.add(key, &[vec![1, event_counts[0]], users, converters].concat());
    }
}

pub fn finish(query: &Query, frequency: &Frequency, mut table: Table) -> QueryResult {
    table.add_ungrouped_row(query, None, 2 + 2 * frequency.max_frequency);
    let (rows, truncated) = table.select_rows(query.limit, |key, counters| {
        let (users, converters) = counters[2..].split_at(frequency.max_frequency);
        FrequencyRow {
            group: key.group,
            reach: counters[0] as u64,
            events: counters[1] as u64,
            users: to_user_counts(users),
            converters: frequency.conversion.is_some().then(|| to_user_counts(converters)),
        }
    });
    QueryResult::Frequency { rows, truncated }
}
