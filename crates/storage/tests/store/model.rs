//! A map that says what a store must contain, and random commits with many ties and duplicates.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use anyhow::ensure;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use userseq_model::{
    DeclaredKey, DeletionFilter, Event, EventBatch, GeneratedId, HashRange, OwnedId, PropertyType, Schema, Sequence,
    SourceId, Value,
};
use userseq_storage::{
    ColumnCache, MemoryDisk, MergeInput, Origins, PreparedLoad, Result, Slice, Snapshot, Store, StoreOptions,
    WindowLayout,
};
use xxhash_rust::xxh3::xxh3_128;

use crate::scan::scan_snapshot;

pub const DIRECTORY: &str = "stores/first";
/// The only matcher of a deletion that the model evaluates.
pub const MATCHER_JSON: &str = r#"{"where": [{"property": "is_new", "op": "eq", "value": true}]}"#;

const PROPERTIES: [(&str, PropertyType); 5] = [
    ("page", PropertyType::String),
    ("revenue", PropertyType::Decimal),
    ("is_new", PropertyType::Boolean),
    ("campaign", PropertyType::String),
    ("quantity", PropertyType::Integer),
];

pub fn create_schema(property_count: usize) -> Schema {
    Schema::with_properties(PROPERTIES.into_iter().take(property_count)).unwrap()
}

pub fn create_full_schema() -> Schema {
    create_schema(PROPERTIES.len())
}

pub fn create_rng(seed: u64) -> ChaCha8Rng {
    ChaCha8Rng::seed_from_u64(seed)
}

/// Returns sizes at which a few dozen events span several blocks, time slices, runs and windows.
pub fn create_small_options() -> StoreOptions {
    StoreOptions {
        indexes_all_properties: true,
        max_dictionary_bytes: 1 << 20,
        block_rows: 12,
        run_rows: 50,
        max_memory_layer_rows: 100,
        min_cached_rows: 80,
        window_layout: WindowLayout {
            run_rows: 30,
            unit_micros: 1000,
            window_length: 2,
            step_length: 1,
            open_length: 0,
            min_history_length: 2,
            min_rows: 6,
        },
        column_cache: Arc::new(ColumnCache::new(8 << 10)),
        run_observer: Default::default(),
    }
}

pub fn open_store(disk: &MemoryDisk, directory: &str) -> Result<Store> {
    Store::open(Arc::new(disk.clone()), directory, HashRange::FULL, create_small_options())
}

fn generate_value(rng: &mut impl Rng, property_type: PropertyType) -> Value {
    match property_type {
        PropertyType::String => ["", "a", "b", "/caf\u{e9}"].choose(rng).copied().unwrap().into(),
        PropertyType::Unknown => Value::Null,
        PropertyType::Decimal => Value::from_millionths(rng.random_range(-1..3) * 10_000),
        PropertyType::Boolean => Value::Boolean(rng.random()),
        PropertyType::Integer => Value::Integer(*[i64::MIN, 0, 7, i64::MAX].choose(rng).unwrap()),
    }
}

pub fn create_source(index: u64) -> SourceId {
    SourceId::from_parts(&[&index.to_le_bytes()])
}

pub fn create_generated_id(source_index: u64, number: u64) -> OwnedId {
    OwnedId::Generated(GeneratedId { source: create_source(source_index), number })
}

fn generate_event(rng: &mut impl Rng, schema: &Schema) -> Event {
    let user_id = match rng.random_range(0..6) {
        0 | 1 => "bot".to_owned(),
        2 => format!("0{}", rng.random_range(0..4)),
        _ => rng.random_range(0..12).to_string(),
    };
    let event_id = match rng.random_range(0..3) {
        0 => create_generated_id(rng.random_range(0..3), rng.random_range(0..3)),
        _ => OwnedId::parse(["1", "10", "9223372036854775807", "a", "07"].choose(rng).unwrap()),
    };
    let mut properties = BTreeMap::new();
    for property in &schema.properties {
        if rng.random_bool(0.25) {
            properties.insert(property.name.clone(), generate_value(rng, property.property_type));
        }
    }
    let event_type = ["impression", "impression", "click", "custom"].choose(rng).unwrap().to_string();
    Event {
        user_id: OwnedId::parse(&user_id),
        timestamp: rng.random_range(-2..6) * 1000,
        event_type,
        event_id,
        properties,
    }
}

