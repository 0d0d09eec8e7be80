//! Decodes a hash range of a slice or a run into a [`Table`].

use std::convert::identity;
use std::ops::Range;

use userseq_model::{DictionaryBuilder, HashRange, IdColumn, PrecisionMap};

use super::large_user::{TimeSlice, UserRows};
use super::source::{RowGroup, Source};
use super::table::{Table, TableProperty};
use super::users::User;
use super::{BuildKind, BuildPlan};
use crate::format::{CodeMap, Container};
use crate::identity::RowReader;
use crate::migration::occurrences;
use crate::packed::Rows;
use crate::{Block, Origins, PackedColumn, Result, RunView, Slice};

/// Reads one source into one table, chunk by chunk.
pub(super) struct SourceReader<'a> {
    pub source: &'a Source<'a>,
    kind: BuildKind,
    legacy_precision: &'a PrecisionMap,
    /// The table's code of each event type of the source, or 0 until its first use.
    type_codes: Vec<u32>,
    /// The table's index of each property of the source.
    table_indexes: Vec<usize>,
    /// For each property of the source.
    pub code_maps: Vec<CodeMap>,
    /// Keeps the columns of the last read in memory. The next one mostly starts in the same block.
    last_container: Option<Container>,
}

impl<'a> SourceReader<'a> {
    pub fn new(plan: &'a BuildPlan, source: &'a Source<'a>, table_indexes: Vec<usize>) -> Self {
        Self {
            source,
            kind: plan.kind,
            legacy_precision: plan.get_legacy_precision(source),
            type_codes: vec![0; source.dictionaries().event_types.len().max(1)],
            code_maps: table_indexes.iter().map(|_| CodeMap::default()).collect(),
            table_indexes,
            last_container: None,
        }
    }

    /// Appends the rows of the users in `range`.
    pub fn read_range(&mut self, range: HashRange, table: &mut Table) -> Result<()> {
        let _previous_container = self.last_container.take();
        let Some(range) = range.intersect(self.source.hash_range()) else { return Ok(()) };
        match *self.source {
            Source::Slice { slice, excluded_origins, .. } => self.read_slice(slice, range, excluded_origins, table),
            // If most rows are hidden, a chunk spans many blocks, which must not be in memory together.
            Source::Run { view, .. } => view.run.find_block_indexes(range).try_for_each(|block_index| {
                let reader = view.run.open_transient_reader();
                self.read_block(view, reader.read_block(block_index)?, range, table)?;
                self.last_container = Some(reader.into_container());
                Ok(())
            }),
        }
    }

    fn read_slice(
        &mut self,
        slice: &Slice,
        range: HashRange,
        excluded_origins: &[u32],
        table: &mut Table,
    ) -> Result<()> {
        let container = self.source.open_container();
        let (group, users) = (RowGroup::from_slice(slice, &container), slice.read_users()?);
        let origins = container.read_column(&group.columns.origins)?;
        let is_excluded = |row: usize| excluded_origins.contains(&(origins.get(row) as u32));
        let create_user = |entry, table: &mut Table| {
            let (hash, id) = users.get(entry);
            Some(table.users.create_user(hash, id))
        };
        let (type_codes, entries) = (container.read_column(&slice.footer.type_codes)?, users.find(range));
        let is_excluded = (!excluded_origins.is_empty()).then_some(is_excluded);
        self.read_entries(group, entries, type_codes, is_excluded, create_user, table)
    }

    fn read_block(&mut self, view: &RunView, block: Block, range: HashRange, table: &mut Table) -> Result<()> {
        let (hashes, ids) = (block.user_hashes()?, block.user_ids()?);
        let users = hashes.find_hashes(range);
        let table_users: Vec<User> =
            users.clone().map(|user| table.users.create_user(hashes.get(user) as u64, ids.get(user))).collect();
        block.visit_sections(|section, _| {
            let (user_indexes, entries) = (section.user_indexes()?, section.find_entries(users.clone())?);
            let find_user = |entry, _: &mut Table| {
                table_users.get((user_indexes.get(entry) as usize).wrapping_sub(users.start)).copied()
            };
            let hidden = view.hidden_rows(block.index(), section.type_code());
            let is_hidden = hidden.map(|hidden| move |row: usize| hidden.get_raw(row) != 0);
            let type_codes = PackedColumn::constant(section.row_count(), section.type_code().into());
            self.read_entries(RowGroup::from_section(section), entries, type_codes, is_hidden, find_user, table)
        })
    }

