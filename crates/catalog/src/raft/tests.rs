use std::io::ErrorKind;
use std::sync::Arc;
use std::time::Duration;

use openraft::impls::leader_id_adv::LeaderId;
use openraft::storage::RaftLogStorage;
use openraft::testing::log::{StoreBuilder, Suite};
use openraft::{AsyncRuntime, EntryPayload, StorageError};
use userseq_disk::{Disk, MemoryDisk};
use userseq_runtime::Environment;

use super::checkpoint_file::Content;
use super::lifecycle::is_log_outdated;
use super::log_file::{self, Operation};
use super::log_store::LogStore;
use super::machine::StateMachine;
use super::runtime::EnvironmentRuntime;
use super::{DIRECTORY, Entry, LogId, Types};
use crate::{CommitSegments, DatasetId, IdempotencyKey, LeaseId, NewBatch, NewSegment, Sequence};

const LOG_PATH: &str = "catalog/raft/log";

fn create_disk() -> MemoryDisk {
    let disk = MemoryDisk::new();
    disk.create_directory(DIRECTORY).unwrap();
    log_file::replace(&disk, &[]).unwrap();
    disk
}

fn create_log_id(index: u64) -> LogId {
    LogId { leader_id: LeaderId { term: 1, node_id: 1 }, index }
}

fn create_append(index: u64) -> Vec<Operation> {
    vec![Operation::Append(vec![Entry { log_id: create_log_id(index), payload: EntryPayload::Blank }])]
}

async fn open_log(disk: &MemoryDisk) -> LogStore {
    LogStore::open(&Environment::from_system(), Arc::new(disk.clone())).await.unwrap()
}

struct Builder;

impl StoreBuilder<Types, LogStore, StateMachine> for Builder {
    async fn build(&self) -> Result<((), LogStore, StateMachine), StorageError<Types>> {
        let disk = create_disk();
        let machine = StateMachine::open(Environment::from_system(), Arc::new(disk.clone()), Arc::default());
        Ok(((), open_log(&disk).await, machine.await.unwrap()))
    }
}

#[test]
fn storage_passes_the_openraft_suite() {
    EnvironmentRuntime::new(2).block_on(Suite::test_all(Builder)).unwrap();
}

#[tokio::test]
async fn confirmed_writes_survive_a_power_loss_at_every_step() {
    let writes = [create_append(0), create_append(1), vec![Operation::Purge(create_log_id(0))], create_append(2)];
    for (operation_count, is_torn) in (0..16).flat_map(|count| [(count, false), (count, true)]) {
        let disk = create_disk();
        let log = open_log(&disk).await;
        disk.fail_after(operation_count);
        let mut confirmed = None;
        for operations in writes.clone() {
            if log.write(operations).await.is_ok() {
                confirmed = log.get_last_log_id();
            }
        }
        let disk = disk.lose_power_partially(|count| if is_torn { count.div_ceil(2) } else { 0 });
        assert!(open_log(&disk).await.get_last_log_id() >= confirmed, "failure after {operation_count} operations");
    }
}

#[tokio::test]
async fn failed_write_is_not_retried() {
    let disk = create_disk();
    let log = open_log(&disk).await;
    disk.fail_after(0);
    assert!(log.write(create_append(0)).await.is_err());
    disk.fail_after(1000);
    assert!(log.write(create_append(1)).await.is_err());
}

#[tokio::test]
async fn corruption_before_the_last_record_is_an_error_and_a_purge_shrinks_the_file() {
    let disk = create_disk();
    let log = open_log(&disk).await;
    for index in 0..3 {
        log.write(create_append(index)).await.unwrap();
    }
    let size = disk.read(LOG_PATH).unwrap().len();
    for offset in 0..size / 2 {
        let copy = disk.fork();
        copy.corrupt_byte(LOG_PATH, offset).unwrap();
        assert_eq!(log_file::read(&copy).unwrap_err().kind(), ErrorKind::InvalidData, "offset {offset}");
    }
    log.write(vec![Operation::Purge(create_log_id(2))]).await.unwrap();
    assert!(disk.read(LOG_PATH).unwrap().len() < size / 2);
}

