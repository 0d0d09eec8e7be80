//! Prefetches rows of packed columns.

use std::ops::Range;

use userseq_storage::PackedColumn;

const CACHE_LINE_BYTES: usize = 64;
/// A part of a second-level cache, which a table shares with others and with the columns.
pub(crate) const MAX_CACHED_TABLE_BYTES: usize = 192 << 10;

/// Starts loading `rows` into the cache.
#[inline]
pub(crate) fn prefetch_rows(column: &PackedColumn, rows: Range<usize>) {
    let [start, end] = [rows.start, rows.end].map(|row| row * column.width() as usize / 8);
    for offset in (start..end + CACHE_LINE_BYTES).step_by(CACHE_LINE_BYTES) {
        prefetch_address(column.bytes().as_ptr().wrapping_add(offset));
    }
}

/// Starts loading the cache line at which `row` starts. The row need not exist.
#[inline(always)]
pub(crate) fn prefetch_row(column: &PackedColumn, row: usize) {
    prefetch_address(column.bytes().as_ptr().wrapping_add(row * column.width() as usize / 8));
}

/// Starts loading the `elements` at `indexes`, unless they are few enough to stay in the cache. The misses of this
/// pass overlap better than those of a loop that uses the elements.
#[inline(always)]
pub(crate) fn prefetch_elements<T>(elements: &[T], indexes: impl Iterator<Item = usize>) {
    if size_of_val(elements) > MAX_CACHED_TABLE_BYTES {
        indexes.for_each(|index| prefetch_address(elements.as_ptr().wrapping_add(index).cast()));
    }
}

/// Starts loading as many bytes as `value` has, from `distance` bytes after its start.
#[inline(always)]
pub(crate) fn prefetch_bytes<T>(value: *const T, distance: usize) {
    for offset in (0..size_of::<T>()).step_by(CACHE_LINE_BYTES) {
        prefetch_address(value.cast::<u8>().wrapping_add(distance + offset));
    }
}

/// It has no effect on other architectures than x86-64.
#[inline(always)]
pub(crate) fn prefetch_address(_address: *const u8) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: a prefetch never faults, and every x86-64 processor has the instruction.
    unsafe {
        std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T0 }>(_address.cast());
    }
}
