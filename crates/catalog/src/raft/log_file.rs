//! The file `catalog/raft/log`: a sequence of records, each written with one append and one fsync.
//!
//! ```text
//! | length: u32 LE | CRC-32C of length: u32 LE | frame of Vec<Operation> (versioned, checksummed): length bytes |
//! ```
//!
//! Invariants: a file starts with a complete record, because it is published by a rename. Only the last record can
//! be torn, so a bad record in any other position is corruption.

use std::collections::BTreeMap;
use std::io;

use serde::{Deserialize, Serialize};
use userseq_disk::{Disk, DiskFile};
use userseq_runtime::frame::{self, FrameError};

use super::restart_record::LogPosition;
use super::{DIRECTORY, Entry, LogId, Vote};

const PATH: &str = "catalog/raft/log";
const TEMPORARY_PATH: &str = "catalog/raft/log.tmp";
const HEADER_SIZE: usize = 8;

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) enum Operation {
    SaveVote(Vote),
    Append(Vec<Entry>),
    /// Removes the entries from this index on.
    Truncate(u64),
    /// Removes the entries up to and including this one.
    Purge(LogId),
}

/// The result of all operations.
#[derive(Debug, Default)]
pub(super) struct LogContent {
    pub vote: Option<Vote>,
    pub last_purged: Option<LogId>,
    pub entries: BTreeMap<u64, Entry>,
}

impl LogContent {
    pub fn apply(&mut self, operation: Operation) {
        match operation {
            Operation::SaveVote(vote) => self.vote = Some(vote),
            Operation::Append(entries) => {
                self.entries.extend(entries.into_iter().map(|entry| (entry.log_id.index, entry)))
            }
            Operation::Truncate(index) => drop(self.entries.split_off(&index)),
            Operation::Purge(log_id) => {
                self.entries = self.entries.split_off(&(log_id.index + 1));
                self.last_purged = self.last_purged.max(Some(log_id));
            }
        }
    }

    /// Returns the fewest operations that rebuild this content.
    pub fn to_operations(&self) -> Vec<Operation> {
        let append = Operation::Append(self.entries.values().cloned().collect());
        self.vote
            .map(Operation::SaveVote)
            .into_iter()
            .chain(self.last_purged.map(Operation::Purge))
            .chain([append])
            .collect()
    }

    pub fn get_position(&self) -> LogPosition {
        LogPosition { vote: self.vote, last_log_id: self.get_last_log_id() }
    }

    pub fn get_last_log_id(&self) -> Option<LogId> {
        self.entries.values().next_back().map(|entry| entry.log_id).or(self.last_purged)
    }
}

/// Reads the file, ignoring a torn last record.
pub(super) fn read(disk: &dyn Disk) -> io::Result<LogContent> {
    let bytes = disk.read(PATH)?;
    let mut content = LogContent::default();
    let mut offset = 0;
    loop {
        match parse_record(&bytes[offset..]) {
            Ok((operations, size)) => {
                operations.into_iter().for_each(|operation| content.apply(operation));
                offset += size;
            }
            Err(FrameError::Checksum) if offset > 0 && !contains_record(&bytes[offset..]) => return Ok(content),
            Err(error) => return Err(super::machine::to_io_error(&format!("{PATH} at offset {offset}"), error)),
        }
    }
}

/// Atomically replaces the file by one that holds `operations`, and returns it open for appending.
pub(super) fn replace(disk: &dyn Disk, operations: &[Operation]) -> io::Result<Box<dyn DiskFile>> {
    let mut file = disk.create_file(TEMPORARY_PATH)?;
    append(&mut *file, operations)?;
    disk.rename(TEMPORARY_PATH, PATH)?;
    disk.sync_directory(DIRECTORY)?;
    Ok(file)
}

/// Durably appends one record.
pub(super) fn append(file: &mut dyn DiskFile, operations: &[Operation]) -> io::Result<()> {
    let frame = frame::encode(operations);
    let length = u32::try_from(frame.len()).map_err(io::Error::other)?.to_le_bytes();
    file.append(&[&length[..], &crc32c::crc32c(&length).to_le_bytes(), &frame].concat())?;
    file.sync()
}

/// Returns the operations and the size of the record at the start of `bytes`.
fn parse_record(bytes: &[u8]) -> Result<(Vec<Operation>, usize), FrameError> {
    let find_frame = || {
        let (length, rest) = bytes.split_first_chunk::<4>()?;
        let (checksum, rest) = rest.split_first_chunk::<4>()?;
        rest.get(..u32::from_le_bytes(*length) as usize).filter(|_| crc32c::crc32c(length).to_le_bytes() == *checksum)
    };
    let frame = find_frame().ok_or(FrameError::Checksum)?;
    Ok((frame::decode(frame)?, HEADER_SIZE + frame.len()))
}

fn contains_record(bytes: &[u8]) -> bool {
    (0..bytes.len()).any(|offset| parse_record(&bytes[offset..]).is_ok())
}
