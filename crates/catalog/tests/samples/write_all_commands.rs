//! Wrote `all-commands-0.4.0.zst`: a Raft log of random commands of every kind, and checkpoints of it.
//!
//! To run it, make it a test module of `raft/machine.rs` in release 0.4.0, with `serde_json` and `rand` as dependencies,
//! and set `LAYOUTS_PATH` to `src/state/migration/layouts.json`. Then compress `OUTPUT_PATH` with zstd.

use std::collections::BTreeMap;

use rand::prelude::*;
use serde_json::{Value, json};
use userseq_disk::MemoryDisk;

use super::*;
use crate::raft::log_file::{self, Operation};

const ENTRY_COUNT: u64 = 12_000;
const CHECKPOINT_INTERVAL: u64 = 200;
const FREQUENT_COMMANDS: &str = "CloseEpoch PublishSnapshot OpenLease AdmitMember BeginLoad ExtendLoad SealLoad CommitLoad \
    CommitWithSchema CommitWithSchema RecordSourceColumns RecordSourceColumns ExtendDataset FinishPart";

struct Generator {
    layouts: Value,
    random: StdRng,
    state: CatalogState,
}

impl Generator {
    fn choose_value<T: serde::Serialize>(&mut self, values: impl IntoIterator<Item = T>) -> Value {
        values.into_iter().choose(&mut self.random).map_or(json!(1), |value| json!(value))
    }

    /// Returns a value for the field `name` that the state is likely to accept.
    fn generate_field(&mut self, name: &str, layout: &Value) -> Value {
        let state = self.state.clone();
        if let Some(content) = layout.get("option") {
            let is_present =
                self.random.random_bool(if matches!(name, "known_names" | "event_order") { 0.1 } else { 0.6 });
            return if is_present { self.generate_field(name, content) } else { Value::Null };
        }
        match name {
            "dataset_id" => self.choose_value(state.datasets.values().map(|dataset| state.get_owner_id(dataset.id))),
            "storage_id" => self.choose_value(state.datasets.values().map(|dataset| dataset.id)),
            "load_id" | "base_load_id" => self.choose_value(state.loads.keys().rev().take(3)),
            "lease_id" => self.choose_value(state.leases.keys()),
            "placement_version" => json!(state.placement.version),
            "member_version" => json!(state.member_version),
            "sequence" | "source_sequence" => self.choose_value([state.published.sequence, state.last_sequence]),
            "number" | "watermark" | "wall_time" | "latest_timestamp" => json!(state.position.index),
            "holders" if layout["list"] == "u64" => json!([0, 1, 2]),
            "node_ids" => json!([]),
            "node_id" => json!(3),
            "peer" => self.choose_value((0..4).map(|id| json!({"id": id, "address": format!("node{id}:1")}))),
            "max_count" => self.choose_value([2, 100]),
            "secs" => self.choose_value([0, 1, 60, 100, 200, 4000]),
            "nanos" => json!(0),
            "range" if layout != "HashRange" => json!({"start": 0, "end": 9}),
            "partitions" if layout["list"] == "Partition" => {
                json!([{"range": {"first": 0, "last": u64::MAX}, "replicas": [0, 1], "incoming": [], "group_index": 0}])
            }
            "groups" => json!([[0, 1]]),
            "key" if layout == "string" => self.choose_value(["user_id", "a"]),
            "property_type" => self.choose_value(["integer", "integer", "integer", "decimal", "unknown", "string"]),
            "known_names" => {
                let schema = state.datasets.values().choose(&mut self.random).map(|dataset| &dataset.schema);
                schema.iter().flat_map(|schema| &schema.properties).map(|property| json!(property.name)).collect()
            }
            _ => self.generate_value(layout),
        }
    }

