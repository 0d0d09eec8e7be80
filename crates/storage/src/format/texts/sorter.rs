//! Sorts strings and removes their duplicates.
//!
//! Text is interned, so only its distinct strings are sorted. UUIDs are mostly distinct, so they are sorted as numbers
//! and never hashed.

use std::hint::select_unpredictable;

use userseq_model::{DictionaryBuilder, TextColumn};

use super::short::{ShortKey, ShortTexts};
use super::text::TextForm;
use super::{SORTED_TEXT_BYTES, SORTED_UUID_BYTES, StoredText, TextBuffer};
use crate::build::sort_by_spread_key;
use crate::format::uuids::UuidStyle;
use crate::format::{IdBuffer, StyledUuid};

const PENDING_CODE: u32 = u32::MAX;
const MAX_PENDING_TEXT_COUNT: usize = 256;
/// Shorter lists are sorted by comparing their strings.
const MIN_RADIX_SORT_LEN: usize = 8;
const UUID_SAMPLE_INTERVAL: u64 = 64;
const MIN_UUID_SAMPLE_LEN: usize = 64;
/// Compressing a shorter string costs nearly as much as a long one, and saves a few bytes.
const MIN_LONG_TEXT_BYTES: usize = 16;
/// A smaller dictionary stays in the cache, so its order does not matter.
const MIN_REORDERED_LEN: usize = 4096;

/// The order of the distinct strings.
#[derive(Clone, Copy, Eq, PartialEq)]
pub(crate) enum TextOrder {
    /// Ascending bytewise.
    Sorted,
    /// Any, which is faster. UUIDs that are mostly distinct keep their few repeats.
    Arbitrary,
}

/// Collects strings, to each of which [`Self::finish`] gives a code.
#[derive(Default)]
pub(crate) struct TextSorter {
    /// Holds the strings, unless one was not short.
    short_texts: ShortTexts,
    has_long_text: bool,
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

/// The strings of a dictionary, in a [`TextOrder`].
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

    /// Counts the strings that were added, including duplicates.
    pub fn count_added(&self) -> usize {
        self.codes.len() + self.short_texts.count_pending()
    }

    /// Estimates the memory that sorting the added strings takes.
    #[inline]
    pub fn estimate_bytes(&self) -> usize {
        let texts = self.texts.entries();
        texts.byte_count()
            + self.pending_texts.byte_count()
            + (texts.len() + self.short_texts.count_entries()) * SORTED_TEXT_BYTES
            + self.uuids.len() * SORTED_UUID_BYTES
    }

    #[inline(always)]
    pub fn add(&mut self, text: StoredText) {
        match text.0 {
            TextForm::Plain(text) if !self.has_long_text => self.add_short(text),
            TextForm::Uuid(uuid) if Some(uuid.style) == self.style && uuid.has_letters() => self.add_uuid(uuid),
            _ => self.add_long(text),
        }
    }

    #[inline(always)]
    fn add_short(&mut self, text: &str) {
        match ShortKey::new(text) {
            Some(key) => self.short_texts.add(key, &mut self.codes),
            None => self.add_long(text.into()),
        }
    }

    #[cold]
    fn move_short_texts(&mut self) {
        let texts = std::mem::take(&mut self.short_texts).finish(TextOrder::Arbitrary, &mut self.codes);
        self.texts.intern_column(&texts, drop);
        (self.has_long_text, self.first_pending_index) = (true, self.codes.len());
    }

