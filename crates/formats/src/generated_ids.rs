//! Gives the rows without an `event_id` their [`GeneratedId`]. Each function here is stored, and must never change.
//!
//! | rows | source | number |
//! |---|---|---|
//! | of a file | its bytes and directory values | the position |
//! | of a slice | its bytes, part and index | the position |
//! | of a data frame | the fingerprint of its values | the position |
//! | of a live batch | its rows in any format and order, and the client's key or offsets | the rank among ties, by the hash of the values |
//! | of a stream, or with `_occurrence` | the row's own values, and the stream's first row | the index among identical rows |
//!
//! Besides the input, they depend only on the dataset's [`IdScheme`].

use std::io;
use std::str::FromStr;

use userseq_model::{
    EventBatch, GeneratedId, Id, IdColumn, IdScheme, IdentityDeclaration, RETRY_KEY_PREFIX, Schema, SourceId,
    Timestamp, hash_row_values,
};
use xxhash_rust::xxh3::Xxh3Default;

use crate::arrow::{ID_SCHEME_KEY, IDENTITY_KEY};
use crate::parse::{is_null_marker, is_null_name};
use crate::{Batches, Body, Error, Format, Input, Result};

/// Starts the key of a batch that continues from stored offsets. Unlike another batch with a key, it does not repeat an equal
/// batch without one. No header has a line break, so no client's key has this prefix.
pub const CONTINUATION_KEY_PREFIX: &str = "continuation\n";

impl Input {
    /// Hashes the bytes of the input and the values in the names of its directories.
    pub fn hash_content(&self) -> Result<u64> {
        let hash = || {
            let mut hasher = Xxh3Default::new();
            io::copy(&mut io::BufReader::with_capacity(1 << 18, self.open_bytes()?), &mut hasher)?;
            for partition_value in self.partition_values() {
                serde_json::to_writer(&mut hasher, partition_value)?;
            }
            Ok(hasher.digest())
        };
        hash().map_err(|cause| Error::from_read(self.name(), cause))
    }

    /// Returns the argument of [`EventBatch::assign_source`] for the rows of this file. It reads the whole file.
    pub fn compute_source_id(&self) -> Result<SourceId> {
        Ok(SourceId::from_file_parts(&[b"file", &self.hash_content()?.to_le_bytes()]))
    }

    /// Returns the declarations of the dataset from which the input was exported, if any.
    pub fn read_identity(&self) -> Result<Option<IdentityDeclaration>> {
        self.open_reader()?.layout.parse_metadata(self.name(), IDENTITY_KEY)
    }

    /// Returns the scheme of the generated ids in an export, unless it is the default.
    pub fn read_id_scheme(&self) -> Result<Option<IdScheme>> {
        if self.byte_count() == 0 || matches!(self.descriptor.format, Some(Format::Csv | Format::Ndjson)) {
            return Ok(None);
        }
        self.open_reader()?.layout.parse_metadata(self.name(), ID_SCHEME_KEY)
    }

    /// Like [`Self::read_batches`], with the generated ids of a file of a bulk load.
    pub fn read_load_batches(&self, schema: &Schema) -> Result<Batches> {
        let (source, mut position) = (self.compute_source_id()?, 0);
        Ok(Box::new(self.read_batches(schema)?.map(move |batch| {
            let mut batch = batch?;
            batch.assign_source(source, &mut position);
            Ok(batch)
        })))
    }
}

/// Locates the rows of a slice in the data frame from which they were cut.
#[derive(Clone, Copy, Debug)]
pub struct FramePosition {
    /// A hash of the values of the whole frame.
    fingerprint: u64,
    first_row: u64,
}

impl FramePosition {
    /// Returns the source of the rows of the whole frame.
    pub fn compute_source_id(&self) -> SourceId {
        SourceId::from_file_parts(&[b"frame", &self.fingerprint.to_le_bytes()])
    }
}

impl FromStr for FramePosition {
    type Err = userseq_model::Error;

