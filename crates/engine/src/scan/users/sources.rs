//! Binds the selections of a plan to the sections of a unit.

use std::cell::OnceCell;

use userseq_model::HashRange;
use userseq_storage::{Block, PackedColumn, RunReader, StorageError};

use super::entries::visit_bits;
use crate::scan::Plan;
use crate::scan::conditions::matcher::{EntryMask, SectionInput};
use crate::scan::driver::unit::Unit;
use crate::scan::events::source::{SectionContext, Source};
use crate::{ScanControl, ScanError};

/// A unit with more users to scan is divided, so that the lists of their pieces stay in the second-level cache.
const BATCH_USER_COUNT: usize = 4096;

pub(crate) struct UnitSources<'a> {
    pub plan: &'a Plan,
    /// The blocks that have a source.
    pub(super) blocks: Vec<UnitBlock<'a>>,
    /// Indexed by selection.
    pub(super) selections: Vec<Vec<BoundSource<'a>>>,
}

pub(super) struct UnitBlock<'a> {
    pub block: Block<'a>,
    /// The users to read from it.
    pub hash_range: HashRange,
    /// If few of its users have an entry in some source: whether each one does.
    pub has_entries: Option<Vec<bool>>,
}

pub(super) struct BoundSource<'a> {
    pub source: Source<'a>,
    /// The source is valid only for these entries. The others have no match.
    pub entries: EntryMask,
    /// The number of those entries.
    pub entry_count: usize,
    /// If the section has hidden rows: their mask, and the faster source for the users who have none.
    pub unmasked: Option<(PackedColumn<'a>, Source<'a>)>,
    /// An index into [`UnitSources::blocks`].
    pub block_index: usize,
}

impl<'a> UnitSources<'a> {
    /// `readers` has one reader for each block of `unit`.
    pub fn new(
        plan: &'a Plan,
        unit: &Unit,
        readers: &'a [RunReader],
        control: &'a ScanControl,
        error: &'a OnceCell<StorageError>,
    ) -> Result<Self, ScanError> {
        let mut sources = Self { plan, blocks: Vec::new(), selections: Vec::new() };
        sources.selections.resize_with(plan.selections.len(), Vec::new);
        let mut section_id = 0;
        for (&address, reader) in unit.blocks.iter().zip(readers) {
            let (run_index, run) = (address.run_index, &plan.runs[address.run_index]);
            let (block, block_index) = (reader.read_block(address.block_index)?, sources.blocks.len());
            let hash_range = unit.hash_range.intersect(run.hash_range).expect("the unit lists blocks that overlap it");
            for section in block.sections() {
                section_id += 1;
                let input =
                    SectionInput { section, reader, run_index, block_row_count: block.info().event_count, control };
                let context = SectionContext { plan, input, section_id, error };
                let hidden_rows = run.view.hidden_rows(address.block_index, section.type_code());
                for (selection, bound_sources) in plan.selections.iter().zip(&mut sources.selections) {
                    let Some((entries, source)) = context.bind_source(selection)? else { continue };
                    let (source, unmasked) = match hidden_rows {
                        Some(hidden_rows) => (source.without_rows(hidden_rows), Some((hidden_rows, source))),
                        None => (source, None),
                    };
                    let count_bits = |mask: &Vec<u64>| mask.iter().map(|word| word.count_ones() as usize).sum();
                    let entry_count = entries.as_ref().map_or(section.entry_count(), count_bits);
                    bound_sources.push(BoundSource { source, entries, entry_count, unmasked, block_index });
                }
            }
            let block_sources = sources.selections.iter().flat_map(|bound_sources| {
                bound_sources.iter().rev().take_while(|bound| bound.block_index == block_index)
            });
            if block_sources.clone().next().is_some() {
                // The users of the first block are numbered at no cost.
                let has_entries = if block_index == 0 { None } else { mark_users(block, block_sources)? };
                sources.blocks.push(UnitBlock { block, hash_range, has_entries });
            }
        }
        Ok(sources)
    }

    /// Returns a bound on the users who have an event of the selection `selection_index`.
    pub(super) fn count_entries(&self, selection_index: usize) -> usize {
        self.selections[selection_index].iter().map(|bound| bound.entry_count).sum()
    }

    /// Returns the number of batches for the users of `unit` who can have events of all required selections.
    pub fn count_batches(&self, unit: &Unit) -> usize {
        let entry_counts = self.plan.required_selections.iter().map(|index| self.count_entries(*index));
        entry_counts.fold(unit.user_count.max(1), usize::min).div_ceil(BATCH_USER_COUNT)
    }
}

/// Returns whether each user of `block` has an entry in `sources`, unless most do.
fn mark_users<'a, 'source: 'a>(
    block: Block,
    sources: impl Iterator<Item = &'a BoundSource<'source>> + Clone,
) -> Result<Option<Vec<bool>>, StorageError> {
    if 2 * sources.clone().map(|bound| bound.entry_count).sum::<usize>() > block.info().user_count {
        return Ok(None);
    }
    let mut has_entries = vec![false; block.info().user_count];
    for BoundSource { source, entries, .. } in sources {
        let user_indexes = source.section.user_indexes()?;
        let mark_user = |entry: usize| has_entries[user_indexes.get(entry) as usize] = true;
        match entries {
            Some(mask) => visit_bits(mask, 0..user_indexes.len(), mark_user),
            None => (0..user_indexes.len()).for_each(mark_user),
        }
    }
    Ok(Some(has_entries))
}
