//! Finds events of many users at once, straight from the columns of a unit.
//!
//! Unlike [`Cursors`](crate::scan::Cursors), a finder prepares nothing per user. A search takes one source at a time, and
//! reads the entry of a user only if the source can improve that user's result. So a run that a search does not need
//! costs it a few instructions for 64 users.

mod groups;
mod listed;
mod probes;
mod spans;

use std::cell::{Cell, OnceCell};
use std::hint::select_unpredictable;
use std::ops::Range;

use fearless_simd::prelude::*;
use fearless_simd::{Level, dispatch, i64x8};
use userseq_model::Timestamp;
use userseq_storage::{PackedColumn, TimeSamples};

pub(crate) use self::groups::GroupReader;
pub(crate) use self::probes::{Probes, UserWords, fill_times};
use self::spans::{CAPACITY, Span, SpanList, get_outer_row};
use super::sources::BoundSource;
use crate::memory::{abort_if_cancelled, abort_scan};
use crate::scan::bitmap::{WORD_BITS, iter_word_bits};
use crate::scan::{EventRef, Source, UserSet, simd};

/// From this many users in a word on, comparing the times of all its users with those of a source is worth its cost.
const MIN_TESTED_USER_COUNT: u32 = 12;
/// With a probe for one in this many entries, nearly every cache line of their columns is read.
const MAX_ENTRIES_PER_PREFETCHED_PROBE: usize = 16;

/// Searches the sources of one selection.
pub(crate) struct EventFinder<'a> {
    /// Those of the earlier events usually come first.
    sources: Vec<IndexedSource<'a>>,
}

struct IndexedSource<'a> {
    bound: &'a BoundSource<'a>,
    /// The first and the last of these words of [`BoundSource::users`] have a user, and no other word has.
    words: Range<usize>,
    /// For each word up to the end of those, inclusive: the entry of the first user who has one.
    first_entries: Vec<u32>,
    samples: OnceCell<Option<TimeSamples<'a>>>,
    /// The end of the entries that were loaded into the processor's cache in one pass.
    prefetched_end: Cell<usize>,
}

impl<'a> UserSet<'a> {
    /// Returns a finder of the events of the selection `selection_index`.
    pub fn create_finder(&self, selection_index: usize) -> EventFinder<'a> {
        EventFinder {
            sources: self.sources.selections[selection_index].iter().filter_map(IndexedSource::new).collect(),
        }
    }
}

impl<'a> IndexedSource<'a> {
    fn new(bound: &'a BoundSource<'a>) -> Option<Self> {
        let words =
            bound.users.iter().position(|word| *word != 0)?..bound.users.iter().rposition(|word| *word != 0)? + 1;
        let mut first_entries = vec![0; words.end + 1];
        simd::vectorize(
            #[inline(always)]
            || {
                let mut entry = bound.first_entry as u32;
                for (first_entry, word) in first_entries.iter_mut().zip(bound.entry_users.iter().chain(&[0])) {
                    (*first_entry, entry) = (entry, entry + word.count_ones());
                }
            },
        );
        Some(Self { bound, words, first_entries, samples: OnceCell::new(), prefetched_end: Cell::new(0) })
    }

    fn get_timestamps(&self) -> (PackedColumn<'a>, Option<TimeSamples<'a>>) {
        let read_samples =
            || self.bound.source.section.request_time_samples().unwrap_or_else(|error| abort_scan(error.into()));
        (self.bound.source.timestamps, *self.samples.get_or_init(read_samples))
    }

    /// Returns the indexes of the words of `probes` that the source may have users of.
    #[inline(always)]
    fn find_words(&self, probes: &Probes) -> Range<usize> {
        let clamp = |word: usize| word.saturating_sub(probes.first_word).min(probes.users.len());
        clamp(self.words.start)..clamp(self.words.end)
    }

