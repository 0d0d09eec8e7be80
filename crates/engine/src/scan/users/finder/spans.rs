//! The rows that some probes have in one source, and the passes that narrow them to the rows sought.

use std::hint::select_unpredictable;
use std::ops::Range;

use fearless_simd::prelude::*;
use fearless_simd::{Level, dispatch, i64x8, u8x64, u32x16};
use userseq_model::Timestamp;
use userseq_storage::{PackedColumn, ROWS_PER_TIME_SAMPLE, TimeSamples};

use crate::scan::Source;
use crate::scan::conditions::filter::{FIRST_PROBE_ROWS, RowTest};
use crate::scan::simd::{WideUnpacker, prefetch_address, prefetch_row};

/// A power of two, so that a mask replaces the check of an index.
pub(super) const CAPACITY: usize = 512;
/// How many elements ahead a pass loads what it will read.
const PREFETCH_DISTANCE: usize = 32;
/// The samples, and then the rows, that the last step of a search compares at once.
const COMPARED_COUNT: usize = 16;

/// Some rows of the entry of one probe.
#[derive(Clone, Copy, Default)]
pub(super) struct Span {
    pub user_index: u32,
    pub entry: u32,
    pub start: u32,
    pub end: u32,
    /// That of the row on the side that a search is for.
    pub time: Timestamp,
}

impl Span {
    #[inline(always)]
    pub fn rows(&self) -> Range<usize> {
        self.start as usize..self.end as usize
    }
}

/// A search for the first row that is not before `target`. That is one of the rows from `start` to `end`, inclusive.
#[derive(Clone, Copy, Default)]
struct Seek {
    span_index: u32,
    start: u32,
    end: u32,
    /// A time, and later the least raw value that is not before it.
    target: i64,
    /// The first sample that is not below the target is one of those from `first_sample` on, and at most
    /// `sample_count` later.
    first_sample: u32,
    sample_count: u32,
}

#[derive(Clone)]
pub(super) struct SpanList {
    pub spans: [Span; CAPACITY],
    seeks: [Seek; CAPACITY],
}

impl SpanList {
    pub fn new() -> Self {
        Self { spans: [Span::default(); _], seeks: [Seek::default(); _] }
    }

    /// If `IS_START`, drops the rows of the first `len` spans that are before `get_bound`, and otherwise those after it.
    /// Each span must have the time of its row on that side, and its entry a row that is not dropped.
    #[inline(always)]
    pub fn narrow_spans<S: Simd, const IS_START: bool>(
        &mut self,
        simd: S,
        len: usize,
        (timestamps, samples): (PackedColumn, Option<TimeSamples>),
        get_bound: impl Fn(usize) -> Timestamp,
    ) {
        let (Self { spans, seeks }, mut seek_count) = (self, 0);
        for (span, span_index) in spans[..len].iter().zip(0..) {
            let (bound, Span { start, end, time, .. }) = (get_bound(span.user_index as usize), *span);
            seeks[seek_count % CAPACITY] =
                Seek { span_index, start, end: end - 1, target: bound + i64::from(!IS_START), ..Seek::default() };
            seek_count += usize::from(if IS_START { time < bound } else { time > bound });
        }
        let seeks = &mut seeks[..seek_count];
        let (mut unpacker, converter) = (WideUnpacker::new(simd, &timestamps, 0), RawConverter::new(&timestamps));
        seeks.iter_mut().for_each(|seek| seek.target = converter.convert_time(seek.target));
        if let Some(samples) = samples {
            bisect_samples(seeks, samples);
        }
        // The loads that unpack rows reach into the following ones.
        let last_read_offset = COMPARED_COUNT as u32 - 1 + if timestamps.width() == u32::BITS { 0 } else { 3 };
        // The loop has two stages, the first of which loads what the second reads.
        for index in 0..if seeks.is_empty() { 0 } else { seeks.len() + PREFETCH_DISTANCE } {
            if let Some(seek) = seeks.get_mut(index) {
                if let Some(samples) = samples {
                    compare_samples(simd, seek, samples);
                }
                prefetch_row(&timestamps, seek.start as usize / 8 * 8);
                prefetch_row(
                    &timestamps,
                    seek.end.saturating_sub(1).max(seek.start / 8 * 8 + last_read_offset) as usize,
                );
            }
            if let Some(seek) = seeks.get(index.wrapping_sub(PREFETCH_DISTANCE)) {
                let (row, span) = (
                    search_rows(simd, *seek, &timestamps, &mut unpacker),
                    &mut spans[seek.span_index as usize % CAPACITY],
                );
                *(if IS_START { &mut span.start } else { &mut span.end }) = row as u32;
                span.time = timestamps.get(row.wrapping_sub(usize::from(!IS_START)));
            }
        }
    }

