//! Reads the staged files of formats 1 and 2.
//!
//! A file `load-<load>-<part>-<attempt>-<slice index>.<nonce>` has one section per hash range, which is empty if the
//! range has no rows. A file whose name ends in `.bundle` has one section for each of several such files.

use bytes::Bytes;
use serde::Deserialize;
use userseq_catalog::LoadId;
use userseq_model::HashRange;
use userseq_storage::{Slice, StorageError};

use super::RowSet;
use crate::SliceAddress;
use crate::slices::decode_sections;

/// The label of a section of a bundle.
#[derive(Deserialize)]
struct BundledFile {
    _variant_index: u32,
    _load_id: LoadId,
    address: SliceAddress,
}

/// Verifies and returns the rows of the file `name`.
pub(super) fn decode_file(name: &str, content: &Bytes) -> Result<Vec<RowSet>, StorageError> {
    let files = if name.ends_with(".bundle") {
        let files = decode_sections::<BundledFile>(name, content)?;
        files.into_iter().map(|(file, content)| (file.address, content)).collect()
    } else {
        Vec::from_iter(parse_address(name).map(|address| (address, content.clone())))
    };
    let mut row_sets = Vec::new();
    for (address, content) in files {
        for (range, bytes) in decode_sections::<HashRange>(name, &content)? {
            let slice = (!bytes.is_empty()).then(|| Slice::decode(bytes)).transpose()?;
            row_sets.push(RowSet { range, addresses: vec![address], parts: Vec::from_iter(slice) });
        }
    }
    Ok(row_sets)
}

fn parse_address(name: &str) -> Option<SliceAddress> {
    let [_, _, part, attempt, slice_index] = name.split_once('.')?.0.split('-').collect::<Vec<_>>()[..] else {
        return None;
    };
    Some(SliceAddress {
        part: part.parse().ok()?,
        attempt: attempt.parse().ok()?,
        slice_index: slice_index.parse().ok()?,
    })
}

#[cfg(test)]
mod tests {
    use userseq_runtime::frame;

    use super::*;

    const ADDRESS: SliceAddress = SliceAddress { part: 1, attempt: 2, slice_index: 3 };

    #[test]
    fn files_and_bundles_of_format_1_stay_readable() -> Result<(), StorageError> {
        let file = Bytes::from_static(&[13, 0, 0, 0, 1, 2, 0, 100, 0, 101, 232, 7, 0, 157, 21, 120, 209]);
        let index = frame::encode(&vec![((1u8, 9u8, ADDRESS), file.len())]);
        let bundle = Bytes::from([&(index.len() as u32).to_le_bytes(), &index[..], &file].concat());
        for (name, content) in [("load-9-1-2-3.77", file), ("load-9-0-0-0.77.bundle", bundle)] {
            let row_sets = decode_file(name, &content)?;
            let labels = Vec::from_iter(row_sets.iter().map(|set| (set.range, &set.addresses[..])));
            assert_eq!(labels, [(HashRange::new(0, 100), &[ADDRESS][..]), (HashRange::new(101, 1000), &[ADDRESS])]);
        }
        Ok(())
    }
}
