//! The files in `tests/samples/format1` were written by [`write_sample`] and must stay readable.

use std::path::PathBuf;

use userseq_catalog::*;
use userseq_disk::{Disk, MemoryDisk};
use userseq_model::{Property, PropertyType};

use crate::harness::Cluster;

const FILES: [&str; 3] = ["identity", "raft/log", "raft/checkpoint"];

fn get_sample_path(name: &str) -> PathBuf {
    PathBuf::from(env!("CARGO_MANIFEST_DIR")).join("tests/samples/format1").join(name)
}

/// Exercises the commands of a client, in a dataset and with keys named after `round`.
async fn run_commands(cluster: &Cluster, round: &str) {
    let catalog = &cluster.nodes[0].catalog;
    let properties = vec![Property { name: "revenue".into(), property_type: PropertyType::Decimal }];
    let dataset_id =
        catalog.propose(PutDataset { name: round.into(), properties, event_order: None }).await.unwrap().id;
    let load_id =
        catalog.propose(BeginLoad { dataset_id, key: IdempotencyKey::new(dataset_id, round) }).await.unwrap().id;
    let part = LoadPart { attempt: 1, slice_count: 2, event_count: 3 };
    catalog.propose(FinishPart { load_id, part_number: 0, part }).await.unwrap();
    catalog.propose(SealLoad { load_id }).await.unwrap();
    catalog.propose(CommitLoad::new(load_id, catalog.get_state().placement.version)).await.unwrap();
    cluster.commit(0, round).await.unwrap();
}

#[tokio::test(start_paused = true)]
#[ignore = "overwrites the sample; run it only for a new format, with a new directory"]
async fn write_sample() {
    let cluster = Cluster::start(1, 0).await;
    run_commands(&cluster, "in_checkpoint").await;
    while cluster.nodes[0].disk.read("catalog/raft/checkpoint").is_err() {
        run_commands(&cluster, "in_checkpoint").await;
    }
    run_commands(&cluster, "in_log").await;
    cluster.wait_until("the log is released", |state| state.log_floor == Sequence(4)).await;
    std::fs::create_dir_all(get_sample_path("raft")).unwrap();
    for name in FILES {
        std::fs::write(get_sample_path(name), cluster.nodes[0].disk.read(&format!("catalog/{name}")).unwrap()).unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn sample_of_format_1_opens() {
    let disk = MemoryDisk::new();
    disk.create_directory("catalog/raft").unwrap();
    for name in FILES {
        disk.write_atomic(&format!("catalog/{name}"), &std::fs::read(get_sample_path(name)).unwrap()).unwrap();
    }
    let mut cluster = Cluster::start(1, 1).await;
    cluster.restart_with_disk(0, disk).await;
    cluster.wait_until_settled().await;
    let state = cluster.get_state();
    assert_eq!(state.datasets["in_log"].schema.find_property("revenue"), Some((0, PropertyType::Decimal)));
    let loads: Vec<_> = state.loads.values().map(|load| (load.status, load.count_events())).collect();
    assert_eq!(loads, [(LoadStatus::Committed(Sequence(1)), 3), (LoadStatus::Committed(Sequence(3)), 3)]);
    for (key, sequence) in [("in_checkpoint", 2), ("in_log", 4), ("new", 5)] {
        assert_eq!(cluster.commit(0, key).await, Ok(sequence));
    }
}
