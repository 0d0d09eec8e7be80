//! What nights, late events and deletions rewrite of a long history. The randomised tests check the contents.

use std::ops::Range;
use std::sync::Arc;

use anyhow::Result;
use userseq_model::{DeletionFilter, Event, EventBatch, HashRange, MICROS_PER_DAY, OwnedId, Schema, Sequence};
use userseq_storage::{ColumnCache, Disk, MemoryDisk, PreparedLoad, Run, Slice, Store, StoreOptions, WindowLayout};

use crate::model::DIRECTORY;

const DAY_EVENT_COUNT: i64 = 200;
const USER_COUNT: i64 = 50;

fn create_event(user: i64, timestamp: i64) -> Event {
    let (user_id, event_id) = (OwnedId::Integer(user as u64), OwnedId::Integer(0));
    Event { user_id, timestamp, event_type: "click".into(), event_id, properties: Default::default() }
}

fn encode_events(events: &[Event]) -> [Slice; 1] {
    [Slice::from_batches(&[EventBatch::from_events(&Schema::default(), events)]).unwrap()]
}

fn create_days(days: Range<i64>) -> [Slice; 1] {
    let indexes = days.start * DAY_EVENT_COUNT..days.end * DAY_EVENT_COUNT;
    let create_event = |index| create_event(index % USER_COUNT, index * (MICROS_PER_DAY / DAY_EVENT_COUNT));
    encode_events(&Vec::from_iter(indexes.map(create_event)))
}

struct History {
    disk: MemoryDisk,
    store: Store,
}

impl History {
    fn open_store(disk: &MemoryDisk, column_cache: Arc<ColumnCache>) -> Result<Store> {
        let window_layout = WindowLayout { min_rows: 20, open_length: 2, run_rows: 1000, ..WindowLayout::default() };
        let options = StoreOptions { window_layout, block_rows: 500, column_cache, ..StoreOptions::default() };
        Ok(Store::open(Arc::new(disk.clone()), DIRECTORY, HashRange::FULL, options)?)
    }

    fn create(day_count: i64) -> Result<Self> {
        let disk = MemoryDisk::new();
        let history = Self { store: Self::open_store(&disk, Arc::default())?, disk };
        history.load(&create_days(0..day_count))?;
        history.maintain().map(|_| history)
    }

    fn load(&self, slices: &[Slice]) -> Result<()> {
        let load = self.store.prepare_load(&Schema::default(), slices)?;
        Ok(self.store.apply_load(self.store.applied_sequence().next(), load)?)
    }

    fn ingest(&self, slices: &[Slice]) -> Result<()> {
        Ok(self.store.apply_live(self.store.applied_sequence().next(), &Schema::default(), slices)?)
    }

    fn delete(&self, filter: DeletionFilter) -> Result<()> {
        Ok(self.store.apply_deletion(self.store.applied_sequence().next(), &Arc::new(filter))?)
    }

    /// Does all due background work, and returns the new runs.
    fn maintain(&self) -> Result<Vec<Arc<Run>>> {
        let (sequence, old_runs) = (self.store.flush()?, self.list_runs()?);
        self.store.swap_base()?;
        self.store.purge(sequence)?;
        self.store.set_floor(sequence);
        self.store.flush()?;
        assert_eq!((self.store.purged_sequence(), self.store.is_swap_due()), (sequence, false));
        let mut runs = self.list_runs()?;
        runs.retain(|run| !old_runs.iter().any(|old_run| Arc::ptr_eq(run, old_run)));
        Ok(runs)
    }

    fn run_night(&self, day: i64, late_events: &[Event]) -> Result<Vec<Arc<Run>>> {
        self.ingest(&create_days(day..day + 1))?;
        self.ingest(&encode_events(late_events))?;
        self.store.flush()?;
        self.load(&create_days(day..day + 1))?;
        self.maintain()
    }

    fn list_runs(&self) -> Result<Vec<Arc<Run>>> {
        let snapshot = self.store.snapshot(self.store.applied_sequence())?;
        Ok(snapshot.runs().iter().map(|view| view.run().clone()).collect())
    }

    fn count_events(&self) -> Result<i64> {
        Ok(self.store.snapshot(self.store.applied_sequence())?.count_events()? as i64)
    }
}

/// Returns the distinct first and last days of `runs`.
fn list_day_ranges(runs: &[Arc<Run>]) -> Vec<(i64, i64)> {
    let get_days = |run: &Arc<Run>| (run.time_range().0 / MICROS_PER_DAY, run.time_range().1 / MICROS_PER_DAY);
    Vec::from_iter(std::collections::BTreeSet::from_iter(runs.iter().map(get_days)))
}

