//! Deleted events leave the files, with their strings.

use std::io::Read;
use std::sync::Arc;

use anyhow::Result;
use rand::Rng;
use rand::seq::IndexedRandom;
use userseq_model::{DeletionFilter, Event, EventBatch, HashRange, OwnedId, Sequence};
use userseq_storage::{Disk, MemoryDisk, Slice, Store};

use crate::model::{DIRECTORY, create_rng, create_schema, open_store};

const ZSTD_MAGIC: [u8; 4] = [0x28, 0xB5, 0x2F, 0xFD];
const ERASED_USER: &str = "secret-user";

/// Returns one event of the erased user, all of whose strings contain `secret`, among those of other users.
fn create_slice(timestamp: i64) -> Slice {
    let create_event = |user_id: &str, text: &str| Event {
        user_id: OwnedId::parse(user_id),
        timestamp,
        event_type: format!("{text}-type"),
        event_id: OwnedId::parse(&format!("{text}-id")),
        properties: [("page".to_owned(), format!("{text}-page").as_str().into())].into(),
    };
    let mut events: Vec<Event> = (0..40).map(|user| create_event(&user.to_string(), "public")).collect();
    events.extend([
        create_event(ERASED_USER, "secret"),
        Event { event_type: "public-type".into(), ..create_event(ERASED_USER, "secret") },
    ]);
    Slice::from_batches(&[EventBatch::from_events(&create_schema(1), &events)]).unwrap()
}

fn contains_secret(disk: &MemoryDisk) -> bool {
    disk.list_all_files().iter().any(|path| disk.read(path).unwrap().windows(6).any(|bytes| bytes == b"secret"))
}

fn erase_user(store: &Store, sequence: u64) -> Result<()> {
    Ok(store.apply_deletion(Sequence(sequence), &Arc::new(DeletionFilter::Users([ERASED_USER.to_owned()].into())))?)
}

#[test]
fn purge_removes_the_bytes_once_older_snapshots_expire() -> Result<()> {
    let disk = MemoryDisk::new();
    let (store, schema) = (open_store(&disk, DIRECTORY)?, create_schema(1));
    store.apply_load(Sequence(1), store.prepare_load(&schema, &[create_slice(0)])?)?;
    store.apply_live(Sequence(2), &schema, &[create_slice(0), create_slice(1)])?;
    store.flush()?;
    erase_user(&store, 3)?;
    store.purge(Sequence(3))?;
    assert!(!store.needs_purge(Sequence(3)) && store.purged_sequence() < Sequence(3) && contains_secret(&disk));
    assert_eq!([2, 3].map(|sequence| store.snapshot(Sequence(sequence)).unwrap().count_events().unwrap()), [84, 80]);

    store.set_floor(Sequence(3));
    store.flush()?;
    assert!(store.purged_sequence() == Sequence(3) && !contains_secret(&disk));
    assert_eq!(open_store(&disk.lose_power(), DIRECTORY)?.purged_sequence(), Sequence(3));
    Ok(())
}

/// The manifest encodes the masks as the store holds them.
#[test]
fn many_erasures_keep_every_snapshot_in_less_than_a_bitmap_each() -> Result<()> {
    const USER_COUNT: u64 = 20_000;
    const ERASURE_COUNT: u64 = 200;
    let disk = MemoryDisk::new();
    let (store, schema) =
        (Store::open(Arc::new(disk.clone()), DIRECTORY, HashRange::FULL, Default::default())?, create_schema(0));
    let create_event = |user| Event {
        user_id: OwnedId::Integer(user),
        timestamp: 0,
        event_type: "click".into(),
        event_id: OwnedId::Integer(0),
        properties: Default::default(),
    };
    let batch = EventBatch::from_events(&schema, &Vec::from_iter((0..USER_COUNT).map(create_event)));
    store.apply_load(Sequence(1), store.prepare_load(&schema, &[Slice::from_batches(&[batch])?])?)?;
    for index in 1..=ERASURE_COUNT {
        // Each also repeats the previous user.
        let user_ids = [index.max(2) - 1, index].map(|user| user.to_string());
        store.apply_deletion(Sequence(1 + index), &Arc::new(DeletionFilter::Users(user_ids.into())))?;
    }
    store.flush()?;
    let manifest = disk.read(&format!("{DIRECTORY}/manifest"))?;
    let frame_start = manifest.windows(4).position(|bytes| bytes == ZSTD_MAGIC).expect("the footer is compressed");
    let mut encoded = Vec::new();
    zstd::Decoder::new(&manifest[frame_start..])?.single_frame().read_to_end(&mut encoded)?;
    assert!((encoded.len() as u64) < ERASURE_COUNT * USER_COUNT / 8 / 10, "{} bytes", encoded.len());

    for store in [store, open_store(&disk.lose_power(), DIRECTORY)?] {
        for floor in [0, 1, 150, ERASURE_COUNT] {
            store.set_floor(Sequence(1 + floor));
            for index in floor..=ERASURE_COUNT {
                assert_eq!(store.snapshot(Sequence(1 + index))?.count_events()?, USER_COUNT - index);
            }
            assert!(store.needs_purge(Sequence(2)));
        }
    }
    Ok(())
}

