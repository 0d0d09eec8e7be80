//! Reads and writes the rows of a [`Table`] in a chosen order.

use std::ops::Range;

use super::Origins;
use super::table::{Table, TableProperty};
use crate::format::{Cells, ColumnDescriptor, ContainerWriter, Pages, PropertyDescriptor, RowColumns};

/// Some rows of a table. The index of a row in their order is its *position*.
pub(super) struct OrderedRows {
    rows: Vec<u32>,
    /// For each sparse property, the position and the index of each of its cells, ascending.
    sparse_cells: Vec<Vec<(u32, u32)>>,
}

impl OrderedRows {
    pub fn new(table: &Table, rows: Vec<u32>) -> Self {
        const UNSELECTED: u32 = u32::MAX;
        let mut positions = Vec::new();
        let order_cells = |TableProperty { cells, .. }: &TableProperty| {
            let cell_rows = cells.rows.as_deref().unwrap_or_default();
            if !cell_rows.is_empty() && positions.is_empty() {
                positions.resize(table.timestamps.len(), UNSELECTED);
                rows.iter().zip(0..).for_each(|(&row, position)| positions[row as usize] = position);
            }
            let pairs = cell_rows.iter().map(|&row| positions[row as usize]).zip(0..);
            let mut pairs = Vec::from_iter(pairs.filter(|&(position, _)| position != UNSELECTED));
            super::sort_by_spread_key(&mut pairs, &mut Vec::new(), |&(position, _)| position.into());
            pairs
        };
        Self { sparse_cells: table.properties.iter().map(order_cells).collect(), rows }
    }

    pub fn get_rows(&self, positions: Range<usize>) -> &[u32] {
        &self.rows[positions]
    }

    /// Replaces `output` by the cells of a property at `positions`, the first of which becomes row 0.
    pub fn gather_cells(&self, table: &Table, property_index: usize, positions: Range<usize>, output: &mut Cells) {
        let cells = &table.properties[property_index].cells;
        if cells.rows.is_none() {
            return output.gather(cells, &self.rows[positions]);
        }
        let pairs = &self.sparse_cells[property_index];
        let [start, end] =
            [positions.start, positions.end].map(|bound| pairs.partition_point(|pair| (pair.0 as usize) < bound));
        output.gather(cells, &Vec::from_iter(pairs[start..end].iter().map(|pair| pair.1)));
        output.rows = Some(pairs[start..end].iter().map(|pair| pair.0 - positions.start as u32).collect());
    }

    /// Writes the rows from `first_position` on, and passes the cells of each property to `inspect_cells`.
    ///
    /// `entry_offsets` has the first of those rows of each user, followed by their count. The columns that scans read
    /// come first.
    pub fn write(
        &self,
        table: &Table,
        writer: &mut ContainerWriter,
        first_position: usize,
        entry_offsets: &[u32],
        mut inspect_cells: impl FnMut(usize, &Cells),
    ) -> RowColumns {
        let positions = first_position..first_position + entry_offsets.last().map_or(0, |&count| count as usize);
        let (rows, cells) = (self.get_rows(positions.clone()), &mut Cells::default());
        let timestamps = writer.write_column(rows.iter().map(|&row| table.timestamps[row as usize]));
        let write_property = |&index: &usize| {
            self.gather_cells(table, index, positions.clone(), cells);
            let descriptor = PropertyDescriptor::write(writer, index, cells, entry_offsets)?;
            inspect_cells(index, cells);
            Some(descriptor)
        };
        let properties = table.name_order.iter().filter_map(write_property).collect();
        let origins = if table.origins.is_empty() || matches!(table.output_origins, Origins::Fixed(_)) {
            ColumnDescriptor::constant(rows.len(), table.output_origins.map_origin(0).into())
        } else {
            writer.write_column(rows.iter().map(|&row| table.output_origins.map_origin(table.get_origin(row)).into()))
        };
        let get_word =
            |row: usize| table.compact_ids.get(row).copied().filter(|&word| word != 0).unwrap_or(table.event_ids[row]);
        let id_words = Vec::from_iter(rows.iter().map(|&row| get_word(row as usize)));
        let event_ids = Pages::write_words(writer, id_words, &table.event_id_pool, table.id_encoding);
        RowColumns { timestamps, properties, origins, event_ids }
    }
}
