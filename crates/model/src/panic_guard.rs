//! Confines a panic to one request.
//!
//! A panic normally ends the node. But a request that makes one node panic is retried on the others and would end them
//! all. So work that a request controls and that changes no stored state, such as decoding a body or scanning, runs in
//! [`catch_panic`].

use std::cell::Cell;
use std::panic::{AssertUnwindSafe, catch_unwind};

use crate::{Error, ErrorCode, Result};

thread_local! {
    static IS_GUARDED: Cell<bool> = const { Cell::new(false) };
}

/// Returns whether a panic on this thread will become an error. For a panic hook that aborts otherwise.
pub fn is_panic_recoverable() -> bool {
    IS_GUARDED.get()
}

/// Runs `work` and turns its panic into an [`ErrorCode::Internal`] error. The caller must then discard its state.
pub fn catch_panic<T>(work: impl FnOnce() -> T) -> Result<T> {
    let was_guarded = IS_GUARDED.replace(true);
    let outcome = catch_unwind(AssertUnwindSafe(work));
    IS_GUARDED.set(was_guarded);
    outcome.map_err(|payload| {
        let message = payload.downcast_ref::<String>().map(String::as_str).or(payload.downcast_ref::<&str>().copied());
        Error::new(
            ErrorCode::Internal,
            format!("a defect in userseq stopped this request: {}", message.unwrap_or("panic")),
        )
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_panic_is_recoverable_only_inside_the_guard() {
        assert_eq!(catch_panic(is_panic_recoverable), Ok(true));
        assert!(
            catch_panic(|| panic!("index {} is out of bounds", 7)).unwrap_err().message.ends_with("7 is out of bounds")
        );
        assert!(!is_panic_recoverable());
    }
}
