//! Scenarios that follow a production day: a history, a live feed with late events, and a nightly load.

use rand::Rng;
use rand::seq::IndexedRandom;
use userseq_model::{Event, MICROS_PER_DAY};
use userseq_reference::CommitKind;

use super::{Operation, Scenario, ScenarioSize, create_replacement, generate_query, generate_table_commit};
use crate::random::{ANALYST_SHAPE_COUNT, AdTraffic, Random, pick};

pub(super) fn generate_scenario(random: &mut Random, size: ScenarioSize) -> Scenario {
    let AdTraffic { domain, mut events } = AdTraffic::generate(random, size.domain, size.max_row_count);
    let generate_analyst_query = |random: &mut Random, index: usize| {
        let query = domain.generate_analyst_query(random, index % ANALYST_SHAPE_COUNT);
        Operation::Query(query, domain.generate_timestamp(random))
    };
    let (late_share, max_delay) = (pick(random, &[0.0, 0.05, 0.5]), pick(random, &[2, 60]) * MICROS_PER_DAY);
    events.sort_by_cached_key(|event| {
        event.timestamp + if random.random_bool(late_share) { random.random_range(0..max_delay) } else { 0 }
    });
    let live_events = events.split_off(events.len() * pick(random, &[100, 99, 90, 90, 50, 0]) / 100);
    let mut operations = Vec::new();
    let batch_row_count = live_events.len() / random.random_range(1..=size.max_commit_count) + 1;
    for batch in live_events.chunks(batch_row_count) {
        let repeated_rows = generate_corrections(random, &events, batch.len() / 200);
        operations.push(Operation::Commit(CommitKind::Live, [batch, &repeated_rows].concat()));
        if random.random_bool(0.3) {
            let shape_index = random.random_range(0..ANALYST_SHAPE_COUNT);
            operations.push(generate_analyst_query(random, shape_index));
        }
    }
    if random.random_bool(0.5) {
        // A few corrections hide single rows of the base. Many replace most of the delta.
        let sources = if random.random() { &events } else { &live_events };
        let row_count = pick(random, &[3, sources.len() / 200, sources.len() / 2]);
        operations.push(Operation::Commit(CommitKind::Bulk, generate_corrections(random, sources, row_count)));
    }
    if random.random_bool(0.2) {
        operations.push(Operation::Commit(CommitKind::Deletion(domain.generate_deletion(random)), Vec::new()));
    }
    if random.random_bool(0.2) {
        // The replacement begins at any point of the live feed.
        let range = domain.generate_time_range(random);
        operations.insert(random.random_range(0..=operations.len()), Operation::BeginReplacement(range.clone()));
        operations.push(create_replacement(range, generate_corrections(random, &events, events.len() / 2)));
    }
    if random.random_bool(0.2) {
        operations.push(Operation::Compact);
    }
    operations.insert(0, Operation::Commit(CommitKind::Bulk, events));
    operations.extend((0..2 * ANALYST_SHAPE_COUNT).map(|index| generate_analyst_query(random, index)));
    operations.extend((0..2 * ANALYST_SHAPE_COUNT).map(|index| {
        let query = domain.generate_varied_query(random, index % ANALYST_SHAPE_COUNT);
        Operation::Query(query, domain.generate_timestamp(random))
    }));
    while random.random_bool(0.5) {
        operations.push(generate_table_commit(random, &domain));
    }
    for _ in 0..size.query_count {
        operations.push(generate_query(random, &domain, &operations));
    }
    Scenario { schema: domain.schema.clone(), operations }
}

/// Draws `row_count` of `events`, and gives half of them the properties of another event of the same type.
fn generate_corrections(random: &mut Random, events: &[Event], row_count: usize) -> Vec<Event> {
    let mut rows: Vec<Event> = events.choose_multiple(random, row_count).cloned().collect();
    for row in rows.iter_mut().step_by(2) {
        if let Some(other) = events.choose_multiple(random, 4).find(|other| other.event_type == row.event_type) {
            row.properties = other.properties.clone();
        }
    }
    rows
}
