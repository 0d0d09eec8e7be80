//! Selects the events whose group passes a filter, whatever their period.

use std::sync::Arc;

use super::local_key::KeyReader;
use crate::control::get_heap_bytes;
use crate::scan::events::chunk::ChunkMask;
use crate::scan::{Chunk, Grouper, Plan};
use crate::top_groups::GroupFilter;

#[derive(Clone)]
pub(crate) struct GroupSelector {
    plan: Arc<Plan>,
    filter: Arc<GroupFilter>,
    grouper: Grouper,
    /// By group.
    is_selected: Vec<bool>,
    mask: ChunkMask,
}

impl GroupSelector {
    pub fn new(plan: &Arc<Plan>, filter: Arc<GroupFilter>) -> Self {
        // Testing a group costs as much as clearing this many bytes.
        const BYTES_PER_TEST: usize = 256;
        let grouper = Grouper::for_values(plan, BYTES_PER_TEST);
        Self { plan: plan.clone(), filter, grouper, is_selected: Vec::new(), mask: ChunkMask::default() }
    }

    /// Returns the selected events of `chunk`, if there are any.
    pub fn select_events<'a, 'mask>(&'mask mut self, chunk: &Chunk<'a, '_>) -> Option<Chunk<'a, 'mask>> {
        let group_count = self.grouper.read_groups(chunk).group_count;
        if self.is_selected.len() < group_count {
            let (reader, mut words) = (KeyReader::new(&self.plan), Vec::new());
            self.is_selected.extend((self.is_selected.len()..group_count).map(|group| {
                words.clear();
                self.grouper.get_key(group).write_values(&self.plan, &mut words);
                self.filter.contains(reader.hash_values(&words))
            }));
        }
        let is_selected = &self.is_selected[..];
        chunk.retain_events(self.grouper.get_last_groups(chunk), |group| is_selected[group as usize], &mut self.mask)
    }

    pub fn memory_bytes(&self) -> usize {
        self.grouper.memory_bytes() + get_heap_bytes(&self.is_selected)
    }
}
