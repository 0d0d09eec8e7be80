//! Reads the log segments and the staged files of formats 1 to 4, whose indexes are postcard.

use bytes::Bytes;
use serde::Deserialize;
use userseq_catalog::LoadId;
use userseq_model::HashRange;
use userseq_runtime::frame::{self, FrameError};
use userseq_storage::{Slice, StorageError};

use crate::SliceAddress;
use crate::load::{ColumnTable, RowSet};
use crate::slices::decode_sections;

/// The part, the attempt and the slice index.
type Address = (u32, u64, u32);

/// The label of a section of a bundle.
#[derive(Deserialize)]
struct BundledFile {
    _variant_index: u32,
    _load_id: LoadId,
    address: Address,
}

fn convert_address((part, attempt, slice_index): Address) -> SliceAddress {
    SliceAddress { part, attempt, slice_index }
}

/// Returns the hash range and the byte count of each slice of a segment.
pub(crate) fn decode_segment_index(index: &[u8]) -> Result<Vec<(HashRange, usize)>, FrameError> {
    frame::decode(index)
}

/// Decodes the index of a staged file of format 3 or 4. `create_part` gets a hash range, a row count and a byte count.
pub(crate) fn decode_staged_index<Part>(
    index: &[u8],
    create_part: fn(HashRange, usize, usize) -> Part,
) -> Result<Vec<RowSet<Part>>, FrameError> {
    let convert_set = |(range, addresses, parts): (_, Vec<Address>, Vec<_>)| RowSet {
        range,
        columns: ColumnTable::for_legacy_slices(addresses.len()),
        addresses: addresses.into_iter().map(convert_address).collect(),
        parts: parts
            .into_iter()
            .map(|(range, row_count, byte_count)| create_part(range, row_count, byte_count))
            .collect(),
    };
    Ok(frame::decode::<Vec<_>>(index)?.into_iter().map(convert_set).collect())
}

/// Verifies and returns the rows of the staged file `name` of format 1 or 2.
///
/// A file `load-<load>-<part>-<attempt>-<slice index>.<nonce>` has one section per hash range, which is empty if the
/// range has no rows. A file whose name ends in `.bundle` has one section for each of several such files.
pub(crate) fn decode_staged_file(name: &str, content: &Bytes) -> Result<Vec<RowSet>, StorageError> {
    let files = if name.ends_with(".bundle") {
        let files = decode_sections::<BundledFile>(name, content, frame::decode)?;
        files.into_iter().map(|(file, content)| (convert_address(file.address), content)).collect()
    } else {
        Vec::from_iter(parse_address(name).map(|address| (address, content.clone())))
    };
    let mut row_sets = Vec::new();
    for (address, content) in files {
        for (range, bytes) in decode_sections(name, &content, decode_segment_index)? {
            let slice = (!bytes.is_empty()).then(|| Slice::decode(bytes)).transpose()?;
            row_sets.push(RowSet {
                range,
                addresses: vec![address],
                parts: Vec::from_iter(slice),
                columns: ColumnTable::for_legacy_slices(1),
            });
        }
    }
    Ok(row_sets)
}

fn parse_address(name: &str) -> Option<SliceAddress> {
    let [_, _, part, attempt, slice_index] = name.split_once('.')?.0.split('-').collect::<Vec<_>>()[..] else {
        return None;
    };
    Some(convert_address((part.parse().ok()?, attempt.parse().ok()?, slice_index.parse().ok()?)))
}

#[cfg(test)]
mod tests {
    use super::*;

    const ADDRESS: SliceAddress = SliceAddress { part: 1, attempt: 2, slice_index: 3 };

    #[test]
    fn files_and_bundles_of_format_1_stay_readable() -> Result<(), StorageError> {
        let file = Bytes::from_static(&[13, 0, 0, 0, 1, 2, 0, 100, 0, 101, 232, 7, 0, 157, 21, 120, 209]);
        let index = frame::encode(&vec![((1u8, 9u8, ADDRESS), file.len())]);
        let bundle = Bytes::from([&(index.len() as u32).to_le_bytes(), &index[..], &file].concat());
        for (name, content) in [("load-9-1-2-3.77", file), ("load-9-0-0-0.77.bundle", bundle)] {
            let row_sets = decode_staged_file(name, &content)?;
            let labels = Vec::from_iter(row_sets.iter().map(|set| (set.range, &set.addresses[..])));
            assert_eq!(labels, [(HashRange::new(0, 100), &[ADDRESS][..]), (HashRange::new(101, 1000), &[ADDRESS])]);
        }
        Ok(())
    }
}
