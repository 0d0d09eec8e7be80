//! Finds the *ties* of two runs, which share a user, a timestamp and a type, without decoding either run. Among the ties are
//! the [copies] of one event, the [repeats] among live rows, and the [overlaps](mod@overlaps) of a load.
//!
//! The sparser run is read in order and each of its rows is searched in the denser one. Time ranges of runs, sections
//! and users rule out most rows first, and the cold id columns are read only where timestamps are equal.
//! Of a section that is only on disk, a [`filter`] rules out most other rows, and a few are searched by page ([`paged`]).

mod combined_rows;
mod copies;
mod corrections;
mod entries;
mod filter;
mod late_repeats;
mod overlaps;
mod paged;
mod repeated_ids;
mod repeats;
mod tie_index;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use userseq_model::{EventPosition, HashRange, OwnedId};

pub use self::combined_rows::FileColumns;
pub(crate) use self::combined_rows::RowCombiner;
pub(crate) use self::copies::{Matches, find_copies, probe_runs, visit_copies};
pub(crate) use self::corrections::find_live_duplicates;
use self::entries::{Entries, Ties, append_ties};
pub(crate) use self::filter::RecentFilters;
use self::filter::load_filter;
pub(crate) use self::late_repeats::{LateRows, find_late_repeats};
pub(crate) use self::overlaps::count_overlaps;
use self::repeats::{RepeatRules, find_repeats};
pub(crate) use self::tie_index::TieIndexes;
use self::tie_index::prefers_index;
use crate::{Block, PackedColumn, Result, RunReader, RunView, Section};

/// The target is read in order unless it is this many times denser. A new layer's users mostly have only recent rows,
/// which the other run's time range rules out at once; its own time range, widened by late events, rules out nothing.
const TARGET_PREFERENCE: usize = 4;
/// A disk reads about this many bytes in sequence in the time of one search by page.
const BYTES_PER_SEARCH: usize = 256 << 10;

/// The ties of one user and timestamp in one section.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Span {
    block_index: usize,
    type_code: u32,
    first_row: usize,
    row_count: usize,
}

/// A span, after the index of its run.
type RunSpan = (usize, Span);

/// The spans of one user, timestamp and type in each of two runs.
type TieGroup = [BTreeSet<Span>; 2];

impl Span {
    fn new(Side { block, section, .. }: Side, rows: &Range<usize>) -> Self {
        Self {
            block_index: block.index(),
            type_code: section.type_code(),
            first_row: rows.start,
            row_count: rows.len(),
        }
    }

    /// Returns the span of `rows`, if there are several and more of their ties may be in an adjacent block.
    fn from_divided_ties(side: Side, rows: &Range<usize>) -> Option<Self> {
        (rows.len() > 1 && side.may_continue(rows)).then(|| Self::new(side, rows))
    }

    fn get_rows(self) -> Range<usize> {
        self.first_row..self.first_row + self.row_count
    }

    /// Calls `read` with the span's section in `view`.
    fn read<T>(self, view: &RunView, read: impl FnOnce(Side) -> Result<T>) -> Result<T> {
        read(self.open(view, &view.run.open_transient_reader())?)
    }

    /// Returns the span's section in `view`, whose run `reader` reads.
    fn open<'a>(self, view: &'a RunView, reader: &'a RunReader) -> Result<Side<'a>> {
        let block = reader.read_block(self.block_index)?;
        Ok(Side { view, block, section: block.find_section(self.type_code).expect("the span is of this run") })
    }
}

impl RunView {
    /// The next live commit probes the same files again. Two files are probed against each other once, by a load.
    fn is_probed_again(&self, other: &Self) -> bool {
        self.run.is_in_memory() || other.run.is_in_memory()
    }

    /// Returns a reader for comparing the run with that of `other`.
    fn open_probe_reader(&self, other: &Self) -> RunReader {
        if self.is_probed_again(other) { self.run.open_reader() } else { self.run.open_transient_reader() }
    }
}