    fn generate_value(&mut self, layout: &Value) -> Value {
        match layout.as_str() {
            Some("bool") => return self.choose_value([false, true]),
            Some("u64" | "i64" | "u128") => return self.choose_value(0..3),
            Some("string") => return self.choose_value(["a", "a", "a", "b", "b", "b", "c", "c", "A", ""]),
            Some(name) => return self.generate_value(&self.layouts[name].clone()),
            None => {}
        }
        let (kind, content) = layout.as_object().unwrap().iter().next().unwrap();
        let length = *[0, 1, 1, 1, 2].choose(&mut self.random).unwrap();
        match kind.as_str() {
            "bytes" => json!(vec![self.random.random::<u8>(); content.as_u64().unwrap() as usize]),
            "option" => self.generate_field("", layout),
            "list" => (0..length).map(|_| self.generate_value(content)).collect(),
            "map" => json!({"1": self.generate_value(&content[1])}),
            "tuple" if content == &json!([]) => Value::Null,
            "tuple" => content.as_array().unwrap().iter().map(|element| self.generate_value(element)).collect(),
            "struct" => {
                content.as_object().unwrap().iter().map(|(name, it)| (name, self.generate_field(name, it))).collect()
            }
            _ => match content.as_object().unwrap().iter().choose(&mut self.random).unwrap() {
                (name, Value::Null) => json!(name),
                (name, content) => json!({name: self.generate_value(content)}),
            },
        }
    }

    fn generate_command(&mut self) -> Command {
        let variants = self.layouts["Command"]["enum"].clone();
        let name = match self.random.random_bool(0.5) {
            true => self.choose_value(FREQUENT_COMMANDS.split_whitespace()),
            false => self.choose_value(variants.as_object().unwrap().keys()),
        };
        let name = name.as_str().unwrap();
        serde_json::from_value(json!({name: self.generate_value(&variants[name])})).unwrap()
    }
}

#[tokio::test]
async fn write_sample() {
    let layouts = serde_json::from_slice(&std::fs::read(std::env::var("LAYOUTS_PATH").unwrap()).unwrap()).unwrap();
    let mut generator = Generator { layouts, random: StdRng::seed_from_u64(0), state: CatalogState::default() };
    let disk = MemoryDisk::new();
    disk.create_directory("catalog/raft").unwrap();
    let mut machine =
        StateMachine::open(Environment::from_system(), Arc::new(disk.clone()), Arc::default()).await.unwrap();
    let (mut entries, mut checkpoints, mut accepted_counts) = (Vec::new(), Vec::new(), BTreeMap::new());
    for index in 0..=ENTRY_COUNT {
        generator.state = machine.content.state.clone();
        let command = generator.generate_command();
        let create_node = |id| json!({"peer": {"id": id, "address": format!("node{id}:1")}, "first_boot_id": 0});
        let payload = match index {
            0 => json!({"Membership": {"configs": [[0, 1]], "nodes": {"0": create_node(0), "1": create_node(1)}}}),
            _ => json!({"Normal": command}),
        };
        let log_id = json!({"leader_id": {"term": 1, "node_id": 0}, "index": index});
        let entry: Entry = serde_json::from_value(json!({"log_id": log_id, "payload": payload})).unwrap();
        entries.push(entry.clone());
        match machine.apply_entry(entry).reply {
            Ok(_) => *accepted_counts.entry(command.to_string()).or_insert(0) += 1,
            Err(error) if error.to_string().contains("source column") => println!("{index}: {error}"),
            Err(_) => {}
        }
        if index % CHECKPOINT_INTERVAL == 0 {
            checkpoints.push(machine.content.encode());
        }
    }
    println!("{accepted_counts:?}");
    assert_eq!(accepted_counts.len(), 67);
    log_file::replace(&disk, &[Operation::Append(entries)]).unwrap();
    let sample = frame::encode(&(disk.read("catalog/raft/log").unwrap(), checkpoints));
    std::fs::write(std::env::var("OUTPUT_PATH").unwrap(), sample).unwrap();
}
