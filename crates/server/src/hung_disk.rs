//! Detects a disk on which an operation does not return.
//!
//! Its node would go on reporting, and so hold the log floor until the disks of the others are full. While nothing
//! commits, the log does not grow, and the node may be needed for queries.

use std::time::Duration;

use userseq_model::Sequence;
use userseq_storage::{DiskCounters, OperationCounter};

const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// Polls are counted instead of time, so that a paused process does not suspect its disk.
const MAX_SMALL_OPERATION_POLL_COUNT: u32 = 60;
const MAX_LARGE_OPERATION_POLL_COUNT: u32 = 360;

/// Returns a description of the fault once one operation has exceeded its number of polls, and the cluster's newest
/// commit, which `get_sequence` returns, still advances.
pub(crate) async fn wait_until_disk_hangs(counters: &DiskCounters, get_sequence: impl Fn() -> Sequence) -> String {
    let poll_count = tokio::select! {
        count = wait_until_stalled(&counters.small_operations, MAX_SMALL_OPERATION_POLL_COUNT, &get_sequence) => count,
        count = wait_until_stalled(&counters.large_operations, MAX_LARGE_OPERATION_POLL_COUNT, &get_sequence) => count,
    };
    format!("an operation on a file has not returned for {:?}", POLL_INTERVAL * poll_count)
}

/// Returns the number of polls for which the operation has run.
async fn wait_until_stalled(
    counter: &OperationCounter,
    max_poll_count: u32,
    get_sequence: impl Fn() -> Sequence,
) -> u32 {
    let (mut sequence, mut poll_count) = (get_sequence(), 0);
    loop {
        tokio::time::sleep(POLL_INTERVAL).await;
        let previous_sequence = std::mem::replace(&mut sequence, get_sequence());
        poll_count = if counter.try_advance_generation() { 0 } else { poll_count + 1 };
        if poll_count >= max_poll_count && sequence > previous_sequence {
            return poll_count;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use tokio::time::{Instant, timeout};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_disk_hangs_only_if_an_operation_does_not_return_while_the_cluster_commits() {
        let (counters, start_time) = (&*Box::leak(Box::<DiskCounters>::default()), Instant::now());
        let get_sequence = || Sequence(start_time.elapsed().as_secs());
        let is_hung = async |seconds, get_sequence: &dyn Fn() -> Sequence| {
            timeout(Duration::from_secs(seconds), wait_until_disk_hangs(counters, get_sequence)).await.is_ok()
        };
        for (byte_count, limit_seconds) in [(1 << 20, 60), (1 << 30, 360)] {
            assert!(!is_hung(1_000, &get_sequence).await, "the disk is idle");
            let (sender, receiver) = mpsc::sync_channel(0);
            let thread =
                std::thread::spawn(move || counters.count_transfer(byte_count, || (sender.send(()), sender.send(()))));
            receiver.recv().unwrap();
            assert!(!is_hung(1_000, &|| Sequence(7)).await, "nothing commits");
            assert!(!is_hung(limit_seconds - 5, &get_sequence).await, "the operation is only slow");
            let run_other_operation = || counters.count_transfer(byte_count, get_sequence);
            assert!(is_hung(limit_seconds + 5, &run_other_operation).await);
            drop(receiver);
            assert!(thread.join().is_ok());
        }
    }
}
