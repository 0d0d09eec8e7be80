//! Growth, shrinking and moves under load.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::{Either, select, try_join_all};
use userseq_catalog::CatalogState;
use userseq_cluster::Node;
use userseq_model::Sequence;
use userseq_runtime::NodeId;
use userseq_simulation::{Client, Crash, Fault, Interference, Simulation, inject_fault, wait_until};

use crate::support::*;

/// Runs `change` while machine 0 must answer every query with a watermark of at most ten seconds ago.
async fn check_no_downtime(client: &Client, change: impl Future<Output = Result<()>>) -> Result<()> {
    let query_forever = async {
        loop {
            let lag_seconds = client.count_events(0, 0).await?.lag_seconds;
            ensure!(lag_seconds <= 10.0, "lag_seconds is {lag_seconds}");
            tokio::time::sleep(Duration::from_millis(200)).await;
        }
    };
    match select(Box::pin(change), Box::pin(query_forever)).await {
        Either::Left((outcome, _)) | Either::Right((outcome, _)) => outcome,
    }
}

async fn resize_cluster(simulation: &Simulation, machine_count: usize) -> Result<()> {
    let machines = simulation.cluster.list_machines();
    for _ in machines.len()..machine_count {
        simulation.cluster.add_machine();
    }
    try_join_all(machines.iter().skip(machine_count).map(|index| simulation.remove_machine(*index))).await?;
    simulation.wait_until_converged().await
}

#[test]
fn a_cluster_grows_from_1_to_3_to_30_nodes_and_shrinks_again_without_downtime() {
    check_seeds(0..3, async |simulation| {
        let client = simulation.start(1).await?;
        client.count_events(0, client.load(300).await).await?;
        sleep_seconds(2).await;
        simulation.start_workload(Duration::from_millis(300));
        for machine_count in [3, 30, 3, 1] {
            check_no_downtime(&client, resize_cluster(&simulation, machine_count)).await?;
        }
        Ok(())
    });
}

/// Returns the fewest other nodes with which a node shares a partition.
fn count_min_peers(state: &CatalogState) -> Option<usize> {
    let partitions = &state.placement.partitions;
    let count_peers = |node_id: &NodeId| {
        let own_partitions = partitions.iter().filter(|partition| partition.replicas.contains(node_id));
        BTreeSet::from_iter(own_partitions.flat_map(|partition| &partition.replicas)).len() - 1
    };
    partitions.iter().flat_map(|partition| &partition.replicas).map(count_peers).min()
}

#[test]
fn disjoint_groups_are_scattered_through_a_power_loss_and_the_loss_of_a_machine() {
    check_script(async |simulation| {
        let cluster = &simulation.cluster;
        cluster.configure(|config| {
            (config.catalog.partitions_per_node, config.catalog.scattered_node_count) = (4, usize::MAX);
        });
        let client = simulation.start(12).await?;
        client.load(300).await;
        simulation.start_workload(Duration::from_millis(400));
        simulation.wait_until_converged().await?;
        ensure!(count_min_peers(&cluster.get_state()) == Some(2), "the groups overlap");
        cluster.configure(|config| config.catalog.scattered_node_count = 7);
        inject_fault(cluster, &cluster.list_machines(), &Fault::Crash(Crash::PowerLoss), async {}).await;
        let has_moves = |state: &CatalogState| state.placement.partitions.iter().any(|it| !it.incoming.is_empty());
        wait_for_state(cluster, "the conversion to begin", has_moves).await?;
        let index = find_non_voter(cluster)?;
        cluster.decommission(index);
        simulation.remove_machine(index).await?;
        wait_for_state(cluster, "every node to have more peers", |state| count_min_peers(state) > Some(2)).await?;
        simulation.wait_until_converged().await
    });
}

