//! Narrows the touches of a bot to those near a few conversions.
//!
//! A search visits every piece of a series, and a bot has pieces in proportion to its events. Searching all of them
//! for each conversion would take quadratic time.

use std::ops::Range;

use userseq_model::Timestamp;

use super::tier::{Conversion, ConversionBatch};
use crate::scan::{EventRef, Piece, Series, User};

/// The conversions that each level serves. Each level narrows the one before it.
const LEVEL_LENS: [usize; 2] = [1024, 32];
/// Up to this many pieces cost less to search than to narrow.
const MAX_SEARCHED_PIECE_COUNT: usize = 16;

/// The touches that are looked up for each conversion.
#[derive(Clone, Copy)]
pub(super) enum TouchLookup {
    First,
    Last,
    /// Those at the time of the conversion.
    Tied,
}

pub(super) struct NearbyTouches<'a> {
    batch: ConversionBatch<'a>,
    lookup: TouchLookup,
    /// `None` if the batch is too small to narrow.
    levels: Option<Box<[Level<'a>; LEVEL_LENS.len()]>>,
    /// A conversion of a large tie, and the first or last touch in its windows, which may be one of the tie.
    tied_touch: Option<(&'a Conversion, Option<EventRef<'a>>)>,
}

/// The touches for the conversions at `indexes`, in the form of a [`User`].
#[derive(Default)]
struct Level<'a> {
    indexes: Range<usize>,
    pieces: Vec<Piece<'a>>,
    offsets: Vec<u32>,
}

impl<'a> NearbyTouches<'a> {
    #[inline]
    pub fn new(batch: ConversionBatch<'a>, lookup: TouchLookup) -> Self {
        let is_narrowed = batch.conversions.len() > LEVEL_LENS[1]
            && batch.get_touches(0..batch.tier.lookbacks.len()).pieces.len() > MAX_SEARCHED_PIECE_COUNT;
        Self { batch, lookup, levels: is_narrowed.then(Box::default), tied_touch: None }
    }

    /// Returns the first touch of the conversion `index` for [`TouchLookup::First`], and otherwise its last.
    #[inline]
    pub fn find_touch(&mut self, index: usize) -> Option<EventRef<'_>> {
        let (conversion, is_first) = (&self.batch.conversions[index], matches!(self.lookup, TouchLookup::First));
        if self.levels.is_some()
            && let Some(touch) = self.find_tied_touch(index, is_first)
        {
            return touch;
        }
        let batch = self.narrow_batch(index);
        if is_first { batch.find_first_touch(conversion) } else { batch.find_last_touch(conversion) }
    }

    /// Conversions of one timestamp cannot be narrowed by time, but share their touch. Returns it, unless the conversion
    /// `index` is in no large tie or is that touch itself.
    fn find_tied_touch(&mut self, index: usize, is_first: bool) -> Option<Option<EventRef<'a>>> {
        let (batch, conversion) = (self.batch, &self.batch.conversions[index]);
        let has_same_windows =
            |other: &Conversion| (other.time(), other.min_touch_time) == (conversion.time(), conversion.min_touch_time);
        if !self.tied_touch.is_some_and(|(other, _)| has_same_windows(other)) {
            batch.conversions.get(index + LEVEL_LENS[1]).filter(|other| has_same_windows(other))?;
            let touch = if is_first {
                batch.find_first_except(conversion, None)
            } else {
                batch.find_last_except(conversion, None)
            };
            self.tied_touch = Some((conversion, touch));
        }
        let (_, touch) = self.tied_touch?;
        touch.is_none_or(|touch| touch.id() != batch.get_event(conversion).id()).then_some(touch)
    }

    /// Returns a batch in which the lookup gives the same result for the conversion `index`. Indexes should ascend.
    #[inline]
    pub fn narrow_batch(&mut self, index: usize) -> ConversionBatch<'_> {
        let Some(levels) = &mut self.levels else { return self.batch };
        let [outer, inner] = &mut **levels;
        if !inner.indexes.contains(&index) {
            let get_indexes = |len: usize| index..self.batch.conversions.len().min(index + len);
            let inner_indexes = get_indexes(LEVEL_LENS[1]);
            if !(outer.indexes.contains(&index) && outer.indexes.end >= inner_indexes.end) {
                let get_pieces = |selection| self.batch.user.get_series(selection).pieces;
                outer.fill(self.batch, self.lookup, get_indexes(LEVEL_LENS[0]), get_pieces);
            }
            let get_pieces =
                |selection| &outer.pieces[outer.offsets[selection] as usize..outer.offsets[selection + 1] as usize];
            inner.fill(self.batch, self.lookup, inner_indexes, get_pieces);
        }
        ConversionBatch { user: User::new(&inner.pieces, &inner.offsets), ..self.batch }
    }
}

