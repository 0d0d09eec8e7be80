//! Scenarios over a small [`Domain`], with every kind of commit in random order.

use rand::Rng;
use userseq_model::{DeclaredKey, OwnedId};
use userseq_reference::CommitKind;

use super::{Operation, Scenario, ScenarioSize, create_replacement, generate_query, generate_table_commit};
use crate::random::{Domain, Random, pick};

pub(super) fn generate_scenario(random: &mut Random, size: ScenarioSize) -> Scenario {
    let domain = Domain::generate(random, size.domain);
    let commit_count = random.random_range(1..=size.max_commit_count);
    let early_property_count = pick(random, &[0, 2, usize::MAX, usize::MAX, usize::MAX]);
    let (mut operations, mut earlier_events) = (Vec::new(), Vec::new());
    let mut replaced_range = None;
    let mut key = DeclaredKey::default();
    if size.has_key {
        key = DeclaredKey::new((0..random.random_range(1..=2)).map(|_| pick(random, &domain.schema.properties).name));
        operations.push(Operation::Commit(CommitKind::Key(key.clone()), Vec::new()));
    }
    for commit_index in 0..commit_count {
        let max_row_count = size.max_row_count / commit_count / pick(random, &[1, 1, 1, 20]);
        let row_count = random.random_range(0..=max_row_count.max(1));
        let mut rows = domain.generate_rows(random, row_count, &earlier_events);
        if commit_index < commit_count / 2 {
            for property in domain.schema.properties.iter().skip(early_property_count) {
                rows.iter_mut().for_each(|row| drop(row.properties.remove(&property.name)));
            }
        }
        // A load keeps the stored values of a column that its files lack.
        if row_count % 3 == 0 {
            let property = &domain.schema.properties[row_count / 3 % domain.schema.properties.len()];
            rows.iter_mut().for_each(|row| drop(row.properties.remove(&property.name)));
        }
        earlier_events.extend(rows.iter().cloned());
        // A load is refused if only one of two rows with the same `event_id` or generated id has the key.
        for row in &mut rows {
            if key.get_names().iter().any(|name| !row.properties.contains_key(name)) {
                match &mut row.event_id {
                    OwnedId::Generated(id) => id.source.0 ^= 1,
                    event_id => *event_id = OwnedId::parse(&format!("keyless-{}", event_id.as_id())),
                }
            }
        }
        operations.push(match replaced_range.take_if(|_| random.random_bool(0.5)) {
            Some(range) => create_replacement(range, rows),
            None => Operation::Commit(pick(random, &[CommitKind::Live, CommitKind::Live, CommitKind::Bulk]), rows),
        });
        if replaced_range.is_none() && random.random_bool(0.25) {
            operations
                .push(Operation::BeginReplacement(replaced_range.insert(domain.generate_time_range(random)).clone()));
        }
        while random.random_bool(0.25) {
            operations.push(generate_table_commit(random, &domain));
        }
        match random.random_range(0..6) {
            0 => operations.push(Operation::Compact),
            1 => operations.push(generate_query(random, &domain, &operations)),
            2 => operations.push(Operation::Commit(CommitKind::Deletion(domain.generate_deletion(random)), Vec::new())),
            _ => {}
        }
    }
    for _ in 0..size.query_count {
        operations.push(generate_query(random, &domain, &operations));
    }
    Scenario { schema: domain.schema.clone(), operations }
}