fn count_rows(runs: &[Arc<Run>]) -> i64 {
    runs.iter().map(|run| run.event_count() as i64).sum()
}

#[test]
fn only_a_long_history_is_divided_and_its_windows_survive_a_restart() -> Result<()> {
    assert_eq!(list_day_ranges(&History::create(45)?.list_runs()?), [(0, 44)]);
    let history = History::create(100)?;
    let runs = history.list_runs()?;
    assert_eq!(list_day_ranges(&runs), [(0, 27), (28, 55), (56, 83), (84, 90), (91, 99)]);
    let block_count: usize = runs.iter().map(|run| run.blocks().len()).sum();
    assert!(count_rows(&runs) / block_count as i64 > 250, "the windows have {block_count} blocks");

    let disk = history.disk.lose_power();
    let restarted = History { store: History::open_store(&disk, Arc::default())?, disk };
    assert_eq!((restarted.maintain()?.len(), restarted.store.statistics().sealed_layer_count), (0, 4));
    Ok(())
}

#[test]
fn nights_rewrite_as_much_of_a_long_history_as_of_a_short_one() -> Result<()> {
    let count_rewritten_days = |day_count: i64| {
        let (history, mut row_count) = (History::create(day_count)?, 0);
        for night in 0..28 {
            history.delete(DeletionFilter::Before((night + 1) * MICROS_PER_DAY))?;
            row_count += count_rows(&history.run_night(day_count + night, &[])?);
            assert_eq!(history.count_events()?, day_count * DAY_EVENT_COUNT);
            assert_eq!(history.store.statistics().delta_event_count, 0);
        }
        anyhow::Ok(row_count / DAY_EVENT_COUNT / 28)
    };
    let day_counts = [count_rewritten_days(60)?, count_rewritten_days(60 + 5 * 28)?];
    assert!(day_counts[0] == day_counts[1] && day_counts[0] <= 14, "{day_counts:?}");
    Ok(())
}

#[test]
fn an_expiry_of_whole_windows_writes_no_run() -> Result<()> {
    let history = History::create(100)?;
    let used_bytes = history.disk.used_bytes();
    history.delete(DeletionFilter::Before(56 * MICROS_PER_DAY))?;
    assert_eq!((history.maintain()?.len(), history.count_events()?), (0, 44 * DAY_EVENT_COUNT));
    assert!(history.disk.used_bytes() < used_bytes / 2);
    Ok(())
}

#[test]
fn late_events_rewrite_a_window_only_once_they_are_many() -> Result<()> {
    let history = History::create(96)?;
    let create_late_events =
        |users: Range<i64>| Vec::from_iter(users.map(|user| create_event(user, 30 * MICROS_PER_DAY + 1)));
    assert_eq!(list_day_ranges(&history.run_night(96, &create_late_events(0..2))?), [(30, 30), (91, 96)]);
    assert_eq!(list_day_ranges(&history.run_night(97, &create_late_events(0..4))?), [(30, 30), (91, 97)]);
    assert_eq!(history.store.statistics().sealed_layer_count, 5);
    assert_eq!(list_day_ranges(&history.run_night(98, &create_late_events(0..100))?), [(28, 55), (91, 98)]);
    assert_eq!(
        (history.store.statistics().sealed_layer_count, history.count_events()?),
        (4, 99 * DAY_EVENT_COUNT + 100)
    );
    Ok(())
}

#[test]
fn an_erasure_rewrites_only_the_file_that_has_the_user() -> Result<()> {
    let history = History::create(96)?;
    history.ingest(&encode_events(&[create_event(USER_COUNT, 30 * MICROS_PER_DAY)]))?;
    history.store.compact()?;
    history.maintain()?;
    history.delete(DeletionFilter::Users([USER_COUNT.to_string()].into()))?;
    let new_runs = history.maintain()?;
    assert_eq!(list_day_ranges(&new_runs), [(28, 55)]);
    assert!(count_rows(&new_runs) < 28 * DAY_EVENT_COUNT / 3);
    assert_eq!(count_rows(&history.list_runs()?), 96 * DAY_EVENT_COUNT);
    Ok(())
}

#[test]
fn a_few_wrong_dates_neither_get_windows_nor_seal_the_newest_days() -> Result<()> {
    let history = History::create(96)?;
    let events =
        Vec::from_iter((1..8).flat_map(|year| [-1, 1].map(|sign| create_event(0, sign * year * 400 * MICROS_PER_DAY))));
    history.run_night(96, &events)?;
    assert_eq!(history.store.statistics().sealed_layer_count, 5);
    assert_eq!(count_rows(&history.run_night(97, &[])?), 7 * DAY_EVENT_COUNT + 7);
    Ok(())
}

