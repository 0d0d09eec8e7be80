//! The random scenario, and tests of the simulation itself.

use std::collections::BTreeSet;

use anyhow::Result;
use userseq_simulation::{Crash, Fault, Simulation, inject_fault, run_random_faults, run_scenario, run_seeds};

use crate::support::*;

#[test]
fn the_guarantees_hold_under_random_faults() {
    check_seeds(0..300, run_random_faults);
}

#[test]
fn a_seed_determines_every_message() {
    let [first_reports, second_reports] =
        [(); 2].map(|()| run_seeds(0..24, |seed| run_scenario(seed, run_random_faults)));
    for (first_report, second_report) in first_reports.iter().zip(&second_reports) {
        assert_eq!(first_report, second_report);
    }
    // A cluster of one node sends no message, so such runs share a digest.
    let digests: BTreeSet<u64> = first_reports.iter().map(|report| report.digest).collect();
    assert!(digests.len() >= 18, "only {} of 24 seeds have a digest of their own", digests.len());
}

async fn lose_power_after_commit(simulation: Simulation, is_sync_skipped: bool) -> Result<()> {
    let (client, cluster) = (simulation.start(3).await?, &simulation.cluster);
    for index in 0..3 {
        cluster.get_disk(index).set_sync_skipped(is_sync_skipped);
    }
    client.ingest(10).await;
    for index in 0..3 {
        cluster.get_disk(index).set_sync_skipped(false);
    }
    inject_fault(cluster, &[0, 1, 2], &Fault::Crash(Crash::PowerLoss), sleep_seconds(1)).await;
    Ok(())
}

#[test]
fn a_skipped_fsync_fails_the_run_and_its_seed_replays_the_failure() {
    check_seeds(0..1, async |simulation| lose_power_after_commit(simulation, false).await);
    let run_with_bug = || run_scenario(0, async |simulation| lose_power_after_commit(simulation, true).await);
    let report = run_with_bug();
    assert!(report.failure.is_some());
    assert_eq!(report, run_with_bug());
}
