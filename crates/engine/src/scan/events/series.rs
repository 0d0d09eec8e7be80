//! One user's events of one selection, searched across all their pieces.

use std::ops::Range;

use userseq_model::Timestamp;

use crate::memory::abort_if_cancelled;
use crate::scan::{Chunk, EventRef, Piece};

#[derive(Clone, Copy)]
pub(crate) struct Series<'a> {
    /// In no particular order; they may overlap in time.
    pub pieces: &'a [Piece<'a>],
}

impl<'a> Series<'a> {
    /// Returns whether it is known without a search that there is no event.
    #[inline]
    pub fn has_no_rows(self) -> bool {
        self.pieces.is_empty()
    }

    /// Returns the number of rows, which bounds the number of events.
    #[inline]
    pub fn count_rows(self) -> usize {
        self.pieces.iter().map(|piece| piece.rows().len()).sum()
    }

    /// Guesses the number of events without reading a column, for choices that affect only speed.
    #[inline]
    pub fn estimate_events(self) -> usize {
        const ROWS_PER_MATCH: usize = 4;
        self.pieces
            .iter()
            .map(|piece| piece.rows().len() / if piece.is_unfiltered() { 1 } else { ROWS_PER_MATCH })
            .sum()
    }

    /// Iterates over the events at exactly `time`, in no particular order.
    #[inline]
    pub fn iter_events_at(self, time: Timestamp) -> impl Iterator<Item = EventRef<'a>> {
        abort_if_cancelled();
        self.pieces.iter().filter(move |piece| (piece.first_time..=piece.last_time).contains(&time)).flat_map(
            move |piece| {
                let events =
                    std::iter::successors(piece.find_next(piece.seek(time)), |event| piece.find_next(event.row + 1));
                events.take_while(move |event| event.time == time)
            },
        )
    }

    /// Returns the first event in `times`.
    #[inline]
    pub fn find_first(self, times: Range<Timestamp>) -> Option<EventRef<'a>> {
        self.find_first_except(times, None)
    }

    /// Returns the last event in `times`.
    #[inline]
    pub fn find_last(self, times: Range<Timestamp>) -> Option<EventRef<'a>> {
        self.find_last_except(times, None)
    }

    /// Returns the first event in `times` other than `skipped`.
    #[inline]
    pub fn find_first_except(self, mut times: Range<Timestamp>, skipped: Option<&EventRef>) -> Option<EventRef<'a>> {
        abort_if_cancelled();
        let mut first: Option<EventRef> = None;
        for piece in self.pieces {
            if piece.first_time >= times.end || piece.last_time < times.start {
                continue;
            }
            let mut found = piece.find_next(piece.seek(times.start));
            if let Some(event) = found.filter(|event| is_same_event(event, skipped)) {
                found = piece.find_next(event.row + 1);
            }
            if let Some(event) = found.filter(|event| event.time < times.end)
                && first.is_none_or(|first| event.compare(&first).is_lt())
            {
                (first, times.end) = (Some(event), event.time + 1);
            }
        }
        first
    }

    /// Returns the last event in `times` other than `skipped`.
    #[inline]
    pub fn find_last_except(self, mut times: Range<Timestamp>, skipped: Option<&EventRef>) -> Option<EventRef<'a>> {
        abort_if_cancelled();
        let mut last: Option<EventRef> = None;
        for piece in self.pieces.iter().rev() {
            if piece.last_time < times.start || piece.first_time >= times.end {
                continue;
            }
            let mut found = piece.find_previous(piece.seek(times.end));
            if let Some(event) = found.filter(|event| is_same_event(event, skipped)) {
                found = piece.find_previous(event.row);
            }
            if let Some(event) = found.filter(|event| event.time >= times.start)
                && last.is_none_or(|last| event.compare(&last).is_gt())
            {
                (last, times.start) = (Some(event), event.time);
            }
        }
        last
    }

    /// Returns the first event that follows `event` in event order.
    #[inline]
    pub fn find_following(self, event: &EventRef) -> Option<EventRef<'a>> {
        abort_if_cancelled();
        self.pieces.iter().fold(None, |first: Option<EventRef>, piece| {
            if piece.last_time < event.time || first.is_some_and(|first| first.time < piece.first_time) {
                return first;
            }
            first.into_iter().chain(piece.find_following(event)).min_by(EventRef::compare)
        })
    }

    /// Returns the last event that precedes `event` in event order.
    #[inline]
    pub fn find_preceding(self, event: &EventRef) -> Option<EventRef<'a>> {
        abort_if_cancelled();
        self.pieces.iter().rfold(None, |last: Option<EventRef>, piece| {
            if piece.first_time > event.time || last.is_some_and(|last| last.time > piece.last_time) {
                return last;
            }
            last.into_iter().chain(piece.find_preceding(event)).max_by(EventRef::compare)
        })
    }

    /// Returns whether `event`, which may come from another selection, is in the series.
    #[inline]
    pub fn contains(self, event: &EventRef) -> bool {
        abort_if_cancelled();
        self.pieces.iter().any(|piece| piece.contains(event))
    }

    /// Passes the events in `times` to `visit`, in no particular order.
    #[inline]
    pub fn for_each_chunk(self, times: &Range<Timestamp>, mut visit: impl FnMut(&Chunk<'a, '_>)) {
        self.pieces.iter().for_each(|piece| piece.for_each_chunk(piece.find_rows(times), &mut visit));
    }

    /// Returns the number of events in `times`.
    pub fn count_events(self, times: &Range<Timestamp>) -> usize {
        self.pieces.iter().map(|piece| piece.count_matches(piece.find_rows(times))).sum()
    }
}

