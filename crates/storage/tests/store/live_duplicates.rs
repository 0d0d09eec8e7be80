//! The counts of dropped live rows, and of ids that have several timestamps.

use anyhow::Result;
use userseq_model::{DeclaredKey, Event, HashRange, OwnedId};
use userseq_storage::{MemoryDisk, Store};

use crate::kept_columns::{create_event, create_live_commit};
use crate::model::{DIRECTORY, Model, create_generated_id, open_store};

fn create_events(user_count: u32, values: &[(&str, &str)]) -> Vec<Event> {
    (0..user_count).map(|user| create_event(&user.to_string(), OwnedId::parse("1"), values)).collect()
}

fn get_counts(store: &Store) -> [u64; 3] {
    let counts = store.sum_live_duplicates(store.hash_range());
    [counts.row_count, counts.compared_count, counts.correction_count]
}

#[test]
fn each_correction_counts_once_through_a_crash_and_a_split() -> Result<()> {
    let (disk, mut model) = (MemoryDisk::new(), Model::new());
    let store = open_store(&disk, DIRECTORY)?;
    let first_rows = [create_events(20, &[("page", "a"), ("campaign", "a")]), create_events(1, &[("page", "b")])];
    model.commit(create_live_commit(first_rows.concat())).apply(&store)?;
    model.commit(create_live_commit(create_events(5, &[("page", "a")]))).apply(&store)?;
    store.flush()?;
    model.commit(create_live_commit(create_events(3, &[("page", "a"), ("campaign", "b")]))).apply(&store)?;
    assert_eq!(get_counts(&store), [9, 9, 4]);

    let store = open_store(&disk.lose_power(), DIRECTORY)?;
    assert_eq!(get_counts(&store), [6, 6, 1]);
    model.replay(&store)?;
    let counts = store.sum_live_duplicates(HashRange::FULL);
    assert_eq!(
        (Vec::from_iter(counts.corrected_properties), counts.last_correction_snapshot),
        (vec!["campaign".into()], Some(6))
    );
    let derive_half = |(range, directory)| Store::derive(&[&store], directory, range);
    let halves = HashRange::FULL.split(2).zip(["low", "high"]).map(derive_half).collect::<Result<Vec<_>, _>>()?;
    assert_eq!(halves.iter().map(|half| get_counts(half)[2]).sum::<u64>(), 4);
    assert_eq!(get_counts(&Store::derive(&[&halves[1], &halves[0]], "joined", HashRange::FULL)?), [9, 9, 4]);
    Ok(())
}

#[test]
fn only_a_sample_of_a_replayed_feed_is_compared() -> Result<()> {
    let (store, mut model) = (open_store(&MemoryDisk::new(), DIRECTORY)?, Model::new());
    for page in ["a", "b", "c"] {
        model.commit(create_live_commit(create_events(400, &[("page", page)]))).apply(&store)?;
    }
    assert_eq!(get_counts(&store), [800, 258, 258]);
    Ok(())
}

#[test]
fn ids_and_keys_with_several_timestamps_are_counted_across_runs() -> Result<()> {
    let (store, mut model) = (open_store(&MemoryDisk::new(), DIRECTORY)?, Model::new());
    for (user_count, timestamp) in [(300, 0), (7, 1), (2, 2)] {
        let mut events = create_events(user_count, &[]);
        events.push(create_event("keyed", create_generated_id(0, 0), &[("page", "a")]));
        events.push(Event { event_type: format!("type {timestamp}"), ..events[0].clone() });
        events.iter_mut().for_each(|event| event.timestamp = timestamp);
        model.commit(create_live_commit(events)).apply(&store)?;
    }
    let snapshot = store.snapshot(store.applied_sequence())?;
    for (key, expected_count) in [(DeclaredKey::default(), 9), (DeclaredKey::new(["page"]), 11)] {
        let counts = snapshot.count_repeated_ids(HashRange::FULL, &key, u64::MAX)?;
        assert_eq!((counts.checked_event_count, counts.event_count), (315, expected_count));
    }
    let sample = snapshot.count_repeated_ids(HashRange::FULL, &DeclaredKey::default(), 50)?;
    assert!((50..150).contains(&sample.checked_event_count));
    Ok(())
}
