//! A dry run: reads inputs as a load would, and reports instead of loading.

use std::collections::{BTreeMap, HashSet};
use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};

use parking_lot::Mutex;
use serde::Serialize;
use unicode_normalization::UnicodeNormalization;
use userseq_model::{
    ConflictPolicy, DeclaredKey, Event, EventBatch, Property, PropertyType, Schema, Timestamp, TypeCounts,
    create_identity_hasher, format_timestamp,
};

use crate::conflicts::{ConflictFinder, HashedRows};
use crate::infer::infer_schema_with_notes;
use crate::parallel::map_in_parallel;
use crate::{Error, Input, RejectedRows, Result};

/// The number of event types that the text form of a report lists.
const MAX_LISTED_TYPE_COUNT: usize = 20;

/// What a load of some inputs would do.
#[derive(Debug, Serialize)]
pub struct CheckReport {
    /// The dataset's properties, as the load would leave them.
    pub properties: BTreeMap<String, PropertyType>,
    /// The number of valid rows.
    pub event_count: u64,
    /// The rows that repeat the identity and the values of an earlier one.
    pub duplicate_count: u64,
    /// The rows that repeat the identity of an earlier one with other values.
    pub conflict_count: u64,
    /// The number of decimals that have more than 12 places.
    pub rounded_value_count: u64,
    /// The number of valid rows of each event type.
    pub event_types: BTreeMap<String, u64>,
    /// The earliest and the latest timestamp, in RFC 3339.
    pub time_range: Option<[String; 2]>,
    /// The events that a load which replaces a time range would delete. Only a caller with a cluster can count them.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub deleted_event_count: Option<u64>,
    /// Inferred types and spellings that may be unintended.
    pub notes: Vec<String>,
    /// The number of invalid rows, plus the number of inputs that cannot be read to their end, plus 1 if too many
    /// rows conflict.
    pub problem_count: u64,
    /// The first problems of each input.
    pub problems: Vec<String>,
}

/// Reads `inputs` under `schema`, or under the one inferred from them, and goes on past invalid rows.
/// It fails only if no schema can be inferred.
pub fn check_inputs(
    inputs: &[Input],
    schema: Option<&Schema>,
    key: &DeclaredKey,
    on_conflict: ConflictPolicy,
) -> Result<CheckReport> {
    let (mut schema, mut notes) = match schema {
        Some(schema) => (schema.clone(), Vec::new()),
        None => infer_schema_with_notes(inputs, &Schema::default())?,
    };
    let (totals, mut problems, mut problem_count) = (Mutex::new(Totals::default()), Vec::new(), 0);
    let next_unit_number = AtomicU32::new(0);
    for input in inputs {
        let (outcome, rejected_rows) = visit_batches(input, &schema, &next_unit_number, |batch, unit_number| {
            let rows = HashedRows::new(batch, key, unit_number);
            totals.lock().add(batch, rows);
        });
        problem_count += rejected_rows.finish()? + u64::from(outcome.is_err());
        problems.extend(rejected_rows.get_examples().iter().map(ToString::to_string));
        problems.extend(outcome.err().map(|error| error.to_string()));
    }
    let Totals { event_types, time_range, rounded_value_count, properties, conflicts } = totals.into_inner();
    notes.extend(conflicts.is_sampled().then(|| "duplicates and conflicts are estimated from a sample".to_owned()));
    let counts = conflicts.finish(&event_types, |identity_hashes| find_events(inputs, &schema, key, identity_hashes));
    let TypeCounts { duplicate_count, conflict_count, conflict, .. } = counts.sum_types();
    match counts.check_policy(on_conflict) {
        Ok(()) => {
            notes.extend(conflict.map(|conflict| format!("conflicting rows are dropped; for example, {conflict}")))
        }
        Err(error) => {
            problems.push(error.message);
            problem_count += 1;
        }
    }
    schema.widen(properties).map_err(|error| Error::from_input("the files", error))?;
    notes.extend((rounded_value_count > 0).then(|| format!("{rounded_value_count} decimals are rounded to 12 places")));
    notes.extend(describe_similar_event_types(event_types.keys()));
    Ok(CheckReport {
        properties: schema.properties.into_iter().map(|property| (property.name, property.property_type)).collect(),
        event_count: event_types.values().sum(),
        duplicate_count,
        conflict_count,
        event_types,
        rounded_value_count,
        time_range: time_range.map(|range| range.map(format_timestamp)),
        deleted_event_count: None,
        notes,
        problem_count,
        problems,
    })
}

/// Calls `visit`, on many threads, with the valid rows of `input` and the number of their unit. Returns the others.
pub(crate) fn visit_batches(
    input: &Input,
    schema: &Schema,
    next_unit_number: &AtomicU32,
    visit: impl Fn(&EventBatch, u32) + Sync,
) -> (Result<Vec<()>>, Arc<RejectedRows>) {
    let (mut input, rejected_rows) = (input.clone(), Arc::new(RejectedRows::default()));
    input.descriptor.options.rejected_rows = Some(rejected_rows.clone());
    let outcome = input.read_units(schema).and_then(|units| {
        map_in_parallel(units.map(|unit| (unit, next_unit_number.fetch_add(1, Ordering::Relaxed))), |(unit, number)| {
            unit?.read_batches().try_for_each(|batch| batch.map(|batch| visit(&batch, number)))
        })
    });
    (outcome, rejected_rows)
}

