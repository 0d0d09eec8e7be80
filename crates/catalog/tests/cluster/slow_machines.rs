//! Slow disks and overloaded nodes cost time, but neither the leader nor a node's membership.

use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, sleep};
use userseq_catalog::Member;

use crate::harness::{Cluster, from_seconds, get_address};

fn set_sync_durations(cluster: &Cluster, duration: Duration) {
    cluster.nodes.iter().for_each(|node| node.host.set_log_job_delay(duration));
}

#[tokio::test(start_paused = true)]
async fn voters_with_slow_disks_elect_a_leader_and_keep_it() {
    for seed in 0..24 {
        let sync_duration = Duration::from_millis([400, 700, 1_500, 4_000][seed as usize % 4]);
        let cluster = Cluster::start(if seed % 3 == 0 { 15 } else { 3 }, seed).await;
        let (leader, old_term) = (cluster.find_leader(), cluster.get_state().position.term);
        let follower = cluster.list_voters().into_iter().find(|index| *index != leader).unwrap();
        match seed / 4 % 2 {
            0 => set_sync_durations(&cluster, sync_duration),
            _ => cluster.nodes[follower].host.set_log_job_delay(sync_duration),
        }
        let start = Instant::now();
        cluster.nodes[leader].host.pause();
        if seed < 12 {
            sleep(from_seconds(2)).await;
            cluster.nodes[leader].host.resume();
        }
        cluster.wait_until("a new leader has committed", |state| state.position.term > old_term).await;
        println!("seed {seed}: {sync_duration:?} per sync, {:?} until the first commit", start.elapsed());
        assert!(start.elapsed() < from_seconds(5) + 10 * sync_duration, "seed {seed}: {:?}", start.elapsed());
        // A rival that was already saving its own vote may still win once.
        sleep(from_seconds(3) + 4 * sync_duration).await;
        let term = cluster.get_state().position.term;
        // The voters write several checkpoints and purge their logs meanwhile.
        for index in 0..40 {
            cluster.commit(follower, &index.to_string()).await.unwrap();
        }
        assert_eq!(cluster.get_state().position.term, term, "seed {seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn commands_wait_for_a_stall_of_all_disks() {
    for node_count in [1, 3, 15] {
        let cluster = Cluster::start(node_count, 1).await;
        let term = cluster.get_state().position.term;
        set_sync_durations(&cluster, from_seconds(30));
        let end_stall = async {
            sleep(from_seconds(3)).await;
            set_sync_durations(&cluster, Duration::ZERO);
        };
        let (outcome, ()) = tokio::join!(cluster.commit(node_count - 1, "a"), end_stall);
        outcome.unwrap();
        assert_eq!(cluster.get_state().position.term, term);
    }
}

#[tokio::test(start_paused = true)]
async fn a_pause_of_the_leader_that_is_shorter_than_the_election_timeout_does_not_depose_it() {
    let cluster = Cluster::start(3, 2).await;
    let (leader, term) = (&cluster.nodes[cluster.find_leader()], cluster.get_state().position.term);
    for index in 0..10 {
        leader.host.pause();
        sleep(from_seconds(1)).await;
        leader.host.resume();
        cluster.commit(0, &index.to_string()).await.unwrap();
        sleep(from_seconds(4)).await;
    }
    assert_eq!(cluster.get_state().position.term, term);
}

#[tokio::test(start_paused = true)]
async fn waiting_commands_do_not_flood_voters_without_a_leader() {
    let (cluster, command_count) = (Cluster::start(4, 3).await, 100);
    let voters = cluster.list_voters();
    voters[..2].iter().for_each(|index| cluster.kill(*index));
    sleep(from_seconds(2)).await;
    let index = (0..4).find(|index| !voters.contains(index)).unwrap();
    cluster.network.take_received_counts();
    assert!(join_all((0..command_count).map(|_| cluster.commit(index, "a"))).await.iter().all(Result::is_err));
    let message_count = cluster.network.take_received_counts()[&get_address(voters[2])];
    assert!(message_count < 15 * command_count, "the voter received {message_count} messages");
}

#[tokio::test(start_paused = true)]
async fn a_change_of_leader_evicts_no_overloaded_node() {
    let cluster = Cluster::start(300, 4).await;
    let (leader, voters) = (cluster.find_leader(), cluster.list_voters());
    let old_state = cluster.get_state();
    cluster.kill(leader);
    // A fifth of the nodes, in all zones, need 2.4 s for a call.
    for index in (0..300).step_by(5).filter(|index| !voters.contains(index)) {
        cluster.network.set_delay(&get_address(index), Duration::from_millis(1_200));
    }
    for _ in 0..400 {
        sleep(Duration::from_millis(100)).await;
        let state = cluster.get_state();
        let is_evicted = |member: &&Member| !member.is_up() && Some(member.peer.id) != old_state.leader;
        assert_eq!(state.members.values().filter(is_evicted).count(), 0, "running nodes are declared down");
    }
    assert!(!cluster.get_state().is_up(cluster.get_id(leader)));
}

#[tokio::test(start_paused = true)]
async fn a_leader_with_a_slow_network_is_replaced() {
    for round_trip_millis in [700, 900, 1_100, 1_300] {
        let cluster = Cluster::start(3, round_trip_millis).await;
        let leader = cluster.find_leader();
        cluster.network.set_delay(&get_address(leader), Duration::from_millis(round_trip_millis / 2));
        sleep(from_seconds(5)).await;
        assert_ne!(cluster.find_leader(), leader, "round trip of {round_trip_millis} ms");
        cluster.commit((leader + 1) % 3, "a").await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_hung_disk_does_not_delay_the_election_of_the_other_voters() {
    for seed in 0..8 {
        let cluster = Cluster::start(3, seed).await;
        let leader = cluster.find_leader();
        let hung_index = (leader + 1 + seed as usize % 2) % 3;
        cluster.nodes[hung_index].host.set_log_job_delay(from_seconds(3_600));
        cluster.isolate(leader);
        sleep(from_seconds(5)).await;
        cluster.network.unblock_links();
        let start = Instant::now();
        cluster.commit(3 - leader - hung_index, "a").await.unwrap();
        assert!(start.elapsed() < from_seconds(6), "seed {seed}: {:?}", start.elapsed());
    }
}
