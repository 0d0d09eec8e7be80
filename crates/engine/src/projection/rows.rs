//! Reads the rows of runs in the terms of a projection.

use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use userseq_model::query::Field;
use userseq_model::{HashRange, Timestamp};
use userseq_storage::{Block, BlockInfo, PackedColumn, PropertyView, RunView, Section, StorageError};

use super::columns::{BoundColumn, CHUNK_ROWS, RowBuffer};
use super::part::Part;
use crate::scan::{simd, split_rows};

/// The runs of one scan, and the columns of a projection in them.
pub(super) struct RowSource {
    pub views: Arc<[RunView]>,
    /// Sorted.
    pub event_types: Vec<String>,
    pub key: Option<BoundColumn>,
    /// Those of new parts.
    pub attributes: Vec<Attribute>,
    /// A cached part is usable if it has this many of the first `attributes`.
    pub needed_attribute_count: usize,
    /// See [`Projection::refused_attributes`](super::cache::Projection::refused_attributes).
    pub refused_attributes: Arc<Mutex<Vec<Field>>>,
    /// Whether it is that of a later step of a funnel.
    pub has_exact_times: bool,
    /// Whether its users are counted.
    pub has_overlaps: bool,
}

/// A column of conditions or of a breakdown. With few values, a part stores each bit of its ids as a bitmap, a *plane*.
pub(super) struct Attribute {
    pub column: BoundColumn,
    /// The indexes of its planes among those of all attributes, the lowest bit first.
    pub planes: Range<usize>,
}

/// Up to [`CHUNK_ROWS`] decoded rows.
pub(super) struct RowChunk {
    pub times: RowBuffer<Timestamp>,
    pub keys: RowBuffer<u32>,
    /// Bit `i` is that of plane `i`.
    pub attributes: RowBuffer<u32>,
    ids: RowBuffer<u32>,
}

impl RowChunk {
    pub fn new() -> Box<Self> {
        Box::new(Self { times: [0; _], keys: [0; _], attributes: [0; _], ids: [0; _] })
    }
}

/// The columns of one section.
pub(super) struct SectionRows<'a> {
    key_column: Option<&'a BoundColumn>,
    attribute_columns: &'a [Attribute],
    run_index: usize,
    pub timestamps: PackedColumn<'a>,
    pub row_offsets: PackedColumn<'a>,
    /// Has a 1 for each hidden row.
    hidden_rows: Option<PackedColumn<'a>>,
    key: Option<PropertyView<'a>>,
    attributes: Vec<PropertyView<'a>>,
}

impl RowSource {
    pub fn count_planes(&self) -> usize {
        self.attributes.last().map_or(0, |attribute| attribute.planes.end)
    }

    pub fn is_usable_part(&self, part: &Part) -> bool {
        self.attributes[..self.needed_attribute_count].iter().all(|attribute| part.has_attribute(&attribute.column))
    }

    pub fn needs_refused_attribute(&self) -> bool {
        let fields = self.refused_attributes.lock();
        self.attributes[..self.needed_attribute_count].iter().any(|attribute| fields.contains(&attribute.column.field))
    }

    /// Estimates the rows that the run `run_index` has in `hash_range`, without reading it.
    pub fn estimate_rows(&self, run_index: usize, hash_range: HashRange) -> usize {
        let view = &self.views[run_index];
        let (run, type_codes) = (view.run(), Self::list_type_codes(&self.event_types, view));
        let estimate_block = |(index, info): (usize, &BlockInfo)| {
            let width = info.hash_range().intersect(hash_range)?.intersect(view.hash_range())?.width();
            let row_count: usize = type_codes.iter().filter_map(|code| run.count_section_rows(index, *code)).sum();
            Some((row_count as u128 * width / info.hash_range().width()) as usize)
        };
        run.blocks().iter().enumerate().filter_map(estimate_block).sum()
    }

    /// Returns the codes of the projection's event types in the run of `view`.
    pub fn list_type_codes(event_types: &[String], view: &RunView) -> Vec<u32> {
        let names = view.run().event_types().iter().zip(0..);
        names.filter(|(name, _)| event_types.binary_search(name).is_ok()).map(|(_, code)| code).collect()
    }

    /// `section` belongs to `block` of the run `run_index`. Only `attribute_columns` will be read.
    pub fn open_section<'a>(
        &'a self,
        run_index: usize,
        (block, section): (Block<'a>, Section<'a>),
        attribute_columns: &'a [Attribute],
    ) -> Result<SectionRows<'a>, StorageError> {
        let attributes = attribute_columns.iter().map(|attribute| attribute.column.read_property(section));
        Ok(SectionRows {
            key_column: self.key.as_ref(),
            attribute_columns,
            run_index,
            timestamps: section.timestamps()?,
            row_offsets: section.user_offsets()?,
            hidden_rows: self.views[run_index].hidden_rows(block.index(), section.type_code()),
            key: self.key.as_ref().map(|key| key.read_property(section)).transpose()?,
            attributes: attributes.collect::<Result<_, _>>()?,
        })
    }
}

impl SectionRows<'_> {
    /// Decodes `rows`, hidden ones included, and passes each part of them to `visit`.
    pub fn visit_chunks(
        &self,
        rows: Range<usize>,
        chunk: &mut RowChunk,
        mut visit: impl FnMut(Range<usize>, &RowChunk),
    ) {
        for rows in split_rows(rows, CHUNK_ROWS) {
            let row_count = simd::unpack_numbers(&self.timestamps, rows.clone(), None, &mut chunk.times);
            if let Some((column, property)) = self.key_column.zip(self.key.as_ref()) {
                column.read_ids(self.run_index, property, rows.clone(), &mut chunk.keys);
            }
            chunk.attributes[..row_count].fill(0);
            let attributes = self.attribute_columns.iter().zip(&self.attributes);
            for (Attribute { column, planes }, property) in attributes.filter(|(it, _)| !it.planes.is_empty()) {
                column.read_ids(self.run_index, property, rows.clone(), &mut chunk.ids);
                let pairs = chunk.attributes[..row_count].iter_mut().zip(&chunk.ids);
                pairs.for_each(|(bits, id)| *bits |= id << planes.start);
            }
            visit(rows, chunk);
        }
    }

    pub fn is_hidden(&self, row: usize) -> bool {
        self.hidden_rows.is_some_and(|hidden_rows| hidden_rows.get(row) != 0)
    }
}