/// Calls `visit` with a section of `target`, one of `other`, and their ties of which `other` shows at least one. It skips the
/// sections that fail `is_relevant`.
///
/// Ties that span blocks on both sides are returned instead, because visiting each pair of blocks would take quadratic time,
/// unless one side has so few that they are searched in an [index](tie_index).
fn visit_ties(
    target: &RunView,
    other: &RunView,
    is_relevant: impl Fn(Side, Side) -> bool,
    mut visit: impl FnMut(Side, Side, &[[Range<usize>; 2]]) -> Result<()>,
) -> Result<Vec<TieGroup>> {
    let range = target.hash_range.intersect(other.hash_range);
    let Some(range) = range.filter(|_| overlaps(other.run.time_range(), target.run.time_range())) else {
        return Ok(Vec::new());
    };
    let is_target_outer = target.run.estimate_rows(range) <= other.run.estimate_rows(range) * TARGET_PREFERENCE;
    let (outer, inner) = if is_target_outer { (target, other) } else { (other, target) };
    let (mut ties, mut groups) = (Ties::new(), BTreeMap::<_, TieGroup>::new());
    visit_section_pairs(outer, inner, range, |pair| {
        let (side, other_side) = if is_target_outer { (pair.outer, pair.inner) } else { (pair.inner, pair.outer) };
        if !is_relevant(side, other_side) {
            return Ok(());
        }
        ties.clear();
        pair.find_ties(&mut ties)?;
        if !is_target_outer {
            ties.iter_mut().for_each(|rows| rows.reverse());
        }
        if let Some(hidden) = other_side.get_hidden_rows() {
            ties.retain(|[_, other_rows]| hidden.count_ones(other_rows.clone()) < other_rows.len());
        }
        let find_spans = |rows: &[Range<usize>; 2]| {
            let (row_count, other_count) = (rows[0].len(), rows[1].len());
            if pair.is_repeated && prefers_index(row_count.min(other_count), row_count.max(other_count)) {
                return None;
            }
            Some((Span::from_divided_ties(side, &rows[0])?, Span::from_divided_ties(other_side, &rows[1])?))
        };
        for (span, other_span) in
            ties.extract_if(.., |rows| find_spans(rows).is_some()).filter_map(|rows| find_spans(&rows))
        {
            let user_id = OwnedId::from(side.block.user_ids()?.get(0));
            let group =
                groups.entry((user_id, span.type_code, side.section.timestamps()?.get(span.first_row))).or_default();
            group[0].insert(span);
            group[1].insert(other_span);
        }
        if ties.is_empty() { Ok(()) } else { visit(side, other_side, &ties) }
    })?;
    Ok(groups.into_values().collect())
}

fn overlaps(left: (i64, i64), right: (i64, i64)) -> bool {
    left.0 <= right.1 && right.0 <= left.1
}

/// Visits the pairs of sections that have one type and overlap in hash and time.
fn visit_section_pairs(
    outer_view: &RunView,
    inner_view: &RunView,
    range: HashRange,
    mut visit: impl FnMut(SectionPair) -> Result<()>,
) -> Result<()> {
    let (outer, inner) = (&outer_view.run, &inner_view.run);
    let inner_codes: hashbrown::HashMap<&String, u32> = inner.event_types().iter().zip(0..).collect();
    let is_repeated = outer_view.is_probed_again(inner_view);
    for outer_index in outer.find_block_indexes(range) {
        let outer_reader = outer_view.open_probe_reader(inner_view);
        let outer_block = outer_reader.read_block(outer_index)?;
        let Some(range) = outer_block.info().hash_range().intersect(range) else { continue };
        for inner_index in inner.find_block_indexes(range) {
            let inner_reader = inner_view.open_probe_reader(outer_view);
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
                        outer: Side { view: outer_view, block: outer_block, section: outer_section },
                        inner: Side { view: inner_view, block: inner_block, section: inner_section },
                        is_repeated,
                    })?;
                }
                Ok(())
            })?;
        }
    }
    Ok(())
}

/// A section, its block and the view of its run.
#[derive(Clone, Copy)]
pub(crate) struct Side<'a> {
    view: &'a RunView,
    pub block: Block<'a>,
    pub section: Section<'a>,
}

impl<'a> Side<'a> {
    fn iter_visible_rows(&self, rows: Range<usize>) -> impl Iterator<Item = usize> + use<'a> {
        let hidden = self.get_hidden_rows();
        rows.filter(move |&row| hidden.is_none_or(|hidden| hidden.get_raw(row) == 0))
    }

    fn count_visible_rows(&self, rows: &Range<usize>) -> usize {
        rows.len() - self.get_hidden_rows().map_or(0, |hidden| hidden.count_ones(rows.clone()))
    }

    /// Returns whether more ties of `rows` may be in an adjacent block.
    fn may_continue(&self, rows: &Range<usize>) -> bool {
        (rows.start == 0 || rows.end == self.section.row_count()) && self.block.info().user_count == 1
    }

    fn read_position(&self, row: usize) -> Result<EventPosition> {
        let (section, offsets) = (self.section, self.section.user_offsets()?);
        let entry = offsets.partition_point(0..offsets.len(), |offset| offset as usize <= row) - 1;
        Ok(EventPosition {
            user_id: self.block.user_ids()?.get(section.user_indexes()?.get(entry) as usize).into(),
            timestamp: section.timestamps()?.get(row),
            event_type: section.run().event_types()[section.type_code() as usize].clone(),
        })
    }

    fn get_hidden_rows(&self) -> Option<PackedColumn<'a>> {
        self.view.hidden_rows(self.block.index(), self.section.type_code())
    }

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
    /// Appends the (outer, inner) ties.
    fn find_ties(&self, ties: &mut Ties) -> Result<()> {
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
                return paged::find_ties(&outer, &searches, self.inner, ties);
            }
            outer_entries = searches.into_iter().map(|search| search.outer_entry).collect();
        }
        let (inner, mut cursor) = (Entries::read(self.inner)?, 0);
        for outer_entry in outer_entries {
            let hash = outer.get_hash(outer_entry);
            cursor = inner.find_first_entry(cursor, hash);
            for inner_entry in (cursor..inner.count()).take_while(|&entry| inner.get_hash(entry) == hash) {
                if overlaps(outer.get_time_range(outer_entry), inner.get_time_range(inner_entry)) {
                    append_ties(&outer.read_rows(outer_entry)?, &inner.read_rows(inner_entry)?, ties)?;
                }
            }
        }
        Ok(())
    }
}
