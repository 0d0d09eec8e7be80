//! Cuts tables into blocks and streams them to a file or to memory.

use std::sync::Arc;

use userseq_model::IdColumn;

use super::block_builder::{BlockBuilder, DuplicatePolicy};
use super::table::Table;
use crate::format::ContainerWriter;
use crate::run::{BlockDescriptor, BlockInfo, RUN_MAGIC, RunFooter};
use crate::store::{Directory, RunFile, RunFileWriter};
use crate::{Result, Run};

/// The number of timestamps that are sampled for each time slice of a large user.
const SAMPLES_PER_TIME_SLICE: usize = 256;

pub(super) struct RunWriter<'a> {
    file: Option<RunFileWriter<'a>>,
    container: ContainerWriter,
    block: BlockBuilder,
    blocks: Vec<(BlockInfo, BlockDescriptor)>,
    block_rows: usize,
    duplicate_policy: DuplicatePolicy,
}

impl<'a> RunWriter<'a> {
    pub fn new(directory: Option<&'a Directory>, block_rows: usize, duplicate_policy: DuplicatePolicy) -> Result<Self> {
        Ok(Self {
            file: directory.map(Directory::create_run_file).transpose()?,
            container: ContainerWriter::default(),
            block: BlockBuilder::default(),
            blocks: Vec::new(),
            block_rows: block_rows.max(1),
            duplicate_policy,
        })
    }

    /// Writes all rows of `table`, whose users must follow those of earlier calls.
    pub fn write_table(&mut self, table: &mut Table) -> Result<()> {
        if self.duplicate_policy == DuplicatePolicy::RenumberDerived {
            table.event_ids.words.iter_mut().for_each(|word| *word = IdColumn::DERIVED_TAG.min(*word));
        }
        let groups = table.take_user_groups();
        for (&user, offsets) in groups.users.iter().zip(groups.offsets.windows(2)) {
            let rows = &groups.rows[offsets[0] as usize..offsets[1] as usize];
            if self.block.added_row_count + rows.len() > self.block_rows {
                self.write_block(table)?;
            }
            if rows.len() <= self.block_rows {
                self.block.add_user(table, user, rows, self.duplicate_policy);
                continue;
            }
            for time_slice in split_by_time(&table.timestamps, rows, self.block_rows) {
                self.block.add_user(table, user, &time_slice, self.duplicate_policy);
                self.write_block(table)?;
            }
        }
        self.write_block(table)
    }

    fn write_block(&mut self, table: &Table) -> Result<()> {
        let Some(block) = self.block.write(table, &mut self.container) else { return Ok(()) };
        self.blocks.push(block);
        self.file.as_mut().map_or(Ok(()), |file| self.container.drain(|bytes| file.append(bytes)))
    }

    /// Writes the dictionaries of `table` and the footer. Returns nothing if the run has no rows.
    pub fn finish(mut self, table: &Table) -> Result<Option<(Run, Option<Arc<RunFile>>)>> {
        if self.blocks.is_empty() {
            return Ok(None);
        }
        let dictionaries = table.write_dictionaries(&mut self.container);
        let (block_infos, blocks) = self.blocks.into_iter().unzip();
        let bytes = self.container.finish(RUN_MAGIC, &RunFooter { dictionaries, block_infos, blocks });
        Ok(Some(match self.file {
            Some(file) => file.finish(&bytes).map(|(run, file)| (run, Some(file)))?,
            None => (Run::open(bytes, "an in-memory run", true)?, None),
        }))
    }
}

/// Divides `rows` into non-empty groups of about `block_rows` rows with disjoint, ascending time ranges.
fn split_by_time(timestamps: &[i64], rows: &[u32], block_rows: usize) -> Vec<Vec<u32>> {
    let stride = block_rows.div_ceil(SAMPLES_PER_TIME_SLICE);
    let mut samples: Vec<i64> = rows.iter().step_by(stride).map(|&row| timestamps[row as usize]).collect();
    samples.sort_unstable();
    let slice_count = rows.len().div_ceil(block_rows);
    let bounds: Vec<i64> = (1..slice_count).map(|index| samples[index * samples.len() / slice_count]).collect();
    let mut time_slices = vec![Vec::new(); slice_count];
    for &row in rows {
        time_slices[bounds.partition_point(|&bound| bound <= timestamps[row as usize])].push(row);
    }
    time_slices.retain(|rows| !rows.is_empty());
    time_slices
}
