//! A paused voter, and a copy of its disk that runs beside it.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::sleep;
use userseq_catalog::*;
use userseq_disk::MemoryDisk;

use crate::harness::{Cluster, from_seconds, get_address};

/// Returns a cluster with restart records that has committed sequence 1.
async fn start_cluster(node_count: usize, seed: u64) -> Cluster {
    let config = CatalogConfig { volatile_disk: Some(Arc::new(MemoryDisk::new())), ..CatalogConfig::default() };
    let cluster = Cluster::start_with(node_count, seed, config).await;
    assert_eq!(cluster.commit(0, "first").await, Ok(1));
    cluster
}

/// Starts a node with `disk` on another machine, and returns its index.
async fn start_copy(cluster: &mut Cluster, disk: MemoryDisk) -> usize {
    let (index, volatile_disk) = (cluster.nodes.len(), cluster.config.volatile_disk.take());
    let copy = cluster.try_boot(index, disk).await.unwrap();
    cluster.nodes.push(copy);
    cluster.config.volatile_disk = volatile_disk;
    index
}

fn is_superseded(cluster: &Cluster, index: usize) -> bool {
    let reason = cluster.nodes[index].catalog.get_out_of_service_reason();
    reason.is_some_and(|reason| reason.contains("a copy of this data directory"))
}

#[tokio::test(start_paused = true)]
async fn paused_voter_forms_no_quorum_after_its_copy_has_started() {
    for (is_original_leader, is_follower_restarted) in [(false, false), (true, false), (false, true), (true, true)] {
        let mut cluster = start_cluster(3, 60).await;
        let offsets = if is_original_leader { [1, 0, 2] } else { [0, 1, 2] };
        let [partner, original, follower] = offsets.map(|offset| (cluster.find_leader() + offset) % 3);
        cluster.nodes[original].host.pause();
        cluster.cut_links(&[partner], &[follower]);
        let disk = cluster.nodes[original].disk.fork();
        let copy = start_copy(&mut cluster, disk).await;
        // By then the copy's call to its original has timed out. It has every status, and is not elected yet.
        sleep(cluster.config.failure_timeout + from_seconds(1) / 10).await;
        cluster.cut_links(&[partner, copy], &[follower, original]);
        assert_eq!(cluster.commit(partner, "left").await, Ok(2));

        if is_follower_restarted {
            cluster.restart(follower).await;
        }
        cluster.nodes[original].host.resume();
        let result = cluster.commit(follower, "right").await;
        assert!(result.is_err(), "{is_original_leader}, {is_follower_restarted}: {result:?}");
        assert!(is_superseded(&cluster, original));

        // The restarted original cannot reach every voter, so it must leave the copy in service.
        cluster.restart(original).await;
        sleep(from_seconds(10)).await;
        cluster.kill(original);
        cluster.network.unblock_links();
        cluster.wait_until_settled().await;
        assert_eq!((cluster.commit(follower, "right").await, cluster.commit(copy, "left").await), (Ok(3), Ok(2)));
    }
}

#[tokio::test(start_paused = true)]
async fn paused_leader_of_five_voters_forms_no_quorum_after_its_copy_has_started() {
    let mut cluster = start_cluster(15, 61).await;
    let original = cluster.find_leader();
    let followers = Vec::from_iter(cluster.list_voters().into_iter().filter(|index| *index != original));
    assert_eq!(followers.len(), 4);
    let right_indexes = [original, followers[0], followers[1]];
    cluster.nodes[original].host.pause();
    cluster.cut_links(&Vec::from_iter((0..15).filter(|index| !right_indexes.contains(index))), &right_indexes);
    let disk = cluster.nodes[original].disk.fork();
    let copy = start_copy(&mut cluster, disk).await;
    sleep(cluster.config.failure_timeout + from_seconds(1) / 10).await;
    cluster.cut_links(&[copy], &right_indexes);
    cluster.nodes[original].host.resume();
    assert!(cluster.commit(followers[0], "right").await.is_err());
    assert_eq!(cluster.commit(followers[2], "left").await, Ok(2));
}

