//! Compares the ties of one user, timestamp and type.
//!
//! Invariant: a new row takes the same memory whatever its values, and of a large stored span only the rows that can match a new
//! one are read.

use std::ops::Range;

use userseq_model::{DeclaredKey, Timestamp};

use super::RepeatRules;
use super::earlier_rows::{Claims, EarlierRows, MAX_CANDIDATE_COUNT};
use super::matching::reserve_candidates;
use super::tie::{Kind, Kinds, Rule, Tie, read_pairs};
use crate::Result;
use crate::duplicates::Side;
use crate::duplicates::tie_index::{SpanIndexes, TieIndex, prefers_index};
use crate::identity::{IdentityReader, RowIdentity};

/// The bits of a row's hash in an index of values that follow its kind.
const VALUE_BIT_COUNT: u32 = u32::BITS - Kind::ALL.len().ilog2();

/// A section, and its rows in a group.
pub(super) type SideRows<'a> = (Side<'a>, Range<usize>);

pub(super) struct NewRow {
    origin: u32,
    /// An index into [`Group::readers`].
    span_index: u32,
    row: u32,
    pub tie: Tie,
}

/// The new ties of one user, timestamp and type, and the earlier ones that they may repeat.
pub(super) struct Group<'a> {
    key: &'a DeclaredKey,
    rules: Option<RepeatRules>,
    /// One for each span of new rows.
    readers: Vec<IdentityReader<'a>>,
    new_rows: Vec<NewRow>,
    earlier_rows: EarlierRows,
}