/// Within a user and a type, it has the order of storage.
pub type SortKey = (u64, OwnedId, String, i64, Option<OwnedId>, BTreeMap<String, Value>, Option<(u64, SourceId)>);

pub fn get_sort_key(event: &Event) -> SortKey {
    let Event { user_id, timestamp, event_type, event_id, properties } = event.clone();
    let (event_id, generated_id) = match event_id {
        OwnedId::Generated(id) => (None, Some((id.number, id.source))),
        id => (Some(id), None),
    };
    (user_id.as_id().hash_user(), user_id, event_type, timestamp, event_id, properties, generated_id)
}

fn get_tie_group(event: &Event) -> (&OwnedId, i64, &str) {
    (&event.user_id, event.timestamp, &event.event_type)
}

fn get_identity<'a>(event: &'a Event, key: &DeclaredKey) -> impl Ord + use<'a> {
    let values: Option<Vec<_>> = key.get_names().iter().map(|name| event.properties.get(name)).collect();
    (get_tie_group(event), values.filter(|values| !values.is_empty()).ok_or(&event.event_id))
}

fn has_event_id(event: &Event) -> bool {
    !event.event_id.as_id().is_generated()
}

fn has_key(event: &Event, key: &DeclaredKey) -> bool {
    !key.is_empty() && key.get_names().iter().all(|name| event.properties.contains_key(name))
}

/// Returns whether two ties have the same `event_id`, and only one has the `key`.
fn is_repeat(left: &Event, right: &Event, key: &DeclaredKey) -> bool {
    has_event_id(left)
        && (get_tie_group(left), &left.event_id) == (get_tie_group(right), &right.event_id)
        && has_key(left, key) != has_key(right, key)
}

fn has_same_identity(left: &Event, right: &Event, key: &DeclaredKey) -> bool {
    get_identity(left, key) == get_identity(right, key)
}

fn has_copy(event: &Event, others: &[Event], key: &DeclaredKey) -> bool {
    others.iter().any(|other| has_same_identity(event, other, key))
}

/// Hashes the properties and the `event_id`. Of several stored copies that would change it, a loaded row is combined with the one
/// that has the least hash.
fn hash_event(event: &Event) -> [u64; 2] {
    const TRILLION: i128 = 1_000_000_000_000;
    let hash_bytes = |bytes: &[u8]| [xxh3_128(bytes) as u64, (xxh3_128(bytes) >> 64) as u64];
    let encode_text = |text: &str| [&(text.len() as u64).to_le_bytes(), text.as_bytes()].concat();
    let encode_number = |number: i128| [&u64::MAX.to_le_bytes()[..], &number.to_le_bytes()].concat();
    let mut bytes = Vec::new();
    for (name, value) in &event.properties {
        bytes.extend(encode_text(name));
        bytes.extend(match value {
            Value::String(text) => encode_text(text),
            Value::Integer(integer) => encode_number(i128::from(*integer) * TRILLION),
            Value::Boolean(boolean) => encode_number(i128::from(*boolean) * TRILLION),
            Value::Decimal(amount) => encode_number(amount.0),
            Value::Null => unreachable!("the property {name} is null"),
        });
    }
    let id_words = match &event.event_id {
        OwnedId::Integer(integer) => Some([*integer, 0]),
        OwnedId::Text(text) => Some(hash_bytes(text.as_bytes())),
        OwnedId::Generated(_) => None,
    };
    bytes.extend(id_words.into_iter().flatten().flat_map(|word| encode_number(word.into())));
    hash_bytes(&bytes)
}

/// One bulk load, one deletion, or the live commits of one epoch.
#[derive(Clone, Default)]
pub struct Commit {
    pub sequence: u64,
    pub is_bulk: bool,
    pub schema: Schema,
    pub key: DeclaredKey,
    pub batches: Vec<Vec<Event>>,
    pub deletion: Option<Arc<DeletionFilter>>,
    /// For each slice of a load, the columns of its file. Without any, the load has every column.
    pub file_columns: Vec<BTreeSet<String>>,
    /// The snapshot and the times of the events that a load deletes.
    pub replaced_range: Option<(u64, Range<i64>)>,
    /// Whether a load drops its rows that have a stored copy.
    pub keeps_stored_events: bool,
}

impl Commit {
    /// Returns the id of `event` if its number is a position in a file.
    fn get_position(&self, event: &Event) -> Option<GeneratedId> {
        let OwnedId::Generated(id) = event.event_id else { return None };
        (self.is_bulk && id.source != create_source(0)).then_some(id)
    }