#[test]
fn a_split_keeps_the_windows_and_their_purged_sequence() -> Result<()> {
    let history = History::create(100)?;
    history.delete(DeletionFilter::Users([USER_COUNT.to_string()].into()))?;
    assert_eq!(history.maintain()?.len(), 0);
    let half = Store::derive(&[&history.store], "half", HashRange::new(0, u64::MAX / 2))?;
    assert_eq!((half.purged_sequence(), half.statistics().sealed_layer_count), (Sequence(2), 4));
    Ok(())
}

#[test]
fn the_deltas_that_a_load_replaces_are_merged_without_the_base() -> Result<()> {
    for requests_swap in [true, false] {
        let history = History::create(30)?;
        let base_runs = history.list_runs()?;
        history.ingest(&create_days(30..33))?;
        history.store.flush()?;
        assert!(!history.store.has_replaced_deltas());
        history.load(&create_days(30..31))?;
        assert!(history.store.has_replaced_deltas());
        history.store.merge_replaced_deltas(requests_swap)?;
        let runs = history.list_runs()?;
        assert!(base_runs.iter().all(|base_run| runs.iter().any(|run| Arc::ptr_eq(run, base_run))));
        assert_eq!((list_day_ranges(&runs), count_rows(&runs)), (vec![(0, 29), (30, 32)], 33 * DAY_EVENT_COUNT));
        assert_eq!((history.store.has_replaced_deltas(), history.store.is_swap_due()), (false, requests_swap));
        assert_eq!(count_rows(&history.maintain()?), i64::from(requests_swap) * 33 * DAY_EVENT_COUNT);
    }
    Ok(())
}

/// Returns a base of 30 days, a delta of three, and a load of the first of those whose merge is prepared.
fn prepare_night() -> Result<(History, PreparedLoad)> {
    let history = History::create(30)?;
    history.ingest(&create_days(30..33))?;
    history.store.flush()?;
    let mut load = history.store.prepare_load(&Schema::default(), &create_days(30..31))?;
    history.store.prepare_merge(&mut load, true)?;
    Ok((history, load))
}

#[test]
fn a_prepared_merge_ends_the_masks_of_a_load_without_a_write() -> Result<()> {
    let (history, load) = prepare_night()?;
    let store = &history.store;
    history.ingest(&create_days(33..36))?;
    store.flush()?;
    assert!(!store.is_disk_merge_due(), "the delta is reserved");
    let (written_bytes, sequence) = (store.statistics().written_bytes, store.applied_sequence().next());
    store.apply_load(sequence, load)?;
    assert_eq!((store.get_prepared_merge_sequence(), store.has_replaced_deltas()), (Some(sequence), false));
    assert!(store.publish_prepared_merge()?);
    assert_eq!(count_rows(&history.list_runs()?), 36 * DAY_EVENT_COUNT);
    assert_eq!((store.statistics().written_bytes, store.is_swap_due()), (written_bytes, true));
    Ok(())
}

#[test]
fn a_purge_deletes_the_files_of_a_prepared_merge() -> Result<()> {
    let (history, load) = prepare_night()?;
    history.delete(DeletionFilter::Users(["1".to_owned()].into()))?;
    history.maintain()?;
    let file_count = history.store.statistics().run_count + 2;
    assert_eq!(history.disk.list(DIRECTORY)?.len(), file_count, "besides the runs, the manifest and the load");
    history.store.apply_load(history.store.applied_sequence().next(), load)?;
    assert!(!history.store.publish_prepared_merge()?);
    Ok(())
}

#[test]
fn a_scan_of_all_times_leaves_the_recent_columns_cached() -> Result<()> {
    let (disk, cache) = (History::create(390)?.disk.lose_power(), Arc::<ColumnCache>::default());
    let history = History { store: History::open_store(&disk, cache.clone())?, disk };
    // Several units of a scan read each block.
    let scan_from = |first_day: i64| {
        let read_bytes = cache.get_statistics().read_bytes;
        for run in history.list_runs()?.iter().filter(|run| run.time_range().1 >= first_day * MICROS_PER_DAY) {
            for reader in [(); 3].map(|()| run.open_reader()) {
                for section in reader.find_blocks(HashRange::FULL).flat_map(|block| block.sections()) {
                    section.timestamps()?;
                }
            }
        }
        anyhow::Ok(cache.get_statistics().read_bytes - read_bytes)
    };
    let recent_bytes = scan_from(360)?;
    cache.set_capacity(2 * cache.get_statistics().byte_count);
    assert!(scan_from(0)? > 5 * recent_bytes);
    assert_eq!(scan_from(360)?, 0);
    Ok(())
}
