//! Creates a store from the files of others: on another node for repair and moves, or on this one for splits.
//!
//! The new store's manifest is written last, so after a crash the store is either complete or absent.

use std::sync::Arc;

use bytes::Bytes;
use userseq_model::{HashRange, Sequence};

use super::directory::{INCOMPLETE_MARKER_NAME, format_run_name, parse_run_name};
use super::manifest::Manifest;
use super::{Directory, Store};
use crate::error::WithPath;
use crate::{Disk, DiskFile, DiskReader, Result, StorageError, StoreOptions};

/// A durable state of a store, with all its retained snapshots. It stays readable whatever happens to the store.
#[derive(Clone, Debug)]
pub struct Export {
    /// The argument of [`Installer::finish`].
    pub manifest: Bytes,
    /// The sequence of the newest snapshot.
    pub sequence: Sequence,
    /// The name and the content of each file. [`Installer::finish`] verifies what was read.
    pub files: Vec<(String, Arc<dyn DiskReader>)>,
}

impl Store {
    /// Flushes, and returns the manifest and its files.
    pub fn export(&self) -> Result<Export> {
        let checkpoint = self.write_checkpoint()?;
        let sequence = Manifest::decode(checkpoint.manifest.clone(), &self.directory.path)?.sequences.applied();
        let files = checkpoint.files.iter().map(|(&number, (_, run))| (format_run_name(number), run.stored.get_file()));
        Ok(Export { manifest: checkpoint.manifest.clone(), sequence, files: files.collect() })
    }

    /// Creates a store for `hash_range` in `directory` by hard-linking the files of `sources`, which are flushed and
    /// stay usable. This splits a range, or joins adjacent ones, without copying or sorting anything.
    ///
    /// The sources must be on one disk and at one applied sequence, and must tile `hash_range`.
    pub fn derive(sources: &[&Self], directory: &str, hash_range: HashRange) -> Result<Self> {
        let source_ranges: Option<Vec<_>> =
            sources.iter().map(|source| source.hash_range.intersect(hash_range)).collect();
        let Some(source_ranges) = source_ranges.filter(|ranges| hash_range.is_tiled_by(ranges.iter().copied())) else {
            return Err(StorageError::Invalid(format!("the source stores do not tile the hash range {hash_range}")));
        };
        if sources.iter().any(|source| source.directory.path == directory) {
            return Err(StorageError::Invalid(format!("the directory `{directory}` belongs to a source store")));
        }
        let directory = create_empty_directory(sources[0].directory.disk.clone(), directory)?;
        let mut file_count = 0;
        let mut manifest = sources[0].link_files(source_ranges[0], &directory, &mut file_count)?;
        for (source, range) in sources.iter().zip(source_ranges).skip(1) {
            let other = source.link_files(range, &directory, &mut file_count)?;
            let (expected, found) = (manifest.sequences.applied(), other.sequences.applied());
            if expected != found {
                return Err(StorageError::Invalid(format!(
                    "the source stores are at sequences {expected} and {found}"
                )));
            }
            manifest.sequences.intersect(&other.sequences);
            manifest.layers.extend(other.layers);
            manifest.live_duplicates.extend(other.live_duplicates);
        }
        manifest.hash_range = hash_range;
        publish_store(directory, &manifest, sources[0].options.clone())
    }

    /// Flushes, links the files of `hash_range` into `target` under new numbers and returns their manifest.
    pub(super) fn link_files(
        &self,
        hash_range: HashRange,
        target: &Directory,
        file_count: &mut u64,
    ) -> Result<Manifest> {
        let checkpoint = self.write_checkpoint()?;
        let mut manifest = Manifest::decode(checkpoint.manifest.clone(), &self.directory.path)?;
        manifest.narrow(hash_range);
        for run in manifest.iter_runs() {
            let path = target.get_path(&format_run_name(*file_count));
            target.disk.link(&checkpoint.files[&run.file_number].0.path, &path).with_path(&path)?;
            run.file_number = *file_count;
            *file_count += 1;
        }
        Ok(manifest)
    }
}

pub(super) fn create_empty_directory(disk: Arc<dyn Disk>, path: &str) -> Result<Directory> {
    Store::destroy(&*disk, path)?;
    // Its runs are only verified. `publish_store` opens them again, with the cache of the store.
    let directory = Directory::create(disk, path, Arc::default())?;
    let marker_path = directory.get_path(INCOMPLETE_MARKER_NAME);
    directory.disk.create_file(&marker_path).with_path(&marker_path)?;
    Ok(directory)
}

pub(super) fn publish_store(directory: Directory, manifest: &Manifest, options: StoreOptions) -> Result<Store> {
    directory.write_manifest(&manifest.encode())?;
    Store::open(directory.disk, &directory.path, manifest.hash_range, options)
}

/// Receives the files of an [`Export`] and turns them into a store.
pub struct Installer {
    directory: Directory,
    /// The path and the handle of the file that is being received.
    current_file: Option<(String, Box<dyn DiskFile>)>,
}

impl Installer {
    /// Starts an installation in `directory`, destroying any store in it.
    pub fn begin(disk: Arc<dyn Disk>, directory: &str) -> Result<Self> {
        Ok(Self { directory: create_empty_directory(disk, directory)?, current_file: None })
    }

    /// Appends `chunk` to the file `file_name`. A name other than that of the previous call starts an empty file.
    pub fn append(&mut self, file_name: &str, chunk: &[u8]) -> Result<()> {
        let Some(number) = parse_run_name(file_name) else {
            return Err(StorageError::Invalid(format!("{file_name:?} is not the name of a run file")));
        };
        let path = self.directory.get_path(&format_run_name(number));
        let file = match &mut self.current_file {
            Some((current_path, file)) if *current_path == path => file,
            _ => {
                self.sync_current_file()?;
                let file = self.directory.disk.create_file(&path).with_path(&path)?;
                &mut self.current_file.insert((path.clone(), file)).1
            }
        };
        file.append(chunk).with_path(&path)
    }

    /// Verifies every checksum and publishes the store for `hash_range`, which must lie within the exported range.
    pub fn finish(mut self, manifest: &[u8], hash_range: HashRange, options: StoreOptions) -> Result<Store> {
        self.sync_current_file()?;
        let mut manifest = Manifest::decode(Bytes::copy_from_slice(manifest), "a received manifest")?;
        if !manifest.hash_range.covers(hash_range) {
            let message = format!("the exported hash range {} does not cover {hash_range}", manifest.hash_range);
            return Err(StorageError::Invalid(message));
        }
        manifest.narrow(hash_range);
        for layer in manifest.open_state(&self.directory)?.layers {
            layer.runs.iter().try_for_each(|run| run.run.stored.verify_columns())?;
        }
        publish_store(self.directory, &manifest, options)
    }

    fn sync_current_file(&mut self) -> Result<()> {
        self.current_file.take().map_or(Ok(()), |(path, mut file)| file.sync().with_path(&path))
    }
}
