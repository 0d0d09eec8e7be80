//! Files of every released format version stay readable.
//!
//! `tests/format-N` holds a store and a slice. `expected.txt` lists their events, one per line, after the sequence of
//! each snapshot. `wide` holds a store that is large enough for every encoding. When the version changes, add a
//! directory with the ignored tests below and keep the old ones.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::Result;
use userseq_model::{Event, EventBatch, HashRange, Id, IdentityPrecision, Sequence, SourceId};
use userseq_storage::{Disk, MemoryDisk, MergeInput, Origins, Slice, StorageError, Store, StoreOptions};

use crate::corruption::recompute_checksums;
use crate::model::{DIRECTORY, Model, create_full_schema, create_rng, create_schema, get_sort_key, open_store};
use crate::scan::{scan_snapshot, scan_with_schema};
use crate::slices::create_tied_events;
use crate::{wide, wide_events};

const NEWEST_VERSION: u32 = 5;
/// Runs of this and earlier versions are rewritten in the background.
const LAST_REWRITTEN_VERSION: u32 = 2;
/// Stores of this and earlier versions have [`IdentityPrecision::Rounded`].
const LAST_ROUNDED_VERSION: u32 = 3;
const FIRST_WIDE_VERSION: u32 = 3;
const SLICE_SEQUENCE: u64 = 10;

fn get_sample_directory(version: u32) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/format-{version}"))
}

fn describe_event(event: &Event) -> String {
    let values = String::from_iter(event.properties.iter().map(|(name, value)| format!(" {name}={value}")));
    let event_id = match event.event_id.as_id() {
        Id::Generated(id) if id.source <= SourceId::ROUNDED_VALUES => format!("Derived({})", id.number),
        id => format!("{id:?}"),
    };
    format!("{} {} {} {event_id}{values}\n", event.user_id.as_id(), event.timestamp, event.event_type)
}

/// Applies `slice` and lists the events of every snapshot, each under the first sequence that has it.
fn describe_store(store: &Store, version: u32, slice: Slice) -> Result<String> {
    let precision = if version > LAST_ROUNDED_VERSION { IdentityPrecision::Exact } else { IdentityPrecision::Rounded };
    let inputs = [MergeInput::new(slice, Origins::Fixed(0))];
    store.apply_live_inputs(Sequence(SLICE_SEQUENCE), &create_full_schema(), precision, &inputs)?;
    let (mut text, mut previous_events) = (String::new(), Vec::new());
    for sequence in (2..=SLICE_SEQUENCE).step_by(2) {
        let mut events = scan_snapshot(&store.snapshot(Sequence(sequence))?)?;
        events.sort_by_cached_key(get_sort_key);
        text += &format!("snapshot {sequence}: {} events\n", events.len());
        let events = Vec::from_iter(events.iter().map(describe_event));
        text.extend(events.iter().filter(|event| !previous_events.contains(*event)).cloned());
        previous_events = events;
    }
    Ok(text)
}

#[test]
fn sample_of_each_format_is_readable() -> Result<()> {
    (1..=NEWEST_VERSION).try_for_each(check_sample)
}

/// Copies the store of `sample` to a disk.
fn read_store(sample: &Path) -> Result<MemoryDisk> {
    let disk = MemoryDisk::new();
    disk.create_directory(DIRECTORY)?;
    for entry in fs::read_dir(sample.join("store"))? {
        let entry = entry?;
        disk.write_atomic(&format!("{DIRECTORY}/{}", entry.file_name().display()), &fs::read(entry.path())?)?;
    }
    Ok(disk)
}

fn write_store(sample: &Path, store: &Store) -> Result<()> {
    let export = store.export()?;
    fs::create_dir_all(sample.join("store"))?;
    for (name, file) in export.files.into_iter().chain([("manifest".to_owned(), Arc::new(export.manifest) as _)]) {
        fs::write(sample.join("store").join(name), file.read_range(0..file.byte_count())?)?;
    }
    Ok(())
}

/// Returns the number of events of a store of wide logs, and a checksum of their content.
fn digest_wide_store(store: &Store) -> Result<String> {
    let mut events = scan_with_schema(&store.snapshot(Sequence(1))?, &wide_events::create_schema())?;
    events.sort_by_cached_key(get_sort_key);
    let checksum = crc32c::crc32c(String::from_iter(events.iter().map(describe_event)).as_bytes());
    Ok(format!("{} events with CRC-32C {checksum:08x}\n", events.len()))
}

