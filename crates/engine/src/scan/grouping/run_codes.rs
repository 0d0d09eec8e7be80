//! Numbers the values of a text field by the codes of one run, so that reading the groups of its rows needs no lookup.

use std::sync::Arc;

use super::key_table::KeyTable;
use crate::dictionary::CodeMap;
use crate::scan::events::source::FieldColumn;
use crate::scan::{Chunk, ChunkBuffer};

#[derive(Clone)]
pub(super) struct RunCodes {
    pub code_map: Arc<CodeMap>,
    /// The values that only other runs have. Their groups follow the codes.
    other_ids: KeyTable,
}

impl RunCodes {
    pub fn new(code_map: Arc<CodeMap>) -> Self {
        Self { code_map, other_ids: KeyTable::default() }
    }

    #[inline]
    pub fn group_count(&self) -> usize {
        self.code_map.code_count() + self.other_ids.keys().len()
    }

    #[inline]
    pub fn get_group(&mut self, id: u32) -> u32 {
        let code = self.code_map.find_code(id);
        code.unwrap_or_else(|| self.code_map.code_count() as u32 + self.other_ids.intern_key(id.into()))
    }

    #[inline]
    pub fn read_groups(&mut self, field: &FieldColumn, chunk: &Chunk, groups: &mut ChunkBuffer<u32>) {
        match field {
            FieldColumn::Text { codes, ids } if std::ptr::eq(*ids, &*self.code_map) => {
                chunk.read_codes(codes, groups);
            }
            FieldColumn::ConstantText(id) => groups.get_slice(chunk).fill(self.get_group(*id)),
            _ => chunk.read_ids(field, groups).iter_mut().for_each(|id| *id = self.get_group(*id)),
        }
    }

    /// Replaces each of the ascending `groups` by its id.
    pub fn translate_groups(&self, groups: &mut [u32]) {
        let code_count = self.code_map.code_count();
        let (codes, others) = groups.split_at_mut(groups.partition_point(|group| (*group as usize) < code_count));
        self.code_map.translate_codes(codes);
        others.iter_mut().for_each(|group| *group = self.other_ids.keys()[*group as usize - code_count] as u32);
    }

    pub fn memory_bytes(&self) -> usize {
        self.other_ids.memory_bytes()
    }
}
