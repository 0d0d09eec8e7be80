//! Runs a function over the items of a sequential iterator on every core.

use std::num::NonZero;
use std::thread;

use parking_lot::Mutex;

use crate::Result;

/// Returns `work` applied to each item, in order, or the error of the earliest item that fails.
///
/// It uses threads of its own, started only while items remain, and not a shared pool: callers run it under a lazy
/// initialiser from pool threads, where work stealing could re-enter the initialiser and deadlock.
pub(crate) fn map_in_parallel<T: Send, U: Send>(
    items: impl Iterator<Item = T> + Send,
    work: impl Fn(T) -> Result<U> + Sync,
) -> Result<Vec<U>> {
    let queue = Mutex::new(Some(items.enumerate()));
    let results = Mutex::new(Vec::new());
    let take_item = || queue.lock().as_mut()?.next();
    let process_item = |(index, item)| {
        let result = work(item);
        if result.is_err() {
            *queue.lock() = None;
        }
        results.lock().push((index, result));
    };
    let process_items =
        |first_item| std::iter::once(first_item).chain(std::iter::from_fn(take_item)).for_each(process_item);
    thread::scope(|scope| {
        let Some(own_item) = take_item() else { return };
        let spare_core_count = thread::available_parallelism().map_or(1, NonZero::get) - 1;
        for item in std::iter::from_fn(take_item).take(spare_core_count) {
            scope.spawn(move || process_items(item));
        }
        process_items(own_item);
    });
    let mut results = results.into_inner();
    results.sort_by_key(|(index, _)| *index);
    results.into_iter().map(|(_, result)| result).collect()
}
