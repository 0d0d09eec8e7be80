//! Work that is done ahead of a commit or a swap leaves nothing to read afterwards.

use std::sync::Arc;

use anyhow::Result;
use userseq_model::{DeletionFilter, Event, EventBatch, HashRange, OwnedId, Sequence};
use userseq_storage::{ColumnCache, MemoryDisk, Slice, Store, StoreOptions, SummaryKey, WarmUpBudget};

use crate::model::{DIRECTORY, create_schema};

const FIRST_HALF: HashRange = HashRange { first: 0, last: u64::MAX / 2 };

fn open_store() -> Result<(Store, Arc<ColumnCache>)> {
    let options = StoreOptions { block_rows: 100, ..StoreOptions::default() };
    let cache = options.column_cache.clone();
    Ok((Store::open(Arc::new(MemoryDisk::new()), DIRECTORY, HashRange::FULL, options)?, cache))
}

/// Returns ten events of each of 100 users, at the ten times from `first_timestamp` on.
fn create_slice(first_timestamp: i64) -> Slice {
    let create_event = |index: i64| Event {
        user_id: OwnedId::parse(&(index / 10).to_string()),
        timestamp: first_timestamp + index % 10,
        event_type: "view".to_owned(),
        event_id: OwnedId::parse(&index.to_string()),
        properties: Default::default(),
    };
    let events: Vec<Event> = (0..1000).map(create_event).collect();
    Slice::from_batches(&[EventBatch::from_events(&create_schema(1), &events)]).unwrap()
}

/// Reads the newest snapshot of `range` like a scan, and returns the number of bytes that came from files.
fn scan_range(store: &Store, cache: &ColumnCache, range: HashRange) -> Result<u64> {
    let read_bytes = cache.get_statistics().read_bytes;
    for view in store.snapshot(store.applied_sequence())?.runs() {
        let reader = view.run().open_reader();
        for section in reader.find_blocks(range).flat_map(|block| block.sections()) {
            section.user_offsets()?;
            section.timestamps()?;
        }
    }
    Ok(cache.get_statistics().read_bytes - read_bytes)
}

#[test]
fn a_load_and_a_new_base_are_cached_where_the_store_was() -> Result<()> {
    let (store, cache) = open_store()?;
    let last_hashes = HashRange::new(u64::MAX / 8 * 7, u64::MAX);
    for (sequence, expected_range) in [(1, FIRST_HALF), (2, last_hashes)] {
        let load = store.prepare_load(&create_schema(1), &[create_slice(10 * sequence as i64)])?;
        store.warm_up_load(&load, &[expected_range])?;
        store.apply_load(Sequence(sequence), load)?;
        assert_eq!(scan_range(&store, &cache, FIRST_HALF)?, 0);
    }
    store.compact()?;
    assert_eq!(scan_range(&store, &cache, FIRST_HALF)?, 0);
    assert!(scan_range(&store, &cache, last_hashes)? > 0);
    for (max_cache_bytes, is_complete) in [(cache.get_statistics().byte_count, false), (usize::MAX, true)] {
        let budget = WarmUpBudget { priority: 0, max_cache_bytes };
        assert_eq!(store.warm_up_ranges(&[HashRange::FULL], &store.list_used_columns(1), budget)?, is_complete);
    }
    assert_eq!(scan_range(&store, &cache, HashRange::FULL)?, 0);
    Ok(())
}

#[test]
fn new_runs_displace_no_serving_column_and_replace_those_of_a_merge_after_it() -> Result<()> {
    let (store, cache) = open_store()?;
    store.apply_load(Sequence(1), store.prepare_load(&create_schema(1), &[create_slice(10)])?)?;
    scan_range(&store, &cache, HashRange::FULL)?;
    let base_bytes = cache.get_statistics().byte_count;
    cache.set_capacity(base_bytes * 5 / 4);
    scan_range(&store, &cache, HashRange::FULL)?;
    let load = store.prepare_load(&create_schema(1), &[create_slice(20)])?;
    store.warm_up_load(&load, &[])?;
    assert_eq!(scan_range(&store, &cache, HashRange::FULL)?, 0);

    store.apply_load(Sequence(2), load)?;
    cache.set_capacity(base_bytes * 9 / 4);
    (0..3).try_for_each(|_| scan_range(&store, &cache, HashRange::FULL).map(drop))?;
    store.compact()?;
    scan_range(&store, &cache, HashRange::FULL)?;
    assert_eq!(scan_range(&store, &cache, HashRange::FULL)?, 0);
    Ok(())
}

#[test]
fn a_section_in_a_file_grants_any_number_of_summaries() -> Result<()> {
    let (store, _) = open_store()?;
    store.apply_load(Sequence(1), store.prepare_load(&create_schema(1), &[create_slice(10)])?)?;
    let reader = store.snapshot(Sequence(1))?.runs()[0].run().open_reader();
    let section = reader.read_block(0)?.sections().next().unwrap();
    for property_index in 0..100 {
        let summary =
            section.request_summary(SummaryKey::Codes { property_index }, 1, || Ok(vec![property_index as u64]))?;
        assert_eq!(summary, Some(&[property_index as u64][..]));
    }
    Ok(())
}

#[test]
fn a_prepared_expiry_reads_no_file_at_its_commit_and_covers_later_events() -> Result<()> {
    for (prepared_cutoff, reads_files) in [(15, false), (12, true)] {
        let (store, cache) = open_store()?;
        store.apply_load(Sequence(1), store.prepare_load(&create_schema(1), &[create_slice(10)])?)?;
        store.prepare_deletion(&Arc::new(DeletionFilter::Before(prepared_cutoff)))?;
        store.apply_live(Sequence(2), &create_schema(1), &[create_slice(0)])?;
        let read_bytes = cache.get_statistics().read_bytes;
        store.apply_deletion(Sequence(3), &Arc::new(DeletionFilter::Before(15)))?;
        assert_eq!(cache.get_statistics().read_bytes > read_bytes, reads_files);
        assert_eq!(
            [store.snapshot(Sequence(2))?.count_events()?, store.snapshot(Sequence(3))?.count_events()?],
            [2000, 500]
        );
    }
    Ok(())
}

#[test]
fn expired_rows_concern_only_scans_that_start_before_the_cutoff() -> Result<()> {
    let (store, _) = open_store()?;
    store.apply_load(Sequence(1), store.prepare_load(&create_schema(1), &[create_slice(10)])?)?;
    for (sequence, cutoff) in [(Sequence(2), 13), (Sequence(3), 15)] {
        store.apply_deletion(sequence, &Arc::new(DeletionFilter::Before(cutoff)))?;
        let snapshot = store.snapshot(sequence)?;
        let (view, reader) = (&snapshot.runs()[0], snapshot.runs()[0].run().open_reader());
        let section = reader.read_block(0)?.sections().next().unwrap();
        for (min_time, is_masked) in [(0, true), (cutoff - 1, true), (cutoff, false)] {
            assert_eq!(view.find_hidden_rows_from(0, section, min_time)?.is_some(), is_masked);
        }
    }
    Ok(())
}
