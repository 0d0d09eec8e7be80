//! Voters with reused addresses, with disks from before the cluster grew, and with connections that open in one direction.

use std::time::Duration;

use anyhow::ensure;
use userseq_model::ErrorCode;
use userseq_simulation::{Crash, Fault, Interference, Simulation, inject_fault};

use crate::support::*;

const POWER_LOSS: Fault = Fault::Crash(Crash::PowerLoss);

#[test]
fn a_voter_with_an_old_disk_waits_for_a_voter_whose_address_another_has_taken() {
    check_script(async |simulation| {
        let (client, cluster) = (simulation.start(3).await?, &simulation.cluster);
        let [current, reverted, lagging] = order_by_leadership(cluster)?;
        let old_disk = cluster.get_disk(reverted).fork();
        cluster.crash(lagging, Crash::PowerLoss);
        client.ingest_via(current, 10).await;
        [current, reverted].into_iter().for_each(|index| cluster.crash(index, Crash::PowerLoss));
        let [current_disk, lagging_disk] = [current, lagging].map(|index| cluster.get_disk(index).fork());
        cluster.restart_with_disk(reverted, old_disk);
        cluster.restart_with_disk(current, lagging_disk);
        sleep_seconds(20).await;
        ensure!(cluster.get_node(reverted)?.check_ready().is_err(), "two voters that lack a commit formed a quorum");
        cluster.restart_with_disk(lagging, current_disk);
        Ok(())
    });
}

#[test]
fn an_emptied_voter_with_damaged_files_answers_for_its_predecessor_after_a_power_loss() {
    check_script(async |simulation| {
        let (client, cluster) = (simulation.start(3).await?, &simulation.cluster);
        client.ingest(10).await;
        // Machine 1 alone is no quorum, so the new node learns the cluster id from it but cannot register.
        cluster.crash(2, Crash::PowerLoss);
        inject_fault(cluster, &[0], &Fault::EmptyDisk, async {}).await;
        sleep_seconds(5).await;
        let disk = cluster.get_disk(0);
        inject_fault(cluster, &[0, 1, 2], &POWER_LOSS, async {
            let mut paths = disk.list_all_files().into_iter().filter(|path| path != "catalog/identity");
            paths.try_for_each(|path| disk.corrupt_byte(&path, 0))
        })
        .await?;
        simulation.check_service(&[1, 2]).await
    });
}

#[test]
fn a_copy_of_a_former_sole_voter_waits_for_its_join_list() {
    check_script(async |simulation| {
        let (client, cluster) = (simulation.start(1).await?, &simulation.cluster);
        client.ingest(10).await;
        let old_disk = Fault::OldDisk(cluster.get_disk(0).fork());
        let others = [cluster.add_machine(), cluster.add_machine()];
        simulation.wait_until_converged().await?;
        client.ingest(10).await;
        inject_fault(cluster, &others, &POWER_LOSS, async {
            inject_fault(cluster, &[0], &old_disk, async {}).await;
            sleep_seconds(20).await;
            ensure!(cluster.get_node(0)?.check_ready().is_err(), "the copy runs as a cluster of one");
            Ok(())
        })
        .await
    });
}

#[test]
fn a_node_with_an_empty_disk_founds_no_cluster_while_its_join_list_is_silent() {
    check_script(async |simulation| {
        let (client, cluster) = (simulation.start(3).await?, &simulation.cluster);
        client.ingest(10).await;
        inject_fault(cluster, &[1, 2], &POWER_LOSS, async {
            inject_fault(cluster, &[0], &Fault::EmptyDisk, async {}).await;
            sleep_seconds(1).await;
            let outcome = cluster.call(0, |node| async move { Ok(node.catalog().init(1).await?) }).await;
            ensure!(outcome.as_ref().is_err_and(|error| error.code == ErrorCode::NoQuorum), "init gave {outcome:?}");
            Ok(())
        })
        .await
    });
}

