//! Combines rows of a load with the stored values of the events that they replace.

use std::collections::BTreeSet;
use std::sync::Arc;

use hashbrown::HashMap;
use userseq_model::{
    DeclaredKey, DictionaryColumn, EventBatch, NumberColumn, PropertyColumn, PropertyType, SparseColumn, TextColumn,
};

use super::{Matches, Side};
use crate::format::{Cell, CodeSet, Layout, PropertyDescriptor};
use crate::identity::RowReader;
use crate::{IdBuffer, PackedColumn, Result, Section, StoredId, TextBuffer};

/// The slots of rows are searched one by one if they are further apart than this on average.
const MAX_SCANNED_GAP: usize = 64;

/// The columns of the files of a bulk load. In the default value, every file has every column.
#[derive(Clone, Debug, Default)]
pub struct FileColumns {
    /// The distinct sets of property names. `None` stands for all properties.
    sets: Vec<Option<BTreeSet<String>>>,
    /// For each origin of the load's inputs, an index into `sets`.
    pub(crate) set_indexes: Arc<[u32]>,
}

/// Takes the columns of the file of each origin, from origin 0 on. `None` stands for all properties.
impl<'a> FromIterator<Option<&'a BTreeSet<String>>> for FileColumns {
    fn from_iter<I: IntoIterator<Item = Option<&'a BTreeSet<String>>>>(origins: I) -> Self {
        let (mut sets, mut indexes) = (Vec::new(), HashMap::new());
        let find_index = |names: Option<&'a BTreeSet<String>>| {
            *indexes.entry(names).or_insert_with(|| {
                sets.push(names.cloned());
                sets.len() as u32 - 1
            })
        };
        let set_indexes = origins.into_iter().map(find_index).collect();
        Self { sets, set_indexes }
    }
}

impl FileColumns {
    /// Returns whether the rows of some file keep the stored values of the property `name`. None keeps those of the `key`,
    /// which would change its identity.
    pub(crate) fn may_keep(&self, name: &String, key: &DeclaredKey) -> bool {
        (0..self.sets.len()).any(|index| self.lacks(index, name)) && !key.get_names().contains(name)
    }

    fn lacks(&self, set_index: usize, name: &str) -> bool {
        matches!(self.sets.get(set_index), Some(Some(names)) if !names.contains(name))
    }
}

/// A section of a load, whose origins are [set indexes](FileColumns::set_indexes), and a stored section of the same type.
#[derive(Clone, Copy)]
pub(crate) struct RowCombiner<'a> {
    pub loaded: Side<'a>,
    pub stored: Side<'a>,
    pub columns: &'a FileColumns,
    pub key: &'a DeclaredKey,
}

/// Ascending rows of a section, each with its index in a list of matches.
type IndexedRows = Vec<(usize, u32)>;
/// The values that are not null, each with its index in a list of matches.
type IndexedCells = Vec<(u32, Cell)>;

