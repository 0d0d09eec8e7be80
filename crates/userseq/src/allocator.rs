//! The global allocator, and what keeps it from holding more memory than the process needs.

use std::sync::LazyLock;

use mimalloc::MiMalloc;

#[global_allocator]
static ALLOCATOR: MiMalloc = MiMalloc;

const HUGE_PAGE_BYTES: usize = 2 << 20;
const MIN_SMALL_PAGE_HEAP_BYTES: usize = 64 << 20;
const MAX_SMALL_PAGE_HEAP_BYTES: usize = 512 << 20;
/// Under a lower limit, the partly used huge pages of all threads would take a tenth of it.
const MIN_HUGE_PAGE_LIMIT_BYTES: usize = 1_000_000_000;
/// By default the allocator returns only whole huge pages, which leaves a fragmented heap more than half larger.
const MIN_PURGED_KIBIBYTES: u8 = 64;

/// The address of the allocator's first arena, if this is first read while allocations still come from its start.
static HEAP_START: LazyLock<usize> = LazyLock::new(|| {
    let address = (&raw const *std::hint::black_box(Box::new(0u8))).addr();
    address - address % HUGE_PAGE_BYTES
});

/// Keeps the start of the heap in small pages. Every thread touches it sparsely, so huge pages would make it several
/// times larger, and zeroing one stalls a core for milliseconds. That matters most to a process with few cores.
///
/// Call it first in `main`.
pub fn start_heap_in_small_pages(core_count: usize) {
    use_small_pages((MAX_SMALL_PAGE_HEAP_BYTES / core_count).max(MIN_SMALL_PAGE_HEAP_BYTES));
}

/// Makes the allocator return free memory in small units, which splits huge pages, and use none under a small limit.
pub fn adapt_to_memory_limit(limit_bytes: u64) {
    mimalloc::option_set(mimalloc::sys::mi_option_arena_purge_min_size, MIN_PURGED_KIBIBYTES.into());
    if limit_bytes < MIN_HUGE_PAGE_LIMIT_BYTES as u64 {
        use_small_pages(MIN_HUGE_PAGE_LIMIT_BYTES);
    }
}

/// Applies to the first `byte_count` bytes of the heap.
fn use_small_pages(byte_count: usize) {
    let (start, byte_count) =
        (std::ptr::without_provenance_mut(*HEAP_START), byte_count.next_multiple_of(HUGE_PAGE_BYTES));
    // SAFETY: this advice changes neither the content nor the validity of any memory. A failure only costs memory.
    #[cfg(target_os = "linux")]
    let _ = unsafe { rustix::mm::madvise(start, byte_count, rustix::mm::Advice::LinuxNoHugepage) };
    #[cfg(not(target_os = "linux"))]
    let _: (*mut (), _) = (start, byte_count);
}

/// Returns freed memory to the system. The allocator keeps it for reuse, which saves page faults but can triple the
/// size of a busy node.
pub fn release_free_memory() {
    mimalloc::collect(true);
}
