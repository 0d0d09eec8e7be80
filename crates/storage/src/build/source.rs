//! Decodes a hash range of a slice or a run into a [`Table`].

use std::convert::identity;
use std::ops::Range;

use userseq_model::{DictionaryBuilder, HashRange, IdColumn, Property};

use super::large_user::UserRows;
use super::table::Table;
use super::users::User;
use crate::format::{Container, Dictionaries, RowColumns, TextsDescriptor};
use crate::packed::Rows;
use crate::{Block, EventIds, IdBuffer, PackedColumn, Result, RunReader, RunView, Section, Slice, StorageError};

/// The dictionary of a slice is interned whole if this many of its rows are read for each entry.
const EAGER_ROWS_PER_ENTRY: usize = 3;

/// An input of a build.
pub(crate) enum Source<'a> {
    /// A slice whose rows keep their batch indexes as origins.
    Slice(&'a Slice),
    /// A slice whose rows all get origin 0.
    CommittedSlice(&'a Slice),
    /// The visible rows of a run. `origins` maps their origins; those past its end become 0.
    Run { view: &'a RunView, origins: &'a [u32] },
}

impl<'a> Source<'a> {
    pub fn hash_range(&self) -> HashRange {
        match self {
            Self::Slice(slice) | Self::CommittedSlice(slice) => slice.hash_range(),
            Self::Run { view, .. } => view.hash_range,
        }
    }

    pub fn estimate_rows(&self, range: HashRange) -> Result<usize> {
        match (self, range.intersect(self.hash_range())) {
            (_, None) => Ok(0),
            (Self::Slice(slice) | Self::CommittedSlice(slice), Some(range)) => slice.count_rows(range),
            (Self::Run { view, .. }, Some(range)) => Ok(view.run.estimate_rows(range)),
        }
    }

    /// Estimates the size of the distinct strings of the rows in `range`, as if no two rows shared one.
    pub fn estimate_dictionary_bytes(&self, range: HashRange) -> Result<usize> {
        let dictionaries = self.dictionaries().properties.iter().filter_map(|stored| stored.dictionary.as_ref());
        let byte_count: usize = dictionaries.map(TextsDescriptor::byte_count).sum();
        let row_count = match self {
            Self::Slice(slice) | Self::CommittedSlice(slice) => slice.row_count(),
            Self::Run { view, .. } => view.run.event_count(),
        };
        Ok(byte_count * self.estimate_rows(range)? / row_count.max(1))
    }

    /// Starts to read from disk what [`Self::estimate_rows`] needs for the parts of `range`.
    pub fn read_users_ahead(&self, range: HashRange) -> Result<()> {
        if let Self::CommittedSlice(slice) = self {
            slice.read_users()?.read_ahead(range);
        }
        Ok(())
    }

    pub fn dictionaries(&self) -> &'a Dictionaries {
        match self {
            Self::Slice(slice) | Self::CommittedSlice(slice) => &slice.footer.dictionaries,
            Self::Run { view, .. } => &view.run.footer.dictionaries,
        }
    }

    /// Returns a transient reader of the source, if it is a run.
    pub fn open_run_reader(&self) -> Option<RunReader> {
        if let Self::Run { view, .. } = self { Some(view.run.open_transient_reader()) } else { None }
    }

    fn open_container(&self) -> Container {
        match self {
            Self::Slice(slice) | Self::CommittedSlice(slice) => slice.container.reopen(),
            Self::Run { view, .. } => view.run.open_transient_reader().container,
        }
    }
}

/// Returns the index in `properties` of each property of `dictionaries`.
pub(crate) fn map_properties<'a>(
    dictionaries: &Dictionaries,
    properties: impl IntoIterator<Item = &'a Property, IntoIter: Clone>,
) -> Result<Vec<usize>> {
    let properties = properties.into_iter();
    let find_index = |property: &Property| {
        properties
            .clone()
            .position(|other| other.name == property.name && other.property_type.holds(property.property_type))
            .ok_or_else(|| {
                let Property { name, property_type } = property;
                StorageError::Invalid(format!("the dataset has no property {name:?} of type {property_type}"))
            })
    };
    dictionaries.properties.iter().map(|stored| find_index(&stored.property)).collect()
}