    fn from_str(text: &str) -> std::result::Result<Self, Self::Err> {
        let parse_position = || {
            let (fingerprint, first_row) = text.split_once('-')?;
            let first_row = first_row.parse().ok().filter(|&row: &u64| row < 1 << 60)?;
            Some(Self { fingerprint: fingerprint.parse().ok()?, first_row })
        };
        parse_position().ok_or_else(|| {
            Self::Err::invalid_request(format!(
                "{text:?} is not the position of a frame, which is FINGERPRINT-FIRST_ROW"
            ))
        })
    }
}

/// A dataset's scheme of ids, with the schema under which rows were read.
pub type IdContext<'a> = (&'a IdScheme, &'a Schema);

impl Body {
    /// Generates the ids of the slice `slice_index` of `part`, which may be of a `frame`. Two equal slices of one load both count.
    ///
    /// Returns a second source under which the history must record the slice's digest: that of release 0.5.0 for a frame.
    /// Neither source depends on the timestamps, whose change the digest detects.
    pub fn assign_slice_ids(
        &mut self,
        (part, slice_index): (u32, u32),
        frame: Option<FramePosition>,
        scheme: &IdScheme,
    ) -> Option<SourceId> {
        let (hash, address) = (self.hash_bytes().to_le_bytes(), [part, slice_index].map(u32::to_le_bytes));
        let (mut source, mut position) = (SourceId::from_file_parts(&[b"slice", &hash, address.as_flattened()]), 0);
        let legacy_source = (frame.is_some() && scheme.legacy.is_some()).then_some(source);
        if let Some(frame @ FramePosition { fingerprint, first_row }) = frame {
            let (slice_source, mut first_position) = (source, 0);
            let frame_source = frame.compute_source_id();
            for EventBatch { event_ids, timestamps, .. } in &mut self.batches {
                event_ids.take_occurrences();
                event_ids.assign_missing(|row| match scheme.is_legacy(timestamps[row]) {
                    true => GeneratedId::from_position(slice_source, first_position + row as u64),
                    false => GeneratedId::from_position(frame_source, first_row + first_position + row as u64),
                });
                first_position += timestamps.len() as u64;
            }
            // Until the load commits, its history has a digest for each slice, under this name.
            let rows = [fingerprint, first_row, first_position].map(u64::to_le_bytes);
            source = SourceId::from_file_parts(&[b"frame rows", rows.as_flattened()]);
        }
        self.batches.iter_mut().for_each(|batch| batch.assign_source(source, &mut position));
        legacy_source
    }

    /// Generates the ids of a live batch that has the idempotency `key`.
    pub fn assign_live_ids(&mut self, key: Option<&str>, context: IdContext) {
        if !self.has_occurrence_column {
            return assign_batch_ids(&mut self.batches, key, context);
        }
        for batch in &mut self.batches {
            let mut occurrences = batch.event_ids.take_occurrences().into_iter();
            let _ = assign_stream_ids(batch, context, |_, _| 0, |_| occurrences.next().ok_or(()));
        }
    }
}

/// Generates the ids of `batches`, which are one live batch with the idempotency `key`.
pub fn assign_batch_ids(batches: &mut [EventBatch], key: Option<&str>, context: IdContext) {
    if !batches.iter().any(|batch| batch.event_ids.has_missing()) {
        return;
    }
    let row_hashes = Vec::from_iter(batches.iter().map(|batch| hash_rows(batch, context)));
    let fingerprint = row_hashes.iter().flatten().copied().fold(0, u128::wrapping_add);
    let source = SourceId::from_parts(&[b"batch", &fingerprint.to_le_bytes()]);
    let source = match key.filter(|key| !key.starts_with(RETRY_KEY_PREFIX)) {
        None => source,
        Some(key) if key.starts_with(CONTINUATION_KEY_PREFIX) => {
            SourceId::from_parts(&[b"continuation", &fingerprint.to_le_bytes(), key.as_bytes()])
        }
        Some(key) => source.with_batch_key(key),
    };
    let ranks = rank_ties(batches, &row_hashes);
    for (batch, ranks) in batches.iter_mut().zip(ranks) {
        batch.event_ids.assign_missing(|row| GeneratedId { source, number: ranks[row] });
    }
}

