//! A live row between the probe and the commit of a load counts as if it had followed the commit.

use std::sync::Arc;

use anyhow::Result;
use rand::Rng;
use rand::seq::IndexedRandom;
use userseq_model::{Event, EventBatch, GeneratedId, HashRange, IdentityRules, OwnedId, Sequence, SourceId};
use userseq_storage::{MemoryDisk, Slice, Store, StoreOptions};

use crate::compatibility::export_events;
use crate::kept_columns::create_event;
use crate::model::{DIRECTORY, create_full_schema, create_rng, create_small_options, create_source};

fn encode_events(events: &[Event]) -> Result<[Slice; 1]> {
    Ok([Slice::from_batches(&[EventBatch::from_events(&create_full_schema(), events)])?])
}

fn apply_batch(store: &Store, events: &[Event]) -> Result<()> {
    Ok(store.apply_live(store.applied_sequence().next(), &create_full_schema(), &encode_events(events)?)?)
}

/// Loads `file`, and calls `before_commit` after its probe.
fn apply_file(store: &Store, file: &[Event], before_commit: impl FnOnce() -> Result<()>) -> Result<()> {
    let mut load = store.prepare_load(&create_full_schema(), &encode_events(file)?)?;
    assert_eq!(store.count_overlaps(&mut load)?.row_count, 0);
    load.hide_repeats_after(store.applied_sequence(), IdentityRules::default());
    before_commit()?;
    Ok(store.apply_load(store.applied_sequence().next(), load)?)
}

fn open_store(options: StoreOptions) -> Result<Store> {
    Ok(Store::open(Arc::new(MemoryDisk::new()), DIRECTORY, HashRange::FULL, options)?)
}

fn generate_rows(rng: &mut impl Rng, source: SourceId) -> Vec<Event> {
    let generate_row = |number| {
        let values = ["page", "campaign"].map(|name| Some((name, (*[Some("a"), Some("b"), None].choose(rng)?)?)));
        let id = OwnedId::Generated(GeneratedId { source, number });
        create_event(&rng.random_range(0..4).to_string(), id, &Vec::from_iter(values.into_iter().flatten()))
    };
    (0..12).map(generate_row).collect()
}

#[test]
fn late_batches_give_the_same_events_before_and_after_the_commit_in_any_layers() -> Result<()> {
    let mut dropped_count = 0;
    for seed in 0..100 {
        let rng = &mut create_rng(seed);
        let file = generate_rows(rng, SourceId::from_file_parts(&[b"file"]));
        let batches = [0, 1, 2].map(|index| generate_rows(rng, create_source(index)));
        let store = open_store(StoreOptions::default())?;
        apply_file(&store, &file, || Ok(()))?;
        batches.iter().try_for_each(|batch| apply_batch(&store, batch))?;
        let expected_events = export_events(&store)?;
        dropped_count += 4 * file.len() - expected_events.len();

        let store = open_store(if seed % 2 == 0 { create_small_options() } else { StoreOptions::default() })?;
        let apply_batches = || {
            for batch in &batches {
                apply_batch(&store, batch)?;
                match rng.random_range(0..3) {
                    0 => store.compact()?,
                    1 => _ = store.merge_deltas()?,
                    _ => {}
                }
            }
            Ok(())
        };
        apply_file(&store, &file, apply_batches)?;
        assert_eq!(export_events(&store)?, expected_events, "seed {seed}");
        assert_eq!(store.snapshot(Sequence(3))?.count_events()?, 3 * file.len() as u64, "seed {seed}");
        store.compact()?;
        assert_eq!(export_events(&store)?, expected_events, "seed {seed}");
    }
    assert!(dropped_count > 1_000, "{dropped_count}");
    Ok(())
}

#[test]
fn a_reloaded_row_does_not_absorb_a_second_live_row() -> Result<()> {
    let create_row = |source, number| create_event("ann", OwnedId::Generated(GeneratedId { source, number }), &[]);
    let (store, file) = (open_store(StoreOptions::default())?, [create_row(SourceId::from_file_parts(&[b"file"]), 0)]);
    apply_file(&store, &file, || Ok(()))?;
    apply_file(&store, &file, || apply_batch(&store, &[0, 1].map(|number| create_row(create_source(0), number))))?;
    assert_eq!(export_events(&store)?.len(), 2);
    Ok(())
}
