//! Follows most links without reading them, for a step whose only condition is a range of times.
//!
//! The best row of such a step is the nearest one that a link has. Its [`Distance`] is stored for each row of the second
//! step, so a vector loop decides nearly every chain. The other links take the general loop.

use std::hint::select_unpredictable;
use std::ops::Range;

use fearless_simd::prelude::*;
use fearless_simd::{Level, dispatch, i32x16};
use userseq_model::Timestamp;

use super::links::Link;
use super::part::{Part, WORD_BITS, gallop};
use super::ranked_mask::MaskSlices;
use super::time_scale::TimeScale;
use crate::control::get_heap_bytes;
use crate::scan::simd::{prefetch_address, vectorize};

/// A duration in units of about a second, rounded up, or [`NO_DISTANCE`].
pub(super) type Distance = i32;

pub(super) const DISTANCE_UNIT_BITS: u32 = 20;
/// Exceeds every window, and can be added to itself.
pub(super) const NO_DISTANCE: Distance = 1 << 29;
/// About nine years.
pub(super) const MAX_WINDOW: i64 = (NO_DISTANCE as i64 / 2) << DISTANCE_UNIT_BITS;
/// The vector loop costs as much for this many rows as the general one for a link.
const MAX_ROWS_PER_LINK: usize = 6;
/// Searching for the link of a row costs as much as reading this many.
const LINKS_PER_SEARCH: usize = 8;
const BLOCK_LINK_COUNT: usize = 256;
const PREFETCH_BYTES: usize = 2048;
const NO_BUCKET: u16 = 0;

#[inline(always)]
pub(super) fn to_distance(duration: i64) -> Distance {
    ((duration + (1 << DISTANCE_UNIT_BITS) - 1) >> DISTANCE_UNIT_BITS).clamp(0, NO_DISTANCE.into()) as Distance
}

/// The distances that a window may have.
#[derive(Clone, Copy)]
pub(super) struct WindowBounds {
    max_certain: Distance,
    max_possible: Distance,
}

impl WindowBounds {
    /// The distances, or sums of two, exceed the true duration by less than `error` and their rounding.
    pub fn new(window: i64, error: i64) -> Self {
        let max_certain = (window >> DISTANCE_UNIT_BITS) as Distance;
        Self { max_certain, max_possible: to_distance(window + error) + 2 }
    }

    /// Returns a bitmap of the rows of `mask` for which the sum of `distances` is certainly within the window. Adds
    /// to `undecided_rows` those for which it may be. Each of `distances` is padded like a bitmap.
    pub fn match_distances<const COUNT: usize>(
        self,
        distances: [&[Distance]; COUNT],
        mask: &[u64],
        undecided_rows: &mut Vec<u32>,
    ) -> Vec<u64> {
        let (mut words, blocks) = (mask.to_vec(), distances.map(|distances| distances.as_chunks::<WORD_BITS>().0));
        dispatch!(Level::new(), simd => {
            for (index, word) in words.iter_mut().enumerate() {
                let (mut is_certain, mut is_possible) = (0, 0);
                for quarter in 0..WORD_BITS / 16 {
                    let mut sums = i32x16::splat(simd, 0);
                    for blocks in blocks {
                        let distances = &blocks[index].as_chunks::<16>().0[quarter];
                        prefetch_address(distances.as_ptr().cast::<u8>().wrapping_add(PREFETCH_BYTES));
                        sums += i32x16::load_array_ref(simd, distances);
                    }
                    is_certain |= sums.simd_lt(self.max_certain + 1).to_bitmask() << (16 * quarter);
                    is_possible |= sums.simd_lt(self.max_possible + 1).to_bitmask() << (16 * quarter);
                }
                let mut is_undecided = *word & is_possible & !is_certain;
                *word &= is_certain;
                while is_undecided != 0 {
                    undecided_rows.push((index * WORD_BITS) as u32 + is_undecided.trailing_zeros());
                    is_undecided &= is_undecided - 1;
                }
            }
        });
        words
    }
}

/// For each row of a part of the second step, padded like a bitmap: the nearest row of its link to one other part.
pub(super) struct NearestRows {
    /// For a start, the distance from the first time of its bucket.
    pub distances: Vec<Distance>,
    /// Empty unless the rows are starts. The last bucket stands for the first too.
    buckets: Vec<u16>,
    scale: TimeScale,
}

