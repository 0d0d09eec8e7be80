//! What a dataset remembers of its writes, so that it can refuse one that may count events twice.
//!
//! Its size is bounded, and that of a dataset holds no user id, name or value.

mod coverage;
mod id_checksum;
mod intervals;
mod split;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

pub use self::coverage::{AmbiguousRows, Coverage, IdKind, hash_event_type};
use self::id_checksum::IdChecksum;
pub(crate) use self::intervals::TimeIntervals;
use crate::{DeclaredKey, EventBatch, IdScheme, MICROS_PER_DAY, SourceId, Timestamp};

/// A feed's events may be this late, so a file within this distance of its times may have the same events.
pub const MAX_LATENESS: i64 = 2 * MICROS_PER_DAY;
/// Beyond this number, the files with the oldest events are forgotten.
const MAX_FILE_COUNT: usize = 10_000;
/// The same for the files of live batches, which are counted apart so that a feed of them displaces no file of a load.
const MAX_BATCHED_FILE_COUNT: usize = 1_000;

/// What each of some files was read as.
pub type FileDigests = BTreeMap<SourceId, FileDigest>;

/// The writes of a dataset, of a load or of a part.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriteHistory {
    /// The rows of bulk loads, and of the files that `userseq ingest` has sent as a live batch.
    pub loaded: Coverage,
    /// The rows of the other live batches.
    pub live: Coverage,
    /// What each file was read as.
    pub files: FileDigests,
    /// Before this time, a release up to 0.3.0 may have stored an id such as `101.0` in another spelling.
    #[serde(default)]
    pub respelled_until: Option<Timestamp>,
    /// The earliest time in the loaded batches that have [such ids](EventBatch::has_float_ids).
    #[serde(default)]
    pub first_float_id_time: Option<Timestamp>,
    /// Only in a reply, a backup, its restore and the load of an export: that of the dataset. Releases up to 0.5.0 saved none.
    #[serde(default)]
    pub id_scheme: Option<Box<IdScheme>>,
    /// Only in an uncommitted load: each name that has a directory `name=NULL` or Hive's marker, and whether `NULL` is text.
    #[serde(default)]
    pub null_directories: BTreeSet<(String, bool)>,
    /// Only in an uncommitted load: whether some of `loaded` was computed while the dataset had no key.
    #[serde(default)]
    pub precedes_key: bool,
    /// Only in an uncommitted load: whether a file has the generated ids of an export, and [`FileDigest::lacks_key`].
    #[serde(default)]
    pub omits_key: bool,
    /// Only in a backup and its restore: see [`IdentityRules::loaded_until`](crate::IdentityRules::loaded_until).
    #[serde(default)]
    pub loaded_until: Option<Timestamp>,
    /// Only in a backup and its restore: whether a feed is running. Without it, one is if `live` has a row.
    #[serde(default)]
    pub has_running_feed: Option<bool>,
    /// Only in an uncommitted load: the data frame of each of `files` that is a slice of one. See [`Self::join_frame_slices`].
    #[serde(default)]
    pub frames_by_slice: BTreeMap<SourceId, SourceId>,
}

/// Summarises the rows that were read from a file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileDigest {
    /// The sum of a hash of each row's user, timestamp and type.
    checksum: u64,
    /// See [`EventBatch::row_number_checksum`]. A rejected row shifts the generated ids of its later ties.
    #[serde(default)]
    row_number_checksum: Option<u64>,
    /// The times of the rows.
    pub range: Range<Timestamp>,
    /// Whether only live batches have committed the file.
    #[serde(default)]
    is_batched: bool,
    /// Whether the file lacks a column of the key, or was read before the dataset had one.
    #[serde(default)]
    pub lacks_key: bool,
    /// Release 0.5.0 recorded none.
    #[serde(default)]
    id_checksum: Option<IdChecksum>,
}

impl FileDigest {
    fn from_batch(batch: &EventBatch, key: &DeclaredKey) -> Option<Self> {
        let type_hashes = Vec::from_iter(batch.event_types.dictionary.iter().map(hash_event_type));
        let hash_row = |row: usize| {
            let words = [batch.user_ids.get(row).hash_user(), batch.timestamps[row] as u64].map(u64::to_le_bytes);
            xxh3_64_with_seed(words.as_flattened(), type_hashes[batch.event_types.codes[row] as usize - 1])
        };
        let range = *batch.timestamps.iter().min()?..batch.timestamps.iter().max()? + 1;
        let row_hashes = Vec::from_iter((0..batch.len()).map(hash_row));
        Some(Self {
            checksum: row_hashes.iter().copied().fold(0, u64::wrapping_add),
            row_number_checksum: batch.row_number_checksum,
            range,
            is_batched: false,
            lacks_key: may_lack_key_column(batch, key),
            id_checksum: Some(IdChecksum::from_batch(batch, key, &row_hashes)),
        })
    }