#[test]
fn damage_that_spans_the_last_two_records_is_not_a_torn_write() {
    let disk = create_disk();
    let mut file = log_file::replace(&disk, &create_append(0)).unwrap();
    log_file::append(&mut *file, &create_append(1)).unwrap();
    let damage_offset = disk.read(LOG_PATH).unwrap().len() - 4;
    log_file::append(&mut *file, &create_append(2)).unwrap();
    let mut bytes = disk.read(LOG_PATH).unwrap().to_vec();
    bytes[damage_offset..].fill(0);
    disk.write_atomic(LOG_PATH, &bytes).unwrap();
    assert_eq!(log_file::read(&disk).unwrap_err().kind(), ErrorKind::InvalidData);
}

/// Returns a command with one batch for each of the `numbers`, whose key is that number.
fn create_commit(numbers: std::ops::Range<u64>) -> CommitSegments {
    let create_batch =
        |number: u64| NewBatch::new(DatasetId(1), 1, Some(IdempotencyKey::new(DatasetId(1), &number.to_string())));
    let segment = NewSegment {
        number: 0,
        holders: Vec::new(),
        byte_count: 0,
        batches: numbers.map(create_batch).collect(),
        rows: Vec::new(),
    };
    CommitSegments { lease_id: LeaseId(1), segments: vec![segment] }
}

#[test]
fn a_checkpoint_writes_each_sealed_key_once_and_needs_all_of_them() {
    const KEYS_PER_ROUND: u64 = 1_000;
    const ROUND_DURATION: Duration = Duration::from_secs(600);
    let (disk, mut content) = (create_disk(), Content::default());
    for round in 0..10 {
        let numbers = round * KEYS_PER_ROUND..(round + 1) * KEYS_PER_ROUND;
        content.keys.record(&create_commit(numbers.clone()), &[numbers.map(Sequence).collect()]);
        content.keys.advance_clock(ROUND_DURATION * (round as u32 + 1));
        let earlier_count = disk.operation_count();
        content.clone().write(&disk).unwrap();
        // Two atomic writes of five operations each, and one removal.
        assert!(disk.operation_count() - earlier_count <= 11);
        assert!(disk.read("catalog/raft/checkpoint").unwrap().len() < Content::default().encode().len() + 500);
    }
    let key_names = Vec::from_iter(disk.list(DIRECTORY).unwrap().into_iter().filter(|name| name.starts_with("keys-")));
    assert_eq!(key_names.len(), 7);
    let disk = disk.lose_power();
    let stored_content = Content::read(&disk).unwrap().unwrap();
    for keys in [Content::decode(&stored_content.encode()).unwrap().keys, stored_content.keys] {
        let mut commit = create_commit(0..10 * KEYS_PER_ROUND);
        keys.resolve(&mut commit);
        let expected =
            (0..10 * KEYS_PER_ROUND).map(|number| (number >= 3 * KEYS_PER_ROUND).then_some(Sequence(number)));
        assert!(commit.segments[0].batches.iter().map(|batch| batch.first_sequence).eq(expected));
    }
    disk.remove_file(&format!("{DIRECTORY}/{}", key_names[0])).unwrap();
    assert_eq!(Content::read(&disk).err().map(|error| error.kind()), Some(ErrorKind::NotFound));
}

#[test]
fn a_checkpoint_replaces_a_shorter_log_of_any_term() {
    let applied = create_log_id(5);
    let create_later_term_id = |index| LogId { leader_id: LeaderId { term: 2, node_id: 1 }, index };
    for last_log_id in [None, Some(create_log_id(4)), Some(create_later_term_id(4))] {
        assert!(is_log_outdated(last_log_id, applied), "{last_log_id:?}");
    }
    for last_log_id in [applied, create_log_id(6), create_later_term_id(6)] {
        assert!(!is_log_outdated(Some(last_log_id), applied), "{last_log_id:?}");
    }
}

#[tokio::test]
async fn the_failure_of_a_write_that_nothing_awaits_is_reported() {
    let disk = create_disk();
    let mut log = open_log(&disk).await;
    log.write(create_append(1)).await.unwrap();
    disk.set_capacity(Some(disk.used_bytes()));
    log.purge(create_log_id(1)).await.unwrap();
    assert_eq!(log.wait_for_failure().await.kind(), ErrorKind::StorageFull);
}
