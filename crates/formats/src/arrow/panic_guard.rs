//! The Parquet library panics on some corrupt pages, so calls into the decoders turn a panic into an error.

use std::fmt::Display;

use userseq_model::catch_panic;

/// Runs `decode` and returns its error or panic as text. The caller must not use the decoder again after an error.
pub(super) fn run_decoder<T, E: Display>(decode: impl FnOnce() -> Result<T, E>) -> Result<T, String> {
    catch_panic(decode)
        .map_err(|_| "the decoder found inconsistent data".to_owned())?
        .map_err(|cause| cause.to_string())
}
