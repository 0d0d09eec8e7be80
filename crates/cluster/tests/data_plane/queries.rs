//! Snapshots, failover, hedging and sharing of queries. Durations are in simulated time.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{join_all, try_join_all};
use tokio::time::{sleep, timeout};
use userseq_catalog::{ChangeGroup, Group};
use userseq_cluster::{Answer, NodeConfig, TableDefinition};
use userseq_model::{ErrorCode, Principal, Query, Result, compare_results};
use userseq_reference::Dataset;

use crate::harness::{Cluster, DATASET, create_batch, create_config, create_schema, wait_until};

const COUNT: &str = r#""type": "count", "breakdown": ["event_type"]"#;
const PATHS: &str = r#""type": "paths", "anchor": {}, "label": "version", "limit": 2"#;

async fn start_cluster(node_count: usize) -> Cluster {
    start_cluster_with(node_count, create_config()).await
}

/// Starts a cluster whose events are visible on every node.
async fn start_cluster_with(node_count: usize, config: NodeConfig) -> Cluster {
    let mut cluster = Cluster::start(node_count, config).await;
    for first_id in [0, 200, 400] {
        cluster.ingest(0, first_id..first_id + 200).await;
    }
    cluster.wait_until_log_is_truncated().await;
    cluster
}

/// Runs the query with `fields` on node `index`, and compares an answer with the reference at its snapshot.
async fn run_query(cluster: &Cluster, index: usize, fields: &str) -> Result<Arc<Answer>> {
    let query_json = format!("{{{fields}}}");
    let response = cluster.node(index).query(DATASET, &query_json).await?;
    let query = Query::parse(&query_json, &create_schema()).unwrap();
    let reference = Dataset::replay(&create_schema(), &cluster.commits);
    compare_results(
        &query,
        &reference.run_query(&query, response.snapshot, response.get_complete_until()).unwrap(),
        &response.result,
    )
    .unwrap();
    Ok(response)
}

fn block_link(cluster: &Cluster, source: usize, destination: usize) {
    cluster.network.block_link(&Cluster::get_address(source), &Cluster::get_address(destination));
}

/// Returns the indexes of the nodes that replicate the first partition.
fn find_first_replicas(cluster: &Cluster) -> Vec<usize> {
    let state = cluster.get_state();
    let is_replica =
        |index: &usize| state.placement.partitions[0].replicas.contains(&cluster.node(*index).catalog().node_id());
    (0..cluster.disks.len()).filter(is_replica).collect()
}

#[tokio::test(start_paused = true)]
async fn a_tree_of_two_levels_counts_every_user_once_despite_a_dead_zone() {
    let mut config = create_config();
    config.settings.min_divided_event_count = 0;
    let mut cluster = start_cluster_with(24, config).await;
    for fields in [COUNT, PATHS] {
        assert_eq!(run_query(&cluster, 5, fields).await.unwrap().stats.node_count, 24);
    }
    for index in (0..24).step_by(3) {
        cluster.cut_power(index).await;
    }
    for index in (0..24).filter(|index| index % 3 != 0) {
        assert_eq!(run_query(&cluster, index, PATHS).await.unwrap().stats.node_count, 16);
    }
    cluster.shut_down().await;
}

