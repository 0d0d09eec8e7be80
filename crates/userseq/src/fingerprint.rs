//! Fingerprints the input of a load, so that a repeated command differs from one that reuses its key or part number.

use anyhow::Result;
use rayon::prelude::*;
use serde::Serialize;
use userseq_formats::Input;
use xxhash_rust::xxh3::xxh3_64;

use crate::inputs::InputArguments;

/// Returns a fingerprint of everything that decides the events of `inputs`: their bytes, the values in the names of
/// their directories, and the options that they are read with.
pub fn fingerprint_inputs(inputs: &[Input], arguments: &InputArguments) -> Result<u64> {
    let hashes = inputs.par_iter().map(Input::hash_content).collect::<Result<Vec<u64>, _>>()?;
    fingerprint_value(&(hashes, arguments.describe_settings()))
}

/// Returns a fingerprint of the JSON form of `value`. Its low 32 bits are the fingerprint of earlier releases.
pub fn fingerprint_value(value: &impl Serialize) -> Result<u64> {
    Ok(xxh3_64(&serde_json::to_vec(value)?))
}
