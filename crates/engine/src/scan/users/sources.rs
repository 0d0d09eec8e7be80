//! Binds the selections of a plan to the sections of a unit.

use std::borrow::Cow;
use std::cell::OnceCell;

use userseq_model::HashRange;
use userseq_storage::{Block, PackedColumn, RunReader, StorageError};

use super::numbering::{BlockNumbers, number_users};
use super::user_set::BATCH_USER_COUNT;
use crate::scan::Plan;
use crate::scan::bitmap::{Bitmap, count_bits_before};
use crate::scan::conditions::filter::RowTest;
use crate::scan::conditions::matcher::SectionInput;
use crate::scan::driver::unit::Unit;
use crate::scan::events::source::{SectionContext, Source};
use crate::{ScanControl, ScanError};

pub(crate) struct UnitSources<'a> {
    pub plan: &'a Plan,
    /// Those of the unit, up to the last that has a source.
    pub(super) blocks: Vec<UnitBlock<'a>>,
    /// The users who have numbers. It may exceed the unit.
    numbered_range: HashRange,
    /// Indexed by selection.
    pub(super) selections: Vec<Vec<BoundSource<'a>>>,
}

pub(super) struct UnitBlock<'a> {
    pub block: Block<'a>,
    /// The users for whom the block is valid, within [`Unit::numbered_range`].
    pub hash_range: HashRange,
    pub numbers: BlockNumbers,
    pub has_source: bool,
}

pub(super) struct BoundSource<'a> {
    pub source: Source<'a>,
    /// The source is valid only for the entries of the users with these numbers. The others have no match.
    pub users: Cow<'a, [u64]>,
    /// The numbers of the users of all entries from `first_entry` on.
    pub entry_users: Cow<'a, [u64]>,
    pub first_entry: usize,
    /// The number of the section's entries for which the source is valid, with those of other units.
    pub entry_count: usize,
    /// Whether each of them has a visible row that passes the test.
    pub has_match_in_each_entry: bool,
    /// If the section has hidden rows: their mask, and the faster source for the users who have none.
    pub unmasked: Option<Box<(PackedColumn<'a>, Source<'a>)>>,
    /// An index into [`UnitSources::blocks`].
    pub block_index: usize,
    /// The first row of each entry, followed by the row count.
    pub row_offsets: PackedColumn<'a>,
    /// The first and the last timestamp of each entry.
    pub outer_times: [PackedColumn<'a>; 2],
}

impl<'a> BoundSource<'a> {
    /// Returns the source's test of the visible rows.
    pub fn get_conditions(&self) -> &RowTest<'a> {
        &self.unmasked.as_deref().map_or(&self.source, |(_, source)| source).test
    }

    /// Returns whether a visible row may fail the source's test.
    pub fn has_conditions(&self) -> bool {
        !self.get_conditions().accepts_all()
    }

    /// Replaces the indexes in the block by the numbers in the unit.
    fn renumber_users(&mut self, numbers: &BlockNumbers) {
        self.first_entry = count_bits_before(&self.entry_users, numbers.first_index);
        let renumber = |users: &[u64]| Cow::Owned(numbers.find_numbers(users).into_words());
        self.entry_users = renumber(&self.entry_users);
        let has_all_entries = self.entry_count == self.source.section.entry_count();
        self.users = if has_all_entries { self.entry_users.clone() } else { renumber(&self.users) };
    }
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
        let mut sources =
            Self { plan, blocks: Vec::new(), numbered_range: unit.numbered_range, selections: Vec::new() };
        sources.blocks.reserve(unit.blocks.len());
        sources.selections.resize_with(plan.selections.len(), || Vec::with_capacity(unit.blocks.len()));
        let mut section_id = 0;
        for (&address, reader) in unit.blocks.iter().zip(readers) {
            let (run_index, run) = (address.run_index, &plan.runs[address.run_index]);
            let (block, block_index) = (reader.read_block(address.block_index)?, sources.blocks.len());
            let hash_range = unit.numbered_range.intersect(run.view.hash_range()).expect("the block overlaps the unit");
            let mut has_source = false;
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
                        Some(hidden_rows) => (source.without_rows(hidden_rows), Some(Box::new((hidden_rows, source)))),
                        None => (source, None),
                    };
                    let entry_count = entries.as_ref().map_or(section.entry_count(), Bitmap::count_indexes);
                    let all_users = section.user_bitmap()?;
                    let users =
                        entries.map_or(all_users.into(), |entries| entries.deposit(all_users).into_words().into());
                    let has_match_in_each_entry = has_matches && unmasked.is_none();
                    has_source = true;
                    bound_sources.push(BoundSource {
                        source,
                        users,
                        entry_users: all_users.into(),
                        first_entry: 0,
                        row_offsets: section.user_offsets()?,
                        outer_times: [section.first_timestamps()?, section.last_timestamps()?],
                        entry_count,
                        has_match_in_each_entry,
                        unmasked,
                        block_index,
                    });
                }
            }
            sources.blocks.push(UnitBlock { block, hash_range, numbers: BlockNumbers::default(), has_source });
        }
        sources.blocks.truncate(sources.blocks.iter().rposition(|block| block.has_source).map_or(0, |index| index + 1));
        // Blocks without a source stay in the list, so that all queries of these times find the same merges cached.
        if sources.iter_read_blocks().count() > 1 && sources.count_batches(unit) > 0 {
            let numbers = number_users(&sources.blocks)?;
            sources.selections.iter_mut().flatten().for_each(|bound| bound.renumber_users(&numbers[bound.block_index]));
            sources.blocks.iter_mut().zip(numbers).for_each(|(block, numbers)| block.numbers = numbers);
        }
        Ok(sources)
    }

    /// Iterates over the blocks that have a source.
    pub(super) fn iter_read_blocks(&self) -> impl Iterator<Item = &UnitBlock<'a>> {
        self.blocks.iter().filter(|block| block.has_source)
    }

    /// Returns the numbers of the users of `hash_range` for whom some source is valid.
    pub(super) fn find_users(&self, hash_range: HashRange) -> Result<Bitmap, StorageError> {
        let (mut users, mut range_users) = (Bitmap::default(), Bitmap::default());
        self.selections.iter().flatten().for_each(|bound| users.insert_all(&bound.users));
        for UnitBlock { block, hash_range: block_range, numbers, .. } in self.iter_read_blocks() {
            if numbers.numbers.is_some() && hash_range == self.numbered_range {
                return Ok(users);
            }
            let indexes = block_range.intersect(hash_range).map_or(Ok(0..0), |range| block.find_users(range))?;
            range_users.unite(numbers.find_numbers(Bitmap::from_range(indexes).words()));
        }
        users.intersect(&range_users);
        Ok(users)
    }

    /// Counts the users of the blocks, each once per block.
    pub(super) fn count_users(&self) -> usize {
        self.iter_read_blocks().map(|unit_block| unit_block.block.info().user_count).sum()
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
