//! Writes the dictionaries, blocks and indexes of a run, in that order, streaming them to a file or to memory.

use std::iter;
use std::sync::Arc;

use userseq_model::Property;

use super::block_builder::BlockBuilder;
use super::index_builder::IndexBuilder;
use super::table::Table;
use super::ties::TieResolver;
use crate::format::{ContainerWriter, Dictionaries, SortedTexts, StoredProperty, TextsDescriptor};
use crate::run::{BlockDescriptor, BlockInfo, RUN_MAGIC, RunFooter};
use crate::store::{Directory, RunFile, RunFileWriter};
use crate::{Result, Run, StoreOptions};

/// Smaller runs get no indexes, because scanning them is cheap anyway.
const MIN_INDEXED_ROWS: usize = 1 << 16;
/// Smaller runs in memory are soon merged again, so they get neither indexes nor compressed text.
const MIN_LASTING_MEMORY_ROWS: usize = 1 << 19;
/// A file is written through a buffer that is reserved for a block or a dictionary, so that it is not copied to grow.
const MAX_RESERVED_BYTES: usize = 48 << 20;
const TYPICAL_ROW_BYTES: usize = 48;

/// The bytes of a run, and where they go.
struct RunOutput<'a> {
    file: Option<RunFileWriter<'a>>,
    container: ContainerWriter,
}

impl RunOutput<'_> {
    fn drain(&mut self) -> Result<()> {
        self.file.as_mut().map_or(Ok(()), |file| self.container.drain(|bytes| file.append(bytes)))
    }
}

/// A run whose dictionaries are being written.
pub(super) struct DictionaryWriter<'a> {
    output: RunOutput<'a>,
    is_lasting: bool,
    dictionaries: Vec<TextsDescriptor>,
}

impl<'a> DictionaryWriter<'a> {
    /// Starts a run of about `row_count` rows, as a file of `directory` or, without one, in memory.
    pub fn new(directory: Option<&'a Directory>, row_count: usize) -> Result<Self> {
        let file = directory.map(Directory::create_run_file).transpose()?;
        let buffer_bytes = if file.is_some() { (row_count * TYPICAL_ROW_BYTES).min(MAX_RESERVED_BYTES) } else { 0 };
        Ok(Self {
            is_lasting: file.is_some() || row_count >= MIN_LASTING_MEMORY_ROWS,
            output: RunOutput { file, container: ContainerWriter::with_capacity(buffer_bytes) },
            dictionaries: Vec::new(),
        })
    }

    /// Writes the dictionary of the next property.
    pub fn write(&mut self, texts: &SortedTexts) -> Result<()> {
        self.dictionaries.push(TextsDescriptor::write(&mut self.output.container, texts, self.is_lasting));
        self.output.drain()
    }

    /// Continues with the blocks, which hold the rows of `table`.
    pub fn start_blocks(self, table: &Table, options: &StoreOptions, tie_resolver: TieResolver) -> RunWriter<'a> {
        let create_property =
            |(property, dictionary): (&Property, _)| StoredProperty { property: property.clone(), dictionary };
        let properties = table.properties.iter().map(|column| &column.property);
        let properties = Vec::from_iter(properties.zip(self.dictionaries).map(create_property));
        let is_indexed =
            options.indexes_all_properties || (self.is_lasting && table.total_row_count >= MIN_INDEXED_ROWS);
        let candidates = iter::zip(&properties, table.properties.iter().map(|column| column.value_count));
        RunWriter {
            indexes: IndexBuilder::new(candidates.filter(|_| is_indexed), options.indexes_all_properties),
            properties,
            first_block_offset: self.output.container.byte_count(),
            output: self.output,
            block: BlockBuilder::default(),
            blocks: Vec::new(),
            tie_resolver,
        }
    }
}

/// A run whose blocks are being written.
pub(super) struct RunWriter<'a> {
    output: RunOutput<'a>,
    properties: Vec<StoredProperty>,
    first_block_offset: usize,
    pub block: BlockBuilder,
    blocks: Vec<(BlockInfo, BlockDescriptor)>,
    indexes: IndexBuilder,
    tie_resolver: TieResolver,
}

impl RunWriter<'_> {
    /// Writes all rows of `table`, which must follow those of earlier calls, in blocks of at most `block_rows`.
    pub fn write_table(&mut self, table: &mut Table, block_rows: usize) -> Result<()> {
        let groups = table.take_user_groups();
        for (&user, offsets) in groups.users.iter().zip(groups.offsets.windows(2)) {
            let rows = &groups.rows[offsets[0] as usize..offsets[1] as usize];
            if self.block.added_row_count + rows.len() > block_rows {
                self.write_block(table)?;
            }
            self.block.add_user(table, user, rows, &mut self.tie_resolver);
        }
        self.write_block(table)
    }

    fn write_block(&mut self, table: &Table) -> Result<()> {
        let Some(block) = self.block.write(table, &mut self.output.container, &mut self.indexes) else { return Ok(()) };
        self.blocks.push(block);
        self.indexes.finish_block(self.count_block_bytes());
        self.output.drain()
    }

    fn count_block_bytes(&self) -> usize {
        self.output.container.byte_count() - self.first_block_offset
    }

    /// Writes the indexes and the footer. Returns nothing if the run has no rows.
    pub fn finish(self, table: &Table) -> Result<Option<(Run, Option<Arc<RunFile>>)>> {
        if self.blocks.is_empty() {
            return Ok(None);
        }
        let (block_bytes, RunOutput { file, mut container }) = (self.count_block_bytes(), self.output);
        let indexes = self.indexes.write(&mut container, block_bytes);
        let event_types = table.event_types.entries().iter().map(str::to_owned).collect();
        let dictionaries = Dictionaries { event_types, properties: self.properties };
        let (block_infos, blocks) = self.blocks.into_iter().unzip();
        let footer = RunFooter { dictionaries, block_infos, blocks, indexes };
        let bytes = container.finish(RUN_MAGIC, &footer);
        Ok(Some(match file {
            Some(file) => file.finish(&bytes).map(|(run, file)| (run, Some(file)))?,
            None => (Run::open(bytes)?, None),
        }))
    }
}
