//! The memory and the I/O of this process, as Linux reports them.

use std::time::Duration;
use std::{fs, io};

/// About the fastest that the heap or the page cache grows.
const GROWTH_BYTES_PER_MILLISECOND: u64 = 3_000_000;

/// Returns how long to wait before reading the memory again, when it is `margin_bytes` below a threshold.
pub fn choose_poll_interval(margin_bytes: u64) -> Duration {
    Duration::from_millis((margin_bytes / GROWTH_BYTES_PER_MILLISECOND).clamp(20, 1000))
}

/// Returns the resident memory of this process that no file backs.
pub fn read_heap_bytes() -> io::Result<u64> {
    Ok(sum_fields("/proc/self/status", &["RssAnon:"])? << 10)
}

/// Returns the physical memory of the machine, or the limit of the process's container if that is lower.
pub fn read_machine_memory_bytes() -> io::Result<u64> {
    let container_bytes =
        fs::read_to_string("/sys/fs/cgroup/memory.max").ok().and_then(|text| text.trim().parse().ok());
    Ok((sum_fields("/proc/meminfo", &["MemTotal:"])? << 10).min(container_bytes.unwrap_or(u64::MAX)))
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