/// Reads `inputs` again for some rows that have one of the ascending `identity_hashes`: of each unit, the first and one
/// that differs from it. Returns them in input order, each with its hash and the name of its input.
fn find_events(
    inputs: &[Input],
    schema: &Schema,
    key: &DeclaredKey,
    identity_hashes: &[u64],
) -> Vec<(u64, String, Event)> {
    let (events, next_unit_number) = (Mutex::new(BTreeMap::<_, Vec<(String, Event)>>::new()), AtomicU32::new(0));
    for input in inputs {
        // The first pass has reported the problems.
        let _ = visit_batches(input, schema, &next_unit_number, |batch, unit_number| {
            let hash_identity = create_identity_hasher(batch, key);
            let rows = (0..batch.len()).filter_map(|row| Some((row, hash_identity(row)?)));
            for (row, hash) in rows.filter(|(_, hash)| identity_hashes.binary_search(hash).is_ok()) {
                let (event, mut events) = (batch.get_event(row), events.lock());
                let unit_events = events.entry((unit_number, hash)).or_default();
                if unit_events.len() < 2 && unit_events.iter().all(|(_, other)| other.properties != event.properties) {
                    unit_events.push((input.name().to_owned(), event));
                }
            }
        });
    }
    let label_events =
        |((_, hash), events): (_, Vec<_>)| events.into_iter().map(move |(name, event)| (hash, name, event));
    events.into_inner().into_iter().flat_map(label_events).collect()
}

/// Event types are compared byte for byte, so names that differ only in case, punctuation or Unicode form are probably a mistake.
pub fn describe_similar_event_types<'a>(names: impl Iterator<Item = &'a String>) -> impl Iterator<Item = String> {
    let mut groups: BTreeMap<String, Vec<&String>> = BTreeMap::new();
    for name in names {
        groups
            .entry(
                name.nfkc()
                    .collect::<String>()
                    .to_lowercase()
                    .replace(|character: char| !character.is_alphanumeric(), ""),
            )
            .or_default()
            .push(name);
    }
    groups.into_values().filter(|names| names.len() > 1).map(|names| format!("{names:?} are different event types"))
}

#[derive(Default)]
struct Totals {
    event_types: BTreeMap<String, u64>,
    time_range: Option<[Timestamp; 2]>,
    rounded_value_count: u64,
    properties: HashSet<Property>,
    conflicts: ConflictFinder,
}

impl Totals {
    fn add(&mut self, batch: &EventBatch, rows: HashedRows) {
        self.conflicts.add(batch, rows);
        self.rounded_value_count += batch.rounded_value_count;
        self.properties.extend(batch.iter_properties());
        let mut counts = vec![0; batch.event_types.dictionary.len()];
        batch.event_types.codes.iter().for_each(|&code| counts[code as usize - 1] += 1);
        for (name, count) in batch.event_types.dictionary.iter().zip(counts).filter(|(_, count)| *count > 0) {
            *self.event_types.entry(name.to_owned()).or_default() += count;
        }
        let timestamps = batch.timestamps.iter().copied().chain(self.time_range.into_iter().flatten());
        self.time_range = timestamps.clone().min().zip(timestamps.max()).map(Into::into);
    }
}

impl fmt::Display for CheckReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Valid rows: {}", self.event_count)?;
        if let Some([first, last]) = &self.time_range {
            write!(formatter, ", from {first} to {last}")?;
        }
        if self.duplicate_count + self.conflict_count > 0 {
            write!(formatter, "\nOf those, duplicates: {}; conflicts: {}", self.duplicate_count, self.conflict_count)?;
        }
        if let Some(event_count) = self.deleted_event_count {
            write!(formatter, "\nEvents that the load would delete: {event_count}")?;
        }
        writeln!(formatter, "\nProperties: {}", self.properties.len())?;
        for (name, property_type) in &self.properties {
            writeln!(formatter, "  {property_type:<8} {}", name.escape_debug())?;
        }
        writeln!(formatter, "Event types: {}", self.event_types.len())?;
        let mut event_types = Vec::from_iter(&self.event_types);
        event_types.sort_by_key(|(_, count)| std::cmp::Reverse(**count));
        for (name, count) in event_types.into_iter().take(MAX_LISTED_TYPE_COUNT) {
            writeln!(formatter, "  {count:>12} {}", name.escape_debug())?;
        }
        self.notes.iter().try_for_each(|note| writeln!(formatter, "Note: {note}"))?;
        write!(formatter, "Problems: {}", self.problem_count)?;
        self.problems.iter().try_for_each(|problem| write!(formatter, "\n  {problem}"))
    }
}
