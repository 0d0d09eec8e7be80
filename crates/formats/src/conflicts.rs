//! Finds the duplicates and conflicts of a dry run, in bounded memory.

use std::collections::BTreeMap;

use userseq_model::{
    DeclaredKey, DuplicateCounts, Event, EventBatch, IdColumn, TypeCounts, create_identity_hasher, describe_conflict,
    fingerprint_rows,
};

/// Beyond this many rows with an id or key, only a sample of the identities is kept. A row takes 16 bytes.
const MAX_ROW_COUNT: usize = 16 << 20;

#[derive(Clone, Copy)]
struct Row {
    identity_hash: u64,
    /// The position in the input of the unit that has the row.
    unit_number: u32,
    fingerprint: u32,
}

/// The rows of one event type whose identity hash ends in `zero_bit_count` zeros.
#[derive(Default)]
struct Sample {
    rows: Vec<Row>,
    zero_bit_count: u32,
}

impl Sample {
    fn halve(&mut self) {
        self.zero_bit_count += 1;
        self.rows.retain(|row| row.identity_hash.trailing_zeros() >= self.zero_bit_count);
        self.rows.shrink_to_fit();
    }

    /// Returns the counts of the whole type, which has `row_count` rows, and the identity hash of its earliest sampled conflict.
    fn count_rows(mut self, row_count: u64) -> (TypeCounts, Option<u64>) {
        self.rows.sort_by_key(|row| (row.identity_hash, row.unit_number));
        let (mut counts, mut conflicts) = (TypeCounts { row_count, ..TypeCounts::default() }, Vec::new());
        let weight = 1u64.checked_shl(self.zero_bit_count).unwrap_or(0);
        for rows in self.rows.chunk_by(|left, right| left.identity_hash == right.identity_hash) {
            let conflict_count = rows.iter().filter(|row| row.fingerprint != rows[0].fingerprint).count() as u64;
            counts.conflict_count += conflict_count * weight;
            counts.duplicate_count += (rows.len() as u64 - 1 - conflict_count) * weight;
            conflicts.extend((conflict_count > 0).then_some((rows[0].unit_number, rows[0].identity_hash)));
        }
        (counts, conflicts.into_iter().min().map(|(_, identity_hash)| identity_hash))
    }
}

/// The rows of one batch that have an event id or the key, with their type codes. It is computed without a lock.
pub(crate) struct HashedRows(Vec<(u32, Row)>);

impl HashedRows {
    pub fn new(batch: &EventBatch, key: &DeclaredKey, unit_number: u32) -> Self {
        let identity_hashes = Vec::from_iter((0..batch.len()).map(create_identity_hasher(batch, key)));
        if identity_hashes.iter().all(Option::is_none) {
            return Self(Vec::new());
        }
        // Rows of one key are duplicates even if their event ids differ.
        let batch_without_ids = (!key.is_empty()).then(|| {
            let event_ids = IdColumn { words: vec![IdColumn::GENERATED_TAG; batch.len()], ..IdColumn::default() };
            EventBatch { event_ids, ..batch.clone() }
        });
        let rows = fingerprint_rows(batch_without_ids.as_ref().unwrap_or(batch)).zip(identity_hashes);
        let create_row = |((fingerprint, identity_hash), &type_code): ((u32, Option<u64>), &u32)| {
            Some((type_code, Row { identity_hash: identity_hash?, unit_number, fingerprint }))
        };
        Self(rows.zip(&batch.event_types.codes).filter_map(create_row).collect())
    }
}

/// Collects the rows of units that are read in any order, each from its start to its end.
#[derive(Default)]
pub(crate) struct ConflictFinder {
    samples: BTreeMap<String, Sample>,
}

impl ConflictFinder {
    pub fn add(&mut self, batch: &EventBatch, HashedRows(mut rows): HashedRows) {
        rows.sort_by_key(|(type_code, _)| *type_code);
        for rows in rows.chunk_by(|left, right| left.0 == right.0) {
            let event_type = batch.event_types.dictionary.get(rows[0].0 as usize - 1);
            let Sample { rows: sampled_rows, zero_bit_count, .. } =
                self.samples.entry(event_type.to_owned()).or_default();
            sampled_rows.extend(
                rows.iter().map(|(_, row)| *row).filter(|row| row.identity_hash.trailing_zeros() >= *zero_bit_count),
            );
        }
        while self.samples.values().map(|sample| sample.rows.len()).sum::<usize>() > MAX_ROW_COUNT {
            self.samples.values_mut().max_by_key(|sample| sample.rows.len()).into_iter().for_each(Sample::halve);
        }
    }

    /// Returns whether the counts will be estimates.
    pub fn is_sampled(&self) -> bool {
        self.samples.values().any(|sample| sample.zero_bit_count > 0)
    }

    /// Returns the counts, given the number of rows of each event type. `find_events` must return the rows that have
    /// one of some identity hashes, in input order, each with its hash and the name of its file.
    pub fn finish(
        self,
        row_counts: &BTreeMap<String, u64>,
        find_events: impl FnOnce(&[u64]) -> Vec<(u64, String, Event)>,
    ) -> DuplicateCounts {
        let count_type = |(event_type, sample): (String, Sample)| {
            let counts = sample.count_rows(row_counts[&event_type]);
            (event_type, counts)
        };
        let types = Vec::from_iter(self.samples.into_iter().map(count_type));
        let mut identity_hashes = Vec::from_iter(types.iter().filter_map(|(_, (_, identity_hash))| *identity_hash));
        identity_hashes.sort_unstable();
        let events = if identity_hashes.is_empty() { Vec::new() } else { find_events(&identity_hashes) };
        let describe = |identity_hash: u64| {
            let mut events = events.iter().filter(|(other_hash, ..)| *other_hash == identity_hash);
            let (_, first_file, first) = events.next()?;
            let (_, later_file, later) = events.find(|(.., event)| event.properties != first.properties)?;
            let files =
                if first_file == later_file { first_file.clone() } else { format!("{first_file} and {later_file}") };
            Some(format!("in {files}, {}", describe_conflict(first, later)))
        };
        let mut counts = DuplicateCounts::default();
        counts.extend(types.into_iter().map(|(event_type, (counts, identity_hash))| {
            (event_type, TypeCounts { conflict: identity_hash.and_then(describe), ..counts })
        }));
        counts
    }
}
