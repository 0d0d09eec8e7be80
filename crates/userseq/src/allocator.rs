//! Makes the allocator respect a node's memory limit.
//!
//! The allocator keeps freed memory for reuse, which saves page faults but can triple the size of a busy node.

use std::time::Duration;

const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Returns freed memory to the system whenever the heap exceeds half of `limit_bytes`. Linux only.
pub fn trim_heap_in_background(limit_bytes: u64) {
    std::thread::spawn(move || {
        while let Some(heap_bytes) = read_anonymous_bytes() {
            if heap_bytes > limit_bytes / 2 {
                mimalloc::collect(true);
            }
            std::thread::sleep(POLL_INTERVAL);
        }
    });
}

/// Returns the resident memory of this process that no file backs.
fn read_anonymous_bytes() -> Option<u64> {
    let status = std::fs::read_to_string("/proc/self/status").ok()?;
    let value = status.lines().find_map(|line| line.strip_prefix("RssAnon:"))?;
    Some(value.trim_end_matches("kB").trim().parse::<u64>().ok()? << 10)
}
