//! Voters that restart beside one whose disk accepts no writes.

use std::sync::Arc;

use tokio::time::sleep;
use userseq_catalog::*;
use userseq_disk::MemoryDisk;

use crate::harness::{Cluster, from_seconds, get_address};

/// Stops node `index`, and serves its log from a disk that fails every write.
async fn restart_read_only(cluster: &mut Cluster, index: usize) {
    cluster.kill(index);
    let disk = cluster.nodes[index].disk.fork();
    disk.fail_after(0);
    let (rpc, _) = cluster.network.add_node(&get_address(index));
    Catalog::start_read_only(rpc, Arc::new(disk), cluster.config.clone()).await.unwrap();
}

/// Only the leader and one follower have the commits, and that follower's disk goes back.
#[tokio::test(start_paused = true)]
async fn voters_copy_the_commits_that_only_an_unwritable_disk_has() {
    for (is_full, commit_count) in [(false, 1), (true, 1), (false, 150)] {
        let mut cluster = Cluster::start_with(3, 80, CatalogConfig::default()).await;
        let [leader, reverted, lagging] = [0, 1, 2].map(|offset| (cluster.find_leader() + offset) % 3);
        let old_disk = cluster.nodes[reverted].disk.fork();
        cluster.kill(lagging);
        for sequence in 1..=commit_count {
            assert_eq!(cluster.commit(leader, &sequence.to_string()).await, Ok(sequence));
        }
        cluster.kill(reverted);
        if is_full {
            let disk = cluster.nodes[leader].disk.fork();
            disk.set_capacity(Some(disk.used_bytes()));
            cluster.restart_with_disk(leader, disk).await;
        } else {
            restart_read_only(&mut cluster, leader).await;
        }
        cluster.restart_with_disk(reverted, old_disk).await;
        cluster.restart(lagging).await;
        sleep(from_seconds(10)).await;
        let sequences = (cluster.commit(lagging, "last").await, cluster.commit(reverted, "1").await);
        assert_eq!(sequences, (Ok(commit_count + 1), Ok(1)), "is_full {is_full}");
    }
}

/// The follower cannot save the generation of the copy, and its process restarts with a repaired disk.
#[tokio::test(start_paused = true)]
async fn voter_that_saved_no_generation_forms_no_quorum_with_the_superseded_process() {
    let config = CatalogConfig { volatile_disk: Some(Arc::new(MemoryDisk::new())), ..CatalogConfig::default() };
    let mut cluster = Cluster::start_with(3, 81, config).await;
    let [partner, original, follower] = [0, 1, 2].map(|offset| (cluster.find_leader() + offset) % 3);
    cluster.nodes[original].host.pause();
    cluster.cut_links(&[partner], &[follower, original]);
    cluster.nodes[follower].disk.fail_after(0);
    let volatile_disk = cluster.config.volatile_disk.take();
    let copy = cluster.try_boot(3, cluster.nodes[original].disk.fork()).await.unwrap();
    cluster.nodes.push(copy);
    sleep(from_seconds(5)).await;
    assert_eq!(cluster.commit(partner, "left").await, Ok(1));

    cluster.cut_links(&[partner, 3], &[follower, original]);
    cluster.config.volatile_disk = volatile_disk;
    cluster.restart(follower).await;
    cluster.nodes[original].host.resume();
    sleep(from_seconds(5)).await;
    assert!(cluster.commit(follower, "right").await.is_err());
}

#[tokio::test(start_paused = true)]
async fn override_passes_over_a_read_only_voter() {
    let mut cluster = Cluster::start(3, 82).await;
    assert_eq!(cluster.commit(0, "a").await, Ok(1));
    cluster.kill(0);
    restart_read_only(&mut cluster, 1).await;
    cluster.restart(2).await;
    cluster.nodes[2].catalog.override_quorum().await.unwrap();
}

/// Returns three stopped nodes, of which node 0 lacks commit 2.
async fn stop_cluster_with_lagging_voter(seed: u64) -> Cluster {
    let cluster = Cluster::start_with(3, seed, CatalogConfig::default()).await;
    assert_eq!(cluster.commit(0, "a").await, Ok(1));
    sleep(from_seconds(1)).await;
    cluster.kill(0);
    sleep(from_seconds(10)).await;
    assert_eq!(cluster.commit(1, "b").await, Ok(2));
    (1..3).for_each(|index| cluster.kill(index));
    cluster
}

#[tokio::test(start_paused = true)]
async fn override_copies_the_commits_of_a_read_only_voter() {
    for fails_during_override in [false, true] {
        let mut cluster = stop_cluster_with_lagging_voter(83).await;
        cluster.restart(0).await;
        if fails_during_override {
            cluster.restart(1).await;
            sleep(from_seconds(5)).await;
            cluster.nodes[1].disk.fail_after(0);
            let error = cluster.nodes[0].catalog.override_quorum().await.unwrap_err().to_string();
            assert!(error.contains(&get_address(1)), "{error}");
        } else {
            restart_read_only(&mut cluster, 1).await;
        }
        cluster.nodes[0].catalog.override_quorum().await.unwrap();
        // The override itself takes the sequence after the last surviving commit.
        assert_eq!(cluster.nodes[0].catalog.read_linearizable().await.unwrap().last_sequence, Sequence(3));
    }
}

#[tokio::test(start_paused = true)]
async fn override_names_a_read_only_voter_whose_log_no_voter_can_copy() {
    let mut cluster = stop_cluster_with_lagging_voter(84).await;
    restart_read_only(&mut cluster, 1).await;
    cluster.restart(0).await;
    sleep(from_seconds(5)).await;
    cluster.nodes[0].disk.fail_after(0);
    cluster.nodes[0].catalog.override_quorum().await.unwrap_err();
    let error = cluster.nodes[0].catalog.override_quorum().await.unwrap_err().to_string();
    assert!(error.contains(&format!("{} has the most advanced Raft log", get_address(1))), "{error}");
}