impl<'a> Group<'a> {
    /// Reads the visible rows of `spans`, unless no rule applies among them or to stored rows of `stored_kinds`.
    pub fn read(
        spans: &[SideRows<'a>],
        stored_kinds: Kinds,
        key: &'a DeclaredKey,
        rules: Option<RepeatRules>,
    ) -> Result<Option<Self>> {
        let timestamp: Timestamp = spans[0].0.section.timestamps()?.get(spans[0].1.start);
        let readers = Vec::from_iter(spans.iter().map(|(side, _)| IdentityReader::new(side.section, key)));
        let mut new_kinds = Kinds::default();
        for ((side, rows), reader) in spans.iter().zip(&readers) {
            new_kinds |= Kinds::read(*side, reader, rows, key)?;
        }
        if !new_kinds.has_rule(new_kinds | stored_kinds, rules, timestamp) {
            return Ok(None);
        }
        let mut new_rows = Vec::with_capacity(spans.iter().map(|(side, rows)| side.count_visible_rows(rows)).sum());
        for (((side, rows), reader), span_index) in spans.iter().zip(&readers).zip(0..) {
            let origins = side.section.run.container.read_column(&side.section.descriptor.rows.origins)?;
            for row in side.iter_visible_rows(rows.clone()) {
                let kind = Kind::read(reader, row)?;
                // A row that can repeat nothing, such as one of an export, may still be repeated in a later origin.
                if Kinds::from(kind).has_rule(new_kinds | stored_kinds, rules, timestamp)
                    || new_kinds.has_rule(kind.into(), rules, timestamp)
                {
                    let tie = Tie::read(reader, row, kind, rules.is_some())?;
                    new_rows.push(NewRow { origin: origins.get(row) as u32, span_index, row: row as u32, tie });
                }
            }
        }
        let ties = new_rows.iter().map(|row| &row.tie);
        let earlier_rows = EarlierRows::new(ties, [new_kinds, stored_kinds], rules, timestamp);
        Ok((!new_rows.is_empty()).then_some(Self { key, rules, readers, new_rows, earlier_rows }))
    }

    /// Adds the visible ones of `rows`, which have at most `kinds`.
    pub fn add_stored_rows(&mut self, side: Side, rows: &Range<usize>, kinds: Kinds) -> Result<()> {
        let (reader, earlier_rows) = (IdentityReader::new(side.section, self.key), &mut self.earlier_rows);
        let id_kinds = Kinds::from_iter(kinds.iter().filter(|&kind| earlier_rows.applies_rule(kind, Rule::EventId)));
        let value_kinds = Kinds::from_iter(kinds.iter().filter(|&kind| earlier_rows.compares_values(kind)));
        let uses_index = prefers_index(self.new_rows.len(), rows.len());
        if !id_kinds.is_empty() {
            let mut ranges = vec![rows.clone()];
            if uses_index {
                let index = TieIndex::load_identities(side, rows, &DeclaredKey::default())?;
                let event_ids = earlier_rows.get_expected_event_ids().iter();
                let rows = event_ids.flat_map(|&id| index.iter_candidates(RowIdentity::Explicit(id)));
                ranges = rows.map(|row| row..row + 1).collect();
            }
            for row in ranges.into_iter().flat_map(|rows| side.iter_visible_rows(rows)) {
                earlier_rows.add_event_id(&Tie::read(&reader, row, Kind::read(&reader, row)?, false)?);
            }
        }
        if value_kinds.is_empty() {
            return Ok(());
        }
        let ranges = if uses_index { Some(self.select_ranges(side, rows, value_kinds)?) } else { None };
        let mut add_range = |rows: Range<usize>| {
            let (row_count, kind) = (side.count_visible_rows(&rows), Kind::read(&reader, rows.start)?);
            if row_count == 0 || !value_kinds.contains(kind) {
                return Ok(());
            }
            let tie = Tie::read(&reader, rows.start, kind, true)?;
            if let Some(class) = tie.get_stream_class() {
                // Identical rows are sorted by number, so a stream that arrives in order reads only the last one.
                for row in rows.clone().rev().filter(|&row| side.count_visible_rows(&(row..row + 1)) > 0) {
                    let number = Tie::read(&reader, row, kind, false)?.get_number();
                    if !self.earlier_rows.stream_numbers.add_row(class, number) {
                        break;
                    }
                }
            }
            self.earlier_rows.add_values(&tie, row_count as u64, || read_pairs(&reader, rows.start))
        };
        match ranges {
            Some(ranges) => ranges.into_iter().try_for_each(add_range),
            None => rows.clone().try_for_each(|row| add_range(row..row + 1)),
        }
    }

    /// Returns the ranges of identical rows among `rows` that have one of `kinds`, and may be equal to a new row or a candidate.
    fn select_ranges(&self, side: Side, rows: &Range<usize>, kinds: Kinds) -> Result<Vec<Range<usize>>> {
        let mut previous_tie = None::<Tie>;
        let hash_row = |reader: &IdentityReader, row| {
            let tie = Tie::read(reader, row, Kind::read(reader, row)?, true)?;
            let is_identical = previous_tie.replace(tie).is_some_and(|previous| previous.has_classes_of(&tie));
            Ok((!is_identical).then(|| compute_index_hash(tie.kind, tie.rounded_hash)))
        };
        let indexes = SpanIndexes::find(side, rows, self.key);
        let (index, mut ranges) = (TieIndex::load(&indexes.by_values, (side, rows), self.key, hash_row)?, Vec::new());
        for kind in kinds.iter() {
            let mut hashes =
                Vec::from_iter(self.new_rows.iter().map(|row| compute_index_hash(kind, row.tie.rounded_hash)));
            if self.earlier_rows.applies_rule(kind, Rule::SharedValues) {
                let ranges = index.iter_ranges(compute_index_hash(kind, 0), compute_index_hash(kind, u64::MAX));
                let mut previous_hash = None;
                let visible_hashes = ranges.filter(|(_, rows)| side.count_visible_rows(rows) > 0).map(|(hash, _)| hash);
                let distinct_hashes = visible_hashes.filter(|&hash| previous_hash.replace(hash) != Some(hash));
                hashes.extend(distinct_hashes.take(MAX_CANDIDATE_COUNT));
            }
            hashes.sort_unstable();
            hashes.dedup();
            ranges.extend(hashes.into_iter().flat_map(|hash| index.iter_ranges(hash, hash)).map(|(_, rows)| rows));
        }
        ranges.sort_unstable_by_key(|rows| rows.start);
        Ok(ranges)
    }

    /// Returns the index of the span and the row of each repeat.
    pub fn select_repeats(self) -> Result<Vec<(usize, usize)>> {
        let Self { rules, readers, mut new_rows, mut earlier_rows, .. } = self;
        new_rows.sort_unstable_by_key(|row| (row.origin, row.tie.get_sort_key(), row.span_index, row.row));
        let read_row_pairs = |row: &NewRow| read_pairs(&readers[row.span_index as usize], row.row as usize);
        let compares_new_rows = rules.is_none_or(|rules| rules.compares_new_rows);
        let shares_claims = rules.is_some_and(|rules| rules.compares_new_rows && !rules.is_format_5);
        // Without `shares_claims`, each source has its own matching.
        let reserves_per_source = rules.is_some_and(|rules| !rules.compares_new_rows && !rules.is_format_5);
        let mut repeats = Vec::new();
        for origin_rows in new_rows.chunk_by_mut(|left, right| left.origin == right.origin) {
            // A row that repeats an `event_id` must not take the earlier row that another one repeats by its values.
            let (origin_rows, id_repeats) = match rules {
                Some(RepeatRules { is_format_5: false, .. }) => split_id_repeats(origin_rows, &earlier_rows),
                _ => (&*origin_rows, &[][..]),
            };
            repeats.extend(id_repeats.iter().map(|row| (row.span_index as usize, row.row as usize)));
            let (mut claims, mut identified_rows) = (Claims::default(), Vec::new());
            if shares_claims && let Some(reserved) = reserve_candidates(origin_rows, &earlier_rows, &read_row_pairs)? {
                claims = reserved;
            } else if shares_claims && earlier_rows.has_candidates() && iter_sources(origin_rows).nth(1).is_some() {
                // Equal rows choose first, whatever their source.
                for source_rows in iter_sources(origin_rows) {
                    earlier_rows.match_source(source_rows.iter().map(|row| &row.tie), &mut claims, None)?;
                }
            }
            for source_rows in iter_sources(origin_rows) {
                if reserves_per_source {
                    claims = reserve_candidates(source_rows, &earlier_rows, &read_row_pairs)?.unwrap_or_default();
                } else if !shares_claims {
                    claims = Claims::default();
                }
                let (ties, read_pairs) =
                    (source_rows.iter().map(|row| &row.tie), |index| read_row_pairs(&source_rows[index]));
                let repeat_flags = earlier_rows.match_source(ties, &mut claims, Some(&read_pairs))?;
                for (row @ NewRow { tie, .. }, is_repeat) in source_rows.iter().zip(repeat_flags) {
                    if is_repeat || earlier_rows.has_event_id(tie) {
                        repeats.push((row.span_index as usize, row.row as usize));
                    } else if compares_new_rows {
                        earlier_rows.add_event_id(tie);
                        if let Some(class) = tie.get_stream_class() {
                            earlier_rows.stream_numbers.add_row(class, tie.get_number());
                        }
                        match tie.get_source() {
                            Some(_) => earlier_rows.add_values(tie, 1, || read_row_pairs(row))?,
                            // Rows with and without an id may be of one batch, and those never repeat each other.
                            None => identified_rows.push(row),
                        }
                    }
                }
            }
            identified_rows
                .into_iter()
                .try_for_each(|row| earlier_rows.add_values(&row.tie, 1, || read_row_pairs(row)))?;
        }
        Ok(repeats)
    }
}

/// Iterates over the sorted `rows` of each source.
pub(super) fn iter_sources(rows: &[NewRow]) -> impl Iterator<Item = &[NewRow]> {
    rows.chunk_by(|left, right| left.tie.get_source() == right.tie.get_source())
}

/// Divides the `rows` of one origin. The second slice has those that repeat the `event_id` of one of `earlier_rows`, or lack
/// the key that another of `rows` has with their `event_id`. The first has the others, in their order.
fn split_id_repeats<'a>(rows: &'a mut [NewRow], earlier_rows: &EarlierRows) -> (&'a [NewRow], &'a [NewRow]) {
    let iter_ids = |kind| rows.iter().filter(move |row| row.tie.kind == kind).filter_map(|row| row.tie.get_event_id());
    let mut keyed_ids = Vec::new();
    if iter_ids(Kind::EventId).next().is_some() {
        keyed_ids.extend(iter_ids(Kind::KeyAndEventId));
        keyed_ids.sort_unstable();
    }
    let mut other_count = 0;
    for index in 0..rows.len() {
        let tie = &rows[index].tie;
        let keyless_id = tie.get_event_id().filter(|_| tie.kind == Kind::EventId);
        if !earlier_rows.has_event_id(tie) && keyless_id.is_none_or(|id| keyed_ids.binary_search(&id).is_err()) {
            rows.swap(other_count, index);
            other_count += 1;
        }
    }
    rows.split_at(other_count)
}

/// Returns the hash of a row in an index of values, which is ordered by `kind` and then by `rounded_hash`.
fn compute_index_hash(kind: Kind, rounded_hash: u64) -> u32 {
    (kind as u32) << VALUE_BIT_COUNT | (rounded_hash >> (u64::BITS - VALUE_BIT_COUNT)) as u32
}
