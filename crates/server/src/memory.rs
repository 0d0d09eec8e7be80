//! Finds the node's memory limit, and gives the column cache the part of it that nothing else uses.

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{fs, io, thread};

use userseq_storage::{CacheStatistics, ColumnCache};

use crate::{HEAP_METER, NodeConfig};

/// About the fastest that the heap grows.
const GROWTH_BYTES_PER_MILLISECOND: u64 = 3_000_000;
/// The cache shrinks to leave this fraction of the limit free, within the bounds below. The headroom is for the executable,
/// for file buffers, and for what the heap gains between two measurements.
const HEADROOM_DIVISOR: u64 = 16;
const MIN_HEADROOM_BYTES: u64 = 160 << 20;
/// Is added to the minimum for each scan thread, which touches new huge pages before a measurement can see them.
const THREAD_HEADROOM_BYTES: u64 = 4 << 20;
const MAX_HEADROOM_BYTES: u64 = 6 << 30;
/// Under a small limit, the headroom is this many sixteenths of it.
const MAX_HEADROOM_SIXTEENTHS: u64 = 3;
/// The fraction of its limit that a node leaves available on the machine: if it bypasses the page cache, and if it uses it.
const MACHINE_HEADROOM_DIVISORS: (u64, u64) = (16, 10);
const MAX_MACHINE_HEADROOM_BYTES: u64 = 3 << 30;
/// The cache grows only while this fraction of the limit is free besides the headroom. The allocator can return little of
/// what an eviction frees, so following every peak of the heap would evict far more.
const TOLERANCE_DIVISOR: u64 = 16;
const MAX_TOLERANCE_BYTES: u64 = 2 << 30;
/// Large allocations may take this fraction of the headroom before they wait for a measurement.
const UNMEASURED_HEADROOM_DIVISOR: u64 = 4;
/// After shrinking, each measurement gives the cache this fraction of the limit back, since it mostly refills gaps.
const RECOVERY_DIVISOR: u64 = 1024;
/// Evictions that are closer together than this have one cause.
const SHORTAGE_PERIOD: Duration = Duration::from_secs(10);
/// With less free memory than this many headrooms, counting the cache, the allocator keeps none for reuse. It would reuse
/// little of that in a burst, which could then exceed the limit between two measurements.
const LOW_MEMORY_HEADROOM_COUNT: u64 = 2;
/// The cache keeps this fraction of the limit in any case.
const MIN_CACHE_DIVISOR: u64 = 8;

/// Returns the physical memory of the machine, or the limit of this process's control group if that is lower.
pub(crate) fn read_machine_memory_bytes() -> io::Result<u64> {
    let memberships = fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
    let group_bytes = read_cgroup_limit(Path::new("/sys/fs/cgroup"), &memberships);
    Ok(read_size_field("/proc/meminfo", "MemTotal:")?.min(group_bytes.unwrap_or(u64::MAX)))
}

/// Returns the lowest memory limit of the control groups in `memberships`, the content of `/proc/self/cgroup`, and of
/// their ancestors. `root` is where the hierarchies are mounted.
fn read_cgroup_limit(root: &Path, memberships: &str) -> Option<u64> {
    let read_group_limit = |line: &str| {
        let (controllers, group) = line.split_once(':')?.1.split_once(":/")?;
        let (mount, file_names): (_, &[&str]) = match controllers {
            "" => (root.to_owned(), &["memory.max", "memory.high"]),
            "memory" => (root.join("memory"), &["memory.limit_in_bytes"]),
            _ => return None,
        };
        let directories = Path::new(group).ancestors().map(|ancestor| mount.join(ancestor));
        let paths = directories.flat_map(|directory| file_names.iter().map(move |name| directory.join(name)));
        paths.filter_map(|path| fs::read_to_string(path).ok()?.trim().parse::<u64>().ok()).min()
    };
    memberships.lines().filter_map(read_group_limit).min()
}

/// Returns the bytes of the line `name` in a file of `/proc` that gives sizes in kibibytes.
fn read_size_field(path: &str, name: &str) -> io::Result<u64> {
    let parse_line = |line: &str| line.strip_prefix(name)?.split_whitespace().next()?.parse::<u64>().ok();
    let kibibytes = fs::read_to_string(path)?.lines().find_map(parse_line);
    kibibytes.map(|count| count << 10).ok_or_else(|| io::Error::other(format!("{path} has no field {name}")))
}

