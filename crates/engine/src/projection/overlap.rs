//! The segments that two parts share, so that a user counts once in a group whichever runs hold their events.
//!
//! Both parts order their segments by key and user. So the `n`th shared segment of one is the `n`th of the other, and a
//! bitmap over the rows of one is translated to the other a word at a time.

use fearless_simd::{Level, dispatch};
use userseq_storage::StorageError;

use super::cell::BoundPart;
use super::part::{Part, WORD_BITS, gallop};
use super::rows::RowSource;
use crate::control::get_heap_bytes;
use crate::scan::{Bitmap, simd};

const NO_USER: u32 = u32::MAX;

pub(super) struct Overlap {
    /// For each of the two parts: the last rows of the shared segments.
    sides: [SparseWords; 2],
    segment_count: usize,
}

/// The words of a bitmap that are not 0.
struct SparseWords {
    indexes: Vec<u32>,
    words: Vec<u64>,
}

impl Overlap {
    /// The time is near-linear in the size of `first`, which should be the smaller.
    pub fn new(source: &RowSource, first: &BoundPart, second: &BoundPart) -> Result<Self, StorageError> {
        let (part, other, mut shared, mut other_shared) =
            (&*first.part, &*second.part, Bitmap::default(), Bitmap::default());
        visit_matching_segments((source, first), (source, second), |_, segment, other_segment| {
            shared.insert(segment);
            other_shared.insert(other_segment);
        })?;
        let sides = [(&shared, part), (&other_shared, other)].map(|(segments, part)| SparseWords::new(segments, part));
        Ok(Self { sides, segment_count: shared.count_indexes() })
    }

    pub fn memory_bytes(&self) -> usize {
        self.sides.iter().map(|side| get_heap_bytes(&side.indexes) + get_heap_bytes(&side.words)).sum()
    }

    /// Removes from `segments` of the first part those that `other_segments` of the second has. Both have a bit at the
    /// last row of a segment. `buffer` is scratch space.
    pub fn subtract_segments(&self, segments: &mut [u64], other_segments: &[u64], buffer: &mut Vec<u64>) {
        buffer.clear();
        buffer.resize(self.segment_count / WORD_BITS + 2, 0);
        let ([side, other_side], buffer) = (&self.sides, &mut buffer[..]);
        dispatch!(Level::new(), simd => {
            let (mut rank, mut open_word) = (0, 0);
            for (index, word) in other_side.indexes.iter().zip(&other_side.words) {
                let bits = simd::extract_bits(simd, other_segments[*index as usize], *word);
                let (bits, next_rank) = (u128::from(bits) << (rank % WORD_BITS), rank + word.count_ones() as usize);
                open_word |= bits as u64;
                buffer[rank / WORD_BITS] = open_word;
                let is_full = next_rank / WORD_BITS > rank / WORD_BITS;
                (open_word, rank) = (std::hint::select_unpredictable(is_full, (bits >> WORD_BITS) as u64, open_word), next_rank);
            }
            (buffer[rank / WORD_BITS], rank) = (open_word, 0);
            for (index, word) in side.indexes.iter().zip(&side.words) {
                let bits = u128::from(buffer[rank / WORD_BITS + 1]) << WORD_BITS | u128::from(buffer[rank / WORD_BITS]);
                segments[*index as usize] &= !simd::deposit_bits(simd, (bits >> (rank % WORD_BITS)) as u64, *word);
                rank += word.count_ones() as usize;
            }
        });
    }
}

impl SparseWords {
    fn new(segments: &Bitmap, part: &Part) -> Self {
        let rows = segments.deposit(&part.segment_ends).into_words();
        let (mut indexes, mut words): (Vec<_>, Vec<_>) = (0..).zip(rows).filter(|(_, word)| *word != 0).unzip();
        indexes.shrink_to_fit();
        words.shrink_to_fit();
        Self { indexes, words }
    }
}

/// Passes to `visit` each segment of `first`, in ascending order and after its key, with the segment of `second` that
/// has its user and, unless that part has no key, its key.
pub(super) fn visit_matching_segments(
    first: (&RowSource, &BoundPart),
    second: (&RowSource, &BoundPart),
    mut visit: impl FnMut(u32, usize, usize),
) -> Result<(), StorageError> {
    let (part, other, other_users, mut other_group) = (&*first.1.part, &*second.1.part, match_users(first, second)?, 0);
    for (group, &own_key) in part.group_keys.iter().enumerate() {
        let key = if second.0.key.is_some() { own_key } else { 0 };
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
    Ok(())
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
