//! Cuts a hash range out of a slice by copying packed bits, without decoding or sorting rows.

use std::ops::Range;

use userseq_model::HashRange;

use super::{Slice, SliceFooter};
use crate::Result;
use crate::format::{
    CodeSet, ColumnDescriptor, ContainerWriter, Dictionaries, IdsDescriptor, PropertyDescriptor, RowColumns,
    StoredProperty, TextsDescriptor,
};
use crate::packed::Rows;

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
        let (properties, dictionaries) = self.cut_properties(&mut writer, users.clone(), rows.clone())?;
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
                event_ids: footer.rows.event_ids.copy(&mut writer, container, rows.clone())?,
            },
        };
        Self::finish(writer, &footer)
    }

    fn cut_properties(
        &self,
        writer: &mut ContainerWriter,
        users: Range<usize>,
        rows: Range<usize>,
    ) -> Result<(Vec<PropertyDescriptor>, Dictionaries)> {
        let (container, source) = (&*self.container, &self.footer.dictionaries);
        let create_property = |property| StoredProperty { property, dictionary: TextsDescriptor::EMPTY };
        let mut properties = Vec::from_iter(source.list_properties().into_iter().map(create_property));
        let mut descriptors = Vec::new();
        for descriptor in &self.footer.rows.properties {
            let stored = descriptor.read(container, &self.footer.user_offsets)?;
            if stored.layout.find_slots(rows.clone()).is_empty() {
                continue;
            }
            let (layout, slots) = stored.layout.copy(writer, rows.clone(), users.clone());
            let (dictionary, codes) = (&source.properties[descriptor.index].dictionary, stored.slots.values);
            let (texts, output) = (dictionary.bind(container), &mut properties[descriptor.index].dictionary);
            let values = if dictionary.estimate_decoded_bytes() <= rows.len() * MAX_COPIED_DICTIONARY_BYTES_PER_ROW {
                *output = TextsDescriptor::copy(writer, texts, 0..texts.len(), texts.len())?;
                writer.copy_column(codes, slots.clone())
            } else {
                let (mut used, mut decoded_codes) = (CodeSet::new(texts.len()), Vec::with_capacity(slots.len()));
                slots.append_values(codes, &mut decoded_codes, |code| code as usize);
                decoded_codes.iter().for_each(|&code| used.insert(code));
                *output = TextsDescriptor::copy(writer, texts, used.iter_entries(), used.count_entries())?;
                let code_map = used.into_compacting_map();
                writer.write_column(decoded_codes.into_iter().map(|code| code_map.translate(code).into()))
            };
            let validity = writer.copy_column(stored.slots.validity, slots);
            descriptors.push(PropertyDescriptor::new(descriptor.index, layout, values, validity));
        }
        Ok((descriptors, Dictionaries { event_types: source.event_types.clone(), properties }))
    }
}
