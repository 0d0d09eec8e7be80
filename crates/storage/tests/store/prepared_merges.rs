//! A merge that a load has prepared changes no snapshot, whatever happens before it is published.

use anyhow::Result;
use rand::Rng;
use rand_chacha::ChaCha8Rng;
use userseq_model::Sequence;
use userseq_storage::{MemoryDisk, Store};

use crate::model::{DIRECTORY, Model, create_rng, open_store};

fn run_other_steps(rng: &mut ChaCha8Rng, store: &Store, model: &mut Model) -> Result<()> {
    for _ in 0..rng.random_range(0..3) {
        match rng.random_range(0..10) {
            0..3 => model.commit_random(rng, false).apply(store)?,
            3 => model.commit_random(rng, true).apply(store)?,
            4 => model.commit_deletion(rng).apply(store)?,
            5 => store.purge(store.applied_sequence())?,
            6 => store.set_floor(store.applied_sequence()),
            7 => _ = store.flush()?,
            _ => while store.merge_disk_layers()? {},
        }
        model.check_store(store)?;
    }
    Ok(())
}

#[test]
fn prepared_merges_change_no_snapshot() -> Result<()> {
    let (mut published_count, mut discarded_count) = (0, 0);
    for seed in 0..12 {
        let (mut rng, disk, mut model) = (create_rng(seed), MemoryDisk::new(), Model::new());
        let store = open_store(&disk, DIRECTORY)?;
        for _ in 0..20 {
            model.commit_random(&mut rng, false).apply(&store)?;
        }
        for _ in 0..6 {
            store.compact()?;
            store.set_floor(store.applied_sequence());
            for _ in 0..2 {
                model.commit_random(&mut rng, false).apply(&store)?;
                store.flush()?;
            }
            if rng.random() {
                store.merge_disk_layers()?;
            }
            let mut commit = model.generate_commit(&mut rng, true);
            commit.batches.extend(model.commits.last().unwrap().batches.iter().cloned());
            let mut load = commit.prepare_load(&store)?;
            store.prepare_merge(&mut load, false)?;
            run_other_steps(&mut rng, &store, &mut model)?;
            store.apply_load(Sequence(model.commit(commit).sequence), load)?;
            run_other_steps(&mut rng, &store, &mut model)?;
            if store.get_prepared_merge_sequence().is_some() {
                *if store.publish_prepared_merge()? { &mut published_count } else { &mut discarded_count } += 1;
            }
            model.check_store(&store)?;
        }
        store.flush()?;
        model.check_store(&open_store(&disk.lose_power(), DIRECTORY)?)?;
    }
    assert!(published_count >= 10 && discarded_count >= 10, "{published_count} published, {discarded_count} discarded");
    Ok(())
}