#[test]
fn a_snapshot_between_a_deletion_and_its_rewrite_is_below_the_purging_floor() -> Result<()> {
    let disk = MemoryDisk::new();
    let (store, schema) = (open_store(&disk, DIRECTORY)?, create_schema(1));
    store.apply_load(Sequence(1), store.prepare_load(&schema, &[create_slice(0)])?)?;
    erase_user(&store, 2)?;
    store.apply_deletion(Sequence(3), &Arc::new(DeletionFilter::Users(["7".to_owned()].into())))?;
    assert_eq!(store.find_purging_floor(Sequence(2)), Sequence::ZERO);
    store.purge(Sequence(2))?;
    for (floor, expected) in [(2, (Sequence(3), true)), (3, (Sequence::ZERO, false))] {
        store.set_floor(Sequence(floor));
        store.flush()?;
        assert_eq!((store.find_purging_floor(Sequence(2)), contains_secret(&disk)), expected);
    }
    Ok(())
}

#[test]
fn a_merge_changes_the_files_until_the_next_flush_even_without_output() -> Result<()> {
    let disk = MemoryDisk::new();
    let store = open_store(&disk, DIRECTORY)?;
    store.apply_live(Sequence(1), &create_schema(1), &[create_slice(0)])?;
    store.flush()?;
    store.apply_deletion(Sequence(2), &Arc::new(DeletionFilter::Before(1)))?;
    store.set_floor(Sequence(2));
    store.flush()?;
    assert!(!store.has_changed_files());
    assert!(store.swap_base()? && store.has_changed_files() && contains_secret(&disk));
    store.flush()?;
    assert!(!store.has_changed_files() && !contains_secret(&disk));
    Ok(())
}

#[test]
fn purge_removes_the_bytes_of_a_user_outside_the_range_of_the_store() -> Result<()> {
    let disk = MemoryDisk::new();
    let parent = open_store(&disk, "parent")?;
    parent.apply_live(Sequence(1), &create_schema(1), &[create_slice(0)])?;
    let hash = OwnedId::parse(ERASED_USER).as_id().hash_user();
    let store = Store::derive(&[&parent], DIRECTORY, HashRange::new(0, hash - 1))?;
    drop(parent);
    Store::destroy(&disk, "parent")?;
    store.apply_live(Sequence(2), &create_schema(1), &[create_slice(1)])?;
    let event_count = store.snapshot(Sequence(2))?.count_events()?;
    erase_user(&store, 3)?;
    store.set_floor(Sequence(3));
    store.flush()?;
    assert!(store.needs_purge(Sequence(3)) && contains_secret(&disk));

    store.purge(Sequence(3))?;
    assert!(store.purged_sequence() == Sequence(3) && !contains_secret(&disk));
    assert_eq!(store.snapshot(Sequence(3))?.count_events()?, event_count);
    Ok(())
}

/// A purge skips the files that seem to lack deleted events, so this looks for the strings of each erased user in all of them.
#[test]
fn no_file_has_a_user_who_was_erased_up_to_the_purged_sequence() -> Result<()> {
    let (schema, format_page) = (create_schema(1), |user: u64| format!("<page-{user}>"));
    let mut checked_count = 0;
    for seed in 0..40 {
        let (disk, mut rng, mut directory) = (MemoryDisk::new(), create_rng(seed), DIRECTORY.to_owned());
        let (mut store, mut users, mut erasures) = (open_store(&disk, &directory)?, Vec::from_iter(0..40), Vec::new());
        for step in 0..70 {
            let create_event = |_| {
                let user = *users.choose(&mut rng).unwrap();
                Event {
                    user_id: OwnedId::Integer(user),
                    timestamp: rng.random_range(0..12) * 1000,
                    event_type: "click".into(),
                    event_id: OwnedId::Integer(0),
                    properties: [("page".to_owned(), format_page(user).as_str().into())].into(),
                }
            };
            let batch = EventBatch::from_events(&schema, &Vec::from_iter((0..8).map(create_event)));
            let (slices, sequence) = ([Slice::from_batches(&[batch])?], store.applied_sequence().next());
            match rng.random_range(0..16) {
                0..3 => store.apply_live(sequence, &schema, &slices)?,
                3 | 4 => store.apply_load(sequence, store.prepare_load(&schema, &slices)?)?,
                5..8 => {
                    let user = users.swap_remove(rng.random_range(0..users.len()));
                    store.apply_deletion(sequence, &Arc::new(DeletionFilter::Users([user.to_string()].into())))?;
                    erasures.push((sequence, format_page(user)));
                }
                8 | 9 => while store.merge_deltas()? {},
                10 => store.compact()?,
                11 => store.purge(Sequence(rng.random_range(0..=sequence.0)))?,
                12..15 => store.set_floor(Sequence(sequence.0.saturating_sub(rng.random_range(1..4)))),
                _ => {
                    let (range, old_directory) = (HashRange::new(0, store.hash_range().last / 4 * 3), directory);
                    directory = format!("stores/{step}");
                    store = Store::derive(&[&store], &directory, range)?;
                    Store::destroy(&disk, &old_directory)?;
                }
            }
            store.flush()?;
            let files =
                disk.list_all_files().iter().map(|path| disk.read(path)).collect::<Result<Vec<_>, _>>()?.concat();
            for (sequence, page) in erasures.iter().filter(|(sequence, _)| *sequence <= store.purged_sequence()) {
                let is_stored = memchr::memmem::find(&files, page.as_bytes()).is_some();
                assert!(!is_stored, "seed {seed}, step {step}: {page} was erased at {sequence}");
                checked_count += 1;
            }
        }
    }
    assert!(checked_count > 1000, "only {checked_count} erasures were purged");
    Ok(())
}