#[inline]
fn is_same_event(event: &EventRef, other: Option<&EventRef>) -> bool {
    other.is_some_and(|other| other.id() == event.id())
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use userseq_model::{Event, EventBatch, HashRange, OwnedId, Query, Schema};
    use userseq_storage::Snapshot;

    use super::*;
    use crate::analysis::get_analysis;
    use crate::dictionary::DictionaryCache;
    use crate::pool::Pool;
    use crate::scan::{OpenUnit, Plan, visit_units};
    use crate::{ScanControl, ScanError};

    #[test]
    fn every_read_of_a_user_aborts_a_cancelled_scan() {
        let reads: [fn(Series, &EventRef); 7] = [
            |series, _| _ = series.find_first(0..1),
            |series, _| _ = series.find_last(0..1),
            |series, event| _ = series.find_following(event),
            |series, event| _ = series.find_preceding(event),
            |series, event| _ = series.contains(event),
            |series, _| _ = series.iter_events_at(0),
            |series, _| series.for_each_chunk(&(0..1), |_| ()),
        ];
        let (user_id, event_id, schema) = (OwnedId::Integer(1), OwnedId::Integer(1), Schema::default());
        let event = Event { user_id, timestamp: 0, event_type: "click".to_owned(), event_id, properties: [].into() };
        let snapshot = Snapshot::from_batches(&schema, &[EventBatch::from_events(&schema, &[event])]).unwrap();
        let (query, inputs) = (Query::parse(r#"{"type": "users"}"#, &schema).unwrap(), [(snapshot, HashRange::FULL)]);
        let plan = Plan::new(
            &query,
            &schema,
            get_analysis(&query).describe_reads(&query),
            &inputs,
            &DictionaryCache::default(),
        );
        let plan = Arc::new(plan.unwrap());
        for (index, read) in reads.into_iter().enumerate() {
            let control = ScanControl::new(usize::MAX);
            let cancelled_control = control.clone();
            let visit = move |unit: &OpenUnit| {
                let series = unit.identify_users()?[0].events.get_series(0);
                let event = series.find_first(0..1).unwrap();
                cancelled_control.cancel();
                read(series, &event);
                panic!("read {index} returned after the cancellation");
            };
            let outcome = visit_units(&Pool::new(0), &plan, &control, |_| true, visit);
            assert!(matches!(outcome, Err(ScanError::Cancelled)), "{outcome:?}");
        }
    }
}
