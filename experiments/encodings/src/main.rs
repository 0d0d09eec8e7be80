//! Prints the size, and the best of five encode and decode times, of three values in each encoding.

use std::hint::black_box;
use std::sync::Arc;
use std::time::Instant;

use prost::Message;
use rand::random;
use serde::Serialize;
use serde::de::DeserializeOwned;
use userseq_catalog::*;
use userseq_model::{HashRange, Property, PropertyType};
use userseq_runtime::{NodeId, Peer};

const TIMESTAMP: i64 = 1_800_000_000_000_000;

/// A segment of one batch as a protocol buffer, with its fields in one message.
#[derive(Message)]
struct ProstCommit {
    #[prost(uint64, tag = 1)]
    lease_id: u64,
    #[prost(uint64)]
    number: u64,
    #[prost(fixed64, repeated)]
    holders: Vec<u64>,
    #[prost(uint64)]
    byte_count: u64,
    #[prost(uint64)]
    dataset_id: u64,
    #[prost(uint64)]
    event_count: u64,
    #[prost(int64, optional)]
    latest_timestamp: Option<i64>,
}

fn measure_micros<T>(iteration_count: usize, run: impl Fn() -> T) -> f64 {
    let measure_round = |_| {
        let start = Instant::now();
        (0..iteration_count).for_each(|_| drop(black_box(run())));
        start.elapsed().as_secs_f64() * 1e6 / iteration_count as f64
    };
    (0..5).map(measure_round).fold(f64::MAX, f64::min)
}

fn print_row<T>(name: &str, encode: impl Fn() -> Vec<u8>, decode: impl Fn(&[u8]) -> T) {
    let bytes = encode();
    let iteration_count = 10_000_000 / bytes.len();
    let encode_micros = measure_micros(iteration_count, encode);
    let decode_micros = measure_micros(iteration_count, || decode(black_box(&bytes)));
    println!("| {name} | {} | {encode_micros:.2} | {decode_micros:.2} |", bytes.len());
}

fn compare_encodings<T: Serialize + DeserializeOwned>(title: &str, value: &T) {
    println!("| {title} | bytes | encode, µs | decode, µs |");
    print_row::<T>("postcard", || postcard::to_vec(value).unwrap(), |bytes| postcard::from_bytes(bytes).unwrap());
    print_row::<T>("rmp-serde", || rmp_serde::to_vec_named(value).unwrap(), |it| rmp_serde::from_slice(it).unwrap());
    let decode_minicbor = |bytes: &[u8]| minicbor_serde::from_slice::<T>(bytes).unwrap();
    print_row("minicbor-serde", || minicbor_serde::to_vec(value).unwrap(), decode_minicbor);
    let encode_ciborium = || {
        let mut bytes = Vec::new();
        ciborium::into_writer(value, &mut bytes).unwrap();
        bytes
    };
    print_row::<T>("ciborium", encode_ciborium, |bytes| ciborium::from_reader(bytes).unwrap());
}

/// Returns 300 members, 1,200 partitions, 20 datasets of 100 properties, and 9,000 segments.
fn create_state(node_ids: &[NodeId]) -> CatalogState {
    let mut state = CatalogState::default();
    let list_nodes = |index: usize| node_ids[index % 100 * 3..][..3].to_vec();
    for (index, &id) in node_ids.iter().enumerate() {
        let member = Member {
            peer: Peer { id, address: format!("node{index}.example.com:7400") },
            zone: format!("zone-{}", index % 3),
            machine: format!("node{index}"),
            boot_id: BootId(random()),
            join_order: index as u64,
            down_since: None,
            lifecycle: Lifecycle::Active,
        };
        state.members.insert(id, member);
    }
    let create_partition =
        |(index, range)| Partition { range, replicas: list_nodes(index), incoming: vec![], group_index: index % 100 };
    let partitions = HashRange::FULL.split(1200).enumerate().map(create_partition).collect();
    state.placement = Arc::new(Placement { version: 1, partitions, groups: (0..100).map(list_nodes).collect() });
    for index in 0..20 {
        let create_property =
            |index| Property { name: format!("property_{index}"), property_type: PropertyType::String };
        let properties = (0..100).map(create_property).collect();
        state.apply(&PutDataset { name: format!("dataset_{index}"), properties, event_order: None }).unwrap();
    }
    for number in 0..9_000 {
        let id = SegmentId { lease_id: LeaseId(number % 30), number };
        let sequence = Some(Sequence(100_000_000 + number));
        let batches = vec![BatchRecord { dataset_id: DatasetId(1), event_count: 1000, sequence }];
        let holders = list_nodes(number as usize);
        let segment = Segment { id, holders, byte_count: 40_000, batches, has_ordered_batches: true };
        state.segments.insert(id, Arc::new(segment));
    }
    state
}

fn main() {
    let node_ids = Vec::from_iter((0..300).map(|_| NodeId(random())));
    let batches = vec![NewBatch::new(DatasetId(1), 1000, None).with_latest_timestamp(Some(TIMESTAMP))];
    let segment =
        NewSegment { number: 100_000, holders: node_ids[..3].to_vec(), byte_count: 40_000, batches, rows: Vec::new() };
    compare_encodings("commit", &Command::from(CommitSegments { lease_id: LeaseId(9), segments: vec![segment] }));
    let commit = ProstCommit {
        lease_id: 9,
        number: 100_000,
        holders: node_ids[..3].iter().map(|id| id.0).collect(),
        byte_count: 40_000,
        dataset_id: 1,
        event_count: 1000,
        latest_timestamp: Some(TIMESTAMP),
    };
    print_row("prost", || commit.encode_to_vec(), |bytes| ProstCommit::decode(bytes).unwrap());

    let create_progress = |range| RangeProgress {
        range,
        applied_sequence: Sequence(100_000_000),
        durable_sequence: Sequence(99_000_000),
        event_count: 250_000_000,
        byte_count: 3_000_000_000,
        is_recovering: false,
    };
    let ranges = HashRange::FULL.split(12).map(create_progress).collect();
    compare_encodings("progress report", &Progress { ranges, ..Progress::default() });

    let mut state = create_state(&node_ids);
    let segments = std::mem::take(&mut state.segments);
    compare_encodings("idle state", &state);
    state.segments = segments;
    compare_encodings("state with 9,000 segments", &state);
}
