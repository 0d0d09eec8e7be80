//! Finds the rows that two runs have in common, without decoding either.
//!
//! The sparser run is read in order and each of its rows is searched in the denser one. Time ranges of runs, sections
//! and users rule out most rows first, and the cold id columns are read only where timestamps are equal.
//! Of a section that is only on disk, a [`filter`] rules out most other rows, and a few are searched by page ([`paged`]).

mod entries;
mod filter;
mod paged;
mod spellings;

use std::ops::Range;
use std::sync::Arc;

use userseq_model::HashRange;

use self::entries::{Entries, Matches, match_entries};
pub(crate) use self::filter::RecentFilters;
use self::filter::load_filter;
pub use self::spellings::SpellingRules;
pub(crate) use self::spellings::find_respelled_rows;
use crate::mask::Mask;
use crate::{Block, Result, Run, RunView, Section};

/// The target is read in order unless it is this many times denser. A new layer's users mostly have only recent rows,
/// which the other run's time range rules out at once; its own time range, widened by late events, rules out nothing.
const TARGET_PREFERENCE: usize = 4;
/// A disk reads about this many bytes in sequence in the time of one search by page.
const BYTES_PER_SEARCH: usize = 256 << 10;

/// Returns the rows of `target`, hidden or not, whose identity is also that of a visible row of one of `others`.
pub(crate) fn find_copies(target: &RunView, others: &[RunView]) -> Result<Mask> {
    let mut mask = Mask::default();
    for other in others.iter().filter(|other| overlaps(other.run.time_range(), target.run.time_range())) {
        let Some(range) = target.hash_range.intersect(other.hash_range) else { continue };
        let is_target_outer = target.run.estimate_rows(range) <= other.run.estimate_rows(range) * TARGET_PREFERENCE;
        let (outer, inner) = if is_target_outer { (target, other) } else { (other, target) };
        let mut matches = Matches::new();
        visit_section_pairs(&outer.run, &inner.run, range, |pair| {
            matches.clear();
            pair.find_matches(&mut matches)?;
            let (side, other_side) = if is_target_outer { (pair.outer, pair.inner) } else { (pair.inner, pair.outer) };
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
    // The next live commit probes the same files again. Two files are probed against each other once, by a load.
    let is_repeated = outer.is_in_memory() || inner.is_in_memory();
    let open_reader = |run: &Arc<Run>| if is_repeated { run.open_reader() } else { run.open_transient_reader() };
    for outer_index in outer.find_block_indexes(range) {
        let outer_reader = open_reader(outer);
        let outer_block = outer_reader.read_block(outer_index)?;
        let Some(range) = outer_block.info().hash_range().intersect(range) else { continue };
        for inner_index in inner.find_block_indexes(range) {
            let inner_reader = open_reader(inner);
            let inner_block = inner_reader.read_block(inner_index)?;
            let Some(range) = inner_block.info().hash_range().intersect(range) else { continue };
            let outer_users = outer_block.find_users(range)?;
            if outer_users.is_empty() {
                continue;
            }
            outer_block.visit_sections(|outer_section, _| {
                let inner_code = inner_codes.get(&outer.event_types()[outer_section.type_code() as usize]);
                let Some(inner_section) = inner_code.and_then(|&code| inner_block.find_section(code)) else {
                    return Ok(());
                };
                if overlaps(outer_section.time_range(), inner_section.time_range()) {
                    visit(SectionPair {
                        outer_entries: outer_section.find_entries(outer_users.clone())?,
                        outer: Side { block: outer_block, section: outer_section },
                        inner: Side { block: inner_block, section: inner_section },
                        is_repeated,
                    })?;
                }
                Ok(())
            })?;
        }
    }
    Ok(())
}

/// A section and its block.
#[derive(Clone, Copy)]
struct Side<'a> {
    block: Block<'a>,
    section: Section<'a>,
}

impl Side<'_> {
    fn is_in_memory(&self) -> bool {
        self.section.run.is_in_memory() || self.section.descriptor.rows.timestamps.is_loaded()
    }

    /// Returns the number of searches by page that cost as much as reading the whole section.
    fn count_affordable_searches(&self) -> usize {
        let timestamp_bytes = self.section.descriptor.rows.timestamps.packing.byte_count();
        (timestamp_bytes + self.block.info().user_count * size_of::<u64>()) / BYTES_PER_SEARCH
    }
}

struct SectionPair<'a> {
    outer: Side<'a>,
    inner: Side<'a>,
    outer_entries: Range<usize>,
    is_repeated: bool,
}

impl SectionPair<'_> {
    /// Appends the rows of equal identity.
    fn find_matches(&self, matches: &mut Matches) -> Result<()> {
        let outer = Entries::read(self.outer)?;
        let is_candidate = |&entry: &usize| overlaps(outer.get_time_range(entry), self.inner.section.time_range());
        let mut outer_entries = Vec::from_iter(self.outer_entries.clone().filter(is_candidate));
        if outer_entries.is_empty() {
            return Ok(());
        }
        if !self.inner.is_in_memory() {
            let earliest_time = self.outer.section.run().time_range().0;
            let filter =
                if self.is_repeated { load_filter(self.inner, outer_entries.len(), earliest_time)? } else { None };
            let searches = paged::list_searches(&outer, &outer_entries, self.inner, filter)?;
            if searches.len() <= self.inner.count_affordable_searches() {
                return paged::find_matches(&outer, &searches, self.inner, matches);
            }
            outer_entries = searches.into_iter().map(|search| search.outer_entry).collect();
        }
        let (inner, mut cursor) = (Entries::read(self.inner)?, 0);
        for outer_entry in outer_entries {
            let hash = outer.get_hash(outer_entry);
            cursor = inner.find_first_entry(cursor, hash);
            for inner_entry in (cursor..inner.count()).take_while(|&entry| inner.get_hash(entry) == hash) {
                if overlaps(outer.get_time_range(outer_entry), inner.get_time_range(inner_entry)) {
                    match_entries(&outer.read_rows(outer_entry)?, &inner.read_rows(inner_entry)?, matches)?;
                }
            }
        }
        Ok(())
    }
}
