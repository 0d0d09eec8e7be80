//! Finds the rows that two runs have in common, without decoding either.
//!
//! The sparser run is read in order and each of its rows is searched in the denser one. Time ranges of runs, sections
//! and users rule out most rows first, and the cold id columns are read only where timestamps are equal.

use std::cmp::Ordering;
use std::ops::Range;
use std::sync::Arc;

use userseq_model::HashRange;

use crate::mask::Mask;
use crate::{Block, PackedColumn, Result, Run, RunView, Section, compare_event_ids};

/// The target is read in order unless it is this many times denser. A new layer's users mostly have only recent rows,
/// which the other run's time range rules out at once; its own time range, widened by late events, rules out nothing.
const TARGET_PREFERENCE: usize = 4;

/// Returns the rows of `target`, hidden or not, whose identity is also that of a visible row of one of `others`.
pub(crate) fn find_copies(target: &RunView, others: &[RunView]) -> Result<Mask> {
    let mut mask = Mask::default();
    for other in others.iter().filter(|other| overlaps(other.run.time_range(), target.run.time_range())) {
        let Some(range) = target.hash_range.intersect(other.hash_range) else { continue };
        let is_target_outer = target.run.estimate_rows(range) <= other.run.estimate_rows(range) * TARGET_PREFERENCE;
        let (outer, inner) = if is_target_outer { (target, other) } else { (other, target) };
        let mut matches = Vec::new();
        visit_section_pairs(&outer.run, &inner.run, range, |pair| {
            matches.clear();
            pair.find_matches(&mut matches)?;
            let (side, other_side) =
                if is_target_outer { (&pair.outer, &pair.inner) } else { (&pair.inner, &pair.outer) };
            let hidden = other.hidden_rows(other_side.block.index(), other_side.section.type_code());
            let rows =
                matches.iter().map(|&(outer, inner)| if is_target_outer { (outer, inner) } else { (inner, outer) });
            let rows = rows.filter(|&(_, other_row)| hidden.is_none_or(|hidden| hidden.get_raw(other_row) == 0));
            let rows = rows.map(|(row, _)| row);
            mask.hide_rows(side.block.index(), side.section, rows);
            Ok(())
        })?;
    }
    Ok(mask)
}

fn overlaps(left: (i64, i64), right: (i64, i64)) -> bool {
    left.0 <= right.1 && right.0 <= left.1
}

/// Visits the pairs of sections that have one type and overlap in hash and time.
fn visit_section_pairs(
    outer: &Arc<Run>,
    inner: &Arc<Run>,
    range: HashRange,
    mut visit: impl FnMut(SectionPair) -> Result<()>,
) -> Result<()> {
    let inner_codes: hashbrown::HashMap<&String, u32> = inner.event_types().iter().zip(0..).collect();
    for outer_index in outer.find_block_indexes(range) {
        let outer_reader = outer.open_reader();
        let outer_block = outer_reader.read_block(outer_index)?;
        let Some(range) = outer_block.info().hash_range().intersect(range) else { continue };
        for inner_index in inner.find_block_indexes(range) {
            let inner_reader = inner.open_reader();
            let inner_block = inner_reader.read_block(inner_index)?;
            let Some(range) = inner_block.info().hash_range().intersect(range) else { continue };
            let outer_users = outer_block.find_users(range)?;
            for outer_section in outer_block.sections() {
                let inner_code = inner_codes.get(&outer.event_types()[outer_section.type_code() as usize]);
                let Some(inner_section) = inner_code.and_then(|&code| inner_block.find_section(code)) else { continue };
                if overlaps(outer_section.time_range(), inner_section.time_range()) {
                    visit(SectionPair {
                        outer_entries: outer_section.find_entries(outer_users.clone())?,
                        outer: Side::read(outer_block, outer_section)?,
                        inner: Side::read(inner_block, inner_section)?,
                    })?;
                }
            }
        }
    }
    Ok(())
}

/// The per-user columns of one section.
struct Side<'a> {
    block: Block<'a>,
    section: Section<'a>,
    user_hashes: PackedColumn<'a>,
    user_indexes: PackedColumn<'a>,
    user_offsets: PackedColumn<'a>,
    first_timestamps: PackedColumn<'a>,
    last_timestamps: PackedColumn<'a>,
}