/// Numbers the rows without an id among those of their user, timestamp and type. The order is that of `row_hashes`, and not of
/// the input: only some ties of a batch may be stored, so a repeated batch must give each id to the same values.
fn rank_ties(batches: &[EventBatch], row_hashes: &[Vec<u128>]) -> Vec<Vec<u64>> {
    let row_count = batches.iter().map(EventBatch::len).sum();
    let (mut group_indexes, mut rows) = (foldhash::HashMap::default(), Vec::with_capacity(row_count));
    group_indexes.reserve(row_count);
    for (batch_index, batch) in batches.iter().enumerate() {
        for row in (0..batch.len()).filter(|row| batch.event_ids.get(*row) == Id::MISSING) {
            let position = (batch.user_ids.get(row), batch.timestamps[row], batch.event_types.get(row));
            rows.push((*group_indexes.entry(position).or_insert(rows.len()), batch_index, row));
        }
    }
    rows.sort_by_key(|&(group_index, batch_index, row)| (group_index, row_hashes[batch_index][row]));
    let mut ranks = Vec::from_iter(batches.iter().map(|batch| vec![0; batch.len()]));
    for ties in rows.chunk_by(|left, right| left.0 == right.0) {
        ties.iter().zip(0..).for_each(|(&(_, batch_index, row), rank)| ranks[batch_index][row] = rank);
    }
    ranks
}

/// Replaces each [position](GeneratedId::from_position) by its rank, as the replicas do for a load. `batches` must have all rows
/// of their files, in order.
pub fn rank_positions(batches: &mut [EventBatch]) {
    let (mut tie_counts, mut ranks) = (foldhash::HashMap::default(), foldhash::HashMap::default());
    for batch in batches.iter().filter(|batch| !batch.event_ids.generated_ids.is_empty()) {
        for row in 0..batch.len() {
            if let Id::Generated(id) = batch.event_ids.get(row)
                && id.is_position()
            {
                let tie = (id.source, batch.user_ids.get(row), batch.timestamps[row], batch.event_types.get(row));
                // A second copy of a file has the same positions, and so the same ranks.
                ranks.entry(id).or_insert_with(|| *tie_counts.entry(tie).and_modify(|rank| *rank += 1).or_insert(0));
            }
        }
    }
    drop(tie_counts);
    for batch in batches.iter_mut().filter(|_| !ranks.is_empty()) {
        let mut event_ids = IdColumn::default();
        for row in 0..batch.len() {
            event_ids.push(match batch.event_ids.get(row) {
                Id::Generated(id) if id.is_position() => Id::Generated(GeneratedId { number: ranks[&id], ..id }),
                id => id,
            });
        }
        batch.event_ids = event_ids;
    }
}

/// Generates ids that do not depend on how a stream is cut into batches. Both functions get the hash of each row without
/// an id. `get_salt`, which also gets its timestamp, distinguishes the stream from others, and `count_row`
/// returns the number of its earlier identical rows.
pub fn assign_stream_ids<E>(
    batch: &mut EventBatch,
    context: IdContext,
    mut get_salt: impl FnMut(u128, Timestamp) -> u128,
    mut count_row: impl FnMut(u128) -> std::result::Result<u32, E>,
) -> std::result::Result<(), E> {
    if !batch.event_ids.has_missing() {
        return Ok(());
    }
    let mut ids = vec![GeneratedId::MISSING; batch.len()];
    for (row, hash) in
        hash_rows(batch, context).into_iter().enumerate().filter(|(row, _)| batch.event_ids.get(*row) == Id::MISSING)
    {
        let salt = get_salt(hash, batch.timestamps[row]);
        let source = SourceId::from_stream_parts(&[b"row", &hash.to_le_bytes(), &salt.to_le_bytes()]);
        ids[row] = GeneratedId { source, number: count_row(hash)?.into() };
    }
    batch.event_ids.assign_missing(|row| ids[row]);
    Ok(())
}

