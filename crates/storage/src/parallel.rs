//! Runs independent jobs on scoped threads.

use std::panic::resume_unwind;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread;

use crate::Result;

/// Maps `jobs` in order on at most `parallelism` threads, one of which is the caller's. Stops at the first error.
pub(crate) fn map_in_parallel<J: Sync, T: Send>(
    parallelism: usize,
    jobs: &[J],
    run_job: impl Fn(&J) -> Result<T> + Sync,
) -> Result<Vec<T>> {
    let thread_count = parallelism.min(jobs.len());
    if thread_count <= 1 {
        return jobs.iter().map(run_job).collect();
    }
    let next_index = AtomicUsize::new(0);
    let run_worker = || {
        let mut results = Vec::new();
        loop {
            let index = next_index.fetch_add(1, Ordering::Relaxed);
            let Some(job) = jobs.get(index) else { return results };
            results.push((index, run_job(job).inspect_err(|_| next_index.store(jobs.len(), Ordering::Relaxed))));
        }
    };
    let mut results = thread::scope(|scope| {
        let workers: Vec<_> = (1..thread_count).map(|_| scope.spawn(run_worker)).collect();
        let mut results = run_worker();
        results
            .extend(workers.into_iter().flat_map(|worker| worker.join().unwrap_or_else(|panic| resume_unwind(panic))));
        results
    });
    results.sort_by_key(|(index, _)| *index);
    results.into_iter().map(|(_, result)| result).collect()
}