/// Returns a cache whose capacity a thread adjusts, until the cache is dropped, so that the process stays within
/// `limit_bytes`. `thread_count` is the number of scan threads.
pub(crate) fn start_column_cache(limit_bytes: u64, thread_count: usize, config: &NodeConfig) -> Arc<ColumnCache> {
    let cache = Arc::new(ColumnCache::new((limit_bytes / 2) as usize));
    let weak_cache = Arc::downgrade(&cache);
    let mut governor = CacheGovernor {
        uses_page_cache: config.memory_limit.is_none(),
        release_free_memory: config.release_free_memory,
        set_eager_release: config.set_eager_release,
        ..CacheGovernor::new(limit_bytes, thread_count)
    };
    thread::spawn(move || {
        HEAP_METER.register_governor();
        // A measurement fails while the process has no free descriptor, and the next one makes up for that.
        while let Some(room_bytes) = weak_cache.upgrade().map(|cache| governor.resize_cache(&cache).unwrap_or(0)) {
            HEAP_METER.set_max_bytes(governor.max_bytes);
            HEAP_METER.set_threshold(governor.threshold_bytes);
            thread::park_timeout(Duration::from_millis((room_bytes / GROWTH_BYTES_PER_MILLISECOND).clamp(20, 1000)));
        }
        HEAP_METER.set_max_bytes(usize::MAX);
        HEAP_METER.set_threshold(usize::MAX);
    });
    cache
}

struct CacheGovernor {
    limit_bytes: u64,
    thread_count: usize,
    uses_page_cache: bool,
    release_free_memory: fn(),
    set_eager_release: fn(bool),
    /// When the free memory was last too little for a burst, unless that is over [`SHORTAGE_PERIOD`] ago.
    low_memory_time: Option<Instant>,
    /// When the cache last had to shrink, and the size that it may regain: what fitted before that shortage began.
    last_shortage: Option<(Instant, u64)>,
    /// As of the previous measurement.
    displaced_bytes: u64,
    /// The large allocations beyond which [`HEAP_METER`] delays another.
    threshold_bytes: usize,
    /// The large allocations beyond which the budgets of bodies and queries admit no concurrent request.
    max_bytes: usize,
}

impl CacheGovernor {
    fn new(limit_bytes: u64, thread_count: usize) -> Self {
        Self {
            limit_bytes,
            thread_count,
            uses_page_cache: false,
            release_free_memory: || (),
            set_eager_release: |_| (),
            low_memory_time: None,
            last_shortage: None,
            displaced_bytes: 0,
            threshold_bytes: usize::MAX,
            max_bytes: usize::MAX,
        }
    }

    fn get_headroom_bytes(&self) -> u64 {
        let min_bytes = MIN_HEADROOM_BYTES + THREAD_HEADROOM_BYTES * self.thread_count as u64;
        let byte_count = (self.limit_bytes / HEADROOM_DIVISOR).max(min_bytes).min(MAX_HEADROOM_BYTES);
        byte_count.min(self.limit_bytes / 16 * MAX_HEADROOM_SIXTEENTHS)
    }

    fn get_tolerance_bytes(&self) -> i64 {
        (self.limit_bytes / TOLERANCE_DIVISOR).min(MAX_TOLERANCE_BYTES) as i64
    }

    /// Returns the bytes by which the process may grow until it enters the tolerance, or a negative number if it has. Other
    /// processes can make the machine run out of memory before this one reaches its limit.
    fn read_margin_bytes(&self) -> io::Result<i64> {
        let unused_bytes = self.limit_bytes as i64 - read_size_field("/proc/self/status", "RssAnon:")? as i64;
        let available_bytes = read_size_field("/proc/meminfo", "MemAvailable:")? as i64;
        let divisor = if self.uses_page_cache { MACHINE_HEADROOM_DIVISORS.1 } else { MACHINE_HEADROOM_DIVISORS.0 };
        let machine_headroom_bytes = (self.limit_bytes / divisor).min(MAX_MACHINE_HEADROOM_BYTES) as i64;
        let room_bytes =
            (unused_bytes - self.get_headroom_bytes() as i64).min(available_bytes - machine_headroom_bytes);
        Ok(room_bytes - self.get_tolerance_bytes())
    }