/// Ignores the words that were null until their property became a `string`, so that a repeated body keeps its ids. Release 0.5.0
/// ignored most of them in every property, and has stored no text in those that were still `unknown` at the upgrade.
fn hash_rows(batch: &EventBatch, (scheme, schema): IdContext) -> Vec<u128> {
    let names = batch.properties.iter().map(|(name, _)| name.as_str());
    let untyped_names = foldhash::HashSet::from_iter(names.filter(|name| scheme.was_unknown(schema, name)));
    let has_null_words = scheme.legacy.is_some() || !untyped_names.is_empty();
    hash_row_values(batch, |name, row, text| {
        has_null_words
            && !text.is_empty()
            && is_null_marker(text)
            && (untyped_names.contains(name) || (scheme.is_legacy(batch.timestamps[row]) && !is_null_name(text)))
    })
}

#[cfg(test)]
mod tests {
    use userseq_model::PropertyType;

    use super::*;
    use crate::{Format, ReadOptions, read_body};

    #[test]
    fn ties_of_a_batch_get_the_same_ids_in_any_order() {
        let schema = Schema::with_properties([("page", PropertyType::String)]).unwrap();
        let list_numbers = |pages: [&'static str; 4]| {
            let rows = String::from_iter(pages.map(|page| format!("ana,2026-11-01,view,{page}\n")));
            let csv = format!("user_id,timestamp,event_type,page\n{rows}");
            let mut body = read_body(csv.into(), Format::Csv, &schema).unwrap();
            body.assign_live_ids(None, (&IdScheme::default(), &schema));
            let get_number = |row| match body.batches[0].event_ids.get(row) {
                Id::Generated(id) => id.number,
                id => panic!("expected a generated id, found {id:?}"),
            };
            std::collections::BTreeMap::from_iter((0..pages.len()).map(get_number).zip(pages))
        };
        let pages_by_number = list_numbers(["a", "b", "a", "c"]);
        assert_eq!(Vec::from_iter(pages_by_number.keys().copied()), [0, 1, 2, 3]);
        assert_eq!(pages_by_number, list_numbers(["c", "a", "a", "b"]));
    }

    /// If one of these changed, the same file or batch would be another event after an upgrade.
    #[test]
    fn generated_ids_are_stable() {
        let schema =
            Schema::with_properties([("page", PropertyType::String), ("cost", PropertyType::Decimal)]).unwrap();
        let csv =
            "user_id,timestamp,event_type,event_id,page,cost\nana,2026-11-01,view,,/a,0.5\n7,2026-11-01,view,8,,\n";
        let input = Input::from_bytes("a.csv", csv.into(), None, &ReadOptions::default()).unwrap();
        let [mut slice, mut batch, mut stream] = [(); 3].map(|()| read_body(csv.into(), Format::Csv, &schema).unwrap());
        let context = (&IdScheme::default(), &schema);
        slice.assign_slice_ids((1, 2), None, context.0);
        batch.assign_live_ids(Some("monday"), context);
        assign_stream_ids(&mut stream.batches[0], context, |_, _| 0, |_| Ok::<_, ()>(3)).unwrap();
        let file = input.read_load_batches(&schema).unwrap().next().unwrap().unwrap();
        let batches = [&file, &slice.batches[0], &batch.batches[0], &stream.batches[0]];
        assert_eq!(
            batches.map(|batch| batch.event_ids.generated_ids[0].source.0),
            [0xe2b30e038b33e11e, 0xfd8e1c891a291c82, 0xaa5f506cc6d649a3, 0xcbbc200c3d022d5d]
        );
    }
}
