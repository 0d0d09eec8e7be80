//! Two clusters that have grown from copies of one sole voter's disk.

use tokio::time::sleep;
use userseq_catalog::{DrainMember, Lifecycle};

use crate::harness::{Cluster, from_seconds, get_address};

const COPY_ADDRESS_OFFSET: usize = 100;

/// Grows `cluster`, whose only running node is `sole_index`, and a copy of that node, and lets their nodes meet.
async fn check_clusters_stay_apart(mut cluster: Cluster, sole_index: usize) {
    let (old_disk, first_new_index) = (cluster.nodes[sole_index].disk.fork(), cluster.nodes.len());
    cluster.add_nodes(2).await;
    cluster.wait_until_settled().await;
    assert_eq!(cluster.commit(sole_index, "original").await, Ok(1));
    let indexes = [first_new_index, first_new_index + 1, sole_index];
    indexes.into_iter().for_each(|index| cluster.kill(index));

    let (network, config) = (cluster.network.clone(), cluster.config.clone());
    let mut copy = Cluster { network, nodes: Vec::new(), config, address_offset: COPY_ADDRESS_OFFSET };
    copy.config.join.clear();
    for disk in [old_disk, Default::default(), Default::default()] {
        copy.nodes.push(copy.try_boot(copy.nodes.len(), disk).await.unwrap());
        copy.config.join = vec![get_address(COPY_ADDRESS_OFFSET)];
        copy.wait_until_settled().await;
    }
    assert_eq!(copy.commit(0, "copy").await, Ok(1));

    cluster.config.join.extend((0..3).map(|index| get_address(COPY_ADDRESS_OFFSET + index)));
    for index in indexes {
        cluster.restart(index).await;
        sleep(from_seconds(20)).await;
    }
    cluster.wait_until_settled().await;
    for (cluster, index, key) in [(&cluster, first_new_index, "original"), (&copy, 1, "copy")] {
        assert_eq!((cluster.commit(index, "new").await, cluster.commit(index, key).await), (Ok(2), Ok(1)), "{key}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_grown_copy_of_the_founder_does_not_mix_with_the_original() {
    check_clusters_stay_apart(Cluster::start(1, 60).await, 0).await;
}

#[tokio::test(start_paused = true)]
async fn a_grown_copy_of_the_last_node_of_a_shrunk_cluster_does_not_mix_with_the_original() {
    let cluster = Cluster::start(2, 61).await;
    let node_id = cluster.get_id(1);
    cluster.nodes[0].catalog.propose(DrainMember { node_id }).await.unwrap();
    cluster.wait_until("the node is removed", |state| state.members[&node_id].lifecycle == Lifecycle::Removed).await;
    cluster.kill(1);
    check_clusters_stay_apart(cluster, 0).await;
}
