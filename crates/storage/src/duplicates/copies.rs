//! Pairs the ties of two runs that have one identity.
//!
//! Ties are not sorted by identity, so they are joined on its hash. That takes 16 bytes of memory for each tie of one user and
//! timestamp.

use std::cmp::Ordering;
use std::ops::Range;

use userseq_model::DeclaredKey;
use xxhash_rust::xxh3::xxh3_128_with_seed;

use super::{Side, TieGroup, visit_ties};
use crate::build::sort_by_spread_key;
use crate::identity::{IdentityReader, RowIdentity};
use crate::mask::Mask;
use crate::{Result, RunView};

/// Rows with an `event_id` are searched one by one among this many times as many.
const MIN_SEARCH_RATIO: usize = 32;

/// The (target row, other row) pairs of equal identity.
pub(crate) type Matches = Vec<(usize, usize)>;

/// Returns the rows of `target`, hidden or not, whose identity is also that of a visible row of one of `others`.
pub(crate) fn find_copies(target: &RunView, others: &[RunView], key: &DeclaredKey) -> Result<Mask> {
    probe_run(target, others, key).map(|(mask, _)| mask)
}

/// Like [`find_copies`]. The flag is `false` only if no further row of `target` is a tie of a visible row of `others`.
pub(crate) fn probe_run(target: &RunView, others: &[RunView], key: &DeclaredKey) -> Result<(Mask, bool)> {
    let (mut mask, mut tie_count) = (Mask::default(), 0);
    for other in others {
        let hide_rows = |side: Side, _: Side, matches: &mut Matches| {
            mask.hide_rows(side.block.index(), side.section, matches.iter().map(|&(row, _)| row));
            Ok(())
        };
        tie_count += visit_copies(target, other, key, |_, _| true, hide_rows)?;
    }
    let has_other_ties = tie_count > mask.hidden_count();
    Ok((mask, has_other_ties))
}

/// Calls `visit` with a section of `target`, one of `other`, and those of their rows that have one identity and are visible in
/// `other`. It skips the sections that fail `is_relevant`. Returns the number of ties that it compared in `target`.
pub(crate) fn visit_copies(
    target: &RunView,
    other: &RunView,
    key: &DeclaredKey,
    is_relevant: impl Fn(Side, Side) -> bool,
    mut visit: impl FnMut(Side, Side, &mut Matches) -> Result<()>,
) -> Result<usize> {
    let mut visit_visible = |side: Side, other_side: Side, matches: &mut Matches| {
        if let Some(hidden) = other_side.get_hidden_rows() {
            matches.retain(|&(_, other_row)| hidden.get_raw(other_row) == 0);
        }
        if matches.is_empty() { Ok(()) } else { visit(side, other_side, matches) }
    };
    let (mut join, mut tie_count) = (Join::default(), 0);
    let groups = visit_ties(target, other, is_relevant, |side, other_side, ties| {
        let readers = [side, other_side].map(|side| IdentityReader::new(side.section, key));
        let mut matches = Matches::new();
        for rows in ties {
            tie_count += rows[0].len();
            if !(key.is_empty() && search_event_ids([side, other_side], rows, &mut matches)?) {
                join.match_rows(&readers, rows, &mut matches)?;
            }
        }
        visit_visible(side, other_side, &mut matches)
    })?;
    for group in groups {
        tie_count += join.match_group([target, other], key, &group, &mut visit_visible)?;
    }
    Ok(tie_count)
}

/// If one side has far fewer `rows`, and each has an `event_id`, appends their matches by binary search and returns `true`.
fn search_event_ids(sides: [Side; 2], rows: &[Range<usize>; 2], matches: &mut Matches) -> Result<bool> {
    let (small, large) = if rows[0].len() <= rows[1].len() { (0, 1) } else { (1, 0) };
    // Generated ids come first.
    if rows[small].len() * MIN_SEARCH_RATIO > rows[large].len()
        || sides[small].section.read_event_id(rows[small].start)?.to_generated().is_some()
    {
        return Ok(false);
    }
    for row in rows[small].clone() {
        let (event_id, mut candidates) = (sides[small].section.read_event_id(row)?, rows[large].clone());
        while !candidates.is_empty() {
            let middle = candidates.start.midpoint(candidates.end);
            match event_id.cmp(&sides[large].section.read_event_id(middle)?) {
                Ordering::Less => candidates.end = middle,
                Ordering::Greater => candidates.start = middle + 1,
                Ordering::Equal => {
                    matches.push(if small == 0 { (row, middle) } else { (middle, row) });
                    break;
                }
            }
        }
    }
    Ok(true)
}

