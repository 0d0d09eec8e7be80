//! Counts few events by a text field with a large dictionary, without translating a code per event.
//!
//! The distinct codes of a run are translated together and in order, so each page of its dictionary is read once.

use std::sync::Arc;

use super::group_counts::GroupCounts;
use crate::control::get_heap_bytes;
use crate::dictionary::CodeMap;
use crate::memory::reserve_charged;
use crate::scan::{Chunk, ChunkBuffer, FieldColumn, Groups, KeyTable, Plan, Source};

#[derive(Clone, Default)]
pub(super) struct SparseCounts {
    /// That of the current run.
    code_map: Option<Arc<CodeMap>>,
    /// Numbers the groups of `counts`.
    codes: KeyTable,
    counts: GroupCounts,
    /// The id, the events and the users of each group of the earlier runs.
    rows: Vec<(u32, [u64; 2])>,
    buffers: [ChunkBuffer<u32>; 2],
}

impl SparseCounts {
    /// Prepares for users of `source` who have no events elsewhere. Returns false instead unless the only field of the
    /// breakdown is text that its run translates on demand.
    pub fn begin_source(&mut self, plan: &Plan, source: &Source) -> bool {
        let ([field], [FieldColumn::Text { ids, .. }, ..]) = (&plan.breakdown[..], &*source.fields) else {
            return false;
        };
        if ids.get_ids().is_some() {
            return false;
        }
        if !self.code_map.as_deref().is_some_and(|code_map| std::ptr::eq(code_map, *ids)) {
            self.finish_run();
            self.code_map = Some(field.share_code_map(ids));
        }
        self.counts.begin_batch(source.section.entry_count());
        true
    }

    /// Counts the events of `chunk`, whose users have `entries`.
    pub fn add_events(&mut self, chunk: &Chunk, entries: &[u32]) {
        let FieldColumn::Text { codes, .. } = &chunk.source.fields[0] else { unreachable!("the source has codes") };
        let [code_buffer, group_buffer] = &mut self.buffers;
        let groups = group_buffer.get_slice(chunk);
        self.codes.intern_keys(chunk.read_codes(codes, code_buffer), u64::from, groups);
        self.counts.add_small_users(Groups::new(groups, self.codes.keys().len()), entries);
    }

    fn finish_run(&mut self) {
        let Some(code_map) = self.code_map.take() else { return };
        let (codes, start) = (std::mem::take(&mut self.codes), self.rows.len());
        reserve_charged(&mut self.rows, start + codes.keys().len());
        std::mem::take(&mut self.counts).finish(|group, counts| self.rows.push((codes.keys()[group] as u32, counts)));
        let mut ids = Vec::from_iter(self.rows[start..].iter().map(|(code, _)| *code));
        code_map.translate_codes(&mut ids);
        self.rows[start..].iter_mut().zip(ids).for_each(|(row, id)| row.0 = id);
    }

    /// Returns ids, which may repeat, with their events and users.
    pub fn finish(mut self) -> Vec<(u32, [u64; 2])> {
        self.finish_run();
        self.rows
    }

    pub fn memory_bytes(&self) -> usize {
        self.codes.memory_bytes() + self.counts.memory_bytes() + get_heap_bytes(&self.rows)
    }
}
