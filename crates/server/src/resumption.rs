//! Decides when a node that a disk failure has taken out of service should restart.
//!
//! The node never resumes within its boot, because the content of a file whose write or sync failed is unknown. A
//! restart reads only what was synced before.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep};
use userseq_cluster::Node;
use userseq_storage::{Disk, DiskCounters};

const POLL_INTERVAL: Duration = Duration::from_secs(1);
const TEST_PATH: &str = "write-test";
const TEST_BYTES: usize = 1 << 20;
/// The free space that a node needs to start. It is also the gain that shows that someone has made room.
const MIN_AVAILABLE_BYTES: u64 = 16 << 20;
/// A node that still lacks the space for which it stopped restarts only after delays up to this one. Those first
/// restarts remove its unused files.
const MAX_SHORT_DELAY: Duration = Duration::from_secs(4);
/// Replaces the longer delays of such a node. A restart renews its hold on the log floor and cancels the repair of its
/// partitions, so this is twice the repair delay.
const SHORTAGE_DELAY: Duration = Duration::from_mins(10);

/// Returns once `node` is out of service and `disk` accepts writes again, and either has gained space or `delay` has
/// passed. No operation of `counters` may still hang: each restart would renew the node's hold on the log floor.
pub(crate) async fn wait_until_restart_is_due(
    node: &Node,
    disk: &Arc<dyn Disk>,
    counters: &DiskCounters,
    delay: Duration,
) {
    while node.catalog().get_out_of_service_reason().is_none() {
        sleep(POLL_INTERVAL).await;
    }
    let (start_time, mut lowest_bytes) = (Instant::now(), u64::MAX);
    loop {
        let available_bytes = disk.available_bytes().unwrap_or(0);
        lowest_bytes = lowest_bytes.min(available_bytes);
        let has_gained_space = available_bytes - lowest_bytes >= MIN_AVAILABLE_BYTES;
        let is_lasting_shortage = delay > MAX_SHORT_DELAY && available_bytes < node.get_required_disk_bytes();
        let delay = if is_lasting_shortage { SHORTAGE_DELAY } else { delay };
        let is_due = has_gained_space || start_time.elapsed() >= delay;
        if is_due && counters.is_idle() && is_writable(disk).await {
            return;
        }
        sleep(POLL_INTERVAL).await;
    }
}

pub(crate) async fn wait_until_writable(disk: &Arc<dyn Disk>) {
    while !is_writable(disk).await {
        sleep(POLL_INTERVAL).await;
    }
}

/// Returns whether `disk` has the space that a node needs to start, and syncs a test file.
pub(crate) async fn is_writable(disk: &Arc<dyn Disk>) -> bool {
    let disk = disk.clone();
    let check_disk = move || disk.available_bytes().unwrap_or(0) >= MIN_AVAILABLE_BYTES && test_write(&*disk).is_ok();
    tokio::task::spawn_blocking(check_disk).await.unwrap_or(false)
}

fn test_write(disk: &dyn Disk) -> io::Result<()> {
    let write_file = || {
        let mut file = disk.create_file(TEST_PATH)?;
        file.append(&vec![0xFF; TEST_BYTES])?;
        file.sync()
    };
    write_file().and(disk.remove_file(TEST_PATH))
}
