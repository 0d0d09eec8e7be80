//! Follows the chains of a funnel. If its projections have a key, it holds that from the first step to at least the second.
//!
//! The latest start of a key is the best one for each event of the second step, and the earliest event is the best for
//! each later step. So a chain is a row of the second step, and the chains that reach a step are a bitmap over those.

use std::collections::hash_map::Entry;
use std::hint::select_unpredictable;
use std::ops::Range;
use std::sync::Arc;

use fearless_simd::prelude::*;
use fearless_simd::{Level, dispatch, u8x64};
use foldhash::HashMap;
use userseq_model::Timestamp;
use userseq_storage::StorageError;

use super::cell::{BoundPart, CellParts};
use super::exact_times::{ExactRow, read_buckets};
use super::links::{Link, Links, PartLinks};
use super::nearest::{DISTANCE_UNIT_BITS, Distance, NO_DISTANCE, WindowBounds, select_links, to_distance};
use super::part::{Part, WORD_BITS, gallop};
use super::ranked_mask::RankedMask;
use crate::scan::NEVER;
use crate::scan::simd::vectorize;

const NO_START: Timestamp = -NEVER;
/// How many links ahead the buckets of their starts are prefetched.
const PREFETCH_DISTANCE: usize = 16;
/// The links whose starts are located before their buckets are read.
const LOCATED_LINK_COUNT: usize = 64;

/// The parts of one step in a cell.
pub(super) struct StepParts<'a> {
    pub cell_parts: CellParts<'a>,
    /// For each part: the rows that match the step.
    pub masks: Vec<Vec<u64>>,
    /// For each part: the times of its matches, if no other condition keeps a chain from using one of its rows.
    pub plain_times: Vec<Option<Range<Timestamp>>>,
}

/// The chains of one part of the second step.
#[derive(Default)]
pub(super) struct PartChains {
    links: PartLinks,
    /// Per chain, padded like a bitmap: the time from its start to its second event, plus less than [`Chains::start_error`].
    ages: Vec<Distance>,
    /// Per chain: the time of its last event. It is empty at the second step.
    end_times: Vec<Timestamp>,
    /// The chains that have reached the current step.
    pub mask: Vec<u64>,
}

pub(super) struct Chains<'a> {
    steps: &'a [StepParts<'a>],
    window: i64,
    /// The width of the widest bounded bucket of the starts, and the rounding of a distance.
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

impl Starts<'_> {
    /// Returns the time of the latest start of the chain `row`, which has `links` to each part.
    #[cold]
    fn find_exact_time(&mut self, links: &[Arc<Links>], row: u32) -> Result<Timestamp, StorageError> {
        let mut latest_time = NO_START;
        for (part_index, (bound, links)) in self.step.cell_parts.parts.iter().zip(links).enumerate() {
            let Ok(link) = links.list.binary_search_by_key(&row, |link| link.row).map(|index| links.list[index]) else {
                continue;
            };
            let end = self.masks[part_index].as_slices().find_end_before(link.end);
            if end > link.start {
                latest_time = latest_time.max(self.read_time((part_index, bound), end as usize - 1)?);
            }
        }
        Ok(latest_time)
    }

    fn read_time(&mut self, (part_index, bound): (usize, &BoundPart), row: usize) -> Result<Timestamp, StorageError> {
        let part = &*bound.part;
        let (user, key, bucket) = (part.get_user(row), part.get_key(row), part.get_bucket(row));
        let exact_rows = match self.exact_rows.entry((part_index, user, bucket)) {
            Entry::Occupied(entry) => entry.into_mut(),
            entry => {
                entry.insert_entry(read_buckets(self.step.cell_parts.source, bound, vec![(user, bucket)])?).into_mut()
            }
        };
        let rank = part.get_bucket_rank(row, bucket);
        Ok(exact_rows[exact_rows.partition_point(|exact| exact.key < key) + rank].time)
    }
}

