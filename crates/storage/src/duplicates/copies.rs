//! Pairs the ties of two lists of runs that have one identity.
//!
//! Ties are sorted by their `event_id`, but by no other identity. A few are searched in an [index](super::tie_index) of many, and
//! others are joined on its hash. Those of a large user are joined once for all runs that they span, in a bounded number of
//! passes. A join for each pair of runs would take quadratic time.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use userseq_model::{DeclaredKey, OwnedId};

use super::tie_index::{TieIndex, prefers_index};
use super::{RunSpan, Side, visit_ties};
use crate::build::sort_by_spread_key;
use crate::identity::IdentityReader;
use crate::mask::Mask;
use crate::{Result, RunView};

/// Fewer ties are joined, even if they are sorted by identity.
const MIN_SEARCHED_ROW_COUNT: usize = 4;

/// A pass of a join keeps the hashes of at least this many spans, at 16 bytes for each row.
const MIN_PASS_SPANS: usize = 2;
/// The most passes of a join, each of which reads all ties of the second side.
const MAX_PASS_COUNT: usize = 8;

/// The (target row, other row) pairs of equal identity.
pub(crate) type Matches = Vec<(usize, usize)>;

/// Returns, for each of `targets`, its rows, hidden or not, whose identity is also that of a visible row of one of `others`.
pub(crate) fn find_copies(targets: &[RunView], others: &[RunView], key: &DeclaredKey) -> Result<Vec<Mask>> {
    probe_runs(targets, others, key).map(|(masks, _)| masks)
}

/// Like [`find_copies`]. The flag is `false` only if no further row of `targets` is a tie of a visible row of `others`.
pub(crate) fn probe_runs(targets: &[RunView], others: &[RunView], key: &DeclaredKey) -> Result<(Vec<Mask>, bool)> {
    let mut masks = vec![Mask::default(); targets.len()];
    let hide_rows = |[index, _]: [usize; 2], side: Side, _: Side, matches: &mut Matches| {
        masks[index].hide_rows(side.block.index(), side.section, matches.iter().map(|&(row, _)| row));
        Ok(())
    };
    let tie_count = visit_copies(targets, others, key, |_, _| true, hide_rows)?;
    let has_other_ties = tie_count > masks.iter().map(Mask::hidden_count).sum();
    Ok((masks, has_other_ties))
}

/// Calls `visit` with the indexes of one of `targets` and one of `others`, a section of each, and those of their rows that have
/// one identity and are visible in the second. It may skip the sections that fail `is_relevant`. Returns the number of ties that
/// it compared in `targets`.
pub(crate) fn visit_copies(
    targets: &[RunView],
    others: &[RunView],
    key: &DeclaredKey,
    is_relevant: impl Fn(Side, Side) -> bool,
    mut visit: impl FnMut([usize; 2], Side, Side, &mut Matches) -> Result<()>,
) -> Result<usize> {
    let mut visit_visible = |indexes: [usize; 2], side: Side, other_side: Side, matches: &mut Matches| {
        if let Some(hidden) = other_side.get_hidden_rows() {
            matches.retain(|&(_, other_row)| hidden.get_raw(other_row) == 0);
        }
        if matches.is_empty() { Ok(()) } else { visit(indexes, side, other_side, matches) }
    };
    let (mut join, mut tie_count) = (Join::default(), 0);
    let (mut groups, mut group_keys) = (BTreeMap::<_, [BTreeSet<RunSpan>; 2]>::new(), BTreeMap::new());
    for (index, target) in targets.iter().enumerate() {
        for (other_index, other) in others.iter().enumerate() {
            let divided_ties = visit_ties(target, other, &is_relevant, |side, other_side, ties| {
                let readers = [side, other_side].map(|side| IdentityReader::new(side.section, key));
                let mut matches = Matches::new();
                for rows in ties {
                    tie_count += rows[0].len();
                    if !search_rows([side, other_side], &readers, rows, key, &mut matches)? {
                        join.match_rows(&readers, rows, &mut matches)?;
                    }
                }
                visit_visible([index, other_index], side, other_side, &mut matches)
            })?;
            for [spans, other_spans] in divided_ties {
                let span = *spans.first().expect("a group has a span on each side");
                if let Entry::Vacant(entry) = group_keys.entry((index, span)) {
                    entry.insert(span.read(target, |side| read_group_key(side, span.first_row))?);
                }
                let group = groups.entry(group_keys[&(index, span)].clone()).or_default();
                group[0].extend(spans.into_iter().map(|span| (index, span)));
                group[1].extend(other_spans.into_iter().map(|span| (other_index, span)));
            }
        }
    }
    for [spans, other_spans] in groups.into_values() {
        let spans = Vec::from_iter(spans);
        for pass_spans in spans.chunks(spans.len().div_ceil(MAX_PASS_COUNT).max(MIN_PASS_SPANS)) {
            join.match_spans([targets, others], key, pass_spans, &other_spans, &mut visit_visible)?;
        }
        tie_count += count_rows(&spans);
    }
    Ok(tie_count)
}

fn count_rows(spans: &[RunSpan]) -> usize {
    spans.iter().map(|(_, span)| span.row_count).sum()
}

