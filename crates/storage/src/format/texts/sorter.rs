//! Sorts strings and removes their duplicates.
//!
//! Text is interned, so only its distinct strings are sorted. UUIDs are mostly distinct, so they are sorted as numbers
//! and never hashed.

use userseq_model::{DictionaryBuilder, TextColumn};

use super::text::TextForm;
use super::{StoredText, TextBuffer};
use crate::build::sort_by_spread_key;
use crate::format::uuids::UuidStyle;
use crate::format::{IdBuffer, StyledUuid};

const PENDING_CODE: u32 = u32::MAX;
const MAX_PENDING_TEXT_COUNT: usize = 256;
/// Shorter lists are sorted by comparing their strings.
const MIN_RADIX_SORT_LEN: usize = 8;

/// The order of the distinct strings.
#[derive(Clone, Copy, Eq, PartialEq)]
pub(crate) enum TextOrder {
    /// Ascending bytewise.
    Sorted,
    /// Only the UUIDs are sorted, which is faster.
    Arbitrary,
}

/// Collects strings, to each of which [`Self::finish`] gives a code.
#[derive(Default)]
pub(crate) struct TextSorter {
    texts: DictionaryBuilder,
    /// Text that is not interned yet.
    pending_texts: TextColumn,
    /// For each string that was added, its code in `texts`, or else 0 or [`PENDING_CODE`].
    codes: Vec<u32>,
    first_pending_index: usize,
    /// That of the first UUID with a letter. UUIDs of other styles, and those without a letter, count as text.
    style: Option<UuidStyle>,
    /// The halves of each UUID, and its index in `codes`.
    uuids: Vec<([u64; 2], u32)>,
    buffer: TextBuffer,
}

/// Distinct strings in a [`TextOrder`].
pub(crate) struct SortedTexts {
    /// In no particular order.
    pub(super) texts: TextColumn,
    /// For each of `texts` in that order, its index there and the number of UUIDs that precede it.
    text_order: Vec<(u32, u32)>,
    uuids: Vec<([u64; 2], u32)>,
    style: UuidStyle,
}

impl TextSorter {
    /// Reserves memory for `count` more strings, which saves copying the lists as they grow. Only the part that is
    /// used takes physical memory.
    pub fn reserve(&mut self, count: usize) {
        self.codes.reserve(count);
        self.uuids.reserve(count);
    }

    #[inline]
    pub fn add(&mut self, text: StoredText) {
        let text = match text.0 {
            TextForm::Uuid(uuid) if Some(uuid.style) == self.style && uuid.has_letters() => return self.add_uuid(uuid),
            _ => text.spell(&mut self.buffer),
        };
        match StyledUuid::parse(text) {
            Some(uuid) if uuid.has_letters() && *self.style.get_or_insert(uuid.style) == uuid.style => {
                self.add_uuid(uuid)
            }
            _ if self.texts.fits_cache() => {
                self.codes.push(self.texts.intern(text));
                self.first_pending_index = self.codes.len();
            }
            _ => {
                self.pending_texts.push(text);
                self.codes.push(PENDING_CODE);
                if self.pending_texts.len() == MAX_PENDING_TEXT_COUNT {
                    self.intern_pending_texts();
                }
            }
        }
    }

    #[inline]
    fn add_uuid(&mut self, uuid: StyledUuid) {
        self.uuids.push((uuid.halves, self.codes.len() as u32));
        self.codes.push(0);
    }

    fn intern_pending_texts(&mut self) {
        let mut pending_codes = self.codes[self.first_pending_index..].iter_mut().filter(|code| **code == PENDING_CODE);
        self.texts
            .intern_column(&self.pending_texts, |code| *pending_codes.next().expect("each text has a code") = code);
        self.pending_texts.clear();
        self.first_pending_index = self.codes.len();
    }