#[test]
fn a_source_is_released_only_after_its_target_has_a_durable_copy() {
    check_script(async |simulation| {
        let (client, cluster) = (simulation.start(1).await?, &simulation.cluster);
        client.load(100).await;
        simulation.wait_until_converged().await?;
        simulation.start_workload(Duration::from_millis(300));
        cluster.network.interfere("download.read_chunk", Interference::HoldRequests);
        let (target, source_id) = (cluster.add_machine(), get_node_id(cluster, 0)?);
        let interrupt_copy = async {
            sleep_seconds(20).await;
            let state = cluster.get_state();
            let is_kept = state.placement.partitions.iter().all(|partition| partition.replicas.contains(&source_id));
            ensure!(is_kept, "the only copy was released: {:?}", state.placement);
            inject_fault(cluster, &[target], &Fault::Crash(Crash::PowerLoss), async {}).await;
            cluster.network.heal();
            Ok(())
        };
        futures::try_join!(simulation.remove_machine(0), interrupt_copy)?;
        inject_fault(cluster, &[target], &Fault::Crash(Crash::PowerLoss), async {}).await;
        Ok(())
    });
}

#[test]
fn a_drained_node_stays_until_the_loads_staged_on_it_are_done() {
    check_script(async |simulation| {
        simulation.cluster.configure(|config| config.catalog.load_timeout = Duration::from_secs(120));
        let (client, cluster) = (simulation.start(1).await?, &simulation.cluster);
        let plan = client.plan_load(100);
        client.stage_load(&plan).await?;
        cluster.add_machine();
        let commit_later = async {
            sleep_seconds(30).await;
            ensure!(cluster.list_machines().contains(&0), "the machine with the staged slices was removed");
            Ok(client.commit_load(&plan).await)
        };
        futures::try_join!(simulation.remove_machine(0), commit_later).map(drop)
    });
}

#[test]
fn a_draining_voter_keeps_its_vote_while_its_replacement_is_down() {
    check_script(async |simulation| {
        let (_, cluster) = (simulation.start(4).await?, &simulation.cluster);
        let spare = find_non_voter(cluster)?;
        let [draining, wiped] = [1, 2].map(|offset| (spare + offset) % 4);
        let spare_id = get_node_id(cluster, spare)?;
        cluster.crash(spare, Crash::Kill);
        wait_for_state(cluster, "the verdict", |state| !state.is_up(spare_id)).await?;
        let lose_disk = async {
            sleep_seconds(10).await;
            inject_fault(cluster, &[wiped], &Fault::EmptyDisk, async {}).await;
            cluster.restart(spare);
            Ok(())
        };
        futures::try_join!(simulation.remove_machine(draining), lose_disk).map(drop)
    });
}

#[test]
fn a_node_rejoins_after_every_voter_that_it_knew_has_left() {
    check_script(async |simulation| {
        simulation.cluster.configure(|config| config.catalog.repair_delay = Duration::from_secs(5));
        let (client, cluster) = (simulation.start(3).await?, &simulation.cluster);
        client.ingest(20).await;
        let fault = Fault::create_isolation((1..6).collect());
        fault.begin(cluster, 0);
        for _ in 0..3 {
            cluster.add_machine();
        }
        futures::try_join!(simulation.remove_machine(1), simulation.remove_machine(2))?;
        fault.end(cluster, 0);
        Ok(())
    });
}

#[test]
fn a_slow_move_holds_the_log_floor_and_a_dead_target_releases_it() {
    check_script(async |simulation| {
        simulation.cluster.configure(|config| config.catalog.repair_delay = Duration::from_secs(10));
        let (client, cluster) = (simulation.start(3).await?, &simulation.cluster);
        client.load(300).await;
        simulation.wait_until_converged().await?;
        cluster.network.interfere("download.read_chunk", Interference::HoldRequests);
        let target = cluster.add_machine();
        wait_for_state(cluster, "a move", |state| {
            state.placement.partitions.iter().any(|partition| !partition.incoming.is_empty())
        })
        .await?;
        let sequence = client.ingest(10).await;
        sleep_seconds(30).await;
        ensure!(cluster.get_state().log_floor < Sequence(sequence), "the log floor passed a move in progress");
        let release = wait_for_state(cluster, "the log floor", |state| state.log_floor >= Sequence(sequence));
        inject_fault(cluster, &[target], &Fault::Crash(Crash::PowerLoss), release).await
    });
}

