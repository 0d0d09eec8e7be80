//! Ranks and deduplicates the rows of one user and timestamp of a write without decoding them together. Rows of one identity
//! may have other values, so this must precede their division by [`EventKey`](super::large_user::EventKey).
//!
//! Invariant: the runs and the counts are those that [`TieResolver`](super::ties::TieResolver) would give for one table.

use hashbrown::HashMap;
use userseq_model::{
    DictionaryBuilder, DuplicateCounts, Event, IdentityPrecision, PropertyType, TypeCounts, Value, describe_conflict,
};

use super::large_user::{RowSet, TimeSlice};
use super::ties::{Ranker, Unranked};
use super::{BuildKind, BuildPlan};
use crate::identity::{Fingerprint, IdentityReader, RowIdentity, ValueHasher};
use crate::migration::occurrences::reset_occurrence;
use crate::{Result, StoredId, StoredValue, TextBuffer};

/// Rows are sorted in at most this many passes, each of which reads all of them and keeps its share.
const MAX_PASS_COUNT: usize = 12;

/// Locates a row. The order is that of the input.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct RowAddress {
    origin: u32,
    /// An index into [`TimeSlice::parts`].
    part_index: u32,
    /// An index into the rows of that part.
    row_index: u32,
}

/// The code of a row's type, its sort key and its address.
type Entry<K> = (u32, K, RowAddress);

/// Reads the rows of a time slice in passes.
struct TieSorter<'a> {
    plan: &'a BuildPlan<'a>,
    slice: &'a TimeSlice<'a>,
    pass_len: usize,
}

impl BuildPlan<'_> {
    /// Returns `slice`, whose rows must have one timestamp, with final ids and without duplicates.
    pub(super) fn resolve_large_ties<'a>(&self, mut slice: TimeSlice<'a>) -> Result<TimeSlice<'a>> {
        let pass_len = slice.count_rows().div_ceil(MAX_PASS_COUNT) + 1;
        if self.kind == BuildKind::Load {
            let numbers = TieSorter { plan: self, slice: &slice, pass_len }.rank_positions()?;
            slice.parts.iter_mut().zip(numbers).for_each(|(part, numbers)| part.set_ranks(numbers));
        }
        let (dropped_flags, counts) = TieSorter { plan: self, slice: &slice, pass_len }.find_duplicates()?;
        for (part, is_dropped) in slice.parts.iter_mut().zip(dropped_flags).filter(|(_, flags)| flags.contains(&true)) {
            let kept_indexes = (0..part.count_rows()).filter(|&index| !is_dropped[index]);
            part.rows = RowSet::from_unsorted(kept_indexes.map(|index| part.get_row(index) as u32).collect());
        }
        slice.parts.retain(|part| part.count_rows() > 0);
        slice.dropped_counts = Some(counts);
        Ok(slice)
    }
}

