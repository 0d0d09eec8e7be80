//! Unmaps the table of relocations, which takes over 10 MB and which only the dynamic loader reads.

const DT_NULL: usize = 0;
const DT_RELASZ: usize = 8;
/// A multiple of every page size.
const ALIGNMENT_BYTES: usize = 64 << 10;

unsafe extern "C" {
    static __executable_start: u8;
    /// The first of the (tag, value) pairs of the dynamic section, which end with `DT_NULL`.
    static _DYNAMIC: [usize; 2];
}

/// The table follows the headers of the executable, in a read-only segment, so as many bytes from its start are read-only too.
pub fn release_relocations() {
    // SAFETY: the iterator stops at `DT_NULL`, the last entry of the section.
    let entries = (0..).map(|index| unsafe { (&raw const _DYNAMIC).add(index).read() });
    let Some([_, byte_count]) = entries.take_while(|[tag, _]| *tag != DT_NULL).find(|[tag, _]| *tag == DT_RELASZ)
    else {
        return;
    };
    let (start, byte_count) = ((&raw const __executable_start).cast_mut(), byte_count - byte_count % ALIGNMENT_BYTES);
    // SAFETY: these pages were never written, so a later access reads the same bytes from the file again.
    let _ = unsafe { rustix::mm::madvise(start.cast(), byte_count, rustix::mm::Advice::LinuxDontNeed) };
}