    pub fn create_batches(&self) -> Vec<EventBatch> {
        let mark_position = |event: &Event| match self.get_position(event) {
            Some(id) => Event {
                event_id: OwnedId::Generated(GeneratedId::from_position(id.source, id.number)),
                ..event.clone()
            },
            None => event.clone(),
        };
        let create_batch =
            |events: &Vec<_>| EventBatch::from_events(&self.schema, &Vec::from_iter(events.iter().map(mark_position)));
        self.batches.iter().map(create_batch).collect()
    }

    pub fn encode_slices(&self) -> Vec<Slice> {
        self.create_batches().chunks(2).map(|batches| Slice::from_batches(batches).unwrap()).collect()
    }

    fn create_inputs(&self) -> Vec<MergeInput> {
        self.encode_slices()
            .into_iter()
            .zip(0..)
            .map(|(slice, origin)| MergeInput::new(slice, Origins::Fixed(origin)))
            .collect()
    }

    /// Returns the rows, with each position replaced by its rank.
    fn list_ranked_rows(&self) -> Vec<Event> {
        let rank_row = |event: &Event| {
            let Some(id) = self.get_position(event) else { return event.clone() };
            let ties = self.batches.iter().flatten().filter(|other| get_tie_group(other) == get_tie_group(event));
            let ids = ties.filter_map(|other| self.get_position(other));
            let number = BTreeSet::from_iter(ids.filter(|other| other.source == id.source && *other < id)).len() as u64;
            Event { event_id: OwnedId::Generated(GeneratedId { number, ..id }), ..event.clone() }
        };
        self.batches.iter().flatten().map(rank_row).collect()
    }

    /// Iterates over the origin of each row, which is the index of its slice.
    fn iter_origins(&self) -> impl Iterator<Item = usize> {
        self.batches.iter().enumerate().flat_map(|(index, batch)| batch.iter().map(move |_| index / 2))
    }

    fn lacks_column(&self, origin: usize, name: &str) -> bool {
        self.file_columns.get(origin).is_some_and(|columns| !columns.contains(name))
    }

    /// Returns `row` with the values of `copy` that its file lacks. A loaded row without an `event_id` keeps that of `copy`,
    /// even if its file has every column.
    fn combine_row(&self, row: &Event, origin: usize, copy: &Event) -> Event {
        let (mut row, mut values) = (row.clone(), copy.properties.clone());
        values.retain(|name, _| self.lacks_column(origin, name) && !self.key.get_names().contains(name));
        row.properties.extend(values);
        if self.is_bulk && has_event_id(copy) && !has_event_id(&row) {
            row.event_id = copy.event_id.clone();
        }
        row
    }

    /// Returns the rows of [`Self::list_ranked_rows`] with the values that they keep of `stored_events`.
    fn list_combined_rows(&self, stored_events: &[Event]) -> Vec<Event> {
        let mut rows = self.list_ranked_rows();
        for (row, origin) in rows.iter_mut().zip(self.iter_origins()) {
            let copies = stored_events.iter().filter(|event| has_same_identity(row, event, &self.key));
            let combined_rows = copies.map(|copy| (self.combine_row(row, origin, copy), hash_event(copy)));
            // Events that were stored before the declaration of the key may share it.
            let choice = combined_rows.filter(|(combined_row, _)| combined_row != row).min_by_key(|(_, hash)| *hash);
            if let Some((combined_row, _)) = choice {
                *row = combined_row;
            }
        }
        rows
    }

    pub fn prepare_load(&self, store: &Store) -> Result<PreparedLoad> {
        let columns = self.file_columns.iter().map(Some).collect();
        let mut load =
            store.prepare_load_in_jobs(&self.schema, self.key.clone(), columns, 1, |_| Ok(self.create_inputs()))?;
        if let Some((base_sequence, times)) = &self.replaced_range {
            store.add_replaced_range(&mut load, Sequence(*base_sequence), times)?;
        }
        if self.keeps_stored_events {
            load.keep_stored_events();
        }
        Ok(load)
    }

    pub fn apply(&self, store: &Store) -> Result<()> {
        if let Some(filter) = &self.deletion {
            store.apply_deletion(Sequence(self.sequence), filter)
        } else if self.is_bulk {
            store.apply_load(Sequence(self.sequence), self.prepare_load(store)?)
        } else {
            store.apply_live_inputs(Sequence(self.sequence), &self.schema, self.key.clone(), &self.create_inputs())
        }
    }
}

