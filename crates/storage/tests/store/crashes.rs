//! Fails the disk at each step of each durable operation, then restarts.

use anyhow::Result;
use rand::Rng;
use userseq_model::{HashRange, Sequence};
use userseq_storage::{Disk, MemoryDisk, StorageError, Store};

use crate::histories::install_export;
use crate::model::{DIRECTORY, Model, create_populated_store, create_rng, open_store};

const TARGET_DIRECTORY: &str = "stores/second";
const LOW_HALF: HashRange = HashRange { first: 0, last: u64::MAX / 2 };

/// Runs `operation` on a store that has `new_commits` to apply, once for each disk operation at which it can fail.
fn check_every_failure(
    new_commits: &[bool],
    operation: impl Fn(&MemoryDisk, &Store, &Model) -> userseq_storage::Result<()>,
) -> Result<()> {
    let initial_disk = MemoryDisk::new();
    let (_, mut model) = create_populated_store(&initial_disk)?;
    let mut rng = create_rng(11);
    for &is_bulk in new_commits {
        model.commit_random(&mut rng, is_bulk);
    }
    for operation_count in 0.. {
        let disk = initial_disk.fork();
        let store = open_store(&disk, DIRECTORY)?;
        store.set_floor(Sequence(store.applied_sequence().0 - 2));
        let first_operation = disk.operation_count();
        disk.fail_after(operation_count);
        let result = operation(&disk, &store, &model);
        assert!(matches!(result, Ok(()) | Err(StorageError::Io { .. })), "{result:?}");

        let restarted = disk.fork();
        open_store(&restarted, DIRECTORY)?;
        let partial_loss = disk.fork().lose_power_partially(|count| rng.random_range(0..=count));
        for recovered in [disk.fork().lose_power(), partial_loss, restarted.lose_power()] {
            check_recovery(&recovered, &model, store.durable_sequence().0)?;
        }
        if disk.operation_count() - first_operation <= operation_count {
            assert!(result.is_ok() && operation_count > 5, "the operation ended after {operation_count} steps");
            break;
        }
    }
    Ok(())
}

fn check_recovery(disk: &MemoryDisk, model: &Model, durable_sequence: u64) -> Result<()> {
    let store = open_store(disk, DIRECTORY)?;
    assert!(store.applied_sequence() >= Sequence(durable_sequence));
    assert_eq!(disk.list(DIRECTORY)?.len(), store.export()?.files.len() + 1, "a file is orphaned");
    model.replay(&store)?;
    store.set_floor(Sequence(durable_sequence - 2));
    model.check_store(&store)?;
    if Store::exists(disk, TARGET_DIRECTORY)? {
        let target = open_store(disk, TARGET_DIRECTORY)?;
        assert_eq!((target.hash_range(), target.applied_sequence().0), (LOW_HALF, model.last_sequence()));
        model.check_store(&target)?;
    }
    Ok(())
}

#[test]
fn flush_survives_a_crash_at_every_step() -> Result<()> {
    check_every_failure(&[false, false, false], |_, store, model| {
        model.replay(store).and_then(|()| store.flush().map(drop))
    })
}

#[test]
fn load_commit_survives_a_crash_at_every_step() -> Result<()> {
    check_every_failure(&[false, true], |_, store, model| model.replay(store).and_then(|()| store.flush().map(drop)))
}

#[test]
fn base_swap_survives_a_crash_at_every_step() -> Result<()> {
    check_every_failure(&[false], |_, store, model| {
        model.replay(store)?;
        store.compact()?;
        assert!(store.statistics().sealed_layer_count > 1);
        store.set_floor(Sequence(model.last_sequence()));
        store.flush().map(drop)
    })
}

#[test]
fn split_survives_a_crash_at_every_step() -> Result<()> {
    check_every_failure(&[false], |disk, store, model| {
        model.replay(store)?;
        Store::derive(&[store], TARGET_DIRECTORY, LOW_HALF)?;
        assert!(Store::exists(&disk.fork().lose_power(), TARGET_DIRECTORY)?);
        Store::destroy(disk, TARGET_DIRECTORY)
    })
}

#[test]
fn install_survives_a_crash_at_every_step() -> Result<()> {
    check_every_failure(&[], |disk, store, _| {
        install_export(disk, TARGET_DIRECTORY, &store.export()?, LOW_HALF)?;
        assert!(Store::exists(&disk.fork().lose_power(), TARGET_DIRECTORY)?);
        Ok(())
    })
}

#[test]
fn full_disk_fails_compaction_and_leaves_no_file() -> Result<()> {
    let disk = MemoryDisk::new();
    let (store, model) = create_populated_store(&disk)?;
    let files = disk.list_all_files();
    disk.set_capacity(Some(disk.used_bytes() + 3000));
    assert!(matches!(store.compact(), Err(StorageError::Io { .. })));
    assert_eq!(disk.list_all_files(), files);
    model.check_store(&store)?;
    disk.set_capacity(None);
    store.compact()?;
    model.check_store(&store)
}
