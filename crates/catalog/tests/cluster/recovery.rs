//! Voters whose address, disk or files say nothing reliable about their history.

use std::sync::Arc;

use tokio::time::sleep;
use userseq_catalog::*;
use userseq_disk::{Disk, MemoryDisk};
use userseq_runtime::{ClusterId, NodeId, frame};

use crate::harness::{Cluster, from_seconds, get_address};

const LOG_PATH: &str = "catalog/raft/log";

fn get_unready_reason(cluster: &Cluster, index: usize) -> String {
    cluster.nodes[index].catalog.check_ready().unwrap_err().to_string()
}

/// Returns a cluster that has grown from one node to three and then committed sequence 1, and the first node's earlier disk.
async fn start_grown_cluster() -> (Cluster, MemoryDisk) {
    let mut cluster = Cluster::start(1, 40).await;
    let old_disk = cluster.nodes[0].disk.fork();
    cluster.add_nodes(2).await;
    cluster.wait_until_settled().await;
    assert_eq!(cluster.commit(0, "a").await, Ok(1));
    (cluster, old_disk)
}

#[tokio::test(start_paused = true)]
async fn another_member_at_the_address_of_a_voter_does_not_answer_for_it() {
    for is_impostor_a_voter in [true, false] {
        let mut cluster = Cluster::start(4, 41).await;
        let [reverted, current, lagging] = cluster.list_voters()[..] else { panic!("expected three voters") };
        let non_voter = 6 - reverted - current - lagging;
        let old_disk = cluster.nodes[reverted].disk.fork();
        [lagging, non_voter].into_iter().for_each(|index| cluster.kill(index));
        assert_eq!(cluster.commit(current, "a").await, Ok(1));
        [reverted, current].into_iter().for_each(|index| cluster.kill(index));

        let (impostor, other) = if is_impostor_a_voter { (lagging, non_voter) } else { (non_voter, lagging) };
        let current_disk = cluster.nodes[current].disk.fork();
        cluster.restart_with_disk(current, cluster.nodes[impostor].disk.fork()).await;
        cluster.restart_with_disk(reverted, old_disk).await;
        cluster.restart(other).await;
        sleep(from_seconds(20)).await;
        let reason = get_unready_reason(&cluster, reverted);
        assert!(reason.contains(&format!("waits for {}", get_address(current))), "{reason}");

        cluster.restart_with_disk(impostor, current_disk).await;
        cluster.wait_until_settled().await;
        assert_eq!(cluster.commit(reverted, "b").await, Ok(2));
    }
}

#[tokio::test(start_paused = true)]
async fn successor_of_an_emptied_voter_answers_for_it_in_a_joint_membership() {
    let mut cluster = Cluster::start(3, 48).await;
    let [emptied, restarted] = [1, 2].map(|offset| (cluster.find_leader() + offset) % 3);
    cluster.restart_with_disk(emptied, MemoryDisk::new()).await;
    cluster.nodes[restarted].catalog.wait_until(|state| state.voters.nodes.len() == 4).await;
    cluster.kill(restarted);
    sleep(from_seconds(5)).await;
    cluster.restart(restarted).await;
    cluster.wait_until_settled().await;
    assert_eq!((cluster.commit(restarted, "a").await, cluster.list_voters().len()), (Ok(1), 3));
}

#[tokio::test(start_paused = true)]
async fn restored_voter_answers_for_its_successor_in_a_joint_membership() {
    // With some delay, the joint membership is appended and cannot commit.
    for delay in (0..10).map(|step| from_seconds(step) / 25) {
        let mut cluster = Cluster::start(3, 48).await;
        let [leader, emptied, stopped] = [0, 1, 2].map(|offset| (cluster.find_leader() + offset) % 3);
        let old_disk = cluster.nodes[emptied].disk.fork();
        assert_eq!(cluster.commit(leader, "a").await, Ok(1));
        cluster.restart_with_disk(emptied, MemoryDisk::new()).await;
        cluster.nodes[stopped].catalog.wait_until(|state| state.voters.nodes.len() == 4).await;
        sleep(delay).await;
        cluster.kill(stopped);
        sleep(from_seconds(5)).await;
        cluster.restart_with_disk(emptied, old_disk).await;
        for index in [leader, stopped] {
            cluster.restart(index).await;
        }
        cluster.wait_until_settled().await;
        assert_eq!((cluster.commit(emptied, "b").await, cluster.list_voters().len()), (Ok(2), 3));
    }
}