/// The commit log and the events of each snapshot.
pub struct Model {
    pub commits: Vec<Commit>,
    /// The key of the commits that are generated from now on.
    pub key: DeclaredKey,
    /// Sorted by [`get_sort_key`].
    snapshots: BTreeMap<u64, Vec<Event>>,
}

impl Model {
    pub fn new() -> Self {
        Self { commits: Vec::new(), key: DeclaredKey::default(), snapshots: [(0, Vec::new())].into() }
    }

    pub fn last_sequence(&self) -> u64 {
        self.commits.last().map_or(0, |commit| commit.sequence)
    }

    /// Generates a commit, without a sequence, that repeats some earlier rows. The schema grows over time.
    pub fn generate_commit(&self, rng: &mut impl Rng, is_bulk: bool) -> Commit {
        self.generate_with_schema(rng, is_bulk, create_schema(1 + self.commits.len() / 2))
    }

    pub fn generate_with_schema(&self, rng: &mut impl Rng, is_bulk: bool, schema: Schema) -> Commit {
        let mut batches = vec![Vec::new(); rng.random_range(1..5)];
        for index in 0..batches.len() {
            for _ in 0..rng.random_range(0..20) {
                let earlier = self.commits.choose(rng).map_or(&batches, |commit| &commit.batches);
                let candidates = if rng.random() { earlier } else { &batches }.choose(rng).unwrap();
                let repeated = candidates.choose(rng).filter(|_| rng.random_bool(0.3)).cloned();
                batches[index].push(repeated.unwrap_or_else(|| generate_event(rng, &schema)));
            }
        }
        Commit { sequence: 0, is_bulk, schema, key: self.key.clone(), batches, ..Commit::default() }
    }

    /// Returns the events of the newest snapshot, without those that the range replacement `commit` deletes.
    fn list_undeleted_events(&self, commit: &Commit) -> Vec<Event> {
        let mut events = self.snapshots[&self.last_sequence()].clone();
        if let Some((base_sequence, times)) = &commit.replaced_range {
            let is_in_base = |event: &Event| has_copy(event, &self.snapshots[base_sequence], &commit.key);
            events.retain(|event| !(times.contains(&event.timestamp) && is_in_base(event)));
        }
        events
    }

    /// Returns the number of rows of the load `commit` that overlap the newest snapshot.
    pub fn count_overlaps(&self, commit: &Commit) -> u64 {
        let (rows, key) = (commit.list_ranked_rows(), &commit.key);
        let mut remaining_events = self.list_undeleted_events(commit);
        remaining_events.retain(|event| !has_copy(event, &rows, key));
        let has_key = |event: &Event| has_key(event, key);
        let is_overlap = |row: &&Event| {
            let mut ties = remaining_events.iter().filter(|event| get_tie_group(event) == get_tie_group(row));
            ties.any(|event| ![row, event].into_iter().all(has_key) && ![row, event].into_iter().all(has_event_id))
                && !has_copy(row, &self.snapshots[&self.last_sequence()], key)
        };
        BTreeSet::from_iter(rows.iter().filter(is_overlap).map(|row| get_identity(row, key))).len() as u64
    }

    /// Appends `commit` to the log under the next even sequence.
    pub fn commit(&mut self, mut commit: Commit) -> &Commit {
        let stored = self.list_undeleted_events(&commit);
        let (rows, key) = (commit.list_combined_rows(&stored), &commit.key);
        // A load stores the first row of each identity. A live commit compares the first row of each origin, because that of an
        // earlier origin may be a repeat, which is not stored.
        let mut identities = BTreeSet::new();
        let mut new_rows = Vec::from_iter(rows.iter().zip(commit.iter_origins()));
        new_rows.retain(|(row, _)| !commit.keeps_stored_events || !has_copy(row, &stored, key));
        new_rows
            .retain(|&(row, origin)| identities.insert(((!commit.is_bulk).then_some(origin), get_identity(row, key))));
        new_rows.sort_by_key(|&(row, origin)| (origin, !has_key(row, key)));
        let mut events = Vec::new();
        for (row, _) in new_rows {
            let is_duplicate = |event: &Event| has_same_identity(row, event, key) || is_repeat(row, event, key);
            if commit.is_bulk || !stored.iter().chain(&events).any(is_duplicate) {
                events.push(row.clone());
            }
        }
        events.extend(stored.iter().filter(|event| !identities.contains(&(None, get_identity(event, key)))).cloned());
        events.sort_by_cached_key(get_sort_key);
        drop(identities);
        events.retain(|event| match commit.deletion.as_deref() {
            Some(DeletionFilter::Users(user_ids)) => !user_ids.contains(&event.user_id.as_id().to_string()),
            Some(DeletionFilter::Before(cutoff)) => event.timestamp >= *cutoff,
            Some(DeletionFilter::Events(events)) => {
                assert_eq!(events.matcher_json(), MATCHER_JSON);
                !events.range().contains(&event.timestamp)
                    || event.properties.get("is_new") != Some(&Value::Boolean(true))
            }
            None => true,
        });
        commit.sequence = self.last_sequence() + 2;
        self.snapshots.insert(commit.sequence, events);
        self.commits.push(commit);
        &self.commits[self.commits.len() - 1]
    }

