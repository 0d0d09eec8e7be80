//! Indexes of large spans, with which a few new rows find the ties that can match them without reading the others.
//!
//! Ties are stored in the order of queries, which is neither that of their identities nor that of any hash of their values. An
//! index is built on its first use, takes 8 bytes for each row, and is cached like a column.

use std::ops::Range;
use std::sync::{Arc, OnceLock};

use hashbrown::HashMap;
use parking_lot::Mutex;
use userseq_model::DeclaredKey;

use super::repeats::Kinds;
use super::{Side, Span};
use crate::identity::{IdentityReader, RowIdentity};
use crate::{CacheSlot, CacheValue, Result};

/// Smaller spans are read whole.
pub(super) const MIN_INDEXED_ROW_COUNT: usize = 128;
/// Rows are searched one by one among at least this many times as many.
const MIN_SEARCH_RATIO: usize = 4;

/// Returns whether `search_count` searches in an index cost less than reading `row_count` ties.
pub(super) fn prefers_index(search_count: usize, row_count: usize) -> bool {
    row_count >= MIN_INDEXED_ROW_COUNT.max(search_count * MIN_SEARCH_RATIO)
}

/// The indexes of the spans of one run, by the key under which its rows were read.
#[derive(Debug, Default)]
pub(crate) struct TieIndexes(Mutex<HashMap<(Span, DeclaredKey), Arc<SpanIndexes>>>);

/// What is known of the rows of one span, hidden ones included.
#[derive(Debug, Default)]
pub(super) struct SpanIndexes {
    pub kinds: OnceLock<Kinds>,
    pub by_values: CacheSlot<TieIndex>,
    by_identity: CacheSlot<TieIndex>,
}

impl SpanIndexes {
    pub fn find(side: Side, rows: &Range<usize>, key: &DeclaredKey) -> Arc<Self> {
        side.section.run.tie_indexes.0.lock().entry((Span::new(side, rows), key.clone())).or_default().clone()
    }
}

/// Ranges of rows, by a 32-bit hash that their rows share.
pub(super) struct TieIndex {
    /// The hash and the first row of each range, sorted.
    entries: Vec<(u32, u32)>,
    /// The ranges of several rows, sorted.
    long_ranges: Vec<Range<u32>>,
}

impl CacheValue for TieIndex {
    fn byte_count(&self) -> usize {
        size_of_val(&self.entries[..]) + size_of_val(&self.long_ranges[..])
    }

    fn is_costly(&self) -> bool {
        true
    }
}

impl TieIndex {
    /// Returns the index of `rows` in `slot`. Unless it is cached, `hash_row` gets each row in turn, and returns its hash, or
    /// `None` if the row continues the range of the previous one.
    pub fn load<'a>(
        slot: &CacheSlot<Self>,
        (Side { block, section, .. }, rows): (Side<'a>, &Range<usize>),
        key: &DeclaredKey,
        mut hash_row: impl FnMut(&IdentityReader, usize) -> Result<Option<u32>>,
    ) -> Result<&'a Self> {
        section.run.get_or_compute(slot, |run| {
            let section = run.read_block(block.index())?.find_section(section.type_code());
            let reader = IdentityReader::new(section.expect("both readers read the same run"), key);
            let (mut entries, mut long_ranges) = (Vec::with_capacity(rows.len()), Vec::<Range<u32>>::new());
            for row in rows.start as u32..rows.end as u32 {
                match (hash_row(&reader, row as usize)?, long_ranges.last_mut()) {
                    (Some(hash), _) => entries.push((hash, row)),
                    (None, Some(range)) if range.end == row => range.end += 1,
                    (None, _) => long_ranges.push(row - 1..row + 1),
                }
            }
            entries.sort_unstable();
            entries.shrink_to_fit();
            Ok(Self { entries, long_ranges })
        })
    }

    /// Returns the index of `rows` by their identities under `key`.
    pub fn load_identities<'a>(side: Side<'a>, rows: &Range<usize>, key: &DeclaredKey) -> Result<&'a Self> {
        let hash_row = |reader: &IdentityReader, row| Ok(Some(reader.read(row)?.compute_hash() as u32));
        Self::load(&SpanIndexes::find(side, rows, key).by_identity, (side, rows), key, hash_row)
    }

    /// Iterates over the rows that may have `identity`, in a result of [`Self::load_identities`].
    pub fn iter_candidates(&self, identity: RowIdentity) -> impl Iterator<Item = usize> {
        let hash = identity.compute_hash() as u32;
        self.iter_ranges(hash, hash).map(|(_, rows)| rows.start)
    }

    /// Iterates over the ranges whose hash is from `first_hash` to `last_hash`, in the order of their hashes.
    pub fn iter_ranges(&self, first_hash: u32, last_hash: u32) -> impl Iterator<Item = (u32, Range<usize>)> {
        let entries = &self.entries[self.entries.partition_point(|(hash, _)| *hash < first_hash)..];
        entries.iter().take_while(move |(hash, _)| *hash <= last_hash).map(|&(hash, row)| {
            let index = self.long_ranges.binary_search_by_key(&row, |range| range.start);
            (hash, row as usize..index.map_or(row + 1, |index| self.long_ranges[index].end) as usize)
        })
    }
}
