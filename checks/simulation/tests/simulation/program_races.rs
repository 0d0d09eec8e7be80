//! Races of programs, which run SQL, with takeovers.

use std::sync::Arc;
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
struct HashCounter(Mutex<u128>);

impl ProgramLoader for HashCounter {
    fn load_program(&self, _: &ProgramRequest, _: &ScanControl) -> Result<Arc<dyn Program>, ScanError> {
        Ok(Arc::new(Self::default()))
    }
}

impl Program for HashCounter {
    fn add_unit(&self, unit: Unit) -> Result<(), ScanError> {
        *self.0.lock() += unit.range.width();
        Ok(())
    }

    fn add_output(&self, output: Bytes) -> Result<(), ScanError> {
        *self.0.lock() += decode_count(&output);
        Ok(())
    }

    fn take_output(&self) -> Result<Bytes, ScanError> {
        Ok(Bytes::copy_from_slice(&std::mem::take(&mut *self.0.lock()).to_le_bytes()))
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
    check_script(async |simulation| {
        simulation.cluster.configure(|config| config.program_loader = Some(Arc::new(HashCounter::default())));
        let (client, cluster) = (simulation.start(3).await?, &simulation.cluster);
        client.count_events(0, client.ingest(200).await).await?;
        sleep_seconds(5).await;
        let mut total_takeover_count = 0;
        // With the shorter delays, the replica gets its snapshot after a takeover and before its timeout.
        for milliseconds in [100, 200, 400, 800].into_iter().cycle().take(40) {
            cluster.set_job_delay(2, Duration::from_millis(milliseconds));
            let sequence = client.ingest_only_via(0, 20).await;
            while cluster.get_node(0)?.catalog().get_state().published.sequence.0 < sequence {
                tokio::time::sleep(Duration::from_millis(1)).await;
            }
            let (hash_count, takeover_count) = cluster.call(0, count_hashes).await?;
            ensure!(hash_count == HashRange::FULL.width(), "{hash_count} hashes after {takeover_count} takeovers");
            total_takeover_count += takeover_count;
        }
        cluster.set_job_delay(2, Duration::ZERO);
        ensure!(total_takeover_count > 0, "no replica has helped the one that waited for its snapshot");
        Ok(())
    });
}