#[test]
fn a_process_restarts_beside_a_dead_voter_after_it_missed_the_restart_of_the_third() {
    check_script(async |simulation| {
        let (_, cluster) = (simulation.start(3).await?, &simulation.cluster);
        sleep_seconds(5).await;
        inject_fault(cluster, &[0], &Fault::Crash(Crash::Kill), async {
            cluster.restart(1);
            simulation.check_service(&[1, 2]).await
        })
        .await?;
        simulation.wait_until_converged().await?;
        sleep_seconds(5).await;
        inject_fault(cluster, &[2], &POWER_LOSS, async {
            cluster.restart(0);
            simulation.check_service(&[0, 1]).await
        })
        .await
    });
}

#[test]
fn a_voter_that_lost_power_as_a_learner_confirms_a_restart_beside_a_dead_voter() {
    check_script(async |simulation| {
        let (_, cluster) = (simulation.start(3).await?, &simulation.cluster);
        let [dead, restarted, learner] = order_by_leadership(cluster)?;
        let old_ids = cluster.get_state().voters.list_node_ids();
        inject_fault(cluster, &[learner], &Fault::EmptyDisk, async {}).await;
        // The leader commits the promotion before the learner knows of that commit.
        let leader = cluster.get_node(dead)?;
        leader.catalog().wait_until(|state| !state.voters.list_node_ids().is_subset(&old_ids)).await;
        inject_fault(cluster, &[learner], &POWER_LOSS, async {}).await;
        simulation.wait_until_converged().await?;
        sleep_seconds(5).await;
        inject_fault(cluster, &[dead], &POWER_LOSS, async {
            cluster.restart(restarted);
            simulation.check_service(&[restarted, learner]).await
        })
        .await
    });
}

#[test]
fn a_process_restarts_while_the_replacement_of_a_dead_voter_is_uncommitted() {
    check_script(async |simulation| {
        let (_, cluster) = (simulation.start(4).await?, &simulation.cluster);
        let (leader, learner) = (find_leader(cluster)?, find_non_voter(cluster)?);
        let followers = Vec::from_iter((0..4).filter(|index| ![leader, learner].contains(index)));
        let (dead, restarted) = (followers[0], followers[1]);
        sleep_seconds(5).await;
        inject_fault(cluster, &[dead], &POWER_LOSS, async {
            cluster.get_node(leader)?.catalog().wait_until(|state| state.voters.nodes.len() == 4).await;
            inject_fault(cluster, &[restarted], &Fault::Crash(Crash::Kill), sleep_seconds(2)).await;
            simulation.check_service(&[leader, restarted, learner]).await
        })
        .await
    });
}

/// Kills a leader that has no checkpoint, and whose uncommitted entries reach past the checkpoints that the other two
/// voters then write. Returns that machine, then the other two.
async fn kill_leader_with_conflicting_log(simulation: &Simulation) -> anyhow::Result<[usize; 3]> {
    let cluster = &simulation.cluster;
    let set_checkpoint_entry_count = |count| cluster.configure(|config| config.catalog.checkpoint_entry_count = count);
    set_checkpoint_entry_count(20_000);
    let client = simulation.start(3).await?;
    let machines @ [leader, followers @ ..] = order_by_leadership(cluster)?;
    set_checkpoint_entry_count(20);
    for index in followers {
        cluster.restart(index);
        simulation.wait_until_converged().await?;
    }
    set_checkpoint_entry_count(20_000);
    client.ingest(10).await;
    simulation.wait_until_converged().await?;
    ensure!(find_leader(cluster)? == leader, "the leader has changed");
    inject_fault(cluster, &[leader], &create_isolation(cluster), async {
        for id in 0..500 {
            let cluster = cluster.clone();
            let put_dataset = move |node: userseq_cluster::Node| async move {
                node.put_dataset(&format!("uncommitted_{id}"), Vec::new(), None).await
            };
            simulation.spawn(async move { cluster.call(leader, put_dataset).await });
        }
        tokio::time::sleep(Duration::from_millis(500)).await;
        cluster.crash(leader, Crash::Kill);
        sleep_seconds(60).await;
    })
    .await;
    Ok(machines)
}

