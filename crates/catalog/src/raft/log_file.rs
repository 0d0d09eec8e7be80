//! The file `catalog/raft/log`: a sequence of records, each written with one append and one fsync.
//!
//! ```text
//! | length: u32 LE | CRC-32C of length: u32 LE | tagged frame of Vec<Operation>: length bytes |
//! ```
//!
//! Invariants: a file starts with a complete record, because it is published by a rename. Only the last record can
//! be torn, so a bad record in any other position is corruption.
//!
//! Damage to the end of the file can look like a torn record. Other voters restore what it hides, but a sole voter has
//! none. So it also appends the id of its last entry to `catalog/raft/log-end` before it confirms a write. That file has
//! compact records of the same form, and is a lower bound: damage to it loses nothing.

use std::collections::BTreeMap;
use std::io;

use serde::{Deserialize, Serialize};
use userseq_disk::{Disk, DiskFile};
use userseq_runtime::frame::{self, Encoding, FrameError};

use super::restart_record::LogPosition;
use super::{DIRECTORY, Entry, LogId, Vote, read_file};
use crate::migration;

const PATH: &str = "catalog/raft/log";
const END_PATH: &str = "catalog/raft/log-end";
const VERSION: u8 = 2;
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
    let bytes = read_file(disk, PATH)?;
    let mut content = LogContent::default();
    let mut offset = 0;
    loop {
        match parse_record(&bytes[offset..], decode_operations) {
            Ok((operations, size)) => {
                operations.into_iter().for_each(|operation| content.apply(operation));
                offset += size;
            }
            Err(FrameError::Checksum) if offset > 0 && is_last_record(&bytes[offset..]) => return Ok(content),
            Err(error) => return Err(super::machine::to_io_error(&format!("{PATH} at offset {offset}"), error)),
        }
    }
}

/// Fails if `last_log_id` precedes an entry that was confirmed while the voter was the only one.
pub(super) fn check_end(disk: &dyn Disk, last_log_id: Option<LogId>) -> io::Result<()> {
    let bytes = match read_file(disk, END_PATH) {
        Err(error) if matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::InvalidData) => return Ok(()),
        bytes => bytes?,
    };
    let (mut offset, mut confirmed_log_id) = (0, None);
    while let Ok((log_id, size)) = parse_record::<Option<LogId>>(&bytes[offset..], frame::decode) {
        (offset, confirmed_log_id) = (offset + size, log_id);
    }
    let Some(confirmed_log_id) = confirmed_log_id.filter(|log_id| last_log_id < Some(*log_id)) else { return Ok(()) };
    let (index, entry_count) = (confirmed_log_id.index, last_log_id.map_or(0, |log_id| log_id.index + 1));
    let message =
        format!("{PATH} is damaged: it ends before entry {entry_count}, but {END_PATH} confirms entry {index}");
    Err(io::Error::new(io::ErrorKind::InvalidData, message))
}

/// Durably records `last_log_id` for [`check_end`], in `open_file` or else in a new file. Returns that file.
pub(super) fn write_end(
    disk: &dyn Disk,
    open_file: Option<Box<dyn DiskFile>>,
    last_log_id: Option<LogId>,
) -> io::Result<Box<dyn DiskFile>> {
    let frame = frame::encode(&last_log_id);
    match open_file {
        Some(mut file) => append_record(&mut *file, &frame).map(|()| file),
        None => replace_file(disk, END_PATH, &frame),
    }
}

/// Atomically replaces the file by one that holds `operations`, and returns it open for appending.
pub(super) fn replace(disk: &dyn Disk, operations: &[Operation]) -> io::Result<Box<dyn DiskFile>> {
    replace_file(disk, PATH, &Encoding::Tagged.encode(VERSION, operations))
}

fn replace_file(disk: &dyn Disk, path: &str, frame: &[u8]) -> io::Result<Box<dyn DiskFile>> {
    let temporary_path = format!("{path}.tmp");
    let mut file = disk.create_file(&temporary_path)?;
    append_record(&mut *file, frame)?;
    disk.rename(&temporary_path, path)?;
    disk.sync_directory(DIRECTORY)?;
    Ok(file)
}

/// Durably appends one record, and returns its size.
pub(super) fn append(file: &mut dyn DiskFile, operations: &[Operation]) -> io::Result<usize> {
    let frame = Encoding::Tagged.encode(VERSION, operations);
    append_record(file, &frame).map(|()| frame.len())
}

fn append_record(file: &mut dyn DiskFile, frame: &[u8]) -> io::Result<()> {
    let length = u32::try_from(frame.len()).map_err(io::Error::other)?.to_le_bytes();
    file.append(&[&length[..], &crc32c::crc32c(&length).to_le_bytes(), frame].concat())?;
    file.sync()
}

/// Returns the size of the record at the start of `bytes`, if its header is intact.
fn parse_record_size(bytes: &[u8]) -> Option<usize> {
    let (length, rest) = bytes.split_first_chunk::<4>()?;
    let is_intact = crc32c::crc32c(length).to_le_bytes() == *rest.first_chunk::<4>()?;
    is_intact.then(|| HEADER_SIZE + u32::from_le_bytes(*length) as usize)
}

/// Returns the content and the size of the record at the start of `bytes`.
fn parse_record<T>(bytes: &[u8], decode: fn(&[u8]) -> Result<T, FrameError>) -> Result<(T, usize), FrameError> {
    let frame = parse_record_size(bytes).and_then(|size| bytes.get(HEADER_SIZE..size)).ok_or(FrameError::Checksum)?;
    Ok((decode(frame)?, HEADER_SIZE + frame.len()))
}

fn decode_operations(frame: &[u8]) -> Result<Vec<Operation>, FrameError> {
    match frame.first() {
        Some(..VERSION) => migration::decode_log_record(frame),
        _ => Encoding::Tagged.decode(VERSION, frame),
    }
}

/// Returns whether the bad record at the start of `bytes` may be the last that was written.
fn is_last_record(bytes: &[u8]) -> bool {
    parse_record_size(bytes).is_none_or(|size| size >= bytes.len())
        && (0..bytes.len()).all(|offset| parse_record(&bytes[offset..], decode_operations).is_err())
}
