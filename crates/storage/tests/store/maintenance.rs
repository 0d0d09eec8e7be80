//! Retention, merge policy and the arguments that a store rejects.

use std::ops::Range;
use std::sync::Arc;

use anyhow::Result;
use userseq_model::{DeletionFilter, Event, EventBatch, HashRange, OwnedId, Schema, Sequence};
use userseq_storage::{LocalDisk, MemoryDisk, Slice, StorageError, Store, StoreOptions};

use crate::model::{DIRECTORY, create_populated_store, open_store};
use crate::scan::scan_snapshot;

/// Returns one event for each of `event_ids`, spread over `user_count` users.
pub fn create_slices(event_ids: Range<u64>, user_count: u64) -> Result<[Slice; 1]> {
    let create_event = |event_id: u64| Event {
        user_id: OwnedId::Integer(event_id % user_count),
        timestamp: event_id as i64,
        event_type: "click".into(),
        event_id: OwnedId::Integer(event_id),
        properties: Default::default(),
    };
    let events: Vec<Event> = event_ids.map(create_event).collect();
    Ok([Slice::from_batches(&[EventBatch::from_events(&Schema::default(), &events)])?])
}

fn create_store_with_base(event_count: u64, user_count: u64) -> Result<(MemoryDisk, Store)> {
    let disk = MemoryDisk::new();
    let store = Store::open(Arc::new(disk.clone()), DIRECTORY, HashRange::FULL, StoreOptions::default())?;
    store.apply_load(
        Sequence(1),
        store.prepare_load(&Schema::default(), &create_slices(0..event_count, user_count)?)?,
    )?;
    store.flush()?;
    Ok((disk, store))
}

#[test]
fn only_retained_commit_boundaries_are_snapshots() -> Result<()> {
    let (_, store) = create_store_with_base(10, 2)?;
    store.apply_live(Sequence(5), &Schema::default(), &create_slices(5..20, 2)?)?;
    store.apply_live(Sequence(8), &Schema::default(), &[])?;
    store.apply_live(Sequence(8), &Schema::default(), &create_slices(20..30, 2)?)?;
    store.set_floor(Sequence(1));
    let counts =
        (0..10).map(|sequence| store.snapshot(Sequence(sequence)).and_then(|snapshot| snapshot.count_events()).ok());
    assert_eq!(
        Vec::from_iter(counts),
        [None, Some(10), None, None, None, Some(20), Some(20), Some(20), Some(20), None]
    );
    store.set_floor(Sequence(100));
    assert_eq!(store.floor(), Sequence(8));
    Ok(())
}

#[test]
fn steady_feed_keeps_few_layers_and_never_rewrites_a_large_user() -> Result<()> {
    let (_, store) = create_store_with_base(300_000, 1)?;
    let base = store.snapshot(Sequence(1))?.runs()[0].run().clone();
    for epoch in 0..500 {
        let (sequence, first_id) = (epoch + 2, 300_000 + epoch * 100);
        store.apply_live(Sequence(sequence), &Schema::default(), &create_slices(first_id..first_id + 100, 1)?)?;
        store.set_floor(Sequence(sequence.saturating_sub(10)));
        while store.merge_deltas()? {}
        if epoch % 20 == 0 {
            store.flush()?;
        }
        assert!(store.statistics().layer_count <= 10);
    }
    assert!(Arc::ptr_eq(&base, store.snapshot(Sequence(501))?.runs()[0].run()));
    assert_eq!(store.statistics().event_count, 350_000);
    Ok(())
}

#[test]
fn load_that_replaces_the_delta_triggers_a_swap_that_frees_the_disk() -> Result<()> {
    let (disk, store) = create_store_with_base(10_000, 50)?;
    let nightly_slices = create_slices(10_000..11_000, 50)?;
    store.apply_live(Sequence(2), &Schema::default(), &nightly_slices)?;
    store.flush()?;
    assert!(!store.merge_deltas()?);
    store.apply_load(Sequence(3), store.prepare_load(&Schema::default(), &nightly_slices)?)?;
    assert!(store.merge_deltas()?);
    store.flush()?;
    assert_eq!((store.statistics().layer_count, disk.list_all_files().len()), (1, 4));
    store.set_floor(Sequence(3));
    store.flush()?;
    assert_eq!((store.statistics().event_count, disk.list_all_files().len()), (11_000, 2));
    Ok(())
}