/// Returns the user, the event type and the timestamp of `row`, whose block has one user.
fn read_group_key(Side { block, section, .. }: Side, row: usize) -> Result<(OwnedId, String, i64)> {
    let event_type = section.run().event_types()[section.type_code() as usize].clone();
    Ok((block.user_ids()?.get(0).into(), event_type, section.timestamps()?.get(row)))
}

/// If the side with fewer `rows` can be searched in the other without reading all of that, appends the matches and returns `true`.
#[inline]
fn search_rows(
    sides: [Side; 2],
    readers: &[IdentityReader; 2],
    rows: &[Range<usize>; 2],
    key: &DeclaredKey,
    matches: &mut Matches,
) -> Result<bool> {
    let (small, large) = if rows[0].len() <= rows[1].len() { (0, 1) } else { (1, 0) };
    if rows[large].len() < MIN_SEARCHED_ROW_COUNT {
        return Ok(false);
    }
    let mut add_match = |row, found_row| matches.push(if small == 0 { (row, found_row) } else { (found_row, row) });
    // Generated ids come first.
    if !readers.iter().any(IdentityReader::may_have_keys)
        && readers[small].read_event_id(rows[small].start)?.to_generated().is_none()
    {
        search_event_ids([small, large].map(|index| (&readers[index], rows[index].clone())), add_match)?;
    } else if sides[0].view.is_probed_again(sides[1].view) && prefers_index(rows[small].len(), rows[large].len()) {
        let index = TieIndex::load_identities(sides[large], &rows[large], key)?;
        for row in rows[small].clone() {
            let identity = readers[small].read(row)?;
            for candidate in index.iter_candidates(identity) {
                if readers[large].read(candidate)? == identity {
                    add_match(row, candidate);
                }
            }
        }
    } else {
        return Ok(false);
    }
    Ok(true)
}

/// Calls `add_match` with each of `rows`, which have an `event_id`, and each of `candidates` that has the same.
fn search_event_ids(
    [(reader, rows), (other_reader, mut candidates)]: [(&IdentityReader, Range<usize>); 2],
    mut add_match: impl FnMut(usize, usize),
) -> Result<()> {
    // Ids often ascend with their arrival, so that those of two runs do not interleave.
    let last_id = other_reader.read_event_id(candidates.end - 1)?;
    if reader.read_event_id(rows.start)? > last_id
        || reader.read_event_id(rows.end - 1)? < other_reader.read_event_id(candidates.start)?
    {
        return Ok(());
    }
    for row in rows.clone() {
        let event_id = reader.read_event_id(row)?;
        if event_id > last_id {
            break;
        }
        // Steps of the mean distance between two rows bound the search, which then bisects the last step.
        let step = candidates.len().div_ceil(rows.end - row);
        let mut last_row = candidates.start + step - 1;
        while other_reader.read_event_id(last_row)? < event_id {
            (candidates.start, last_row) = (last_row + 1, (last_row + step).min(candidates.end - 1));
        }
        while candidates.start < last_row {
            let middle = candidates.start.midpoint(last_row);
            match other_reader.read_event_id(middle)? < event_id {
                true => candidates.start = middle + 1,
                false => last_row = middle,
            }
        }
        for candidate in candidates.clone() {
            if other_reader.read_event_id(candidate)? != event_id {
                break;
            }
            add_match(row, candidate);
        }
    }
    Ok(())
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

    /// Joins ties that span several blocks, reading each identity once.
    fn match_spans(
        &mut self,
        [views, other_views]: [&[RunView]; 2],
        key: &DeclaredKey,
        spans: &[RunSpan],
        other_spans: &BTreeSet<RunSpan>,
        visit: &mut impl FnMut([usize; 2], Side, Side, &mut Matches) -> Result<()>,
    ) -> Result<()> {
        let mut offsets = Vec::new();
        self.sides[0].clear();
        self.sides[0].reserve_exact(count_rows(spans));
        for &(run_index, span) in spans {
            offsets.push(self.sides[0].len());
            span.read(&views[run_index], |side| {
                append_hashes(&IdentityReader::new(side.section, key), span.get_rows(), &mut self.sides[0])
            })?;
        }
        self.sides[0].sort_unstable_by_key(|row| row.high_bits);
        for &(other_run_index, other_span) in other_spans {
            other_span.read(&other_views[other_run_index], |other_side| {
                let (other_rows, mut matches) = (other_span.get_rows(), vec![Matches::new(); spans.len()]);
                self.sides[1].clear();
                append_hashes(&IdentityReader::new(other_side.section, key), other_rows.clone(), &mut self.sides[1])?;
                sort_by_spread_key(&mut self.sides[1], &mut self.scratch, |row| row.high_bits);
                self.visit_pairs(|index, other_index| {
                    let span_index = offsets.partition_point(|&offset| offset <= index) - 1;
                    let row = spans[span_index].1.first_row + index - offsets[span_index];
                    matches[span_index].push((row, other_rows.start + other_index));
                });
                let mut pairs = spans.iter().zip(&mut matches).filter(|(_, matches)| !matches.is_empty());
                pairs.try_for_each(|(&(run_index, span), matches)| {
                    span.read(&views[run_index], |side| visit([run_index, other_run_index], side, other_side, matches))
                })
            })?;
        }
        Ok(())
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
        let hash = reader.read(row)?.compute_hash();
        output.push(HashedRow { high_bits: (hash >> 64) as u64, low_bits: hash as u32, index: output.len() as u32 });
    }
    Ok(())
}