#[tokio::test(start_paused = true)]
async fn superseded_voter_votes_again_after_its_restart() {
    let mut cluster = start_cluster(3, 62).await;
    let [leader, original] = [0, 1].map(|offset| (cluster.find_leader() + offset) % 3);
    let old_disk = cluster.nodes[original].disk.fork();
    cluster.nodes[original].host.pause();
    // No copy knows the generations of those before it.
    for _ in 0..4 {
        let copy = start_copy(&mut cluster, old_disk.fork()).await;
        sleep(from_seconds(10)).await;
        assert!(cluster.nodes[copy].catalog.is_ready() && !is_superseded(&cluster, copy));
        cluster.kill(copy);
    }
    cluster.nodes[original].host.resume();
    sleep(from_seconds(10)).await;
    assert!(is_superseded(&cluster, original));

    cluster.restart(original).await;
    cluster.wait_until_settled().await;
    cluster.kill(leader);
    assert_eq!(cluster.commit(original, "second").await, Ok(2));
}

#[tokio::test(start_paused = true)]
async fn copy_that_awaits_a_dead_voter_leaves_the_original_in_service() {
    let mut cluster = start_cluster(3, 63).await;
    let [leader, original, dead] = [0, 1, 2].map(|offset| (cluster.find_leader() + offset) % 3);
    cluster.kill(dead);
    let disk = cluster.nodes[original].disk.fork();
    let copy = start_copy(&mut cluster, disk).await;
    sleep(from_seconds(3)).await;
    cluster.kill(copy);
    sleep(from_seconds(10)).await;
    assert!(!is_superseded(&cluster, original));
    assert_eq!(cluster.commit(leader, "second").await, Ok(2));
}

#[tokio::test(start_paused = true)]
async fn copy_waits_for_its_running_original_whenever_another_voter_dies() {
    for delay_millis in [0, 1, 2, 3, 5, 8, 13, 50, 3000] {
        let mut cluster = start_cluster(3, 65).await;
        let [leader, original, dead] = [0, 1, 2].map(|offset| (cluster.find_leader() + offset) % 3);
        let disk = cluster.nodes[original].disk.fork();
        let copy = start_copy(&mut cluster, disk).await;
        sleep(Duration::from_millis(delay_millis)).await;
        cluster.kill(dead);
        sleep(from_seconds(10)).await;
        let error = cluster.nodes[copy].catalog.check_ready().unwrap_err().to_string();
        assert!(error.contains(&get_address(original)) && !is_superseded(&cluster, original), "{error}");
        assert_eq!(cluster.commit(leader, "second").await, Ok(2));

        cluster.kill(original);
        cluster.restart(dead).await;
        cluster.wait_until_settled().await;
        assert_eq!(cluster.commit(copy, "third").await, Ok(3));
    }
}

#[tokio::test(start_paused = true)]
async fn original_votes_again_after_a_waiting_copy_has_registered_its_address() {
    for seed in 66..78 {
        let mut cluster = start_cluster(3, seed).await;
        let [leader, original, dead] = [0, 1, 2].map(|offset| (cluster.find_leader() + offset) % 3);
        cluster.kill(dead);
        cluster.cut_links(&[original], &[3]);
        let disk = cluster.nodes[original].disk.fork();
        let copy = start_copy(&mut cluster, disk).await;
        sleep(from_seconds(10)).await;
        cluster.kill(copy);
        sleep(from_seconds(10)).await;
        assert_eq!(cluster.commit(leader, "second").await, Ok(2), "seed {seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn voter_with_a_full_disk_saves_the_generation_of_a_restarted_voter() {
    let mut cluster = Cluster::start(3, 64).await;
    let [leader, restarted, full] = [0, 1, 2].map(|offset| (cluster.find_leader() + offset) % 3);
    let disk = &cluster.nodes[full].disk;
    disk.set_capacity(Some(disk.used_bytes()));
    for sequence in 1..=3 {
        cluster.restart(restarted).await;
        sleep(from_seconds(10)).await;
        assert_eq!(cluster.commit(leader, &sequence.to_string()).await, Ok(sequence));
    }
}
