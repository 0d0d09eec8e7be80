//! The global allocator, and what keeps it from holding more memory than the process needs.

use std::time::Duration;

use mimalloc::{Arena, MiMalloc, ReserveOptions, sys};
use userseq_storage::read_heap_bytes;

#[global_allocator]
static ALLOCATOR: MiMalloc = MiMalloc;

const POLL_INTERVAL: Duration = Duration::from_millis(20);
const SMALL_PAGE_HEAP_BYTES: usize = 64 << 20;

/// Puts the start of the heap in small pages. An idle process touches it sparsely, so huge pages would double its size.
/// Call it before the first allocation.
pub fn reserve_small_page_heap() {
    let huge_page_setting = mimalloc::option_get(sys::mi_option_allow_thp);
    mimalloc::option_set(sys::mi_option_allow_thp, 0);
    Arena::reserve_from_os(SMALL_PAGE_HEAP_BYTES, ReserveOptions { commit: true, ..ReserveOptions::default() });
    mimalloc::option_set(sys::mi_option_allow_thp, huge_page_setting);
}

/// Returns freed memory to the system whenever the heap exceeds half of `limit_bytes`. The allocator keeps it for
/// reuse, which saves page faults but can triple the size of a busy node.
pub fn trim_heap_in_background(limit_bytes: u64) {
    std::thread::spawn(move || {
        loop {
            if read_heap_bytes().is_ok_and(|heap_bytes| heap_bytes > limit_bytes / 2) {
                mimalloc::collect(true);
            }
            std::thread::sleep(POLL_INTERVAL);
        }
    });
}
