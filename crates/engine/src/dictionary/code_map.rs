//! Maps the dictionary codes of one run to the ids of the node.

use std::ops::Range;
use std::sync::atomic::{AtomicU32, AtomicUsize, Ordering};
use std::sync::{Arc, Weak};

use userseq_model::TextColumn;
use userseq_storage::{Run, StorageError};

use super::{SharedDictionary, Strings};
use crate::memory::{abort_scan, charge_shared_growth};
use crate::scan::simd::prefetch_elements;

/// Consecutive codes cost several times less each than scattered ones. So once one code in this many has been asked
/// for, a code is translated with its whole block.
const BLOCK_TRANSLATION_DIVISOR: usize = 16;
const BLOCK_CODE_COUNT: usize = 1024;

pub(crate) enum CodeMap {
    /// The id of each code.
    Eager(Box<[u32]>),
    Lazy(LazyCodeMap),
}

/// Translates the codes that scans meet, on their threads, so a query pays only for the strings that it touches.
pub(crate) struct LazyCodeMap {
    /// Per code: its id plus one, or 0 if it is not translated yet.
    entries: Box<[AtomicU32]>,
    translated_count: AtomicUsize,
    run: Weak<Run>,
    property_index: usize,
    strings: SharedDictionary,
}

impl CodeMap {
    pub(super) fn new(
        run: &Arc<Run>,
        property_index: usize,
        strings: &SharedDictionary,
        max_eager_code_count: usize,
    ) -> Result<Self, StorageError> {
        let code_count = run.open_reader().dictionary(property_index)?.len() + 1;
        charge_shared_growth(code_count * size_of::<u32>());
        if code_count <= max_eager_code_count {
            let ids =
                Strings::intern_all(strings, &read_texts(run, property_index, &Codes::Consecutive(1..code_count))?);
            return Ok(Self::Eager(std::iter::once(0).chain(ids).collect()));
        }
        // SAFETY: zero bytes are a valid `AtomicU32`. Unlike written zeros, they leave fresh pages untouched.
        let entries: Box<[AtomicU32]> = unsafe { Box::new_zeroed_slice(code_count).assume_init() };
        entries[0].store(1, Ordering::Relaxed);
        let (run, strings) = (Arc::downgrade(run), strings.clone());
        Ok(Self::Lazy(LazyCodeMap { entries, translated_count: 0.into(), run, property_index, strings }))
    }

    /// Counts the code of null too.
    pub fn code_count(&self) -> usize {
        match self {
            Self::Eager(ids) => ids.len(),
            Self::Lazy(map) => map.entries.len(),
        }
    }

    /// Returns the id of each code, unless they are translated on demand.
    #[inline]
    pub fn get_ids(&self) -> Option<&[u32]> {
        if let Self::Eager(ids) = self { Some(ids) } else { None }
    }

    /// Returns the id of `code` if it has been translated.
    #[inline]
    pub fn find_id(&self, code: usize) -> Option<u32> {
        match self {
            Self::Eager(ids) => Some(ids[code]),
            Self::Lazy(map) => map.find_id(code),
        }
    }

    #[inline(always)]
    pub fn get_id(&self, code: usize) -> u32 {
        match self {
            Self::Eager(ids) => ids[code],
            Self::Lazy(map) => map.find_id(code).unwrap_or_else(|| {
                let mut codes = [code as u32];
                map.translate_new_codes(&mut codes);
                codes[0]
            }),
        }
    }

    /// Replaces each of `codes` by its id.
    #[inline]
    pub fn translate_codes(&self, codes: &mut [u32]) {
        match self {
            Self::Eager(ids) => codes.iter_mut().for_each(|code| *code = ids[*code as usize]),
            Self::Lazy(map) => {
                let entries = &map.entries[..];
                prefetch_elements(entries, codes.iter().map(|code| *code as usize));
                for index in 0..codes.len() {
                    let Some(id) = entries[codes[index] as usize].load(Ordering::Acquire).checked_sub(1) else {
                        return map.translate_new_codes(&mut codes[index..]);
                    };
                    codes[index] = id;
                }
            }
        }
    }
}

impl LazyCodeMap {
    #[inline(always)]
    fn find_id(&self, code: usize) -> Option<u32> {
        self.entries[code].load(Ordering::Acquire).checked_sub(1)
    }

    /// Like [`CodeMap::translate_codes`], for `codes` of which some have no id yet.
    #[cold]
    fn translate_new_codes(&self, codes: &mut [u32]) {
        let is_new = |code: &usize| self.find_id(*code).is_none();
        let mut new_codes = Vec::from_iter(codes.iter().map(|code| *code as usize).filter(is_new));
        if self.translated_count.load(Ordering::Relaxed) * BLOCK_TRANSLATION_DIVISOR < self.entries.len() {
            new_codes.sort_unstable();
            new_codes.dedup();
            self.add_entries(Codes::Scattered(new_codes));
        } else {
            for start in new_codes.into_iter().filter(is_new).map(|code| code - code % BLOCK_CODE_COUNT) {
                self.add_entries(Codes::Consecutive(start.max(1)..self.entries.len().min(start + BLOCK_CODE_COUNT)));
            }
        }
        codes.iter_mut().for_each(|code| *code = self.find_id(*code as usize).expect("the code was translated above"));
    }

    fn add_entries(&self, codes: Codes) {
        let run = self.run.upgrade().expect("a scan holds the runs that it reads");
        let texts = read_texts(&run, self.property_index, &codes).unwrap_or_else(|error| abort_scan(error.into()));
        let ids = Strings::intern_all(&self.strings, &texts);
        self.translated_count.fetch_add(ids.len(), Ordering::Relaxed);
        let store_id = |(code, id): (usize, u32)| self.entries[code].store(id + 1, Ordering::Release);
        match codes {
            Codes::Consecutive(codes) => codes.zip(ids).for_each(store_id),
            Codes::Scattered(codes) => codes.into_iter().zip(ids).for_each(store_id),
        }
    }
}

/// Ascending codes other than that of null.
enum Codes {
    Consecutive(Range<usize>),
    Scattered(Vec<usize>),
}

fn read_texts(run: &Arc<Run>, property_index: usize, codes: &Codes) -> Result<TextColumn, StorageError> {
    let (reader, mut texts) = (run.open_reader(), TextColumn::default());
    let (dictionary, add_text) = (reader.dictionary(property_index)?, |_, text: &str| texts.push(text));
    match codes {
        Codes::Consecutive(codes) => dictionary.visit_texts(codes.start - 1..codes.end - 1, add_text)?,
        Codes::Scattered(codes) => dictionary.visit_entries(codes.iter().map(|code| code - 1), add_text)?,
    }
    Ok(texts)
}
