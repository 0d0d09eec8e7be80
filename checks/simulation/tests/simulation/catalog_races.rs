//! Races of the catalog with disks that go back in time, wrong clocks and lost quorums.

use std::time::Duration;

use anyhow::{Context, ensure};
use userseq_model::{ErrorCode, MICROS_PER_DAY, Sequence};
use userseq_simulation::{Crash, Fault, Interference, Simulation, inject_fault, wait_until};
use userseq_storage::MemoryDisk;

use crate::support::*;

const POWER_LOSS: Fault = Fault::Crash(Crash::PowerLoss);

#[test]
fn a_voter_with_an_old_disk_cannot_elect_one_that_lacks_a_commit() {
    check_script(async |simulation| {
        let (client, cluster) = (simulation.start(3).await?, &simulation.cluster);
        let [leader, reverted, lagging] = order_by_leadership(cluster)?;
        let (old_disk, isolation) = (Fault::OldDisk(cluster.get_disk(reverted).fork()), create_isolation(cluster));
        inject_fault(cluster, &[lagging], &isolation, client.ingest_via(leader, 10)).await;
        inject_fault(cluster, &[leader], &isolation, async {
            inject_fault(cluster, &[reverted], &old_disk, async {}).await;
            let writer = client.clone();
            simulation.spawn(async move { writer.ingest_via(lagging, 10).await });
            sleep_seconds(30).await;
            ensure!(client.count_pending_writes() == 1, "two voters that lack a commit formed a quorum");
            Ok(())
        })
        .await
    });
}

/// Calls `prepare` with a follower, commits a batch on the leader and that follower alone, and cuts the leader off. The
/// function that `prepare` returned then restarts the follower without the batch. It must form no quorum with the third.
async fn check_no_quorum_after_reversion<F: FnOnce()>(
    simulation: &Simulation,
    prepare: impl AsyncFn(usize) -> F,
) -> anyhow::Result<()> {
    let (client, cluster) = (simulation.start(3).await?, &simulation.cluster);
    let [_, reverted, _] = order_by_leadership(cluster)?;
    sleep_seconds(5).await;
    let revert = prepare(reverted).await;
    simulation.check_service(&[0, 1, 2]).await?;
    let (leader, isolation) = (find_leader(cluster)?, create_isolation(cluster));
    let lagging = (0..3).find(|index| ![leader, reverted].contains(index)).context("three voters")?;
    inject_fault(cluster, &[lagging], &isolation, client.ingest_via(leader, 10)).await;
    inject_fault(cluster, &[leader], &isolation, async {
        revert();
        let writer = client.clone();
        simulation.spawn(async move { writer.ingest_via(lagging, 10).await });
        sleep_seconds(30).await;
        ensure!(client.count_pending_writes() == 1, "two voters that lack a commit formed a quorum");
        Ok(())
    })
    .await
}

#[test]
fn an_old_disk_is_detected_when_only_the_process_restarts() {
    check_script(async |simulation| {
        let prepare = async |index| {
            let (cluster, old_disk) = (simulation.cluster.clone(), simulation.cluster.get_disk(index).fork());
            move || cluster.restart_with_disk(index, old_disk)
        };
        check_no_quorum_after_reversion(&simulation, prepare).await
    });
}

#[test]
fn a_restart_record_is_void_once_a_copy_of_the_disk_has_run_on_another_machine() {
    check_script(async |simulation| {
        let prepare = async |index| {
            let cluster = simulation.cluster.clone();
            let old_volatile_disk = cluster.replace_volatile_disk(index, MemoryDisk::new());
            cluster.restart(index);
            let old_disk = cluster.get_disk(index).fork();
            sleep_seconds(10).await;
            move || {
                cluster.replace_volatile_disk(index, old_volatile_disk);
                cluster.restart_with_disk(index, old_disk);
            }
        };
        check_no_quorum_after_reversion(&simulation, prepare).await
    });
}