/// Translates the dictionary codes of one source into those of a table, interning each string on its first use.
pub(crate) struct CodeMap {
    /// Indexed by source code. Codes past the end are not cached.
    codes: Vec<u32>,
}

impl CodeMap {
    const UNKNOWN: u32 = u32::MAX;
    /// Bounds the cache by the rows to translate, so that reading a few rows of a large source stays cheap.
    const MAX_ENTRIES_PER_ROW: usize = 4;

    pub fn new(entry_count: usize, row_count: usize) -> Self {
        let mut codes = vec![Self::UNKNOWN; entry_count.min(row_count * Self::MAX_ENTRIES_PER_ROW) + 1];
        codes[0] = 0;
        Self { codes }
    }

    /// Returns the table's code for `code`. `intern` takes an index into the source's dictionary.
    #[inline]
    pub fn translate(&mut self, code: u32, intern: impl FnOnce(usize) -> u32) -> u32 {
        match self.codes.get(code as usize) {
            Some(&known) if known != Self::UNKNOWN => known,
            _ => self.translate_new(code, intern),
        }
    }

    fn translate_all(&mut self, mut intern: impl FnMut(usize) -> u32) {
        self.codes[1..].iter_mut().enumerate().for_each(|(index, code)| *code = intern(index));
    }

    #[inline(never)]
    fn translate_new(&mut self, code: u32, intern: impl FnOnce(usize) -> u32) -> u32 {
        let translated = intern(code as usize - 1);
        if let Some(entry) = self.codes.get_mut(code as usize) {
            *entry = translated;
        }
        translated
    }
}

/// Reads one source into one table, chunk by chunk.
pub(crate) struct SourceReader<'a> {
    pub(super) source: &'a Source<'a>,
    type_map: CodeMap,
    /// For each property of the source, its index in the table and its code map.
    property_maps: Vec<(usize, CodeMap)>,
    /// Keeps the columns of the last read in memory. The next one mostly needs the same dictionaries and block.
    pub(super) last_container: Container,
}

impl<'a> SourceReader<'a> {
    /// Prepares to read parts of `range` into `table`.
    pub fn new(source: &'a Source<'a>, table: &mut Table, range: HashRange) -> Result<Self> {
        let (dictionaries, row_count) = (source.dictionaries(), source.estimate_rows(range)?);
        let table_indexes = map_properties(dictionaries, table.properties.iter().map(|column| &column.property))?;
        let container = source.open_container();
        let create_map = |(index, table_index): (usize, usize)| {
            let dictionary = dictionaries.read_dictionary(&container, index)?;
            let mut code_map = CodeMap::new(dictionary.len(), row_count);
            // Interning in dictionary order avoids a cache miss per string but keeps unused ones. Merges drop those.
            if matches!(source, Source::CommittedSlice(_)) && dictionary.len() * EAGER_ROWS_PER_ENTRY <= row_count {
                let builder = &mut table.properties[table_index].dictionary;
                dictionary.read_ahead(0..dictionary.len());
                code_map.translate_all(|index| builder.intern(dictionary.get(index)));
            }
            Ok((table_index, code_map))
        };
        let property_maps = table_indexes.into_iter().enumerate().map(create_map).collect::<Result<_>>()?;
        let type_map = CodeMap::new(dictionaries.event_types.len(), row_count);
        Ok(Self { source, type_map, property_maps, last_container: container })
    }