#[test]
fn a_restarted_voter_installs_a_checkpoint_that_conflicts_with_its_log() {
    check_script(async |simulation| {
        let [former_leader, ..] = kill_leader_with_conflicting_log(&simulation).await?;
        simulation.cluster.restart(former_leader);
        sleep_seconds(10).await;
        ensure!(simulation.cluster.network.get_call_counts().contains_key("install_checkpoint"), "none was sent");
        simulation.check_service(&[0, 1, 2]).await
    });
}

#[test]
fn a_crash_during_the_installation_of_a_checkpoint_keeps_the_committed_entries() {
    for operation_count in 0..12 {
        check_seeds(operation_count..operation_count + 1, async |simulation| {
            let cluster = &simulation.cluster;
            let [survivor, others @ ..] = kill_leader_with_conflicting_log(&simulation).await?;
            cluster.network.interfere("install_checkpoint", Interference::HoldRequests);
            cluster.restart(survivor);
            sleep_seconds(20).await;
            cluster.crash_after(survivor, operation_count, Crash::Kill);
            cluster.network.heal();
            sleep_seconds(5).await;
            inject_fault(cluster, &others, &Fault::EmptyDisk, async {
                cluster.restart(survivor);
                sleep_seconds(5).await;
                cluster.get_node(survivor)?.catalog().override_quorum().await?;
                ensure!(cluster.get_state().datasets.contains_key("events"), "the survivor lost a committed entry");
                Ok(())
            })
            .await
        });
    }
}

#[test]
fn a_leader_that_accepts_no_connections_hands_over_and_evicts_nobody() {
    check_script(async |simulation| {
        let (_, cluster) = (simulation.start(3).await?, &simulation.cluster);
        let [leader, followers @ ..] = order_by_leadership(cluster)?;
        let follower_ids = [get_node_id(cluster, followers[0])?, get_node_id(cluster, followers[1])?];
        let leader_id = get_node_id(cluster, leader)?;
        followers.into_iter().for_each(|index| cluster.network.block_connections(index, leader));
        wait_for_state(cluster, "another leader", |state| state.leader != Some(leader_id)).await?;
        ensure!(follower_ids.iter().all(|node_id| cluster.get_state().is_up(*node_id)), "a healthy voter is down");
        simulation.check_service(&followers).await?;
        cluster.network.heal();
        Ok(())
    });
}

#[test]
fn a_voter_that_cannot_connect_to_the_leader_loses_its_children() {
    check_script(async |simulation| {
        let (_, cluster) = (simulation.start(6).await?, &simulation.cluster);
        let (leader, state) = (find_leader(cluster)?, cluster.get_state());
        let follower = state.voters.iter_peers().find(|peer| Some(peer.id) != state.leader).expect("three voters").id;
        let follower_index = find_machine(cluster, follower)?;
        simulation.start_workload(Duration::from_millis(500));
        cluster.network.block_connections(follower_index, leader);
        wait_for_state(cluster, "its replacement", |state| !state.voters.contains(follower)).await?;
        simulation.check_service(&Vec::from_iter((0..6).filter(|index| *index != follower_index))).await?;
        cluster.network.heal();
        Ok(())
    });
}

#[test]
fn a_node_that_can_open_no_connections_is_declared_down() {
    check_script(async |simulation| {
        let (_, cluster) = (simulation.start(4).await?, &simulation.cluster);
        let index = find_non_voter(cluster)?;
        let node_id = get_node_id(cluster, index)?;
        (0..4).for_each(|other| cluster.network.block_connections(index, other));
        wait_for_state(cluster, "the verdict", |state| !state.is_up(node_id)).await?;
        cluster.network.heal();
        Ok(())
    });
}