    /// Appends the rows of `entries`, except those that satisfy `is_excluded`.
    fn read_entries(
        &mut self,
        group: RowGroup,
        entries: Range<usize>,
        type_codes: PackedColumn,
        is_excluded: Option<impl Fn(usize) -> bool>,
        get_user: impl Fn(usize, &mut Table) -> Option<User>,
        table: &mut Table,
    ) -> Result<()> {
        let (offsets, all_rows) =
            (group.container.read_column(group.entry_offsets)?, group.find_rows(entries.clone())?);
        let (mut start, mut table_start, mut selected_rows) = (all_rows.start, table.timestamps.len(), Vec::new());
        for entry in entries {
            let rows = start..(offsets.get(entry + 1) as usize).clamp(start, all_rows.end);
            let table_end = match &is_excluded {
                None => table_start + rows.len(),
                Some(is_excluded) => {
                    selected_rows.extend(rows.clone().filter(|&row| !is_excluded(row)));
                    table.timestamps.len() + selected_rows.len()
                }
            };
            get_user(entry, table).inspect(|&user| table.users.push(user, table_start..table_end));
            (start, table_start) = (rows.end, table_end);
        }
        match is_excluded {
            None => self.read_rows(group, type_codes, all_rows.start..start, table),
            Some(_) => self.read_rows(group, type_codes, &selected_rows[..], table),
        }
    }

    /// Appends the source's rows of `slice`.
    pub fn read_time_slice(&mut self, slice: &TimeSlice, table: &mut Table) -> Result<()> {
        let (_previous_container, source) = (self.last_container.take(), self.source);
        slice.iter_parts(source).try_for_each(|part| self.read_user_rows(slice.hash, part, table))
    }

    fn read_user_rows(&mut self, hash: u64, part: &UserRows, table: &mut Table) -> Result<()> {
        let (rows, container) = (part.list_visible_rows(), self.source.open_container());
        let (user, first_row) = (table.users.create_user(hash, part.id.as_id().into()), table.timestamps.len());
        table.users.push(user, first_row..first_row + rows.len());
        self.read_rows(part.get_group(&container), part.read_type_codes(&container)?, &rows[..], table)?;
        for (table_row, &row) in (first_row..).zip(&rows) {
            part.find_rank(row).inspect(|&rank| table.set_generated_number(table_row, rank));
        }
        // A time slice may have rows of every slice of a load, which together exceed memory.
        self.last_container = matches!(self.source, Source::Run { .. }).then_some(container);
        Ok(())
    }

    #[inline]
    fn translate_type(&mut self, type_code: usize, event_types: &mut DictionaryBuilder) -> u32 {
        let type_code = type_code.min(self.type_codes.len() - 1);
        if self.type_codes[type_code] == 0 {
            let name = self.source.dictionaries().event_types.get(type_code);
            self.type_codes[type_code] = event_types.intern(name.map_or("", String::as_str));
        }
        self.type_codes[type_code] - 1
    }

