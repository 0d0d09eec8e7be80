//! Races of queries with failures, moves, splits and snapshot expiry.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::join;
use userseq_catalog::CatalogConfig;
use userseq_cluster::Node;
use userseq_model::{ErrorCode, Sequence};
use userseq_simulation::{Conditions, Crash, Fault, Interference, inject_fault, wait_until};
use userseq_storage::Disk;

use crate::support::*;

const SUM_QUERY: &str = r#"{"type": "count", "breakdown": ["campaign", "page"], "sum": "revenue", "cache": false}"#;

#[test]
fn a_partition_without_a_live_replica_fails_the_query() {
    for fault in [Fault::Crash(Crash::Kill), Fault::Crash(Crash::PowerLoss), Fault::Pause] {
        check_script(async |simulation| {
            let (client, cluster) = (simulation.start(6).await?, &simulation.cluster);
            client.ingest(100).await;
            simulation.wait_until_converged().await?;
            let partitions = cluster.get_state().placement.partitions.clone();
            let replicas = cluster.random.choose(&partitions).expect("there is a partition").replicas;
            let replicas =
                replicas.into_iter().map(|node_id| find_machine(cluster, node_id)).collect::<Result<Vec<_>>>()?;
            inject_fault(cluster, &replicas, &fault, async {
                for index in (0..6).filter(|index| !replicas.contains(index)) {
                    let outcome = client.query(index, r#"{"type": "count", "cache": false}"#.to_owned()).await;
                    let is_unavailable =
                        outcome.as_ref().is_err_and(|error| error.code == ErrorCode::PartitionUnavailable);
                    ensure!(is_unavailable, "the query gave {outcome:?}");
                }
                Ok(())
            })
            .await
        });
    }
}

#[test]
fn a_query_of_a_new_dataset_waits_for_a_slow_disk_to_create_its_stores() {
    check_script(async |simulation| {
        let (client, cluster) = (simulation.start(1).await?, &simulation.cluster);
        client.ingest(20).await;
        simulation.wait_until_converged().await?;
        inject_fault(cluster, &[0], &Fault::SlowDisk(Duration::from_secs(3)), async {
            for name in (0..10).map(|index| format!("empty{index}")) {
                let query_name = name.clone();
                cluster.call(0, |node| async move { node.put_dataset(&name, Vec::new(), None).await }).await?;
                let query = |node: Node| async move { node.query(&query_name, r#"{"type": "count"}"#).await };
                let event_count = cluster.call(0, query).await?.stats.event_count;
                ensure!(event_count == 0, "the new dataset has {event_count} events");
            }
            Ok(())
        })
        .await
    });
}

#[test]
fn without_a_quorum_queries_continue_and_the_watermark_shows_the_lag() {
    check_script(async |simulation| {
        let (client, cluster) = (simulation.start(3).await?, &simulation.cluster);
        let sequence = client.ingest(20).await;
        simulation.wait_until_converged().await?;
        inject_fault(cluster, &[0, 1], &Fault::Crash(Crash::Kill), async {
            sleep_seconds(60).await;
            let lag_seconds = client.count_events(2, sequence).await?.lag_seconds;
            ensure!(lag_seconds >= 60.0, "lag_seconds is {lag_seconds}");
            Ok(())
        })
        .await
    });
}

#[test]
fn the_watermark_stops_while_replicas_cannot_apply_the_log() {
    check_script(async |simulation| {
        let (client, cluster) = (simulation.start(6).await?, &simulation.cluster);
        cluster.network.interfere("slices.read", Interference::HoldRequests);
        let sequence = client.ingest(100).await;
        sleep_seconds(60).await;
        let response = client.count_events(0, 0).await?;
        ensure!(response.snapshot < sequence && response.lag_seconds >= 60.0, "the response is {response:?}");
        Ok(())
    });
}

#[test]
fn a_range_that_two_replicas_answer_is_merged_once() {
    check_script(async |simulation| {
        let (client, cluster) = (simulation.start(6).await?, &simulation.cluster);
        let sequence = client.ingest(200).await;
        simulation.wait_until_converged().await?;
        let count_calls = || cluster.network.get_call_counts().get("query.gather").copied().unwrap_or(0);
        // A takeover alone may answer a delayed range, but a paused replica must be hedged. It then resumes and answers.
        let count_calls_of_queries = async |max_pause_milliseconds| -> Result<u64> {
            let start_count = count_calls();
            for index in (1..6).cycle().take(30) {
                let (indexes, duration) = ([index], cluster.random.draw_duration(0..=max_pause_milliseconds));
                let pause = inject_fault(cluster, &indexes, &Fault::Pause, tokio::time::sleep(duration));
                join(client.count_events(0, sequence), pause).await.0?;
            }
            Ok(count_calls() - start_count)
        };
        let normal_count = count_calls_of_queries(0).await?;
        // Delays cause further calls by themselves, so the hedges are counted without them.
        let hedged_count = count_calls_of_queries(1_000).await?;
        ensure!(
            hedged_count >= normal_count + 5,
            "{hedged_count} calls with pauses and {normal_count} without: too few hedges"
        );
        let conditions =
            Conditions { delay_probability: 0.1, max_delay: Duration::from_millis(400), ..Conditions::default() };
        let delayed_queries = async { count_calls_of_queries(0).await.and(count_calls_of_queries(1_000).await) };
        inject_fault(cluster, &[0], &Fault::UnreliableNetwork(conditions), delayed_queries).await?;
        Ok(())
    });
}

#[test]
fn users_that_are_taken_over_count_once_even_if_replies_are_lost() {
    check_script(async |simulation| {
        // A scan of little data has one unit for each partition, and keeps its first.
        simulation.cluster.configure(|config| config.catalog.initial_partition_count = 16);
        let (client, cluster) = (simulation.start(3).await?, &simulation.cluster);
        client.ingest(200).await;
        simulation.wait_until_converged().await?;
        let count_takeovers = async || -> Result<u64> {
            let mut takeover_count = 0;
            for index in (0..3).cycle().take(120) {
                takeover_count += client.query(index, SUM_QUERY.to_owned()).await?.stats.takeover_count;
            }
            Ok(takeover_count)
        };
        ensure!(count_takeovers().await? > 0, "no replica has helped one whose scan had paused");
        for service in ["query.shorten_scan", "query.take_over"] {
            cluster.network.interfere(service, Interference::ResetResponses);
            count_takeovers().await?;
            cluster.network.end_interference(service);
        }
        Ok(())
    });
}

#[test]
fn a_replica_that_waits_for_its_snapshot_is_relieved_by_takeovers() {
    check_script(async |simulation| {
        let (client, cluster) = (simulation.start(3).await?, &simulation.cluster);
        client.count_events(0, client.ingest(200).await).await?;
        sleep_seconds(5).await;
        cluster.set_job_delay(2, Duration::from_secs(20));
        let response = client.count_events(0, client.ingest(200).await).await?;
        ensure!(response.stats.takeover_count > 0, "the statistics are {:?}", response.stats);
        cluster.set_job_delay(2, Duration::ZERO);
        Ok(())
    });
}

#[test]
fn a_query_that_outlives_its_snapshot_restarts_at_a_newer_one() {
    check_script(async |simulation| {
        simulation.cluster.configure(|config| config.catalog.snapshot_retention = Duration::from_secs(1));
        let (client, cluster) = (simulation.start(6).await?, &simulation.cluster);
        let first_snapshot = client.count_events(0, client.ingest(50).await).await?.snapshot;
        cluster.network.interfere("query.gather", Interference::HoldRequests);
        let expire_snapshot = async {
            tokio::time::sleep(Duration::from_millis(100)).await;
            // A coordinator that runs renews the snapshot of its query.
            inject_fault(cluster, &[0], &Fault::Pause, async {
                client.ingest_only_via(1, 50).await;
                wait_for_state(cluster, "the expiry", |state| state.get_snapshot_floor() > Sequence(first_snapshot))
                    .await
            })
            .await?;
            sleep_seconds(3).await;
            cluster.network.heal();
            anyhow::Ok(())
        };
        let query = client.query(0, r#"{"type": "count", "cache": false}"#.to_owned());
        let (response, expiry) = join(query, expire_snapshot).await;
        expiry?;
        ensure!(response?.snapshot > first_snapshot, "the query read the expired snapshot");
        Ok(())
    });
}

#[test]
fn a_coordinator_with_a_stale_placement_is_right_or_fails() {
    check_script(async |simulation| {
        simulation.cluster.configure(|config| config.catalog.max_partition_event_count = 40);
        let (client, cluster) = (simulation.start(4).await?, &simulation.cluster);
        let stale = find_non_voter(cluster)?;
        client.count_events(stale, client.ingest(30).await).await?;
        let partition_count = cluster.get_state().placement.partitions.len();
        cluster.network.interfere_with_machine(stale, "catalog.follow", Interference::HoldRequests);
        for _ in 0..3 {
            cluster.add_machine();
        }
        for _ in 0..20 {
            client.ingest(30).await;
            // The history check judges the answer, if there is one.
            let _ = client.count_events(stale, 0).await;
            sleep_seconds(1).await;
        }
        ensure!(cluster.get_state().placement.partitions.len() > partition_count, "nothing was split");
        let stale_version = cluster.get_node(stale)?.catalog().get_state().placement.version;
        ensure!(stale_version < cluster.get_state().placement.version, "the coordinator saw the new placement");
        cluster.network.heal();
        wait_until("an answer", async || Ok(client.count_events(stale, client.get_last_sequence()).await?)).await?;
        Ok(())
    });
}

#[test]
fn complete_until_counts_the_events_of_the_first_writes_after_a_long_outage() {
    for fault in [Fault::Pause, Fault::Crash(Crash::PowerLoss)] {
        check_script(async |simulation| {
            let (client, cluster) = (simulation.start(3).await?.with_present_events(), &simulation.cluster);
            inject_fault(cluster, &[0, 1, 2], &fault, sleep_seconds(200)).await;
            let (live_sequence, load_sequence) = join(client.ingest(5), client.load(5)).await;
            let sequence = live_sequence.max(load_sequence);
            wait_until("an answer", async || Ok(client.count_events(0, sequence).await?)).await.map(drop)
        });
    }
}

#[test]
fn complete_until_counts_the_events_that_commit_while_the_watermark_stalls() {
    check_script(async |simulation| {
        let (client, cluster) = (simulation.start(6).await?.with_present_events(), &simulation.cluster);
        cluster.network.interfere("slices.read", Interference::HoldRequests);
        client.ingest(10).await;
        sleep_seconds(100).await;
        for _ in 0..3 {
            client.ingest(1).await;
        }
        Ok(())
    });
}

#[test]
fn files_damaged_after_a_query_read_them_fail_no_query_and_are_replaced() {
    check_script(async |simulation| {
        let (client, cluster) = (simulation.start(3).await?, &simulation.cluster);
        let sequence = client.load(200).await;
        simulation.wait_until_converged().await?;
        let query_every_machine = async || {
            for index in 0..3 {
                client.query(index, SUM_QUERY.to_owned()).await?;
                client.count_events(index, sequence).await?;
            }
            anyhow::Ok(())
        };
        query_every_machine().await?;
        let (disk, mut damaged_files) = (cluster.get_disk(0), Vec::new());
        for path in list_files(cluster, 0, "replicas/") {
            for offset in (0..disk.read(&path)?.len()).skip(cluster.random.draw(0..16)).step_by(16) {
                disk.corrupt_byte(&path, offset)?;
            }
            damaged_files.push((disk.read(&path)?, path));
        }
        ensure!(!damaged_files.is_empty(), "machine 0 has no replica files");
        for _ in 0..30 {
            query_every_machine().await?;
            sleep_seconds(1).await;
        }
        wait_until("the repair", async || {
            damaged_files.retain(|(damaged_bytes, path)| disk.read(path).is_ok_and(|bytes| bytes == *damaged_bytes));
            ensure!(damaged_files.is_empty(), "{} is still damaged", damaged_files[0].1);
            Ok(())
        })
        .await
    });
}

/// Machine 0 is cut off from some machines and returns a stale snapshot, while the others load and compact.
#[test]
fn a_returned_snapshot_is_readable_for_a_minute_through_a_partition_and_a_power_loss() {
    for (peers, blocks_outgoing) in [(vec![1], true), (vec![1, 2], true), (vec![1, 2], false)] {
        check_script(async |simulation| {
            let cluster = &simulation.cluster;
            cluster.configure(|config| config.catalog.snapshot_retention = CatalogConfig::default().snapshot_retention);
            let client = simulation.start(3).await?;
            client.load(50).await;
            simulation.wait_until_converged().await?;
            simulation.start_workload(Duration::from_millis(400));
            let partition = Fault::Partition { peers: peers.clone(), blocks_outgoing, blocks_incoming: true };
            let snapshot = inject_fault(cluster, &[0], &partition, async {
                sleep_seconds(cluster.random.pick([5, 100, 250])).await;
                wait_until("an answer", async || Ok(client.count_events(0, 0).await?.snapshot)).await
            })
            .await?;
            let returned_at = tokio::time::Instant::now();
            sleep_seconds(cluster.random.draw(0..10)).await;
            inject_fault(cluster, &[0, 1, 2], &Fault::Crash(Crash::PowerLoss), sleep_seconds(2)).await;
            tokio::time::sleep_until(returned_at + Duration::from_secs(55)).await;
            for index in 0..3 {
                client.query(index, format!(r#"{{"type": "count", "cache": false, "snapshot": {snapshot}}}"#)).await?;
            }
            Ok(())
        });
    }
}

#[test]
fn a_variance_is_refused_only_where_the_reference_exceeds_the_limit() {
    let refusal_count = AtomicUsize::new(0);
    check_script(async |simulation| {
        let client = simulation.start(3).await?;
        let sequence = client.ingest(200).await;
        let query = format!(r#"{{"type": "count", "measures": ["extreme"], "min_snapshot": {sequence}}}"#);
        let is_refused = client.query(0, query).await.is_err_and(|error| error.code == ErrorCode::TooLarge);
        refusal_count.fetch_add(is_refused.into(), Ordering::Relaxed);
        Ok(())
    });
    assert!(refusal_count.into_inner() > 0, "no seed has a variance above the limit");
}
