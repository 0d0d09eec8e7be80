//! Restarts, upgrades, growth and shrinkage of the whole cluster.

use std::path::Path;
use std::time::Duration;

use anyhow::{Result, ensure};
use userseq_testkit::cluster::LocalCluster;

use crate::Workload;
use crate::fault_targets::FaultTargets;
use crate::faults::{Action, define_fault};
use crate::injection::{Injection, ZONES, inject_fault};
use crate::status::wait_for_stable_placement;

/// The sizes to which the cluster grows, each with its row in the report.
const GROWTH_STEPS: [(usize, &str); 2] = [(3, "grow-to-3"), (30, "grow-to-30")];

/// Restarts every node at once with the executable `binary`. Loads, deletions and queries stay in flight.
pub fn upgrade_cluster(binary: &Path, cluster: &mut LocalCluster, workload: &Workload) -> Result<()> {
    let session = &*workload.session;
    cluster.set_binary(binary);
    let injection =
        Injection::new(define_fault("upgrade", Action::Restart, FaultTargets::AllNodes), cluster, workload)?;
    // As `docs/upgrading.md` requires: a batch that is repeated after the upgrade may get 409 instead of its sequence.
    let guard = workload.wait_for("live batches have finished", async { Ok(session.live_batch_lock.write().await) })?;
    injection.run(|_| {
        // Until then, loads without ids are refused, and live rows that repeat stored ones add nothing.
        declare_append(workload).map(|()| drop(guard))
    })?;
    session.record_upgrade();
    Ok(())
}

fn declare_append(workload: &Workload) -> Result<()> {
    let (client, mut definition) =
        (workload.session.connect_retrying_client()?, userseq_client::wire::DatasetDefinition::default());
    definition.identity.append = Some(true);
    for dataset in &workload.session.datasets {
        workload.wait_for("append is declared", async { Ok(client.put_dataset(&dataset.name, &definition).await?) })?;
    }
    Ok(())
}

pub fn restart_zones(cluster: &mut LocalCluster, workload: &Workload) -> Result<()> {
    ZONES.into_iter().try_for_each(|zone| {
        let fault = define_fault("restart-zones", Action::Restart, FaultTargets::NamedZone(zone));
        inject_fault(fault, Duration::ZERO, cluster, workload)
    })
}

pub fn grow_and_shrink(cluster: &mut LocalCluster, workload: &Workload) -> Result<()> {
    let session = &*workload.session;
    let first_node_count = session.list_nodes().len();
    for (node_count, name) in GROWTH_STEPS.into_iter().filter(|(node_count, _)| *node_count > first_node_count) {
        let action = Action::AddNodes(node_count - session.list_nodes().len());
        let injection = Injection::new(define_fault(name, action, FaultTargets::None), cluster, workload)?;
        let partitions =
            injection.run(|_| workload.wait_for("every node has data", wait_until_all_have_data(workload)))?;
        ensure!(partitions.iter().all(|replicas| replicas.len() == 3), "the replicas are {partitions:?}");
    }
    while session.list_nodes().len() > first_node_count {
        let fault = define_fault("shrink", Action::Remove, FaultTargets::NodeOfLargestZone);
        inject_fault(fault, Duration::ZERO, cluster, workload)?;
    }
    Ok(())
}

/// Returns the replicas of each partition, once no partition moves and every node has one.
async fn wait_until_all_have_data(workload: &Workload) -> Result<Vec<Vec<String>>> {
    loop {
        let partitions = wait_for_stable_placement(&workload.session).await?;
        let nodes = workload.session.list_nodes();
        if nodes.iter().all(|node| partitions.iter().any(|replicas| replicas.contains(&node.url))) {
            return Ok(partitions);
        }
    }
}