    /// Sets the capacity of `cache`, `threshold_bytes` and `max_bytes`. Returns the bytes by which the process may then grow
    /// before the cache must shrink.
    fn resize_cache(&mut self, cache: &ColumnCache) -> io::Result<u64> {
        let (tolerance_bytes, mut allocated_bytes) = (self.get_tolerance_bytes(), HEAP_METER.get_allocated_bytes());
        let waiting_bytes = HEAP_METER.get_waiting_bytes().min(self.limit_bytes as usize) as i64;
        // After a failure, no allocation waits.
        self.threshold_bytes = usize::MAX;
        let mut margin_bytes = self.read_margin_bytes()? - waiting_bytes;
        if margin_bytes < -tolerance_bytes {
            (self.release_free_memory)();
            margin_bytes = self.read_margin_bytes()? - waiting_bytes;
        }
        let statistics = cache.get_statistics();
        let free_bytes = self.count_free_bytes(statistics.byte_count, margin_bytes);
        self.max_bytes = allocated_bytes.saturating_add_signed(free_bytes as isize);
        self.choose_release(free_bytes, Instant::now());
        let capacity_bytes = self.choose_capacity(statistics, margin_bytes, Instant::now());
        cache.set_capacity(capacity_bytes as usize);
        if margin_bytes < -tolerance_bytes {
            (self.release_free_memory)();
            allocated_bytes = allocated_bytes.min(HEAP_METER.get_allocated_bytes());
        }
        let room_bytes = (margin_bytes + tolerance_bytes).max(0) as u64;
        // A delay is useless once the cache cannot shrink.
        if capacity_bytes > self.limit_bytes / MIN_CACHE_DIVISOR {
            let unmeasured_bytes = room_bytes + self.get_headroom_bytes() / UNMEASURED_HEADROOM_DIVISOR;
            self.threshold_bytes = allocated_bytes.saturating_add(unmeasured_bytes as usize);
        }
        Ok(room_bytes)
    }

    /// Returns the bytes by which the process can grow if a cache of `cached_bytes` shrinks to its minimum. They include half
    /// of the headroom, so that the allocator has returned its free memory before a request is refused.
    fn count_free_bytes(&self, cached_bytes: usize, margin_bytes: i64) -> i64 {
        let evictable_bytes = (cached_bytes as u64).saturating_sub(self.limit_bytes / MIN_CACHE_DIVISOR);
        margin_bytes + self.get_tolerance_bytes() + (evictable_bytes + self.get_headroom_bytes() / 2) as i64
    }

    /// Makes the allocator release memory eagerly from when `free_bytes` is low until [`SHORTAGE_PERIOD`] after that.
    fn choose_release(&mut self, free_bytes: i64, now: Instant) {
        let (was_eager, is_low) = (
            self.low_memory_time.is_some(),
            free_bytes < (LOW_MEMORY_HEADROOM_COUNT * self.get_headroom_bytes()) as i64,
        );
        self.low_memory_time =
            if is_low { Some(now) } else { self.low_memory_time.filter(|time| now - *time < SHORTAGE_PERIOD) };
        if self.low_memory_time.is_some() != was_eager {
            (self.release_free_memory)();
            (self.set_eager_release)(!was_eager);
        }
    }

