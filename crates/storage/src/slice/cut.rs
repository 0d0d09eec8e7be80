//! Cuts a hash range out of a slice by copying packed bits, without decoding or sorting rows.

use std::ops::Range;

use userseq_model::HashRange;

use super::{SLICE_MAGIC, Slice, SliceFooter};
use crate::build::CodeMap;
use crate::format::{
    ColumnDescriptor, ContainerWriter, Dictionaries, IdsDescriptor, PropertyDescriptor, RowColumns, StoredProperty,
    TextsDescriptor,
};
use crate::{Dictionary, PackedColumn, Result};

/// A dictionary of at most this many bytes per row of the cut is copied whole. A larger one loses its unused entries.
const MAX_COPIED_DICTIONARY_BYTES_PER_ROW: usize = 2;

impl Slice {
    /// Returns the rows whose user hash is in `range`. It costs nothing if `range` covers the slice's range.
    pub fn cut(&self, range: HashRange) -> Result<Self> {
        if range.covers(self.hash_range()) {
            return Ok(self.clone());
        }
        let (container, footer, all_users) = (&*self.container, &*self.footer, self.read_users()?);
        let (users, offsets) = (all_users.find(range), all_users.offsets);
        let rows = offsets.get_offset_range(users.clone());
        container.require(rows.start <= rows.end && rows.end <= self.row_count(), "its user offsets are invalid")?;

        let mut writer = ContainerWriter::with_capacity(self.as_bytes().len() * rows.len() / self.row_count().max(1));
        let copy_rows = |writer: &mut ContainerWriter, column: &ColumnDescriptor| {
            container.read_column(column).map(|column| writer.copy_column(column, rows.clone()))
        };
        let (properties, dictionaries) = self.cut_properties(&mut writer, rows.clone())?;
        let footer = SliceFooter {
            hash_range: range.intersect(self.hash_range()).unwrap_or(range),
            dictionaries,
            user_hashes: writer.copy_column(container.read_column(&footer.user_hashes)?, users.clone()),
            user_ids: IdsDescriptor::copy(&mut writer, all_users.ids, users.clone()),
            user_offsets: writer.write_column(
                offsets.iter_range(users.start..users.end + 1).map(|offset| offset.wrapping_sub(rows.start as i64)),
            ),
            type_codes: copy_rows(&mut writer, &footer.type_codes)?,
            rows: RowColumns {
                timestamps: copy_rows(&mut writer, &footer.rows.timestamps)?,
                origins: copy_rows(&mut writer, &footer.rows.origins)?,
                properties,
                event_ids: IdsDescriptor::copy_event_ids(
                    &mut writer,
                    footer.rows.event_ids.read_event_ids(container)?,
                    rows.clone(),
                ),
            },
        };
        Self::open(writer.finish(SLICE_MAGIC, &footer))
    }

    fn cut_properties(
        &self,
        writer: &mut ContainerWriter,
        rows: Range<usize>,
    ) -> Result<(Vec<PropertyDescriptor>, Dictionaries)> {
        let source = &self.footer.dictionaries;
        let properties =
            source.list_properties().into_iter().map(|property| StoredProperty { property, dictionary: None });
        let mut dictionaries =
            Dictionaries { event_types: source.event_types.clone(), properties: properties.collect() };
        let mut descriptors = Vec::new();
        for descriptor in &self.footer.rows.properties {
            let (index, view) = (descriptor.index, descriptor.read(&self.container)?);
            let dictionary = source.read_dictionary(&self.container, index)?;
            let values = if dictionary.is_empty() {
                writer.copy_column(view.values, rows.clone())
            } else {
                let (codes, texts) = cut_strings(writer, view.values, dictionary, rows.clone());
                dictionaries.properties[index].dictionary = Some(texts);
                codes
            };
            descriptors.push(PropertyDescriptor {
                index,
                values,
                validity: writer.copy_column(view.validity, rows.clone()),
            });
        }
        Ok((descriptors, dictionaries))
    }
}

fn cut_strings(
    writer: &mut ContainerWriter,
    codes: PackedColumn,
    dictionary: Dictionary,
    rows: Range<usize>,
) -> (ColumnDescriptor, TextsDescriptor) {
    if dictionary.byte_count() <= rows.len() * MAX_COPIED_DICTIONARY_BYTES_PER_ROW {
        return (writer.copy_column(codes, rows), TextsDescriptor::copy(writer, dictionary, 0..dictionary.len()));
    }
    let (mut code_map, mut entries) = (CodeMap::new(dictionary.len(), rows.len()), Vec::new());
    let mut add_entry = |index| {
        entries.push(dictionary.get(index));
        entries.len() as u32
    };
    let codes =
        writer.write_column(codes.iter_range(rows).map(|code| code_map.translate(code as u32, &mut add_entry).into()));
    (codes, TextsDescriptor::write(writer, entries.into_iter()))
}
