//! A user of any size is built and exported in parts of bounded size.

use std::collections::BTreeSet;
use std::sync::Arc;

use anyhow::Result;
use userseq_model::{
    DeclaredKey, Event, EventBatch, GeneratedId, HashRange, OwnedId, PropertyType, Schema, Sequence, Value,
};
use userseq_storage::{
    MemoryDisk, MergeInput, Origins, PageLimits, ReadPosition, Slice, Snapshot, Store, StoreOptions,
};

use crate::model::{DIRECTORY, create_generated_id, create_source};
use crate::scan::scan_with_schema;

const EVENT_COUNT: u64 = 6000;
const BLOCK_ROWS: usize = 500;
const URL_BYTES: usize = 200;
const MAX_DICTIONARY_BYTES: usize = 40_000;

/// Returns the timestamp and the event id of the event at an index.
type KeyFunction = fn(u64) -> (i64, OwnedId);

const KEY_FUNCTIONS: [KeyFunction; 4] = [
    |index| (index as i64, OwnedId::Integer(index)),
    |index| (5, OwnedId::Integer(index)),
    |index| ((index % 3) as i64, OwnedId::parse(&format!("id-{index}"))),
    |index| (5, create_generated_id(index % 5, index)),
];

fn create_schema() -> Result<Schema> {
    let mut schema = Schema::default();
    schema.add_property("url", PropertyType::String)?;
    Ok(schema)
}

/// Returns events with unique URLs in no order. User 0 has nine in ten.
fn create_events(get_key: KeyFunction) -> Vec<Event> {
    let create_event = |index: u64| Event {
        user_id: OwnedId::Integer(if index.is_multiple_of(10) { index } else { 0 }),
        timestamp: get_key(index).0,
        event_type: if index.is_multiple_of(7) { "view" } else { "click" }.into(),
        event_id: get_key(index).1,
        properties: [("url".to_owned(), Value::String(format!("{:0URL_BYTES$}", index * 31 % EVENT_COUNT)))].into(),
    };
    (0..EVENT_COUNT).map(|index| create_event(index * 7919 % EVENT_COUNT)).collect()
}

fn create_slices(events: &[Event]) -> Result<Vec<Slice>> {
    let schema = create_schema()?;
    events.chunks(100).map(|events| Ok(Slice::from_batches(&[EventBatch::from_events(&schema, events)])?)).collect()
}

fn open_store(disk: &MemoryDisk, max_dictionary_bytes: usize) -> Result<Store> {
    let options = StoreOptions { block_rows: BLOCK_ROWS, max_dictionary_bytes, ..StoreOptions::default() };
    Ok(Store::open(Arc::new(disk.clone()), DIRECTORY, HashRange::FULL, options)?)
}

/// Applies each event twice, in live commits of 100 events.
fn apply_live_twice(store: &Store, events: &[Event]) -> Result<()> {
    let slices = create_slices(events)?;
    for (slices, sequence) in slices.chunks(1).chain([&slices[..]]).zip(1..) {
        store.apply_live(Sequence(sequence), &create_schema()?, slices)?;
    }
    Ok(())
}

fn assert_same_events(actual: &[Event], expected: &[Event]) {
    let describe = |events: &[Event]| BTreeSet::from_iter(events.iter().map(|event| format!("{event:?}")));
    assert_eq!(actual.len(), expected.len());
    assert!(describe(actual) == describe(expected));
}

fn assert_bounded_runs(store: &Store, max_dictionary_bytes: usize, expected: &[Event]) -> Result<()> {
    let snapshot = store.snapshot(store.applied_sequence())?;
    for run in snapshot.runs().iter().map(|view| view.run()) {
        assert!(run.blocks().iter().all(|block| block.event_count <= 2 * BLOCK_ROWS));
        assert!(run.open_reader().dictionary(0)?.len() * URL_BYTES <= 2 * max_dictionary_bytes);
    }
    assert_same_events(&scan_with_schema(&snapshot, &create_schema()?)?, expected);
    Ok(())
}

#[test]
fn merges_bound_the_blocks_and_dictionaries_of_one_user() -> Result<()> {
    for events in KEY_FUNCTIONS.map(create_events) {
        for max_dictionary_bytes in [MAX_DICTIONARY_BYTES, 1 << 30] {
            let disk = MemoryDisk::new();
            let store = open_store(&disk, max_dictionary_bytes)?;
            apply_live_twice(&store, &events)?;
            store.compact()?;
            drop(store);
            let store = open_store(&disk, max_dictionary_bytes)?;
            store.apply_live(Sequence(1000), &create_schema()?, &create_slices(&events)?)?;
            assert_bounded_runs(&store, max_dictionary_bytes, &events)?;
        }
    }
    Ok(())
}

