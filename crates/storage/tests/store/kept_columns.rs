//! A load keeps the stored values of the columns that its files lack, whatever commits while it is prepared.

use std::collections::BTreeSet;
use std::sync::Arc;

use anyhow::{Context, Result};
use rand::Rng;
use rand::seq::IndexedRandom;
use userseq_model::{DeclaredKey, DeletionFilter, Event, EventSelection, HashRange, OwnedId, Sequence, Value};
use userseq_storage::{Disk, MemoryDisk, Store};

use crate::model::{
    Commit, DIRECTORY, MATCHER_JSON, Model, create_full_schema, create_generated_id, create_rng, open_store,
};

/// Returns a write that repeats many identities of `earlier_commits`, with other values. Each file of a load lacks some columns.
fn generate_write(rng: &mut impl Rng, model: &Model, is_bulk: bool, earlier_commits: &[&Commit]) -> Commit {
    let mut commit = model.generate_commit(rng, is_bulk);
    let earlier_rows = Vec::from_iter(earlier_commits.iter().flat_map(|commit| commit.batches.iter().flatten()));
    for batches in commit.batches.chunks_mut(2) {
        let names = commit.schema.properties.iter().map(|property| property.name.clone());
        let columns = BTreeSet::from_iter(names.filter(|_| !is_bulk || rng.random_bool(0.6)));
        for row in batches.iter_mut().flatten() {
            if let Some(&earlier_row) = earlier_rows.choose(rng).filter(|_| rng.random()) {
                *row = Event { properties: row.properties.clone(), ..earlier_row.clone() };
                row.properties.extend(earlier_row.properties.get("page").map(|page| ("page".into(), page.clone())));
            }
            row.properties.retain(|name, _| columns.contains(name));
        }
        commit.file_columns.extend(is_bulk.then_some(columns));
    }
    commit.replaced_range = (is_bulk && rng.random_bool(0.25)).then(|| (model.last_sequence(), 0..3000));
    commit
}

/// Returns the number of combined rows and of overlaps that it has seen. With `keeps_stored_events`, most loads do so.
fn run_history(seed: u64, keeps_stored_events: bool) -> Result<[u64; 2]> {
    let (store, mut model, rng) = (open_store(&MemoryDisk::new(), DIRECTORY)?, Model::new(), &mut create_rng(seed));
    model.key = DeclaredKey::new(seed.is_multiple_of(3).then_some("page"));
    let (mut open_loads, mut totals) = (Vec::new(), [0, 0]);
    for step in 0..50 {
        let earlier_commits =
            Vec::from_iter(model.commits.iter().rev().take(3).chain(open_loads.iter().map(|(commit, _)| commit)));
        match rng.random_range(0..16) {
            0..4 => model.commit(generate_write(rng, &model, false, &earlier_commits)).apply(&store)?,
            4..7 => {
                let mut commit = generate_write(rng, &model, true, &earlier_commits);
                commit.keeps_stored_events =
                    keeps_stored_events && commit.replaced_range.is_none() && rng.random_bool(0.8);
                let mut load = commit.prepare_load(&store)?;
                if rng.random_bool(0.8) {
                    store.update_load(&mut load)?;
                }
                open_loads.push((commit, load));
            }
            7..10 if !open_loads.is_empty() => {
                let (commit, load) = open_loads.swap_remove(rng.random_range(0..open_loads.len()));
                store.apply_load(Sequence(model.commit(commit).sequence), load)?;
            }
            10 => model.commit_deletion(rng).apply(&store)?,
            11 => {
                let events = EventSelection::new(-1000..4000, Some(MATCHER_JSON), &create_full_schema())?;
                model.commit(create_deletion(DeletionFilter::Events(events))).apply(&store)?;
            }
            12 => store.compact()?,
            13 => {
                store.set_floor(Sequence(model.last_sequence().saturating_sub(rng.random_range(0..8))));
                store.flush()?;
                while store.merge_deltas()? {}
            }
            _ => {
                for (commit, load) in &mut open_loads {
                    store.update_load(load)?;
                    let overlaps = store.count_overlaps(load)?;
                    assert_eq!(overlaps.row_count, model.count_overlaps(commit), "seed {seed}, step {step}");
                    totals = [totals[0] + load.count_combined_rows(), totals[1] + overlaps.row_count];
                }
            }
        }
        model.check_store(&store).with_context(|| format!("seed {seed}, step {step}"))?;
    }
    Ok(totals)
}

