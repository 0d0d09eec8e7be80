//! Numbers groups by the codes that one run gives the main field, so that reading its rows needs no lookup.
//!
//! A group has the [layout](IdLayout) of an index, with a code in place of the id of the main field.

use std::sync::Arc;

use super::key_table::KeyTable;
use crate::control::get_heap_bytes;
use crate::dictionary::CodeMap;
use crate::memory::charge_growth;
use crate::scan::events::source::FieldColumn;
use crate::scan::{Chunk, ChunkBuffer, IdLayout};

/// The codes of another run get a table unless it has this many times more.
const MAX_OTHER_CODE_RATIO: usize = 4;

#[derive(Clone)]
pub(super) struct RunCodes {
    pub code_map: Arc<CodeMap>,
    layout: IdLayout,
    /// The values that only other runs have. Their codes follow those of the run.
    other_ids: KeyTable,
    /// Per other run: the address of its code map, and for each of its codes that has occurred the own one plus 1. The
    /// plan keeps all code maps alive.
    other_runs: Vec<(usize, Vec<u32>)>,
}

impl RunCodes {
    pub fn new(code_map: Arc<CodeMap>, layout: IdLayout) -> Self {
        Self { code_map, layout, other_ids: KeyTable::default(), other_runs: Vec::new() }
    }

    #[inline]
    pub fn group_count(&self) -> usize {
        (self.code_map.code_count() + self.other_ids.keys().len()) * self.layout.minor_count as usize
    }

    #[inline]
    fn get_code(&mut self, id: u32) -> u32 {
        let code = self.code_map.find_code(id);
        code.unwrap_or_else(|| self.code_map.code_count() as u32 + self.other_ids.intern_key(id.into()))
    }

    pub fn get_group(&mut self, fields: &[FieldColumn], row: usize) -> u32 {
        let (main_index, code) = (self.layout.main_index, self.get_code(fields[self.layout.main_index].get_id(row)));
        self.layout.pack_ids(|index| if index == main_index { code } else { fields[index].get_id(row) })
    }

    #[inline]
    pub fn read_groups(&mut self, fields: &[FieldColumn], chunk: &Chunk, [groups, ids]: [&mut ChunkBuffer<u32>; 2]) {
        match &fields[self.layout.main_index] {
            FieldColumn::Text { codes, ids } if std::ptr::eq(*ids, &*self.code_map) => {
                chunk.read_codes(codes, groups);
            }
            FieldColumn::Text { codes, ids }
                if ids.code_count() <= MAX_OTHER_CODE_RATIO * self.code_map.code_count() =>
            {
                self.translate_other_codes(ids, chunk.read_codes(codes, groups));
            }
            FieldColumn::ConstantText(id) => groups.get_slice(chunk).fill(self.get_code(*id)),
            field => chunk.read_ids(field, groups).iter_mut().for_each(|id| *id = self.get_code(*id)),
        }
        self.layout.append_minor_ids(fields, chunk, [groups, ids]);
    }

    /// Replaces each of `codes`, which are those of `code_map`, by the own one.
    fn translate_other_codes(&mut self, code_map: &CodeMap, codes: &mut [u32]) {
        let address = std::ptr::from_ref(code_map).addr();
        let index = self.other_runs.iter().position(|run| run.0 == address).unwrap_or_else(|| {
            charge_growth(code_map.code_count() * size_of::<u32>());
            self.other_runs.push((address, vec![0; code_map.code_count()]));
            self.other_runs.len() - 1
        });
        let mut own_codes = std::mem::take(&mut self.other_runs[index].1);
        for code in codes {
            let own_code = &mut own_codes[*code as usize];
            if *own_code == 0 {
                *own_code = self.get_code(code_map.get_id(*code as usize)) + 1;
            }
            *code = *own_code - 1;
        }
        self.other_runs[index].1 = own_codes;
    }

    /// Replaces each of `groups` by its index.
    pub fn translate_groups(&self, groups: &mut [u32]) {
        let (code_count, minor_count) = (self.code_map.code_count() as u32, self.layout.minor_count);
        let get_id = |code: u32| match code.checked_sub(code_count) {
            Some(index) => self.other_ids.keys()[index as usize] as u32,
            None => self.code_map.get_id(code as usize),
        };
        if minor_count == 1 && self.other_ids.keys().is_empty() {
            self.code_map.translate_codes(groups);
        } else {
            groups
                .iter_mut()
                .for_each(|group| *group = get_id(*group / minor_count) * minor_count + *group % minor_count);
        }
    }

    pub fn memory_bytes(&self) -> usize {
        self.other_ids.memory_bytes() + self.other_runs.iter().map(|run| get_heap_bytes(&run.1)).sum::<usize>()
    }
}
