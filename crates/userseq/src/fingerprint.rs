//! Fingerprints the input of a load, so that a repeated command differs from one that reuses its key or part number.

use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use rayon::prelude::*;
use serde::Serialize;
use userseq_formats::list_files;
use xxhash_rust::xxh3::{Xxh3Default, xxh3_64};

use crate::inputs::InputArguments;

/// Returns a fingerprint of the bytes of the files at `paths` and of the options that they are read with. There is none
/// if a file is a stream, which can be read only once.
pub fn fingerprint_files(paths: &[PathBuf], input: &InputArguments) -> Result<Option<u32>> {
    let files = paths.iter().map(|path| list_files(path)).collect::<Result<Vec<_>, _>>()?.concat();
    if !files.iter().all(|path| path.is_file()) {
        return Ok(None);
    }
    let hash_named_file = |path: &PathBuf| hash_file(path).with_context(|| format!("cannot read {}", path.display()));
    let hashes = files.par_iter().map(hash_named_file).collect::<Result<Vec<u64>>>()?;
    fingerprint_value(&(hashes, input.describe_settings())).map(Some)
}

/// Returns a fingerprint of the JSON form of `value`.
pub fn fingerprint_value(value: &impl Serialize) -> Result<u32> {
    Ok(xxh3_64(&serde_json::to_vec(value)?) as u32)
}

fn hash_file(path: &Path) -> io::Result<u64> {
    let mut hasher = Xxh3Default::new();
    io::copy(&mut io::BufReader::with_capacity(1 << 18, File::open(path)?), &mut hasher)?;
    Ok(hasher.digest())
}