#[test]
fn wide_sample_of_each_format_is_readable() -> Result<()> {
    for sample in (FIRST_WIDE_VERSION..=NEWEST_VERSION).map(|version| get_sample_directory(version).join("wide")) {
        let store = open_store(&read_store(&sample)?, DIRECTORY)?;
        assert_eq!(digest_wide_store(&store)?, fs::read_to_string(sample.join("expected.txt"))?);
    }
    Ok(())
}

fn check_sample(version: u32) -> Result<()> {
    let sample = get_sample_directory(version);
    let disk = read_store(&sample)?;
    let store = open_store(&disk, DIRECTORY)?;
    store.scrub()?;
    let slice = Slice::decode(fs::read(sample.join("slice"))?.into())?;
    slice.validate(&create_full_schema())?;
    let expected = fs::read_to_string(sample.join("expected.txt"))?;
    assert_eq!(describe_store(&store, version, slice.cut(HashRange::new(1, u64::MAX))?)?, expected);
    let exported = export_events(&store)?;

    while store.merge_deltas()? {}
    assert!(store.statistics().sealed_layer_count > 0, "format {version} was not divided into windows");
    assert_eq!(describe_store(&store, version, slice)?, expected);
    store.set_floor(Sequence::MAX);
    for (name, file) in store.export()?.files {
        let bytes = disk.read(&format!("{DIRECTORY}/{name}"))?;
        assert!(
            u32::from(bytes[file.byte_count() - 12]) > LAST_REWRITTEN_VERSION,
            "format {version}: {name} was not rewritten"
        );
    }
    store.compact()?;
    assert_eq!(export_events(&store)?, exported);
    Ok(())
}

/// Returns the events of the newest snapshot, with the ids that an export has.
pub fn export_events(store: &Store) -> Result<Vec<Event>> {
    let mut events = Vec::new();
    for batch in store.snapshot(store.applied_sequence())?.read_batches(HashRange::FULL) {
        events.extend(batch?.iter_events());
    }
    events.sort_by_cached_key(get_sort_key);
    Ok(events)
}

#[test]
fn exported_ids_of_each_format_identify_their_rows() -> Result<()> {
    for version in 1..=NEWEST_VERSION {
        let (store, schema) =
            (open_store(&read_store(&get_sample_directory(version))?, DIRECTORY)?, create_full_schema());
        let mut events = export_events(&store)?;
        assert!(events.iter().any(|event| event.event_id.as_id().is_generated()));
        events.iter_mut().for_each(|event| event.properties.clear());
        events.sort_by_cached_key(get_sort_key);
        let slices = [Slice::from_batches(&[EventBatch::from_events(&schema, &events)])?];
        store.apply_load(Sequence(SLICE_SEQUENCE), store.prepare_load(&schema, &slices)?)?;
        assert_eq!(export_events(&store)?, events, "format {version}");
    }
    Ok(())
}

#[test]
fn newer_format_version_is_not_reported_as_corruption() -> Result<()> {
    let mut bytes = Slice::from_batches(&[])?.as_bytes().to_vec();
    let version_offset = bytes.len() - 12;
    bytes[version_offset] = 6;
    let error = Slice::decode(recompute_checksums(&bytes)).unwrap_err();
    assert!(matches!(error, StorageError::UnsupportedVersion { version: 6, .. }));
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
    store.apply_live(Sequence(SLICE_SEQUENCE - 1), &create_full_schema(), &[uuid_slice])?;
    write_store(&sample, &store)?;
    let slice = model.generate_with_schema(&mut rng, false, create_full_schema()).encode_slices().remove(0);
    fs::write(sample.join("slice"), slice.as_bytes())?;
    Ok(fs::write(sample.join("expected.txt"), describe_store(&store, NEWEST_VERSION, slice)?)?)
}

#[test]
#[ignore = "writes the sample of a new format version"]
fn write_wide_sample() -> Result<()> {
    let sample = get_sample_directory(NEWEST_VERSION).join("wide");
    let options = StoreOptions { indexes_all_properties: true, ..StoreOptions::default() };
    let store = Store::open(Arc::new(MemoryDisk::new()), DIRECTORY, HashRange::FULL, options)?;
    let slice = wide::create_slice(&wide_events::generate_events(1, wide_events::MIN_USER_COUNT))?;
    store.apply_load(Sequence(1), store.prepare_load(&wide_events::create_schema(), &[slice])?)?;
    write_store(&sample, &store)?;
    Ok(fs::write(sample.join("expected.txt"), digest_wide_store(&store)?)?)
}
