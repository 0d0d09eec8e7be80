//! Remembers the hashed group of each code of the run being scanned.
//!
//! An event then takes one lookup, which is in the first-level cache for the few values that its user repeats, instead
//! of one for its id and one in a hash table.

use crate::control::get_heap_bytes;
use crate::dictionary::CodeMap;
use crate::memory::reserve_charged;
use crate::scan::simd::vectorize;

/// The table moves to another run after one event of that run for this many of its codes.
const MAX_CODES_PER_EVENT: usize = 32;
const UNKNOWN_GROUP: u32 = u32::MAX;

#[derive(Clone, Default)]
pub(super) struct CodeGroups {
    /// The address of the code map that `groups` is for. The plan keeps all code maps alive.
    code_map_address: usize,
    groups: Vec<u32>,
    /// The events of other runs, less those of this one.
    other_event_count: usize,
    /// The indexes and the codes of the events of one chunk whose groups were unknown.
    new_indexes: Vec<u32>,
    new_codes: Vec<u32>,
    new_ids: Vec<u32>,
    new_groups: Vec<u32>,
}

impl CodeGroups {
    /// Returns whether the table is for `code_map`, of which `event_count` events are next. It may move there.
    #[inline]
    pub fn select_run(&mut self, code_map: &CodeMap, event_count: usize) -> bool {
        let address = std::ptr::from_ref(code_map).addr();
        if address == self.code_map_address {
            self.other_event_count = self.other_event_count.saturating_sub(event_count);
            return true;
        }
        self.other_event_count += event_count;
        if self.other_event_count * MAX_CODES_PER_EVENT < code_map.code_count() {
            return false;
        }
        self.groups.clear();
        reserve_charged(&mut self.groups, code_map.code_count());
        self.groups.resize(code_map.code_count(), UNKNOWN_GROUP);
        (self.code_map_address, self.other_event_count) = (address, 0);
        true
    }

    /// Sets `groups` to those of `codes`, of the selected `code_map`. `intern_ids` finds the groups of new ones.
    #[inline]
    pub fn read_groups(
        &mut self,
        code_map: &CodeMap,
        codes: &[u32],
        groups: &mut [u32],
        intern_ids: impl FnOnce(&[u32], &mut [u32]),
    ) {
        let Self { groups: known_groups, new_indexes, new_codes, new_ids, new_groups, .. } = self;
        let known_groups = &mut known_groups[..];
        groups.iter_mut().zip(codes).for_each(|(group, code)| *group = known_groups[*code as usize]);
        new_indexes.clear();
        vectorize(
            #[inline(always)]
            || {
                for (block, start) in groups.chunks(64).zip((0..).step_by(64)) {
                    let mut bits = block
                        .iter()
                        .zip(0..)
                        .fold(0u64, |bits, (group, bit)| bits | u64::from(*group == UNKNOWN_GROUP) << bit);
                    while bits != 0 {
                        new_indexes.push(start + bits.trailing_zeros());
                        bits &= bits - 1;
                    }
                }
            },
        );
        // A placeholder marks the codes that are listed already.
        new_codes.clear();
        for index in &*new_indexes {
            let code = codes[*index as usize];
            crate::scan::WorkList::push_if(
                new_codes,
                std::mem::take(&mut known_groups[code as usize]) == UNKNOWN_GROUP,
                code,
            );
        }
        new_ids.clone_from(new_codes);
        code_map.translate_codes(new_ids);
        new_groups.resize(new_ids.len(), 0);
        intern_ids(new_ids, new_groups);
        new_codes.iter().zip(&*new_groups).for_each(|(code, group)| known_groups[*code as usize] = *group);
        new_indexes.iter().for_each(|index| groups[*index as usize] = known_groups[codes[*index as usize] as usize]);
    }

    pub fn memory_bytes(&self) -> usize {
        get_heap_bytes(&self.groups)
    }
}
