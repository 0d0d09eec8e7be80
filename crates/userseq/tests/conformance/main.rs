//! The `userseq` binary as a black box: clusters of real processes against the reference and the documentation.

mod dataset;
mod documentation;
mod recovery;

use anyhow::Result;
use userseq_checker::{LocalOptions, Procedure, WorkloadOptions, check_local_cluster, find_fault};
use userseq_testkit::scenario::{ScenarioSize, check_random_scenarios};

use crate::dataset::{ClusterDataset, get_shared_cluster};

const BINARY: &str = env!("CARGO_BIN_EXE_userseq");

userseq_testkit::define_case_tests!(ClusterDataset::create(get_shared_cluster()?, 0));

#[test]
fn random_scenarios_match_the_reference() -> Result<()> {
    let cluster = get_shared_cluster()?;
    check_random_scenarios(ScenarioSize::SMALL, 12, |seed| ClusterDataset::create(cluster.clone(), seed));
    Ok(())
}

#[test]
fn random_scenarios_with_a_declared_key_match_the_reference() -> Result<()> {
    let cluster = get_shared_cluster()?;
    check_random_scenarios(ScenarioSize::SMALL.with_key(), 12, |seed| ClusterDataset::create(cluster.clone(), seed));
    Ok(())
}

#[test]
fn the_guarantees_hold_under_faults() -> Result<()> {
    let names = [
        "kill-leader",
        "pause-node",
        "kill-zone",
        "kill-one-replica-of-each",
        "kill-partition",
        "stall-feed",
        "empty-voter-disk",
        "old-leader-disk",
    ];
    let faults = names.into_iter().map(find_fault).collect::<Result<Vec<_>>>()?;
    let options = WorkloadOptions {
        seed: 0,
        dataset_count: 1,
        batch_rate: 10.0,
        max_batch_rows: 20,
        load_rate: 0.2,
        query_rate: 8.0,
        clock_tolerance_ms: 0,
        token: None,
        is_earlier_release: false,
    };
    let local_options = LocalOptions {
        binary: BINARY.into(),
        node_count: 6,
        is_secure: true,
        procedures: vec![Procedure::CheckAccess, Procedure::RestartZones, Procedure::BackUp],
        faults,
        fault_seconds: 1,
        ..LocalOptions::default()
    };
    let report = check_local_cluster(&local_options, options)?;
    assert!(report.violations.is_empty(), "{report}");
    Ok(())
}
