//! Stores and slices of wide logs.

use std::sync::Arc;

use anyhow::Result;
use rand::Rng;
use userseq_model::{Event, EventBatch, HashRange, PropertyColumn, PropertyType, Sequence, SparseColumn, Value};
use userseq_storage::{MemoryDisk, MergeInput, Origins, RunReader, Slice, Snapshot, Store, StoreOptions};

use crate::corruption::recompute_checksums;
use crate::model::{DIRECTORY, create_rng, get_sort_key};
use crate::scan::scan_with_schema;
use crate::wide_events::{MIN_USER_COUNT, create_schema, generate_events};

const USER_COUNT: usize = 4000;

pub fn create_slice(events: &[Event]) -> Result<Slice> {
    Ok(Slice::from_batches(&[EventBatch::from_events(&create_schema(), events)])?)
}

/// Loads `events` as two slices, each cut in three.
fn load_store(events: &[Event]) -> Result<Store> {
    let options = StoreOptions { block_rows: 40_000, ..StoreOptions::default() };
    let (store, mut slices) =
        (Store::open(Arc::new(MemoryDisk::new()), DIRECTORY, HashRange::FULL, options)?, Vec::new());
    for events in events.chunks(events.len().div_ceil(2)) {
        let slice = create_slice(events)?;
        for range in HashRange::FULL.split(3) {
            slices.push(Slice::decode(slice.cut(range)?.as_bytes().clone())?);
        }
    }
    slices.iter().try_for_each(|slice| slice.validate(&create_schema()))?;
    store.apply_load(Sequence(1), store.prepare_load(&create_schema(), &slices)?)?;
    Ok(store)
}

fn check_events(snapshot: &Snapshot, mut expected: Vec<Event>) -> Result<()> {
    let mut exported = Vec::new();
    for batch in snapshot.read_batches(HashRange::FULL) {
        exported.extend(batch?.iter_events());
    }
    expected.sort_by_cached_key(get_sort_key);
    for mut found in [scan_with_schema(snapshot, &create_schema())?, exported] {
        found.sort_by_cached_key(get_sort_key);
        assert_eq!(found.len(), expected.len());
        assert_eq!(found.iter().zip(&expected).find(|(found, expected)| found != expected), None);
    }
    Ok(())
}

#[test]
fn wide_events_survive_cuts_loads_slice_merges_and_compaction() -> Result<()> {
    let (loaded, live) = (generate_events(1, USER_COUNT / 2), generate_events(2, USER_COUNT / 20));
    let store = load_store(&loaded)?;
    let create_input = |events: &[Event]| {
        Ok(MergeInput { slice: create_slice(events)?, origins: Origins::Stored, excluded_origins: Vec::new() })
    };
    let inputs =
        [&live[..100], &live[100..], &loaded[..500]].map(create_input).into_iter().collect::<Result<Vec<_>>>()?;
    let merged = Slice::merge(&inputs, &Vec::from_iter(HashRange::FULL.split(4)))?;
    merged.validate(&create_schema())?;
    store.apply_live(Sequence(2), &create_schema(), &[merged])?;
    store.compact()?;
    check_events(&store.snapshot(Sequence(2))?, [loaded, live].concat())
}

#[test]
fn a_slice_takes_sparse_and_dense_columns_of_one_property() -> Result<()> {
    let (schema, events) = (create_schema(), generate_events(7, 50));
    let (dense_events, sparse_events) = events.split_at(events.len() / 2);
    let mut sparse_batch = EventBatch::from_events(&schema, sparse_events);
    for (name, column) in &mut sparse_batch.properties {
        let cells = sparse_events.iter().zip(0..).filter_map(|(event, row)| Some((row, event.properties.get(name)?)));
        let (rows, values): (Vec<u32>, Vec<_>) = cells.unzip();
        let values = PropertyColumn::from_values(column.property_type(), values.into_iter()).unwrap();
        *column = SparseColumn { rows, values, row_count: sparse_events.len() }.into();
    }
    let slice = Slice::from_batches(&[EventBatch::from_events(&schema, dense_events), sparse_batch])?;
    let store = Store::open(Arc::new(MemoryDisk::new()), DIRECTORY, HashRange::FULL, StoreOptions::default())?;
    store.apply_live(Sequence(1), &schema, &[slice])?;
    check_events(&store.snapshot(Sequence(1))?, events)
}

/// Asserts that the candidates for `value` are exactly the entries that have it.
fn check_candidates(run: &RunReader, property_index: usize, property_type: PropertyType, value: i64) -> Result<()> {
    let candidates = run.find_candidates(property_index, property_type, &[value..=value])?.expect("it is indexed");
    assert!(!candidates.is_empty());
    for section in run.find_blocks(HashRange::FULL).flat_map(|block| block.sections()) {
        let (offsets, values) = (section.user_offsets()?, section.property(property_index)?.values);
        let has_value =
            |&entry: &usize| (offsets.get(entry)..offsets.get(entry + 1)).any(|row| values.get(row as usize) == value);
        assert_eq!(
            Vec::from_iter(candidates.iter_entries(&section)),
            Vec::from_iter((0..section.entry_count()).filter(has_value))
        );
    }
    Ok(())
}

