//! Cutting, filtering and validating slices.

use anyhow::Result;
use userseq_model::{Event, EventBatch, HashRange, OwnedId, PropertyType, Schema, Sequence};
use userseq_storage::{MemoryDisk, MergeInput, Origins, Slice, Snapshot};

use crate::model::{Commit, DIRECTORY, Model, create_full_schema, create_rng, open_store};
use crate::scan::scan_snapshot;

fn create_batches(commit: &Commit) -> Vec<EventBatch> {
    Commit { schema: create_full_schema(), ..commit.clone() }.create_batches()
}

#[test]
fn cut_and_filtered_slices_hold_exactly_the_remaining_rows() -> Result<()> {
    let schema = create_full_schema();
    for seed in 0..30 {
        let mut model = Model::new();
        let mut commit = model.generate_commit(&mut create_rng(seed), false);
        let slice = Slice::from_batches(&create_batches(&commit))?;
        let mut parts = Vec::new();
        for range in HashRange::FULL.split(5) {
            let part = Slice::decode(slice.cut(range)?.as_bytes().clone())?;
            assert_eq!((part.hash_range(), part.row_count()), (range, slice.count_rows(range)?));
            part.validate(&schema)?;
            parts.push(Slice::merge(
                &[MergeInput { slice: part, origins: Origins::Stored, excluded_origins: vec![0] }],
                &[HashRange::FULL],
            )?);
        }
        commit.batches[0].clear();
        let store = open_store(&MemoryDisk::new(), DIRECTORY)?;
        store.apply_live(Sequence(model.commit(commit).sequence), &schema, &parts)?;
        model.check_store(&store)?;
    }
    Ok(())
}

#[test]
fn snapshot_from_batches_is_one_bulk_load() -> Result<()> {
    let mut model = Model::new();
    let batches = create_batches(model.commit_random(&mut create_rng(2), true));
    model.check_snapshot(&Snapshot::from_batches(&create_full_schema(), &batches)?, model.last_sequence())
}

#[test]
fn property_of_another_type_is_named_and_nothing_is_applied() -> Result<()> {
    let slice = Slice::from_batches(&create_batches(&Model::new().generate_commit(&mut create_rng(2), false)))?;
    let schema = Schema::with_properties([("page", PropertyType::Integer)])?;
    let store = open_store(&MemoryDisk::new(), DIRECTORY)?;
    for error in [slice.validate(&schema).unwrap_err(), store.apply_live(Sequence(1), &schema, &[slice]).unwrap_err()] {
        assert_eq!(error.to_string(), "the dataset has no property \"page\" of type string");
    }
    assert_eq!(store.applied_sequence(), Sequence::ZERO);
    Ok(())
}

/// Returns events that differ only in their ids.
pub fn create_tied_events(event_ids: &[String]) -> Vec<Event> {
    let create_event = |event_id: &String| Event {
        user_id: OwnedId::Integer(1),
        timestamp: 5,
        event_type: "click".into(),
        event_id: OwnedId::parse(event_id),
        properties: Default::default(),
    };
    event_ids.iter().map(create_event).collect()
}

#[test]
fn uuids_take_16_bytes_and_keep_their_exact_spelling() -> Result<()> {
    let (schema, mut rng) = (Schema::default(), create_rng(1));
    let lowercase = Vec::from_iter((0..200).map(|_| uuid::Uuid::from_u128(rand::Rng::random(&mut rng)).to_string()));
    let uppercase = Vec::from_iter(lowercase.iter().map(|id| id.to_uppercase()));
    let other_ids = [&uppercase[0], "7", &lowercase[0].replace('-', ""), &lowercase[0].replace('-', "_")];
    let mixed_cases = other_ids.map(|id| ([&lowercase[..], &[id.to_owned()]].concat(), false));
    let (store, mut expected_ids) = (open_store(&MemoryDisk::new(), DIRECTORY)?, Vec::new());
    for ((ids, is_compact), sequence) in [(lowercase, true), (uppercase, true)].into_iter().chain(mixed_cases).zip(1..)
    {
        let slice = Slice::from_batches(&[EventBatch::from_events(&schema, &create_tied_events(&ids))])?;
        let slice = slice.cut(HashRange::new(1, u64::MAX))?;
        slice.validate(&schema)?;
        assert_eq!(slice.as_bytes().len() < 18 * ids.len(), is_compact);
        store.apply_live(Sequence(sequence), &schema, &[slice])?;
        store.compact()?;
        expected_ids.extend(ids.iter().map(|id| OwnedId::parse(id)));
        expected_ids.sort();
        expected_ids.dedup();
        let stored_ids = scan_snapshot(&store.snapshot(Sequence(sequence))?)?.into_iter().map(|event| event.event_id);
        assert_eq!(Vec::from_iter(stored_ids), expected_ids);
    }
    Ok(())
}

#[test]
fn live_inputs_keep_the_copy_of_the_lowest_origin_and_nothing_of_excluded_rows() -> Result<()> {
    let schema = create_full_schema();
    let create_slice = |pages: &[&str]| {
        let create_batch = |&page: &&str| {
            let mut events = create_tied_events(&["1".to_owned()]);
            events[0].properties.insert("page".into(), page.into());
            EventBatch::from_events(&schema, &events)
        };
        Slice::from_batches(&Vec::from_iter(pages.iter().map(create_batch)))
    };
    let inputs = [
        MergeInput::new(create_slice(&["late"])?, Origins::Fixed(2)),
        MergeInput { slice: create_slice(&["void", "first"])?, origins: Origins::Stored, excluded_origins: vec![0] },
    ];
    let store = open_store(&MemoryDisk::new(), DIRECTORY)?;
    store.apply_live_inputs(Sequence(1), &schema, userseq_model::IdentityPrecision::Exact, &inputs)?;
    let snapshot = store.snapshot(Sequence(1))?;
    let pages = Vec::from_iter(scan_snapshot(&snapshot)?.into_iter().map(|event| event.properties["page"].clone()));
    assert_eq!(pages, ["first".into()]);
    assert_eq!(snapshot.runs()[0].run().open_reader().dictionary(0)?.find("void")?, None);
    Ok(())
}
