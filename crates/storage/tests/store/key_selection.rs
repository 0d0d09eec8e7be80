//! The selection of events by user hash and timestamp.

use std::collections::HashSet;

use userseq_model::{Event, EventBatch, EventKey, HashRange, OwnedId, Schema};
use userseq_storage::Snapshot;

#[test]
fn exactly_the_events_with_the_keys_are_selected() {
    let create_event = |index: u64| Event {
        // One user has half of the events.
        user_id: OwnedId::Integer(index % 2 * (index % 997)),
        timestamp: (index / 6) as i64,
        event_type: format!("type{}", index % 3),
        event_id: OwnedId::Integer(index),
        properties: Default::default(),
    };
    let get_key = |event: &Event| EventKey { user_hash: event.user_id.as_id().hash_user(), timestamp: event.timestamp };
    let (schema, events) = (Schema::default(), Vec::from_iter((0..60_000).map(create_event)));
    let snapshot = Snapshot::from_batches(&schema, &[EventBatch::from_events(&schema, &events)]).unwrap();
    for step in [7, 9_001, 70_000] {
        let mut keys = Vec::from_iter((0..140_000).rev().step_by(step).map(|index| get_key(&create_event(index))));
        keys.sort();
        let batches = snapshot.select_keys(&keys, usize::MAX).unwrap().unwrap().read_batches(HashRange::FULL);
        let selected = Vec::from_iter(batches.flat_map(|batch| Vec::from_iter(batch.unwrap().iter_events())));
        let expected: HashSet<_> = events.iter().filter(|event| keys.binary_search(&get_key(event)).is_ok()).collect();
        assert!(selected.is_empty() || snapshot.select_keys(&keys, selected.len() - 1).unwrap().is_none());
        assert_eq!((selected.len(), HashSet::from_iter(&selected)), (expected.len(), expected));
    }
}