#[test]
fn processes_restart_in_turn_beside_a_dead_voter_without_waiting_for_it() {
    check_script(async |simulation| {
        let (_, cluster) = (simulation.start(3).await?, &simulation.cluster);
        simulation.start_workload(Duration::from_millis(200));
        sleep_seconds(5).await;
        let dead = cluster.random.pick([0, 1, 2]);
        let survivors = Vec::from_iter((0..3).filter(|index| *index != dead));
        inject_fault(cluster, &[dead], &POWER_LOSS, async {
            for &index in survivors.iter().cycle().take(4) {
                cluster.restart(index);
                simulation.check_service(&survivors).await?;
            }
            Ok(())
        })
        .await
    });
}

#[test]
fn reports_of_an_earlier_boot_do_not_release_the_log() {
    check_script(async |simulation| {
        simulation.cluster.configure(|config| config.catalog.repair_delay = Duration::from_secs(300));
        let (client, cluster) = (simulation.start(3).await?, &simulation.cluster);
        let [_, reverted, _] = order_by_leadership(cluster)?;
        let old_disk = Fault::OldDisk(cluster.get_disk(reverted).fork());
        let sequence = client.ingest(10).await;
        cluster.network.interfere("catalog.heartbeat", Interference::HoldRequests);
        sleep_seconds(20).await;
        // The held reports say that the batch is durable on the machine. Its next boot cannot read the log.
        inject_fault(cluster, &[reverted], &old_disk, async {}).await;
        cluster.network.interfere("slices.", Interference::HoldRequests);
        wait_until("the boot", async || Ok(cluster.get_node(reverted)?.check_ready()?)).await?;
        cluster.network.end_interference("catalog.heartbeat");
        sleep_seconds(20).await;
        let state = cluster.get_state();
        ensure!(state.published.sequence >= Sequence(sequence), "the batch is not visible");
        ensure!(state.log_floor < Sequence(sequence), "the log floor passed a batch that a replica lacks");
        Ok(())
    });
}

#[test]
fn a_node_with_an_old_disk_answers_nothing_before_it_has_read_the_catalog() {
    check_script(async |simulation| {
        let (client, cluster) = (simulation.start(4).await?, &simulation.cluster);
        let index = find_non_voter(cluster)?;
        let old_disk = Fault::OldDisk(cluster.get_disk(index).fork());
        client.count_events(index, client.ingest(10).await).await?;
        cluster.network.interfere("catalog.submit", Interference::HoldRequests);
        inject_fault(cluster, &[index], &old_disk, async {}).await;
        sleep_seconds(10).await;
        let outcome = client.count_events(index, 0).await;
        ensure!(outcome.as_ref().is_err_and(|error| error.code == ErrorCode::NoQuorum), "the query gave {outcome:?}");
        Ok(())
    });
}

#[test]
fn a_node_with_an_empty_disk_joins_the_cluster_even_if_it_is_told_to_found_one() {
    check_script(async |simulation| {
        let (client, cluster) = (simulation.start(3).await?, &simulation.cluster);
        let node_id = get_node_id(cluster, 0)?;
        client.ingest(10).await;
        inject_fault(cluster, &[0], &Fault::EmptyDisk, async {}).await;
        let init = async || Ok(cluster.call(0, |node| async move { Ok(node.catalog().init(1).await?) }).await?);
        ensure!(!wait_until("cluster init", init).await?, "a second cluster was founded");
        ensure!(get_node_id(cluster, 0)? != node_id, "the empty disk has the old node id");
        Ok(())
    });
}

#[test]
fn a_leader_with_a_fast_clock_does_not_overstate_the_watermark() {
    check_script(async |simulation| {
        let (_, cluster) = (simulation.start(3).await?, &simulation.cluster);
        let [leader, _, follower] = order_by_leadership(cluster)?;
        simulation.start_workload(Duration::from_millis(200));
        inject_fault(cluster, &[leader], &Fault::ClockJump(MICROS_PER_DAY), async {
            sleep_seconds(5).await;
            inject_fault(cluster, &[follower], &POWER_LOSS, sleep_seconds(10)).await;
        })
        .await;
        Ok(())
    });
}

