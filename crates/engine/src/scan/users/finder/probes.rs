//! The questions that an [`EventFinder`](super::EventFinder) answers.

use std::ops::Range;

use userseq_model::Timestamp;

use super::spans::SpanList;
use crate::control::get_heap_bytes;
use crate::scan::bitmap::{Bitmap, WORD_BITS};
use crate::scan::{UserSet, simd};

/// The most words of users that are searched together. Their times stay in the second-level cache.
const MAX_WORD_COUNT: usize = 128;

/// Some users with consecutive numbers. The *index* of a user is the position of their bit.
#[derive(Clone, Copy)]
pub(crate) struct UserWords<'a> {
    /// The number of the user of the first bit, divided by [`WORD_BITS`].
    pub(super) first_word: usize,
    pub words: &'a [u64],
}

/// Some users, each with a range of times. The lists are indexed like [`UserWords`].
///
/// A search that finds an event narrows the range to it: the first event becomes its end, and the last its start.
#[derive(Clone, Default)]
pub(crate) struct Probes {
    pub(super) first_word: usize,
    /// A bit for each user to search.
    pub users: Vec<u64>,
    pub min_times: Vec<Timestamp>,
    pub max_times: Vec<Timestamp>,
    /// A bit for each user for whom the latest search found an event.
    pub found_users: Vec<u64>,
    /// The index of its source and its row.
    pub(super) events: Vec<(u32, u32)>,
    /// Created by the first search.
    pub(super) spans: Option<Box<SpanList>>,
}

impl Probes {
    /// Replaces the probes by one for each of `users`.
    pub fn assign(&mut self, users: UserWords, times: &Range<Timestamp>) {
        self.first_word = users.first_word;
        self.users.splice(.., users.words.iter().copied());
        self.found_users.resize(users.words.len(), 0);
        self.events.resize(users.words.len() * WORD_BITS, (0, 0));
        fill_times(&mut self.min_times, users.words, times.start);
        fill_times(&mut self.max_times, users.words, times.end - 1);
    }

    /// Replaces the probes by one for each first and last time of `times`, for a search of listed users.
    #[inline]
    pub fn assign_listed(&mut self, times: impl ExactSizeIterator<Item = (Timestamp, Timestamp)>) {
        let (len, word_count) = (times.len(), times.len().div_ceil(WORD_BITS));
        self.users = Bitmap::from_range(0..len).into_words();
        self.found_users.splice(.., std::iter::repeat_n(0, word_count));
        self.events.resize(word_count * WORD_BITS, (0, 0));
        self.min_times.resize(word_count * WORD_BITS, 0);
        self.max_times.resize(word_count * WORD_BITS, 0);
        for ((min_time, max_time), times) in self.min_times.iter_mut().zip(&mut self.max_times).zip(times) {
            (*min_time, *max_time) = times;
        }
    }

    /// Returns the index among the finder's sources of the event that was found for the user at `index`.
    #[inline]
    pub fn get_source_index(&self, index: usize) -> usize {
        self.events[index].0 as usize
    }

    pub fn memory_bytes(&self) -> usize {
        3 * get_heap_bytes(&self.events) + size_of::<SpanList>()
    }
}

/// Gives `times` an element for each bit of `users`, and sets those of the set bits to `time`.
pub(crate) fn fill_times(times: &mut Vec<Timestamp>, users: &[u64], time: Timestamp) {
    times.resize(users.len() * WORD_BITS, 0);
    let chunks = times.as_chunks_mut::<WORD_BITS>().0.iter_mut().zip(users);
    simd::vectorize(
        #[inline(always)]
        || {
            for (times, word) in chunks {
                if *word != 0 {
                    times.fill(time);
                }
            }
        },
    );
}

impl UserSet<'_> {
    /// Divides the members into parts that are searched together.
    pub fn iter_words(&self) -> impl Iterator<Item = UserWords<'_>> {
        let words = self.members.words();
        let part_len = words.len().div_ceil(words.len().div_ceil(MAX_WORD_COUNT).max(1)).max(1);
        let parts = words.chunks(part_len).zip((0..).step_by(part_len));
        let parts = parts.filter(|(words, _)| words.iter().any(|word| *word != 0));
        parts.map(|(words, first_word)| UserWords { first_word, words })
    }

    /// Adds the users who have a bit in `words`, which are indexed like `users`. They must be users of the same unit.
    pub fn insert_words(&mut self, users: UserWords, words: &[u64]) {
        self.members.insert_all(&[&vec![0; users.first_word], words].concat());
    }

    /// Returns a set of the same unit that has no members.
    pub fn create_empty(&self) -> Self {
        self.with_members(Bitmap::default())
    }
}