    fn add(&mut self, Self { checksum, row_number_checksum, range, lacks_key, id_checksum, .. }: &Self) {
        self.id_checksum = self.id_checksum.zip(*id_checksum).and_then(|(left, right)| left.combine(right));
        self.lacks_key &= lacks_key;
        self.row_number_checksum =
            self.row_number_checksum.into_iter().chain(*row_number_checksum).reduce(u64::wrapping_add);
        self.checksum = self.checksum.wrapping_add(*checksum);
        self.range = self.range.start.min(range.start)..self.range.end.max(range.end);
    }

    /// Returns whether the two are of other rows, or of other users, times or types.
    fn differs_from(&self, other: &Self) -> bool {
        (self.checksum, &self.range) != (other.checksum, &other.range)
            || self.row_number_checksum.zip(other.row_number_checksum).is_some_and(|(left, right)| left != right)
    }

    /// Returns whether the two are known to be of other event ids, or of other values of the key.
    fn has_other_ids(&self, other: &Self) -> bool {
        let both_lack_key = self.lacks_key && other.lacks_key;
        self.id_checksum.zip(other.id_checksum).is_some_and(|(left, right)| left.differs_from(right, both_lack_key))
    }
}

impl WriteHistory {
    /// Adds the later writes `other`.
    pub fn merge(&mut self, other: &Self) {
        self.loaded.merge(&other.loaded);
        self.live.merge(&other.live);
        other.id_scheme.iter().for_each(|scheme| self.id_scheme.get_or_insert_default().merge(scheme));
        self.files.extend(other.files.clone());
        self.frames_by_slice.extend(&other.frames_by_slice);
        self.null_directories.extend(other.null_directories.clone());
        self.respelled_until = self.respelled_until.max(other.respelled_until);
        self.loaded_until = self.loaded_until.max(other.loaded_until);
        self.precedes_key |= other.precedes_key;
        self.omits_key |= other.omits_key;
        self.has_running_feed = self.has_running_feed.max(other.has_running_feed);
        self.first_float_id_time = self.first_float_id_time.into_iter().chain(other.first_float_id_time).min();
        if !other.files.is_empty() {
            self.evict_files(false, MAX_FILE_COUNT);
            self.evict_files(true, MAX_BATCHED_FILE_COUNT);
        }
    }

    /// Replaces the digests of the slices of each data frame by their sum, which does not depend on where the slices end.
    /// The history must have each row of a frame once.
    pub fn join_frame_slices(&mut self) {
        for (slice, frame) in std::mem::take(&mut self.frames_by_slice) {
            if let Some(digest) = self.files.remove(&slice) {
                self.files.entry(frame).and_modify(|total| total.add(&digest)).or_insert(digest);
            }
        }
    }

    /// Forgets those with the oldest events, if more than `max_count` files have `is_batched`.
    fn evict_files(&mut self, is_batched: bool, max_count: usize) {
        let files = self.files.iter().filter(|(_, digest)| digest.is_batched == is_batched);
        if self.files.len() > max_count && files.clone().count() > max_count {
            let mut files = Vec::from_iter(files.map(|(source, digest)| (Reverse(digest.range.end), *source)));
            files.sort_unstable();
            // Removing a tenth at once makes the sorts of a sequence of merges rare.
            files[max_count - max_count / 10..].iter().for_each(|(_, source)| _ = self.files.remove(source));
        }
    }

    /// Returns what a live batch adds to this history, if it has all rows of `files` and those have `coverage`.
    pub fn describe_batch_of_files(&self, coverage: &Coverage, files: &FileDigests) -> Self {
        let new_files = files.iter().filter(|(source, _)| !self.files.contains_key(source));
        let files = new_files.map(|(source, digest)| (*source, FileDigest { is_batched: true, ..digest.clone() }));
        Self { loaded: coverage.clone(), files: files.collect(), ..Self::default() }
    }

    /// Forgets the rows in `range` that have one of `type_names`, or else any type.
    pub fn remove_range(&mut self, range: &Range<Timestamp>, type_names: Option<&[String]>) {
        self.loaded.remove_range(range, type_names);
        self.live.remove_range(range, type_names);
        if type_names.is_none() {
            self.files.retain(|_, digest| digest.range.start < range.start || range.end < digest.range.end);
        }
    }