#[test]
fn a_deposed_leader_that_resumes_acknowledges_nothing_on_its_own() {
    check_script(async |simulation| {
        let (_, cluster) = (simulation.start(3).await?, &simulation.cluster);
        let ([leader, ..], term) = (order_by_leadership(cluster)?, cluster.get_state().position.term);
        simulation.start_workload(Duration::from_millis(100));
        sleep_seconds(2).await;
        inject_fault(cluster, &[leader], &create_isolation(cluster), async {
            let election = wait_for_state(cluster, "a new leader", |state| state.position.term > term);
            inject_fault(cluster, &[leader], &Fault::Pause, election).await?;
            sleep_seconds(10).await;
            Ok(())
        })
        .await
    });
}

#[test]
fn the_whole_cluster_recovers_from_power_loss_under_load() {
    check_script(async |simulation| {
        let (_, cluster) = (simulation.start(5).await?, &simulation.cluster);
        simulation.start_workload(Duration::from_millis(100));
        for _ in 0..3 {
            simulation.check_service(&cluster.list_machines()).await?;
            inject_fault(cluster, &cluster.list_machines(), &POWER_LOSS, sleep_seconds(1)).await;
        }
        Ok(())
    });
}

/// The one exception to "loads and queries continue".
#[test]
fn a_restart_beside_a_dead_voter_waits_for_the_operator_and_loses_nothing() {
    check_script(async |simulation| {
        let (client, cluster) = (simulation.start(3).await?, &simulation.cluster);
        let [survivor, restarted, dead] = order_by_leadership(cluster)?;
        inject_fault(cluster, &[dead], &Fault::EmptyDisk, async {
            let sequence = client.ingest(10).await;
            client.count_events(survivor, sequence).await?;
            cluster.crash(restarted, Crash::PowerLoss);
            cluster.restart(restarted);
            sleep_seconds(30).await;
            let error = cluster.get_node(restarted)?.check_ready().err().context("the restarted voter is ready")?;
            let names_dead_voter = error.message.contains(&format!("n{dead}:"));
            ensure!(error.code == ErrorCode::NoQuorum && names_dead_voter, "the error is {error:?}");
            client.count_events(survivor, sequence).await?;
            let node = cluster.get_node(restarted)?;
            node.catalog().override_quorum().await?;
            simulation.check_service(&[survivor, restarted]).await
        })
        .await
    });
}

#[test]
fn former_voters_form_no_second_quorum_after_an_override() {
    check_script(async |simulation| {
        simulation.cluster.configure(|config| config.catalog.five_voter_node_count = 6);
        let (client, cluster) = (simulation.start(6).await?, &simulation.cluster);
        let non_voter = find_non_voter(cluster)?;
        let [dead, first_restarted, second_restarted, survivor] = [1, 2, 3, 4].map(|offset| (non_voter + offset) % 6);
        client.ingest(10).await;
        inject_fault(cluster, &[dead], &Fault::EmptyDisk, async {
            inject_fault(cluster, &[first_restarted, second_restarted], &POWER_LOSS, async {}).await;
            simulation.start_workload(Duration::from_millis(200));
            sleep_seconds(10).await;
            // The former voters learn of the new membership only from the statuses that they collect.
            cluster.network.interfere("catalog.follow", Interference::HoldRequests);
            let node = cluster.get_node(survivor)?;
            simulation.spawn(async move { node.catalog().override_quorum().await });
            // The status requests must arrive while the sole voter has its new membership and is still opening its log.
            let override_applied = wait_for_state(cluster, "the override", |state| state.position.term >= 1_000);
            let slow_disk = Fault::SlowDisk(Duration::from_secs(1));
            inject_fault(cluster, &cluster.list_machines(), &slow_disk, override_applied).await?;
            sleep_seconds(20).await;
            cluster.network.heal();
            Ok(())
        })
        .await
    });
}