impl<'a> Chains<'a> {
    /// `steps` are at least two, and `links` those of the parts of the second.
    pub fn new(steps: &'a [StepParts<'a>], links: Vec<PartLinks>, window: i64) -> Self {
        let parts = links.into_iter().map(|links| PartChains { links, ..PartChains::default() }).collect();
        let start_parts = &steps[0].cell_parts.parts;
        let start_error =
            start_parts.iter().map(|bound| bound.part.scale.get_width()).max().unwrap_or(0) + (1 << DISTANCE_UNIT_BITS);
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

    /// Sets the chains to the events of the second step that have a start in their window. `has_all_starts` says that
    /// [`Self::set_starts`] was given all matches of the first step.
    pub fn find_second_step(&mut self, has_all_starts: bool) -> Result<(), StorageError> {
        let (Self { steps, window, start_error, parts, starts }, mut undecided_rows) = (self, Vec::new());
        for ((chains, bound), matches) in parts.iter_mut().zip(&steps[1].cell_parts.parts).zip(&steps[1].masks) {
            let (PartChains { links, ages, end_times, mask }, times) = (chains, &bound.part.exact_times[..]);
            end_times.clear();
            ages.clear();
            ages.resize(matches.len() * WORD_BITS, NO_DISTANCE);
            for (index, (links, start_part)) in links[0].iter().zip(&steps[0].cell_parts.parts).enumerate() {
                let plain_times = steps[0].plain_times[index].as_ref().filter(|_| has_all_starts);
                let other_links = links.nearest_rows.as_ref().map(|nearest| {
                    plain_times
                        .and_then(|times| select_links(&links.list, &nearest.lower_ages(times, ages)))
                        .unwrap_or_else(|| {
                            nearest.lower_masked_ages(&links.list, starts.masks[index].as_slices(), ages)
                        })
                });
                let links = other_links.as_ref().unwrap_or(&links.list);
                lower_ages(links, (&starts.masks[index], &start_part.part), (times, ages), &mut undecided_rows);
            }
            for row in undecided_rows.drain(..) {
                ages[row as usize] = to_distance(times[row as usize] - starts.find_exact_time(&links[0], row)?);
            }
            *mask = WindowBounds::new(*window, *start_error).match_distances([ages], matches, &mut undecided_rows);
            for row in undecided_rows.drain(..).map(|row| row as usize) {
                let is_in_window = times[row] - *window <= starts.find_exact_time(&links[0], row as u32)?;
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
        for (PartChains { links, ages, end_times, mask }, second) in parts.iter_mut().zip(&steps[1].cell_parts.parts) {
            let (second_times, mut certain_words) = (&second.part.exact_times[..], vec![0; mask.len()]);
            let mut next = NextEvents {
                flags: vec![0; mask.len() * WORD_BITS],
                times: vec![NEVER; if is_last { 0 } else { second_times.len() }],
            };
            for (index, (links, bound)) in links[step_index].iter().zip(&step.cell_parts.parts).enumerate() {
                let (times, step_mask) = (&bound.part.exact_times[..], &step_masks[index]);
                let is_plain = is_last && step.plain_times[index].is_some();
                let other_links = match &links.nearest_rows {
                    _ if !end_times.is_empty() => Some(advance_links(&links.list, times, (mask, end_times))),
                    Some(nearest) if is_plain => {
                        let (bounds, mut undecided_rows) = (WindowBounds::new(window, start_error), Vec::new());
                        let words = bounds.match_distances([ages, &nearest.distances], mask, &mut undecided_rows);
                        certain_words.iter_mut().zip(words).for_each(|(word, bits)| *word |= bits);
                        select_links(&links.list, &undecided_rows)
                    }
                    _ => None,
                };
                let links = other_links.as_ref().unwrap_or(&links.list);
                let (step_mask, ages) = (step_mask.as_slices(), &ages[..]);
                let (flags, next_times, undecided_events) =
                    (&mut next.flags[..], &mut next.times[..], &mut undecided_events);
                vectorize(
                    #[inline(always)]
                    move || {
                        for &Link { row, start, end } in links {
                            let (row, next_row) = (row as usize, step_mask.find_first_from(start));
                            let time =
                                select_unpredictable(next_row < end, times[next_row.min(end - 1) as usize], NEVER);
                            let excess =
                                time - window - second_times[row] + (i64::from(ages[row]) << DISTANCE_UNIT_BITS);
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
                for ((word, flags), certain_bits) in mask.iter_mut().zip(next.flags.as_chunks().0).zip(certain_words) {
                    *word &= u8x64::load_array_ref(simd, flags).simd_ne(0).to_bitmask() | certain_bits;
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

/// Lowers each of `ages` to the distance of its element of `times` from the bucket of the latest start that its link has
/// in `mask` of `part`. Lists in `undecided_rows` the chains for which that bucket is unbounded.
fn lower_ages(
    links: &[Link],
    (mask, part): (&RankedMask, &Part),
    (times, ages): (&[Timestamp], &mut [Distance]),
    undecided_rows: &mut Vec<u32>,
) {
    let (mask, buckets, scale) = (mask.as_slices(), &part.buckets, part.scale);
    dispatch!(Level::new(), simd => {
        let mut starts = [(0, (0, 0)); LOCATED_LINK_COUNT];
        for (chunk, first_index) in links.chunks(LOCATED_LINK_COUNT).zip((0..).step_by(LOCATED_LINK_COUNT)) {
            let mut len = 0;
            for (link, index) in chunk.iter().zip(first_index..) {
                buckets.prefetch_row(links.get(index + PREFETCH_DISTANCE).map_or(0, |link| link.end as usize - 1));
                let end = mask.find_end_before(link.end);
                let row = select_unpredictable(end > link.start, end, link.end) as usize - 1;
                starts[len] = (link.row, buckets.locate_row(simd, row));
                len += usize::from(end > link.start);
            }
            for &(row, location) in &starts[..len] {
                let (bucket, age) = (buckets.read_located(location), &mut ages[row as usize]);
                *age = to_distance(times[row as usize] - scale.get_start(bucket)).min(*age);
                if bucket.wrapping_add(1) <= 1 {
                    std::hint::cold_path();
                    undecided_rows.push(row);
                }
            }
        }
    });
}
