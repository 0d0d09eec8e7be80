//! Finds the first or the last touch of each conversion of one user.
//!
//! A search visits every piece of a series, and a bot has pieces in proportion to its events. Searching all of them for
//! each conversion would take quadratic time, so the conversions of a bot are taken in blocks. The edges of their windows
//! cut time into *intervals*, and each piece offers two events to those intervals in which it has any.

use std::ops::Range;

use userseq_model::Timestamp;

use super::tier::{Conversion, ConversionBatch};
use crate::memory::abort_if_cancelled;
use crate::scan::{EventRef, Piece};

const BLOCK_LEN: usize = 4096;
/// Each conversion is searched for by itself if they and their pieces are no more than these, or if they are very few.
const MAX_SEARCHED_COUNTS: (usize, usize) = (1024, 16);
const MIN_BLOCK_LEN: usize = 8;

/// The outermost two events of an interval. A conversion does not serve itself, so it may need the second.
type EventPair<'a> = [Option<EventRef<'a>>; 2];

pub(super) struct OuterTouches<'a> {
    batch: ConversionBatch<'a>,
    is_first: bool,
    has_blocks: bool,
    /// The conversions of the current block, and their touches.
    indexes: Range<usize>,
    touches: Vec<Option<EventRef<'a>>>,
}

impl<'a> OuterTouches<'a> {
    /// Finds first touches if `is_first`, and otherwise last ones.
    #[inline]
    pub fn new(batch: ConversionBatch<'a>, is_first: bool) -> Self {
        let (len, piece_count) =
            (batch.conversions.len(), batch.get_touches(0..batch.tier.lookbacks.len()).pieces.len());
        let has_blocks = len >= MIN_BLOCK_LEN && (len > MAX_SEARCHED_COUNTS.0 || piece_count > MAX_SEARCHED_COUNTS.1);
        Self { batch, is_first, has_blocks, indexes: 0..0, touches: Vec::new() }
    }

    /// Returns whether each conversion takes a search of its own.
    pub fn is_searching(&self) -> bool {
        !self.has_blocks
    }

    /// Returns the touch of the conversion `index`. Indexes should ascend.
    #[inline]
    pub fn find_touch(&mut self, index: usize) -> Option<EventRef<'a>> {
        if !self.has_blocks {
            let (batch, conversion) = (self.batch, &self.batch.conversions[index]);
            return if self.is_first { batch.find_first_touch(conversion) } else { batch.find_last_touch(conversion) };
        }
        if !self.indexes.contains(&index) {
            self.indexes = index..self.batch.conversions.len().min(index + BLOCK_LEN);
            if self.is_first { self.fill_block::<true>() } else { self.fill_block::<false>() }
        }
        self.touches[index - self.indexes.start]
    }

    fn fill_block<const IS_FIRST: bool>(&mut self) {
        let (batch, conversions) = (self.batch, &self.batch.conversions[self.indexes.clone()]);
        self.touches.splice(.., conversions.iter().map(|_| None));
        for (series, lookback) in batch.iter_classes() {
            abort_if_cancelled();
            let (edges, mut pairs) =
                (list_edges::<IS_FIRST>(conversions, lookback), vec![[None; 2]; conversions.len()]);
            series.pieces.iter().for_each(|piece| offer_events::<IS_FIRST>(piece, &edges, &mut pairs));
            let mut outer_pair: EventPair = [None; 2];
            for step in 0..conversions.len() {
                let index = if IS_FIRST { conversions.len() - 1 - step } else { step };
                outer_pair = match pairs[index] {
                    [None, _] => outer_pair,
                    [event, None] => [event, outer_pair[0]],
                    pair => pair,
                };
                let (conversion, touch) = (&conversions[index], &mut self.touches[index]);
                let is_own = outer_pair[0].is_some_and(|event| event.id() == batch.get_event(conversion).id());
                if let Some(event) = outer_pair[usize::from(is_own)]
                    && conversion.get_window(lookback).contains(&event.time)
                    && is_outside::<IS_FIRST>(&event, touch)
                {
                    *touch = Some(event);
                }
            }
        }
    }
}

/// Returns the edges of one interval per conversion. It starts with the conversion's window, or else ends with it.
fn list_edges<const IS_FIRST: bool>(conversions: &[Conversion], lookback: i64) -> Vec<Timestamp> {
    let windows = conversions.iter().map(|conversion| conversion.get_window(lookback));
    match IS_FIRST {
        true => windows.map(|times| times.start).chain([conversions[conversions.len() - 1].time() + 1]).collect(),
        false => {
            [conversions[0].get_window(lookback).start].into_iter().chain(windows.map(|times| times.end)).collect()
        }
    }
}

/// Returns whether there is no `other`, or `event` precedes it if `IS_FIRST` and else follows it.
#[inline]
fn is_outside<const IS_FIRST: bool>(event: &EventRef, other: &Option<EventRef>) -> bool {
    other.is_none_or(|other| event.compare(&other).is_lt() == IS_FIRST)
}

/// Updates the pair of each interval between two `edges` with the events of `piece`.
fn offer_events<'a, const IS_FIRST: bool>(piece: &Piece<'a>, edges: &[Timestamp], pairs: &mut [EventPair<'a>]) {
    let times = edges[0]..edges[edges.len() - 1];
    if piece.last_time < times.start || piece.first_time >= times.end {
        return;
    }
    let find_from = |row| if IS_FIRST { piece.find_next(row) } else { piece.find_previous(row) };
    let mut next_event = find_from(piece.seek(if IS_FIRST { times.start } else { times.end }));
    while let Some(event) = next_event.filter(|event| times.contains(&event.time)) {
        let index = edges.partition_point(|edge| *edge <= event.time) - 1;
        let mut offer_event = |event: EventRef<'a>| match &mut pairs[index] {
            [outer, inner] if is_outside::<IS_FIRST>(&event, outer) => *inner = outer.replace(event),
            [_, inner] if is_outside::<IS_FIRST>(&event, inner) => *inner = Some(event),
            _ => {}
        };
        offer_event(event);
        next_event = find_from(event.row + usize::from(IS_FIRST));
        if let Some(event) = next_event.filter(|event| (edges[index]..edges[index + 1]).contains(&event.time)) {
            offer_event(event);
            next_event = find_from(piece.seek(edges[index + usize::from(IS_FIRST)]));
        }
    }
}