    /// Appends the rows of the users in `range`.
    pub fn read_range(&mut self, range: HashRange, table: &mut Table) -> Result<()> {
        let Some(range) = range.intersect(self.source.hash_range()) else { return Ok(()) };
        match *self.source {
            Source::Slice(slice) | Source::CommittedSlice(slice) => self.read_slice(slice, range, table),
            Source::Run { view, .. } => {
                let reader = view.run.open_transient_reader();
                reader.find_blocks(range).try_for_each(|block| self.read_block(view, block, range, table))?;
                self.last_container = reader.container;
                Ok(())
            }
        }
    }

    fn read_slice(&mut self, slice: &Slice, range: HashRange, table: &mut Table) -> Result<()> {
        let (container, footer) = (&*slice.container, &*slice.footer);
        let (users, first_table_row) = (slice.read_users()?, table.timestamps.len());
        let rows = visit_entries(
            users.offsets,
            users.read_ahead(range),
            slice.row_count(),
            first_table_row,
            |user, table_rows| {
                let (hash, id) = users.get(user);
                let user = table.users.create_user(hash, id);
                table.users.push(user, table_rows);
            },
        );
        self.read_types(container.read_column(&footer.type_codes)?, rows.clone(), table);
        self.read_rows(container, &footer.rows, rows, table)
    }

    fn read_block(&mut self, view: &RunView, block: Block, range: HashRange, table: &mut Table) -> Result<()> {
        let (hashes, ids) = (block.user_hashes()?, block.user_ids()?);
        let users = hashes.find_hashes(range);
        let table_users: Vec<User> =
            users.clone().map(|user| table.users.create_user(hashes.get(user) as u64, ids.get(user))).collect();
        for section in block.sections() {
            let (user_indexes, entries) = (section.user_indexes()?, section.find_entries(users.clone())?);
            if entries.is_empty() {
                continue;
            }
            let (offsets, first_table_row) = (section.user_offsets()?, table.timestamps.len());
            let find_user = |entry| table_users.get((user_indexes.get(entry) as usize).wrapping_sub(users.start));
            let Some(hidden) = view.hidden_rows(block.index(), section.type_code()) else {
                let rows =
                    visit_entries(offsets, entries, section.row_count(), first_table_row, |entry, table_rows| {
                        find_user(entry).inspect(|&&user| table.users.push(user, table_rows));
                    });
                self.read_section_rows(section, rows, table)?;
                continue;
            };
            // Hidden rows are not decoded, so that their strings do not reach the table's dictionaries.
            let (first_section_row, mut rows) = (offsets.get(entries.start) as usize, Vec::new());
            visit_entries(offsets, entries, section.row_count(), first_section_row, |entry, section_rows| {
                let start = first_table_row + rows.len();
                rows.extend(section_rows.filter(|&row| hidden.get_raw(row) == 0));
                find_user(entry).inspect(|&&user| table.users.push(user, start..first_table_row + rows.len()));
            });
            self.read_section_rows(section, &rows[..], table)?;
        }
        Ok(())
    }

    fn read_section_rows(&mut self, section: Section, rows: impl Rows, table: &mut Table) -> Result<()> {
        let row_count = rows.iter_indexes().len();
        if row_count == 0 {
            return Ok(());
        }
        let type_code = self.translate_type(section.type_code(), &mut table.event_types);
        table.type_codes.resize(table.timestamps.len() + row_count, type_code);
        self.read_rows(&section.run.container, &section.descriptor.rows, rows, table)
    }

    /// Appends `rows`, which are some of those of `part`.
    pub(super) fn read_user_rows(&mut self, part: &UserRows, rows: &[usize], table: &mut Table) -> Result<()> {
        if rows.is_empty() {
            return Ok(());
        }
        let (user, first_row) = (table.users.create_user(part.hash, part.id), table.timestamps.len());
        table.users.push(user, first_row..first_row + rows.len());
        self.read_types(part.type_codes, rows, table);
        let container = self.source.open_container();
        self.read_rows(&container, part.columns, rows, table)?;
        self.last_container = container;
        Ok(())
    }