#[tokio::test(start_paused = true)]
async fn copy_of_a_sole_voter_without_a_join_list_rejoins_a_running_cluster() {
    let (mut cluster, old_disk) = start_grown_cluster().await;
    cluster.config.join.clear();
    cluster.restart_with_disk(0, old_disk).await;
    cluster.wait_until_settled().await;
    assert_eq!((cluster.commit(0, "b").await, cluster.list_voters().len()), (Ok(2), 3));
}

#[tokio::test(start_paused = true)]
async fn copy_of_a_sole_voter_that_ran_alone_stops_at_its_first_contact_with_the_cluster() {
    let (mut cluster, old_disk) = start_grown_cluster().await;
    (0..3).for_each(|index| cluster.kill(index));
    let join = std::mem::take(&mut cluster.config.join);
    cluster.restart_with_disk(0, old_disk).await;
    cluster.nodes[0].catalog.wait_until_ready().await;
    assert_eq!(cluster.commit(0, "diverged").await, Ok(1));

    cluster.config.join = join;
    for index in [1, 2] {
        cluster.restart(index).await;
    }
    sleep(from_seconds(10)).await;
    assert!(cluster.nodes[0].environment.is_shut_down());
    let error = cluster.try_boot(0, cluster.nodes[0].disk.fork()).await.err().unwrap();
    assert!(error.to_string().contains("is an old copy"), "{error}");

    cluster.restart_with_disk(0, MemoryDisk::new()).await;
    cluster.wait_until_settled().await;
    assert_eq!((cluster.commit(0, "b").await, cluster.commit(0, "a").await), (Ok(2), Ok(1)));
}

/// Moves a sole voter to another machine, grows the cluster to `node_count` nodes, commits sequence 1 and stops all nodes.
/// Returns the disk and the volatile disk that remain on the first machine.
async fn create_moved_cluster(node_count: usize) -> (Cluster, MemoryDisk, Arc<dyn Disk>) {
    let volatile_disk: Arc<dyn Disk> = Arc::new(MemoryDisk::new());
    let config = CatalogConfig { volatile_disk: Some(volatile_disk.clone()), ..CatalogConfig::default() };
    let mut cluster = Cluster::start_with(1, 50, config).await;
    cluster.kill(0);
    let old_disk = cluster.nodes[0].disk.fork();
    cluster.config.volatile_disk = None;
    cluster.restart_with_disk(0, old_disk.fork()).await;
    cluster.add_nodes(node_count - 1).await;
    cluster.wait_until_settled().await;
    assert_eq!(cluster.commit(0, "a").await, Ok(1));
    (0..node_count).for_each(|index| cluster.kill(index));
    (cluster, old_disk, volatile_disk)
}

#[tokio::test(start_paused = true)]
async fn former_directory_of_a_moved_sole_voter_waits_for_its_join_list() {
    let (mut cluster, old_disk, volatile_disk) = create_moved_cluster(3).await;
    cluster.config.volatile_disk = Some(volatile_disk);
    cluster.restart_with_disk(0, old_disk).await;
    sleep(from_seconds(20)).await;
    assert!(get_unready_reason(&cluster, 0).contains("remove them from --join"));

    for index in [1, 2] {
        cluster.restart(index).await;
    }
    cluster.wait_until_settled().await;
    assert_eq!((cluster.commit(0, "b").await, cluster.commit(0, "a").await), (Ok(2), Ok(1)));
}

