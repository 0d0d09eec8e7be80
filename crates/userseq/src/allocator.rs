//! The global allocator, and what keeps it from holding more memory than the process needs.

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ops::Range;
use std::sync::{LazyLock, OnceLock};
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use mimalloc::MiMalloc;
use userseq_server::HEAP_METER;

#[global_allocator]
static ALLOCATOR: MeteredAllocator = MeteredAllocator;

const HUGE_PAGE_BYTES: usize = 2 << 20;
const MIN_SMALL_PAGE_HEAP_BYTES: usize = 64 << 20;
const MAX_SMALL_PAGE_HEAP_BYTES: usize = 512 << 20;
/// Under a lower limit, the partly used huge pages of all threads would take a tenth of it.
const MIN_HUGE_PAGE_LIMIT_BYTES: usize = 1_000_000_000;
/// By default the allocator returns only whole huge pages, which leaves a fragmented heap more than half larger.
const MIN_PURGED_KIBIBYTES: u8 = 64;
/// The time between two splits of huge pages, unless memory is short.
const SPLIT_INTERVAL: Duration = Duration::from_secs(5);
/// Splitting takes at most one part in this many of a core while memory is short, and a quarter of that otherwise.
const SPLIT_PAUSE_FACTOR: u32 = 25;
/// The kernel blocks changes of the process's mappings while it splits this much. Smaller mappings are no arenas.
const SPLIT_STEP_BYTES: usize = 32 << 20;
/// The shortest time between two releases of one thread's pages. A release after every job adds half to a tiny query.
const THREAD_RELEASE_INTERVAL: Duration = Duration::from_millis(100);

static SPLITTING_THREAD: OnceLock<Thread> = OnceLock::new();

thread_local! {
    /// When this thread last released its pages.
    static THREAD_RELEASE_TIME: Cell<Option<Instant>> = const { Cell::new(None) };
}

/// The address of the allocator's first arena, if this is first read while allocations still come from its start.
static HEAP_START: LazyLock<usize> = LazyLock::new(|| {
    let address = (&raw const *std::hint::black_box(Box::new(0u8))).addr();
    address - address % HUGE_PAGE_BYTES
});

/// Reports to [`HEAP_METER`], so that the column cache shrinks before the heap grows.
struct MeteredAllocator;

// SAFETY: each method passes its arguments on to `MiMalloc`. The meter neither allocates nor unwinds.
unsafe impl GlobalAlloc for MeteredAllocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's contract is that of `MiMalloc`.
        allocate_metered(layout.size(), || unsafe { MiMalloc.alloc(layout) })
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: as above.
        allocate_metered(layout.size(), || unsafe { MiMalloc.alloc_zeroed(layout) })
    }

    #[inline]
    unsafe fn realloc(&self, pointer: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        // SAFETY: as above.
        let new_pointer = allocate_metered(new_size, || unsafe { MiMalloc.realloc(pointer, layout, new_size) });
        HEAP_METER.record_release(if new_pointer.is_null() { 0 } else { layout.size() });
        new_pointer
    }

    #[inline]
    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        HEAP_METER.record_release(layout.size());
        // SAFETY: as above.
        unsafe { MiMalloc.dealloc(pointer, layout) }
    }
}

#[inline]
fn allocate_metered(byte_count: usize, allocate: impl FnOnce() -> *mut u8) -> *mut u8 {
    HEAP_METER.record_allocation(byte_count);
    let pointer = allocate();
    HEAP_METER.record_release(if pointer.is_null() { byte_count } else { 0 });
    pointer
}

/// Keeps the start of the heap in small pages. Every thread touches it sparsely, so huge pages would make it several
/// times larger, and zeroing one stalls a core for milliseconds. That matters most to a process with few cores.
///
/// Call it first in `main`.
pub fn start_heap_in_small_pages(core_count: usize) {
    use_small_pages((MAX_SMALL_PAGE_HEAP_BYTES / core_count).max(MIN_SMALL_PAGE_HEAP_BYTES));
}

/// Makes the allocator return free memory in small units, which splits huge pages, and use none under a small limit.
/// Also makes blocking jobs end with [`release_thread_pages`].
pub fn adapt_to_memory_limit(limit_bytes: u64) {
    mimalloc::option_set(mimalloc::sys::mi_option_arena_purge_min_size, MIN_PURGED_KIBIBYTES.into());
    userseq_server::set_job_end_hook(release_thread_pages);
    if limit_bytes < MIN_HUGE_PAGE_LIMIT_BYTES as u64 {
        use_small_pages(MIN_HUGE_PAGE_LIMIT_BYTES);
    } else {
        SPLITTING_THREAD.get_or_init(|| thread::spawn(split_periodically).thread().clone());
    }
}