fn check_histories(keeps_stored_events: bool) -> Result<()> {
    let seed_count = std::env::var("USERSEQ_SEED_COUNT").map_or(Ok(50), |text| text.parse())?;
    let totals = (0..seed_count).map(|seed| run_history(seed, keeps_stored_events)).collect::<Result<Vec<_>>>()?;
    assert!([0, 1].iter().all(|&index| totals.iter().map(|counts| counts[index]).sum::<u64>() > 100), "{totals:?}");
    Ok(())
}

#[test]
fn concurrent_loads_keep_values_and_count_overlaps_as_the_model_does() -> Result<()> {
    check_histories(false)
}

#[test]
fn concurrent_loads_keep_stored_events_as_the_model_does() -> Result<()> {
    check_histories(true)
}

pub fn create_event(user_id: &str, event_id: OwnedId, values: &[(&str, &str)]) -> Event {
    let properties = values.iter().map(|&(name, text)| (name.to_owned(), text.into())).collect();
    Event { user_id: OwnedId::parse(user_id), timestamp: 0, event_type: "click".into(), event_id, properties }
}

pub fn create_live_commit(events: Vec<Event>) -> Commit {
    Commit { schema: create_full_schema(), batches: vec![events], ..Commit::default() }
}

/// Returns a load of one file that has only the columns in which `events` have a value.
fn create_load(events: Vec<Event>) -> Commit {
    let file_columns = vec![events.iter().flat_map(|event| event.properties.keys().cloned()).collect()];
    Commit { is_bulk: true, file_columns, ..create_live_commit(events) }
}

fn create_deletion(filter: DeletionFilter) -> Commit {
    Commit { deletion: Some(Arc::new(filter)), ..create_live_commit(Vec::new()) }
}

fn read_events(store: &Store) -> Result<Vec<Event>> {
    let mut events = Vec::new();
    for batch in store.snapshot(store.applied_sequence())?.read_batches(HashRange::FULL) {
        events.extend(batch?.iter_events());
    }
    Ok(events)
}

#[test]
fn a_purge_removes_the_erased_values_that_an_open_load_had_copied() -> Result<()> {
    let (disk, mut model) = (MemoryDisk::new(), Model::new());
    let store = open_store(&disk, DIRECTORY)?;
    let create_events = |name, texts: [&str; 3]| {
        let rows = ["erased", "expired", "other"].into_iter().zip(texts);
        rows.map(|(user_id, text)| create_event(user_id, OwnedId::parse("1"), &[(name, text)])).collect()
    };
    let create_erasure = |user_id: &str| create_deletion(DeletionFilter::Users([user_id.to_owned()].into()));
    model.commit(create_live_commit(create_events("page", ["secret", "a", "b"]))).apply(&store)?;
    let backfill = create_load(create_events("campaign", ["c"; 3]));
    let mut load = backfill.prepare_load(&store)?;
    store.update_load(&mut load)?;
    model.commit(create_erasure("erased")).apply(&store)?;
    let erasure_sequence = store.applied_sequence();
    store.apply_load(Sequence(model.commit(backfill).sequence), load)?;
    // The mask of this deletion supersedes that of the erasure.
    model.commit(create_erasure("expired")).apply(&store)?;
    store.set_floor(store.applied_sequence());
    store.flush()?;

    let disk = disk.lose_power();
    let store = open_store(&disk, DIRECTORY)?;
    let contains_secret =
        || disk.list_all_files().iter().any(|path| disk.read(path).unwrap().windows(6).any(|bytes| bytes == b"secret"));
    assert!(contains_secret() && store.purged_sequence() < erasure_sequence);
    store.purge(erasure_sequence)?;
    assert!(!contains_secret() && store.purged_sequence() >= erasure_sequence);
    model.check_store(&store)
}

