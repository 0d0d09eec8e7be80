//! Searches around the events of a selection, which gives a user one probe for each of their events.

use std::ops::Range;

use fearless_simd::{Level, dispatch};
use userseq_model::Timestamp;

use super::spans::{CAPACITY, Span, SpanList};
use super::{EventFinder, IndexedSource, Probes};
use crate::memory::abort_if_cancelled;
use crate::scan::bitmap::{Bitmap, WORD_BITS, iter_bits, iter_word_bits};
use crate::scan::{EventRef, UserSet, WorkList, simd};

/// The events that are passed on together. Their probes fit the second-level cache.
const CHUNK_LEN: usize = 1024;
/// The rows of an entry that are listed without a branch.
const UNROLLED_ROW_COUNT: usize = 8;
/// A section of one user with more rows is probably a time slice of a bot.
const MAX_SINGLE_ENTRY_ROWS: usize = 4096;

impl<'a> UserSet<'a> {
    /// Removes and returns the members who have an entry of over `max_row_count` rows in the selection `selection_index`,
    /// and the bots of any selection.
    pub fn split_off_large_users(&mut self, selection_index: usize, max_row_count: usize) -> Self {
        let mut large_users = Bitmap::default();
        for bound in self.sources.selections.iter().flatten() {
            if bound.source.section.entry_count() == 1 && bound.source.section.row_count() > MAX_SINGLE_ENTRY_ROWS {
                large_users.insert_all(&bound.users);
            }
        }
        for indexed in self.create_finder(selection_index).sources {
            let section = indexed.bound.source.section;
            if section.row_count() - section.entry_count() >= max_row_count {
                indexed.visit_rows(
                    self,
                    #[inline(always)]
                    |user, rows| {
                        if rows.len() > max_row_count {
                            large_users.insert(user);
                        }
                    },
                );
            }
        }
        large_users.intersect(&self.members);
        self.members.subtract(&large_users);
        self.with_members(large_users)
    }

