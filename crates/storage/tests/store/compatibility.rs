//! Files of every released format version stay readable.
//!
//! `tests/format-N` holds a store and a slice. `expected.txt` lists their events, one per line, after the sequence of
//! each snapshot. When the version changes, add a directory with the ignored test below and keep the old ones.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::Result;
use userseq_model::{EventBatch, HashRange};
use userseq_storage::{Disk, MemoryDisk, Slice, StorageError, Store};

use crate::corruption::recompute_checksums;
use crate::model::{DIRECTORY, Model, create_full_schema, create_rng, create_schema, get_identity, open_store};
use crate::scan::scan_snapshot;
use crate::slices::create_tied_events;

const NEWEST_VERSION: u32 = 2;
const CURRENT_VERSION: u8 = 3;
const SLICE_SEQUENCE: u64 = 10;

fn get_sample_directory(version: u32) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/format-{version}"))
}

/// Applies `slice` and lists the events of every snapshot, each under the first sequence that has it.
fn describe_store(store: &Store, slice: Slice) -> Result<String> {
    store.apply_live(SLICE_SEQUENCE, &create_full_schema(), &[slice])?;
    let (mut text, mut previous_events) = (String::new(), Vec::new());
    for sequence in (2..=SLICE_SEQUENCE).step_by(2) {
        let mut events = scan_snapshot(&store.snapshot(sequence)?)?;
        events.sort_by_cached_key(get_identity);
        text += &format!("snapshot {sequence}: {} events\n", events.len());
        for event in events.iter().filter(|event| !previous_events.contains(*event)) {
            let values = event.properties.iter().map(|(name, value)| format!(" {name}={value}"));
            let (user_id, event_id) = (event.user_id.as_id(), event.event_id.as_id());
            text += &format!(
                "{user_id} {} {} {event_id:?}{}\n",
                event.timestamp,
                event.event_type,
                String::from_iter(values)
            );
        }
        previous_events = events;
    }
    Ok(text)
}

#[test]
fn sample_of_each_format_is_readable() -> Result<()> {
    (1..=NEWEST_VERSION).try_for_each(check_sample)
}

fn check_sample(version: u32) -> Result<()> {
    let (sample, disk) = (get_sample_directory(version), MemoryDisk::new());
    disk.create_directory(DIRECTORY)?;
    for entry in fs::read_dir(sample.join("store"))? {
        let entry = entry?;
        disk.write_atomic(&format!("{DIRECTORY}/{}", entry.file_name().display()), &fs::read(entry.path())?)?;
    }
    let store = open_store(&disk, DIRECTORY)?;
    store.scrub()?;
    let slice = Slice::decode(fs::read(sample.join("slice"))?.into())?;
    slice.validate(&create_full_schema())?;
    let expected = fs::read_to_string(sample.join("expected.txt"))?;
    assert_eq!(describe_store(&store, slice.cut(HashRange::new(1, u64::MAX))?)?, expected);

    while store.merge_deltas()? {}
    assert_eq!(describe_store(&store, slice)?, expected);
    store.set_floor(u64::MAX);
    for (name, file) in store.export()?.files {
        let bytes = disk.read(&format!("{DIRECTORY}/{name}"))?;
        assert_eq!(bytes[file.byte_count() - 12], CURRENT_VERSION, "format {version}: {name} was not rewritten");
    }
    Ok(())
}

#[test]
fn newer_format_version_is_not_reported_as_corruption() -> Result<()> {
    let mut bytes = Slice::from_batches(&[])?.as_bytes().to_vec();
    let version_offset = bytes.len() - 12;
    bytes[version_offset] = 4;
    let error = Slice::decode(recompute_checksums(&bytes)).unwrap_err();
    assert!(matches!(error, StorageError::UnsupportedVersion { version: 4, .. }));
    Ok(())
}

#[test]
#[ignore = "writes the sample of a new format version"]
fn write_sample() -> Result<()> {
    let (sample, disk) = (get_sample_directory(NEWEST_VERSION), MemoryDisk::new());
    let (store, mut model, mut rng) = (open_store(&disk, DIRECTORY)?, Model::new(), create_rng(4));
    for is_bulk in [true, true, false, false] {
        let commit = model.generate_with_schema(&mut rng, is_bulk, create_schema(3 + model.commits.len()));
        model.commit(commit).apply(&store)?;
    }
    model.check_store(&store)?;
    let uuid_events = create_tied_events(
        &["67e55044-10b1-426f-9247-bb680e5fe0c8", "f81d4fae-7dec-11d0-a765-00a0c91e6bf6"].map(String::from),
    );
    let uuid_slice = Slice::from_batches(&[EventBatch::from_events(&create_full_schema(), &uuid_events)])?;
    store.apply_live(SLICE_SEQUENCE - 1, &create_full_schema(), &[uuid_slice])?;
    let export = store.export()?;
    fs::create_dir_all(sample.join("store"))?;
    for (name, file) in export.files.into_iter().chain([("manifest".to_owned(), Arc::new(export.manifest) as _)]) {
        fs::write(sample.join("store").join(name), file.read_range(0..file.byte_count())?)?;
    }
    let slice = model.generate_with_schema(&mut rng, false, create_full_schema()).encode_slices().remove(0);
    fs::write(sample.join("slice"), slice.as_bytes())?;
    Ok(fs::write(sample.join("expected.txt"), describe_store(&store, slice)?)?)
}