#[test]
fn small_flushed_layers_merge_without_writing_and_stay_durable_when_a_load_replaces_their_rows() -> Result<()> {
    let (disk, store) = create_store_with_base(100_000, 50)?;
    let schema = Schema::default();
    for sequence in 2..7 {
        store.apply_live(
            Sequence(sequence),
            &schema,
            &create_slices(sequence * 100_000..sequence * 100_000 + 100, 50)?,
        )?;
        store.flush()?;
        let written_bytes = store.statistics().written_bytes;
        while store.merge_disk_layers()? {}
        assert_eq!((store.statistics().layer_count, store.statistics().written_bytes), (2, written_bytes));
    }
    let count_recovered_events =
        |sequence| open_store(&disk.fork().lose_power(), DIRECTORY)?.snapshot(sequence)?.count_events();
    store.flush()?;
    assert_eq!((count_recovered_events(Sequence(4))?, disk.list_all_files().len()), (100_300, 7));

    store.apply_load(Sequence(7), store.prepare_load(&schema, &create_slices(300_090..300_110, 50)?)?)?;
    store.flush()?;
    assert_eq!((count_recovered_events(Sequence(4))?, count_recovered_events(Sequence(7))?), (100_300, 100_510));
    Ok(())
}

#[test]
fn scans_cause_a_merge_only_if_it_writes_nothing() -> Result<()> {
    let (_, store) = create_store_with_base(100_000, 50)?;
    for (sequence, event_ids) in [(2, 100_000..110_000), (3, 110_000..110_100)] {
        store.apply_live(Sequence(sequence), &Schema::default(), &create_slices(event_ids, 50)?)?;
        store.flush()?;
    }
    let is_due_after = |scan_count| {
        (0..scan_count)
            .try_for_each(|_| store.snapshot(Sequence(3)).map(drop))
            .map(|()| store.is_merge_due_after_scans())
    };
    assert!(!is_due_after(10)?);
    store.set_cache_byte_limit(1000);
    assert!(!is_due_after(100)?);
    store.set_cache_byte_limit(1 << 20);
    let written_bytes = store.statistics().written_bytes;
    assert!(is_due_after(1)? && store.merge_disk_layers()?);
    assert!(!is_due_after(10_000)?);
    assert_eq!((store.statistics().layer_count, store.statistics().written_bytes), (2, written_bytes));
    Ok(())
}

#[test]
fn files_of_a_cached_layer_are_merged_between_the_preparation_and_the_commit_of_a_load() -> Result<()> {
    let ((disk, store), schema) = (create_store_with_base(100_000, 50)?, Schema::default());
    let get_event_ids = |sequence: u64| 100_000 + sequence * 10..100_010 + sequence * 10;
    let count_recovered_events =
        |sequence| open_store(&disk.fork().lose_power(), DIRECTORY)?.snapshot(sequence)?.count_events();
    for sequence in 2..302 {
        store.apply_live(Sequence(sequence), &schema, &create_slices(get_event_ids(sequence), 50)?)?;
        store.flush()?;
    }
    assert!(store.merge_disk_layers()?);
    let load = store.prepare_load(&schema, &create_slices(get_event_ids(200), 50)?)?;
    assert!(store.merge_disk_layers()? && !store.merge_disk_layers()?);
    store.apply_load(Sequence(302), load)?;
    store.apply_deletion(Sequence(303), &Arc::new(DeletionFilter::Before(get_event_ids(102).start as i64)))?;
    store.flush()?;
    assert_eq!((store.statistics().layer_count, disk.list_all_files().len()), (3, 4));
    for (sequence, expected_count) in [(101, 101_000), (302, 103_000), (303, 2_000)] {
        assert_eq!(store.snapshot(Sequence(sequence))?.count_events()?, expected_count);
        assert_eq!(count_recovered_events(Sequence(sequence))?, expected_count);
    }
    Ok(())
}

#[test]
fn split_writes_no_run_and_is_trimmed_in_the_background() -> Result<()> {
    let (_, store) = create_store_with_base(10_000, 500)?;
    let half = Store::derive(&[&store], "half", HashRange::new(0, u64::MAX / 2))?;
    let (shared, event_count) = (half.statistics(), half.snapshot(Sequence(1))?.count_events()?);
    assert_eq!((shared.disk_bytes, shared.written_bytes), (store.statistics().disk_bytes, 0));
    assert!(half.merge_disk_layers()? && !half.merge_disk_layers()?);
    assert!(half.statistics().disk_bytes < shared.disk_bytes * 2 / 3);
    assert_eq!(half.statistics().event_count, event_count);
    Ok(())
}

#[test]
fn large_user_is_stored_as_time_slices_of_bounded_size() -> Result<()> {
    let options = StoreOptions { block_rows: 1000, ..StoreOptions::default() };
    let store = Store::open(Arc::new(MemoryDisk::new()), DIRECTORY, HashRange::FULL, options)?;
    store.apply_live(Sequence(1), &Schema::default(), &create_slices(0..20_000, 1)?)?;
    store.apply_live(Sequence(2), &Schema::default(), &create_slices(20_000..23_000, 100)?)?;
    store.compact()?;
    let snapshot = store.snapshot(Sequence(2))?;
    assert_eq!(scan_snapshot(&snapshot)?.len(), 23_000);
    assert!(snapshot.runs()[0].run().blocks().iter().all(|block| block.event_count <= 1000));
    Ok(())
}