#[test]
fn running_voters_form_no_second_quorum_with_paused_ones_after_an_override() {
    check_script(async |simulation| {
        simulation.cluster.configure(|config| config.catalog.five_voter_node_count = 6);
        let (client, cluster) = (simulation.start(6).await?, &simulation.cluster);
        let (non_voter, leader) = (find_non_voter(cluster)?, find_leader(cluster)?);
        let followers = Vec::from_iter((0..6).filter(|index| ![non_voter, leader].contains(index)));
        simulation.start_workload(Duration::from_millis(200));
        client.ingest(10).await;
        inject_fault(cluster, &followers[..2], &Fault::Pause, async {
            cluster.crash(followers[2], Crash::PowerLoss);
            cluster.restart(followers[2]);
            sleep_seconds(5).await;
            // Only the fence tells the former voters of the override.
            for service in ["catalog.follow", "catalog.announce_voters"] {
                cluster.network.interfere(service, Interference::HoldRequests);
            }
            let node = cluster.get_node(leader)?;
            simulation.spawn(async move { node.catalog().override_quorum().await });
            wait_for_state(cluster, "the override", |state| state.position.term >= 1_000).await
        })
        .await?;
        // The override skips a million ids, which tells its history from that of the former voters in any term.
        let find_old_position = || {
            let states = (0..6).filter_map(|index| Some(cluster.get_node(index).ok()?.catalog().get_state()));
            states.filter(|state| state.last_id < 1_000_000).map(|state| state.position).max()
        };
        sleep_seconds(2).await;
        let old_position = find_old_position();
        sleep_seconds(60).await;
        ensure!(find_old_position() <= old_position, "the former voters still commit");
        cluster.network.heal();
        Ok(())
    });
}

#[test]
fn a_majority_that_an_override_did_not_reach_stops_at_its_first_contact() {
    check_script(async |simulation| {
        let (client, cluster) = (simulation.start(3).await?, &simulation.cluster);
        client.ingest(10).await;
        simulation.wait_until_converged().await?;
        let [_, _, survivor] = order_by_leadership(cluster)?;
        let node = cluster.get_node(survivor)?;
        inject_fault(cluster, &[survivor], &create_isolation(cluster), async {
            node.catalog().override_quorum().await?;
            node.put_dataset("after_override", Vec::new(), None).await
        })
        .await?;
        simulation.wait_until_converged().await?;
        ensure!(cluster.get_state().datasets.contains_key("after_override"), "the former voters undid a commit");
        simulation.check_service(&[0, 1, 2]).await
    });
}

#[test]
fn the_fence_of_an_override_that_failed_expires() {
    check_script(async |simulation| {
        let (_, cluster) = (simulation.start(3).await?, &simulation.cluster);
        let [_, restarted, paused] = order_by_leadership(cluster)?;
        cluster.network.interfere("catalog.become_sole_voter", Interference::HoldRequests);
        inject_fault(cluster, &[paused], &Fault::Pause, async {
            cluster.crash(restarted, Crash::PowerLoss);
            cluster.restart(restarted);
            sleep_seconds(1).await;
            ensure!(cluster.get_node(restarted)?.catalog().override_quorum().await.is_err(), "the override succeeded");
            Ok(())
        })
        .await?;
        simulation.check_service(&[0, 1, 2]).await?;
        cluster.network.heal();
        sleep_seconds(10).await;
        ensure!(cluster.get_state().position.term < 1_000, "the delayed request made a sole voter");
        Ok(())
    });
}

#[test]
fn a_learner_is_removed_when_an_old_disk_restores_the_voter_that_it_replaces() {
    check_script(async |simulation| {
        let (_, cluster) = (simulation.start(3).await?, &simulation.cluster);
        let [_, reverted, other] = order_by_leadership(cluster)?;
        let old_disk = cluster.get_disk(reverted).fork();
        cluster.get_disk(reverted).corrupt_byte("catalog/raft/log", 12)?;
        cluster.restart(reverted);
        while cluster.get_state().voters.nodes.len() == 3 {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        // The restored voter cannot collect every status, so the leader adds a learner for this boot too.
        inject_fault(cluster, &[reverted], &Fault::create_isolation(vec![other]), async {
            cluster.restart_with_disk(reverted, old_disk);
            wait_until("the boot", async || Ok(cluster.get_node(reverted)?.check_ready()?)).await?;
            sleep_seconds(5).await;
            ensure!(cluster.get_state().voters.nodes.len() == 4, "no learner was added");
            Ok(())
        })
        .await
    });
}