    /// Passes the members' events of the selection `selection_index` in `times` to `visit`, in chunks of one source. Each
    /// comes after the number of its user, and those ascend within a chunk.
    pub fn visit_events(
        &self,
        selection_index: usize,
        times: &Range<Timestamp>,
        mut visit: impl FnMut(&[(u32, EventRef<'a>)]),
    ) {
        let (mut user_rows, mut events) = (Vec::new(), Vec::new());
        for indexed in self.create_finder(selection_index).sources {
            let source = &indexed.bound.source;
            let mut visit_chunk = |user_rows: &mut Vec<(u32, u32)>| {
                let timestamps = source.timestamps;
                events.assign_selected(user_rows.drain(..).map(|(user, row)| {
                    let (row, time) = (row as usize, timestamps.get(row as usize));
                    ((times.start <= time) & (time < times.end), (user, EventRef { source, row, time }))
                }));
                if !source.test.accepts_all() {
                    events.update_and_retain(|(_, event)| source.test.is_match(event.row));
                }
                visit(&events);
            };
            indexed.visit_rows(
                self,
                #[inline(always)]
                |user, rows| {
                    let len = user_rows.len() + rows.len();
                    simd::prefetch_row(&source.timestamps, rows.start);
                    for start in rows.step_by(UNROLLED_ROW_COUNT) {
                        user_rows.extend::<[_; UNROLLED_ROW_COUNT]>(std::array::from_fn(|offset| {
                            (user as u32, (start + offset) as u32)
                        }));
                    }
                    user_rows.truncate(len);
                    if len >= CHUNK_LEN {
                        visit_chunk(&mut user_rows);
                    }
                },
            );
            visit_chunk(&mut user_rows);
        }
    }
}

impl IndexedSource<'_> {
    /// Returns the entry of `user`, or of the next user who has one. `user` must not be past [`Self::words`].
    #[inline(always)]
    fn find_entry(&self, user: usize) -> usize {
        let earlier_users = self.bound.entry_users[user / WORD_BITS] & ((1 << (user % WORD_BITS)) - 1);
        (self.first_entries[user / WORD_BITS] + earlier_users.count_ones()) as usize
    }

    /// Calls `visit` with the number and the rows of each of `users` for whom the source is valid.
    #[inline(always)]
    fn visit_rows(&self, users: &UserSet, mut visit: impl FnMut(usize, Range<usize>)) {
        let (users, row_offsets) = (users.select_users(self.bound), self.bound.row_offsets);
        dispatch!(Level::new(), _ => for user in iter_bits(users.words()) {
            visit(user, row_offsets.get_entry_range(self.find_entry(user)));
        });
    }

    /// Like [`Self::list_spans`], for probes of `user_numbers`. `user_ranges` bounds the numbers in each word of probes.
    #[inline(never)]
    fn list_event_spans<const IS_FIRST: bool>(
        &self,
        (probes, user_numbers, user_ranges): (&Probes, &[u32], &[Range<usize>]),
        words: &mut Range<usize>,
        spans: &mut [Span; CAPACITY],
    ) -> usize {
        let (outer_times, valid_users) = (self.bound.outer_times[usize::from(!IS_FIRST)], &self.bound.users[..]);
        dispatch!(Level::new(), simd => {
            let (mut len, outer_times, last_user) = (0, outer_times, self.words.end * WORD_BITS - 1);
            while len <= CAPACITY - 2 * WORD_BITS && let Some(word) = words.next() {
                let user_words = user_ranges[word].start.max(self.words.start)..user_ranges[word].end.min(self.words.end);
                if valid_users.get(user_words).unwrap_or_default().iter().all(|users| *users == 0) {
                    continue;
                }
                for bit in iter_word_bits(self.retain_overlapping(simd, probes, word, probes.users[word])) {
                    let index = word * WORD_BITS + bit;
                    let user = user_numbers[index] as usize;
                    let (is_valid, user) = (user <= last_user, user.min(last_user));
                    let is_valid = is_valid & (valid_users[user / WORD_BITS] >> (user % WORD_BITS) & 1 != 0);
                    let entry = self.find_entry(user);
                    let time = outer_times.get(entry);
                    let is_reachable = if IS_FIRST { time <= probes.max_times[index] } else { time >= probes.min_times[index] };
                    let span = &mut spans[len % CAPACITY];
                    (span.user_index, span.entry, span.time) = (index as u32, entry as u32, time);
                    len += usize::from(is_valid & is_reachable);
                }
            }
            len
        })
    }
}

impl EventFinder<'_> {
    /// Like [`Self::find_events`], for the `probes` of [`Probes::assign_listed`]. `user_numbers` has the user of each. It
    /// is fastest if they mostly ascend.
    pub fn find_listed_events<const IS_FIRST: bool>(&self, probes: &mut Probes, user_numbers: &[u32]) {
        abort_if_cancelled();
        let find_words = |users: &[u32]| {
            let (min, max) = users.iter().fold((u32::MAX, 0), |(min, max), user| (min.min(*user), max.max(*user)));
            min as usize / WORD_BITS..max as usize / WORD_BITS + 1
        };
        let user_ranges = simd::vectorize(
            #[inline(always)]
            || Vec::from_iter(user_numbers.chunks(WORD_BITS).map(find_words)),
        );
        let all_words =
            user_ranges.iter().cloned().reduce(|all, words| all.start.min(words.start)..all.end.max(words.end));
        let Some(all_words) = all_words else { return };
        let mut list = probes.spans.take().unwrap_or_else(|| SpanList::new().into());
        for source_index in self.order_sources::<IS_FIRST>() {
            let (indexed, mut words) = (&self.sources[source_index], 0..user_ranges.len());
            let unit_words = all_words.start.max(indexed.words.start)..all_words.end.min(indexed.words.end);
            if unit_words.is_empty() {
                continue;
            }
            indexed.prefetch_entries(unit_words, || user_numbers.len());
            while !words.is_empty() {
                let inputs = (&*probes, user_numbers, &user_ranges[..]);
                let len = indexed.list_event_spans::<IS_FIRST>(inputs, &mut words, &mut list.spans);
                if len > 0 {
                    self.search_spans::<IS_FIRST, true>(source_index, probes, &mut list, len);
                }
            }
        }
        probes.spans = Some(list);
    }
}
