//! Damaged bytes cause a corruption error, never a panic or a wrong event.

use std::fs::{File, OpenOptions};
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use anyhow::Result;
use bytes::Bytes;
use userseq_model::{HashRange, Schema, Sequence};
use userseq_storage::{Disk, LocalDisk, MemoryDisk, Slice, StorageError, Store, StoreOptions};

use crate::histories::install_export;
use crate::maintenance::create_slices;
use crate::model::{DIRECTORY, Model, create_populated_store, create_rng, open_store};
use crate::scan::scan_snapshot;

fn invert_byte(bytes: &[u8], offset: usize) -> Bytes {
    let mut bytes = bytes.to_vec();
    bytes[offset] ^= 0xFF;
    bytes.into()
}

#[test]
fn every_damaged_byte_of_a_store_is_detected() -> Result<()> {
    let intact_disk = MemoryDisk::new();
    let (store, mut model, mut rng) = (open_store(&intact_disk, DIRECTORY)?, Model::new(), create_rng(3));
    for is_bulk in [false, true] {
        model.commit_random(&mut rng, is_bulk).apply(&store)?;
    }
    store.flush()?;
    let mut failed_read_count = 0;
    for path in intact_disk.list_all_files() {
        for offset in 0..intact_disk.read(&path)?.len() {
            let disk = intact_disk.fork();
            let running_store = open_store(&disk, DIRECTORY)?;
            disk.corrupt_byte(&path, offset)?;
            assert!(running_store.scrub().unwrap_err().is_corruption());
            match open_store(&disk.restart(), DIRECTORY) {
                Err(error) => assert!(error.is_corruption() && error.to_string().contains(&path), "{error}"),
                Ok(store) => {
                    if let Err(error) = model.check_store(&store) {
                        assert!(error.downcast::<StorageError>()?.is_corruption());
                        failed_read_count += 1;
                    }
                }
            }
        }
    }
    assert!(failed_read_count > 100);
    Ok(())
}

#[test]
fn missing_or_swapped_run_file_is_corruption() -> Result<()> {
    let disk = MemoryDisk::new();
    create_populated_store(&disk)?;
    let paths = disk.list_all_files();
    disk.write_atomic(&paths[0], &disk.read(&paths[1])?)?;
    assert!(open_store(&disk, DIRECTORY).unwrap_err().is_corruption());
    disk.remove_file(&paths[0])?;
    assert!(open_store(&disk, DIRECTORY).unwrap_err().is_corruption());
    Ok(())
}

/// Damages the largest run of a running store with `damage`, after a scan has read all of it.
fn check_damage_after_a_scan(damage: impl Fn(&File, u64) -> std::io::Result<()>) -> Result<()> {
    let (schema, directory, options) = (Schema::default(), tempfile::tempdir()?, StoreOptions::default());
    let store = Store::open(Arc::new(LocalDisk::open(directory.path())?), DIRECTORY, HashRange::FULL, options.clone())?;
    store.apply_load(Sequence(1), store.prepare_load(&schema, &create_slices(0..20_000, 10)?)?)?;
    store.apply_live(Sequence(2), &schema, &create_slices(20_000..20_010, 10)?)?;
    let (name, run_file) = store.export()?.files.remove(0);
    let expected_events = scan_snapshot(&store.snapshot(Sequence(2))?)?;

    let file = OpenOptions::new().read(true).write(true).open(directory.path().join(DIRECTORY).join(name))?;
    damage(&file, run_file.byte_count() as u64 / 4)?;
    assert_eq!(scan_snapshot(&store.snapshot(Sequence(2))?)?, expected_events);
    assert!(store.scrub().unwrap_err().is_corruption());
    options.column_cache.set_capacity(0);
    assert!(scan_snapshot(&store.snapshot(Sequence(2))?).unwrap_err().is_corruption());
    let outcome = store.snapshot(Sequence(2))?.read_batches(HashRange::FULL).try_for_each(|batch| batch.map(drop));
    assert!(outcome.unwrap_err().is_corruption());
    assert!(store.compact().unwrap_err().is_corruption());
    Ok(())
}

#[test]
fn a_flipped_bit_in_an_open_run_reaches_no_reader() -> Result<()> {
    check_damage_after_a_scan(|file, offset| {
        let mut byte = [0];
        file.read_exact_at(&mut byte, offset)?;
        file.write_all_at(&[byte[0] ^ 1], offset)
    })
}

#[test]
fn the_truncation_of_an_open_run_is_corruption() -> Result<()> {
    check_damage_after_a_scan(File::set_len)
}

#[test]
fn damaged_export_is_not_installed() -> Result<()> {
    let mut export = create_populated_store(&MemoryDisk::new())?.0.export()?;
    let file = &mut export.files[0].1;
    *file = Arc::new(invert_byte(&file.read_range(0..file.byte_count())?, 0));
    let disk = MemoryDisk::new();
    assert!(install_export(&disk, DIRECTORY, &export, HashRange::FULL).unwrap_err().is_corruption());
    assert!(!Store::exists(&disk, DIRECTORY)?);
    export.files[0].0 = "../manifest".into();
    assert!(matches!(install_export(&disk, DIRECTORY, &export, HashRange::FULL), Err(StorageError::Invalid(_))));
    Ok(())
}

#[test]
fn damaged_or_truncated_slice_is_rejected() {
    let slice = Model::new().generate_commit(&mut create_rng(5), false).encode_slices().remove(0);
    let bytes = slice.as_bytes();
    for offset in 0..bytes.len() {
        assert!(Slice::decode(invert_byte(bytes, offset)).unwrap_err().is_corruption());
        assert!(Slice::decode(bytes.slice(..offset)).unwrap_err().is_corruption());
    }
}

/// Recomputes both checksums of the trailer, as a faulty encoder would.
pub fn recompute_checksums(bytes: &[u8]) -> Bytes {
    let mut bytes = bytes.to_vec();
    let trailer = bytes.len() - 24;
    let column_bytes = u64::from_le_bytes(bytes[trailer..][..8].try_into().unwrap()) as usize;
    let columns_checksum = crc32c::crc32c(&bytes[..column_bytes]);
    bytes[trailer + 8..][..4].copy_from_slice(&columns_checksum.to_le_bytes());
    let footer_checksum = crc32c::crc32c(&bytes[column_bytes..trailer + 20]);
    bytes[trailer + 20..].copy_from_slice(&footer_checksum.to_le_bytes());
    bytes.into()
}

#[test]
fn malformed_slice_with_valid_checksums_is_rejected_or_harmless() -> Result<()> {
    let (_, model) = create_populated_store(&MemoryDisk::new())?;
    let commit = &model.commits[model.commits.len() - 1];
    let bytes = commit.encode_slices()[0].as_bytes().to_vec();
    let mut rejected_count = 0;
    for (offset, flipped_bits) in (0..bytes.len() - 24).flat_map(|offset| [(offset, 1), (offset, 0x40), (offset, 0xFF)])
    {
        let mut malformed = bytes.clone();
        malformed[offset] ^= flipped_bits;
        let Ok(slice) = Slice::decode(recompute_checksums(&malformed)) else { continue };
        if slice.validate(&commit.schema).is_err() {
            rejected_count += 1;
            continue;
        }
        let store = open_store(&MemoryDisk::new(), DIRECTORY)?;
        store.apply_live(Sequence(1), &commit.schema, &[slice])?;
        assert_eq!(scan_snapshot(&store.snapshot(Sequence(1))?)?.len() as u64, store.statistics().event_count);
    }
    assert!(rejected_count > 100);
    Ok(())
}