    /// Loads the entries of the users in `unit_words`, once, if `count_probes` says that many are probed. The processor
    /// would not detect such short streams.
    #[inline]
    fn prefetch_entries(&self, unit_words: Range<usize>, count_probes: impl FnOnce() -> usize) {
        let entries = self.first_entries[unit_words.start] as usize..self.first_entries[unit_words.end] as usize;
        if entries.end > self.prefetched_end.get()
            && simd::vectorize(count_probes) * MAX_ENTRIES_PER_PREFETCHED_PROBE >= entries.len()
        {
            self.prefetched_end.set(entries.end);
            for column in [&self.bound.outer_times[0], &self.bound.outer_times[1], &self.bound.row_offsets] {
                simd::prefetch_rows(column, entries.clone());
            }
        }
    }

    /// Returns the users of a word of `probes` who may have a match in their times, and a function from the bit of such a
    /// user to their entry.
    #[inline(always)]
    fn select_users<S: Simd>(&self, simd: S, probes: &Probes, word: usize) -> (u64, impl Fn(usize) -> usize + use<S>) {
        let unit_word = probes.first_word + word;
        let users = self.retain_overlapping(simd, probes, word, probes.users[word] & self.bound.users[unit_word]);
        let (first_entry, entry_users) = (self.first_entries[unit_word] as usize, self.bound.entry_users[unit_word]);
        (
            users,
            #[inline(always)]
            move |bit| first_entry + (entry_users & ((1 << bit) - 1)).count_ones() as usize,
        )
    }

    /// Returns `users`, which are bits of a word of `probes`, without most of those whose times miss the source's.
    #[inline(always)]
    fn retain_overlapping<S: Simd>(&self, simd: S, probes: &Probes, word: usize, mut users: u64) -> u64 {
        let (first_time, last_time) = self.bound.source.section.time_range();
        if users.count_ones() >= MIN_TESTED_USER_COUNT {
            let [min_times, max_times] =
                [&probes.min_times, &probes.max_times].map(|times| &times[word * WORD_BITS..][..WORD_BITS]);
            for offset in (0..WORD_BITS).step_by(8) {
                let is_outside = i64x8::from_slice(simd, &min_times[offset..offset + 8]).simd_gt(last_time)
                    | i64x8::from_slice(simd, &max_times[offset..offset + 8]).simd_lt(first_time);
                users &= !(is_outside.to_bitmask() << offset);
            }
        }
        users
    }

    /// Takes words from the front of `words`, and lists a span for each of their probes whose entry has its first row
    /// before the end of the times if `IS_FIRST`, and otherwise its last row after their start. Returns their number.
    /// With `TAKES_TIMES`, a probe takes the time of that row at once if it lies in its times.
    #[inline(never)]
    fn list_spans<const IS_FIRST: bool, const TAKES_TIMES: bool>(
        &self,
        probes: &mut Probes,
        words: &mut Range<usize>,
        spans: &mut [Span; CAPACITY],
    ) -> usize {
        let outer_times = self.bound.outer_times[usize::from(!IS_FIRST)];
        dispatch!(Level::new(), simd => {
            let (mut len, outer_times) = (0, outer_times);
            while len <= CAPACITY - 2 * WORD_BITS && let Some(word) = words.next() {
                let ((users, find_entry), mut found_users) = (self.select_users(simd, probes, word), 0);
                let min_times = &mut probes.min_times.as_chunks_mut::<WORD_BITS>().0[word];
                let max_times = &mut probes.max_times.as_chunks_mut::<WORD_BITS>().0[word];
                for bit in iter_word_bits(users) {
                    let (entry, min_time, max_time) = (find_entry(bit), min_times[bit], max_times[bit]);
                    let time = outer_times.get(entry);
                    let (is_reachable, is_passed) = match IS_FIRST {
                        true => (time <= max_time, time < min_time),
                        false => (time >= min_time, time > max_time),
                    };
                    if TAKES_TIMES {
                        let is_found = is_reachable & !is_passed;
                        found_users |= u64::from(is_found) << bit;
                        match IS_FIRST {
                            true => max_times[bit] = select_unpredictable(is_found, time, max_time),
                            false => min_times[bit] = select_unpredictable(is_found, time, min_time),
                        }
                    }
                    let span = &mut spans[len % CAPACITY];
                    (span.user_index, span.entry, span.time) = ((word * WORD_BITS + bit) as u32, entry as u32, time);
                    len += usize::from(if TAKES_TIMES { is_passed } else { is_reachable });
                }
                probes.found_users[word] |= found_users;
            }
            len
        })
    }

