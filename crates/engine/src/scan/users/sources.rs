//! Binds the selections of a plan to the sections of a unit.

use std::borrow::Cow;
use std::cell::OnceCell;

use userseq_model::HashRange;
use userseq_storage::{Block, PackedColumn, RunReader, StorageError};

use super::user_set::BATCH_USER_COUNT;
use crate::scan::Plan;
use crate::scan::bitmap::Bitmap;
use crate::scan::conditions::matcher::SectionInput;
use crate::scan::driver::unit::Unit;
use crate::scan::events::source::{SectionContext, Source};
use crate::{ScanControl, ScanError};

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
}

pub(super) struct BoundSource<'a> {
    pub source: Source<'a>,
    /// The source is valid only for the entries of these users of the block. The others have no match.
    pub users: Cow<'a, [u64]>,
    /// The number of those entries.
    pub entry_count: usize,
    /// Whether each of them has a visible row that passes the test.
    pub has_match_in_each_entry: bool,
    /// If the section has hidden rows: their mask, and the faster source for the users who have none.
    pub unmasked: Option<(PackedColumn<'a>, Source<'a>)>,
    /// An index into [`UnitSources::blocks`].
    pub block_index: usize,
    /// The first row of each entry, followed by the row count.
    pub row_offsets: PackedColumn<'a>,
    /// The first and the last timestamp of each entry.
    pub outer_times: [PackedColumn<'a>; 2],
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
                let input = SectionInput {
                    section,
                    reader,
                    run_index,
                    type_id: run.type_ids[section.type_code() as usize],
                    block_row_count: block.info().event_count,
                    control,
                };
                let context = SectionContext { plan, input, section_id, error };
                for (selection, bound_sources) in plan.selections.iter().zip(&mut sources.selections) {
                    let Some((entries, has_matches, source)) = context.bind_source(selection)? else { continue };
                    let hidden_rows =
                        run.view.find_hidden_rows_from(address.block_index, section, selection.times.start)?;
                    let (source, unmasked) = match hidden_rows {
                        Some(hidden_rows) => (source.without_rows(hidden_rows), Some((hidden_rows, source))),
                        None => (source, None),
                    };
                    let entry_count = entries.as_ref().map_or(section.entry_count(), Bitmap::count_indexes);
                    let all_users = section.user_bitmap()?;
                    let users =
                        entries.map_or(all_users.into(), |entries| entries.deposit(all_users).into_words().into());
                    let has_match_in_each_entry = has_matches && unmasked.is_none();
                    bound_sources.push(BoundSource {
                        source,
                        users,
                        row_offsets: section.user_offsets()?,
                        outer_times: [section.first_timestamps()?, section.last_timestamps()?],
                        entry_count,
                        has_match_in_each_entry,
                        unmasked,
                        block_index,
                    });
                }
            }
            if sources.iter_block_sources(block_index).next().is_some() {
                sources.blocks.push(UnitBlock { block, hash_range });
            }
        }
        Ok(sources)
    }

    fn iter_block_sources(&self, block_index: usize) -> impl Iterator<Item = &BoundSource<'a>> {
        self.selections.iter().flat_map(move |sources| {
            let later_sources = &sources[sources.partition_point(|bound| bound.block_index < block_index)..];
            later_sources.iter().take_while(move |bound| bound.block_index == block_index)
        })
    }

    /// Returns the indexes of those users of the block `block_index` for whose entries some source is valid.
    pub(super) fn find_users_with_entries(&self, block_index: usize) -> Bitmap {
        let mut users = Bitmap::default();
        self.iter_block_sources(block_index).for_each(|bound| users.unite(bound.users.to_vec().into()));
        users
    }

    /// Counts the users of the blocks, each once per block.
    pub(super) fn count_users(&self) -> usize {
        self.blocks.iter().map(|unit_block| unit_block.block.info().user_count).sum()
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
