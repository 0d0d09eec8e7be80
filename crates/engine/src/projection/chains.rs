//! Follows the chains of a funnel. If its projections have a key, it holds that from the first step to at least the second.
//!
//! The latest start of a key is the best one for each event of the second step, and the earliest event is the best for
//! each later step. So a chain is a row of the second step, and the chains that reach a step are a bitmap over those.

use std::borrow::Cow;
use std::collections::hash_map::Entry;
use std::hint::select_unpredictable;
use std::sync::Arc;

use fearless_simd::prelude::*;
use fearless_simd::{Level, dispatch, u8x64};
use foldhash::HashMap;
use userseq_model::Timestamp;
use userseq_storage::StorageError;

use super::cell::{BoundPart, CellParts};
use super::exact_times::{ExactRow, read_buckets};
use super::links::{Link, PartLinks};
use super::part::{Part, WORD_BITS, gallop};
use crate::scan::NEVER;
use crate::scan::simd::{prefetch_address, vectorize};

const NO_START: Timestamp = -NEVER;
const PREFETCH_BYTES: usize = 2048;

/// The parts of one step in a cell.
pub(super) struct StepParts<'a> {
    pub cell_parts: CellParts<'a>,
    /// For each part: the rows that match the step.
    pub masks: Vec<Vec<u64>>,
}

/// The chains of one part of the second step.
#[derive(Default)]
pub(super) struct PartChains {
    links: PartLinks,
    /// Per chain: the time of its start, less up to [`Chains::start_error`].
    start_times: Vec<Timestamp>,
    /// Per chain: the time of its last event. It is empty at the second step.
    end_times: Vec<Timestamp>,
    /// The chains that have reached the current step.
    pub mask: Vec<u64>,
}

pub(super) struct Chains<'a> {
    steps: &'a [StepParts<'a>],
    window: i64,
    /// The width of the widest bounded bucket of the starts.
    start_error: i64,
    pub parts: Vec<PartChains>,
    starts: Starts<'a>,
}

/// The starts of the current pass.
struct Starts<'a> {
    step: &'a StepParts<'a>,
    masks: Vec<RankedMask>,
    /// The buckets that were read from the runs, by part, user and bucket.
    exact_rows: HashMap<(usize, u32, u16), Vec<ExactRow>>,
}

/// A bitmap that finds the nearest set bit in one direction in constant time.
#[derive(Clone, Default)]
struct RankedMask {
    words: Vec<u64>,
    /// Per word: the index after the last set bit of the earlier words, or that of the first of the later ones.
    neighbors: Vec<u32>,
}

impl RankedMask {
    fn assign_backward(&mut self, words: &[u64]) {
        self.words.clear();
        self.words.extend_from_slice(words);
        self.neighbors.resize(words.len(), 0);
        let (pairs, mut end) = (self.neighbors.iter_mut().zip(words).zip(1..), 0);
        vectorize(
            #[inline(always)]
            move || {
                for ((neighbor, word), number) in pairs {
                    *neighbor = end;
                    end = select_unpredictable(*word == 0, end, number * u64::BITS - word.leading_zeros());
                }
            },
        );
    }

    fn new_forward(words: &[u64]) -> Self {
        let (mut neighbors, mut start) = (vec![0; words.len()], u32::MAX);
        for (index, (neighbor, word)) in neighbors.iter_mut().zip(words).enumerate().rev() {
            *neighbor = start;
            start = select_unpredictable(*word == 0, start, index as u32 * u64::BITS + word.trailing_zeros());
        }
        Self { words: words.to_vec(), neighbors }
    }

    fn as_slices(&self) -> MaskSlices<'_> {
        MaskSlices { words: &self.words, neighbors: &self.neighbors[..self.words.len()] }
    }
}

/// A borrowed [`RankedMask`].
#[derive(Clone, Copy)]
struct MaskSlices<'a> {
    words: &'a [u64],
    neighbors: &'a [u32],
}

impl MaskSlices<'_> {
    /// Returns the index after the last set bit before `end`, or 0.
    #[inline(always)]
    fn find_end_before(self, end: u32) -> u32 {
        let (index, bit) = (end as usize / WORD_BITS, end % u64::BITS);
        let word = self.words[index] & ((1 << bit) - 1);
        select_unpredictable(word == 0, self.neighbors[index], end - bit + u64::BITS - word.leading_zeros())
    }

    /// Returns the first set bit from `start` on, or `u32::MAX`.
    #[inline(always)]
    fn find_first_from(self, start: u32) -> u32 {
        let index = start as usize / WORD_BITS;
        let word = self.words[index] >> (start % u64::BITS);
        select_unpredictable(word == 0, self.neighbors[index], start + word.trailing_zeros())
    }
}

