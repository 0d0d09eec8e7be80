//! Races of live batches and bulk loads with failures and with garbage collection.

use std::time::Duration;

use anyhow::{Context, ensure};
use futures::future::{join, join_all};
use tokio::time::{Instant, sleep, timeout};
use userseq_catalog::{CatalogState, LoadId, LoadStatus};
use userseq_model::{ErrorCode, Sequence};
use userseq_simulation::{Crash, Fault, Interference, inject_fault};

use crate::support::*;

const POWER_LOSS: Fault = Fault::Crash(Crash::PowerLoss);

#[test]
fn a_paused_writer_cannot_commit_a_segment_that_was_collected() {
    check_script(async |simulation| {
        let (client, cluster) = (simulation.start(3).await?, &simulation.cluster);
        let [leader, writer, _] = order_by_leadership(cluster)?;
        client.ingest_via(writer, 5).await;
        wait_for_file_presence(cluster, leader, "slices/", false).await?;
        cluster.network.interfere("catalog.submit", Interference::HoldRequests);
        let release_stale_commit = async {
            wait_for_file_presence(cluster, leader, "slices/", true).await?;
            inject_fault(cluster, &[writer], &Fault::Pause, async {
                wait_for_file_presence(cluster, leader, "slices/", false).await?;
                let last_sequence = cluster.get_state().last_sequence;
                cluster.network.heal();
                sleep_seconds(1).await;
                ensure!(cluster.get_state().last_sequence == last_sequence, "the collected segment was committed");
                Ok(())
            })
            .await
        };
        join(client.ingest_similar_rows_via(writer), release_stale_commit).await.1
    });
}

#[test]
fn a_batch_whose_replies_are_lost_counts_once_across_a_swap_and_a_new_leader() {
    check_script(async |simulation| {
        let (client, cluster) = (simulation.start(3).await?, &simulation.cluster);
        let [leader, writer, _] = order_by_leadership(cluster)?;
        client.ingest_via(writer, 5).await;
        cluster.network.interfere("catalog.submit", Interference::ResetResponses);
        let heal = async {
            sleep_seconds(12).await;
            cluster.network.heal();
        };
        let (sequence, ()) = join(client.ingest_via(writer, 5), heal).await;
        client.load(50).await;
        client.compact().await?;
        let repeated_sequence = inject_fault(cluster, &[leader], &Fault::EmptyDisk, client.resend(sequence)).await;
        ensure!(repeated_sequence == sequence, "the retry got sequence {repeated_sequence}, expected {sequence}");
        Ok(())
    });
}

#[test]
fn one_copy_is_never_acknowledged() {
    check_script(async |simulation| {
        let (client, cluster) = (simulation.start(3).await?, &simulation.cluster);
        for service in ["slices.write_file", "slices.stage_rows"] {
            cluster.network.interfere(service, Interference::HoldRequests);
        }
        let (live_client, load_client) = (client.clone(), client.clone());
        simulation.spawn(async move { live_client.ingest(5).await });
        simulation.spawn(async move { load_client.load(20).await });
        sleep_seconds(60).await;
        ensure!(client.count_pending_writes() == 2, "a write that reached one disk was acknowledged");
        Ok(())
    });
}

#[test]
fn a_batch_acknowledged_with_two_copies_survives_the_loss_of_one() {
    check_script(async |simulation| {
        let (client, cluster) = (simulation.start(3).await?, &simulation.cluster);
        let [leader, writer, absent] = order_by_leadership(cluster)?;
        inject_fault(cluster, &[absent], &POWER_LOSS, async {
            client.ingest_via(writer, 10).await;
            client.load(30).await;
            inject_fault(cluster, &[cluster.random.pick([leader, writer])], &Fault::EmptyDisk, async {}).await;
        })
        .await;
        Ok(())
    });
}

#[test]
fn a_segment_is_re_replicated_before_its_last_holder_is_lost() {
    check_script(async |simulation| {
        simulation.cluster.configure(|config| config.settings.flush_interval = Duration::from_secs(120));
        let (client, cluster) = (simulation.start(3).await?, &simulation.cluster);
        let sequence = client.ingest(10).await;
        for index in 0..3 {
            inject_fault(cluster, &[index], &Fault::EmptyDisk, async {}).await;
            wait_for_file_presence(cluster, index, "slices/", true).await?;
            sleep_seconds(10).await;
        }
        ensure!(cluster.get_state().log_floor < Sequence(sequence), "the segment was not needed until the end");
        Ok(())
    });
}

#[test]
fn live_events_between_the_staging_and_the_commit_of_a_load_are_corrected_or_kept() {
    check_script(async |simulation| {
        let (client, cluster) = (simulation.start(3).await?, &simulation.cluster);
        client.ingest(100).await;
        let plan = client.plan_load(200);
        let load_id = client.stage_load(&plan).await?;
        // The replicas prepare a sealed load, and its commit waits for their answers.
        cluster.network.interfere("replica.poll_load", Interference::HoldRequests);
        let ingest_during_preparation = async {
            sleep_seconds(1).await;
            for _ in 0..3 {
                let sequence = client.ingest(100).await;
                client.count_events(0, sequence).await?;
            }
            let status = cluster.get_state().get_load(LoadId(load_id))?.status;
            ensure!(status == LoadStatus::Sealed, "the load is {status:?} during the live batches");
            cluster.network.heal();
            Ok(())
        };
        join(client.commit_load(&plan), ingest_during_preparation).await.1?;
        Ok(client.compact().await?)
    });
}

