//! The Parquet library panics on some corrupt pages. One such request body must not stop a node, and, as the client
//! retries it, every other node; so calls into the decoders turn a panic into an error.

use std::cell::Cell;
use std::fmt::Display;
use std::panic::{AssertUnwindSafe, catch_unwind};

thread_local! {
    static IS_DECODING: Cell<bool> = const { Cell::new(false) };
}

/// Returns whether a panic on this thread will be reported as a corrupt input. For a panic hook that aborts otherwise.
pub fn is_panic_recoverable() -> bool {
    IS_DECODING.get()
}

/// Runs `decode` and returns its error or panic as text. The caller must not use the decoder again after an error.
pub(super) fn run_decoder<T, E: Display>(decode: impl FnOnce() -> Result<T, E>) -> Result<T, String> {
    let was_decoding = IS_DECODING.replace(true);
    let outcome = catch_unwind(AssertUnwindSafe(decode));
    IS_DECODING.set(was_decoding);
    outcome.map_err(|_| "the decoder found inconsistent data".to_owned())?.map_err(|cause| cause.to_string())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_panic_is_recoverable_only_inside_a_decoder() {
        assert_eq!(run_decoder(|| Ok::<_, String>(is_panic_recoverable())), Ok(true));
        assert!(run_decoder(|| -> Result<(), String> { panic!("range out of bounds") }).is_err());
        assert!(!is_panic_recoverable());
    }
}
