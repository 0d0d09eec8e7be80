//! Fingerprints the input of a load, so that a repeated command differs from one that reuses its key or part number.

use std::io;

use anyhow::{Context, Result};
use rayon::prelude::*;
use serde::Serialize;
use userseq_formats::Input;
use xxhash_rust::xxh3::{Xxh3Default, xxh3_64};

use crate::inputs::InputArguments;

/// Returns a fingerprint of everything that decides the events of `inputs`: their bytes, the values in the names of
/// their directories, and the options that they are read with.
pub fn fingerprint_inputs(inputs: &[Input], arguments: &InputArguments) -> Result<u64> {
    let hash_named_input = |input: &Input| hash_input(input).with_context(|| format!("cannot read {}", input.name()));
    let hashes = inputs.par_iter().map(hash_named_input).collect::<Result<Vec<u64>>>()?;
    fingerprint_value(&(hashes, arguments.describe_settings()))
}

/// Returns a fingerprint of the JSON form of `value`. Its low 32 bits are the fingerprint of earlier releases.
pub fn fingerprint_value(value: &impl Serialize) -> Result<u64> {
    Ok(xxh3_64(&serde_json::to_vec(value)?))
}

fn hash_input(input: &Input) -> io::Result<u64> {
    let mut hasher = Xxh3Default::new();
    io::copy(&mut io::BufReader::with_capacity(1 << 18, input.open_bytes()?), &mut hasher)?;
    for partition_value in input.partition_values() {
        serde_json::to_writer(&mut hasher, partition_value)?;
    }
    Ok(hasher.digest())
}