#[test]
fn loads_bound_the_blocks_and_dictionaries_of_one_user() -> Result<()> {
    for events in KEY_FUNCTIONS.map(create_events) {
        let store = open_store(&MemoryDisk::new(), MAX_DICTIONARY_BYTES)?;
        let slices = create_slices(&[&events[..], &events].concat())?;
        store.apply_load(Sequence(1), store.prepare_load(&create_schema()?, &slices)?)?;
        assert_bounded_runs(&store, MAX_DICTIONARY_BYTES, &events)?;
    }
    Ok(())
}

/// Returns copies of one event of each of two types, and a few other events. Two in three copies have the first URL.
fn create_copies(event_id: &OwnedId, url_count: u64) -> Vec<Event> {
    let create_event = |index: u64| Event {
        user_id: OwnedId::Integer(0),
        timestamp: if index % 1000 == 999 { index as i64 } else { 3000 },
        event_type: if index.is_multiple_of(7) { "view" } else { "click" }.into(),
        event_id: event_id.clone(),
        properties: [("url".to_owned(), format!("{:0URL_BYTES$}", index % 3 / 2 * index % url_count).as_str().into())]
            .into(),
    };
    (0..EVENT_COUNT).map(create_event).collect()
}

/// Asserts that a load of `slices` in small blocks, in memory or from files, equals the load in one block.
/// Returns the number of events.
fn assert_same_load_as_one_block(slices: &[Slice], key: &DeclaredKey) -> Result<usize> {
    let load_slices = |store: &Store, slices: &[Slice]| -> Result<_> {
        // The input order is that of the origins, which is the reverse of that of the inputs.
        let inputs = slices.iter().zip(0..).map(|(slice, index)| MergeInput::new(slice.clone(), Origins::Fixed(index)));
        let inputs = Vec::from_iter(Vec::from_iter(inputs).into_iter().rev());
        let load = store
            .prepare_load_in_jobs(&create_schema()?, key.clone(), Default::default(), 1, |_| Ok(inputs.clone()))?;
        let counts = load.get_counts().clone();
        store.apply_load(store.applied_sequence().next(), load)?;
        Ok(counts)
    };
    let large_store = Store::open(Arc::new(MemoryDisk::new()), DIRECTORY, HashRange::FULL, StoreOptions::default())?;
    let expected_counts = load_slices(&large_store, slices)?;
    let expected = scan_with_schema(&large_store.snapshot(Sequence(1))?, &create_schema()?)?;
    let open_file = |slice: &Slice| Slice::open_file(Arc::new(slice.as_bytes().clone()), "file");
    let stored_slices = slices.iter().map(open_file).collect::<Result<Vec<_>, _>>()?;
    for max_dictionary_bytes in [MAX_DICTIONARY_BYTES, 1 << 30] {
        let store = open_store(&MemoryDisk::new(), max_dictionary_bytes)?;
        for slices in [slices, &stored_slices] {
            assert_eq!(load_slices(&store, slices)?, expected_counts);
            assert_bounded_runs(&store, max_dictionary_bytes, &expected)?;
        }
    }
    Ok(expected.len())
}

#[test]
fn loads_divide_the_copies_of_one_event() -> Result<()> {
    for event_id in [OwnedId::MISSING, create_generated_id(0, 3), OwnedId::Integer(7), OwnedId::parse("id")] {
        for url_count in [1, EVENT_COUNT] {
            let slices = create_slices(&create_copies(&event_id, url_count))?;
            let expected_count = if event_id == OwnedId::MISSING { EVENT_COUNT as usize } else { 8 };
            assert_eq!(assert_same_load_as_one_block(&slices, &DeclaredKey::default())?, expected_count);
        }
    }
    Ok(())
}

#[test]
fn loads_rank_the_positions_of_one_timestamp_and_drop_a_repeated_file() -> Result<()> {
    for url_count in [1, EVENT_COUNT] {
        let mut events = create_copies(&OwnedId::MISSING, url_count);
        for (event, index) in events.iter_mut().zip(0..) {
            event.event_id =
                OwnedId::Generated(GeneratedId::from_position(create_source(index % 2), index * 7919 % EVENT_COUNT));
        }
        let slices = create_slices(&[&events[..], &events].concat())?;
        assert_eq!(assert_same_load_as_one_block(&slices, &DeclaredKey::default())?, events.len());
        let keys =
            BTreeSet::from_iter(events.iter().map(|event| (event.timestamp, &event.event_type, &event.properties)));
        assert_eq!(assert_same_load_as_one_block(&slices, &DeclaredKey::new(["url"]))?, keys.len());
    }
    Ok(())
}

