//! Cuts a user's time into *segments* at the edges of the conversions' windows, a bounded *slab* of them at a time.
//!
//! All touches of a segment serve the same conversions. Segments depend only on the conversions, not on how runs
//! divide the events, so floating-point work done per segment gives the same bits on every replica.

use std::hint::select_unpredictable;
use std::ops::Range;

use userseq_model::Timestamp;

use super::super::grow_to;
use super::tier::Conversion;
use crate::control::get_heap_bytes;

/// The windows of conversions for one class of touches. Neither their starts nor their ends decrease.
pub(super) struct Windows<'a> {
    pub conversions: &'a [Conversion],
    pub lookback: i64,
    /// Whether a window includes the time of its conversion.
    pub includes_end: bool,
    /// Windows are cut to these times.
    pub times: Range<Timestamp>,
}

impl<'a> Windows<'a> {
    /// Returns windows that hold only the time of each conversion.
    pub fn at_conversions(conversions: &'a [Conversion], times: &Range<Timestamp>) -> Self {
        Self { conversions, lookback: 0, includes_end: true, times: times.clone() }
    }

    #[inline(always)]
    fn get_end(&self, conversion: &Conversion) -> Timestamp {
        (conversion.time() + i64::from(self.includes_end)).min(self.times.end)
    }

    #[inline(always)]
    fn get_start(&self, conversion: &Conversion) -> Timestamp {
        conversion.get_window(self.lookback).start.max(self.times.start).min(self.get_end(conversion))
    }
}

/// The position between two slabs.
#[derive(Clone, Default)]
pub(super) struct SlabStart {
    /// The conversions whose windows are open.
    pub served: Range<usize>,
    /// The time of the previous edge.
    time: Timestamp,
}

/// Consecutive segments. Segment `i` ends at edge `i`.
#[derive(Clone, Default)]
pub(super) struct Slab {
    pub len: usize,
    pub edge_times: Vec<Timestamp>,
    /// Per segment, and for the one after the last: the conversions that it serves.
    served: Vec<(u32, u32)>,
    /// The times of the segments that serve a conversion.
    pub covered_times: Vec<Range<Timestamp>>,
}

impl Slab {
    /// Becomes the slab of up to `max_len` segments at `start`, which must precede the end of a window. Returns the start of the next one.
    #[inline]
    pub fn cut(&mut self, windows: &Windows, start: &SlabStart, max_len: usize) -> SlabStart {
        let (conversions, Range { start: mut closed, end: mut opened }) = (windows.conversions, start.served.clone());
        let (mut covered_start, mut time) = (start.time, start.time);
        self.len = (2 * conversions.len() - closed - opened).min(max_len);
        let (edge_times, served) = (grow_to(&mut self.edge_times, self.len), grow_to(&mut self.served, self.len + 1));
        self.covered_times.clear();
        for index in 0..self.len {
            let start_time = conversions.get(opened).map_or(Timestamp::MAX, |next| windows.get_start(next));
            if opened == closed && start_time != time {
                self.covered_times.extend(Some(covered_start..time).filter(|times| !times.is_empty()));
                covered_start = start_time;
            }
            let end_time = windows.get_end(&conversions[closed]);
            time = start_time.min(end_time);
            (edge_times[index], served[index]) = (time, (closed as u32, opened as u32));
            opened += usize::from(start_time <= end_time);
            closed += usize::from(start_time > end_time);
        }
        served[self.len] = (closed as u32, opened as u32);
        self.covered_times.extend(Some(covered_start..time).filter(|times| !times.is_empty()));
        SlabStart { served: closed..opened, time }
    }

    /// Returns the conversions that `segment` serves.
    #[inline]
    pub fn get_served(&self, segment: usize) -> Range<usize> {
        self.served[segment].0 as usize..self.served[segment].1 as usize
    }

    /// Returns the conversion of the edge `index`, and whether its window ends there rather than starts.
    #[inline]
    pub fn get_edge(&self, index: usize) -> (usize, bool) {
        let (served, is_end) = (self.get_served(index), self.served[index + 1].0 > self.served[index].0);
        (select_unpredictable(is_end, served.start, served.end), is_end)
    }

    pub fn memory_bytes(&self) -> usize {
        get_heap_bytes(&self.edge_times) + get_heap_bytes(&self.served) + get_heap_bytes(&self.covered_times)
    }
}
