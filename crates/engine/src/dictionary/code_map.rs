//! Maps the dictionary codes of one run to the ids of the node.

use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock, Weak};

use hashbrown::HashTable;
use userseq_model::TextColumn;
use userseq_storage::{Run, StorageError};

use super::{SharedDictionary, Strings};
use crate::memory::{TemporaryCharge, abort_scan, charge_shared_growth};
use crate::scan::simd::prefetch_address;

/// Consecutive codes cost several times less each than scattered ones. So once one code in this many has been asked
/// for, all are translated.
const FULL_TRANSLATION_DIVISOR: usize = 32;
/// The codes that are interned together. With fewer, threads spend their time handing over the dictionary's lock.
const BLOCK_CODE_COUNT: usize = 8192;

pub(crate) struct CodeMap {
    ids: Ids,
    /// The codes other than that of null, by the hash of their id. It is built on its first use.
    codes: OnceLock<HashTable<u32>>,
}

enum Ids {
    /// The id of each code.
    Eager(Box<[u32]>),
    Lazy(LazyCodeMap),
}

/// Translates the codes that scans meet, on their threads, so a query pays only for the strings that it touches.
struct LazyCodeMap {
    /// Per code: its id plus one, or 0 if it is not translated yet.
    entries: Box<[AtomicU32]>,
    translated_count: AtomicUsize,
    /// The first block that [`Self::translate_all`] has not begun, and whether a call of it has ended.
    next_block: AtomicUsize,
    is_complete: AtomicBool,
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
        // A derived dictionary that is not pinned is built again.
        let (reader, build_charge) = (run.open_reader(), TemporaryCharge::begin());
        let code_count = reader.dictionary(property_index)?.len() + 1;
        drop(build_charge);
        charge_shared_growth(code_count * size_of::<u32>());
        if code_count <= max_eager_code_count {
            let ids =
                Strings::intern_all(strings, &read_texts(run, property_index, &Codes::Consecutive(1..code_count))?);
            return Ok(Self { ids: Ids::Eager(std::iter::once(0).chain(ids).collect()), codes: OnceLock::new() });
        }
        // SAFETY: zero bytes are a valid `AtomicU32`. Unlike written zeros, they leave fresh pages untouched.
        let entries: Box<[AtomicU32]> = unsafe { Box::new_zeroed_slice(code_count).assume_init() };
        entries[0].store(1, Ordering::Relaxed);
        let (run, strings) = (Arc::downgrade(run), strings.clone());
        let (translated_count, next_block, is_complete) = Default::default();
        let map = LazyCodeMap { entries, translated_count, next_block, is_complete, run, property_index, strings };
        Ok(Self { ids: Ids::Lazy(map), codes: OnceLock::new() })
    }

    pub(super) fn memory_bytes(&self) -> usize {
        self.code_count() * size_of::<u32>() + self.codes.get().map_or(0, HashTable::allocation_size)
    }

    /// Translates every code. Threads that call this at the same time divide the work.
    pub fn translate_all(&self) {
        if let Ids::Lazy(map) = &self.ids {
            map.translate_all();
        }
    }

    /// Returns the code of `id`, if the run has its string.
    #[inline]
    pub fn find_code(&self, id: u32) -> Option<u32> {
        if id == 0 {
            return Some(0);
        }
        let codes = self.codes.get_or_init(|| self.index_codes());
        codes.find(hash_id(id), |code| self.get_id(*code as usize) == id).copied()
    }

    #[cold]
    fn index_codes(&self) -> HashTable<u32> {
        self.translate_all();
        charge_shared_growth(2 * self.code_count() * size_of::<u32>());
        let mut codes = HashTable::with_capacity(self.code_count());
        let hash_code = |code: &u32| hash_id(self.get_id(*code as usize));
        (1..self.code_count() as u32).for_each(|code| _ = codes.insert_unique(hash_code(&code), code, hash_code));
        codes
    }

    /// Counts the code of null too.
    pub fn code_count(&self) -> usize {
        match &self.ids {
            Ids::Eager(ids) => ids.len(),
            Ids::Lazy(map) => map.entries.len(),
        }
    }

    /// Returns the id of each code, unless they are translated on demand.
    #[inline]
    pub fn get_ids(&self) -> Option<&[u32]> {
        if let Ids::Eager(ids) = &self.ids { Some(ids) } else { None }
    }

    /// Returns the id of `code` if it has been translated.
    #[inline]
    pub fn find_id(&self, code: usize) -> Option<u32> {
        match &self.ids {
            Ids::Eager(ids) => Some(ids[code]),
            Ids::Lazy(map) => map.find_id(code),
        }
    }

    /// Prepares for [`Self::get_id`], and returns `code`.
    #[inline(always)]
    pub fn prefetch_id(&self, code: u32) -> u32 {
        if let Ids::Lazy(map) = &self.ids {
            prefetch_address(map.entries.as_ptr().wrapping_add(code as usize).cast());
        }
        code
    }

    #[inline(always)]
    pub fn get_id(&self, code: usize) -> u32 {
        match &self.ids {
            Ids::Eager(ids) => ids[code],
            Ids::Lazy(map) => map.find_id(code).unwrap_or_else(|| {
                let mut codes = [code as u32];
                map.translate_new_codes(&mut codes);
                codes[0]
            }),
        }
    }

    /// Replaces each of `codes` by its id.
    #[inline]
    pub fn translate_codes(&self, codes: &mut [u32]) {
        match &self.ids {
            Ids::Eager(ids) => replace_codes(codes, |code| ids[code]),
            Ids::Lazy(LazyCodeMap { entries, is_complete, .. }) if is_complete.load(Ordering::Acquire) => {
                let entries = &entries[..];
                replace_codes(codes, |code| entries[code].load(Ordering::Relaxed) - 1);
            }
            Ids::Lazy(map) => {
                let entries = &map.entries[..];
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
        if self.translated_count.load(Ordering::Relaxed) * FULL_TRANSLATION_DIVISOR < self.entries.len() {
            new_codes.sort_unstable();
            new_codes.dedup();
            self.add_entries(Codes::Scattered(new_codes));
        } else {
            self.translate_all();
        }
        codes.iter_mut().for_each(|code| *code = self.find_id(*code as usize).expect("the code was translated above"));
    }

    fn translate_all(&self) {
        if !self.is_complete.load(Ordering::Acquire) {
            let claim_block = || self.next_block.fetch_add(1, Ordering::Relaxed) * BLOCK_CODE_COUNT;
            for start in std::iter::repeat_with(claim_block).take_while(|start| *start < self.entries.len()) {
                (start..self.entries.len().min(start + BLOCK_CODE_COUNT))
                    .for_each(|code| self.translate_block_of(code));
            }
            // Other threads may be late with their blocks, or their scans may have failed.
            (0..self.entries.len()).for_each(|code| self.translate_block_of(code));
            self.is_complete.store(true, Ordering::Release);
        }
    }

    /// Does nothing if `code` has been translated.
    #[inline]
    fn translate_block_of(&self, code: usize) {
        if self.find_id(code).is_none() {
            let start = code - code % BLOCK_CODE_COUNT;
            self.add_entries(Codes::Consecutive(start.max(1)..self.entries.len().min(start + BLOCK_CODE_COUNT)));
        }
    }

    #[inline(never)]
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

/// The control of a loop costs as much as a look-up, so each iteration takes several.
#[inline(always)]
fn replace_codes(codes: &mut [u32], get_id: impl Fn(usize) -> u32) {
    let (blocks, other_codes) = codes.as_chunks_mut::<8>();
    for block in blocks {
        block.iter_mut().for_each(|code| *code = get_id(*code as usize));
    }
    other_codes.iter_mut().for_each(|code| *code = get_id(*code as usize));
}

#[inline]
fn hash_id(id: u32) -> u64 {
    std::hash::BuildHasher::hash_one(&foldhash::fast::FixedState::default(), id)
}

/// Ascending codes other than that of null.
enum Codes {
    Consecutive(Range<usize>),
    Scattered(Vec<usize>),
}

fn read_texts(run: &Arc<Run>, property_index: usize, codes: &Codes) -> Result<TextColumn, StorageError> {
    let (reader, mut texts) = (run.open_reader(), TextColumn::default());
    let _build_charge = TemporaryCharge::begin();
    let (dictionary, add_text) = (reader.dictionary(property_index)?, |_, text: &str| texts.push(text));
    match codes {
        Codes::Consecutive(codes) => dictionary.visit_texts(codes.start - 1..codes.end - 1, add_text)?,
        Codes::Scattered(codes) => dictionary.visit_entries(codes.iter().map(|code| code - 1), add_text)?,
    }
    Ok(texts)
}
