//! Commits that arrive during merges and flushes.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::{io, thread};

use anyhow::Result;
use parking_lot::Mutex;
use rand::Rng;
use userseq_model::{HashRange, Sequence};
use userseq_storage::{Disk, DiskFile, DiskReader, MemoryDisk, Store};

use crate::model::{DIRECTORY, Model, create_populated_store, create_rng, create_small_options, open_store};

/// A disk that calls a function when the next file is created, which is in the middle of a merge.
struct InterruptingDisk {
    inner: MemoryDisk,
    interruption: Mutex<Option<Box<dyn FnOnce() + Send>>>,
}

impl std::fmt::Debug for InterruptingDisk {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.inner.fmt(formatter)
    }
}

impl Disk for InterruptingDisk {
    fn create_file(&self, path: &str) -> io::Result<Box<dyn DiskFile>> {
        let interruption = self.interruption.lock().take();
        if let Some(interrupt) = interruption {
            interrupt();
        }
        self.inner.create_file(path)
    }

    fn create_directory(&self, path: &str) -> io::Result<()> {
        self.inner.create_directory(path)
    }

    fn open_file(&self, path: &str) -> io::Result<Arc<dyn DiskReader>> {
        self.inner.open_file(path)
    }

    fn list(&self, path: &str) -> io::Result<Vec<String>> {
        self.inner.list(path)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.inner.rename(from, to)
    }

    fn link(&self, from: &str, to: &str) -> io::Result<()> {
        self.inner.link(from, to)
    }

    fn remove_file(&self, path: &str) -> io::Result<()> {
        self.inner.remove_file(path)
    }

    fn remove_directory(&self, path: &str) -> io::Result<()> {
        self.inner.remove_directory(path)
    }

    fn sync_directory(&self, path: &str) -> io::Result<()> {
        self.inner.sync_directory(path)
    }

    fn available_bytes(&self) -> io::Result<u64> {
        self.inner.available_bytes()
    }
}

/// Runs `maintain` over unflushed live commits, and `interrupt` in the middle of it, after more commits.
fn check_interrupted(maintain: fn(&Store) -> userseq_storage::Result<()>, interrupt: fn(&Store)) -> Result<()> {
    for seed in 0..5 {
        let inner = MemoryDisk::new();
        let ((_, mut model), mut rng) = (create_populated_store(&inner)?, create_rng(seed));
        let disk = Arc::new(InterruptingDisk { inner: inner.clone(), interruption: Mutex::default() });
        let store = Arc::new(Store::open(disk.clone(), DIRECTORY, HashRange::FULL, create_small_options())?);
        (0..3).try_for_each(|_| model.commit_random(&mut rng, false).apply(&store))?;

        let commits = [Some(false), Some(true), None, Some(false), Some(true)].map(|is_bulk| match is_bulk {
            Some(is_bulk) => model.commit_random(&mut rng, is_bulk).clone(),
            None => model.commit_deletion(&mut rng).clone(),
        });
        let interrupted_store = store.clone();
        *disk.interruption.lock() = Some(Box::new(move || {
            commits.iter().for_each(|commit| commit.apply(&interrupted_store).unwrap());
            interrupt(&interrupted_store);
        }));
        maintain(&store)?;
        assert_eq!(store.durable_sequence(), Sequence(model.last_sequence()));
        model.check_store(&store)?;
        model.check_store(&open_store(&inner.lose_power(), DIRECTORY)?)?;
    }
    Ok(())
}

fn merge_all(store: &Store) {
    while store.merge_deltas().unwrap() {}
}

#[test]
fn loads_during_a_base_swap_hide_rows_of_the_new_base() -> Result<()> {
    check_interrupted(Store::compact, merge_all)
}

#[test]
fn commits_during_a_purge_hide_rows_of_its_output() -> Result<()> {
    check_interrupted(|store| store.purge(store.applied_sequence()), merge_all)
}

#[test]
fn flush_during_a_base_swap_writes_its_inputs() -> Result<()> {
    check_interrupted(Store::compact, |store| assert_eq!(store.flush().unwrap(), store.applied_sequence()))
}

#[test]
fn loads_and_merges_during_a_flush_are_durable() -> Result<()> {
    check_interrupted(|store| store.flush().map(drop), merge_all)
}

#[test]
fn floor_may_pass_a_running_merge() -> Result<()> {
    check_interrupted(Store::compact, |store| store.set_floor(Sequence(store.applied_sequence().0 - 2)))
}

#[test]
fn concurrent_maintenance_never_changes_a_snapshot() -> Result<()> {
    let (disk, mut model, mut rng) = (MemoryDisk::new(), Model::new(), create_rng(1));
    let options = create_small_options();
    let store = Store::open(Arc::new(disk.clone()), DIRECTORY, HashRange::FULL, options)?;
    let is_done = AtomicBool::new(false);
    let tasks: [fn(&Store); 4] =
        [merge_all, merge_all, |store| _ = store.flush().unwrap(), |store| store.compact().unwrap()];
    thread::scope(|scope| {
        for task in tasks {
            let (store, is_done) = (&store, &is_done);
            scope.spawn(move || {
                while !is_done.load(Ordering::Relaxed) {
                    task(store);
                    thread::sleep(std::time::Duration::from_millis(1));
                }
            });
        }
        let result = (0..60).try_for_each(|_| {
            let is_bulk = rng.random_bool(0.2);
            model.commit_random(&mut rng, is_bulk).apply(&store)?;
            store.set_floor(Sequence(model.last_sequence().saturating_sub(4)));
            model.check_store(&store)
        });
        is_done.store(true, Ordering::Relaxed);
        result
    })?;
    store.flush()?;
    model.check_store(&open_store(&disk.lose_power(), DIRECTORY)?)
}