#[test]
fn service_survives_the_loss_of_one_replica_and_of_every_node_that_has_none_yet() {
    check_script(async |simulation| {
        simulation.cluster.configure(|config| config.catalog.five_voter_node_count = 6);
        let (client, cluster) = (simulation.start(3).await?, &simulation.cluster);
        client.load(300).await;
        simulation.wait_until_converged().await?;
        cluster.network.interfere("download.read_chunk", Interference::HoldRequests);
        let new_machines = [(); 3].map(|()| cluster.add_machine());
        simulation.start_workload(Duration::from_millis(100));
        sleep_seconds(10).await;
        client.ingest_via(new_machines[0], 10).await;
        let lost_machines = [&[0], &new_machines[..]].concat();
        inject_fault(cluster, &lost_machines, &Fault::Pause, simulation.check_service(&[1, 2])).await
    });
}

#[test]
fn an_override_from_an_old_log_keeps_the_partitions_of_the_other_nodes() {
    check_script(async |simulation| {
        simulation.cluster.configure(|config| {
            config.catalog.five_voter_node_count = usize::MAX;
            config.catalog.snapshot_retention = Duration::from_secs(60);
        });
        let (client, cluster) = (simulation.start(6).await?, &simulation.cluster);
        let sequence = client.load(30).await;
        wait_for_state(cluster, "the truncation", |state| state.log_floor.0 >= sequence).await?;
        simulation.wait_until_converged().await?;
        let voter_ids = cluster.get_state().voters.list_node_ids().into_iter();
        let voters = voter_ids.map(|node_id| find_machine(cluster, node_id)).collect::<Result<Vec<_>>>()?;
        let old_disk = cluster.get_disk(voters[0]).fork();
        // The client does not record these commits, which every store passes and the override loses.
        let _ = client.use_temporary_dataset().await;
        wait_for_state(cluster, "the lost commits", |state| state.published.sequence.0 > sequence).await?;

        voters.iter().for_each(|index| cluster.crash(*index, Crash::PowerLoss));
        cluster.restart_with_disk(voters[0], old_disk);
        let override_quorum = |node: Node| async move { Ok(node.catalog().override_quorum().await?) };
        wait_until("the override", async || Ok(cluster.call(voters[0], override_quorum).await?)).await?;
        voters[1..].iter().for_each(|index| cluster.restart(*index));
        simulation.check_service(&cluster.list_machines()).await
    });
}

#[test]
fn a_move_at_a_low_repair_rate_catches_up_under_writes() {
    check_seeds(0..3, async |simulation| {
        simulation.cluster.configure(|config| {
            config.settings.repair_bytes_per_second = 10_000;
            config.catalog.snapshot_retention = Duration::from_secs(75);
        });
        simulation.start(3).await?;
        simulation.start_workload(Duration::from_millis(150));
        sleep_seconds(60).await;
        simulation.cluster.add_machine();
        simulation.remove_machine(2).await
    });
}

#[test]
fn partitions_move_only_to_nodes_that_accept_connections() {
    check_script(async |simulation| {
        let (client, cluster) = (simulation.start(3).await?, &simulation.cluster);
        let sequence = client.load(100).await;
        for new_index in [(); 3].map(|()| cluster.add_machine()) {
            (0..3).for_each(|old_index| cluster.network.block_connections(old_index, new_index));
        }
        sleep_seconds(60).await;
        for index in 0..3 {
            client.count_events(index, sequence).await?;
        }
        simulation.check_service(&[0, 1, 2]).await
    });
}