impl Starts<'_> {
    /// Returns the time of the latest start of the chain `row`, which has `links` to each part.
    #[cold]
    fn find_exact_time(&mut self, links: &[Arc<Vec<Link>>], row: u32) -> Result<Timestamp, StorageError> {
        let mut latest_time = NO_START;
        for (part_index, (bound, links)) in self.step.cell_parts.parts.iter().zip(links).enumerate() {
            let Ok(link) = links.binary_search_by_key(&row, |link| link.row).map(|index| links[index]) else {
                continue;
            };
            let end = self.masks[part_index].as_slices().find_end_before(link.end);
            if end > link.start {
                latest_time =
                    latest_time.max(self.read_time((part_index, bound), link.start as usize, end as usize - 1)?);
            }
        }
        Ok(latest_time)
    }

    /// Returns the time of `row`, whose segment begins at `first_row`.
    fn read_time(
        &mut self,
        (part_index, bound): (usize, &BoundPart),
        first_row: usize,
        row: usize,
    ) -> Result<Timestamp, StorageError> {
        let part = &*bound.part;
        let (user, key, bucket) = (part.get_user(row), part.get_key(row), part.buckets[row]);
        let exact_rows = match self.exact_rows.entry((part_index, user, bucket)) {
            Entry::Occupied(entry) => entry.into_mut(),
            entry => {
                entry.insert_entry(read_buckets(self.step.cell_parts.source, bound, vec![(user, bucket)])?).into_mut()
            }
        };
        let rank = row - gallop(first_row..row, |row| part.buckets[row] < bucket);
        Ok(exact_rows[exact_rows.partition_point(|exact| exact.key < key) + rank].time)
    }
}

impl<'a> Chains<'a> {
    /// `steps` are at least two, and `links` those of the parts of the second.
    pub fn new(steps: &'a [StepParts<'a>], links: Vec<PartLinks>, window: i64) -> Self {
        let parts = links.into_iter().map(|links| PartChains { links, ..PartChains::default() }).collect();
        let start_parts = &steps[0].cell_parts.parts;
        let start_error = start_parts.iter().map(|bound| bound.part.scale.get_width()).max().unwrap_or(0);
        let starts = Starts {
            step: &steps[0],
            masks: vec![RankedMask::default(); start_parts.len()],
            exact_rows: HashMap::default(),
        };
        Self { steps, window, start_error, parts, starts }
    }

    /// Sets the starts in the part `part_index` for the next [`Self::find_second_step`].
    pub fn set_starts(&mut self, part_index: usize, mask: &[u64]) {
        self.starts.masks[part_index].assign_backward(mask);
    }

    /// Sets the chains to the events of the second step that have a start in their window.
    pub fn find_second_step(&mut self) -> Result<(), StorageError> {
        let (Self { steps, window, start_error, parts, starts }, mut undecided_rows) = (self, Vec::new());
        for ((chains, bound), matches) in parts.iter_mut().zip(&steps[1].cell_parts.parts).zip(&steps[1].masks) {
            let (PartChains { links, start_times, end_times, mask }, times) = (chains, &bound.part.exact_times);
            end_times.clear();
            start_times.clear();
            start_times.resize(times.len(), NO_START);
            for ((links, start_mask), start_part) in links[0].iter().zip(&starts.masks).zip(&steps[0].cell_parts.parts)
            {
                raise_start_times(links, start_mask, &start_part.part, start_times, &mut undecided_rows);
            }
            for row in undecided_rows.drain(..) {
                start_times[row as usize] = starts.find_exact_time(&links[0], row)?;
            }
            mask.clone_from(matches);
            let (window, start_error) = (*window, *start_error);
            vectorize(
                #[inline(always)]
                || {
                    let words = mask.iter_mut().zip(times.chunks(WORD_BITS).zip(start_times.chunks(WORD_BITS)));
                    for ((word, (times, start_times)), first_row) in words.zip((0..).step_by(WORD_BITS)) {
                        let (mut is_certain, mut is_possible) = (0, 0);
                        for (offset, (time, start_time)) in times.iter().zip(start_times).enumerate() {
                            is_certain |= u64::from(time - window <= *start_time) << offset;
                            is_possible |= u64::from(time - window < start_time + start_error) << offset;
                        }
                        let mut is_undecided = *word & is_possible & !is_certain;
                        *word &= is_certain;
                        while is_undecided != 0 {
                            undecided_rows.push(first_row + is_undecided.trailing_zeros());
                            is_undecided &= is_undecided - 1;
                        }
                    }
                },
            );
            for row in undecided_rows.drain(..).map(|row| row as usize) {
                let is_in_window = times[row] - window <= starts.find_exact_time(&links[0], row as u32)?;
                mask[row / WORD_BITS] |= u64::from(is_in_window) << (row % WORD_BITS);
            }
        }
        Ok(())
    }

    /// Moves each chain from the step before `step_index` to the next event of that step, if its window has one.
    pub fn find_later_step(&mut self, step_index: usize) -> Result<(), StorageError> {
        let Self { steps, window, start_error, parts, starts } = self;
        let (step, is_last, window, start_error) =
            (&steps[step_index], step_index + 1 == steps.len(), *window, *start_error);
        let (step_masks, mut undecided_events) =
            (Vec::from_iter(step.masks.iter().map(|mask| RankedMask::new_forward(mask))), Vec::new());
        for PartChains { links, start_times, end_times, mask } in parts {
            let mut next = NextEvents {
                flags: vec![0; mask.len() * WORD_BITS],
                times: vec![NEVER; if is_last { 0 } else { start_times.len() }],
            };
            for ((links, step_mask), bound) in links[step_index].iter().zip(&step_masks).zip(&step.cell_parts.parts) {
                let (times, ends) = (&bound.part.exact_times[..], (&mask[..], &end_times[..]));
                let links = if end_times.is_empty() {
                    Cow::Borrowed(&links[..])
                } else {
                    advance_links(links, times, ends).into()
                };
                let (step_mask, start_times) = (step_mask.as_slices(), &start_times[..]);
                let (flags, next_times, undecided_events) =
                    (&mut next.flags[..], &mut next.times[..], &mut undecided_events);
                vectorize(
                    #[inline(always)]
                    move || {
                        for link @ &Link { row, start, end, .. } in &links[..] {
                            prefetch_later_link(link);
                            let (row, next_row) = (row as usize, step_mask.find_first_from(start));
                            let time =
                                select_unpredictable(next_row < end, times[next_row.min(end - 1) as usize], NEVER);
                            let excess = time - window - start_times[row];
                            add_event(flags, next_times, row, select_unpredictable(excess <= 0, time, NEVER));
                            if (excess.wrapping_sub(1) as u64) < start_error as u64 {
                                std::hint::cold_path();
                                undecided_events.push((row, time));
                            }
                        }
                    },
                );
            }
            for (row, time) in undecided_events.drain(..).filter(|(row, _)| has_bit(mask, *row)) {
                if time - window <= starts.find_exact_time(&links[0], row as u32)? {
                    add_event(&mut next.flags, &mut next.times, row, time);
                }
            }
            dispatch!(Level::new(), simd => {
                for (word, flags) in mask.iter_mut().zip(next.flags.as_chunks().0) {
                    *word &= u8x64::load_array_ref(simd, flags).simd_ne(0).to_bitmask();
                }
            });
            *end_times = next.times;
        }
        Ok(())
    }
}