    fn add_long(&mut self, text: StoredText) {
        if !self.has_long_text {
            self.move_short_texts();
        }
        let text = text.spell(&mut self.buffer);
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
        if !self.has_long_text {
            let texts = self.short_texts.finish(order, &mut self.codes);
            let text_order = (0..texts.len() as u32).map(|index| (index, 0)).collect();
            return (SortedTexts { texts, text_order, uuids: Vec::new(), style: UuidStyle::Lowercase }, self.codes);
        }
        self.intern_pending_texts();
        let Self { texts, mut codes, style, mut uuids, .. } = self;
        let (texts, style) = (texts.into_entries(), style.unwrap_or(UuidStyle::Lowercase));
        if order == TextOrder::Arbitrary && texts.is_empty() && are_mostly_distinct(&uuids) {
            let codes = (1..=uuids.len() as u32).collect();
            return (SortedTexts { texts, text_order: Vec::new(), uuids, style }, codes);
        }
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

/// Judges from all copies of a sample of the values. Short lists never pass, since sorting them is cheap.
fn are_mostly_distinct(uuids: &[([u64; 2], u32)]) -> bool {
    let hashes = uuids.iter().map(|([high, low], _)| (high ^ low.rotate_left(32)).wrapping_mul(0x9E37_79B9_7F4A_7C15));
    let mut sample = Vec::from_iter(hashes.filter(|&hash| hash <= u64::MAX / UUID_SAMPLE_INTERVAL));
    sample.sort_unstable();
    sample.dedup();
    sample.len() >= MIN_UUID_SAMPLE_LEN && sample.len() * UUID_SAMPLE_INTERVAL as usize * 4 >= uuids.len() * 3
}

impl SortedTexts {
    /// Returns whether compressing the text is worth its time in a slice, which is read only once or twice.
    pub fn has_long_texts(&self) -> bool {
        self.texts.byte_count() >= self.texts.len() * MIN_LONG_TEXT_BYTES
    }

    /// Orders a large dictionary by the first use of each string in `codes`, which must use them all, and translates
    /// `codes`. The rare strings of a range of rows are then adjacent. Sorted UUIDs stay, since they are smaller so.
    pub fn order_by_first_use(&mut self, codes: &mut [u32]) {
        let is_uniform = self.uuids.is_empty() || (self.texts.is_empty() && !self.uuids.is_sorted());
        if !is_uniform || self.len() < MIN_REORDERED_LEN {
            return;
        }
        // Null has the code 0 in either order, so the other new codes are stored plus 1.
        let (mut new_codes, mut old_codes, mut count) = (vec![0; self.len() + 1], vec![0; self.len() + 2], 1);
        new_codes[0] = 1;
        for code in codes {
            let new_code = &mut new_codes[*code as usize];
            let is_new = *new_code == 0;
            old_codes[count as usize] = *code as usize;
            count += u32::from(is_new);
            *new_code = select_unpredictable(is_new, count, *new_code);
            *code = *new_code - 1;
        }
        let indexes = old_codes[1..count as usize].iter().map(|code| code - 1);
        if self.uuids.is_empty() {
            self.text_order = indexes.map(|index| self.text_order[index]).collect();
        } else {
            self.uuids = indexes.map(|index| self.uuids[index]).collect();
        }
    }

    /// Returns the strings, if all are UUIDs.
    pub(super) fn iter_uuids(&self) -> Option<impl Iterator<Item = StyledUuid>> {
        let uuids = self.uuids.iter().map(|&(halves, _)| StyledUuid { halves, style: self.style });
        self.texts.is_empty().then_some(uuids)
    }

    pub fn len(&self) -> usize {
        self.text_order.len() + self.uuids.len()
    }

    /// Calls `visit` with the strings in order, `page_len` at a time.
    pub(super) fn visit_pages<'a>(&'a self, page_len: usize, mut visit: impl FnMut(&[StoredText<'a>])) {
        let (mut text_count, mut uuid_count, mut page) = (0, 0, Vec::new());
        for start in (0..self.len()).step_by(page_len) {
            let (indexes, get_text) = (start..self.len().min(start + page_len), |index| self.texts.get(index as usize));
            page.clear();
            if self.uuids.is_empty() {
                let order = &self.text_order[indexes];
                self.texts.load_into_cache(order.iter().map(|&(index, _)| index as usize));
                page.extend(order.iter().map(|&(index, _)| StoredText::from(get_text(index))));
            } else {
                page.extend(indexes.map(|_| match self.text_order.get(text_count) {
                    Some(&(index, preceding_count)) if preceding_count as usize == uuid_count => {
                        text_count += 1;
                        get_text(index).into()
                    }
                    _ => {
                        uuid_count += 1;
                        StoredText(TextForm::Uuid(StyledUuid {
                            halves: self.uuids[uuid_count - 1].0,
                            style: self.style,
                        }))
                    }
                }));
            }
            visit(&page);
        }
    }

    /// Returns the strings, if they are already a column in this order.
    pub(super) fn as_column(&self) -> Option<&TextColumn> {
        (self.uuids.is_empty() && self.text_order.is_sorted()).then_some(&self.texts)
    }

    pub fn to_column(&self) -> TextColumn {
        let (mut column, buffer) = (TextColumn::default(), &mut TextBuffer::default());
        self.visit_pages(MAX_PENDING_TEXT_COUNT, |page| page.iter().for_each(|text| column.push(text.spell(buffer))));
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
