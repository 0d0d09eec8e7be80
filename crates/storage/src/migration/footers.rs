//! The footers of formats 1 to 4, and their conversion to the current ones. The columns are read as they are.

use serde::Deserialize;
use userseq_model::{HashRange, IdentityPrecision, PrecisionMap, Property};

use crate::format::{ColumnDescriptor, Footer, IdPage, IdsDescriptor, LayoutDescriptor, Pages, PlainTextsDescriptor};
use crate::{BlockInfo, format, run, slice};

/// Decodes the footer `bytes` of format `version`, and the precision of the [occurrences](super::occurrences) of a run.
pub(crate) fn decode_legacy_footer<F: Footer>(
    version: u32,
    bytes: &[u8],
) -> Result<(F, PrecisionMap), Box<dyn std::error::Error>> {
    Ok(match version {
        1 | 2 => (postcard::from_bytes_exact::<F::Legacy>(bytes)?.into(), IdentityPrecision::Rounded.into()),
        3 => (postcard::from_bytes_exact(bytes)?, IdentityPrecision::Rounded.into()),
        _ => match postcard::take_from_bytes(bytes)? {
            (footer, []) => (footer, IdentityPrecision::Exact.into()),
            (footer, ranges) => (footer, PrecisionMap::Partial(postcard::from_bytes_exact(ranges)?)),
        },
    })
}

impl Footer for run::RunFooter {
    type Legacy = RunFooter;
}

impl Footer for slice::SliceFooter {
    type Legacy = SliceFooter;
}

#[derive(Deserialize)]
pub(crate) struct RunFooter {
    dictionaries: Dictionaries,
    block_infos: Vec<BlockInfo>,
    blocks: Vec<BlockDescriptor>,
}

#[derive(Deserialize)]
struct BlockDescriptor {
    user_hashes: ColumnDescriptor,
    user_ids: IdsDescriptor,
    sections: Vec<SectionDescriptor>,
}

#[derive(Deserialize)]
struct SectionDescriptor {
    type_code: u32,
    time_range: (i64, i64),
    user_indexes: ColumnDescriptor,
    user_offsets: ColumnDescriptor,
    first_timestamps: ColumnDescriptor,
    last_timestamps: ColumnDescriptor,
    rows: RowColumns,
}

#[derive(Deserialize)]
pub(crate) struct SliceFooter {
    hash_range: HashRange,
    dictionaries: Dictionaries,
    user_hashes: ColumnDescriptor,
    user_ids: IdsDescriptor,
    user_offsets: ColumnDescriptor,
    type_codes: ColumnDescriptor,
    rows: RowColumns,
}

#[derive(Deserialize)]
struct Dictionaries {
    event_types: Vec<String>,
    properties: Vec<(Property, Option<PlainTextsDescriptor>)>,
}

#[derive(Deserialize)]
struct RowColumns {
    timestamps: ColumnDescriptor,
    origins: ColumnDescriptor,
    /// The index, the values and the validity of each.
    properties: Vec<(usize, ColumnDescriptor, ColumnDescriptor)>,
    event_ids: IdsDescriptor,
}

impl From<RunFooter> for run::RunFooter {
    fn from(footer: RunFooter) -> Self {
        let convert_block = |block: BlockDescriptor| run::BlockDescriptor {
            user_hashes: block.user_hashes,
            user_ids: block.user_ids,
            sections: block.sections.into_iter().map(Into::into).collect(),
        };
        Self {
            dictionaries: footer.dictionaries.into(),
            block_infos: footer.block_infos,
            blocks: footer.blocks.into_iter().map(convert_block).collect(),
            indexes: Vec::new(),
        }
    }
}

impl From<SectionDescriptor> for run::SectionDescriptor {
    fn from(section: SectionDescriptor) -> Self {
        Self {
            type_code: section.type_code,
            time_range: section.time_range,
            first_entry: 0,
            user_indexes: section.user_indexes,
            user_bitmap: Default::default(),
            summaries: Default::default(),
            user_offsets: section.user_offsets,
            first_timestamps: section.first_timestamps,
            last_timestamps: section.last_timestamps,
            rows: section.rows.into(),
        }
    }
}

impl From<SliceFooter> for slice::SliceFooter {
    fn from(footer: SliceFooter) -> Self {
        Self {
            hash_range: footer.hash_range,
            dictionaries: footer.dictionaries.into(),
            user_hashes: footer.user_hashes,
            user_ids: footer.user_ids,
            user_offsets: footer.user_offsets,
            type_codes: footer.type_codes,
            rows: footer.rows.into(),
        }
    }
}

impl From<Dictionaries> for format::Dictionaries {
    fn from(Dictionaries { event_types, properties }: Dictionaries) -> Self {
        let convert_property = |(property, texts): (_, Option<PlainTextsDescriptor>)| format::StoredProperty {
            property,
            dictionary: texts.map(Into::into).unwrap_or_default(),
        };
        Self { event_types, properties: properties.into_iter().map(convert_property).collect() }
    }
}

impl From<RowColumns> for format::RowColumns {
    fn from(RowColumns { timestamps, origins, properties, event_ids }: RowColumns) -> Self {
        let convert_property = |(index, values, validity)| {
            format::PropertyDescriptor::new(index, LayoutDescriptor::PerRow, values, validity)
        };
        Self {
            event_ids: Pages::from_page(IdPage::Plain(event_ids), timestamps.packing.len),
            timestamps,
            origins,
            properties: properties.into_iter().map(convert_property).collect(),
        }
    }
}