impl<'a> RowCombiner<'a> {
    /// Iterates over the stored columns that the file of some loaded row may lack.
    pub fn iter_kept_columns(self) -> impl Iterator<Item = &'a PropertyDescriptor> {
        let origins = self.loaded.section.descriptor.rows.origins.packing;
        self.stored.section.descriptor.rows.properties.iter().filter(move |descriptor| {
            let name = &self.stored.section.get_property(descriptor.index).name;
            (origins.width > 0 || self.columns.lacks(origins.base as usize, name))
                && self.columns.may_keep(name, self.key)
        })
    }

    /// Returns `false` only if no loaded row keeps a stored `event_id`.
    pub fn may_keep_event_ids(self) -> bool {
        let ([loaded, stored], container) = (
            [self.loaded, self.stored].map(|side| &side.section.descriptor.rows.event_ids),
            &self.stored.section.run.container,
        );
        // A failed read is repeated, and then reported, when the ids are compared.
        !self.key.is_empty() && loaded.has_generated_ids() && stored.may_have_explicit_ids(container).unwrap_or(true)
    }

    /// Returns the `event_id` of the stored row of a match by key, if the loaded row has none.
    fn read_kept_event_id(self, (row, stored_row): (usize, usize)) -> Result<Option<StoredId<'a>>> {
        if self.key.is_empty() || self.loaded.section.read_event_id(row)?.to_generated().is_none() {
            return Ok(None);
        }
        Ok(Some(self.stored.section.read_event_id(stored_row)?).filter(|id| id.to_generated().is_none()))
    }

    /// Removes the matches whose loaded row keeps no stored value.
    pub fn retain_changed_rows(self, matches: &mut Matches) -> Result<()> {
        let kept_ids = matches.iter().map(|&pair| Ok(self.read_kept_event_id(pair)?.is_some()));
        let mut is_changed: Vec<bool> = kept_ids.collect::<Result<_>>()?;
        let mut changed_count = is_changed.iter().filter(|&&is_changed| is_changed).count();
        self.visit_kept_cells(matches, |_, cells| {
            changed_count +=
                cells.iter().filter(|(index, _)| !std::mem::replace(&mut is_changed[*index as usize], true)).count();
            Ok(changed_count < is_changed.len())
        })?;
        let mut flags = is_changed.into_iter();
        matches.retain(|_| flags.next() == Some(true));
        Ok(())
    }

    /// Sorts `matches`, and divides them into those of each set of columns.
    pub fn group_by_columns(self, matches: &mut Matches) -> Result<impl Iterator<Item = &[(usize, usize)]>> {
        let origins = self.read_set_indexes()?;
        matches.sort_by_key(|&(row, _)| origins.get(row));
        Ok(matches.chunk_by(move |left, right| origins.get(left.0) == origins.get(right.0)))
    }

    fn read_set_indexes(self) -> Result<PackedColumn<'a>> {
        self.loaded.section.run.container.read_column(&self.loaded.section.descriptor.rows.origins)
    }

    /// Returns the loaded rows of `matches` with the stored values that they keep. Their files must have the same columns.
    pub fn create_batch(self, matches: &[(usize, usize)]) -> Result<EventBatch> {
        let Side { block, section, .. } = self.loaded;
        let (user_ids, user_indexes, offsets) = (block.user_ids()?, section.user_indexes()?, section.user_offsets()?);
        let (timestamps, event_type) =
            (section.timestamps()?, &section.run().event_types()[section.type_code() as usize]);
        let mut batch = EventBatch {
            timestamps: matches.iter().map(|&(row, _)| timestamps.get(row)).collect(),
            event_types: DictionaryColumn {
                codes: vec![1; matches.len()],
                dictionary: [event_type.as_str()].into_iter().collect(),
            },
            ..EventBatch::default()
        };
        let mut entry_rows = 0..0;
        for &(row, stored_row) in matches {
            if entry_rows.contains(&row) {
                batch.user_ids.words.extend(batch.user_ids.words.last().copied());
            } else {
                let entry = offsets.partition_point(0..offsets.len(), |offset| offset as usize <= row) - 1;
                entry_rows = offsets.get_offset_range(entry..entry + 1);
                batch.user_ids.push(user_ids.get(user_indexes.get(entry) as usize).spell(&mut IdBuffer::default()));
            }
            let event_id = RowReader::from_section(section).expand_id(row, section.read_event_id(row)?)?;
            let event_id = self.read_kept_event_id((row, stored_row))?.unwrap_or(event_id);
            batch.event_ids.push(event_id.spell(&mut IdBuffer::default()));
        }
        let mut add_column = |section: Section, descriptor: &PropertyDescriptor, cells: IndexedCells| {
            if !cells.is_empty() {
                let column = create_column(section, descriptor.index, cells, matches.len())?;
                batch.properties.push((section.get_property(descriptor.index).name.clone(), column));
            }
            Ok(true)
        };
        let rows = index_rows(matches.iter().map(|&(row, _)| row));
        for descriptor in &section.descriptor.rows.properties {
            add_column(section, descriptor, read_cells(section, descriptor, &rows)?)?;
        }
        self.visit_kept_cells(matches, |descriptor, cells| add_column(self.stored.section, descriptor, cells))?;
        Ok(batch)
    }

    /// Calls `visit` with each stored column and the values that `matches` keep of it, while it returns `true`.
    fn visit_kept_cells(
        self,
        matches: &[(usize, usize)],
        mut visit: impl FnMut(&PropertyDescriptor, IndexedCells) -> Result<bool>,
    ) -> Result<()> {
        let (stored, origins) = (self.stored.section, self.read_set_indexes()?);
        let rows = index_rows(matches.iter().map(|&(_, row)| row));
        for descriptor in self.iter_kept_columns() {
            let mut cells = read_cells(stored, descriptor, &rows)?;
            if origins.width() > 0 {
                let name = &stored.get_property(descriptor.index).name;
                let is_kept = Vec::from_iter((0..self.columns.sets.len()).map(|index| self.columns.lacks(index, name)));
                cells.retain(|&(index, _)| is_kept[origins.get(matches[index as usize].0) as usize]);
            }
            if !visit(descriptor, cells)? {
                break;
            }
        }
        Ok(())
    }
}

