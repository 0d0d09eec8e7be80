//! Numbers the groups of a breakdown by the codes of the run being scanned, for an analysis that moves its counters to
//! an [`IdTable`](crate::scan::IdTable) whenever that run changes. Each `layout` here is that of the breakdown.

use std::sync::Arc;

use super::{Grouper, Numbering, RunCodes};
use crate::dictionary::CodeMap;
use crate::scan::events::source::FieldColumn;
use crate::scan::{IdLayout, Source};

/// Groups are numbered by code once a unit has one event, or a thread one group, for this many that a run can have.
const MAX_GROUPS_PER_EVENT: usize = 32;

impl Grouper {
    /// Returns the code map for [`Self::number_by_codes`], if about `event_count` events of `source` are next, and
    /// numbering the groups by its codes is cheaper than the current numbering.
    pub fn choose_run_codes(&self, layout: &IdLayout, source: &Source, event_count: usize) -> Option<Arc<CodeMap>> {
        let FieldColumn::Text { ids, .. } = source.fields[layout.main_index] else { return None };
        let is_cheaper = match &self.numbering {
            Numbering::Codes(codes) => !std::ptr::eq(&*codes.code_map, ids),
            Numbering::Hashed(groups) if !self.has_period => {
                event_count.max(groups.group_count()) * MAX_GROUPS_PER_EVENT >= layout.max_run_index_count
            }
            _ => false,
        };
        let code_maps = if is_cheaper { &self.plan.breakdown[layout.main_index].code_maps[..] } else { &[] };
        code_maps.iter().find(|code_map| std::ptr::eq(&***code_map, ids)).cloned()
    }

    /// Forgets all groups, and numbers the following ones by the codes of `code_map`.
    pub fn number_by_codes(&mut self, layout: &IdLayout, code_map: Arc<CodeMap>) {
        self.numbering = Numbering::Codes(RunCodes::new(code_map, *layout));
    }

    pub fn has_run_codes(&self) -> bool {
        matches!(self.numbering, Numbering::Codes(_))
    }

    /// Must precede [`Self::translate_groups`]. Returns a bound on the indexes that it gives.
    pub fn prepare_indexes(&self, layout: &IdLayout) -> usize {
        if let Numbering::Codes(codes) = &self.numbering {
            codes.code_map.translate_all();
        }
        layout.count_indexes(&self.plan)
    }

    /// Replaces each of `groups` by its index under `layout`.
    pub fn translate_groups(&self, layout: &IdLayout, groups: &mut [u32]) {
        if let Numbering::Codes(codes) = &self.numbering {
            return codes.translate_groups(groups);
        }
        for group in groups {
            let key = self.get_key(*group as usize);
            *group = layout.pack_ids(|index| key.values[index] as u32);
        }
    }
}