    fn read_rows(
        &mut self,
        group: RowGroup,
        type_codes: PackedColumn,
        rows: impl Rows,
        table: &mut Table,
    ) -> Result<()> {
        let (RowGroup { container, columns, entry_offsets }, first_row) = (group, table.timestamps.len());
        let end_row = first_row + rows.iter_indexes().len();
        if end_row == first_row {
            return Ok(());
        }
        if type_codes.width() == 0 {
            let type_code = self.translate_type(type_codes.base() as usize, &mut table.event_types);
            table.type_codes.resize(end_row, type_code);
        } else {
            let translate = |type_code| self.translate_type(type_code as usize, &mut table.event_types);
            rows.append_values(type_codes, &mut table.type_codes, translate);
        }
        rows.append_values(container.read_column(&columns.timestamps)?, &mut table.timestamps, identity);
        self.read_origins(group, &rows, first_row..end_row, &mut table.origins)?;
        // The first new id may share the last entry of the pool.
        let first_id_index = table.event_id_pool.get_generated_ids().len().saturating_sub(1);
        columns.event_ids.append_words(container, &rows, &mut table.event_ids, &mut table.event_id_pool)?;
        if self.kind != BuildKind::SliceMerge {
            upgrade_ids(table, first_row, self.kind, self.legacy_precision);
        }
        if self.kind == BuildKind::Load
            && table.event_id_pool.get_generated_ids()[first_id_index..].iter().any(|id| id.source.is_migrated())
        {
            let (dictionaries, legacy_precision) = (self.source.dictionaries(), self.legacy_precision);
            let reader = RowReader { container, dictionaries, columns, entry_offsets, type_codes, legacy_precision };
            compact_ids(table, first_row, reader, rows.iter_indexes())?;
        }
        for descriptor in &columns.properties {
            let TableProperty { property, cells, .. } = &mut table.properties[self.table_indexes[descriptor.index]];
            let first_index = cells.codes.len();
            let stored = descriptor.read(container, entry_offsets)?;
            stored.append_cells(rows.clone(), first_row, &self.code_maps[descriptor.index], cells);
            if self.source.dictionaries().get_stored_type(descriptor.index) != property.property_type {
                cells.widen_integers(first_index);
            }
        }
        Ok(())
    }

    fn read_origins(
        &self,
        group: RowGroup,
        rows: &impl Rows,
        table_rows: Range<usize>,
        output: &mut Vec<u32>,
    ) -> Result<()> {
        if matches!(self.source, Source::Slice { origins: Origins::Fixed(0), .. } | Source::Run { origins: [], .. }) {
            return Ok(());
        }
        output.resize(table_rows.start, 0);
        let stored = group.container.read_column(&group.columns.origins)?;
        match *self.source {
            Source::Slice { origins: Origins::Fixed(origin), .. } => output.resize(table_rows.end, *origin),
            _ => rows.append_values(stored, output, |origin| self.source.map_origin(origin)),
        }
        Ok(())
    }
}

/// Finds the [compact ids](occurrences::compact_id) of the rows of `table` from `first_row` on, which are `rows` of `reader`.
fn compact_ids(
    table: &mut Table,
    first_row: usize,
    reader: RowReader,
    rows: impl Iterator<Item = usize>,
) -> Result<()> {
    for (row, table_row) in rows.zip(first_row..) {
        if let Some(id) = table.get_event_id(table_row as u32).to_generated().filter(|id| id.source.is_migrated())
            && let Some(id) = occurrences::compact_id(id, reader, row)?
        {
            table.compact_ids.resize(table_row, 0);
            table.compact_ids.push(table.event_id_pool.add(id.into()));
        }
    }
    Ok(())
}

/// Upgrades the ids of earlier formats in the rows of `table` from `first_row` on.
fn upgrade_ids(table: &mut Table, first_row: usize, kind: BuildKind, precision: &PrecisionMap) {
    let Table { event_ids, event_id_pool, event_types, type_codes, timestamps, .. } = table;
    for (word, row) in event_ids[first_row..].iter_mut().zip(first_row..) {
        if (IdColumn::GENERATED_TAG..IdColumn::ASSIGNED_TAG).contains(word)
            && let Some(id) = event_id_pool.get(*word).to_generated()
        {
            let precision =
                precision.get_precision(event_types.entries().get(type_codes[row] as usize), timestamps[row]);
            let id = occurrences::upgrade_id(id, precision).into();
            *word = event_id_pool.add(if kind == BuildKind::Load { occurrences::reset_occurrence(id) } else { id });
        }
    }
}
