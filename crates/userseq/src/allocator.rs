//! The global allocator, and what keeps it from holding more memory than the process needs.

use mimalloc::MiMalloc;

#[global_allocator]
static ALLOCATOR: MiMalloc = MiMalloc;

const HUGE_PAGE_BYTES: usize = 2 << 20;
const MIN_SMALL_PAGE_HEAP_BYTES: usize = 64 << 20;
const MAX_SMALL_PAGE_HEAP_BYTES: usize = 512 << 20;
/// By default the allocator returns only whole huge pages, which leaves a fragmented heap more than half larger.
const MIN_PURGED_KIBIBYTES: u8 = 64;

/// Keeps the start of the heap in small pages. Every thread touches it sparsely, so huge pages would make it several
/// times larger, and zeroing one stalls a core for milliseconds. That matters most to a process with few cores.
///
/// Call it first in `main`, while an allocation still comes from the start of the allocator's arena.
pub fn start_heap_in_small_pages(core_count: usize) {
    #[cfg(target_os = "linux")]
    {
        let allocation = std::hint::black_box(Box::new(0u8));
        let start = (&raw const *allocation).map_addr(|address| address - address % HUGE_PAGE_BYTES).cast_mut();
        let byte_count = (MAX_SMALL_PAGE_HEAP_BYTES / core_count).max(MIN_SMALL_PAGE_HEAP_BYTES);
        let byte_count = byte_count.next_multiple_of(HUGE_PAGE_BYTES);
        // SAFETY: this advice changes neither the content nor the validity of any memory. A failure only costs memory.
        let _ = unsafe { rustix::mm::madvise(start.cast(), byte_count, rustix::mm::Advice::LinuxNoHugepage) };
    }
}

/// Makes the allocator return free memory in small units. That splits huge pages, so it suits a tight limit only.
pub fn purge_in_small_units() {
    mimalloc::option_set(mimalloc::sys::mi_option_arena_purge_min_size, MIN_PURGED_KIBIBYTES.into());
}

/// Returns freed memory to the system. The allocator keeps it for reuse, which saves page faults but can triple the
/// size of a busy node.
pub fn release_free_memory() {
    mimalloc::collect(true);
}
