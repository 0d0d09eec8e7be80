//! Five voters that restart beside a silent one.

use std::time::Duration;

use tokio::time::sleep;
use userseq_disk::MemoryDisk;

use crate::harness::{Cluster, from_seconds, get_address};

const NODE_COUNT: usize = 15;

/// Returns a cluster that has committed sequence 1, and its voters with the leader first.
async fn start_cluster(seed: u64) -> (Cluster, [usize; 5]) {
    let cluster = Cluster::start(NODE_COUNT, seed).await;
    assert_eq!(cluster.commit(0, "first").await, Ok(1));
    let mut voters = cluster.list_voters();
    voters.sort_by_key(|index| *index != cluster.find_leader());
    (cluster, voters.try_into().unwrap())
}

fn list_other_nodes(indexes: &[usize]) -> Vec<usize> {
    (0..NODE_COUNT).filter(|index| !indexes.contains(index)).collect()
}

async fn restart_cluster_without(cluster: &mut Cluster, dead_indexes: &[usize]) {
    (0..NODE_COUNT).for_each(|index| cluster.kill(index));
    for index in list_other_nodes(dead_indexes) {
        cluster.restart(index).await;
    }
    sleep(from_seconds(20)).await;
}

#[tokio::test(start_paused = true)]
async fn cluster_restarts_beside_a_dead_voter_and_keeps_a_commit_that_an_old_disk_lacks() {
    for seed in 0..4 {
        let (mut cluster, [leader, reverted, current, lagging_indexes @ ..]) = start_cluster(seed).await;
        let old_disk = cluster.nodes[reverted].disk.fork();
        cluster.cut_links(&[leader], &lagging_indexes);
        assert_eq!(cluster.commit(leader, "second").await, Ok(2));
        cluster.network.unblock_links();
        cluster.nodes[reverted].disk = old_disk;
        restart_cluster_without(&mut cluster, &[leader]).await;
        assert_eq!((cluster.commit(reverted, "third").await, cluster.commit(current, "second").await), (Ok(3), Ok(2)));

        cluster.restart(leader).await;
        cluster.wait_until_settled().await;
        assert_eq!((cluster.commit(leader, "fourth").await, cluster.list_voters().len()), (Ok(4), 5));
    }
}

#[tokio::test(start_paused = true)]
async fn two_silent_or_emptied_voters_are_awaited() {
    for is_emptied in [false, true] {
        let (mut cluster, [dead, second_lost, restarted, ..]) = start_cluster(5).await;
        cluster.nodes[second_lost].disk = MemoryDisk::new();
        restart_cluster_without(&mut cluster, &[dead, if is_emptied { dead } else { second_lost }]).await;
        let error = cluster.commit(restarted, "second").await.unwrap_err().to_string();
        assert!(error.contains(&get_address(dead)), "{error}");
    }
}

#[tokio::test(start_paused = true)]
async fn excluded_voter_votes_only_after_its_restart() {
    let (mut cluster, [paused, followers @ ..]) = start_cluster(7).await;
    cluster.nodes[paused].host.pause();
    list_other_nodes(&[paused]).into_iter().for_each(|index| cluster.kill(index));
    for index in followers {
        cluster.restart(index).await;
    }
    sleep(from_seconds(20)).await;
    assert_eq!(cluster.commit(followers[0], "second").await, Ok(2));
    cluster.nodes[paused].host.resume();
    sleep(from_seconds(5)).await;
    let reason = cluster.nodes[paused].catalog.get_out_of_service_reason().unwrap();
    assert!(reason.contains("restarted while this one did not answer"), "{reason}");
}

#[tokio::test(start_paused = true)]
async fn restarted_voter_does_not_exclude_a_running_leader() {
    let (mut cluster, [leader, restarted, ..]) = start_cluster(8).await;
    cluster.cut_links(&[leader], &[restarted]);
    cluster.restart(restarted).await;
    sleep(from_seconds(30)).await;
    assert_eq!(cluster.nodes[leader].catalog.get_out_of_service_reason(), None);
}

#[tokio::test(start_paused = true)]
async fn survivor_of_an_override_is_not_excluded() {
    let (mut cluster, voters) = start_cluster(9).await;
    (0..NODE_COUNT).for_each(|index| cluster.kill(index));
    for &index in &voters[..3] {
        cluster.restart(index).await;
    }
    let catalog = cluster.nodes[voters[0]].catalog.clone();
    cluster.nodes[voters[0]].environment.spawn(async move { catalog.override_quorum().await });
    let find_survivor = |cluster: &Cluster| {
        voters.into_iter().take(3).find(|index| cluster.nodes[*index].catalog.get_state().get_last_override().is_some())
    };
    let survivor = loop {
        match find_survivor(&cluster) {
            Some(index) => break index,
            None => sleep(Duration::from_micros(200)).await,
        }
    };
    cluster.isolate(survivor);
    let former_voters = Vec::from_iter(voters.into_iter().filter(|index| *index != survivor));
    for &index in &former_voters {
        cluster.restart(index).await;
    }
    sleep(from_seconds(60)).await;
    for index in former_voters {
        assert!(cluster.commit(index, "second").await.is_err(), "node {index} is in a second quorum");
    }
}