#[test]
fn encodings_and_indexes_are_chosen_from_the_data() -> Result<()> {
    let events = generate_events(3, USER_COUNT);
    let snapshot = load_store(&events)?.snapshot(Sequence(1))?;
    let [view] = snapshot.runs() else { panic!("the load has several runs") };
    let (run, schema) = (view.run().open_reader(), create_schema());
    let find_index = |name: &str| schema.properties.iter().position(|property| property.name == name).unwrap();
    // The ids and the auction take 31 bytes, and one column for each sparse property would add 35.
    assert!(run.byte_count() < 62 * events.len(), "{} bytes for {} events", run.byte_count(), events.len());

    let code = run.dictionary(find_index("advertiser"))?.find("advertiser 7")?.unwrap() as i64 + 1;
    check_candidates(&run, find_index("advertiser"), PropertyType::String, code)?;
    let Value::Integer(account) = events[0].properties["account"] else { panic!("an account is an integer") };
    check_candidates(&run, find_index("account"), PropertyType::Integer, account)?;
    assert!(run.find_candidates(find_index("auction"), PropertyType::String, &[1..=1])?.is_none());
    assert!(run.find_candidates(find_index("advertiser"), PropertyType::String, &[0..=1])?.is_none());
    let section = run.read_block(0)?.sections().max_by_key(|section| section.row_count()).unwrap();
    assert!(section.read_entry_property(find_index("agent"), PropertyType::String)?.is_some());
    assert!(section.read_entry_property(find_index("advertiser"), PropertyType::String)?.is_none());
    Ok(())
}

#[test]
fn malformed_wide_slice_with_valid_checksums_is_rejected_or_harmless() -> Result<()> {
    check_malformed_slices(&generate_events(4, MIN_USER_COUNT))
}

/// Returns events whose only property has so many unique UUIDs that a slice leaves them unsorted.
fn generate_unique_auctions() -> Vec<Event> {
    let mut events = generate_events(6, 2 * MIN_USER_COUNT);
    for event in &mut events {
        event.properties.retain(|name, value| name == "auction" && *value != "none".into());
    }
    events
}

#[test]
fn unsorted_uuids_survive_cuts_merges_and_loads() -> Result<()> {
    let mut events = generate_unique_auctions();
    events[0].properties = events[5000].properties.clone();
    let slice = create_slice(&events)?;
    let cut_input = |range| Ok(MergeInput::new(slice.cut(range)?, Origins::Stored));
    let merged =
        Slice::merge(&HashRange::FULL.split(3).map(cut_input).collect::<Result<Vec<_>>>()?, &[HashRange::FULL])?;
    merged.validate(&create_schema())?;
    let store = Store::open(Arc::new(MemoryDisk::new()), DIRECTORY, HashRange::FULL, StoreOptions::default())?;
    store.apply_load(Sequence(1), store.prepare_load(&create_schema(), &[merged])?)?;
    check_events(&store.snapshot(Sequence(1))?, events)
}

#[test]
fn malformed_slice_of_unsorted_uuids_is_rejected_or_harmless() -> Result<()> {
    check_malformed_slices(&generate_unique_auctions())
}

fn check_malformed_slices(events: &[Event]) -> Result<()> {
    let (bytes, rng) = (create_slice(events)?.as_bytes().clone(), &mut create_rng(4));
    let mut outcome_counts = [0; 2];
    for _ in 0..400 {
        let mut malformed = bytes.to_vec();
        // Half of the changes hit the footer or the columns just before it.
        let first_offset = if rng.random() { 0 } else { bytes.len() - 12_000 };
        malformed[rng.random_range(first_offset..bytes.len() - 24)] ^= 1 << rng.random_range(0..8);
        let slice = Slice::decode(recompute_checksums(&malformed)).ok();
        let slice = slice.filter(|slice| slice.validate(&create_schema()).is_ok());
        outcome_counts[usize::from(slice.is_some())] += 1;
        if let Some(slice) = slice {
            let parts = HashRange::FULL.split(2).map(|range| slice.cut(range)).collect::<Result<Vec<_>, _>>()?;
            parts.iter().try_for_each(|part| part.validate(&create_schema()))?;
            let store = Store::open(Arc::new(MemoryDisk::new()), DIRECTORY, HashRange::FULL, StoreOptions::default())?;
            store.apply_live(Sequence(1), &create_schema(), &parts)?;
            assert_eq!(store.statistics().event_count, slice.row_count() as u64);
        }
    }
    assert!(outcome_counts.iter().all(|count| *count > 20), "rejected and accepted slices: {outcome_counts:?}");
    Ok(())
}

#[test]
fn a_first_load_caches_its_dictionaries_and_indexes() -> Result<()> {
    let options = StoreOptions { indexes_all_properties: true, ..StoreOptions::default() };
    let (cache, store) =
        (options.column_cache.clone(), Store::open(Arc::new(MemoryDisk::new()), DIRECTORY, HashRange::FULL, options)?);
    let load = store.prepare_load(&create_schema(), &[create_slice(&generate_events(5, MIN_USER_COUNT))?])?;
    store.warm_up_load(&load, &[HashRange::FULL])?;
    store.apply_load(Sequence(1), load)?;
    let (run, read_bytes) =
        (store.snapshot(Sequence(1))?.runs()[0].run().open_reader(), cache.get_statistics().read_bytes);
    let code = run.dictionary(0)?.find_lower_bound("advertiser 3")? as i64 + 1;
    assert!(run.find_candidates(0, PropertyType::String, &[code..=code])?.is_some());
    assert_eq!(cache.get_statistics().read_bytes, read_bytes);
    Ok(())
}