    /// Reads the rows of the first `len` spans, removes those that lie outside their times, and drops the rows before the
    /// times if `IS_FIRST`, and otherwise those after them. Returns the number of the remaining spans.
    #[inline(never)]
    fn narrow_spans<const IS_FIRST: bool>(&self, probes: &Probes, list: &mut SpanList, len: usize) -> usize {
        let (timestamps, min_times, max_times) = (self.get_timestamps(), &probes.min_times[..], &probes.max_times[..]);
        dispatch!(Level::new(), simd => {
            let (row_offsets, far_times) = (self.bound.row_offsets, self.bound.outer_times[usize::from(IS_FIRST)]);
            let mut kept_count = 0;
            for index in 0..len {
                let span = list.spans[index % CAPACITY];
                let (min_time, max_time) = (min_times[span.user_index as usize], max_times[span.user_index as usize]);
                let (entry, far_time) = (span.entry as usize, far_times.get(span.entry as usize));
                let rows = row_offsets.get_entry_range(entry);
                list.spans[kept_count % CAPACITY] = Span { start: rows.start as u32, end: rows.end as u32, ..span };
                kept_count += usize::from((min_time <= max_time) & if IS_FIRST { far_time >= min_time } else { far_time <= max_time });
            }
            let bounds = if IS_FIRST { min_times } else { max_times };
            list.narrow_spans::<_, IS_FIRST>(simd, kept_count, timestamps, #[inline(always)] |user| bounds[user]);
            kept_count
        })
    }

    /// Passes to `visit` the lists of [`Self::list_spans`] for all `probes`, and their lengths.
    #[inline]
    fn visit_spans<const IS_FIRST: bool>(
        &self,
        probes: &mut Probes,
        takes_times: bool,
        mut visit: impl FnMut(&mut Probes, &mut SpanList, usize),
    ) {
        let (mut words, mut list) =
            (self.find_words(probes), probes.spans.take().unwrap_or_else(|| SpanList::new().into()));
        if !words.is_empty() {
            let unit_words = probes.first_word + words.start..probes.first_word + words.end;
            let pairs = probes.users[words.clone()].iter().zip(&self.bound.users[unit_words.clone()]);
            self.prefetch_entries(
                unit_words,
                #[inline(always)]
                || pairs.map(|(users, valid_users)| (users & valid_users).count_ones() as usize).sum(),
            );
        }
        while !words.is_empty() {
            let len = match takes_times {
                true => self.list_spans::<IS_FIRST, true>(probes, &mut words, &mut list.spans),
                false => self.list_spans::<IS_FIRST, false>(probes, &mut words, &mut list.spans),
            };
            if len > 0 {
                visit(probes, &mut list, len);
            }
        }
        probes.spans = Some(list);
    }
}

impl<'a> EventFinder<'a> {
    pub fn iter_sources(&self) -> impl Iterator<Item = &'a Source<'a>> {
        self.sources.iter().map(|source| &source.bound.source)
    }

    /// Like [`Self::iter_sources`], for the index in the unit of the block of each source.
    pub fn iter_block_indexes(&self) -> impl Iterator<Item = usize> {
        self.sources.iter().map(|source| source.bound.block_index)
    }

    /// Finds the time of the first event of each probe if `IS_FIRST`, and otherwise that of the last.
    pub fn find_times<const IS_FIRST: bool>(&self, probes: &mut Probes) {
        self.search_sources::<IS_FIRST, false>(probes, None);
    }

    /// Like [`Self::find_times`], in all blocks of the unit but the one at `block_index`.
    pub fn find_times_outside<const IS_FIRST: bool>(&self, probes: &mut Probes, block_index: usize) {
        self.search_sources::<IS_FIRST, false>(probes, Some(block_index));
    }

    /// Like [`Self::find_times`], but also finds the events for [`Self::get_event`].
    pub fn find_events<const IS_FIRST: bool>(&self, probes: &mut Probes) {
        self.search_sources::<IS_FIRST, true>(probes, None);
    }