#[tokio::test(start_paused = true)]
async fn former_directory_of_a_moved_sole_voter_stops_at_its_first_contact_with_any_member() {
    for (is_contact_a_voter, has_own_membership) in [(true, false), (false, false), (true, true), (false, true)] {
        let (mut cluster, old_disk, volatile_disk) = create_moved_cluster(4).await;
        let voters = cluster.nodes[0].catalog.get_state().voters.clone();
        let contact = (1..4).find(|index| voters.contains(cluster.get_id(*index)) == is_contact_a_voter).unwrap();
        let join = std::mem::take(&mut cluster.config.join);
        cluster.config.volatile_disk = Some(volatile_disk);
        cluster.restart_with_disk(0, old_disk).await;
        cluster.wait_until_settled().await;
        assert_eq!(cluster.commit(0, "diverged").await, Ok(1));
        if has_own_membership {
            // Each change of address appends a membership in a higher term.
            for address_offset in [100, 0] {
                cluster.address_offset = address_offset;
                cluster.restart(0).await;
                cluster.wait_until_settled().await;
            }
            assert!(cluster.get_state().voters.position > voters.position);
        }

        cluster.config.join = join;
        cluster.restart(contact).await;
        sleep(from_seconds(10)).await;
        assert!(cluster.nodes[0].environment.is_shut_down(), "{is_contact_a_voter}, {has_own_membership}");
        let error = cluster.try_boot(0, cluster.nodes[0].disk.fork()).await.err().unwrap();
        assert!(error.to_string().contains("is an old copy"), "{error}");

        for index in (1..4).filter(|index| *index != contact) {
            cluster.restart(index).await;
        }
        cluster.restart_with_disk(0, MemoryDisk::new()).await;
        cluster.wait_until_settled().await;
        assert_eq!((cluster.commit(0, "b").await, cluster.commit(0, "a").await), (Ok(2), Ok(1)));
    }
}

#[tokio::test(start_paused = true)]
async fn sole_voter_with_a_silent_join_list_needs_an_override() {
    let config = CatalogConfig { volatile_disk: Some(Arc::new(MemoryDisk::new())), ..CatalogConfig::default() };
    let mut cluster = Cluster::start_with(1, 42, config).await;
    cluster.restart(0).await;
    cluster.wait_until_settled().await;

    cluster.config.join = vec![get_address(1)];
    cluster.restart(0).await;
    sleep(from_seconds(20)).await;
    assert!(get_unready_reason(&cluster, 0).contains("remove them from --join"));

    cluster.config.volatile_disk = None;
    cluster.restart(0).await;
    sleep(from_seconds(20)).await;
    assert!(get_unready_reason(&cluster, 0).contains("remove them from --join"));
    cluster.nodes[0].catalog.override_quorum().await.unwrap();
    cluster.wait_until_settled().await;
    // The override takes sequence 1.
    assert_eq!(cluster.commit(0, "a").await, Ok(2));
}

#[tokio::test(start_paused = true)]
async fn sole_voter_does_not_start_with_a_log_whose_end_is_damaged() {
    let cluster = Cluster::start_with(1, 43, CatalogConfig::default()).await;
    assert_eq!(cluster.commit(0, "a").await, Ok(1));
    cluster.kill(0);
    let bytes = cluster.nodes[0].disk.read(LOG_PATH).unwrap();
    let boot_with_log = async |content: &[u8]| {
        let disk = cluster.nodes[0].disk.fork();
        disk.write_atomic(LOG_PATH, content).unwrap();
        let outcome = cluster.try_boot(0, disk.clone()).await.map(|node| node.environment.shut_down());
        assert!(outcome.is_ok() || disk.read(LOG_PATH).unwrap() == content, "the damaged log was rewritten");
        outcome
    };
    for byte_count in 1..200 {
        let intact_bytes = &bytes[..bytes.len() - byte_count];
        for content in [intact_bytes.to_vec(), [intact_bytes, &vec![0; byte_count]].concat()] {
            assert!(content == bytes || boot_with_log(&content).await.is_err(), "{byte_count} damaged bytes");
        }
    }
    assert_eq!(boot_with_log(&[&bytes[..], &[0; 512]].concat()).await, Ok(()));
}

