//! Reads and damages the files of nodes.

use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::{fs, io};

use anyhow::Result;
use rand::Rng;
use userseq_testkit::random::Random;

/// The distance between the bytes that [`damage_file_in_place`] inverts.
const DAMAGE_STRIDE: usize = 61;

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

/// Inverts bytes all over the file at `path`, where open descriptors and mappings see it. Returns the new content.
pub fn damage_file_in_place(path: &Path) -> io::Result<Vec<u8>> {
    let file = fs::File::options().read(true).write(true).open(path)?;
    let mut bytes = vec![0; file.metadata()?.len() as usize];
    file.read_exact_at(&mut bytes, 0)?;
    bytes.iter_mut().skip(DAMAGE_STRIDE).step_by(DAMAGE_STRIDE).for_each(|byte| *byte = !*byte);
    file.write_all_at(&bytes, 0)?;
    Ok(bytes)
}
