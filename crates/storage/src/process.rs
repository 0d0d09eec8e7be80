//! The memory and the I/O of this process, as Linux reports them.

use std::{fs, io};

/// Returns the resident memory of this process that no file backs.
pub fn read_heap_bytes() -> io::Result<u64> {
    Ok(sum_fields("/proc/self/status", &["RssAnon:"])? << 10)
}

/// Returns the physical memory of the machine.
pub fn read_machine_memory_bytes() -> io::Result<u64> {
    Ok(sum_fields("/proc/meminfo", &["MemTotal:"])? << 10)
}

/// Returns the bytes that this process has read from disks or written to them.
pub(crate) fn read_transferred_bytes() -> io::Result<u64> {
    sum_fields("/proc/self/io", &["read_bytes:", "write_bytes:"])
}

fn sum_fields(path: &str, names: &[&str]) -> io::Result<u64> {
    let parse_line = |line: &str| {
        let mut words = line.split_whitespace();
        words.next().filter(|name| names.contains(name)).and_then(|_| words.next()?.parse::<u64>().ok())
    };
    Ok(fs::read_to_string(path)?.lines().filter_map(parse_line).sum())
}