#[test]
fn a_replica_that_missed_the_staging_outlives_one_that_has_it() {
    check_script(async |simulation| {
        let (client, cluster) = (simulation.start(3).await?, &simulation.cluster);
        let [_, absent, wiped] = order_by_leadership(cluster)?;
        let plan = client.plan_load(100);
        inject_fault(cluster, &[absent], &Fault::Crash(Crash::Kill), client.stage_load(&plan)).await?;
        ensure!(list_files(cluster, absent, "slices/").is_empty(), "machine {absent} has staged slices");
        client.commit_load(&plan).await;
        inject_fault(cluster, &[wiped], &Fault::EmptyDisk, async {}).await;
        Ok(())
    });
}

#[test]
fn a_commit_waits_for_a_slow_replica_as_long_as_the_others_have_needed() {
    const READ_SERVICE: &str = "slices.read_staged_rows";
    // Each commit must end within the client's timeout of 20 s, since a repeated request measures anew.
    for (preparation_seconds, expected_wait_seconds) in [(0.0, 0.5), (3.0, 3.0), (9.0, 5.0)] {
        check_script(async |simulation| {
            simulation.cluster.configure(|config| {
                config.settings.straggler_timeout = Duration::from_millis(500);
                config.settings.retry_interval = Duration::from_millis(50);
                config.catalog.load_timeout = Duration::from_secs(300);
            });
            let (client, cluster) = (simulation.start(3).await?, &simulation.cluster);
            let [_, delayed, straggler] = order_by_leadership(cluster)?;
            // Two replicas lack the staged rows, and cannot prepare the load while their reads of those are held.
            cluster.network.interfere(READ_SERVICE, Interference::HoldRequests);
            cluster.network.interfere_with_machine(straggler, READ_SERVICE, Interference::HoldRequests);
            let plan = client.plan_load(20);
            let load_id = LoadId(inject_fault(cluster, &[straggler], &POWER_LOSS, client.stage_load(&plan)).await?);
            // The cluster does not converge without those rows, so each restart gets a fixed time.
            sleep_seconds(30).await;
            inject_fault(cluster, &[delayed], &Fault::EmptyDisk, async {}).await;
            sleep_seconds(30).await;

            let measure_wait = async {
                let has_status = |state: &CatalogState, is_expected: fn(LoadStatus) -> bool| {
                    state.get_load(load_id).is_ok_and(|load| is_expected(load.status))
                };
                wait_for_state(cluster, "the seal", |state| has_status(state, |it| it != LoadStatus::Open)).await?;
                sleep(Duration::from_secs_f64(preparation_seconds)).await;
                cluster.network.end_interference(READ_SERVICE);
                let start_time = Instant::now();
                let is_committed = |status| matches!(status, LoadStatus::Committed(_));
                wait_for_state(cluster, "the commit", |state| has_status(state, is_committed)).await?;
                anyhow::Ok(start_time.elapsed().as_secs_f64())
            };
            let wait_seconds = join(client.commit_load(&plan), measure_wait).await.1?;
            cluster.network.heal();
            ensure!(
                (expected_wait_seconds..expected_wait_seconds + 2.0).contains(&wait_seconds),
                "after a preparation of {preparation_seconds} s the commit waited {wait_seconds} s, expected \
                 {expected_wait_seconds} s"
            );
            Ok(())
        });
    }
}

#[test]
fn a_stalled_loader_cannot_commit_slices_that_were_collected() {
    check_script(async |simulation| {
        let (client, cluster) = (simulation.start(3).await?, &simulation.cluster);
        let load_id = client.stage_load(&client.plan_load(50)).await?;
        wait_for_file_presence(cluster, 0, "slices/", false).await?;
        let outcome = cluster.call(1, |node| async move { node.commit_load(load_id).await }).await;
        ensure!(outcome.as_ref().is_err_and(|error| error.code == ErrorCode::NotFound), "the commit gave {outcome:?}");
        Ok(())
    });
}

#[test]
fn a_failed_fsync_takes_only_its_node_out_of_service() {
    check_script(async |simulation| {
        let (client, cluster) = (simulation.start(3).await?, &simulation.cluster);
        cluster.get_disk(1).fail_after(2);
        timeout(Duration::from_secs(60), client.ingest_via(1, 10)).await?;
        simulation.check_service(&[0, 2]).await?;
        ensure!([0, 1, 2].map(|index| cluster.has_failed(index)) == [false, true, false], "another node failed");
        let operation_count = cluster.get_disk(1).operation_count();
        simulation.check_service(&[0, 2]).await?;
        ensure!(cluster.get_disk(1).operation_count() == operation_count, "the node writes to its failed disk");
        cluster.crash(1, Crash::PowerLoss);
        Ok(())
    });
}

#[test]
fn a_lagging_replica_catches_up_with_concurrent_loads() {
    check_script(async |simulation| {
        let (client, cluster) = (simulation.start(3).await?, &simulation.cluster);
        let [_, lagging_index, _] = order_by_leadership(cluster)?;
        let commit_loads = async || {
            for _ in 0..3 {
                join_all((0..6).map(|_| join(client.load(10), client.ingest(5)))).await;
            }
        };
        inject_fault(cluster, &[lagging_index], &Fault::SlowDisk(Duration::from_millis(300)), commit_loads()).await;
        let catch_up = async {
            commit_loads().await;
            simulation.wait_until_converged().await
        };
        timeout(Duration::from_secs(60), catch_up).await.context("the replica did not catch up within 60 s")?
    });
}
