//! Reads and damages the files of nodes.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::Result;
use rand::Rng;
use userseq_testkit::random::Random;

/// Returns the files at or below `path`. A running node may delete them at any time.
pub fn list_files(path: &Path) -> Vec<PathBuf> {
    match fs::read_dir(path) {
        Ok(entries) => entries.flatten().flat_map(|entry| list_files(&entry.path())).collect(),
        Err(_) => Vec::from_iter(path.is_file().then(|| path.to_owned())),
    }
}

/// Inverts one byte in about a third of the files below `directory`.
pub fn damage_files(directory: &Path, random: &mut Random) -> Result<()> {
    for path in list_files(directory) {
        let mut bytes = fs::read(&path)?;
        if !bytes.is_empty() && random.random_ratio(1, 3) {
            let offset = random.random_range(0..bytes.len());
            bytes[offset] = !bytes[offset];
            fs::write(path, bytes)?;
        }
    }
    Ok(())
}