#[test]
fn run_that_is_written_in_several_appends_is_intact() -> Result<()> {
    let (schema, directory) = (Schema::default(), tempfile::tempdir()?);
    let options = StoreOptions { block_rows: 50_000, ..StoreOptions::default() };
    let store = Store::open(Arc::new(LocalDisk::open(directory.path())?), DIRECTORY, HashRange::FULL, options)?;
    store.apply_load(Sequence(1), store.prepare_load(&schema, &create_slices(0..300_000, 200_000)?)?)?;
    store.flush()?;
    store.scrub()?;
    assert!(store.statistics().disk_bytes > 4 << 20);
    let batches: Vec<EventBatch> =
        store.snapshot(Sequence(1))?.read_batches(HashRange::FULL).collect::<Result<_, _>>()?;
    let mut rows: Vec<_> = batches
        .iter()
        .flat_map(|batch| (0..batch.len()).map(|row| (batch.timestamps[row], batch.user_ids.words[row])))
        .collect();
    rows.sort_unstable();
    assert!(rows.into_iter().eq((0..300_000).map(|timestamp| (timestamp, timestamp as u64 % 200_000))));
    Ok(())
}

#[test]
fn merge_of_more_runs_than_a_block_has_rows_terminates() -> Result<()> {
    let store = open_store(&MemoryDisk::new(), DIRECTORY)?;
    for sequence in 1..=40 {
        store.apply_live(Sequence(sequence), &Schema::default(), &create_slices(sequence * 5..sequence * 5 + 5, 5)?)?;
    }
    store.compact()?;
    assert_eq!(store.snapshot(Sequence(40))?.count_events()?, 200);
    Ok(())
}

#[test]
fn abandoned_load_leaves_no_file() -> Result<()> {
    let (disk, store) = create_store_with_base(10, 2)?;
    let files = disk.list_all_files();
    let load = store.prepare_load(&Schema::default(), &create_slices(0..30, 2)?)?;
    assert_eq!((load.event_count(), disk.list_all_files().len()), (30, files.len() + 1));
    drop(load);
    assert_eq!(disk.list_all_files(), files);
    Ok(())
}

#[test]
fn derive_rejects_gaps_and_unequal_sequences() -> Result<()> {
    let disk = MemoryDisk::new();
    let (store, _) = create_populated_store(&disk)?;
    let low = Store::derive(&[&store], "low", HashRange::new(0, 99))?;
    let high = Store::derive(&[&store], "high", HashRange::new(100, u64::MAX))?;
    high.apply_live(Sequence(1000), &Schema::default(), &[])?;
    for sources in [&[][..], &[&low], &[&low, &store], &[&low, &high]] {
        assert!(matches!(Store::derive(sources, "joined", HashRange::FULL), Err(StorageError::Invalid(_))));
        assert!(!Store::exists(&disk, "joined")?);
    }
    let foreign_load = open_store(&disk, "other")?.prepare_load(&Schema::default(), &[])?;
    assert!(matches!(store.apply_load(Sequence(1000), foreign_load), Err(StorageError::Invalid(_))));
    Ok(())
}

#[test]
fn a_retired_cached_layer_leaves_memory_and_its_snapshots_stay_readable() -> Result<()> {
    let ((disk, store), schema) = (create_store_with_base(100_000, 50)?, Schema::default());
    for sequence in 2..7 {
        let event_ids = sequence * 100_000..sequence * 100_000 + 100;
        store.apply_live(Sequence(sequence), &schema, &create_slices(event_ids, 50)?)?;
        store.flush()?;
        while store.merge_disk_layers()? {}
    }
    let cached_run = store.snapshot(Sequence(6))?.runs().last().expect("the store has a delta").downgrade();
    store.apply_load(Sequence(7), store.prepare_load(&schema, &create_slices(300_090..300_110, 50)?)?)?;
    store.compact()?;
    assert!(!cached_run.is_run_alive());
    store.flush()?;
    let recovered_store = open_store(&disk.fork().lose_power(), DIRECTORY)?;
    for (sequence, event_count) in [(1, 100_000), (4, 100_300), (6, 100_500), (7, 100_510)] {
        assert_eq!(store.snapshot(Sequence(sequence))?.count_events()?, event_count);
        assert_eq!(recovered_store.snapshot(Sequence(sequence))?.count_events()?, event_count);
    }
    store.set_floor(Sequence(7));
    store.flush()?;
    assert_eq!(disk.list_all_files().len(), 2);
    Ok(())
}
