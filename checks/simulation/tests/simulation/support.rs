use std::ops::Range;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use userseq_catalog::CatalogState;
use userseq_runtime::NodeId;
use userseq_simulation::{Cluster, Fault, Simulation, run_scenario, run_seeds, wait_until};

/// Each seed gives a scripted scenario other settings, data and timing.
const SCRIPT_SEEDS: Range<u64> = 0..6;

/// Runs `scenario` under each of `seeds`, or only under `USERSEQ_SEED` if that is set.
pub fn check_seeds(seeds: Range<u64>, scenario: impl AsyncFn(Simulation) -> Result<()> + Sync) {
    let seeds = match std::env::var("USERSEQ_SEED").map(|seed| seed.parse().expect("USERSEQ_SEED is a number")) {
        Ok(seed) => seed..seed + 1,
        Err(_) => seeds,
    };
    let reports = run_seeds(seeds, |seed| run_scenario(seed, &scenario));
    let failures = reports.into_iter().filter_map(|report| Some(format!("seed {}: {}", report.seed, report.failure?)));
    let failures: Vec<String> = failures.collect();
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

pub fn check_script(scenario: impl AsyncFn(Simulation) -> Result<()> + Sync) {
    check_seeds(SCRIPT_SEEDS, scenario);
}

pub async fn sleep_seconds(seconds: u64) {
    tokio::time::sleep(Duration::from_secs(seconds)).await;
}

pub async fn wait_for_state(cluster: &Cluster, goal: &str, condition: impl Fn(&CatalogState) -> bool) -> Result<()> {
    wait_until(goal, async || {
        ensure!(condition(&cluster.get_state()), "the catalog state does not show it");
        Ok(())
    })
    .await
}

pub fn get_node_id(cluster: &Cluster, index: usize) -> Result<NodeId> {
    Ok(cluster.get_node(index)?.catalog().node_id())
}

pub fn find_machine(cluster: &Cluster, node_id: NodeId) -> Result<usize> {
    cluster.find_machine(node_id).with_context(|| format!("node {node_id} is not a member"))
}

pub fn find_leader(cluster: &Cluster) -> Result<usize> {
    find_machine(cluster, cluster.get_state().leader.context("there is no leader")?)
}

/// Returns the leader of a cluster of three machines, then the other two.
pub fn order_by_leadership(cluster: &Cluster) -> Result<[usize; 3]> {
    let leader = find_leader(cluster)?;
    Ok([0, 1, 2].map(|offset| (leader + offset) % 3))
}

pub fn find_non_voter(cluster: &Cluster) -> Result<usize> {
    let voters = cluster.get_state().voters.clone();
    let is_non_voter = |index: &usize| get_node_id(cluster, *index).is_ok_and(|node_id| !voters.contains(node_id));
    cluster.list_machines().into_iter().find(is_non_voter).context("every machine votes")
}

pub fn create_isolation(cluster: &Cluster) -> Fault {
    Fault::create_isolation(cluster.list_machines())
}

/// Returns the files of machine `index` whose path starts with `prefix`.
pub fn list_files(cluster: &Cluster, index: usize, prefix: &str) -> Vec<String> {
    let mut paths = cluster.get_disk(index).list_all_files();
    paths.retain(|path| path.starts_with(prefix));
    paths
}

pub async fn wait_for_file_presence(cluster: &Cluster, index: usize, prefix: &str, is_expected: bool) -> Result<()> {
    wait_until(&format!("files in {prefix} to be present: {is_expected}"), async || {
        let paths = list_files(cluster, index, prefix);
        ensure!(paths.is_empty() != is_expected, "machine {index} has {paths:?}");
        Ok(())
    })
    .await
}
