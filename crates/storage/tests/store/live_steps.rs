//! The events of a store do not depend on how it groups live commits into steps.

use std::sync::Arc;

use anyhow::Result;
use rand::Rng;
use rand::seq::IndexedRandom;
use userseq_model::{
    DeclaredKey, Event, EventBatch, GeneratedId, HashRange, IdentityRules, OwnedId, Sequence, SourceId,
};
use userseq_storage::{MemoryDisk, MergeInput, Origins, Slice, Store, StoreOptions};

use crate::compatibility::export_events;
use crate::kept_columns::create_event;
use crate::model::{DIRECTORY, create_full_schema, create_rng, create_small_options, create_source};

/// Applies `commits` in the steps that end at each index for which `is_step_end` holds, and returns the events.
pub fn apply_in_steps(
    commits: &[Vec<Event>],
    rules: &IdentityRules,
    options: StoreOptions,
    mut is_step_end: impl FnMut(usize) -> bool,
) -> Result<Vec<Event>> {
    let store = Store::open(Arc::new(MemoryDisk::new()), DIRECTORY, HashRange::FULL, options)?;
    let (schema, mut inputs) = (create_full_schema(), Vec::new());
    for (index, events) in commits.iter().enumerate() {
        let slice = Slice::from_batches(&[EventBatch::from_events(&schema, events)])?;
        inputs.push(MergeInput::new(slice, Origins::Fixed(inputs.len() as u32)));
        if is_step_end(index) || index + 1 == commits.len() {
            // A relay merges some segments of a step into one slice.
            let merged_inputs = inputs.split_off(inputs.len() / 3);
            inputs.insert(0, MergeInput::new(Slice::merge(&merged_inputs, &[HashRange::FULL])?, Origins::Stored));
            store.apply_live_inputs(Sequence(index as u64 + 1), &schema, rules.clone(), &inputs)?;
            inputs.clear();
        }
    }
    let events = export_events(&store)?;
    store.compact()?;
    assert_eq!(export_events(&store)?, events);
    Ok(events)
}

/// Returns a row with any kind of id. There are so few values that most rows have copies and repeats.
fn generate_row(rng: &mut impl Rng, user_count: u32) -> Event {
    let index = rng.random_range(0..2u8);
    let source = match rng.random_range(0..8) {
        0 => Some(create_source(index.into())),
        1 => Some(create_source(0).with_batch_key(&index.to_string())),
        2 => Some(SourceId::from_stream_parts(&[&[index]])),
        3 => Some(SourceId::from_file_parts(&[&[index]])),
        4 => Some(SourceId::from_migrated_values(u64::from(index) << 32)),
        _ => None,
    };
    let number = rng.random_range(0..3);
    let id = source.map_or(OwnedId::Integer(number), |source| OwnedId::Generated(GeneratedId { source, number }));
    let values = ["page", "campaign"].map(|name| Some((name, *[Some("a"), Some("b"), None].choose(rng)?.as_ref()?)));
    let user_id = rng.random_range(0..user_count).to_string();
    let event = create_event(&user_id, id, &Vec::from_iter(values.into_iter().flatten()));
    Event { timestamp: rng.random_range(0..2), ..event }
}

#[test]
fn every_grouping_of_commits_gives_the_same_events() -> Result<()> {
    for seed in 0..300 {
        let rng = &mut create_rng(seed);
        let rules = IdentityRules {
            key: DeclaredKey::new(rng.random_bool(0.5).then_some("page")),
            append: rng.random_bool(0.2),
            loaded_until: *[None, Some(1), Some(2)].choose(rng).unwrap(),
            ..IdentityRules::default()
        };
        let (user_count, max_row_count) = *[(1, 2), (1, 12), (6, 20)].choose(rng).unwrap();
        let generate_commit =
            |_| (0..rng.random_range(1..=max_row_count)).map(|_| generate_row(rng, user_count)).collect();
        let commits: Vec<Vec<Event>> = (0..8).map(generate_commit).collect();
        let expected_events = apply_in_steps(&commits, &rules, StoreOptions::default(), |_| true)?;
        for (probability, options) in
            [(0.0, StoreOptions::default()), (0.0, create_small_options()), (0.4, create_small_options())]
        {
            let events = apply_in_steps(&commits, &rules, options, |_| rng.random_bool(probability))?;
            assert_eq!(events, expected_events, "seed {seed}, probability of a step end {probability}");
        }
    }
    Ok(())
}

/// A step finds the rows of earlier steps in indexes, and its own by reading them all.
#[test]
fn indexes_of_large_ties_give_the_same_events() -> Result<()> {
    for seed in 0..40 {
        let rng = &mut create_rng(seed);
        let rules = IdentityRules {
            key: DeclaredKey::new(rng.random_bool(0.5).then_some("page")),
            append: rng.random_bool(0.2),
            loaded_until: rng.random_bool(0.7).then_some(1),
            is_format_5: rng.random_bool(0.2),
            ..IdentityRules::default()
        };
        let (value_count, has_only_event_ids) = (*[2, 40, 3000].choose(rng).unwrap(), rng.random_bool(0.2));
        let mut generate_tie = |_| {
            let (mut event, number) = (generate_row(rng, 1), rng.random_range(0..1500));
            event.event_id = match event.event_id {
                OwnedId::Generated(id) if !has_only_event_ids => OwnedId::Generated(GeneratedId { number, ..id }),
                _ => OwnedId::Integer(number),
            };
            event
                .properties
                .values_mut()
                .for_each(|value| *value = (*rng.random_range(0..value_count).to_string()).into());
            Event { timestamp: 0, ..event }
        };
        let commits = [2500, 1, 3, 20, 100, 600, 2].map(|row_count| (0..row_count).map(&mut generate_tie).collect());
        let expected_events = apply_in_steps(&commits, &rules, StoreOptions::default(), |_| false)?;
        for block_rows in [300, 1 << 20] {
            let events = apply_in_steps(&commits, &rules, StoreOptions { block_rows, ..Default::default() }, |_| true)?;
            assert!(events == expected_events, "seed {seed}, blocks of {block_rows} rows");
        }
    }
    Ok(())
}

#[test]
fn a_copy_of_a_repeat_is_added_if_it_repeats_nothing() -> Result<()> {
    let create_row = |event_id, values| create_event("ann", OwnedId::Integer(event_id), values);
    let rows = [create_row(1, &[]), create_row(1, &[("page", "a")]), create_row(2, &[("page", "a")])];
    let (commits, rules) = (rows.clone().map(|row| vec![row]), DeclaredKey::new(["page"]).into());
    for step_ends in 0..4 {
        let events = apply_in_steps(&commits, &rules, StoreOptions::default(), |index| step_ends >> index & 1 == 1)?;
        assert_eq!(events, [rows[0].clone(), rows[2].clone()]);
    }
    Ok(())
}
