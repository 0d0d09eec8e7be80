//! Detects a disk whose syncs or writes no longer return.
//!
//! Its node would go on reporting, and so hold the log floor until the disks of the others are full. While nothing
//! commits, the log does not grow, and the node may be needed for queries.

use std::time::Duration;

use userseq_model::Sequence;
use userseq_storage::{DiskCounters, OperationCounter};

const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// Polls are counted instead of time, so that a paused process does not suspect its disk.
const MAX_STALLED_POLL_COUNT: u32 = 60;

/// Returns a description of the fault once no operation of one kind has returned for [`MAX_STALLED_POLL_COUNT`] polls,
/// and the cluster's newest commit, which `get_sequence` returns, still advances.
pub(crate) async fn wait_until_disk_hangs(counters: &DiskCounters, get_sequence: impl Fn() -> Sequence) -> String {
    let operation = tokio::select! {
        () = wait_until_stalled(&counters.syncs, &get_sequence) => "sync",
        () = wait_until_stalled(&counters.appends, &get_sequence) => "write",
        () = wait_until_stalled(&counters.name_changes, &get_sequence) => "creation, rename or removal",
    };
    format!("no {operation} of a file has returned for {:?}", POLL_INTERVAL * MAX_STALLED_POLL_COUNT)
}

async fn wait_until_stalled(counter: &OperationCounter, get_sequence: impl Fn() -> Sequence) {
    let (mut finished_count, mut sequence, mut stalled_poll_count) = (None, get_sequence(), 0);
    loop {
        tokio::time::sleep(POLL_INTERVAL).await;
        let (previous_count, previous_sequence) = (finished_count, sequence);
        (finished_count, sequence) = (counter.get_finished_count_if_busy(), get_sequence());
        let is_stalled = finished_count.is_some() && finished_count == previous_count;
        stalled_poll_count = if is_stalled { stalled_poll_count + 1 } else { 0 };
        if stalled_poll_count >= MAX_STALLED_POLL_COUNT && sequence > previous_sequence {
            return;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use tokio::time::{Instant, timeout};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_disk_hangs_only_if_no_operation_of_a_kind_returns_while_the_cluster_commits() {
        let (counters, start_time) = (&*Box::leak(Box::<DiskCounters>::default()), Instant::now());
        let get_sequence = || Sequence(start_time.elapsed().as_secs());
        let is_hung = async |get_sequence: &dyn Fn() -> Sequence| {
            timeout(Duration::from_secs(300), wait_until_disk_hangs(counters, get_sequence)).await.is_ok()
        };
        for counter in [&counters.syncs, &counters.appends, &counters.name_changes] {
            assert!(!is_hung(&get_sequence).await, "the disk is idle");
            let (sender, receiver) = mpsc::sync_channel(0);
            let thread = std::thread::spawn(move || counter.count_operation(|| (sender.send(()), sender.send(()))));
            receiver.recv().unwrap();
            assert!(!is_hung(&|| Sequence(7)).await, "nothing commits");
            assert!(!is_hung(&|| counter.count_operation(get_sequence)).await, "other operations return");
            assert!(is_hung(&get_sequence).await);
            drop(receiver);
            assert!(thread.join().is_ok());
        }
    }
}
