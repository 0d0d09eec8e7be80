//! The random scenario, and tests of the simulation itself.

use std::collections::BTreeSet;

use anyhow::{Context, Result};
use userseq_simulation::{Crash, Simulation, run_random_faults, run_scenario, run_seeds};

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
    // `ingest` may resend the batch afterwards, which would commit it again under the lost sequence.
    client.try_ingest(10).await.context("the batch was refused")?;
    for index in 0..3 {
        cluster.get_disk(index).set_sync_skipped(false);
    }
    (0..3).for_each(|index| cluster.crash(index, Crash::PowerLoss));
    sleep_seconds(1).await;
    // A random power loss may keep the unsynced writes.
    (0..3).for_each(|index| cluster.restart_with_disk(index, cluster.get_disk(index).lose_power()));
    Ok(())
}

#[test]
fn a_skipped_fsync_fails_the_run_and_its_seed_replays_the_failure() {
    check_script(async |simulation| lose_power_after_commit(simulation, false).await);
    let run_with_bug = |seed| run_scenario(seed, async |simulation| lose_power_after_commit(simulation, true).await);
    let reports = run_seeds(0..6, run_with_bug);
    assert!(reports.iter().all(|report| report.failure.is_some()), "{reports:?}");
    assert_eq!(reports[0], run_with_bug(0));
}
