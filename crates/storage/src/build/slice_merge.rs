//! Merges hash ranges of several slices into one slice.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use userseq_model::{HashRange, Schema};

use super::ordered_rows::OrderedRows;
use super::source::Source;
use super::survey::{MergeOutcome, span_ranges};
use super::users::UserGroups;
use super::{BuildKind, BuildPlan};
use crate::format::{ColumnDescriptor, ContainerWriter, Dictionaries, StoredProperty, TextOrder, TextsDescriptor};
use crate::slice::SliceFooter;
use crate::{MAX_SLICE_ROWS, Result, Slice, StorageError};

/// Smaller merges are those of the live log, which are too frequent and short-lived to compress their text.
const MIN_COMPRESSED_ROWS: usize = 1 << 16;

/// An input of [`Slice::merge`].
#[derive(Clone, Debug)]
pub struct MergeInput {
    /// The rows.
    pub slice: Slice,
    /// The new origins of the rows.
    pub origins: Origins,
    /// The rows that have one of these stored origins are left out.
    pub excluded_origins: Vec<u32>,
}

/// Determines the origin of each row of a [`MergeInput`] in the result.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Origins {
    /// Each row keeps its stored origin.
    Stored,
    /// All rows get this origin.
    Fixed(u32),
    /// The new origin for each stored one.
    Mapped(Arc<[u32]>),
}

impl Origins {
    /// Returns the new origin of a row whose stored one is `origin`.
    #[inline]
    pub(super) fn map_origin(&self, origin: u32) -> u32 {
        match self {
            Self::Stored => origin,
            Self::Fixed(origin) => *origin,
            Self::Mapped(origins) => origins.get(origin as usize).copied().unwrap_or(0),
        }
    }
}

impl MergeInput {
    /// Returns all rows of `slice` as an input.
    pub fn new(slice: Slice, origins: Origins) -> Self {
        Self { slice, origins, excluded_origins: Vec::new() }
    }

    /// Returns all rows of `slices` as inputs of one origin.
    pub(crate) fn from_slices(slices: &[Slice]) -> Vec<Self> {
        slices.iter().map(|slice| Self::new(slice.clone(), Origins::Fixed(0))).collect()
    }

    /// Returns the new origin for each stored origin that a row has, except the excluded ones.
    pub(crate) fn list_origins(&self) -> Result<BTreeMap<u32, u32>> {
        let container = self.as_source().open_container();
        let column = container.read_column(&self.slice.footer.rows.origins)?;
        let mut stored_origins = BTreeSet::new();
        stored_origins.extend(column.iter_range(0..self.slice.row_count()).map(|origin| origin as u32));
        stored_origins.retain(|origin| !self.excluded_origins.contains(origin));
        Ok(stored_origins.into_iter().map(|origin| (origin, self.origins.map_origin(origin))).collect())
    }

    pub(super) fn as_source(&self) -> Source<'_> {
        Source::Slice { slice: &self.slice, origins: &self.origins, excluded_origins: &self.excluded_origins }
    }
}

impl Slice {
    /// Returns the rows of `inputs` whose user hash is in `ranges`, which must ascend and be disjoint.
    ///
    /// The rows of a user are ordered by their new origin, then by input, then as in that input. The result's hash
    /// range spans all of `ranges`.
    pub fn merge(inputs: &[MergeInput], ranges: &[HashRange]) -> Result<Self> {
        let mut schema = Schema::default();
        for MergeInput { slice, .. } in inputs {
            let properties = slice.footer.dictionaries.properties.iter().map(|stored| &stored.property);
            if !properties.clone().eq(&schema.properties) {
                for property in properties {
                    let outcome = schema.add_property(&property.name, property.property_type);
                    outcome.map_err(|error| StorageError::Invalid(error.message))?;
                }
            }
        }
        let plan = BuildPlan {
            sources: inputs.iter().map(MergeInput::as_source).collect(),
            properties: schema.properties,
            kind: BuildKind::SliceMerge,
            rules: Default::default(),
            output_origins: Origins::Stored,
        };
        plan.build_slice(ranges)
    }
}

impl BuildPlan<'_> {
    fn build_slice(&self, ranges: &[HashRange]) -> Result<Slice> {
        let may_compress = self.estimate_rows(span_ranges(ranges))? >= MIN_COMPRESSED_ROWS;
        let (mut writer, mut dictionaries) = (ContainerWriter::default(), Vec::new());
        let outcome = self.survey_ranges(ranges)?.merge_dictionaries(TextOrder::Arbitrary, usize::MAX, |texts| {
            dictionaries.push(TextsDescriptor::write(&mut writer, &texts, may_compress && texts.has_long_texts()));
            Ok(0)
        })?;
        let MergeOutcome::Merged(mut table, mut readers) = outcome else { unreachable!("max_bytes is unlimited") };
        if table.total_row_count > MAX_SLICE_ROWS {
            let row_count = table.total_row_count;
            return Err(StorageError::Invalid(format!("a slice of {row_count} rows exceeds {MAX_SLICE_ROWS} rows")));
        }
        table.reserve_rows(table.total_row_count);
        for reader in &mut readers {
            ranges.iter().try_for_each(|&range| reader.read_range(range, &mut table))?;
        }
        let UserGroups { users, offsets, mut rows } = table.take_user_groups();
        for bounds in offsets.windows(2).filter(|bounds| bounds[1] - bounds[0] > 1) {
            rows[bounds[0] as usize..bounds[1] as usize].sort_by_key(|&row| table.get_origin(row));
        }
        let create_property = |(property, dictionary)| StoredProperty { property, dictionary };
        let footer = SliceFooter {
            hash_range: span_ranges(ranges),
            dictionaries: Dictionaries {
                event_types: table.event_types.entries().iter().map(str::to_owned).collect(),
                properties: self.properties.iter().cloned().zip(dictionaries).map(create_property).collect(),
            },
            user_hashes: ColumnDescriptor::constant(0, 0),
            user_ids: table.users.write_ids(&mut writer, &users),
            user_offsets: writer.write_column(offsets.iter().map(|&offset| offset.into())),
            type_codes: writer.write_column(rows.iter().map(|&row| table.type_codes[row as usize].into())),
            rows: OrderedRows::new(&table, rows).write(&table, &mut writer, 0, &offsets, |_, _| {}),
        };
        Slice::finish(writer, &footer)
    }
}
