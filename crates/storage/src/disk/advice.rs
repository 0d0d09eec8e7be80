//! Hints to the kernel about mapped files. They never change what a read returns, so failures are ignored.

use std::ops::Range;

use rustix::mm::{Advice, madvise};

/// The unit in which [`read_ahead`] requests bytes. A load holds one for each column of each staged slice.
const READ_AHEAD_BYTES: usize = 32 << 10;
/// The kernel may truncate a larger request.
const MAX_REQUEST_BYTES: usize = 128 << 10;

fn give_advice(bytes: &[u8], advice: Advice) {
    let page_offset = bytes.as_ptr().addr() % rustix::param::page_size();
    let start = bytes.as_ptr().wrapping_sub(page_offset).cast_mut();
    // SAFETY: the pages are mapped, and the callers' advice changes neither their content nor their validity.
    let _ = unsafe { madvise(start.cast(), page_offset + bytes.len(), advice) };
}

/// Makes a page fault in `mapping` read only its own page.
pub(super) fn disable_read_ahead(mapping: &[u8]) {
    #[cfg(target_os = "linux")]
    give_advice(mapping, Advice::LinuxNoHugepage);
    give_advice(mapping, Advice::Random);
}

/// Starts to read what a sequential reader of `bytes` needs next, once it has come to `range`. Consecutive ranges request
/// each byte once, and short ones mostly make no system call.
pub(crate) fn read_ahead(bytes: &[u8], range: Range<usize>) {
    let [start, end] = [range.start, range.end].map(|offset| {
        (offset.min(bytes.len()) + READ_AHEAD_BYTES / 2).next_multiple_of(READ_AHEAD_BYTES).min(bytes.len())
    });
    request_pages(&bytes[start..end.max(start)]);
}

/// Starts to read exactly the pages of `bytes`. A page fault would read megabytes around them.
fn request_pages(bytes: &[u8]) {
    bytes.chunks(MAX_REQUEST_BYTES).for_each(|chunk| give_advice(chunk, Advice::WillNeed));
}