fn index_rows(rows: impl Iterator<Item = usize>) -> IndexedRows {
    let mut rows = Vec::from_iter(rows.zip(0..));
    rows.sort();
    rows
}

fn read_cells(section: Section, descriptor: &PropertyDescriptor, rows: &IndexedRows) -> Result<IndexedCells> {
    let container = section.run.container.reopen();
    let stored = descriptor.read(&container, &section.descriptor.user_offsets)?;
    let is_string = section.get_property(descriptor.index).property_type == PropertyType::String;
    let mut cells = IndexedCells::new();
    let mut add_cell = |index: u32, slot: usize| {
        let value = stored.slots.values.get(slot);
        let code = if is_string { value } else { stored.slots.validity.get(slot) } as u32;
        cells.extend((code != 0).then_some((index, Cell { number: value, code })));
    };
    let bounds = rows.first().map_or(0, |first| first.0)..rows.last().map_or(0, |last| last.0 + 1);
    if matches!(stored.layout, Layout::PerRow) {
        rows.iter().for_each(|&(row, index)| add_cell(index, row));
    } else if rows.len() * MAX_SCANNED_GAP < stored.layout.find_slots(bounds.clone()).len() {
        for &(row, index) in rows {
            stored.layout.find_slots(row..row + 1).for_each(|slot| add_cell(index, slot));
        }
    } else {
        let mut remaining_rows = &rows[..];
        stored.layout.visit_spans(bounds, |slot, span| {
            if remaining_rows.first().is_some_and(|first| first.0 < span.start) {
                remaining_rows = &remaining_rows[remaining_rows.partition_point(|&(row, _)| row < span.start)..];
            }
            while let [(row, index), later_rows @ ..] = remaining_rows
                && *row < span.end
            {
                add_cell(*index, slot);
                remaining_rows = later_rows;
            }
        });
    }
    Ok(cells)
}

fn create_column(
    section: Section,
    property_index: usize,
    mut cells: IndexedCells,
    row_count: usize,
) -> Result<PropertyColumn> {
    cells.sort_by_key(|&(index, _)| index);
    let create_numbers = || {
        let extended_len = cells.iter().rposition(|(_, cell)| cell.code > 1).map_or(0, |index| index + 1);
        NumberColumn {
            values: cells.iter().map(|(_, cell)| cell.number).collect(),
            validity: vec![true; cells.len()],
            extensions: cells[..extended_len].iter().map(|(_, cell)| cell.code - 1).collect(),
        }
    };
    let values = match section.get_property(property_index).property_type {
        PropertyType::String => PropertyColumn::String(read_strings(section, property_index, &cells)?),
        PropertyType::Decimal => PropertyColumn::Decimal(create_numbers()),
        PropertyType::Boolean => PropertyColumn::Boolean(create_numbers()),
        PropertyType::Integer | PropertyType::Unknown => PropertyColumn::Integer(create_numbers()),
    };
    if cells.len() == row_count {
        return Ok(values);
    }
    Ok(SparseColumn { rows: cells.iter().map(|&(index, _)| index).collect(), values, row_count }.into())
}

/// Returns the strings of `cells`, with a dictionary of only those.
fn read_strings(section: Section, property_index: usize, cells: &IndexedCells) -> Result<DictionaryColumn> {
    let container = section.run.container.reopen();
    let texts = section.run.footer.dictionaries.get_texts(&container, property_index);
    let (mut used, mut dictionary) = (CodeSet::new(texts.len()), TextColumn::default());
    cells.iter().for_each(|(_, cell)| used.insert(cell.code as usize));
    let buffer = &mut TextBuffer::default();
    texts.visit(used.iter_entries(), |text| dictionary.push(text.spell(buffer)))?;
    let code_map = used.into_compacting_map();
    Ok(DictionaryColumn {
        codes: cells.iter().map(|(_, cell)| code_map.translate(cell.code as usize)).collect(),
        dictionary,
    })
}
