//! An empty node whose join list reaches another cluster.

use std::sync::Arc;

use tokio::time::sleep;
use userseq_catalog::*;
use userseq_disk::MemoryDisk;
use userseq_runtime::ClusterId;

use crate::harness::{Cluster, from_seconds, get_address};

const FOREIGN_ADDRESS: &str = "foreign:1";

async fn start_node(cluster: &Cluster, address: &str, join: Vec<String>, cluster_id: Option<ClusterId>) -> Catalog {
    let config = CatalogConfig { join, cluster_id, ..CatalogConfig::default() };
    Catalog::start(cluster.network.add_node(address).0, Arc::new(MemoryDisk::new()), config).await.unwrap()
}

async fn start_beside_foreign_cluster() -> Cluster {
    let cluster = Cluster::start(3, 30).await;
    assert_eq!(start_node(&cluster, FOREIGN_ADDRESS, Vec::new(), None).await.init(1).await, Ok(true));
    cluster
}

#[tokio::test(start_paused = true)]
async fn node_joins_and_founds_nothing_while_its_seeds_are_in_two_clusters() {
    let cluster = start_beside_foreign_cluster().await;
    let node = start_node(&cluster, "new:1", vec![FOREIGN_ADDRESS.to_owned(), get_address(0)], None).await;
    sleep(from_seconds(10)).await;
    for error in [node.check_ready().unwrap_err(), node.init(1).await.unwrap_err()] {
        assert!(error.to_string().contains("two clusters"), "{error}");
    }
    assert_eq!(node.cluster_id(), None);
}

#[tokio::test(start_paused = true)]
async fn node_with_a_cluster_id_belongs_to_that_cluster_only() {
    let cluster = start_beside_foreign_cluster().await;
    let cluster_id = cluster.nodes[0].catalog.cluster_id();
    cluster.network.block_link("new:1", &get_address(0));
    let node = start_node(&cluster, "new:1", vec![FOREIGN_ADDRESS.to_owned(), get_address(0)], cluster_id).await;
    sleep(from_seconds(10)).await;
    assert!(node.check_ready().unwrap_err().to_string().contains("foreign:1 is in another cluster"));
    assert!(node.init(1).await.unwrap_err().to_string().contains("--cluster-id"));
    cluster.network.unblock_links();
    node.wait_until_ready().await;
    assert_eq!(node.cluster_id(), cluster_id);

    let config = CatalogConfig { cluster_id: Some(ClusterId(1)), ..CatalogConfig::default() };
    let start = Catalog::start(cluster.network.add_node("copy:1").0, Arc::new(cluster.nodes[0].disk.fork()), config);
    assert!(start.await.is_err_and(|error| error.to_string().contains("--cluster-id differs")));
}
