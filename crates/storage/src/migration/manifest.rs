//! The postcard manifests of formats 1 to 4. These copies of their types never change.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use userseq_model::{HashRange, Sequence};

#[derive(Deserialize, Serialize)]
struct Manifest {
    hash_range: HashRange,
    sequences: RetainedSequences,
    layers: Vec<LayerEntry>,
}

#[derive(Deserialize, Serialize)]
struct RetainedSequences {
    intervals: Vec<(Sequence, Sequence)>,
    history_tag: Option<(Sequence, u64)>,
    #[serde(skip_deserializing)]
    earlier_tags: Vec<(Sequence, u64)>,
}

#[derive(Deserialize, Serialize)]
struct LayerEntry {
    sequences: Vec<Sequence>,
    retired_at: Option<Sequence>,
    runs: Vec<RunEntry>,
}

#[derive(Deserialize, Serialize)]
struct RunEntry {
    file_number: u64,
    checksum: u32,
    hash_range: HashRange,
    masks: Vec<(Sequence, Mask)>,
    #[serde(skip_deserializing)]
    property_order: Option<Vec<String>>,
}

#[derive(Deserialize, Serialize)]
struct Mask {
    sections: BTreeMap<(usize, u32), SectionMask>,
    hidden_count: usize,
}

#[derive(Deserialize, Serialize)]
struct SectionMask {
    bitmap: ByteBuf,
}

/// Returns the tagged form of the decompressed manifest `encoded`.
pub(crate) fn convert_manifest(encoded: &[u8]) -> Result<Vec<u8>, Box<dyn std::error::Error>> {
    let (mut manifest, mut remainder): (Manifest, _) = postcard::take_from_bytes(encoded)?;
    // Later releases appended the earlier tags, and then the property orders by file number.
    if !remainder.is_empty() {
        (manifest.sequences.earlier_tags, remainder) = postcard::take_from_bytes(remainder)?;
    }
    if !remainder.is_empty() {
        let orders: BTreeMap<u64, Vec<String>> = postcard::from_bytes_exact(remainder)?;
        for run in manifest.layers.iter_mut().flat_map(|layer| &mut layer.runs) {
            run.property_order = orders.get(&run.file_number).cloned();
        }
    }
    Ok(rmp_serde::to_vec_named(&manifest)?)
}
