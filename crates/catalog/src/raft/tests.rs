use std::io::ErrorKind;
use std::sync::Arc;

use openraft::impls::leader_id_adv::LeaderId;
use openraft::testing::log::{StoreBuilder, Suite};
use openraft::{AsyncRuntime, EntryPayload, StorageError};
use userseq_disk::{Disk, MemoryDisk};
use userseq_runtime::Environment;

use super::log_file::{self, Operation};
use super::log_store::LogStore;
use super::machine::StateMachine;
use super::runtime::EnvironmentRuntime;
use super::{DIRECTORY, Entry, LogId, Types};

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
