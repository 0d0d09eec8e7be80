//! Selects the events whose group may pass a filter, whatever their period.

use std::sync::{Arc, OnceLock};

use super::local_key::KeyReader;
use crate::control::get_heap_bytes;
use crate::dictionary::CodeMap;
use crate::memory::charge_shared_growth;
use crate::scan::events::chunk::ChunkMask;
use crate::scan::events::source::FieldColumn;
use crate::scan::{Chunk, ChunkBuffer, Grouper, Plan};
use crate::top_groups::GroupFilter;

/// Testing a group costs as much as clearing this many bytes.
const BYTES_PER_TEST: usize = 256;

#[derive(Clone)]
pub(crate) struct GroupSelector {
    plan: Arc<Plan>,
    filter: Arc<GroupFilter>,
    /// For a single text field: per run, whether each code is selected. The threads share them.
    selected_codes: Arc<[OnceLock<Box<[bool]>>]>,
    /// The same for the ids that the node had at the first of those.
    selected_ids: Arc<OnceLock<Vec<bool>>>,
    /// A run with the code map of the latest chunk.
    run_index: usize,
    codes: ChunkBuffer<u32>,
    /// For any other breakdown.
    grouper: Grouper,
    is_selected: Vec<bool>,
    mask: ChunkMask,
}

impl GroupSelector {
    pub fn new(plan: &Arc<Plan>, filter: Arc<GroupFilter>) -> Self {
        let grouper = Grouper::for_values(plan, BYTES_PER_TEST);
        let selected_codes = plan.runs.iter().map(|_| OnceLock::new()).collect();
        let (selected_ids, codes, is_selected, mask) = Default::default();
        Self {
            plan: plan.clone(),
            filter,
            selected_codes,
            selected_ids,
            run_index: 0,
            codes,
            grouper,
            is_selected,
            mask,
        }
    }

    /// Returns the selected events of `chunk`, if there are any.
    pub fn select_events<'a, 'mask>(&'mask mut self, chunk: &Chunk<'a, '_>) -> Option<Chunk<'a, 'mask>> {
        if let [FieldColumn::Text { codes, ids }] = &chunk.source.fields[..self.plan.breakdown.len()] {
            let (code_maps, is_own_map) =
                (&self.plan.breakdown[0].code_maps, |map: &Arc<_>| std::ptr::eq(&**map, *ids));
            if !is_own_map(&code_maps[self.run_index]) {
                self.run_index = code_maps.iter().position(is_own_map).expect("the plan has every code map");
            }
            let is_selected = self.selected_codes[self.run_index].get_or_init(|| self.select_codes(ids));
            return chunk.retain_events(chunk.read_codes(codes, &mut self.codes), is_selected, &mut self.mask);
        }
        let group_count = self.grouper.read_groups(chunk).group_count;
        if self.is_selected.len() < group_count {
            let (reader, mut words) = (KeyReader::new(&self.plan), Vec::new());
            self.is_selected.extend((self.is_selected.len()..group_count).map(|group| {
                words.clear();
                self.grouper.get_key(group).write_values(&self.plan, &mut words);
                self.filter.contains(reader.hash_values(&words))
            }));
        }
        chunk.retain_events(self.grouper.get_last_groups(chunk), &self.is_selected, &mut self.mask)
    }

    /// A code that no scan has translated is selected, rather than translated for the test.
    fn select_codes(&self, code_map: &CodeMap) -> Box<[bool]> {
        charge_shared_growth(code_map.code_count());
        let selected_ids = self.selected_ids.get_or_init(|| {
            let (mut is_selected, reader) = (Vec::new(), KeyReader::new(&self.plan));
            charge_shared_growth(reader.count_ids());
            reader.visit_id_hashes(0..reader.count_ids(), |_, hash| is_selected.push(self.filter.contains(hash)));
            is_selected
        });
        let is_selected = |code| code_map.find_id(code).and_then(|id| selected_ids.get(id as usize)) != Some(&false);
        (0..code_map.code_count()).map(is_selected).collect()
    }

    pub fn memory_bytes(&self) -> usize {
        self.grouper.memory_bytes() + get_heap_bytes(&self.is_selected)
    }
}
