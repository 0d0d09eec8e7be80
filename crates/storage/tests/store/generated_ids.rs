//! The encodings of generated ids, and the check that precedes the declaration of a key.

use std::collections::BTreeSet;
use std::sync::Arc;

use anyhow::Result;
use userseq_model::{DeclaredKey, Event, EventBatch, GeneratedId, HashRange, OwnedId, Schema, Sequence};
use userseq_storage::{MemoryDisk, Slice, Store, StoreOptions};

use crate::compatibility::export_events;
use crate::model::{DIRECTORY, Model, create_generated_id, create_rng, create_source, get_sort_key, open_store};

/// Enough for several pages of ids.
const EVENT_COUNT: u64 = 50_000;

/// Returns the id of the event at an index.
type IdFunction = fn(u64) -> OwnedId;

fn create_events(create_id: IdFunction) -> Vec<Event> {
    let create_event = |index: u64| Event {
        user_id: OwnedId::Integer(index % 500),
        timestamp: index as i64,
        event_type: "view".into(),
        event_id: create_id(index),
        properties: Default::default(),
    };
    (0..EVENT_COUNT).map(create_event).collect()
}

/// Loads `events` in two commits of cut slices, and merges them.
fn load_events(events: &[Event]) -> Result<Store> {
    let schema = Schema::default();
    let store = Store::open(Arc::new(MemoryDisk::new()), DIRECTORY, HashRange::FULL, StoreOptions::default())?;
    for (events, sequence) in events.chunks(events.len() / 2).zip(1..) {
        let slice = Slice::from_batches(&[EventBatch::from_events(&schema, events)])?;
        let slices: Vec<Slice> = HashRange::FULL.split(3).map(|range| slice.cut(range)).collect::<Result<_, _>>()?;
        slices.iter().try_for_each(|slice| slice.validate(&schema))?;
        store.apply_load(Sequence(sequence), store.prepare_load(&schema, &slices)?)?;
    }
    store.compact()?;
    Ok(store)
}

#[test]
fn each_kind_of_id_is_stored_exactly_and_within_its_size() -> Result<()> {
    let base_bytes = load_events(&create_events(|_| OwnedId::Integer(0)))?.statistics().visible_bytes;
    let cases: [(IdFunction, u64); 6] = [
        (|index| create_generated_id(index % 4, 0), 2),
        (|index| create_generated_id(index / 1000, index % 1000), 6 + 10),
        (|index| create_generated_id(index, 0), 63),
        (|index| create_generated_id(index % 16, (1 << 32) - 1000 + index / 16), 4 + 12),
        (|index| if index % 3 == 0 { OwnedId::Integer(index) } else { create_generated_id(index % 2, 0) }, 2 + 16),
        (|index| if index == 7 { create_generated_id(0, 5) } else { OwnedId::parse(&format!("e{index}")) }, 80),
    ];
    for (create_id, max_bits) in cases {
        let mut events = create_events(create_id);
        let store = load_events(&events)?;
        events.sort_by_cached_key(get_sort_key);
        assert!(export_events(&store)? == events, "the ids of {max_bits} bits differ");
        let bits = (store.statistics().visible_bytes - base_bytes) * 8 / EVENT_COUNT;
        assert!(bits <= max_bits, "{bits} bits instead of {max_bits}");
    }
    Ok(())
}

#[test]
fn the_positions_of_rows_without_ties_become_rank_0() -> Result<()> {
    let events = create_events(|index| OwnedId::Generated(GeneratedId::from_position(create_source(0), index << 20)));
    let exported = export_events(&load_events(&events)?)?;
    assert_eq!(exported.len(), events.len());
    assert!(exported.iter().all(|event| event.event_id == create_generated_id(0, 0)));
    Ok(())
}

#[test]
fn a_key_collision_is_found_exactly_if_two_visible_events_share_the_key() -> Result<()> {
    let mut outcomes = BTreeSet::new();
    for seed in 0..20 {
        let (store, mut model, mut rng) = (open_store(&MemoryDisk::new(), DIRECTORY)?, Model::new(), create_rng(seed));
        for step in 0..10 {
            match step % 4 {
                3 => model.commit_deletion(&mut rng).apply(&store)?,
                remainder => model.commit_random(&mut rng, remainder == 2).apply(&store)?,
            }
            let (events, snapshot) = (export_events(&store)?, store.snapshot(store.applied_sequence())?);
            for names in [&["page"][..], &["page", "revenue"], &["absent"]] {
                let (mut identities, mut collisions) = (BTreeSet::new(), BTreeSet::new());
                for Event { user_id, timestamp, event_type, properties, .. } in &events {
                    let values: Option<Vec<_>> = names.iter().map(|&name| properties.get(name)).collect();
                    if values.is_some_and(|values| !identities.insert((user_id, timestamp, event_type, values))) {
                        collisions.insert((user_id, timestamp, event_type));
                    }
                }
                match snapshot.find_key_collision(HashRange::FULL, &DeclaredKey::new(names.iter().copied()))? {
                    Some(found) => assert!(collisions.contains(&(&found.user_id, &found.timestamp, &found.event_type))),
                    None => assert!(collisions.is_empty(), "seed {seed}: {collisions:?}"),
                }
                outcomes.insert(collisions.is_empty());
            }
        }
    }
    assert_eq!(outcomes.len(), 2);
    Ok(())
}
