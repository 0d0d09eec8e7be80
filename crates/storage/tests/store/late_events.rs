//! Late events are checked against a base on disk without reading the base.

use std::ops::Range;
use std::sync::Arc;

use anyhow::Result;
use userseq_model::{Event, EventBatch, HashRange, OwnedId, Schema, Sequence};
use userseq_storage::{ColumnCache, MemoryDisk, Slice, Store, StoreOptions};

use crate::model::DIRECTORY;

const USER_COUNT: u64 = 20_000;
const BASE_EVENT_COUNT: u64 = 1_000_000;
const MICROS_PER_EVENT: i64 = 2_000_003;

/// Event `index` of the base, or with `is_new` one that differs from it by a microsecond. User 0 has a tenth of them.
fn create_event(index: u64, is_new: bool) -> Event {
    let user = if index.is_multiple_of(10) { 0 } else { index * 7919 % USER_COUNT };
    Event {
        user_id: OwnedId::parse(&user.to_string()),
        timestamp: index as i64 * MICROS_PER_EVENT + i64::from(is_new),
        event_type: if index.is_multiple_of(7) { "click" } else { "view" }.to_owned(),
        event_id: OwnedId::parse(&index.to_string()),
        properties: Default::default(),
    }
}

fn encode_slice(events: impl Iterator<Item = Event>) -> Result<Slice> {
    Ok(Slice::from_batches(&[EventBatch::from_events(&Schema::default(), &Vec::from_iter(events))])?)
}

fn open_loaded_store(column_cache: &Arc<ColumnCache>) -> Result<Store> {
    let options = StoreOptions { column_cache: column_cache.clone(), ..StoreOptions::default() };
    let store = Store::open(Arc::new(MemoryDisk::new()), DIRECTORY, HashRange::FULL, options)?;
    let slice = encode_slice((0..BASE_EVENT_COUNT).map(|index| create_event(index, false)))?;
    store.apply_load(Sequence(1), store.prepare_load(&Schema::default(), &[slice])?)?;
    Ok(store)
}

/// Commits, at each of `sequences`, 50 new events from the last twentieth of the base's time. Returns the bytes read.
fn apply_late_events(store: &Store, cache: &ColumnCache, sequences: Range<u64>) -> Result<u64> {
    let previous_bytes = cache.get_statistics().read_bytes;
    for sequence in sequences {
        let events = (0..50).map(|index| create_event(BASE_EVENT_COUNT - sequence - index * 1000, true));
        store.apply_live(Sequence(sequence), &Schema::default(), &[encode_slice(events)?])?;
    }
    Ok(cache.get_statistics().read_bytes - previous_bytes)
}

#[test]
fn one_late_event_reads_a_few_pages() -> Result<()> {
    let cache = Arc::new(ColumnCache::new(0));
    let store = open_loaded_store(&cache)?;
    let previous_bytes = cache.get_statistics().read_bytes;
    store.apply_live(Sequence(2), &Schema::default(), &[encode_slice([create_event(500_001, true)].into_iter())?])?;
    let read_bytes = cache.get_statistics().read_bytes - previous_bytes;
    assert!(read_bytes <= 200 << 10, "{read_bytes} of {} bytes", store.statistics().disk_bytes);
    Ok(())
}

#[test]
fn a_stream_of_late_events_soon_reads_almost_nothing_and_duplicates_are_still_found() -> Result<()> {
    let cache = Arc::new(ColumnCache::new(256 << 10));
    let store = open_loaded_store(&cache)?;
    apply_late_events(&store, &cache, 2..30)?;
    let read_bytes = apply_late_events(&store, &cache, 30..70)?;
    assert!(read_bytes / 2000 < 1000, "2,000 late events read {read_bytes} bytes");

    let indexes = (0..BASE_EVENT_COUNT).step_by(9973).chain(BASE_EVENT_COUNT - 100..BASE_EVENT_COUNT);
    store.apply_live(
        Sequence(70),
        &Schema::default(),
        &[encode_slice(indexes.map(|index| create_event(index, false)))?],
    )?;
    assert_eq!(store.snapshot(Sequence(70))?.count_events()?, BASE_EVENT_COUNT + 68 * 50);
    Ok(())
}