#[tokio::test(start_paused = true)]
async fn log_of_a_former_voter_is_removed_at_boot() {
    let mut cluster = Cluster::start(4, 47).await;
    let index = (0..4).find(|index| !cluster.list_voters().contains(index)).unwrap();
    cluster.kill(index);
    let disk = cluster.nodes[index].disk.fork();
    disk.create_directory("catalog/raft").unwrap();
    disk.write_atomic(LOG_PATH, b"erased user").unwrap();
    cluster.restart_with_disk(index, disk).await;
    assert!(cluster.nodes[index].disk.read(LOG_PATH).is_err());
}

#[tokio::test(start_paused = true)]
async fn missing_checkpoint_is_replaced() {
    let mut cluster = Cluster::start(3, 44).await;
    assert_eq!(cluster.commit(0, "a").await, Ok(1));
    sleep(from_seconds(100)).await;
    cluster.kill(0);
    let disk = cluster.nodes[0].disk.fork();
    disk.remove_file("catalog/raft/checkpoint").unwrap();
    cluster.restart_with_disk(0, disk).await;
    cluster.wait_until_settled().await;
    assert_eq!((cluster.commit(0, "b").await, cluster.list_voters().len()), (Ok(2), 3));
}

#[tokio::test(start_paused = true)]
async fn unreadable_raft_files_are_replaced() {
    let mut cluster = Cluster::start(3, 46).await;
    for (sequence, path) in [(1, LOG_PATH), (2, "catalog/raft/checkpoint")] {
        assert_eq!(cluster.commit(0, path).await, Ok(sequence));
        sleep(from_seconds(100)).await;
        cluster.kill(0);
        cluster.nodes[0].disk.make_unreadable(path).unwrap();
        cluster.restart(0).await;
        cluster.wait_until_settled().await;
        assert_eq!(cluster.list_voters().len(), 3);
    }
}

#[tokio::test(start_paused = true)]
async fn node_reaches_a_leader_that_has_moved_since_it_last_called() {
    let mut cluster = Cluster::start(4, 45).await;
    let voters = cluster.list_voters();
    let non_voter = 6 - voters.iter().sum::<usize>();
    // Each voter asks its seeds while another is silent, and so leaves its address with the fourth node.
    cluster.config.join = (0..4).map(get_address).collect();
    voters.iter().for_each(|index| cluster.kill(*index));
    for &index in &voters {
        cluster.restart(index).await;
        sleep(from_seconds(1)).await;
    }
    cluster.wait_until_settled().await;
    cluster.address_offset = 100;
    for &index in &voters {
        cluster.restart(index).await;
        sleep(from_seconds(20)).await;
    }
    assert_eq!(cluster.list_voters(), voters);
    assert_eq!(cluster.commit(non_voter, "a").await, Ok(1));
}

#[tokio::test(start_paused = true)]
async fn removed_directory_stays_out_after_its_address_was_reused() {
    let mut cluster = Cluster::start(4, 49).await;
    let node_id = cluster.get_id(3);
    cluster.nodes[0].catalog.propose(DrainMember { node_id }).await.unwrap();
    cluster.wait_until("the node is removed", |state| state.members[&node_id].lifecycle == Lifecycle::Removed).await;
    let removed_disk = cluster.nodes[3].disk.fork();
    cluster.restart_with_disk(3, MemoryDisk::new()).await;
    cluster.wait_until_settled().await;
    let successor_id = cluster.get_id(3);

    cluster.restart_with_disk(3, removed_disk).await;
    sleep(from_seconds(20)).await;
    let state = cluster.get_state();
    assert_eq!([node_id, successor_id].map(|id| state.members[&id].lifecycle), [Lifecycle::Removed, Lifecycle::Active]);
    assert!(get_unready_reason(&cluster, 3).contains("was removed"));
}

/// Returns a copy of `disk` whose identity has no address, like that of release 0.3.0.
fn remove_saved_address(disk: &MemoryDisk) -> MemoryDisk {
    #[derive(serde::Serialize, serde::Deserialize)]
    struct VoterRole {
        id: VoterId,
        since: Position,
    }
    #[derive(serde::Serialize, serde::Deserialize)]
    struct Fields {
        node_id: NodeId,
        cluster_id: Option<ClusterId>,
        initial_node_count: Option<usize>,
        voters: Voters,
        voter: Option<VoterRole>,
    }
    let disk = disk.fork();
    let bytes = disk.read("catalog/identity").unwrap();
    let fields: Fields = frame::Encoding::Tagged.decode(bytes[0], &bytes).unwrap();
    disk.write_atomic("catalog/identity", &frame::encode(&fields)).unwrap();
    disk
}

