//! Makes the applied commits durable, and verifies what is on disk.

use std::collections::BTreeMap;
use std::sync::Arc;
use userseq_model::Sequence;

use bytes::Bytes;

use super::deletion::find_purged_sequence;
use super::directory::MANIFEST_NAME;
use super::layer::Layer;
use super::manifest::Manifest;
use super::merge::{Destination, Merge};
use super::{RunFile, Store};
use crate::{Result, Run};

/// A manifest and its files, which stay on disk while the checkpoint exists.
#[derive(Clone, Debug)]
pub(super) struct Checkpoint {
    /// Empty before the first flush.
    pub manifest: Bytes,
    /// By file number.
    pub files: BTreeMap<u64, (Arc<RunFile>, Arc<Run>)>,
}

impl Checkpoint {
    pub fn new(manifest: Bytes, layers: &[Layer]) -> Self {
        let runs = layers.iter().flat_map(|layer| &layer.runs);
        let files = runs.filter_map(|run| run.file.as_ref().map(|file| (file.number, (file.clone(), run.run.clone()))));
        Self { manifest, files: files.collect() }
    }
}

impl Store {
    /// Makes every retained snapshot durable and deletes the files that none reads. Returns the durable sequence,
    /// which is at least the sequence that was applied before the call.
    pub fn flush(&self) -> Result<Sequence> {
        self.write_checkpoint().map(|_| self.durable_sequence())
    }

    /// Returns whether a flush would delete files that no retained snapshot reads any more.
    pub fn has_expired_files(&self) -> bool {
        self.state.lock().has_expired_layers
    }

    /// Returns whether the layers have other files than the manifest lists, apart from those of unflushed commits.
    pub fn has_changed_files(&self) -> bool {
        let state = self.state.lock();
        state.has_merged_files || state.has_expired_layers
    }

    pub(super) fn write_checkpoint(&self) -> Result<Checkpoint> {
        let mut checkpoint = self.checkpoint.lock();
        let merge = Merge::claim(self, &mut self.state.lock(), |layer| !layer.is_flushed());
        merge.run(Destination::Disk)?;

        let mut state = self.state.lock();
        (state.has_expired_layers, state.has_merged_files) = (false, false);
        let (sequences, mut layers) = (state.sequences.clone(), state.layers.clone());
        let live_duplicates = state.live_duplicates.clone();
        drop(state);
        layers.iter_mut().filter(|layer| !layer.is_flushed()).try_for_each(|layer| self.write_layer(layer))?;
        let list_durable_layers = |layer: &Layer| {
            let retired_at = layer.retired_at;
            Vec::from_iter(layer.list_durable_layers().iter().map(|durable| Layer { retired_at, ..durable.clone() }))
        };
        let layers: Vec<Layer> = layers.iter().flat_map(list_durable_layers).collect();

        let applied_sequence = sequences.applied();
        let manifest = Manifest { live_duplicates, ..Manifest::describe(self.hash_range, sequences, &layers) };
        let next = Checkpoint::new(manifest.encode(), &layers);
        if next.manifest != checkpoint.manifest {
            // If the write fails, either manifest may be on disk, so the files of both must stay.
            next.files.values().for_each(|(file, _)| file.set_in_manifest(true));
            self.directory.write_manifest(&next.manifest)?;
            for (number, (file, _)) in &checkpoint.files {
                file.set_in_manifest(next.files.contains_key(number));
            }
            *checkpoint = next;
            self.durable_sequence.store(applied_sequence);
            self.purged_sequence.store(find_purged_sequence(&layers, applied_sequence));
        }
        Ok(checkpoint.clone())
    }

    /// Writes the in-memory runs of `layer`, a copy of one of the store's layers, unchanged, and updates both.
    fn write_layer(&self, layer: &mut Layer) -> Result<()> {
        for run in layer.runs.iter_mut().filter(|run| run.file.is_none()) {
            let bytes = run.run.stored.get_memory_bytes().expect("a run without a file is in memory");
            let (written_run, file) = self.directory.create_run_file()?.finish(bytes)?;
            (run.run, run.file) = (Arc::new(written_run), Some(file));
        }
        if let Some(original) = self.state.lock().find_layer(layer.id) {
            for (original_run, run) in original.runs.iter_mut().zip(&layer.runs) {
                (original_run.run, original_run.file) = (run.run.clone(), run.file.clone());
            }
        }
        Ok(())
    }

    /// Reads the manifest and every file that it lists again, and verifies all their checksums.
    pub fn scrub(&self) -> Result<()> {
        let checkpoint = self.checkpoint.lock();
        if !checkpoint.manifest.is_empty() {
            let path = self.directory.get_path(MANIFEST_NAME);
            Manifest::decode(self.directory.read_required(&path)?, &path)?;
        }
        let files = checkpoint.files.clone();
        drop(checkpoint);
        files.into_values().try_for_each(|(file, run)| {
            self.directory.open_run(&file, run.stored.trailer.checksum)?.stored.verify_columns()
        })
    }
}