impl<'a> Level<'a> {
    /// Takes the rows that `lookup` needs from the pieces that `get_pieces` returns for each selection of the tier.
    fn fill<'b>(
        &mut self,
        batch: ConversionBatch,
        lookup: TouchLookup,
        indexes: Range<usize>,
        get_pieces: impl Fn(usize) -> &'b [Piece<'a>],
    ) where
        'a: 'b,
    {
        let ends = [indexes.start, indexes.end - 1].map(|index| &batch.conversions[index]);
        self.indexes = indexes;
        self.pieces.clear();
        self.offsets.splice(.., std::iter::repeat_n(0, batch.tier.first_selection + 1));
        for (selection, lookback) in (batch.tier.first_selection..).zip(&batch.tier.lookbacks) {
            let pieces = get_pieces(selection);
            let times = lookup.bound_times(Series { pieces }, ends, *lookback);
            self.pieces.extend(pieces.iter().filter_map(|piece| {
                let rows = Some(piece.find_rows(&times)).filter(|rows| !rows.is_empty())?;
                let [first_time, last_time] = [rows.start, rows.end - 1].map(|row| piece.get_event(row).time);
                Some(Piece::new(piece.source, rows, first_time, last_time))
            }));
            self.offsets.push(self.pieces.len() as u32);
        }
    }
}

impl TouchLookup {
    /// Returns times that hold the result among `touches` for each conversion from `first` to `last`.
    fn bound_times(self, touches: Series, [first, last]: [&Conversion; 2], lookback: i64) -> Range<Timestamp> {
        let (start, end) = (first.get_window(lookback).start, last.time() + 1);
        match self {
            // A conversion does not serve itself, so the bound is the second touch of the last window.
            Self::First => {
                let touch = touches.find_first(last.get_window(lookback).start..end);
                let second_touch = touch.and_then(|touch| touches.find_following(&touch));
                start..second_touch.map_or(end, |touch| end.min(touch.time + 1))
            }
            Self::Last => touches.find_last(start..first.time()).map_or(start, |touch| touch.time)..end,
            Self::Tied => first.time()..end,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use userseq_model::query::{Analysis, UNBOUNDED_RANGE};
    use userseq_model::{Event, EventBatch, HashRange, OwnedId, Query, Schema};
    use userseq_storage::Snapshot;

    use super::super::CONVERSION;
    use super::super::tier::Tier;
    use super::*;
    use crate::ScanControl;
    use crate::analysis::get_analysis;
    use crate::dictionary::DictionaryCache;
    use crate::pool::Pool;
    use crate::scan::{OpenUnit, Plan, SortedRuns, visit_units};

    #[test]
    fn a_lookup_visits_only_the_pieces_near_its_conversion() {
        let create_event = |index: u64| Event {
            user_id: OwnedId::Integer(1),
            timestamp: index as i64 * 1_000_000,
            event_type: format!("type_{}", index / 20),
            event_id: OwnedId::Integer(index),
            properties: [].into(),
        };
        let (schema, events) = (Schema::default(), Vec::from_iter((0..3_000).map(create_event)));
        let snapshot = Snapshot::from_batches(&schema, &[EventBatch::from_events(&schema, &events)]).unwrap();
        let query = Query::parse(r#"{"type": "attribution", "conversion": {}, "touches": [{}]}"#, &schema).unwrap();
        let Analysis::Attribution(attribution) = &query.analysis else { unreachable!() };
        let (reads, tiers) = (get_analysis(&query).describe_reads(&query), Tier::list(attribution));
        let plan = Plan::new(&query, &schema, reads, &[(snapshot, HashRange::FULL)], &DictionaryCache::default());
        let visit = move |unit: &OpenUnit| {
            let (user, mut runs) = (unit.identify_users()?[0].events, SortedRuns::default());
            let conversion_series = user.get_series(CONVERSION);
            let events = runs.list_events(conversion_series, &UNBOUNDED_RANGE).iter();
            let conversions = &Vec::from_iter(events.map(|&event| Conversion { event, min_touch_time: 0, value: 0 }));
            let batch = ConversionBatch { conversions, conversion_series, tier: &tiers[0], user };
            assert_eq!((conversions.len(), batch.get_touches(0..1).pieces.len()), (3_000, 150));
            for lookup in [TouchLookup::First, TouchLookup::Last, TouchLookup::Tied] {
                let mut touches = NearbyTouches::new(batch, lookup);
                assert!((0..3_000).all(|index| touches.narrow_batch(index).get_touches(0..1).pieces.len() <= 3));
            }
            Ok(0)
        };
        visit_units(&Pool::new(0), &Arc::new(plan.unwrap()), &ScanControl::new(usize::MAX), |_| true, visit).unwrap();
    }
}