impl TieSorter<'_> {
    /// Returns, for each part, the argument of [`UserRows::set_ranks`](super::large_user::UserRows::set_ranks).
    fn rank_positions(&self) -> Result<Vec<Vec<u32>>> {
        let (mut ranks, mut rankers) = (vec![Vec::new(); self.slice.parts.len()], HashMap::<u32, Ranker>::new());
        let read_key = |reader: &IdentityReader, row, id: StoredId| {
            Unranked::from_id(reset_occurrence(reader.rows.upgrade_id(row, id)?), || reader.convert_id(row, id))
        };
        self.visit_sorted_passes(read_key, |entries| {
            for &(type_code, unranked, RowAddress { part_index, row_index, .. }) in entries {
                let ranks = &mut ranks[part_index as usize];
                ranks.resize(self.slice.parts[part_index as usize].count_rows(), 0);
                ranks[row_index as usize] = rankers.entry(type_code).or_default().assign_rank(unranked) as u32 + 1;
            }
            Ok(())
        })?;
        Ok(ranks)
    }

    /// Returns whether each row of each part follows one of its identity and, in a load, the counts of those rows.
    fn find_duplicates(&self) -> Result<(Vec<Vec<bool>>, DuplicateCounts)> {
        let mut dropped_flags = Vec::from_iter(self.slice.parts.iter().map(|part| vec![false; part.count_rows()]));
        let (mut kept_entry, mut counts) = (None::<Entry<RowIdentity>>, DuplicateCounts::default());
        let read_key = |reader: &IdentityReader, row, id: StoredId| match reader.read_key(row)? {
            Some(key) => Ok(Some(RowIdentity::Key(key))),
            None => reader.convert_id(row, id).map(Some),
        };
        self.visit_sorted_passes(read_key, |entries| {
            let mut pairs = Vec::new();
            for &entry @ (type_code, identity, address) in entries {
                match kept_entry.filter(|kept| (kept.0, kept.1) == (type_code, identity)) {
                    Some(kept) => pairs.push((kept.2, address)),
                    None => kept_entry = Some(entry),
                }
            }
            pairs.iter().for_each(|(_, row)| dropped_flags[row.part_index as usize][row.row_index as usize] = true);
            self.count_drops(pairs, &mut counts)
        })?;
        Ok((dropped_flags, counts))
    }

    /// Adds the second row of each of the (kept, dropped) `pairs` to `counts`.
    fn count_drops(&self, pairs: Vec<(RowAddress, RowAddress)>, counts: &mut DuplicateCounts) -> Result<()> {
        let (mut kept_hashes, mut type_counts) = (HashMap::new(), HashMap::<String, TypeCounts>::new());
        let kept_rows = pairs.chunk_by(|left, right| left.0 == right.0).map(|pairs| ((), pairs[0].0));
        self.visit_value_hashes(kept_rows.collect(), |(), address, _, hash| {
            kept_hashes.insert(address, hash);
            Ok(())
        })?;
        self.visit_value_hashes(pairs, |kept, dropped, event_type, hash| {
            let (counts, is_duplicate) = (type_counts.entry_ref(event_type).or_default(), kept_hashes[&kept] == hash);
            counts.row_count += 1;
            counts.duplicate_count += u64::from(is_duplicate);
            counts.conflict_count += u64::from(!is_duplicate);
            if !is_duplicate && counts.conflict.is_none() {
                counts.conflict = Some(describe_conflict(&self.read_event(kept)?, &self.read_event(dropped)?));
            }
            Ok(())
        })?;
        counts.extend(type_counts);
        Ok(())
    }

    /// Calls `visit` with each of `rows`, its event type and a hash of its values. It opens each source once.
    fn visit_value_hashes<T: Copy>(
        &self,
        mut rows: Vec<(T, RowAddress)>,
        mut visit: impl FnMut(T, RowAddress, &str, Fingerprint) -> Result<()>,
    ) -> Result<()> {
        rows.sort_unstable_by_key(|(_, address)| (address.part_index, address.row_index));
        for rows in rows.chunk_by(|left, right| left.1.part_index == right.1.part_index) {
            let part = &self.slice.parts[rows[0].1.part_index as usize];
            let container = part.source.open_container();
            let reader = part.open_reader(&container)?;
            for &(item, address) in rows {
                let (row, mut hasher) = (part.get_row(address.row_index as usize), ValueHasher::default());
                reader.hash_pairs(row, IdentityPrecision::Exact, &mut hasher)?;
                visit(item, address, reader.get_event_type(row), hasher.finish())?;
            }
        }
        Ok(())
    }

    fn read_event(&self, address: RowAddress) -> Result<Event> {
        let part = &self.slice.parts[address.part_index as usize];
        let (container, row) = (part.source.open_container(), part.get_row(address.row_index as usize));
        let reader = part.open_reader(&container)?;
        let convert_value = |(index, value): (usize, StoredValue)| {
            let property = &reader.dictionaries.properties[index].property;
            let value = match value {
                StoredValue::Text(text) => text.spell(&mut TextBuffer::default()).into(),
                StoredValue::Decimal(decimal) => Value::Decimal(decimal.to_amount()),
                StoredValue::Integer(number) if property.property_type == PropertyType::Boolean => {
                    Value::Boolean(number != 0)
                }
                StoredValue::Integer(number) => Value::Integer(number),
            };
            (property.name.clone(), value)
        };
        Ok(Event {
            user_id: part.id.clone(),
            timestamp: container.read_value(&reader.columns.timestamps, row)?,
            event_type: reader.get_event_type(row).to_owned(),
            event_id: reader.columns.read_event_id(&container, row)?.into(),
            properties: reader.iter_values(row).map(|pair| pair.map(convert_value)).collect::<Result<_>>()?,
        })
    }

    /// Calls `visit` with consecutive parts of the sorted entries of the rows for which `read_key` returns a key.
    fn visit_sorted_passes<K: Copy + Ord>(
        &self,
        read_key: impl Fn(&IdentityReader, usize, StoredId) -> Result<Option<K>>,
        mut visit: impl FnMut(&[Entry<K>]) -> Result<()>,
    ) -> Result<()> {
        let capacity = self.pass_len + self.pass_len.div_ceil(2);
        let mut entries = Vec::with_capacity(capacity);
        loop {
            let (last_entry, mut end) = (entries.last().copied(), None);
            entries.clear();
            self.visit_entries(&read_key, |entry| {
                if Some(entry) > last_entry && end.is_none_or(|end| entry < end) {
                    entries.push(entry);
                }
                if entries.len() == capacity {
                    end = Some(*entries.select_nth_unstable(self.pass_len).1);
                    entries.truncate(self.pass_len);
                }
            })?;
            entries.sort_unstable();
            visit(&entries)?;
            if end.is_none() {
                return Ok(());
            }
        }
    }

    /// Calls `visit` with the entry of each row for which `read_key` returns a key. Every call has the same type codes.
    fn visit_entries<K>(
        &self,
        read_key: impl Fn(&IdentityReader, usize, StoredId) -> Result<Option<K>>,
        mut visit: impl FnMut(Entry<K>),
    ) -> Result<()> {
        let (mut event_types, mut last_type) = (DictionaryBuilder::default(), None);
        for (part, part_index) in self.slice.parts.iter().zip(0..) {
            let container = part.source.open_container();
            let reader = IdentityReader::from_rows(part.open_reader(&container)?, &self.plan.rules.key);
            let (event_ids, origins) =
                (&reader.rows.columns.event_ids, container.read_column(&reader.rows.columns.origins)?);
            let mut row_index = 0;
            for (page, first_row, indexes) in event_ids.iter_range(part.get_bounds()) {
                let ids = event_ids.read_page(page, &container)?;
                while row_index < part.count_rows() && part.get_row(row_index) < first_row + indexes.end {
                    let row = part.get_row(row_index);
                    let stored_type = (part_index, reader.rows.type_codes.get(row));
                    let type_code = match last_type {
                        Some((last_stored_type, type_code)) if last_stored_type == stored_type => type_code,
                        _ => last_type.insert((stored_type, event_types.intern(reader.rows.get_event_type(row)))).1,
                    };
                    if let Some(key) = read_key(&reader, row, part.apply_rank(row, ids.get(row - first_row)))? {
                        let origin = part.source.map_origin(origins.get(row));
                        visit((type_code, key, RowAddress { origin, part_index, row_index: row_index as u32 }));
                    }
                    row_index += 1;
                }
            }
        }
        Ok(())
    }
}