impl NearestRows {
    /// Returns nothing if few rows of `second` have one of the `links` to `other`.
    pub fn new(links: &[Link], second: &Part, other: &Part) -> Option<Self> {
        if links.len() * MAX_ROWS_PER_LINK < second.row_count {
            return None;
        }
        let (len, has_starts) = (second.word_count() * WORD_BITS, other.exact_times.is_empty());
        let (mut distances, mut buckets) = (vec![NO_DISTANCE; len], vec![NO_BUCKET; if has_starts { len } else { 0 }]);
        for link in links {
            let (row, time) = (link.row as usize, second.exact_times[link.row as usize]);
            distances[row] = to_distance(if has_starts {
                let bucket = other.get_bucket(link.end as usize - 1);
                buckets[row] = if bucket == NO_BUCKET { u16::MAX } else { bucket };
                time - other.scale.get_start(bucket)
            } else {
                other.exact_times[link.start as usize] - time
            });
        }
        Some(Self { distances, buckets, scale: other.scale })
    }

    pub fn memory_bytes(&self) -> usize {
        get_heap_bytes(&self.distances) + get_heap_bytes(&self.buckets)
    }

    /// Lowers each of `ages` to the distance of its nearest start, if all of its bucket lies in `times`. Returns the rows
    /// that may have another start in `times`.
    pub fn lower_ages(&self, times: &Range<Timestamp>, ages: &mut [Distance]) -> Vec<u32> {
        let (first_bucket, last_bucket) = (self.scale.get_bucket(times.start), self.scale.get_bucket(times.end - 1));
        let (min_bucket, inner_start) = (first_bucket.max(NO_BUCKET + 1), first_bucket.wrapping_add(1));
        let inner_count = last_bucket.saturating_sub(first_bucket).saturating_sub(1);
        let blocks = self.buckets.as_chunks::<WORD_BITS>().0.iter().zip(self.distances.as_chunks::<WORD_BITS>().0);
        let blocks = blocks.zip(ages.as_chunks_mut::<WORD_BITS>().0).zip((0..).step_by(WORD_BITS));
        vectorize(
            #[inline(always)]
            move || {
                let is_inner = move |bucket: u16| bucket.wrapping_sub(inner_start) < inner_count;
                let is_undecided = move |bucket: u16| (bucket >= min_bucket) & !is_inner(bucket);
                let mut undecided_rows = Vec::new();
                for (((buckets, distances), ages), first_row) in blocks {
                    let get_age =
                        |offset: usize| distances[offset] | (i32::from(!is_inner(buckets[offset])) * NO_DISTANCE);
                    *ages = std::array::from_fn(|offset| get_age(offset).min(ages[offset]));
                    if buckets.iter().fold(false, |has_row, bucket| has_row | is_undecided(*bucket)) {
                        let rows = (first_row..).zip(buckets).filter(|(_, bucket)| is_undecided(**bucket));
                        undecided_rows.extend(rows.map(|(row, _)| row));
                    }
                }
                undecided_rows
            },
        )
    }

    /// Like [`Self::lower_ages`], for the starts in `mask`. Returns those of `links` that have another start there, or an
    /// unbounded bucket.
    pub fn lower_masked_ages(&self, links: &[Link], mask: MaskSlices, ages: &mut [Distance]) -> Vec<Link> {
        let (buckets, distances) = (&self.buckets[..ages.len()], &self.distances[..ages.len()]);
        vectorize(
            #[inline(always)]
            move || {
                let (mut other_links, mut buffer) = (Vec::new(), [Link::default(); BLOCK_LINK_COUNT]);
                for links in links.chunks(BLOCK_LINK_COUNT) {
                    let mut len = 0;
                    for link in links {
                        prefetch_address(std::ptr::from_ref(link).cast::<u8>().wrapping_add(PREFETCH_BYTES));
                        let (row, end) = (link.row as usize, mask.find_end_before(link.end));
                        let is_nearest = (end == link.end) & (buckets[row] != u16::MAX);
                        ages[row] = select_unpredictable(is_nearest, distances[row], NO_DISTANCE).min(ages[row]);
                        buffer[len % BLOCK_LINK_COUNT] = *link;
                        len += usize::from(!is_nearest & (end > link.start));
                    }
                    other_links.extend_from_slice(&buffer[..len]);
                }
                other_links
            },
        )
    }
}

/// Returns those of `links` that have the ascending `rows`, unless reading all is faster.
pub(super) fn select_links(links: &[Link], rows: &[u32]) -> Option<Vec<Link>> {
    let mut index = 0;
    let find_link = |row: &u32| {
        index = gallop(index..links.len(), |index| links[index].row < *row);
        links[index]
    };
    (rows.len() * LINKS_PER_SEARCH <= links.len()).then(|| rows.iter().map(find_link).collect())
}