/// A 96-bit hash of a row's identity, and the row's index among those of its side.
#[derive(Clone, Copy)]
struct HashedRow {
    high_bits: u64,
    low_bits: u32,
    index: u32,
}

/// The reusable buffers of a sort-merge join.
#[derive(Default)]
struct Join {
    sides: [Vec<HashedRow>; 2],
    scratch: Vec<HashedRow>,
}

impl Join {
    fn match_rows(
        &mut self,
        readers: &[IdentityReader; 2],
        rows: &[Range<usize>; 2],
        matches: &mut Matches,
    ) -> Result<()> {
        let (start, other_start) = (rows[0].start, rows[1].start);
        if rows[0].len() == 1 {
            let identity = readers[0].read(start)?;
            for other_row in rows[1].clone() {
                matches.extend((readers[1].read(other_row)? == identity).then_some((start, other_row)));
            }
            return Ok(());
        }
        for (index, side) in self.sides.iter_mut().enumerate() {
            side.clear();
            append_hashes(&readers[index], rows[index].clone(), side)?;
            sort_by_spread_key(side, &mut self.scratch, |row| row.high_bits);
        }
        self.visit_pairs(|index, other_index| matches.push((start + index, other_start + other_index)));
        Ok(())
    }

    /// Joins ties that span several blocks, reading each identity once. Returns the number of ties in the first view.
    fn match_group(
        &mut self,
        [view, other_view]: [&RunView; 2],
        key: &DeclaredKey,
        [spans, other_spans]: &TieGroup,
        visit: &mut impl FnMut(Side, Side, &mut Matches) -> Result<()>,
    ) -> Result<usize> {
        let (spans, mut offsets) = (Vec::from_iter(spans), Vec::new());
        self.sides[0] = Vec::with_capacity(spans.iter().map(|span| span.get_rows().len()).sum());
        for span in &spans {
            offsets.push(self.sides[0].len());
            span.read(view, |side| {
                append_hashes(&IdentityReader::new(side.section, key), span.get_rows(), &mut self.sides[0])
            })?;
        }
        self.sides[0].sort_unstable_by_key(|row| row.high_bits);
        for other_span in other_spans {
            other_span.read(other_view, |other_side| {
                let (other_rows, mut matches) = (other_span.get_rows(), vec![Matches::new(); spans.len()]);
                self.sides[1].clear();
                append_hashes(&IdentityReader::new(other_side.section, key), other_rows.clone(), &mut self.sides[1])?;
                sort_by_spread_key(&mut self.sides[1], &mut self.scratch, |row| row.high_bits);
                self.visit_pairs(|index, other_index| {
                    let span_index = offsets.partition_point(|&offset| offset <= index) - 1;
                    let row = spans[span_index].get_rows().start + index - offsets[span_index];
                    matches[span_index].push((row, other_rows.start + other_index));
                });
                let mut pairs = spans.iter().zip(&mut matches).filter(|(_, matches)| !matches.is_empty());
                pairs.try_for_each(|(span, matches)| span.read(view, |side| visit(side, other_side, matches)))
            })?;
        }
        Ok(self.sides[0].len())
    }

    /// Calls `visit` with the indexes of the rows that have equal hashes. Both sides must be sorted.
    fn visit_pairs(&self, mut visit: impl FnMut(usize, usize)) {
        /// Skipping this many rows at a time keeps a pass with few rows on the second side short.
        const STRIDE: usize = 64;
        let mut rows = &self.sides[0][..];
        for other_row in &self.sides[1] {
            let precedes = |row: &&HashedRow| row.high_bits < other_row.high_bits;
            while rows.get(STRIDE).as_ref().is_some_and(precedes) {
                rows = &rows[STRIDE..];
            }
            rows = &rows[rows.iter().take_while(precedes).count()..];
            let candidates = rows.iter().take_while(|row| row.high_bits == other_row.high_bits);
            for row in candidates.filter(|row| row.low_bits == other_row.low_bits) {
                visit(row.index as usize, other_row.index as usize);
            }
        }
    }
}

fn append_hashes(reader: &IdentityReader, rows: Range<usize>, output: &mut Vec<HashedRow>) -> Result<()> {
    for row in rows {
        let (seed, words) = match reader.read(row)? {
            RowIdentity::Key(words) => (0, words),
            RowIdentity::Explicit(words) => (1, words),
            RowIdentity::Generated(id) => (2, [id.source.0, id.number]),
        };
        let hash = xxh3_128_with_seed(words.map(u64::to_le_bytes).as_flattened(), seed);
        output.push(HashedRow { high_bits: (hash >> 64) as u64, low_bits: hash as u32, index: output.len() as u32 });
    }
    Ok(())
}