#[test]
fn an_id_matches_its_copy_with_other_values_in_any_time_slice() -> Result<()> {
    let events = create_events(KEY_FUNCTIONS[3]);
    let pairs = events.iter().zip(events.iter().rev());
    let changed =
        Vec::from_iter(pairs.map(|(event, other)| Event { properties: other.properties.clone(), ..event.clone() }));
    let (store, schema) = (open_store(&MemoryDisk::new(), MAX_DICTIONARY_BYTES)?, create_schema()?);
    store.apply_live(Sequence(1), &schema, &create_slices(&[&events[..], &changed].concat())?)?;
    store.apply_live(Sequence(2), &schema, &create_slices(&changed)?)?;
    assert_bounded_runs(&store, MAX_DICTIONARY_BYTES, &events)?;
    store.apply_load(Sequence(3), store.prepare_load(&schema, &create_slices(&changed)?)?)?;
    assert_bounded_runs(&store, MAX_DICTIONARY_BYTES, &changed)
}

#[test]
fn loads_divide_the_copies_that_keep_their_occurrences() -> Result<()> {
    let mut events = create_copies(&OwnedId::MISSING, 1);
    for (event, index) in events.iter_mut().zip(0..) {
        // A restore that release 0.4.0 staged has this flag.
        let kept_flag = u32::from(index / 100 % 5 != 0) << 31;
        event.event_id = OwnedId::Generated(GeneratedId::from_occurrence((index * 7919 % 4000 * 2) | kept_flag));
    }
    assert_eq!(assert_same_load_as_one_block(&create_slices(&events)?, &DeclaredKey::default())?, events.len());
    Ok(())
}

/// Returns the batches of each page. The pages come from each of `snapshots` in turn.
fn read_pages(snapshots: &[Snapshot], limits: PageLimits) -> Result<Vec<Vec<EventBatch>>> {
    let (mut pages, mut position) = (Vec::new(), Some(ReadPosition::from_hash(0)));
    while let Some(start) = position {
        let snapshot = &snapshots[pages.len() % snapshots.len()];
        let batches;
        (batches, position) =
            snapshot.read_page(&start, snapshot.estimate_page_range(&start, u64::MAX, limits).last, limits)?;
        pages.push(batches.collect());
    }
    Ok(pages)
}

#[test]
fn pages_of_one_user_are_bounded_and_continue_on_other_runs() -> Result<()> {
    let limits = PageLimits { row_count: 1 << 20, byte_count: 100_000, property_count: 0 };
    for events in KEY_FUNCTIONS.map(create_events) {
        let store = open_store(&MemoryDisk::new(), 1 << 30)?;
        apply_live_twice(&store, &events)?;
        let unmerged = store.snapshot(store.applied_sequence())?;
        store.compact()?;
        let pages = read_pages(&[unmerged, store.snapshot(store.applied_sequence())?], limits)?;
        for batches in &pages {
            assert!(batches.iter().map(EventBatch::len).sum::<usize>() * URL_BYTES <= 2 * limits.byte_count);
        }
        assert_same_events(&Vec::from_iter(pages.iter().flatten().flat_map(EventBatch::iter_events)), &events);
    }
    Ok(())
}

#[test]
fn batches_are_bounded_once_repeated_strings_and_nulls_are_expanded() -> Result<()> {
    let mut events = create_events(KEY_FUNCTIONS[0]);
    events
        .iter_mut()
        .for_each(|event| event.properties = [("url".to_owned(), "a".repeat(1000).as_str().into())].into());
    let snapshot = Snapshot::from_batches(&create_schema()?, &[EventBatch::from_events(&create_schema()?, &events)])?;
    for (property_count, max_row_count) in [(0, 1000), (1000, 100)] {
        let limits = PageLimits { row_count: 1 << 20, byte_count: 1_000_000, property_count };
        let row_counts =
            Vec::from_iter(read_pages(std::slice::from_ref(&snapshot), limits)?.iter().flatten().map(EventBatch::len));
        assert!(row_counts.iter().all(|&row_count| row_count <= max_row_count), "{row_counts:?}");
        assert_eq!(row_counts.iter().sum::<usize>(), events.len());
    }
    Ok(())
}