fn add_data_file(disk: &MemoryDisk) {
    disk.create_directory("slices").unwrap();
    disk.write_atomic("slices/1", b"events").unwrap();
}

#[tokio::test(start_paused = true)]
async fn replacement_disk_of_an_earlier_release_answers_for_its_voter() {
    for is_registered in [false, true] {
        let mut cluster = Cluster::start(3, 48).await;
        assert_eq!(cluster.commit(0, "a").await, Ok(1));
        let [emptied, stopped] = [1, 2].map(|offset| (cluster.find_leader() + offset) % 3);
        if !is_registered {
            cluster.kill(stopped);
        }
        cluster.restart_with_disk(emptied, MemoryDisk::new()).await;
        if is_registered {
            cluster.nodes[stopped].catalog.wait_until(|state| state.members.len() == 4).await;
            add_data_file(&cluster.nodes[emptied].disk);
        } else {
            sleep(from_seconds(5)).await;
        }
        (0..3).for_each(|index| cluster.kill(index));
        for index in 0..3 {
            cluster.restart_with_disk(index, remove_saved_address(&cluster.nodes[index].disk)).await;
        }
        cluster.wait_until_settled().await;
        assert_eq!(cluster.commit(stopped, "b").await, Ok(2));
    }
}

#[tokio::test(start_paused = true)]
async fn moved_member_of_an_earlier_release_does_not_answer_for_a_voter() {
    for is_in_old_logs in [true, false] {
        let mut cluster = Cluster::start(3, 41).await;
        let [reverted, current, lagging] = [0, 1, 2];
        if is_in_old_logs {
            cluster.add_nodes(1).await;
            cluster.wait_until_settled().await;
        }
        let old_disk = remove_saved_address(&cluster.nodes[reverted].disk);
        cluster.kill(lagging);
        if !is_in_old_logs {
            cluster.add_nodes(1).await;
            cluster.nodes[3].catalog.wait_until(|state| state.members.len() == 4).await;
            add_data_file(&cluster.nodes[3].disk);
        }
        cluster.kill(3);
        assert_eq!(cluster.commit(current, "a").await, Ok(1));
        [reverted, current].into_iter().for_each(|index| cluster.kill(index));

        cluster.restart_with_disk(current, remove_saved_address(&cluster.nodes[3].disk)).await;
        cluster.restart_with_disk(reverted, old_disk).await;
        cluster.restart_with_disk(lagging, remove_saved_address(&cluster.nodes[lagging].disk)).await;
        sleep(from_seconds(20)).await;
        let reason = get_unready_reason(&cluster, reverted);
        assert!(reason.contains(&format!("waits for {}", get_address(current))), "{reason}");
    }
}

#[tokio::test(start_paused = true)]
async fn empty_directory_of_an_earlier_release_leaves_its_predecessor_unpurged() {
    let mut cluster = Cluster::start(4, 51).await;
    let index = (0..4).find(|index| !cluster.list_voters().contains(index)).unwrap();
    let old_disk = remove_saved_address(&cluster.nodes[index].disk);
    cluster.restart_with_disk(index, MemoryDisk::new()).await;
    cluster.wait_until_settled().await;
    let node_id = cluster.get_id(index);
    cluster.restart_with_disk(index, old_disk).await;
    cluster.wait_until_settled().await;
    let list_unpurged_ids = || Vec::from_iter(cluster.get_state().iter_unpurged_peers().map(|peer| peer.id));
    assert_eq!(list_unpurged_ids(), [node_id]);
    assert!(!cluster.get_state().refers_to(node_id));

    let node_id = cluster.get_state().resolve_node_name(&node_id.to_string()).unwrap();
    cluster.nodes[index].catalog.propose(DrainMember { node_id }).await.unwrap();
    assert_eq!(list_unpurged_ids(), []);
}