    /// Drops the rows before the first match of each of `len` spans if `IS_START`, and otherwise those after the last.
    /// Removes the spans that have none, and returns the number of the others.
    pub fn skip_mismatches<const IS_START: bool>(&mut self, len: usize, source: &Source) -> usize {
        dispatch!(Level::new(), simd => match &source.test {
            RowTest::ByteCodes(test) => {
                // A copy lets the compiler keep the tables in registers.
                let test = test.clone();
                self.find_outer_matches::<IS_START>(len, source.timestamps, #[inline(always)] |row| prefetch_row(&test.codes, row), #[inline(always)] |rows| {
                    if IS_START { test.find_match(simd, rows) } else { test.find_matches_end(simd, rows) }
                })
            }
            test => self.find_outer_matches::<IS_START>(len, source.timestamps, |row| test.prefetch_row(row), #[inline(always)] |rows| {
                if IS_START { test.find_match(simd, rows) } else { test.find_matches_end(rows) }
            }),
        })
    }

    /// `find_bound` returns the new start or end of some rows, and `prefetch` prepares that for rows from a given one.
    #[inline(always)]
    fn find_outer_matches<const IS_START: bool>(
        &mut self,
        len: usize,
        timestamps: PackedColumn,
        prefetch: impl Fn(usize),
        find_bound: impl Fn(Range<usize>) -> usize,
    ) -> usize {
        let (spans, mut is_moved, mut kept_count) = (&mut self.spans, [false; CAPACITY], 0);
        for span in &spans[..len] {
            prefetch(if IS_START { span.start } else { span.end.saturating_sub(FIRST_PROBE_ROWS as u32) } as usize);
        }
        for index in 0..len {
            let mut span = spans[index % CAPACITY];
            let bound = find_bound(span.rows()) as u32;
            let has_moved = std::mem::replace(if IS_START { &mut span.start } else { &mut span.end }, bound) != bound;
            prefetch_row(&timestamps, select_unpredictable(has_moved, bound as usize, 0));
            (spans[kept_count % CAPACITY], is_moved[kept_count % CAPACITY]) = (span, has_moved);
            kept_count += usize::from(span.start < span.end);
        }
        for (span, is_moved) in spans[..kept_count].iter_mut().zip(is_moved) {
            // The first row causes no cache miss.
            let time = timestamps.get(select_unpredictable(is_moved, get_outer_row::<IS_START>(span), 0));
            span.time = select_unpredictable(is_moved, time, span.time);
        }
        kept_count
    }
}

#[inline(always)]
pub(super) fn get_outer_row<const IS_START: bool>(span: &Span) -> usize {
    (if IS_START { span.start } else { span.end.wrapping_sub(1) }) as usize
}

/// Finds the least raw value of a column that is not below a time, which must not be below the column's base.
struct RawConverter {
    base: i64,
    scale: u64,
    /// Whether the quotient of an offset is rounded to a whole number only if it is one.
    fits_floats: bool,
}

impl RawConverter {
    #[inline(always)]
    fn new(column: &PackedColumn) -> Self {
        let fits_floats = column.width() + column.scale().ilog2() < f64::MANTISSA_DIGITS - 1;
        Self { base: column.base(), scale: column.scale(), fits_floats }
    }

    #[inline(always)]
    fn convert_time(&self, time: Timestamp) -> i64 {
        match self.scale {
            1 => time - self.base,
            // SAFETY: the quotient is finite, and no larger than its dividend, which is at most a value of the column.
            _ if self.fits_floats => unsafe {
                ((time - self.base) as f64 / self.scale as i64 as f64).ceil().to_int_unchecked()
            },
            _ => ((time - self.base) as u64).div_ceil(self.scale) as i64,
        }
    }
}

