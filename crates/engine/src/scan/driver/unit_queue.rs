//! Hands out the units of a scan so that a thread stays in one run.
//!
//! A thread's counters may follow the codes of a run, and its caches hold that run's code maps. So it pays for every
//! run that it enters, and in plain hash order each thread would enter all of them.

use std::cmp::Reverse;
use std::ops::Range;

pub(super) struct UnitQueue {
    /// In the order of the units.
    spans: Vec<Span>,
    /// Per thread: the index of the span of its last unit.
    span_indexes: Vec<Option<usize>>,
    /// Whether the later half of the spans is left alone, for another replica to take over.
    spares_tail: bool,
}

/// Consecutive units of one run.
struct Span {
    unclaimed_units: Range<usize>,
    thread_count: usize,
}

impl UnitQueue {
    /// `run_indexes` has the run of the largest block of each unit.
    pub fn new(run_indexes: &[Option<usize>], thread_count: usize, spares_tail: bool) -> Self {
        let mut end = 0;
        let spans = run_indexes.chunk_by(PartialEq::eq).map(|units| {
            end += units.len();
            Span { unclaimed_units: end - units.len()..end, thread_count: 0 }
        });
        Self { spans: spans.collect(), span_indexes: vec![None; thread_count], spares_tail }
    }

    /// Returns the index of the next unit for the thread `thread_index`. Some unit must be left.
    pub fn claim_unit(&mut self, thread_index: usize) -> usize {
        let own_index = self.span_indexes[thread_index].filter(|index| !self.spans[*index].unclaimed_units.is_empty());
        let span_index = own_index.unwrap_or_else(|| self.join_span());
        self.span_indexes[thread_index] = Some(span_index);
        self.spans[span_index].unclaimed_units.next().expect("the span has a unit")
    }

    /// Prefers the first span that has no thread, and then the one with the most units per thread.
    fn join_span(&mut self) -> usize {
        let open_count = self.spans.iter().filter(|span| !span.unclaimed_units.is_empty()).count();
        let spans = self.spans.iter_mut().enumerate().filter(|(_, span)| !span.unclaimed_units.is_empty());
        let spans = spans.take(if self.spares_tail { open_count.div_ceil(2) } else { open_count });
        let get_share = |span: &Span| span.unclaimed_units.len().checked_div(span.thread_count).unwrap_or(usize::MAX);
        let (index, span) = spans.min_by_key(|(_, span)| Reverse(get_share(span))).expect("a unit is left");
        span.thread_count += 1;
        index
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn claim_units(thread_count: usize, spares_tail: bool) -> Vec<usize> {
        let mut queue = UnitQueue::new(&[0, 0, 1, 1, 1, 1, 2, 3].map(Some), thread_count, spares_tail);
        (0..8).map(|index| queue.claim_unit(index % thread_count)).collect()
    }

    #[test]
    fn threads_stay_in_their_runs_and_one_thread_keeps_the_order() {
        assert_eq!(claim_units(1, true), [0, 1, 2, 3, 4, 5, 6, 7]);
        assert_eq!(claim_units(4, false), [0, 2, 6, 7, 1, 3, 4, 5]);
        assert_eq!(claim_units(4, true), [0, 2, 3, 1, 6, 4, 5, 7]);
    }
}
