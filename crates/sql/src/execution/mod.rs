//! Runs the stages of a statement on the current thread.

pub(crate) mod budget;
mod merge;
pub(crate) mod physical_rules;
pub(crate) mod program;
pub(crate) mod relay;
pub(crate) mod rows;

use userseq_model::{Result, catch_panic};

/// Planning recurses over expressions and operators. Only the pages that it touches take memory.
const STACK_BYTES: usize = 64 << 20;

/// Runs `work` with a stack that holds any statement within the limits. A panic in a library fails only the statement.
pub(crate) fn run_guarded<T>(work: impl FnOnce() -> T) -> Result<T> {
    stacker::maybe_grow(STACK_BYTES / 2, STACK_BYTES, || catch_panic(work))
}

/// Runs `future`, and the tasks that DataFusion spawns for it, on this thread alone.
pub(crate) fn block_on<T>(future: impl Future<Output = T>) -> Result<T> {
    let runtime =
        tokio::runtime::Builder::new_current_thread().build().expect("a runtime without drivers can be built");
    run_guarded(move || runtime.block_on(future))
}
