//! Resolves the ties of a decoded table: ranks the positions of a load, drops duplicates and orders the rest.

use std::convert::Infallible;

use userseq_model::{GeneratedId, SourceId};

use super::BuildKind;
use super::table::Table;
use crate::StoredId;
use crate::identity::{RowIdentity, ValueHasher};
use crate::migration::occurrences;

/// A timestamp and the number of its row in the table.
pub(super) type SortKey = (i64, u32);

/// Orders the ties whose number a load has yet to decide.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Unranked {
    /// See [`GeneratedId::from_position`]. Rows of one position are duplicates.
    Position(SourceId, u64),
    /// A row that an earlier release staged, with its least occurrence. It is never a duplicate.
    Occurrence(SourceId, u64),
}

impl Unranked {
    /// Returns nothing if `id`, which is upgraded and [reset](occurrences::reset_occurrence), is final.
    /// `read_identity` returns the identity that its row has without a key.
    #[inline]
    pub fn from_id<E>(id: StoredId, read_identity: impl FnOnce() -> Result<RowIdentity, E>) -> Result<Option<Self>, E> {
        let Some(id) = id.to_generated() else { return Ok(None) };
        if occurrences::is_occurrence(id)
            && let RowIdentity::Generated(GeneratedId { source, .. }) = read_identity()?
        {
            return Ok(Some(Self::Occurrence(source, id.number)));
        }
        Ok(id.is_position().then_some(Self::Position(id.source, id.number)))
    }
}

/// Numbers the ties of one user, timestamp and type, which it must get in ascending order.
#[derive(Default)]
pub(super) struct Ranker {
    previous: Option<(Unranked, u64)>,
}

impl Ranker {
    pub fn assign_rank(&mut self, row: Unranked) -> u64 {
        use Unranked::{Occurrence, Position};
        let rank = match (self.previous, row) {
            (Some((previous @ Position(other, _), rank)), Position(source, _)) if source == other => {
                rank + u64::from(previous != row)
            }
            (Some((Occurrence(other, _), rank)), Occurrence(source, min)) if source == other => min.max(rank + 1),
            (_, Position(..)) => 0,
            (_, Occurrence(_, min)) => min,
        };
        self.previous = Some((row, rank));
        rank
    }
}

/// Holds the rules of a build, and working memory.
pub(super) struct TieResolver {
    kind: BuildKind,
    /// The table's index of each property of the declared key. Empty if the key is null in every row.
    key_indexes: Vec<usize>,
    unranked_rows: Vec<(Unranked, u32, u32)>,
    /// The identity, the origin and the row.
    identities: Vec<(RowIdentity, u32, u32)>,
}

impl TieResolver {
    pub fn new(kind: BuildKind, key_indexes: Vec<usize>) -> Self {
        Self { kind, key_indexes, unranked_rows: Vec::new(), identities: Vec::new() }
    }

    /// Resolves the ties among `keys`, which are of one user and type and sorted by timestamp. Moves the kept keys to the
    /// front and returns their count. In a write, `record_drop` gets the kept row and the dropped one of each pair.
    pub fn resolve_ties(
        &mut self,
        keys: &mut [SortKey],
        table: &mut Table,
        mut record_drop: impl FnMut(&Table, u32, u32),
    ) -> usize {
        let Some(mut start) = keys.windows(2).position(|pair| pair[0].0 == pair[1].0) else { return keys.len() };
        let mut kept_count = start;
        while start < keys.len() {
            let end = start + keys[start..].iter().take_while(|key| key.0 == keys[start].0).count();
            let mut tie_count = end - start;
            if tie_count > 1 {
                let ties = &mut keys[start..end];
                if self.kind == BuildKind::Load {
                    self.rank_positions(ties, table);
                }
                if self.kind.is_write() {
                    tie_count = self.drop_duplicates(ties, table, &mut record_drop);
                }
                ties[..tie_count].sort_by(|left, right| table.compare_ties(left.1, right.1));
            }
            for index in start..start + tie_count {
                keys[kept_count] = keys[index];
                kept_count += 1;
            }
            start = end;
        }
        kept_count
    }

    fn rank_positions(&mut self, ties: &[SortKey], table: &mut Table) {
        self.unranked_rows.extend(ties.iter().filter_map(|&(_, row)| {
            let Ok(unranked) =
                Unranked::from_id(table.get_event_id(row), || Ok::<_, Infallible>(convert_id(table, row)));
            Some((unranked?, table.get_origin(row), row))
        }));
        self.unranked_rows.sort_unstable();
        let mut ranker = Ranker::default();
        for (unranked, _, row) in self.unranked_rows.drain(..) {
            table.set_generated_number(row as usize, ranker.assign_rank(unranked));
        }
    }

    /// Moves the first row of each identity to the front of `ties`, and returns their count.
    fn drop_duplicates(
        &mut self,
        ties: &mut [SortKey],
        table: &Table,
        record_drop: &mut impl FnMut(&Table, u32, u32),
    ) -> usize {
        let get_identity = |row| hash_key(table, &self.key_indexes, row).unwrap_or_else(|| convert_id(table, row));
        self.identities.clear();
        self.identities.extend(ties.iter().map(|&(_, row)| (get_identity(row), table.get_origin(row), row)));
        self.identities.sort_unstable();
        let mut kept_count = 0;
        for copies in self.identities.chunk_by(|left, right| left.0 == right.0) {
            ties[kept_count].1 = copies[0].2;
            kept_count += 1;
            copies[1..].iter().for_each(|copy| record_drop(table, copies[0].2, copy.2));
        }
        kept_count
    }
}

/// Returns the identity of `row`, unless its key is null. It hashes dictionary codes, and so is valid only in `table`.
#[inline]
fn hash_key(table: &Table, key_indexes: &[usize], row: u32) -> Option<RowIdentity> {
    let mut hasher = (!key_indexes.is_empty()).then(ValueHasher::default)?;
    for &index in key_indexes {
        hasher.add_number(table.properties[index].get_sort_key(row, Default::default())?);
    }
    Some(RowIdentity::Key(hasher.finish()))
}

/// Returns the identity that `row` has without a key. Like [`hash_key`], it is valid only in `table`.
#[inline]
fn convert_id(table: &Table, row: u32) -> RowIdentity {
    let Ok(id) = occurrences::expand_id(table.get_event_id(row), |precision, hasher| {
        for (name_rank, sort_key) in table.iter_pairs(row, precision) {
            hasher.add_number(name_rank as i128);
            hasher.add_number(sort_key);
        }
        Ok::<_, Infallible>(())
    });
    RowIdentity::from_id(id)
}