#[test]
fn the_commit_of_an_updated_load_writes_only_the_rows_that_have_changed_since() -> Result<()> {
    let (store, mut model) = (open_store(&MemoryDisk::new(), DIRECTORY)?, Model::new());
    let create_events = |users: std::ops::Range<u32>, name| {
        users.map(|user| create_event(&user.to_string(), OwnedId::parse("1"), &[(name, "a")])).collect()
    };
    model.commit(create_live_commit(create_events(0..2000, "page"))).apply(&store)?;
    let backfill = create_load(create_events(0..2001, "campaign"));
    let mut load = backfill.prepare_load(&store)?;
    let prepared_bytes = store.statistics().written_bytes;
    store.update_load(&mut load)?;
    let combined_bytes = store.statistics().written_bytes - prepared_bytes;
    model.commit(create_live_commit(create_events(2000..2100, "page"))).apply(&store)?;
    model.commit(create_deletion(DeletionFilter::Users(["7".to_owned()].into()))).apply(&store)?;
    store.compact()?;
    let written_bytes = store.statistics().written_bytes;
    store.apply_load(Sequence(model.commit(backfill).sequence), load)?;
    assert!(20 * (store.statistics().written_bytes - written_bytes) < combined_bytes);
    model.check_store(&store)
}

#[test]
fn a_load_with_every_stored_column_writes_its_rows_once() -> Result<()> {
    let (store, mut model) = (open_store(&MemoryDisk::new(), DIRECTORY)?, Model::new());
    let create_events = |page| vec![create_event("ana", OwnedId::parse("1"), &[("page", page)])];
    model.commit(create_live_commit(create_events("a"))).apply(&store)?;
    let mut load = create_load(create_events("b")).prepare_load(&store)?;
    let written_bytes = store.statistics().written_bytes;
    store.update_load(&mut load)?;
    assert_eq!((load.count_combined_rows(), store.statistics().written_bytes), (0, written_bytes));
    Ok(())
}

#[test]
fn the_ties_of_a_bot_are_matched_by_their_key_across_blocks() -> Result<()> {
    let (store, mut model, key) =
        (open_store(&MemoryDisk::new(), DIRECTORY)?, Model::new(), DeclaredKey::new(["page"]));
    let create_row = |source_index, number: u64| {
        create_event("bot", create_generated_id(source_index, number), &[("page", &number.to_string())])
    };
    // The campaign decides the order of the stored rows, which is unrelated to that of their keys.
    let mut stored_rows = Vec::from_iter((0..300).map(|number| create_row(0, number)));
    for (row, index) in stored_rows.iter_mut().zip(0..) {
        row.properties.insert("campaign".into(), (index * 7 % 31).to_string().as_str().into());
    }
    model.commit(Commit { key: key.clone(), ..create_live_commit(stored_rows) }).apply(&store)?;
    let mut rows = Vec::from_iter((100..400).map(|number| create_row(1, number)));
    rows.extend((0..40).map(|number| create_event("bot", create_generated_id(2, number), &[])));
    let commit = Commit { key, ..create_load(rows) };
    let mut load = commit.prepare_load(&store)?;
    store.update_load(&mut load)?;
    let overlaps = store.count_overlaps(&mut load)?;
    assert_eq!((load.count_combined_rows(), overlaps.row_count), (200, 40));
    assert_eq!(overlaps.example.unwrap().to_string(), r#"the "click" of user "bot" at 1970-01-01T00:00:00Z"#);
    store.apply_load(Sequence(model.commit(commit).sequence), load)?;
    model.check_store(&store)
}

#[test]
fn a_row_that_replaces_events_with_equal_keys_keeps_the_values_of_the_same_one_in_every_layout() -> Result<()> {
    let mut outcomes = Vec::new();
    for (campaigns, is_compacted) in [(["a", "b"], false), (["b", "a"], false), (["a", "b"], true)] {
        let store = open_store(&MemoryDisk::new(), DIRECTORY)?;
        for (campaign, sequence) in campaigns.into_iter().zip(1..) {
            let event = create_event("ana", OwnedId::parse(campaign), &[("page", "home"), ("campaign", campaign)]);
            Commit { sequence, ..create_live_commit(vec![event]) }.apply(&store)?;
        }
        if is_compacted {
            store.compact()?;
        }
        let load = create_load(vec![create_event("ana", OwnedId::parse("c"), &[("page", "home")])]);
        Commit { sequence: 3, key: DeclaredKey::new(["page"]), ..load }.apply(&store)?;
        outcomes.push(read_events(&store)?);
    }
    let [event] = &outcomes[0][..] else { panic!("the load leaves one event, not {:?}", outcomes[0]) };
    assert!(["a", "b"].map(Value::from).contains(&event.properties["campaign"]));
    assert!(outcomes.iter().all(|events| *events == outcomes[0]), "{outcomes:?}");
    Ok(())
}
