//! Counts the copies of each distinct row of an input, in bounded memory.
//!
//! The first rows are counted in a map, and all others in a hash table in an unnamed temporary file. No row is in both.

use std::collections::HashMap;
use std::fs::File;
use std::hash::{BuildHasher, RandomState};
use std::io;
use std::os::unix::fs::FileExt;

const BUCKET_BYTES: usize = 4096;
const FINGERPRINT_BYTES: usize = 16;
/// A fingerprint and its count. The used entries of a bucket precede the free ones, whose count is 0.
const ENTRY_BYTES: usize = FINGERPRINT_BYTES + 4;

type Fingerprint = [u8; FINGERPRINT_BYTES];

pub struct RowCounts {
    max_memory_row_count: usize,
    map: HashMap<Fingerprint, u32>,
    /// Without a writable temporary directory, `map` takes all rows.
    file_table: Option<io::Result<FileTable>>,
}

impl RowCounts {
    pub fn new(max_memory_row_count: usize) -> Self {
        Self { max_memory_row_count, map: HashMap::new(), file_table: None }
    }

    /// Counts a row, and returns the number of earlier ones with its `fingerprint`.
    pub fn add_row(&mut self, fingerprint: u128) -> io::Result<u32> {
        let fingerprint = fingerprint.to_le_bytes();
        if self.map.len() >= self.max_memory_row_count
            && !self.map.contains_key(&fingerprint)
            && let Ok(table) = self.file_table.get_or_insert_with(FileTable::create)
        {
            return table.add_row(&fingerprint);
        }
        let count = self.map.entry(fingerprint).or_default();
        Ok(std::mem::replace(count, *count + 1))
    }
}

struct FileTable {
    file: File,
    /// A power of two.
    bucket_count: u64,
    /// Seeded, so that no input can fill one bucket.
    hasher: RandomState,
}

impl FileTable {
    fn create() -> io::Result<Self> {
        let file = tempfile::tempfile()?;
        file.set_len(BUCKET_BYTES as u64)?;
        Ok(Self { file, bucket_count: 1, hasher: RandomState::new() })
    }

    fn add_row(&mut self, fingerprint: &[u8]) -> io::Result<u32> {
        loop {
            let bucket_index = self.hasher.hash_one(fingerprint) % self.bucket_count;
            let bucket = self.read_bucket(bucket_index)?;
            let entries = bucket.as_chunks().0;
            let is_usable = |entry| get_count(entry) == 0 || entry[..FINGERPRINT_BYTES] == *fingerprint;
            if let Some(index) = entries.iter().position(is_usable) {
                let count = get_count(&entries[index]);
                let offset = bucket_index * BUCKET_BYTES as u64 + (index * ENTRY_BYTES) as u64;
                self.file.write_all_at(&[fingerprint, &(count + 1).to_le_bytes()].concat(), offset)?;
                return Ok(count);
            }
            self.split_buckets()?;
        }
    }

    /// Doubles `bucket_count`, and divides the entries of each bucket by the next bit of their hash.
    fn split_buckets(&mut self) -> io::Result<()> {
        for bucket_index in 0..self.bucket_count {
            let mut halves = [Vec::new(), Vec::new()];
            for entry in self.read_bucket(bucket_index)?.as_chunks().0.iter().filter(|entry| get_count(entry) > 0) {
                let is_moved = self.hasher.hash_one(&entry[..FINGERPRINT_BYTES]) & self.bucket_count != 0;
                halves[usize::from(is_moved)].extend_from_slice(entry);
            }
            for (mut half, index) in halves.into_iter().zip([bucket_index, bucket_index + self.bucket_count]) {
                half.resize(BUCKET_BYTES, 0);
                self.file.write_all_at(&half, index * BUCKET_BYTES as u64)?;
            }
        }
        self.bucket_count *= 2;
        Ok(())
    }

    fn read_bucket(&self, bucket_index: u64) -> io::Result<[u8; BUCKET_BYTES]> {
        let mut bucket = [0; BUCKET_BYTES];
        self.file.read_exact_at(&mut bucket, bucket_index * BUCKET_BYTES as u64)?;
        Ok(bucket)
    }
}

fn get_count(entry: &[u8; ENTRY_BYTES]) -> u32 {
    u32::from_le_bytes(*entry.last_chunk().expect("an entry ends with its count"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn counts_continue_in_the_file_once_the_map_is_full() {
        let mut counts = RowCounts::new(100);
        for expected_count in 0..3 {
            assert!((0..20_000).all(|fingerprint| counts.add_row(fingerprint).unwrap() == expected_count));
        }
        assert_eq!(counts.map.len(), 100);
    }
}