    /// Returns the distinct strings, and the code of each string that was added: 1 plus its index among them.
    pub fn finish(mut self, order: TextOrder) -> (SortedTexts, Vec<u32>) {
        self.intern_pending_texts();
        let Self { texts, mut codes, style, mut uuids, .. } = self;
        let (texts, style) = (texts.into_entries(), style.unwrap_or(UuidStyle::Lowercase));
        sort_by_spread_key(&mut uuids, &mut Vec::new(), |(halves, _)| halves[0]);
        uuids.chunk_by_mut(|left, right| left.0[0] == right.0[0]).for_each(<[_]>::sort_unstable);

        let text_indexes = match order {
            TextOrder::Sorted => sort_texts(&texts),
            TextOrder::Arbitrary => (0..texts.len() as u32).collect(),
        };
        // The code of each UUID is its index among the distinct ones, plus the texts that precede it.
        let mut uuid_codes = Vec::with_capacity(uuids.len());
        let (mut text_order, mut text_codes) = (Vec::with_capacity(texts.len()), vec![0; texts.len() + 1]);
        let (mut start, mut distinct_count) = (0, 0);
        for text_index in text_indexes.into_iter().map(Some).chain([None]) {
            let end = text_index.map_or(uuids.len(), |index| {
                let precedes = |&(halves, _): &_| {
                    StyledUuid { halves, style }.spell(&mut IdBuffer::default()) < texts.get(index as usize)
                };
                if order == TextOrder::Sorted { start + uuids[start..].partition_point(precedes) } else { 0 }
            });
            for index in start..end {
                distinct_count += u32::from(index == 0 || uuids[index - 1].0 != uuids[index].0);
                uuid_codes.push(distinct_count + text_order.len() as u32);
            }
            start = end;
            if let Some(index) = text_index {
                text_order.push((index, distinct_count));
                text_codes[index as usize + 1] = distinct_count + text_order.len() as u32;
            }
        }
        codes.iter_mut().for_each(|code| *code = text_codes[*code as usize]);
        uuids.iter().zip(uuid_codes).for_each(|(&(_, index), code)| codes[index as usize] = code);
        uuids.dedup_by_key(|uuid| uuid.0);
        (SortedTexts { texts, text_order, uuids, style }, codes)
    }
}

impl SortedTexts {
    pub fn len(&self) -> usize {
        self.text_order.len() + self.uuids.len()
    }

    pub fn iter(&self) -> impl Iterator<Item = StoredText<'_>> {
        let (mut text_count, mut uuid_count) = (0, 0);
        (0..self.len()).map(move |_| match self.text_order.get(text_count) {
            Some(&(index, preceding_count)) if preceding_count as usize == uuid_count => {
                text_count += 1;
                self.texts.get(index as usize).into()
            }
            _ => {
                uuid_count += 1;
                StoredText(TextForm::Uuid(StyledUuid { halves: self.uuids[uuid_count - 1].0, style: self.style }))
            }
        })
    }

    /// Returns the strings, if they are already a column in this order.
    pub(super) fn as_column(&self) -> Option<&TextColumn> {
        (self.uuids.is_empty() && self.text_order.is_sorted()).then_some(&self.texts)
    }

    pub fn to_column(&self) -> TextColumn {
        let (mut column, buffer) = (TextColumn::default(), &mut TextBuffer::default());
        self.iter().for_each(|text| column.push(text.spell(buffer)));
        column
    }
}

/// Returns the indexes of `texts` in the order of their strings.
///
/// It sorts by 8 bytes at a time, held beside the indexes, and skips the prefix that a group of strings has in common.
pub(crate) fn sort_texts(texts: &TextColumn) -> Vec<u32> {
    let mut items = Vec::from_iter((0..texts.len() as u32).map(|index| (0u64, index)));
    let mut pending_groups = vec![(0..texts.len(), 0)];
    while let Some((range, depth)) = pending_groups.pop() {
        let group = &mut items[range.clone()];
        let get_bytes = |index: u32| texts.get(index as usize).as_bytes();
        let get_suffix = |index: u32, depth: usize| get_bytes(index).get(depth..).unwrap_or_default();
        if group.len() < MIN_RADIX_SORT_LEN || group.iter().all(|item| get_suffix(item.1, depth).is_empty()) {
            group.sort_unstable_by_key(|item| get_bytes(item.1));
            continue;
        }
        let mut prefix = get_suffix(group[0].1, depth);
        for suffix in group.iter().map(|item| get_suffix(item.1, depth)) {
            if prefix.is_empty() {
                break;
            } else if !suffix.starts_with(prefix) {
                prefix = &prefix[..prefix.iter().zip(suffix).take_while(|(left, right)| left == right).count()];
            }
        }
        let depth = depth + prefix.len();
        group.iter_mut().for_each(|item| item.0 = read_sort_key(get_suffix(item.1, depth)));
        group.sort_unstable_by_key(|item| item.0);
        let mut start = range.start;
        for tied in group.chunk_by(|left, right| left.0 == right.0) {
            pending_groups.extend((tied.len() > 1).then(|| (start..start + tied.len(), depth + size_of::<u64>())));
            start += tied.len();
        }
    }
    items.into_iter().map(|item| item.1).collect()
}

/// Returns the first 8 of `bytes`, padded with zeros, as a big-endian number.
#[inline]
fn read_sort_key(bytes: &[u8]) -> u64 {
    match bytes.first_chunk() {
        Some(&first) => u64::from_be_bytes(first),
        None => bytes.iter().zip((0..8).rev()).fold(0, |key, (&byte, shift)| key | u64::from(byte) << (8 * shift)),
    }
}