    fn read_types(&mut self, type_codes: PackedColumn, rows: impl Rows, table: &mut Table) {
        let translate = |type_code| self.translate_type(type_code as u32, &mut table.event_types);
        rows.append_values(type_codes, &mut table.type_codes, translate);
    }

    #[inline]
    fn translate_type(&mut self, type_code: u32, event_types: &mut DictionaryBuilder) -> u32 {
        let intern = |index: usize| {
            event_types.intern(self.source.dictionaries().event_types.get(index).map_or("", String::as_str))
        };
        self.type_map.translate(type_code.saturating_add(1), intern) - 1
    }

    fn read_rows(
        &mut self,
        container: &Container,
        columns: &RowColumns,
        rows: impl Rows,
        table: &mut Table,
    ) -> Result<()> {
        let first_row = table.timestamps.len();
        rows.append_values(container.read_column(&columns.timestamps)?, &mut table.timestamps, identity);

        let origins = container.read_column(&columns.origins)?;
        match *self.source {
            Source::CommittedSlice(_) | Source::Run { origins: [], .. } => {}
            Source::Slice(_) => {
                table.origins.resize(first_row, 0);
                rows.append_values(origins, &mut table.origins, |origin| origin as u32);
            }
            Source::Run { origins: origin_map, .. } => {
                table.origins.resize(first_row, 0);
                let map_origin = |origin| origin_map.get(origin as usize).copied().unwrap_or(0);
                rows.append_values(origins, &mut table.origins, map_origin);
            }
        }
        append_ids(&mut table.event_ids, columns.event_ids.read_event_ids(container)?, rows.clone());

        for descriptor in &columns.properties {
            let (table_index, code_map) = &mut self.property_maps[descriptor.index];
            let (property, view) = (&mut table.properties[*table_index], descriptor.read(container)?);
            property.pad_to(first_row);
            if property.is_string() {
                let dictionary = self.source.dictionaries().read_dictionary(container, descriptor.index)?;
                rows.append_values(view.values, &mut property.codes, |code| {
                    code_map.translate(code as u32, |index| property.dictionary.intern(dictionary.get(index)))
                });
            } else {
                rows.append_values(view.validity, &mut property.codes, |code| code as u32);
                rows.append_values(view.values, &mut property.numbers, identity);
                if self.source.dictionaries().get_stored_type(descriptor.index) != property.property.property_type {
                    property.widen_integers(first_row);
                }
            }
        }
        Ok(())
    }
}

fn append_ids(output: &mut IdColumn, ids: EventIds, rows: impl Rows) {
    match ids {
        EventIds::Plain(ids) if ids.texts.is_empty() => {
            // A malformed column may refer to a text that does not exist.
            let drop_text_tag = |word: u64| if word & IdColumn::DERIVED_TAG == IdColumn::TEXT_TAG { 0 } else { word };
            rows.append_values(ids.words, &mut output.words, |word| drop_text_tag(word as u64));
        }
        _ => rows.iter_indexes().for_each(|row| output.push(ids.get(row, &mut IdBuffer::default()))),
    }
}

/// Calls `visit` with each of `entries` and the table rows that it gets if the first is `first_table_row`.
/// Returns the source rows of all entries, which never exceed `row_count`.
#[inline]
fn visit_entries(
    offsets: PackedColumn,
    entries: Range<usize>,
    row_count: usize,
    first_table_row: usize,
    mut visit: impl FnMut(usize, Range<usize>),
) -> Range<usize> {
    let first_row = (offsets.get(entries.start) as usize).min(row_count);
    let mut start = first_row;
    for entry in entries {
        let end = (offsets.get(entry + 1) as usize).max(start).min(row_count);
        visit(entry, start - first_row + first_table_row..end - first_row + first_table_row);
        start = end;
    }
    first_row..start
}
