//! Writes selected rows of a [`Table`] as columns.

use super::table::{Table, TableProperty};
use super::users::User;
use crate::format::{
    ColumnDescriptor, ContainerWriter, Dictionaries, IdsDescriptor, PropertyDescriptor, RowColumns, StoredProperty,
    TextsDescriptor,
};

impl Table {
    /// Writes the hashes and ids of `users`.
    pub fn write_users(&self, writer: &mut ContainerWriter, users: &[User]) -> (ColumnDescriptor, IdsDescriptor) {
        let hashes = writer.write_column(users.iter().map(|user| user.hash as i64));
        (hashes, IdsDescriptor::write(writer, users.iter().map(|user| user.id_word), &self.users.texts))
    }

    /// Writes `rows`. The columns that scans read come first, so that read-ahead skips the others.
    pub fn write_rows(&self, writer: &mut ContainerWriter, rows: &[u32]) -> RowColumns {
        let timestamps = writer.write_column(rows.iter().map(|&row| self.timestamps[row as usize]));
        let write_property = |&index: &usize| write_property(writer, index, &self.properties[index], rows);
        let properties = self.name_order.iter().filter_map(write_property).collect();
        let origins = if !self.origins.is_empty() {
            writer
                .write_column(rows.iter().map(|&row| self.origins.get(row as usize).map_or(0, |&origin| origin.into())))
        } else {
            ColumnDescriptor::constant(rows.len(), 0)
        };
        let id_words = rows.iter().map(|&row| self.event_ids.words[row as usize]);
        RowColumns {
            timestamps,
            properties,
            origins,
            event_ids: IdsDescriptor::write_event_ids(writer, id_words, &self.event_ids.texts),
        }
    }

    /// Writes the strings of all rows that were ever appended.
    pub fn write_dictionaries(&self, writer: &mut ContainerWriter) -> Dictionaries {
        let write_dictionary = |column: &TableProperty| {
            let entries = column.dictionary.entries();
            let dictionary = (!entries.is_empty()).then(|| TextsDescriptor::write_column(writer, entries));
            StoredProperty { property: column.property.clone(), dictionary }
        };
        Dictionaries {
            event_types: self.event_types.entries().iter().map(str::to_owned).collect(),
            properties: self.properties.iter().map(write_dictionary).collect(),
        }
    }
}

/// Writes one property of `rows`, unless it is null in all of them.
fn write_property(
    writer: &mut ContainerWriter,
    index: usize,
    column: &TableProperty,
    rows: &[u32],
) -> Option<PropertyDescriptor> {
    if column.codes.is_empty() {
        return None;
    }
    let first_valid_row = *rows.iter().find(|&&row| column.get_code(row) != 0)?;
    let codes = writer.write_column(rows.iter().map(|&row| column.get_code(row).into()));
    if column.is_string() {
        return Some(PropertyDescriptor { index, values: codes, validity: ColumnDescriptor::constant(rows.len(), 1) });
    }
    // Null rows repeat a real value, so they widen neither the range nor the scale of the column.
    let get_number =
        |&row: &u32| column.numbers[if column.get_code(row) == 0 { first_valid_row } else { row } as usize];
    Some(PropertyDescriptor { index, values: writer.write_column(rows.iter().map(get_number)), validity: codes })
}
