//! Cuts tables into blocks and streams them to a file or to memory.

use std::sync::Arc;

use userseq_model::IdColumn;

use super::block_builder::{BlockBuilder, DuplicatePolicy};
use super::table::Table;
use crate::format::ContainerWriter;
use crate::run::{BlockDescriptor, BlockInfo, RUN_MAGIC, RunFooter};
use crate::store::{Directory, RunFile, RunFileWriter};
use crate::{Result, Run};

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
            block_rows,
            duplicate_policy,
        })
    }

    /// Writes all rows of `table`, which must follow those of earlier calls, and ends the block.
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
            self.block.add_user(table, user, rows, self.duplicate_policy);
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
            None => (Run::open(bytes)?, None),
        }))
    }
}
