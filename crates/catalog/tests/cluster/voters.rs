//! Failover, restarts, old and empty disks, and the replacement of voters.

use tokio::time::{Instant, sleep};
use userseq_catalog::*;
use userseq_disk::{Disk, MemoryDisk};
use userseq_model::DeletionFilter;

use crate::harness::{Cluster, from_seconds, get_address};

#[tokio::test(start_paused = true)]
async fn commits_resume_soon_after_the_leader_is_killed_paused_or_cut_off() {
    for seed in 0..24 {
        let cluster = Cluster::start(4, seed).await;
        let leader = cluster.find_leader();
        match seed % 4 {
            0 => cluster.kill(leader),
            1 => cluster.nodes[leader].host.pause(),
            2 => cluster.isolate(leader),
            _ => (0..4).for_each(|other| cluster.network.block_link(&get_address(other), &get_address(leader))),
        }
        let start = Instant::now();
        cluster.commit((leader + 1 + seed as usize % 3) % 4, "a").await.unwrap();
        println!("seed {seed}: {:?}", start.elapsed());
        assert!(start.elapsed() < from_seconds(5), "seed {seed}: simulated failover took {:?}", start.elapsed());
    }
}

#[tokio::test(start_paused = true)]
async fn new_voters_receive_the_sealed_idempotency_keys() {
    let mut cluster = Cluster::start(3, 5).await;
    let mut sequences = Vec::new();
    for key in ["a", "b", "c"] {
        sequences.push(cluster.commit(0, key).await.unwrap());
        sleep(from_seconds(300)).await;
    }
    for index in 0..3 {
        cluster.restart_with_disk(index, MemoryDisk::new()).await;
        cluster.wait_until_settled().await;
    }
    for (key, sequence) in ["a", "b", "c"].into_iter().zip(sequences) {
        assert_eq!(cluster.commit(0, key).await, Ok(sequence));
    }
}

