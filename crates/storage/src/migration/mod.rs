//! Reads the files of formats 1 to 4.

mod manifest;

pub(crate) use manifest::convert_manifest;