impl<'a> Side<'a> {
    fn read(block: Block<'a>, section: Section<'a>) -> Result<Self> {
        Ok(Self {
            block,
            section,
            user_hashes: block.user_hashes()?,
            user_indexes: section.user_indexes()?,
            user_offsets: section.user_offsets()?,
            first_timestamps: section.first_timestamps()?,
            last_timestamps: section.last_timestamps()?,
        })
    }

    fn get_user(&self, entry: usize) -> usize {
        self.user_indexes.get(entry) as usize
    }

    fn get_hash(&self, entry: usize) -> u64 {
        self.user_hashes.get(self.get_user(entry)) as u64
    }

    fn get_time_range(&self, entry: usize) -> (i64, i64) {
        (self.first_timestamps.get(entry), self.last_timestamps.get(entry))
    }

    fn get_rows(&self, entry: usize) -> Range<usize> {
        self.user_offsets.get_offset_range(entry..entry + 1)
    }
}

struct SectionPair<'a> {
    outer: Side<'a>,
    inner: Side<'a>,
    outer_entries: Range<usize>,
}

impl SectionPair<'_> {
    /// Appends the (outer row, inner row) pairs of equal identity.
    fn find_matches(&self, matches: &mut Vec<(usize, usize)>) -> Result<()> {
        let Self { outer, inner, .. } = self;
        let (entry_count, inner_time_range) = (inner.user_indexes.len(), inner.section.time_range());
        let mut cursor = 0;
        for outer_entry in self.outer_entries.clone() {
            let time_range = outer.get_time_range(outer_entry);
            if !overlaps(time_range, inner_time_range) {
                continue;
            }
            let hash = outer.get_hash(outer_entry);
            let is_before = |user: i64| (inner.user_hashes.get(user as usize) as u64) < hash;
            cursor = inner.user_indexes.gallop(cursor..entry_count, is_before);
            for inner_entry in (cursor..entry_count).take_while(|&entry| inner.get_hash(entry) == hash) {
                if overlaps(time_range, inner.get_time_range(inner_entry)) {
                    self.match_entries(outer_entry, inner_entry, matches)?;
                }
            }
        }
        Ok(())
    }

    /// Matches the rows of two entries that have the same user hash.
    fn match_entries(&self, outer_entry: usize, inner_entry: usize, matches: &mut Vec<(usize, usize)>) -> Result<()> {
        let Self { outer, inner, .. } = self;
        let (outer_timestamps, inner_timestamps) = (outer.section.timestamps()?, inner.section.timestamps()?);
        let (mut outer_rows, mut inner_rows) = (outer.get_rows(outer_entry), inner.get_rows(inner_entry));
        let mut is_same_user = false;
        while !outer_rows.is_empty() && !inner_rows.is_empty() {
            let timestamp = outer_timestamps.get(outer_rows.start);
            inner_rows.start = if inner_rows.len() > 16 * outer_rows.len() {
                inner_timestamps.partition_point(inner_rows.clone(), |other| other < timestamp)
            } else {
                inner_timestamps.gallop(inner_rows.clone(), |other| other < timestamp)
            };
            let inner_end = inner_timestamps.gallop(inner_rows.clone(), |other| other == timestamp);
            let outer_end = outer_timestamps.gallop(outer_rows.start + 1..outer_rows.end, |other| other == timestamp);
            if inner_end > inner_rows.start {
                is_same_user = is_same_user
                    || outer.block.user_ids()?.get(outer.get_user(outer_entry))
                        == inner.block.user_ids()?.get(inner.get_user(inner_entry));
                if !is_same_user {
                    break;
                }
                self.match_ties(outer_rows.start..outer_end, inner_rows.start..inner_end, matches)?;
            }
            (outer_rows.start, inner_rows.start) = (outer_end, inner_end);
        }
        Ok(())
    }

    /// Matches rows that share a user and a timestamp, by binary search on their ids.
    fn match_ties(
        &self,
        outer_rows: Range<usize>,
        inner_rows: Range<usize>,
        matches: &mut Vec<(usize, usize)>,
    ) -> Result<()> {
        for outer_row in outer_rows {
            let mut candidates = inner_rows.clone();
            while !candidates.is_empty() {
                let middle = candidates.start.midpoint(candidates.end);
                match compare_event_ids((self.outer.section, outer_row), (self.inner.section, middle))? {
                    Ordering::Less => candidates.end = middle,
                    Ordering::Greater => candidates.start = middle + 1,
                    Ordering::Equal => {
                        matches.push((outer_row, middle));
                        break;
                    }
                }
            }
        }
        Ok(())
    }
}
