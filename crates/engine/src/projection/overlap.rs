//! The segments that two parts share, so that a user counts once in a group whichever runs hold their events.
//!
//! Both parts order their segments by key and user. So the `n`th shared segment of one is the `n`th of the other, and a
//! bitmap over the rows of one is translated to the other a word at a time.

use fearless_simd::{Level, dispatch};
use userseq_storage::StorageError;

use super::cell::BoundPart;
use super::kernels::grow_buffer;
use super::part::{Part, WORD_BITS, gallop};
use super::rows::RowSource;
use crate::control::get_heap_bytes;
use crate::memory::{TemporaryCharge, push_charged};
use crate::scan::{Bitmap, simd};

const NO_USER: u32 = u32::MAX;
/// So many bits fit a word that starts at any bit of a byte.
const MAX_WORD_BIT_COUNT: u32 = 56;
/// Finding the row of one segment costs as much as a pass over this many words of a part.
const WORDS_PER_SEGMENT_SEARCH: usize = 8;

pub(super) struct Overlap {
    /// For each of the two parts: the last rows of the shared segments.
    sides: [SparseWords; 2],
    segment_count: usize,
}

/// The words of a bitmap that are not 0.
#[derive(Default)]
pub(super) struct SparseWords {
    indexes: Vec<u32>,
    words: Vec<u64>,
}

impl Overlap {
    pub fn new(source: &RowSource, first: &BoundPart, second: &BoundPart) -> Result<Self, StorageError> {
        let (mut shared, mut other_shared, _charge) = (Vec::new(), Vec::new(), TemporaryCharge::begin());
        visit_matching_segments((source, first), (source, second), |_, segment, other_segment| {
            push_charged(&mut shared, segment as u32);
            push_charged(&mut other_shared, other_segment as u32);
        })?;
        let sides = [(&shared, first), (&other_shared, second)];
        let sides = sides.map(|(segments, bound)| SparseWords::from_segments(segments, &bound.part).split_full_words());
        Ok(Self { sides, segment_count: shared.len() })
    }

    pub fn memory_bytes(&self) -> usize {
        self.sides.iter().map(SparseWords::memory_bytes).sum()
    }

    /// Removes from `segments` of the first part those that `other_segments` of the second has. Both have a bit at the
    /// last row of a segment. `buffer` is scratch space.
    pub fn subtract_segments(&self, segments: &mut [u64], other_segments: &[u64], buffer: &mut Vec<u8>) {
        let ([side, other_side], buffer) =
            (&self.sides, grow_buffer(buffer, self.segment_count / 8 + size_of::<u64>()));
        dispatch!(Level::new(), simd => {
            let (mut position, mut open_bits, mut open_count) = (0, 0, 0);
            for (index, word) in other_side.indexes.iter().zip(&other_side.words) {
                prefetch_later_words(index, word);
                open_bits |= simd::extract_bits(simd, other_segments[*index as usize], *word) << open_count;
                buffer[position..position + size_of::<u64>()].copy_from_slice(&open_bits.to_le_bytes());
                let bit_count = open_count + word.count_ones() as usize;
                (position, open_bits, open_count) = (position + bit_count / 8, open_bits >> (bit_count & !7), bit_count % 8);
            }
            let mut rank = 0;
            for (index, word) in side.indexes.iter().zip(&side.words) {
                prefetch_later_words(index, word);
                let bits = u64::from_le_bytes(*buffer[rank / 8..].first_chunk().expect("the buffer is padded"));
                segments[*index as usize] &= !simd::deposit_bits(simd, bits >> (rank % 8), *word);
                rank += word.count_ones() as usize;
            }
        });
    }
}

#[inline(always)]
fn prefetch_later_words(index: &u32, word: &u64) {
    const DISTANCE: usize = 256;
    simd::prefetch_address(std::ptr::from_ref(index).wrapping_add(DISTANCE).cast());
    simd::prefetch_address(std::ptr::from_ref(word).wrapping_add(DISTANCE).cast());
}

impl FromIterator<(u32, u64)> for SparseWords {
    fn from_iter<I: IntoIterator<Item = (u32, u64)>>(pairs: I) -> Self {
        let (mut indexes, mut words): (Vec<_>, Vec<_>) = pairs.into_iter().unzip();
        indexes.shrink_to_fit();
        words.shrink_to_fit();
        Self { indexes, words }
    }
}

impl SparseWords {
    pub fn from_words(words: Vec<u64>) -> Self {
        (0..).zip(words).filter(|(_, word)| *word != 0).collect()
    }

    /// Returns the last row of each of the ascending `segments` of `part`.
    fn from_segments(segments: &[u32], part: &Part) -> Self {
        if segments.len() * WORDS_PER_SEGMENT_SEARCH > part.word_count() {
            let segments = Bitmap::from_iter(segments.iter().map(|segment| *segment as usize));
            return Self::from_words(segments.deposit(&part.segment_ends).into_words());
        }
        let (mut rows, mut rank_hint) = (Self::default(), 0);
        for row in segments.iter().map(|segment| part.find_rows(*segment as usize, &mut rank_hint).end - 1) {
            if rows.indexes.last() != Some(&((row / WORD_BITS) as u32)) {
                rows.indexes.push((row / WORD_BITS) as u32);
                rows.words.push(0);
            }
            rows.words[rows.indexes.len() - 1] |= 1 << (row % WORD_BITS);
        }
        rows
    }

