//! Cutting, filtering and validating slices.

use anyhow::Result;
use userseq_model::{EventBatch, HashRange, PropertyType, Schema};
use userseq_storage::{MemoryDisk, Slice, Snapshot};

use crate::model::{Commit, DIRECTORY, Model, create_full_schema, create_rng, open_store};

fn create_batches(commit: &Commit) -> Vec<EventBatch> {
    commit.batches.iter().map(|events| EventBatch::from_events(&create_full_schema(), events)).collect()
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
            parts.push(part.without_batches(&[0])?);
        }
        commit.batches[0].clear();
        let store = open_store(&MemoryDisk::new(), DIRECTORY)?;
        store.apply_live(model.commit(commit).sequence, &schema, &parts)?;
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
    for error in [slice.validate(&schema).unwrap_err(), store.apply_live(1, &schema, &[slice]).unwrap_err()] {
        assert_eq!(error.to_string(), "the dataset has no property \"page\" of type string");
    }
    assert_eq!(store.applied_sequence(), 0);
    Ok(())
}