    /// Forgets the commits after `sequence`.
    pub fn truncate(&mut self, sequence: u64) {
        self.commits.retain(|commit| commit.sequence <= sequence);
        self.snapshots.split_off(&(sequence + 1));
    }

    pub fn commit_random(&mut self, rng: &mut impl Rng, is_bulk: bool) -> &Commit {
        self.commit(self.generate_commit(rng, is_bulk))
    }

    /// Commits the erasure of one or two users, or an expiry.
    pub fn commit_deletion(&mut self, rng: &mut impl Rng) -> &Commit {
        let schema = Schema::default();
        let events = [generate_event(rng, &schema), generate_event(rng, &schema)];
        let filter = if rng.random() {
            DeletionFilter::Users(events.iter().map(|event| event.user_id.as_id().to_string()).collect())
        } else {
            DeletionFilter::Before(events[0].timestamp.min(events[1].timestamp))
        };
        let deletion = Some(Arc::new(filter));
        self.commit(Commit {
            sequence: 0,
            is_bulk: false,
            schema,
            key: self.key.clone(),
            batches: vec![Vec::new()],
            deletion,
            ..Commit::default()
        })
    }

    /// Applies the commits that `store` lacks.
    pub fn replay(&self, store: &Store) -> Result<()> {
        self.commits
            .iter()
            .filter(|commit| commit.sequence > store.applied_sequence().0)
            .try_for_each(|commit| commit.apply(store))
    }

    /// Checks `snapshot` through both the scan interface and the export.
    pub fn check_snapshot(&self, snapshot: &Snapshot, sequence: u64) -> anyhow::Result<()> {
        let is_in_range = |event: &&Event| snapshot.hash_range().contains(event.user_id.as_id().hash_user());
        let expected: Vec<Event> = self.snapshots[&sequence].iter().filter(is_in_range).cloned().collect();
        let mut exported = Vec::new();
        for batch in snapshot.read_batches(HashRange::FULL) {
            exported.extend(batch?.iter_events());
        }
        assert!(exported.is_sorted_by_key(|event| event.user_id.as_id().hash_user()));
        for mut found in [scan_snapshot(snapshot)?, exported] {
            found.sort_by_cached_key(get_sort_key);
            ensure!(found == expected, "snapshot {sequence} has {found:?} instead of {expected:?}");
        }
        ensure!(snapshot.count_events()? == expected.len() as u64, "snapshot {sequence} has a wrong count");
        Ok(())
    }

    /// Checks every snapshot from the floor of `store` to its applied sequence.
    pub fn check_store(&self, store: &Store) -> anyhow::Result<()> {
        let mut sequences = self.snapshots.range(store.floor().0..=store.applied_sequence().0).map(|entry| *entry.0);
        sequences.try_for_each(|sequence| self.check_snapshot(&store.snapshot(Sequence(sequence))?, sequence))
    }
}

/// Returns a flushed store with a base, replaced rows, merged live commits and retired layers.
pub fn create_populated_store(disk: &MemoryDisk) -> anyhow::Result<(Store, Model)> {
    let (store, mut model, mut rng) = (open_store(disk, DIRECTORY)?, Model::new(), create_rng(7));
    for is_bulk in [true, false, false, true, false, false, false, false, false] {
        model.commit_random(&mut rng, is_bulk).apply(&store)?;
    }
    store.flush()?;
    Ok((store, model))
}