/// The kernel frees the returned part of a huge page only once it splits that, which it postpones until it has almost no
/// other memory to reclaim. Until then the part is neither resident nor available, and such parts add a quarter to a node.
fn split_periodically() {
    loop {
        let start = Instant::now();
        let mappings = std::fs::read_to_string("/proc/self/maps").unwrap_or_default();
        // The start of the heap is a mapping of its own. It has no huge pages, and the most page table entries to visit.
        for arena in mappings.lines().filter_map(parse_arena).filter(|arena| !arena.contains(&HEAP_START)) {
            for address in arena.clone().step_by(SPLIT_STEP_BYTES) {
                split_partial_huge_pages(address..arena.end.min(address + SPLIT_STEP_BYTES));
            }
        }
        let pause = start.elapsed() * SPLIT_PAUSE_FACTOR;
        thread::sleep(pause);
        thread::park_timeout(SPLIT_INTERVAL.max(3 * pause));
    }
}

/// Returns the addresses of a line of `/proc/self/maps`, if it describes a large mapping of writable, anonymous memory.
fn parse_arena(line: &str) -> Option<Range<usize>> {
    let [addresses, "rw-p", _, _, "0", ..] = Vec::from_iter(line.split_whitespace())[..] else { return None };
    let (start, end) = addresses.split_once('-')?;
    let addresses = usize::from_str_radix(start, 16).ok()?..usize::from_str_radix(end, 16).ok()?;
    (addresses.len() >= SPLIT_STEP_BYTES).then_some(addresses)
}

/// Huge pages that are mapped whole stay as they are, unless `addresses` ends inside one.
fn split_partial_huge_pages(addresses: Range<usize>) {
    let start = std::ptr::without_provenance_mut(addresses.start);
    // SAFETY: as in `use_small_pages`, also if the range has been unmapped meanwhile.
    #[cfg(target_os = "linux")]
    let _ = unsafe { rustix::mm::madvise(start, addresses.len(), rustix::mm::Advice::LinuxCold) };
    #[cfg(not(target_os = "linux"))]
    let _: *mut () = start;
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
    SPLITTING_THREAD.get().inspect(|thread| thread.unpark());
}

/// Sets whether memory returns to the system as soon as it is freed. That costs a third more CPU, but a burst then adds
/// only its live allocations to the process.
pub fn set_eager_release(is_eager: bool) {
    use mimalloc::sys::mi_option_purge_delay;
    static USUAL_DELAY: LazyLock<std::ffi::c_long> = LazyLock::new(|| mimalloc::option_get(mi_option_purge_delay));
    let usual_delay = *USUAL_DELAY;
    mimalloc::option_set(mi_option_purge_delay, if is_eager { 0 } else { usual_delay });
}

/// While the release is eager, frees the empty pages of this thread, and lets all threads allocate from its other pages.
/// Otherwise each thread of the blocking pools keeps several megabytes, which [`release_free_memory`] cannot reach.
fn release_thread_pages() {
    use mimalloc::sys::{mi_option_purge_delay, mi_theap_get_default, mi_theap_quiescent_abandon};
    let is_due = || THREAD_RELEASE_TIME.get().is_none_or(|time| time.elapsed() >= THREAD_RELEASE_INTERVAL);
    if mimalloc::option_get(mi_option_purge_delay) == 0 && is_due() {
        // SAFETY: this thread owns the heap, and is outside the allocator. Live blocks and the heap remain valid.
        unsafe { mi_theap_quiescent_abandon(mi_theap_get_default()) };
        THREAD_RELEASE_TIME.set(Some(Instant::now()));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_large_anonymous_writable_mappings_are_arenas() {
        let lines = [
            "20000000-60000000 rw-p 00000000 00:00 0 ",
            "20000000-60000000 rw-p 00000000 00:00 0    [anon:mimalloc]",
            "20000000-20100000 rw-p 00000000 00:00 0 ",
            "20000000-60000000 ---p 00000000 00:00 0 ",
            "20000000-60000000 rw-p 00000000 fe:00 81   /usr/bin/userseq",
        ];
        let arena = Some(0x2000_0000..0x6000_0000);
        assert_eq!(lines.map(parse_arena), [arena.clone(), arena, None, None, None]);
    }
}