/// Per chain: whether the next step has an event in its window and, unless that is the last step, the earliest.
struct NextEvents {
    flags: Vec<u8>,
    times: Vec<Timestamp>,
}

/// Records in the columns of [`NextEvents`] an event of the chain `row`, unless `time` is [`NEVER`].
#[inline(always)]
fn add_event(flags: &mut [u8], times: &mut [Timestamp], row: usize, time: Timestamp) {
    flags[row] |= u8::from(time != NEVER);
    if let Some(earliest_time) = times.get_mut(row) {
        *earliest_time = time.min(*earliest_time);
    }
}

#[inline(always)]
fn prefetch_later_link(link: &Link) {
    prefetch_address(std::ptr::from_ref(link).cast::<u8>().wrapping_add(PREFETCH_BYTES));
}

fn has_bit(words: &[u64], index: usize) -> bool {
    words[index / WORD_BITS] >> (index % WORD_BITS) & 1 != 0
}

/// Returns the forward `links` of the chains in `mask`, without the rows whose `times` precede their `end_times`.
fn advance_links(links: &[Link], times: &[Timestamp], (mask, end_times): (&[u64], &[Timestamp])) -> Vec<Link> {
    let advance_link = |link: &Link| {
        let start = gallop(link.start as usize..link.end as usize, |row| times[row] < end_times[link.row as usize]);
        Link { start: start as u32, ..*link }
    };
    links.iter().filter(|link| has_bit(mask, link.row as usize)).map(advance_link).collect()
}

/// Raises each of `start_times` to the bucket of the latest start that its link has in `mask` of `part`. Lists in
/// `undecided_rows` the chains for which that bucket is unbounded.
fn raise_start_times(
    links: &[Link],
    mask: &RankedMask,
    part: &Part,
    start_times: &mut [Timestamp],
    undecided_rows: &mut Vec<u32>,
) {
    let (mask, buckets, scale) = (mask.as_slices(), &part.buckets[..], part.scale);
    vectorize(
        #[inline(always)]
        move || {
            for link in links {
                prefetch_later_link(link);
                let end = mask.find_end_before(link.end);
                let (has_start, start_time) = (end > link.start, &mut start_times[link.row as usize]);
                let is_earlier_row = has_start & (end < link.end);
                let bucket = *select_unpredictable(
                    is_earlier_row,
                    buckets.get(end.wrapping_sub(1) as usize).unwrap_or(&0),
                    &link.last_bucket,
                );
                *start_time = select_unpredictable(has_start, scale.get_start(bucket), NO_START).max(*start_time);
                if bucket.wrapping_add(1) <= 1 {
                    std::hint::cold_path();
                    undecided_rows.extend(has_start.then_some(link.row));
                }
            }
        },
    );
}