/// Leaves each of `seeks` at most [`COMPARED_COUNT`] samples, and starts loading those. All seeks take one step before any
/// takes the next, so their cache misses overlap, and no branch depends on the size of an entry.
#[inline(always)]
fn bisect_samples(seeks: &mut [Seek], TimeSamples { keys, shift }: TimeSamples) {
    let prefetch_step = |seek: &Seek| {
        let (is_open, first_key) =
            (seek.sample_count as usize > COMPARED_COUNT, keys.as_ptr().wrapping_add(seek.first_sample as usize));
        for offset in [0, COMPARED_COUNT - 1] {
            let offset = select_unpredictable(is_open, seek.sample_count as usize / 2, offset);
            prefetch_address(first_key.wrapping_add(offset).cast());
        }
        usize::from(is_open)
    };
    let (mut open_indexes, mut open_count) = ([0u16; CAPACITY], 0);
    for (seek, index) in seeks.iter_mut().zip(0..) {
        let [first, end] = [seek.start, seek.end].map(|row| (row as usize).div_ceil(ROWS_PER_TIME_SAMPLE) as u32);
        (seek.first_sample, seek.sample_count, open_indexes[open_count % CAPACITY]) = (first, end - first, index);
        open_count += prefetch_step(seek);
    }
    while open_count > 0 {
        for position in 0..std::mem::take(&mut open_count) {
            let index = open_indexes[position % CAPACITY];
            let seek = &mut seeks[usize::from(index)];
            let half = seek.sample_count / 2;
            let is_below = keys[(seek.first_sample + half) as usize] < (seek.target >> shift) as u32;
            seek.first_sample += select_unpredictable(is_below, half, 0);
            (seek.sample_count, open_indexes[open_count % CAPACITY]) = (seek.sample_count - half, index);
            open_count += prefetch_step(seek);
        }
    }
}

/// Moves the bounds of `seek`, whose samples are [bisected](bisect_samples), to the samples around its target.
#[inline(always)]
fn compare_samples<S: Simd>(simd: S, seek: &mut Seek, TimeSamples { keys, shift }: TimeSamples) {
    let (target_key, first) = ((seek.target >> shift) as u32, seek.first_sample as usize);
    let end = (seek.end as usize).div_ceil(ROWS_PER_TIME_SAMPLE);
    let is_below = u32x16::from_slice(simd, &keys[first..first + COMPARED_COUNT]).simd_lt(target_key).to_bitmask();
    let next = first + (is_below & ((1 << seek.sample_count) - 1)).count_ones() as usize;
    seek.start = seek.start.max(((next * ROWS_PER_TIME_SAMPLE) as u32 + 1).saturating_sub(ROWS_PER_TIME_SAMPLE as u32));
    // The sample of an equal key may still be before the target.
    if shift == 0 || next == end || keys[next] != target_key {
        seek.end = seek.end.min((next * ROWS_PER_TIME_SAMPLE) as u32);
    }
}

/// Returns the result of `seek`, whose target is a raw value.
#[inline(always)]
fn search_rows<S: Simd>(simd: S, seek: Seek, timestamps: &PackedColumn, unpacker: &mut WideUnpacker<S>) -> usize {
    let (mut start, mut end) = (seek.start as usize, seek.end as usize);
    // Every eighth row starts a byte.
    while end > start / 8 * 8 + COMPARED_COUNT {
        let middle = start.midpoint(end);
        let is_below = (timestamps.get_raw(middle) as i64) < seek.target;
        (start, end) = (select_unpredictable(is_below, middle + 1, start), select_unpredictable(is_below, end, middle));
    }
    let count_rows =
        |is_below: u64| start + (is_below >> (start % 8) & ((1 << (end - start)) - 1)).count_ones() as usize;
    // A month of milliseconds has this width. It needs no unpacking, and the rows after a sample are one cache line.
    if timestamps.width() == u32::BITS && cfg!(target_endian = "little") {
        let raw_values = u8x64::from_slice(simd, &timestamps.bytes()[start / 8 * 32..][..64]).bitcast::<u32x16<S>>();
        return count_rows(raw_values.simd_lt(seek.target as u32).to_bitmask());
    }
    unpacker.move_to(start / 8 * 8);
    let low_bits = unpacker.read_next_raw().bitcast::<i64x8<S>>().simd_lt(seek.target).to_bitmask();
    let high_bits = unpacker.read_next_raw().bitcast::<i64x8<S>>().simd_lt(seek.target).to_bitmask();
    count_rows(high_bits << 8 | low_bits)
}
