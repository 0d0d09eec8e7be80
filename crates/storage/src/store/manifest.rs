//! The manifest: the one file whose replacement publishes a change to a store.
//!
//! It is a container without columns. Its footer is the zstd-compressed MessagePack form of [`Manifest`], with the names
//! of its fields. Compression shrinks those, and the masks, which are mostly all zeros or all ones.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use userseq_model::{HashRange, LiveDuplicates, Sequence};

use super::Directory;
use super::layer::{Layer, LayerRun};
use super::mask_history::{EarlierMask, MaskHistory, VersionedMask};
use super::state::{RetainedSequences, State};
use super::windows::Window;
use crate::format::{ContainerWriter, Magic, StoredContainer, TAGGED_VERSION};
use crate::migration::convert_manifest;
use crate::{Result, StorageError};

const MANIFEST_MAGIC: Magic = *b"USQM";
const COMPRESSION_LEVEL: i32 = 1;

#[derive(Debug, Deserialize, Serialize)]
pub(super) struct Manifest {
    pub hash_range: HashRange,
    pub sequences: RetainedSequences,
    pub layers: Vec<LayerEntry>,
    /// See [`State::live_duplicates`].
    #[serde(default)]
    pub live_duplicates: BTreeMap<u64, LiveDuplicates>,
}

#[derive(Debug, Deserialize, Serialize)]
pub(super) struct LayerEntry {
    sequences: Vec<Sequence>,
    retired_at: Option<Sequence>,
    #[serde(default)]
    window: Option<Window>,
    #[serde(default)]
    narrowed_at: Option<Sequence>,
    pub runs: Vec<RunEntry>,
}

#[derive(Debug, Deserialize, Serialize)]
pub(super) struct RunEntry {
    pub file_number: u64,
    /// The footer checksum of the file.
    pub checksum: u32,
    hash_range: HashRange,
    /// The latest mask, if there is one. Before format 6, all masks.
    masks: Vec<VersionedMask>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    earlier_masks: Vec<(Sequence, Arc<EarlierMask>)>,
    /// See [`Run::property_order`](crate::Run::property_order).
    property_order: Option<Arc<Vec<String>>>,
}

impl Manifest {
    pub fn empty(hash_range: HashRange) -> Self {
        Self::describe(hash_range, RetainedSequences::default(), &[])
    }

    /// Describes `layers`, which must all be on disk.
    pub fn describe(hash_range: HashRange, sequences: RetainedSequences, layers: &[Layer]) -> Self {
        let describe_run = |run: &LayerRun| RunEntry {
            file_number: run.file.as_ref().expect("the layer is on disk").number,
            checksum: run.run.stored.trailer.checksum,
            hash_range: run.hash_range,
            masks: Vec::from_iter(run.masks.get_latest_mask().cloned()),
            earlier_masks: run.masks.get_earlier_masks().to_vec(),
            property_order: run.run.property_order.clone(),
        };
        let describe_layer = |layer: &Layer| LayerEntry {
            sequences: layer.sequences.clone(),
            retired_at: layer.retired_at,
            window: layer.window,
            narrowed_at: layer.narrowed_at,
            runs: layer.runs.iter().map(describe_run).collect(),
        };
        Self {
            hash_range,
            sequences,
            layers: layers.iter().map(describe_layer).collect(),
            live_duplicates: BTreeMap::new(),
        }
    }

    pub fn encode(&self) -> Bytes {
        let encoded = rmp_serde::to_vec_named(self).expect("a manifest is serializable");
        let compressed = zstd::bulk::compress(&encoded, COMPRESSION_LEVEL).expect("the compression level is valid");
        ContainerWriter::default().finish(MANIFEST_MAGIC, &compressed)
    }

    pub fn decode(bytes: Bytes, name: &str) -> Result<Self> {
        let (container, compressed) = StoredContainer::open::<Vec<u8>>(bytes, name, MANIFEST_MAGIC)?;
        let mut encoded = zstd::decode_all(&compressed[..]).map_err(|error| StorageError::corrupt(name, error))?;
        if container.trailer.version < TAGGED_VERSION {
            encoded = convert_manifest(&encoded).map_err(|error| StorageError::corrupt(name, error))?;
        }
        let manifest: Self = rmp_serde::from_slice(&encoded).map_err(|error| StorageError::corrupt(name, error))?;
        let is_valid = manifest.sequences.is_valid() && manifest.layers.iter().all(|layer| !layer.sequences.is_empty());
        container.require(is_valid, "its sequences are inconsistent").map(|()| manifest)
    }

    pub fn iter_runs(&mut self) -> impl Iterator<Item = &mut RunEntry> {
        self.layers.iter_mut().flat_map(|layer| &mut layer.runs)
    }

    /// Restricts the manifest to `hash_range`, which must lie within its range, without touching any file.
    pub fn narrow(&mut self, hash_range: HashRange) {
        self.hash_range = hash_range;
        self.live_duplicates.retain(|hash, _| hash_range.contains(*hash));
        for layer in &mut self.layers {
            let is_cut =
                |run: &RunEntry| run.hash_range.intersect(hash_range).is_some_and(|range| range != run.hash_range);
            if layer.runs.iter().any(is_cut) {
                layer.narrowed_at.get_or_insert(self.sequences.applied());
            }
            layer
                .runs
                .retain_mut(|run| run.hash_range.intersect(hash_range).map(|range| run.hash_range = range).is_some());
        }
        self.layers.retain(|layer| !layer.runs.is_empty());
    }

    /// Opens the listed runs, reading only their footers.
    pub fn open_state(&self, directory: &Directory) -> Result<State> {
        let open_run = |entry: &RunEntry| {
            let file = directory.create_handle(entry.file_number, true);
            let mut run = directory.open_run(&file, entry.checksum)?;
            if let Some(names) = &entry.property_order {
                run = run.reorder_properties(names.clone())?;
            }
            let masks = MaskHistory::restore(&entry.earlier_masks, &entry.masks, &run);
            run.stored.require(masks.is_some(), "a mask does not match it")?;
            let (hash_range, masks) = (entry.hash_range, masks.unwrap_or_default());
            Ok(LayerRun { run: Arc::new(run), hash_range, file: Some(file), masks, history_cache: Arc::default() })
        };
        let mut state = State {
            sequences: self.sequences.clone(),
            live_duplicates: self.live_duplicates.clone(),
            ..State::default()
        };
        for entry in &self.layers {
            let runs = entry.runs.iter().map(open_run).collect::<Result<_>>()?;
            let layer = Layer::new(state.allocate_layer_id(), entry.sequences.clone(), runs);
            let LayerEntry { retired_at, window, narrowed_at, .. } = *entry;
            state.layers.push(Layer { retired_at, window, narrowed_at, ..layer });
        }
        Ok(state)
    }
}
