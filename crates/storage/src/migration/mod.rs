//! Reads the files of formats 1 to 4.

mod footers;
mod manifest;
pub(crate) mod occurrences;

pub(crate) use footers::decode_legacy_footer;
pub(crate) use manifest::convert_manifest;