    /// Returns the scheme of the dataset that has `append` and this history in its backup.
    pub fn infer_id_scheme(&self, append: bool) -> Box<IdScheme> {
        self.id_scheme.clone().unwrap_or_else(|| Box::new(IdScheme::from_legacy_writes([self], append)))
    }

    /// Returns the digest of one of `files` that was read as other rows, users, times or types before.
    pub fn find_changed_file(&self, files: &FileDigests) -> Option<&FileDigest> {
        files.iter().find_map(|(source, digest)| self.files.get(source).filter(|known| known.differs_from(digest)))
    }

    /// Returns the digest of one of `files` that was read with other event ids, or other values of the key, before.
    pub fn find_file_with_other_ids(&self, files: &FileDigests) -> Option<&FileDigest> {
        files.iter().find_map(|(source, digest)| self.files.get(source).filter(|known| known.has_other_ids(digest)))
    }

    /// Returns the `loaded_until` for a restored part that has the rows `restored`, if this is the history in its backup. The rows
    /// that it lacks are from before an upgrade, or were deleted after the backup's snapshot, and may have come from a file.
    pub fn infer_loaded_until(&self, restored: &Coverage) -> Option<Timestamp> {
        let mut known_rows = self.loaded.clone();
        known_rows.merge(&self.live);
        self.loaded_until.max(known_rows.find_uncovered_end(restored))
    }

    /// Reclassifies the rows that were written before a key was declared. `keyless_rows` has those whose key is null.
    pub fn apply_key(&mut self, keyless_rows: &Coverage) {
        self.loaded.apply_key(keyless_rows);
        self.live.apply_key(keyless_rows);
    }

    /// Counts every row as one with an id, as release 0.5.0 did when a key was declared.
    pub fn assume_ids(&mut self) {
        self.loaded.assume_ids();
        self.live.assume_ids();
    }
}

/// Returns whether the file of `batch` lacks a column of `key`, or may lack one of a key that is declared later.
fn may_lack_key_column(batch: &EventBatch, key: &DeclaredKey) -> bool {
    key.is_empty() || key.get_names().iter().any(|name| !batch.list_file_columns().contains(name.as_str()))
}

/// Builds the history of a part of a load from its slices, in any order.
#[derive(Debug, Default)]
pub struct PartHistory {
    loaded: Coverage,
    precedes_key: bool,
    omits_key: bool,
    first_float_id_time: Option<Timestamp>,
    /// By [`EventBatch::source_position`], so that a second copy of a file changes nothing.
    digests: BTreeMap<(SourceId, u64), FileDigest>,
}

impl PartHistory {
    /// Summarises one slice of a dataset that has `key`.
    pub fn from_batches(batches: &[EventBatch], key: &DeclaredKey) -> Self {
        let digests =
            batches.iter().filter_map(|batch| Some((batch.source_position?, FileDigest::from_batch(batch, key)?)));
        let float_id_times = batches.iter().filter(|batch| batch.has_float_ids()).flat_map(|batch| &batch.timestamps);
        let first_float_id_time = float_id_times.min().copied();
        let (loaded, precedes_key) = (Coverage::from_batches(batches, key), key.is_empty());
        let omits_key = batches.iter().any(|batch| batch.has_exported_ids() && may_lack_key_column(batch, key));
        Self { loaded, precedes_key, omits_key, first_float_id_time, digests: digests.collect() }
    }

    /// Adds the slices of `other`.
    pub fn merge(&mut self, other: Self) {
        self.loaded.merge(&other.loaded);
        self.precedes_key |= other.precedes_key;
        self.omits_key |= other.omits_key;
        self.first_float_id_time = self.first_float_id_time.into_iter().chain(other.first_float_id_time).min();
        self.digests.extend(other.digests);
    }

    /// Returns the history. Each of its files must be complete.
    pub fn finish(self) -> WriteHistory {
        let mut files = BTreeMap::<_, FileDigest>::new();
        for ((source, _), digest) in self.digests {
            files.entry(source).and_modify(|total| total.add(&digest)).or_insert(digest);
        }
        WriteHistory {
            loaded: self.loaded,
            precedes_key: self.precedes_key,
            omits_key: self.omits_key,
            files,
            first_float_id_time: self.first_float_id_time,
            ..WriteHistory::default()
        }
    }
}