#[tokio::test(start_paused = true)]
async fn one_replica_scans_a_small_group_and_a_silent_zone_delays_no_query_by_two_seconds() {
    let cluster = start_cluster(24).await;
    let uncached = format!(r#"{PATHS}, "cache": false, "timeout": "2s""#);
    // The first query finds the size of the dataset.
    for index in 0..24 {
        run_query(&cluster, index, &uncached).await.unwrap();
        assert_eq!(run_query(&cluster, index, &uncached).await.unwrap().stats.node_count, 8);
    }
    for silent_index in (0..24).step_by(3) {
        (0..24).for_each(|index| block_link(&cluster, index, silent_index));
    }
    let coordinators = (0..24).filter(|index| index % 3 != 0);
    try_join_all(coordinators.map(|index| run_query(&cluster, index, &uncached))).await.unwrap();
    cluster.shut_down().await;
}

#[tokio::test(start_paused = true)]
async fn a_coordinator_that_reaches_no_delegate_fails_the_query_before_its_timeout() {
    let cluster = start_cluster(24).await;
    (1..24).for_each(|index| block_link(&cluster, 0, index));
    let error = run_query(&cluster, 0, &format!(r#"{COUNT}, "timeout": "15s""#)).await.unwrap_err();
    assert_eq!(error.code, ErrorCode::PartitionUnavailable);
    cluster.shut_down().await;
}

#[tokio::test(start_paused = true)]
async fn queries_of_different_coordinators_wait_in_one_queue() {
    let cluster = start_cluster(3).await;
    let uncached = format!(r#"{COUNT}, "cache": false"#);
    // Each is polled only until it has asked for admission, so it keeps its slot.
    let mut suspended: Vec<_> = (0..16).map(|index| Box::pin(run_query(&cluster, index % 2, &uncached))).collect();
    for _ in 0..2 {
        assert!(suspended.iter_mut().all(|query| query.now_or_never().is_none()));
        sleep(Duration::from_millis(10)).await;
    }
    let mut queued = Box::pin(run_query(&cluster, 2, &uncached));
    assert!(timeout(Duration::from_secs(1), &mut queued).await.is_err());
    suspended.pop();
    timeout(Duration::from_millis(100), queued).await.unwrap().unwrap();
    drop(suspended);
    cluster.shut_down().await;
}

#[tokio::test(start_paused = true)]
async fn reducers_find_the_top_groups_of_a_large_aggregate_despite_a_dead_node() {
    for node_count in [3, 18] {
        let mut config = create_config();
        config.settings.max_partial_bytes = 64;
        let mut cluster = start_cluster_with(node_count, config).await;
        let fields = r#""type": "count", "breakdown": ["version", "event_type"], "limit": 1"#;
        assert_eq!(run_query(&cluster, 0, fields).await.unwrap().stats.round_count, 2);
        cluster.cut_power(1).await;
        assert_eq!(run_query(&cluster, 0, fields).await.unwrap().stats.event_count, 600);
        cluster.shut_down().await;
    }
}

#[tokio::test(start_paused = true)]
async fn the_last_replica_answers_without_a_quorum_and_reports_the_lag() {
    let mut cluster = start_cluster(3).await;
    cluster.cut_power(0).await;
    cluster.cut_power(1).await;
    sleep(Duration::from_secs(20)).await;
    let response = run_query(&cluster, 2, COUNT).await.unwrap();
    assert!(response.lag_seconds >= 20.0 && response.stats.event_count == 600);
    // The dataset might exist by now, so this must not be a permanent error.
    assert_eq!(cluster.node(2).query("new", "{}").await.unwrap_err().code, ErrorCode::NoQuorum);
    cluster.shut_down().await;
}

#[tokio::test(start_paused = true)]
async fn a_partition_whose_replicas_are_dead_or_silent_fails_the_query() {
    let mut cluster = start_cluster(6).await;
    let replicas = find_first_replicas(&cluster);
    let coordinator = (0..6).find(|index| !replicas.contains(index)).unwrap();
    cluster.cut_power(replicas[0]).await;
    block_link(&cluster, coordinator, replicas[1]);
    block_link(&cluster, replicas[2], coordinator);
    let error = run_query(&cluster, coordinator, &format!(r#"{COUNT}, "timeout": "10s""#)).await.unwrap_err();
    assert_eq!(error.code, ErrorCode::PartitionUnavailable);
    assert!(replicas.iter().all(|index| error.message.contains(&Cluster::get_address(*index))), "{error}");

    cluster.network.unblock_links();
    run_query(&cluster, coordinator, COUNT).await.unwrap();
    cluster.shut_down().await;
}

#[tokio::test(start_paused = true)]
async fn a_silent_replica_is_avoided_until_it_answers_again() {
    let cluster = start_cluster(3).await;
    block_link(&cluster, 0, 2);
    // More queries than the hedge budget covers, so that the others depend on the probes.
    let uncached = format!(r#"{COUNT}, "cache": false, "timeout": "1s""#);
    for response in join_all((0..20).map(|_| run_query(&cluster, 0, &uncached))).await {
        assert_eq!(response.unwrap().stats.node_count, 2);
    }
    assert!(run_query(&cluster, 0, COUNT).await.unwrap().stats.elapsed_seconds < 0.05);

    cluster.network.unblock_links();
    let uses_every_node = async || run_query(&cluster, 0, COUNT).await.unwrap().stats.node_count == 3;
    wait_until("the replica is used again", uses_every_node).await;
    cluster.shut_down().await;
}

#[tokio::test(start_paused = true)]
async fn a_call_that_hangs_on_a_responsive_replica_is_hedged() {
    let cluster = start_cluster(3).await;
    block_link(&cluster, 0, 2);
    let heal = async {
        sleep(Duration::from_millis(20)).await;
        cluster.network.unblock_links();
    };
    let (response, ()) = tokio::join!(run_query(&cluster, 0, COUNT), heal);
    let stats = &response.unwrap().stats;
    assert_eq!(stats.node_count, 2);
    assert!(stats.critical_path.failover_seconds > 0.049, "{stats:?}");
    assert!((0.9..=1.0001).contains(&(stats.critical_path.sum_seconds() / stats.elapsed_seconds)), "{stats:?}");
    assert!([0, 1].map(Cluster::get_address).contains(&stats.critical_path.node), "{stats:?}");
    cluster.shut_down().await;
}

#[tokio::test(start_paused = true)]
async fn a_returned_snapshot_is_readable_on_any_node_until_it_expires() {
    let mut cluster = start_cluster(3).await;
    let snapshot = run_query(&cluster, 0, COUNT).await.unwrap().snapshot;
    let sequence = cluster.ingest(1, 600..700).await;
    let newer = run_query(&cluster, 1, &format!(r#"{COUNT}, "min_snapshot": {sequence}"#)).await.unwrap();
    assert_eq!(newer.stats.event_count, 700);

    let read_snapshot =
        async |sequence: u64| run_query(&cluster, 2, &format!(r#"{COUNT}, "snapshot": {sequence}"#)).await;
    assert_eq!(read_snapshot(newer.snapshot).await.unwrap().stats.event_count, 700);
    assert_eq!(read_snapshot(snapshot).await.unwrap().stats.event_count, 600);
    assert_eq!(read_snapshot(sequence + 1).await.unwrap_err().code, ErrorCode::InvalidRequest);
    sleep(2 * create_config().catalog.snapshot_retention).await;
    assert_eq!(read_snapshot(snapshot).await.unwrap_err().code, ErrorCode::SnapshotExpired);
    cluster.shut_down().await;
}

#[tokio::test(start_paused = true)]
async fn the_table_list_of_an_expired_snapshot_is_an_error_and_not_incomplete() {
    let cluster = start_cluster(3).await;
    let node = cluster.node(0);
    let table = TableDefinition::for_audience("buyers");
    node.put_table(
        DATASET,
        table,
        Vec::new(),
        userseq_cluster::CommitOptions::new(userseq_model::ConflictPolicy::Fail),
    )
    .await
    .unwrap();
    let (_, snapshot) = node.list_tables(&Default::default(), DATASET, None, |_| true).await.unwrap();
    node.drop_table(&userseq_model::Principal::for_node(), DATASET, "buyers", None).await.unwrap();
    assert_eq!(node.list_tables(&Default::default(), DATASET, Some(snapshot), |_| true).await.unwrap().0.len(), 1);
    sleep(2 * create_config().catalog.snapshot_retention).await;
    assert_eq!(
        node.list_tables(&Default::default(), DATASET, Some(snapshot), |_| true).await.unwrap_err().code,
        ErrorCode::SnapshotExpired
    );
    cluster.shut_down().await;
}

#[tokio::test(start_paused = true)]
async fn a_snapshot_that_a_cut_off_node_returns_is_retained_by_the_others() {
    let mut cluster = start_cluster(3).await;
    let retention = create_config().catalog.snapshot_retention;
    let (cut_off_index, other_index) =
        if cluster.get_state().leader == Some(cluster.node(0).catalog().node_id()) { (1, 0) } else { (0, 1) };
    for peer_index in [other_index, 2] {
        let (cut_off_address, peer_address) = (Cluster::get_address(cut_off_index), Cluster::get_address(peer_index));
        cluster.network.block_link(&cut_off_address, &peer_address);
        cluster.network.block_link(&peer_address, &cut_off_address);
    }
    cluster.ingest(other_index, 600..700).await;
    sleep(2 * retention).await;
    let stale_response = run_query(&cluster, cut_off_index, COUNT).await.unwrap();
    assert_eq!(stale_response.stats.event_count, 600);

    sleep(retention).await;
    let query = format!(r#"{COUNT}, "snapshot": {}"#, stale_response.snapshot);
    assert_eq!(run_query(&cluster, other_index, &query).await.unwrap().stats.event_count, 600);
    sleep(5 * retention).await;
    assert_eq!(run_query(&cluster, other_index, &query).await.unwrap_err().code, ErrorCode::SnapshotExpired);
    cluster.shut_down().await;
}

#[tokio::test(start_paused = true)]
async fn identical_concurrent_queries_share_one_execution_unless_cache_is_false() {
    let cluster = start_cluster(3).await;
    let run_pair = async |first: &str, second: &str| {
        let (first, second) = tokio::join!(run_query(&cluster, 0, first), run_query(&cluster, 0, second));
        Arc::ptr_eq(&first.unwrap(), &second.unwrap())
    };
    let uncached = format!(r#"{COUNT}, "cache": false"#);
    assert!(run_pair(COUNT, COUNT).await);
    assert!(!run_pair(COUNT, PATHS).await);
    assert!(!run_pair(&uncached, &uncached).await);
    cluster.shut_down().await;
}

#[tokio::test(start_paused = true)]
async fn nodes_share_identical_queries_and_survive_the_node_that_admits_them() {
    let cluster = start_cluster(3).await;
    let responses = try_join_all((0..3).map(|index| run_query(&cluster, index, COUNT))).await.unwrap();
    // Measured CPU time identifies an execution.
    assert!(responses.iter().all(|response| response.stats.cpu_seconds == responses[0].stats.cpu_seconds));

    block_link(&cluster, 0, 1);
    block_link(&cluster, 0, 2);
    let queries: Vec<String> = (1..=20).map(|limit| format!(r#"{COUNT}, "limit": {limit}, "timeout": "3s""#)).collect();
    try_join_all(queries.iter().map(|fields| run_query(&cluster, 0, fields))).await.unwrap();
    cluster.shut_down().await;
}

#[tokio::test(start_paused = true)]
async fn a_query_does_not_join_an_execution_older_than_a_returned_snapshot() {
    let mut cluster = start_cluster(3).await;
    let node = cluster.node(0).clone();
    let query_json = format!("{{{COUNT}}}");
    // Polled only until it has sent its calls, so it stays in progress at the old snapshot.
    let mut suspended = Box::pin(node.query(DATASET, &query_json));
    assert!(futures::poll!(&mut suspended).is_pending());

    let sequence = cluster.ingest(0, 600..700).await;
    run_query(&cluster, 0, &format!(r#"{PATHS}, "min_snapshot": {sequence}"#)).await.unwrap();
    assert_eq!(run_query(&cluster, 0, COUNT).await.unwrap().snapshot, sequence);
    assert!(suspended.await.unwrap().snapshot < sequence);
    cluster.shut_down().await;
}

#[tokio::test(start_paused = true)]
async fn results_and_their_json_count_against_the_memory_of_their_node() {
    let mut cluster = Cluster::start(3, NodeConfig { memory_limit: Some(4 << 20), ..create_config() }).await;
    // Each batch has its own user and version, and so its own row of 32 KB.
    for id in 0..40 {
        cluster.ingest(0, id..id + 1).await;
    }
    cluster.wait_until_log_is_truncated().await;
    let describe_retention = |limit: usize| {
        format!(
            r#""type": "retention", "start": {{}}, "return": {{}}, "periods": 4000, "limit": {limit}, "cache": false, "breakdown": ["version"]"#
        )
    };
    let (large_query, small_query) = (describe_retention(1_000_000), describe_retention(1));
    for outcome in join_all((0..8).map(|_| run_query(&cluster, 0, &large_query))).await {
        assert_eq!(outcome.unwrap_err().code, ErrorCode::TooLarge);
    }

    let answer = run_query(&cluster, 0, &small_query).await.unwrap();
    let unsent_bodies = Vec::from_iter(std::iter::from_fn(|| answer.encode_json().ok()).take(10_000));
    assert!(unsent_bodies.iter().map(|body| body.len()).sum::<usize>() <= 2 << 20);
    assert_eq!(run_query(&cluster, 0, &small_query).await.unwrap_err().code, ErrorCode::Overloaded);
    drop(unsent_bodies);
    run_query(&cluster, 0, &small_query).await.unwrap();
    cluster.shut_down().await;
}

#[tokio::test(start_paused = true)]
async fn a_query_over_its_memory_budget_is_refused() {
    let config = NodeConfig { memory_limit: Some(64), ..create_config() };
    let mut cluster = Cluster::start(1, config).await;
    let sequence = cluster.ingest(0, 0..200).await;
    let error = run_query(&cluster, 0, &format!(r#"{COUNT}, "min_snapshot": {sequence}"#)).await.unwrap_err();
    assert_eq!(error.code, ErrorCode::TooLarge);
    assert!(error.message.contains("16 bytes"), "the second attempt has a quarter of the limit: {error}");
    cluster.shut_down().await;
}

#[tokio::test(start_paused = true)]
async fn a_coordinator_with_a_stale_placement_finds_a_range_whose_replicas_have_all_moved() {
    for delay in [0, 700, 1400].map(Duration::from_millis) {
        let cluster = start_cluster(9).await;
        let old_replicas = find_first_replicas(&cluster);
        let mut other_nodes = (0..9).filter(|index| !old_replicas.contains(index));
        let (operator, coordinator) = (other_nodes.next().unwrap(), other_nodes.next().unwrap());
        (0..9).for_each(|index| block_link(&cluster, coordinator, index));
        for index in old_replicas {
            cluster.node(operator).remove_node(&Cluster::get_address(index)).await.unwrap();
        }
        sleep(delay).await;
        cluster.network.unblock_links();
        run_query(&cluster, coordinator, COUNT).await.unwrap();
        cluster.shut_down().await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_restarted_node_caches_the_columns_of_earlier_queries_by_itself() {
    let config = create_config();
    let cache = config.settings.store.column_cache.clone();
    let mut cluster = Cluster::start(1, config).await;
    let fields =
        &format!(r#""type": "count", "breakdown": ["version"], "min_snapshot": {}"#, cluster.load(0, 0..600).await);
    run_query(&cluster, 0, fields).await.unwrap();
    sleep(Duration::from_secs(30)).await;
    cluster.cut_power(0).await;
    cluster.start_node(0).await;
    sleep(Duration::from_secs(30)).await;
    let warmed_bytes = cache.get_statistics().byte_count;
    run_query(&cluster, 0, fields).await.unwrap();
    // The query adds little besides the values that it derives from the columns.
    assert!(warmed_bytes > cache.get_statistics().byte_count / 4 * 3, "{warmed_bytes} bytes of {cache:?}");
}

#[tokio::test(start_paused = true)]
async fn a_restarted_node_gets_no_share_until_it_has_warmed_up() {
    let mut cluster = start_cluster(3).await;
    let fields = &format!(r#"{COUNT}, "min_snapshot": {}"#, cluster.load(0, 600..1200).await);
    cluster.node(0).compact(DATASET).await.unwrap();
    assert_eq!(run_query(&cluster, 0, fields).await.unwrap().stats.node_count, 3);
    sleep(Duration::from_secs(30)).await;
    cluster.cut_power(2).await;
    cluster.ingest(0, 1200..1400).await;
    sleep(Duration::from_secs(10)).await;
    cluster.start_node(2).await;
    cluster.node(2).catalog().wait_until_ready().await;
    // The node has applied the log by then, and has yet to begin its warm-up.
    sleep(Duration::from_millis(150)).await;
    let stats = &run_query(&cluster, 0, COUNT).await.unwrap().stats.clone();
    assert!(stats.node_count == 2 && stats.elapsed_seconds < 0.05, "{stats:?}");
    sleep(Duration::from_secs(2)).await;
    assert_eq!(run_query(&cluster, 0, COUNT).await.unwrap().stats.node_count, 3);
}

#[tokio::test(start_paused = true)]
async fn a_scan_that_exceeds_the_budget_on_one_thread_too_is_refused() {
    let config = NodeConfig { memory_limit: Some(16_000_000), thread_count: 2, ..create_config() };
    let cluster = Cluster::start(1, config).await;
    let batches = Vec::from_iter((0..2_000).map(|version| create_batch(version..version + 1, version)));
    let sequence = cluster.node(0).ingest(DATASET, batches, None).await.unwrap().sequence;
    let query_json = format!(
        r#"{{"type": "frequency", "max_frequency": 1000, "breakdown": "version", "min_snapshot": {sequence}}}"#
    );
    assert_eq!(cluster.node(0).query(DATASET, &query_json).await.unwrap_err().code, ErrorCode::TooLarge);
    cluster.shut_down().await;
}

#[tokio::test(start_paused = true)]
async fn a_timeline_does_not_wait_for_running_scans() {
    let cluster = start_cluster(3).await;
    let count_query = format!(r#"{COUNT}, "cache": false, "timeout": "1s""#);
    // Three steps take each query past its admission.
    let mut suspended_queries = Vec::from_iter((0..16).map(|_| Box::pin(run_query(&cluster, 0, &count_query))));
    for _ in 0..3 {
        for query in &mut suspended_queries {
            assert!(futures::poll!(query).is_pending());
        }
        sleep(Duration::from_millis(50)).await;
    }
    run_query(&cluster, 0, r#""type": "timeline", "user_id": 7, "timeout": "1s""#).await.unwrap();
    assert_eq!(run_query(&cluster, 0, &count_query).await.unwrap_err().code, ErrorCode::Timeout);
}

#[tokio::test(start_paused = true)]
async fn a_query_does_not_join_an_equal_one_that_waits_for_the_limit_of_another_group() {
    let cluster = start_cluster(3).await;
    // This node has the admission queue, so one poll gets a query admitted.
    let node = (0..3).map(|index| cluster.node(index)).max_by_key(|node| node.catalog().node_id()).unwrap().clone();
    let group =
        Group { members: vec!["robot".to_owned()], weight: 1, max_running_queries: Some(1), max_queued_queries: None };
    node.catalog().propose(ChangeGroup { name: "robots".to_owned(), group: Some(group) }).await.unwrap();
    tokio::time::sleep(Duration::from_secs(2)).await;
    let [robot, analyst] =
        ["robot", "analyst"].map(|name| Principal { name: name.to_owned(), ..Principal::for_node() });
    let [paths_json, count_json] = [PATHS, COUNT].map(|fields| format!("{{{fields}}}"));
    // Polled only until it has asked for admission, so it keeps the group's slot until its ticket expires.
    let mut suspended = Box::pin(node.query_as(&robot, DATASET, &paths_json));
    assert!(futures::poll!(&mut suspended).is_pending());
    tokio::time::sleep(Duration::from_millis(100)).await;

    let mut queued = Box::pin(node.query_as(&robot, DATASET, &count_json));
    assert!(tokio::time::timeout(Duration::from_millis(500), &mut queued).await.is_err(), "the group is at its limit");
    let answer = tokio::time::timeout(Duration::from_millis(500), node.query_as(&analyst, DATASET, &count_json)).await;
    answer.expect("the analyst does not wait").unwrap();
    drop((suspended, queued));
    cluster.shut_down().await;
}

#[tokio::test(start_paused = true)]
async fn an_audience_outlasts_the_refusal_of_a_step() {
    let cluster = start_cluster(3).await;
    let node = (0..3).map(|index| cluster.node(index)).max_by_key(|node| node.catalog().node_id()).unwrap().clone();
    let members = vec!["robot".to_owned()];
    let group = Group { members, weight: 1, max_running_queries: Some(1), max_queued_queries: Some(0) };
    node.catalog().propose(ChangeGroup { name: "robots".to_owned(), group: Some(group) }).await.unwrap();
    tokio::time::sleep(Duration::from_secs(2)).await;
    let robot = Principal { name: "robot".to_owned(), ..Principal::for_node() };
    let [paths_json, count_json] = [PATHS, COUNT].map(|fields| format!("{{{fields}}}"));
    let save_audience = |name| {
        let options = userseq_cluster::CommitOptions::new(userseq_model::ConflictPolicy::Fail);
        node.save_audience(&robot, DATASET, TableDefinition::for_audience(name), r#"{"type": "users"}"#, options)
    };
    let expected_count = save_audience("idle").await.unwrap().event_count;
    // It keeps the group's only slot until its ticket expires.
    let mut suspended = Box::pin(node.query_as(&robot, DATASET, &paths_json));
    assert!(futures::poll!(&mut suspended).is_pending());
    tokio::time::sleep(Duration::from_millis(100)).await;
    assert_eq!(node.query_as(&robot, DATASET, &count_json).await.unwrap_err().code, ErrorCode::Overloaded);

    assert_eq!(save_audience("busy").await.unwrap().event_count, expected_count);
    drop(suspended);
    cluster.shut_down().await;
}
