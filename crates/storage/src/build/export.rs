//! Decodes runs back into event batches.

use std::iter;
use std::ops::Range;
use std::sync::Arc;

use userseq_model::{DictionaryColumn, EventBatch, HashRange, NumberColumn, PropertyColumn, PropertyType, TextColumn};

use super::BuildPlan;
use super::ordered_rows::OrderedRows;
use super::table::Table;
use super::users::{User, UserGroups};
use crate::format::{Cells, CodeSet, Container, TextOrder};
use crate::{IdBuffer, Result, RunView};

const BATCH_ROWS: usize = 1 << 16;
const CHUNK_ROWS: usize = 1 << 18;

/// Reads the visible rows of `range` in ascending order of user hash.
pub(crate) fn read_batches(runs: Arc<[RunView]>, range: HashRange) -> impl Iterator<Item = Result<EventBatch>> + Send {
    let row_count: usize =
        runs.iter().filter_map(|view| Some(view.run.estimate_rows(view.hash_range.intersect(range)?))).sum();
    let mut last_containers = Vec::new();
    range.split(row_count.div_ceil(CHUNK_ROWS)).flat_map(move |range| -> Box<dyn Iterator<Item = _> + Send> {
        match Chunk::read(&runs, range, &mut last_containers) {
            Ok(chunk) => Box::new(chunk.into_batches().map(Ok)),
            Err(error) => Box::new(iter::once(Err(error))),
        }
    })
}

/// The rows of a hash range, grouped by user.
struct Chunk {
    table: Table,
    dictionaries: Vec<TextColumn>,
    users: Vec<User>,
    /// The first position of each user in `rows`, followed by the row count.
    user_offsets: Vec<u32>,
    rows: OrderedRows,
}

impl Chunk {
    /// `last_containers` keeps the columns that were read in memory for the next call.
    fn read(runs: &[RunView], range: HashRange, last_containers: &mut Vec<Container>) -> Result<Self> {
        let (plan, mut dictionaries) = (BuildPlan::for_runs(runs.iter().map(|view| (view, &[][..]))), Vec::new());
        let (mut table, mut readers) = plan.open_readers(&[range], TextOrder::Arbitrary, |texts| {
            dictionaries.push(texts.to_column());
            Ok(())
        })?;
        readers.iter_mut().try_for_each(|reader| reader.read_range(range, &mut table))?;
        *last_containers = readers.into_iter().filter_map(|reader| reader.last_container).collect();
        let UserGroups { users, offsets, rows } = table.take_user_groups();
        Ok(Self { rows: OrderedRows::new(&table, rows), table, dictionaries, users, user_offsets: offsets })
    }

    fn into_batches(self) -> impl Iterator<Item = EventBatch> {
        let row_count = self.user_offsets[self.users.len()] as usize;
        (0..row_count).step_by(BATCH_ROWS).map(move |start| self.create_batch(start..row_count.min(start + BATCH_ROWS)))
    }

    fn create_batch(&self, positions: Range<usize>) -> EventBatch {
        let (table, rows) = (&self.table, self.rows.get_rows(positions.clone()));
        let create_property = |index: usize| {
            Some((table.properties[index].property.name.clone(), self.create_column(index, positions.clone())?))
        };
        let mut batch = EventBatch {
            timestamps: rows.iter().map(|&row| table.timestamps[row as usize]).collect(),
            event_types: DictionaryColumn {
                codes: rows.iter().map(|&row| table.type_codes[row as usize] + 1).collect(),
                dictionary: table.event_types.entries().clone(),
            },
            properties: (0..table.properties.len()).filter_map(create_property).collect(),
            ..EventBatch::default()
        };
        let mut user_index = self.user_offsets.partition_point(|&offset| offset as usize <= positions.start) - 1;
        for (&row, position) in rows.iter().zip(positions) {
            user_index += usize::from(self.user_offsets[user_index + 1] as usize == position);
            batch.user_ids.push(table.users.get_id(self.users[user_index]).spell(&mut IdBuffer::default()));
            batch.event_ids.push(table.get_event_id(row).spell(&mut IdBuffer::default()));
        }
        batch
    }

    fn create_column(&self, property_index: usize, positions: Range<usize>) -> Option<PropertyColumn> {
        let mut cells = Cells::default();
        self.rows.gather_cells(&self.table, property_index, positions.clone(), &mut cells);
        cells.make_dense(positions.len());
        Some(match self.table.properties[property_index].property.property_type {
            PropertyType::Unknown => return None,
            PropertyType::String => {
                PropertyColumn::String(create_strings(cells.codes, &self.dictionaries[property_index]))
            }
            PropertyType::Integer => PropertyColumn::Integer(create_numbers(cells)),
            PropertyType::Decimal => PropertyColumn::Decimal(create_numbers(cells)),
            PropertyType::Boolean => PropertyColumn::Boolean(create_numbers(cells)),
        })
    }
}

fn create_numbers(Cells { codes, numbers, .. }: Cells) -> NumberColumn {
    let extended_len = codes.iter().rposition(|&code| code > 1).map_or(0, |row| row + 1);
    NumberColumn {
        values: numbers,
        validity: codes.iter().map(|&code| code != 0).collect(),
        extensions: codes[..extended_len].iter().map(|code| code.saturating_sub(1)).collect(),
    }
}

/// Returns a column whose dictionary has only the entries of `texts` that `codes` use.
fn create_strings(mut codes: Vec<u32>, texts: &TextColumn) -> DictionaryColumn {
    let mut used = CodeSet::new(texts.len());
    codes.iter().for_each(|&code| used.insert(code as usize));
    let dictionary = used.iter_entries().map(|index| texts.get(index)).collect();
    let code_map = used.into_compacting_map();
    codes.iter_mut().for_each(|code| *code = code_map.translate(*code as usize));
    DictionaryColumn { codes, dictionary }
}
