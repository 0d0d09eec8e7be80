//! The ties of a batch repeat as many events of a file as they can, and each of those at most once.

use anyhow::Result;
use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};
use userseq_model::{DeclaredKey, Event, GeneratedId, IdentityRules, OwnedId, SourceId};
use userseq_storage::StoreOptions;

use crate::kept_columns::create_event;
use crate::live_steps::apply_in_steps;
use crate::model::{create_rng, create_source};

/// Returns a row that has the `event_id` `number` unless it has a `source`.
fn create_row(source: Option<SourceId>, number: u64, values: &[(&str, &str)]) -> Event {
    let generated_id = source.map(|source| OwnedId::Generated(GeneratedId { source, number }));
    create_event("ann", generated_id.unwrap_or(OwnedId::Integer(number)), values)
}

fn get_file_source() -> Option<SourceId> {
    Some(SourceId::from_file_parts(&[b"file"]))
}

fn create_rules() -> IdentityRules {
    IdentityRules { loaded_until: Some(i64::MAX), ..IdentityRules::default() }
}

/// Returns the number of rows of `batch` that add nothing to `file`, which must be the same in one step and in two.
fn count_repeats(file: &[Event], batch: &[Event], rules: &IdentityRules) -> Result<usize> {
    let commits = [file.to_vec(), batch.to_vec()];
    let events = apply_in_steps(&commits, rules, StoreOptions::default(), |_| true)?;
    assert_eq!(apply_in_steps(&commits, rules, StoreOptions::default(), |_| false)?, events);
    Ok(file.len() + batch.len() - events.len())
}

#[test]
fn an_equal_row_releases_its_event_only_for_another_kind_of_id() -> Result<()> {
    let file = [create_row(None, 1, &[("page", "a")]), create_row(get_file_source(), 0, &[])];
    for source in [create_source(0), SourceId::from_stream_parts(&[b"stream"])].map(Some) {
        for (other_source, expected_count) in [(None, 2), (source, 1)] {
            let batch = [create_row(source, 0, &[]), create_row(other_source, 2, &[("page", "b")])];
            assert_eq!(count_repeats(&file, &batch, &create_rules())?, expected_count);
        }
    }
    Ok(())
}

#[test]
fn a_row_with_an_event_id_releases_its_event_for_a_key_unless_its_commit_is_of_format_5() -> Result<()> {
    let file = [create_row(get_file_source(), 0, &[("page", "a")]), create_row(get_file_source(), 1, &[])];
    let batch = [create_row(None, 1, &[]), create_row(Some(create_source(0)), 0, &[("page", "b")])];
    for (is_format_5, expected_count) in [(false, 2), (true, 1)] {
        let rules = IdentityRules { key: DeclaredKey::new(["page"]), is_format_5, ..create_rules() };
        assert_eq!(count_repeats(&file, &batch, &rules)?, expected_count);
    }
    Ok(())
}

/// Returns the size of a maximum matching of `batch` and the rows of `file` that are not in the bit set `used_rows`.
fn compute_max_matching(file: &[Event], batch: &[Event], used_rows: u32) -> usize {
    let Some((row, other_rows)) = batch.split_first() else { return 0 };
    let may_repeat = |stored: &Event| {
        [row, stored].iter().any(|it| matches!(it.event_id, OwnedId::Generated(_)))
            && row.properties.iter().all(|(name, value)| stored.properties.get(name).is_none_or(|it| it == value))
    };
    let indexes = (0..file.len()).filter(|&index| used_rows >> index & 1 == 0 && may_repeat(&file[index]));
    let sizes = indexes.map(|index| 1 + compute_max_matching(file, other_rows, used_rows | 1 << index));
    sizes.fold(compute_max_matching(file, other_rows, used_rows), usize::max)
}

#[test]
fn repeats_never_exceed_a_maximum_matching_and_reach_it_without_equal_rows() -> Result<()> {
    for seed in 0..3000 {
        let rng = &mut create_rng(seed);
        let mut generate_rows = |source: Option<SourceId>, first_number: u64| {
            let numbers = first_number..first_number + rng.random_range(2..6);
            Vec::from_iter(numbers.map(|number| {
                let choices = [Some("a"), Some("b"), Some("c"), None, None];
                let values = ["page", "campaign"].map(|name| Some((name, (*choices.choose(rng)?)?)));
                create_row(
                    source.filter(|_| rng.random_bool(0.7)),
                    number,
                    &Vec::from_iter(values.into_iter().flatten()),
                )
            }))
        };
        let (mut file, generated_rows) =
            (generate_rows(get_file_source(), 0), generate_rows(Some(create_source(0)), 10));
        // Equal rows with and without an id share a stored event.
        let mut batch = Vec::<Event>::new();
        for row in generated_rows {
            let has_id = |row: &Event| matches!(row.event_id, OwnedId::Integer(_));
            if batch.iter().all(|other| other.properties != row.properties || has_id(other) == has_id(&row)) {
                batch.push(row);
            }
        }
        let repeat_count = count_repeats(&file, &batch, &create_rules())?;
        assert!(repeat_count <= compute_max_matching(&file, &batch, 0), "seed {seed}");
        let commits = [file.clone(), batch.clone(), batch.clone()];
        let events = apply_in_steps(&commits, &create_rules(), StoreOptions::default(), |_| true)?;
        assert_eq!(events.len(), file.len() + batch.len() - repeat_count, "seed {seed}, after a retry of the batch");
        batch.shuffle(rng);
        assert_eq!(count_repeats(&file, &batch, &create_rules())?, repeat_count, "seed {seed}");

        file.retain(|stored| batch.iter().all(|row| row.properties != stored.properties));
        if !file.is_empty() {
            let expected_count = compute_max_matching(&file, &batch, 0);
            assert_eq!(count_repeats(&file, &batch, &create_rules())?, expected_count, "seed {seed}");
        }
    }
    Ok(())
}