    fn choose_capacity(&mut self, statistics: CacheStatistics, margin_bytes: i64, now: Instant) -> u64 {
        let (byte_count, tolerance_bytes) = (statistics.byte_count as u64, self.get_tolerance_bytes());
        let is_too_small =
            std::mem::replace(&mut self.displaced_bytes, statistics.displaced_bytes) < self.displaced_bytes;
        let capacity_bytes = if margin_bytes < -tolerance_bytes {
            let current_shortage = self.last_shortage.filter(|(time, _)| now - *time < SHORTAGE_PERIOD);
            let regained_bytes = current_shortage.map_or(byte_count.saturating_add_signed(-tolerance_bytes), |it| it.1);
            self.last_shortage = Some((now, regained_bytes));
            byte_count.saturating_add_signed(margin_bytes + tolerance_bytes)
        } else {
            let recovered_bytes = statistics.capacity_bytes as u64 + self.limit_bytes / RECOVERY_DIVISOR;
            // A cache that is too small for the scans also takes half of the tolerance.
            let max_bytes = match is_too_small && margin_bytes > -tolerance_bytes / 2 {
                true => u64::MAX,
                false => byte_count.max(self.last_shortage.map_or(0, |(_, regained_bytes)| regained_bytes)),
            };
            byte_count.saturating_add_signed(margin_bytes).max(recovered_bytes.min(max_bytes))
        };
        capacity_bytes.max(self.limit_bytes / MIN_CACHE_DIVISOR)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the capacities after measurements of (seconds, cached bytes, margin), under a limit of 4,096 bytes.
    fn list_capacities<const N: usize>(measurements: [(u64, usize, i64); N]) -> [u64; N] {
        let mut governor = CacheGovernor::new(4096, 1);
        let start = Instant::now();
        measurements.map(|(seconds, byte_count, margin_bytes)| {
            let statistics = CacheStatistics { byte_count, capacity_bytes: byte_count, ..CacheStatistics::default() };
            governor.choose_capacity(statistics, margin_bytes, start + Duration::from_secs(seconds))
        })
    }

    #[test]
    fn the_headroom_is_a_sixteenth_of_the_limit_within_its_bounds() {
        let get_mebibytes = |limit: u64| CacheGovernor::new(limit << 20, 8).get_headroom_bytes() >> 20;
        assert_eq!([400, 2048, 4096, 256 << 10].map(get_mebibytes), [75, 192, 256, 6 << 10]);
    }

    #[test]
    fn the_cache_beyond_its_minimum_counts_as_free_memory() {
        let governor = CacheGovernor::new(4096, 1);
        assert_eq!([0, 512, 2000].map(|cached_bytes| governor.count_free_bytes(cached_bytes, -640)), [0, 0, 1488]);
    }

    #[test]
    fn memory_is_released_eagerly_until_some_time_after_it_was_low() {
        let (mut governor, start) = (CacheGovernor::new(4096, 1), Instant::now());
        let states = [(0, 1536), (1, 1535), (10, 4000), (11, 4000)].map(|(seconds, free_bytes)| {
            governor.choose_release(free_bytes, start + Duration::from_secs(seconds));
            governor.low_memory_time.is_some()
        });
        assert_eq!(states, [false, true, true, false]);
    }

    #[test]
    fn the_cache_shrinks_only_beyond_the_tolerance() {
        let measurements = [100, -256, -300, -4000].map(|margin_bytes| (0, 2000, margin_bytes));
        assert_eq!(list_capacities(measurements), [2100, 2000, 1956, 512]);
    }

    #[test]
    fn a_cache_that_evicts_columns_in_use_grows_into_half_of_the_tolerance() {
        let mut governor = CacheGovernor::new(4096, 1);
        let capacities = [(1, -100), (1, -100), (2, -200)].map(|(displaced_bytes, margin_bytes)| {
            let statistics = CacheStatistics { byte_count: 2000, capacity_bytes: 2000, displaced_bytes, read_bytes: 0 };
            governor.choose_capacity(statistics, margin_bytes, Instant::now())
        });
        assert_eq!(capacities, [2004, 2000, 2000]);
    }

    #[test]
    fn the_cache_slowly_regains_only_what_fitted_before_the_latest_shortage() {
        let capacities = list_capacities([
            (0, 2000, -500),
            (1, 1756, -512),
            (2, 1500, -100),
            (3, 1743, -100),
            (60, 1600, -356),
            (61, 1500, -100),
        ]);
        assert_eq!(capacities, [1756, 1500, 1504, 1744, 1500, 1500]);
    }

    #[test]
    fn the_limit_is_the_lowest_of_the_own_control_group_and_its_ancestors() -> io::Result<()> {
        let root = tempfile::tempdir()?;
        for (path, content) in [
            ("system.slice/memory.max", "8000\n"),
            ("system.slice/userseq.service/memory.max", "4000\n"),
            ("system.slice/other.service/memory.max", "max\n"),
            ("memory/memory.limit_in_bytes", "2000\n"),
        ] {
            let path = root.path().join(path);
            fs::create_dir_all(path.parent().expect("the path is absolute"))?;
            fs::write(path, content)?;
        }
        let read_limit = |memberships| read_cgroup_limit(root.path(), memberships);
        assert_eq!(read_limit("0::/system.slice/userseq.service\n"), Some(4000));
        assert_eq!(read_limit("0::/system.slice/other.service\n"), Some(8000));
        assert_eq!(read_limit("0::/user.slice\n"), None);
        // A container with the first version of control groups sees its own group at the root of the hierarchy.
        assert_eq!(read_limit("5:cpu:/docker/a\n4:memory:/docker/a\n"), Some(2000));
        Ok(())
    }
}