    fn search_sources<const IS_FIRST: bool, const FINDS_EVENTS: bool>(
        &self,
        probes: &mut Probes,
        skipped_block: Option<usize>,
    ) {
        abort_if_cancelled();
        probes.found_users.fill(0);
        for source_index in self.order_sources::<IS_FIRST>() {
            let indexed = &self.sources[source_index];
            if Some(indexed.bound.block_index) != skipped_block {
                let takes_times = !FINDS_EVENTS && indexed.bound.source.test.accepts_all();
                indexed.visit_spans::<IS_FIRST>(probes, takes_times, |probes, list, len| {
                    self.search_spans::<IS_FIRST, FINDS_EVENTS>(source_index, probes, list, len);
                });
            }
        }
    }

    /// Iterates over the indexes of the sources, from the one that is most likely to have the event sought.
    fn order_sources<const IS_FIRST: bool>(&self) -> impl Iterator<Item = usize> {
        (0..self.sources.len()).map(|rank| if IS_FIRST { rank } else { self.sources.len() - 1 - rank })
    }

    /// Searches the first `len` spans of `list`, which are of the source at `source_index`, and narrows their probes.
    #[inline(always)]
    fn search_spans<const IS_FIRST: bool, const FINDS_EVENTS: bool>(
        &self,
        source_index: usize,
        probes: &mut Probes,
        list: &mut SpanList,
        len: usize,
    ) {
        let (indexed, source) = (&self.sources[source_index], &self.sources[source_index].bound.source);
        let mut len = indexed.narrow_spans::<IS_FIRST>(probes, list, len);
        if !source.test.accepts_all() {
            len = list.skip_mismatches::<IS_FIRST>(len, source);
        }
        let Probes { min_times, max_times, found_users, events, .. } = probes;
        let (times, found_users) = (&mut (if IS_FIRST { max_times } else { min_times })[..], &mut found_users[..]);
        for span in &list.spans[..len] {
            let (user, event) =
                (span.user_index as usize, (source_index as u32, get_outer_row::<IS_FIRST>(span) as u32));
            let mut is_found = if IS_FIRST { span.time <= times[user] } else { span.time >= times[user] };
            if FINDS_EVENTS {
                if span.time == times[user] && found_users[user / WORD_BITS] >> (user % WORD_BITS) & 1 != 0 {
                    is_found = self.is_before(event, events[user], span.time) == IS_FIRST;
                }
                events[user] = select_unpredictable(is_found, event, events[user]);
            }
            times[user] = select_unpredictable(is_found, span.time, times[user]);
            found_users[user / WORD_BITS] |= u64::from(is_found) << (user % WORD_BITS);
        }
    }

    #[cold]
    fn is_before(&self, left: (u32, u32), right: (u32, u32), time: Timestamp) -> bool {
        self.create_event(left, time).compare(&self.create_event(right, time)).is_lt()
    }

    #[inline]
    fn create_event(&self, (source_index, row): (u32, u32), time: Timestamp) -> EventRef<'a> {
        EventRef { source: &self.sources[source_index as usize].bound.source, row: row as usize, time }
    }

    /// Returns the event that [`Self::find_events`] found for the user at `index`.
    #[inline]
    pub fn get_event<const IS_FIRST: bool>(&self, probes: &Probes, index: usize) -> EventRef<'a> {
        self.create_event(
            probes.events[index],
            if IS_FIRST { probes.max_times[index] } else { probes.min_times[index] },
        )
    }

    /// Returns a bound on the rows of the probes.
    pub fn count_rows(&self, probes: &Probes) -> usize {
        let mut row_count = 0;
        self.visit_entries(probes, |source_index, _, entry| {
            row_count += self.sources[source_index].bound.row_offsets.get_entry_range(entry).len();
        });
        row_count
    }

    /// Calls `visit` with the index of a source, the index of a user and their entry, for each entry that may have an
    /// event of a probe.
    #[inline]
    pub fn visit_entries(&self, probes: &Probes, mut visit: impl FnMut(usize, usize, usize)) {
        dispatch!(Level::new(), simd => for (source_index, indexed) in self.sources.iter().enumerate() {
            for word in indexed.find_words(probes) {
                let (users, find_entry) = indexed.select_users(simd, probes, word);
                for bit in iter_word_bits(users) {
                    visit(source_index, word * WORD_BITS + bit, find_entry(bit));
                }
            }
        });
    }
}