    /// Divides each word with more than [`MAX_WORD_BIT_COUNT`] bits into two of the same index.
    fn split_full_words(self) -> Self {
        let split_word = |(index, word): (u32, u64)| {
            let high_bits = if word.count_ones() > MAX_WORD_BIT_COUNT { word & u64::MAX << u32::BITS } else { 0 };
            [(index, word ^ high_bits)].into_iter().chain((high_bits != 0).then_some((index, high_bits)))
        };
        self.indexes.into_iter().zip(self.words).flat_map(split_word).collect()
    }

    pub fn is_empty(&self) -> bool {
        self.words.is_empty()
    }

    pub fn subtract_from(&self, mask: &mut [u64]) {
        self.indexes.iter().zip(&self.words).for_each(|(index, word)| mask[*index as usize] &= !word);
    }

    pub fn memory_bytes(&self) -> usize {
        get_heap_bytes(&self.indexes) + get_heap_bytes(&self.words)
    }
}

/// Passes to `visit` each segment of `first`, in ascending order and after its key, with the segment of `second` that
/// has its user and, unless that part has no key, its key. The time is near-linear in the smaller part, except that a
/// `second` without a key takes a quick pass over the segments of `first`.
pub(super) fn visit_matching_segments(
    first: (&RowSource, &BoundPart),
    second: (&RowSource, &BoundPart),
    mut visit: impl FnMut(u32, usize, usize),
) -> Result<(), StorageError> {
    let (part, other, has_key) = (&*first.1.part, &*second.1.part, second.0.key.is_some());
    if part.row_count <= other.row_count {
        join_segments((part, other), has_key, &match_users(first, second)?, visit);
        return Ok(());
    }
    let own_users = match_users(second, first)?;
    if has_key || first.0.key.is_none() {
        join_segments((other, part), has_key, &own_users, |key, other_segment, segment| {
            visit(key, segment, other_segment)
        });
    } else if own_users.iter().any(|user| *user != NO_USER) {
        // Without a key, the segment of a user is their number.
        let mut other_segments = vec![NO_USER; part.user_count];
        let pairs = own_users.iter().zip(0..).filter(|(user, _)| **user != NO_USER);
        pairs.for_each(|(user, segment)| other_segments[*user as usize] = segment);
        let (mut group, mut rank_hint) = (0, 0);
        for segment in 0..part.find_segment(part.row_count) {
            let other_segment = other_segments[part.segment_users.get(segment) as usize];
            if other_segment != NO_USER {
                let row = part.find_rows(segment, &mut rank_hint).start;
                group = gallop(group..part.group_ends.len(), |index| part.group_ends[index] as usize <= row);
                visit(part.group_keys[group], segment, other_segment as usize);
            }
        }
    }
    Ok(())
}

/// `other_users` is the result of [`match_users`], and `has_key` is that of `other`.
fn join_segments(
    (part, other): (&Part, &Part),
    has_key: bool,
    other_users: &[u32],
    mut visit: impl FnMut(u32, usize, usize),
) {
    let mut other_group = 0;
    for (group, &own_key) in part.group_keys.iter().enumerate() {
        let key = if has_key { own_key } else { 0 };
        other_group = gallop(other_group..other.group_keys.len(), |index| other.group_keys[index] < key);
        if other.group_keys.get(other_group) != Some(&key) {
            continue;
        }
        let mut candidates = other.find_group_segments(other_group);
        for segment in part.find_group_segments(group) {
            let user = other_users[part.segment_users.get(segment) as usize];
            if user != NO_USER {
                candidates.start = gallop(candidates.clone(), |index| other.segment_users.get(index) < user);
                if !candidates.is_empty() && other.segment_users.get(candidates.start) == user {
                    visit(own_key, segment, candidates.start);
                }
            }
        }
    }
}

/// Returns for each user of `first` their number in `second`, or [`NO_USER`]. Users are equal only if their ids are:
/// hashes can collide.
fn match_users(first: (&RowSource, &BoundPart), second: (&RowSource, &BoundPart)) -> Result<Vec<u32>, StorageError> {
    let [readers, other_readers] = [first, second].map(|(source, bound)| {
        Vec::from_iter(bound.run_indexes.iter().map(|index| source.views[*index].run().open_reader()))
    });
    let (part, other) = (&*first.1.part, &*second.1.part);
    let mut other_users = vec![NO_USER; part.user_count];
    for own in &part.sections {
        for candidate in &other.sections {
            let Some(hash_range) = own.hash_range.intersect(candidate.hash_range) else { continue };
            let (block, section) = own.open(&readers[own.view_index])?;
            let (other_block, other_section) = candidate.open(&other_readers[candidate.view_index])?;
            let (hashes, ids, indexes) = (block.user_hashes()?, block.user_ids()?, section.user_indexes()?);
            let (other_hashes, other_ids) = (other_block.user_hashes()?, other_block.user_ids()?);
            let other_indexes = other_section.user_indexes()?;
            let get_other_index = |entry: usize| other_indexes.get(candidate.first_entry + entry) as usize;
            let get_other_hash = |entry: usize| other_hashes.get(get_other_index(entry)) as u64;
            let mut other_entries = 0..candidate.users.len();
            for entry in own.find_entries(block, section, hash_range)? {
                let (other_user, index) =
                    (&mut other_users[own.users[entry] as usize], indexes.get(own.first_entry + entry) as usize);
                if *other_user == NO_USER {
                    let hash = hashes.get(index) as u64;
                    other_entries.start = gallop(other_entries.clone(), |entry| get_other_hash(entry) < hash);
                    let mut colliding = other_entries.clone().take_while(|entry| get_other_hash(*entry) == hash);
                    let other_entry = colliding.find(|entry| other_ids.get(get_other_index(*entry)) == ids.get(index));
                    *other_user = other_entry.map_or(NO_USER, |entry| candidate.users[entry]);
                }
            }
        }
    }
    Ok(other_users)
}