#[tokio::test(start_paused = true)]
async fn a_log_is_truncated_by_its_bytes_before_it_has_enough_entries() {
    let config = CatalogConfig { checkpoint_log_bytes: 20_000, ..CatalogConfig::default() };
    let cluster = Cluster::start_with(3, 6, config).await;
    for index in 0..300 {
        cluster.commit(0, &index.to_string()).await.unwrap();
        sleep(from_seconds(1)).await;
        for node in &cluster.nodes {
            let byte_count = node.disk.read("catalog/raft/log").unwrap().len();
            assert!(byte_count < 60_000, "the log has {byte_count} bytes after {index} commits");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn whole_cluster_recovers_from_power_loss() {
    for (seed, node_count) in [(0, 2), (1, 3), (2, 3), (3, 18)] {
        let mut cluster = Cluster::start(node_count, seed).await;
        for round in 1..=3 {
            assert_eq!(cluster.commit(1, &format!("key{round}")).await, Ok(round));
            (0..node_count).for_each(|index| cluster.kill(index));
            for index in 0..node_count {
                cluster.restart(index).await;
            }
            cluster.wait_until_settled().await;
            assert_eq!(cluster.get_state().published.sequence, Sequence(round));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn any_node_rejoins_with_an_empty_or_old_disk() {
    let mut cluster = Cluster::start(3, 10).await;
    for (sequence, index) in (1..).zip([0, 1, 2, 0, 1, 2]) {
        let disk = if sequence <= 3 { cluster.nodes[index].disk.fork() } else { MemoryDisk::new() };
        assert_eq!(cluster.commit(index, &format!("key{sequence}")).await, Ok(sequence));
        sleep(from_seconds(sequence % 2 * 100)).await;
        cluster.restart_with_disk(index, disk).await;
        cluster.nodes[index].catalog.wait_until_ready().await;
        assert_eq!(cluster.nodes[index].catalog.get_state().last_sequence, Sequence(sequence));
        cluster.wait_until_settled().await;
        assert_eq!((cluster.list_voters().len(), cluster.get_state().members.len()), (3, 3));
    }
}

#[tokio::test(start_paused = true)]
async fn disk_from_before_a_wipe_rejoins() {
    let mut cluster = Cluster::start(3, 11).await;
    let old_disk = cluster.nodes[0].disk.fork();
    for disk in [MemoryDisk::new(), old_disk] {
        cluster.restart_with_disk(0, disk).await;
        cluster.wait_until_settled().await;
        assert_eq!((cluster.list_voters().len(), cluster.get_state().members.len()), (3, 3));
    }
}

#[tokio::test(start_paused = true)]
async fn power_loss_that_empties_or_reverts_one_disk_recovers_unaided() {
    for seed in 0..6 {
        let mut cluster = Cluster::start(3, seed).await;
        let fault_target = seed as usize % 3;
        let disk = if seed < 3 { MemoryDisk::new() } else { cluster.nodes[fault_target].disk.fork() };
        assert_eq!(cluster.commit(0, "a").await, Ok(1));
        (0..3).for_each(|index| cluster.kill(index));
        cluster.nodes[fault_target].disk = disk;
        for index in 0..3 {
            cluster.restart(index).await;
        }
        cluster.wait_until_settled().await;
        assert_eq!((cluster.commit(fault_target, "b").await, cluster.list_voters().len()), (Ok(2), 3));
    }
}

/// Only the leader and one follower have a commit. That follower's disk goes back, and the leader becomes unreachable.
#[tokio::test(start_paused = true)]
async fn old_disk_cannot_elect_a_voter_that_lacks_a_commit() {
    for is_leader_heard_first in [false, true] {
        let mut cluster = Cluster::start(3, 12).await;
        let leader = cluster.find_leader();
        let (reverted, lagging) = ((leader + 1) % 3, (leader + 2) % 3);
        let old_disk = cluster.nodes[reverted].disk.fork();
        cluster.network.block_link(&get_address(leader), &get_address(lagging));
        assert_eq!(cluster.commit(leader, "a").await, Ok(1));
        if is_leader_heard_first {
            cluster.kill(leader);
            cluster.nodes[lagging].host.pause();
            cluster.restart_with_disk(reverted, old_disk).await;
            cluster.restart(leader).await;
            sleep(from_seconds(1)).await;
            cluster.nodes[lagging].host.resume();
            sleep(from_seconds(1) / 10).await;
            cluster.isolate(leader);
        } else {
            cluster.isolate(leader);
            cluster.restart_with_disk(reverted, old_disk).await;
        }
        assert!(matches!(cluster.commit(lagging, "b").await, Err(CatalogError::NoQuorum(_))));
        cluster.network.unblock_links();
        cluster.wait_until_settled().await;
        assert_eq!(cluster.commit(lagging, "b").await, Ok(2));
    }
}

#[tokio::test(start_paused = true)]
async fn founder_with_a_disk_from_when_it_was_alone_does_not_lead() {
    let mut cluster = Cluster::start(1, 13).await;
    let old_disk = cluster.nodes[0].disk.fork();
    cluster.add_nodes(2).await;
    cluster.wait_until_settled().await;
    assert_eq!(cluster.commit(0, "a").await, Ok(1));
    cluster.restart_with_disk(0, old_disk).await;
    cluster.nodes[0].catalog.wait_until_ready().await;
    assert_eq!(cluster.commit(0, "b").await, Ok(2));
}

#[tokio::test(start_paused = true)]
async fn restart_beside_a_dead_voter_names_it_and_waits_for_the_override() {
    let mut cluster = Cluster::start(3, 14).await;
    cluster.kill(0);
    assert_eq!(cluster.commit(1, "a").await, Ok(1));
    cluster.restart(1).await;
    let error = cluster.commit(2, "b").await.unwrap_err().to_string();
    assert!(error.contains("waits for node0:1"), "{error}");
    assert!(cluster.nodes[1].catalog.check_ready().unwrap_err().to_string().contains("waits for node0:1"));
    cluster.nodes[1].catalog.override_quorum().await.unwrap();
    cluster.wait_until_settled().await;
    assert_eq!((cluster.commit(1, "a").await, cluster.commit(2, "b").await), (Ok(1), Ok(3)));
    cluster.restart(0).await;
    cluster.wait_until_settled().await;
    assert_eq!((cluster.commit(0, "c").await, cluster.list_voters().len()), (Ok(4), 3));
}

#[tokio::test(start_paused = true)]
async fn dead_voters_are_replaced_within_seconds() {
    for (node_count, voter_count) in [(6, 3), (18, 5)] {
        let cluster = Cluster::start(node_count, 15).await;
        assert_eq!(cluster.list_voters().len(), voter_count);
        for round in 1..=3 {
            let fault_target = cluster.find_leader();
            cluster.kill(fault_target);
            sleep(from_seconds(6)).await;
            let voters = cluster.list_voters();
            assert!(
                voters.len() == voter_count && !voters.contains(&fault_target),
                "voters {voters:?}, fault_target {fault_target}"
            );
            assert_eq!(cluster.commit(voters[0], &format!("key{round}")).await, Ok(round));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn voters_survive_the_loss_of_any_one_replica_of_every_group() {
    for node_count in [9, 30] {
        let state = Cluster::start(node_count, 16).await.get_state();
        let voter_ids = Vec::from_iter(state.voters.list_node_ids());
        for mask in (0..1_u32 << voter_ids.len()).filter(|mask| 2 * mask.count_ones() as usize > voter_ids.len()) {
            let is_lost = |node_id: &&_| voter_ids.binary_search(*node_id).is_ok_and(|index| mask >> index & 1 == 1);
            assert!(state.placement.partitions.iter().any(|it| it.replicas.iter().filter(is_lost).count() > 1));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn corrupt_raft_files_are_replaced() {
    let mut cluster = Cluster::start(3, 17).await;
    for (sequence, path) in [(1, "catalog/raft/log"), (2, "catalog/raft/checkpoint")] {
        assert_eq!(cluster.commit(0, path).await, Ok(sequence));
        sleep(from_seconds(60)).await;
        cluster.kill(0);
        cluster.nodes[0].disk.corrupt_byte(path, 12).unwrap();
        cluster.restart(0).await;
        cluster.wait_until_settled().await;
        assert_eq!(cluster.list_voters().len(), 3);
        assert!(cluster.nodes[0].disk.read("catalog/raft/log").is_ok());
    }
}

#[tokio::test(start_paused = true)]
async fn failed_fsync_takes_the_leader_out_of_service() {
    let cluster = Cluster::start(3, 18).await;
    let leader = cluster.find_leader();
    cluster.nodes[leader].disk.fail_after(0);
    cluster.wait_until("the leader is down", |state| !state.is_up(cluster.get_id(leader))).await;
    assert!(cluster.nodes[leader].catalog.get_out_of_service_reason().is_some());
    assert_eq!(cluster.commit((leader + 1) % 3, "a").await, Ok(1));
}

#[tokio::test(start_paused = true)]
async fn cluster_reopens_at_other_addresses() {
    for (node_count, address_offset) in [(1, 100), (3, 100), (6, 100), (3, 1)] {
        let mut cluster = Cluster::start(node_count, 19).await;
        assert_eq!(cluster.commit(0, "a").await, Ok(1));
        (0..node_count).for_each(|index| cluster.kill(index));
        cluster.address_offset = address_offset;
        cluster.config.join = (0..node_count).map(|index| get_address(address_offset + index)).collect();
        for index in 0..node_count {
            cluster.restart(index).await;
        }
        cluster.wait_until_settled().await;
        assert_eq!(cluster.commit(node_count - 1, "b").await, Ok(2));
        assert!(cluster.get_state().voters.iter_peers().all(|peer| cluster.config.join.contains(&peer.address)));
    }
}

#[tokio::test(start_paused = true)]
async fn override_repeats_an_erasure_that_only_a_node_without_a_vote_has_seen() {
    let mut cluster = Cluster::start(4, 26).await;
    let (leader, voters) = (cluster.find_leader(), cluster.list_voters());
    let survivor = voters.iter().copied().find(|index| *index != leader).unwrap();
    let non_voter = (0..4).find(|index| !voters.contains(index)).unwrap();
    assert_eq!(cluster.commit(leader, "kept").await, Ok(1));
    let dataset_id = cluster.get_state().get_dataset("events").unwrap().id;
    let create_erasure = |user_id: &str| {
        let filter = DeletionFilter::Users([user_id.to_owned()].into_iter().collect()).into();
        DeleteEvents { dataset_id, filter, key: IdempotencyKey::hash_legacy(dataset_id, user_id) }
    };
    cluster.nodes[survivor].catalog.propose(create_erasure("ana")).await.unwrap();
    sleep(from_seconds(1) / 10).await;
    cluster.kill(survivor);
    cluster.nodes[non_voter].catalog.propose(create_erasure("ben")).await.unwrap();
    voters.into_iter().for_each(|index| cluster.kill(index));
    cluster.config.join.clear();
    cluster.restart(survivor).await;
    cluster.nodes[survivor].catalog.override_quorum().await.unwrap();
    let deletions = cluster.nodes[survivor].catalog.get_state().deletions.clone();
    let count_commits = |user_id| deletions.values().filter(|it| it.has_key(create_erasure(user_id).key)).count();
    assert_eq!(["ana", "ben"].map(count_commits), [1, 1]);
}

#[tokio::test(start_paused = true)]
async fn override_after_the_loss_of_a_majority_reuses_no_id() {
    let cluster = Cluster::start(3, 25).await;
    let survivor = (cluster.find_leader() + 1) % 3;
    let others = [(survivor + 1) % 3, (survivor + 2) % 3];
    assert_eq!(cluster.commit(survivor, "kept").await, Ok(1));
    sleep(from_seconds(2)).await;
    cluster.isolate(survivor);
    assert_eq!(cluster.commit(others[0], "lost").await, Ok(2));
    let lost_id = cluster.get_state().last_id;
    others.into_iter().for_each(|index| cluster.kill(index));
    let catalog = &cluster.nodes[survivor].catalog;
    catalog.override_quorum().await.unwrap();
    for index in others {
        catalog.propose(DrainMember { node_id: cluster.get_id(index) }).await.unwrap();
    }
    cluster.wait_until_settled().await;
    assert_eq!((cluster.commit(survivor, "kept").await, cluster.commit(survivor, "new").await), (Ok(1), Ok(3)));
    assert!(cluster.get_state().leases.keys().all(|lease_id| lease_id.0 > lost_id));
    cluster.wait_until("the commit is published", |state| state.published.sequence == Sequence(3)).await;
}
