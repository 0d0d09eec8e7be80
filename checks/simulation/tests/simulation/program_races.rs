//! Races of programs, which run SQL, with takeovers.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use anyhow::ensure;
use bytes::Bytes;
use parking_lot::Mutex;
use userseq_cluster::Node;
use userseq_engine::{Program, ProgramLoader, ProgramRequest, ScanControl, ScanError, Unit};
use userseq_model::{HashRange, Principal};

use crate::support::*;

/// Outputs the number of hashes in its units.
#[derive(Debug, Default)]
struct HashCounter {
    hash_count: Mutex<u128>,
    /// The number of hashes in the snapshots that its scan has pinned.
    pinned_hash_count: Mutex<u128>,
    /// All programs of one loader share it.
    shortened_scan_count: Arc<AtomicUsize>,
}

impl ProgramLoader for HashCounter {
    fn load_program(&self, _: &ProgramRequest, _: &ScanControl) -> Result<Arc<dyn Program>, ScanError> {
        Ok(Arc::new(Self { shortened_scan_count: self.shortened_scan_count.clone(), ..Self::default() }))
    }
}

impl Program for HashCounter {
    fn add_unit(&self, unit: Unit) -> Result<(), ScanError> {
        *self.hash_count.lock() += unit.range.width();
        *self.pinned_hash_count.lock() = unit.sources[0].iter().map(|(_, range)| range.width()).sum();
        Ok(())
    }

    fn add_output(&self, output: Bytes) -> Result<(), ScanError> {
        *self.hash_count.lock() += decode_count(&output);
        Ok(())
    }

    fn take_output(&self) -> Result<Bytes, ScanError> {
        let hash_count = *self.hash_count.lock();
        self.shortened_scan_count.fetch_add((hash_count < *self.pinned_hash_count.lock()).into(), Ordering::Relaxed);
        Ok(Bytes::copy_from_slice(&hash_count.to_le_bytes()))
    }
}

fn decode_count(output: &Bytes) -> u128 {
    u128::from_le_bytes(output[..].try_into().expect("an output is one count"))
}

/// Returns the hashes that a program has visited in the newest snapshot, and the number of its takeovers.
async fn count_hashes(node: Node) -> userseq_model::Result<(u128, u64)> {
    let state = node.catalog().get_state();
    let sources = state.datasets.values().map(|dataset| (dataset.id.0, dataset.schema.clone())).collect();
    let request = ProgramRequest::new(Bytes::new(), sources);
    let (partial, stats) =
        node.run_program(&Principal::for_loopback(), (request, ""), state.published.sequence).await?;
    Ok((partial.get_outputs().iter().map(decode_count).sum(), stats.takeover_count))
}

#[test]
fn a_program_that_was_shortened_while_it_waited_visits_each_hash_once() {
    let loader = Arc::new(HashCounter::default());
    check_script(async |simulation| {
        simulation.cluster.configure(|config| config.program_loader = Some(loader.clone()));
        let (client, cluster) = (simulation.start(3).await?, &simulation.cluster);
        client.count_events(0, client.ingest(200).await).await?;
        sleep_seconds(5).await;
        let mut total_takeover_count = 0;
        // Slow helpers take a share in several steps, between which the replica may get its snapshot.
        (0..2).for_each(|index| cluster.set_job_delay(index, Duration::from_millis(60)));
        for milliseconds in [100, 150, 200, 400].into_iter().cycle().take(40) {
            cluster.set_job_delay(2, Duration::from_millis(milliseconds));
            let sequence = client.ingest_only_via(0, 20).await;
            while cluster.get_node(0)?.catalog().get_state().published.sequence.0 < sequence {
                tokio::time::sleep(Duration::from_millis(1)).await;
            }
            let (hash_count, takeover_count) = cluster.call(0, count_hashes).await?;
            ensure!(hash_count == HashRange::FULL.width(), "{hash_count} hashes after {takeover_count} takeovers");
            total_takeover_count += takeover_count;
        }
        (0..3).for_each(|index| cluster.set_job_delay(index, Duration::ZERO));
        ensure!(total_takeover_count > 0, "no replica has helped the one that waited for its snapshot");
        Ok(())
    });
    assert!(loader.shortened_scan_count.load(Ordering::Relaxed) > 0, "no scan has run after it was shortened");
}
