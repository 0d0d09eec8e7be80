//! The earlier backups whose files an incremental backup uses, and the index that says which rows of them.
//!
//! Invariant: each tile of a part is listed under exactly one file, which has all the events that the snapshot has in that
//! tile. Rows of the file in other tiles are outdated. An index refers to files directly, never through another index.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use userseq_model::TileChecksums;

use crate::location::FileSizes;
use crate::manifest::{compute_sha256, read_document, write_document};
use crate::{BackupError, Location, Manifest, PartFile, Result, SnapshotOptions, SnapshotPlan};

/// A chain keeps the parts of its full backup, so it ends once they have this many times the requested events.
const MAX_PART_GROWTH_FACTOR: u64 = 4;

/// The backup from which an incremental one takes its unchanged tiles.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PreviousBackup {
    /// The name of its directory, which is beside that of the incremental backup.
    pub name: String,
    /// Its [`SnapshotPlan::pin_id`].
    pub pin_id: u64,
    /// Its [`Manifest::required_backups`].
    pub required_backups: BTreeSet<String>,
}

/// The files that have the events of one part.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct PartIndex {
    /// The [`SnapshotPlan::pin_id`] of the backup.
    pub pin_id: u64,
    pub part: u32,
    pub files: Vec<IndexedFile>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct IndexedFile {
    /// The earlier backup that has the file, or none for the backup of the index.
    pub backup: Option<String>,
    pub file: PartFile,
    /// The size of the file. Indexes before version 5 have none.
    #[serde(default)]
    pub byte_count: Option<u64>,
    pub tiles: TileChecksums,
}

impl PartIndex {
    pub fn format_name(part: u32) -> String {
        format!("index-{part:06}.json")
    }

    /// Reads the index of `part` of the backup `pin_id`.
    pub async fn read(location: &Location, pin_id: u64, part: u32) -> Result<Self> {
        let name = Self::format_name(part);
        let index: Self = read_document(location, &name).await?;
        if (index.pin_id, index.part) != (pin_id, part) {
            return Err(BackupError::corrupt(&format!("{location}/{name}"), "it belongs to another backup or part"));
        }
        Ok(index)
    }

    pub async fn write(&self, location: &Location) -> Result<()> {
        write_document(location, &Self::format_name(self.part), self).await
    }
}

/// Returns why the backup of `plan` cannot use the files of `previous`, if it cannot.
pub(crate) fn find_obstacle(
    plan: &SnapshotPlan,
    previous: &Manifest,
    options: SnapshotOptions,
) -> Option<&'static str> {
    let (dataset, earlier) = (&plan.dataset, &previous.plan.dataset);
    let mut earlier_types = earlier.properties.iter();
    if !previous.has_indexes {
        Some("it was written by an earlier release")
    } else if (&dataset.parsing, &dataset.identity) != (&earlier.parsing, &earlier.identity) {
        Some("the dataset's parse settings or declarations have changed")
    } else if !earlier_types.all(|(name, old)| dataset.properties.get(name).is_some_and(|new| new.holds(*old))) {
        Some("it has other properties than the dataset")
    } else if plan.event_count / u64::from(previous.plan.part_count) / MAX_PART_GROWTH_FACTOR > options.part_event_count
    {
        Some("the dataset has outgrown its parts")
    } else {
        None
    }
}

/// Earlier backups, each with its files.
pub(crate) struct EarlierBackups(BTreeMap<String, (Location, FileSizes)>);

impl EarlierBackups {
    /// Lists the backups `names` beside `location`. One that is missing has no files.
    pub async fn open(location: &Location, names: impl IntoIterator<Item = &String>) -> Result<Self> {
        let mut backups = BTreeMap::new();
        for name in names {
            let sibling = location.open_sibling(name)?;
            let file_sizes = sibling.list_files().await?;
            backups.insert(name.clone(), (sibling, file_sizes));
        }
        Ok(Self(backups))
    }

    /// Returns the name of a backup that has no files.
    pub fn find_missing_backup(&self) -> Option<&String> {
        self.0.iter().find(|(_, (_, file_sizes))| file_sizes.is_empty()).map(|(name, _)| name)
    }

    /// Returns the location and the size of `file`, if the backup `name` still has it.
    pub fn find_file(&self, name: &str, file: &PartFile) -> Option<(&Location, u64)> {
        let (location, file_sizes) = self.0.get(name)?;
        Some((location, *file_sizes.get(&file.format_name())?))
    }

    /// Returns the size of `file`, if the backup `name` still has all of it. Only without `byte_count` is the file read.
    pub async fn verify_file(&self, name: &str, file: &PartFile, byte_count: Option<u64>) -> Result<Option<u64>> {
        let Some((location, size)) = self.find_file(name, file) else { return Ok(None) };
        let is_whole = match byte_count {
            Some(byte_count) => size == byte_count,
            None => size > 0 && compute_sha256(&location.read_file(&file.format_name()).await?) == file.sha256,
        };
        Ok(is_whole.then_some(size))
    }

    /// Removes from `tiles`, those of `part` in a new snapshot, the ones that `previous` has unchanged. Returns their files.
    pub async fn take_unchanged_tiles(
        &self,
        previous: &PreviousBackup,
        part: u32,
        tiles: &mut TileChecksums,
    ) -> Result<Vec<IndexedFile>> {
        let mut files = PartIndex::read(&self.0[&previous.name].0, previous.pin_id, part).await?.files;
        for IndexedFile { backup, file, byte_count, tiles: saved_tiles } in &mut files {
            *byte_count =
                self.verify_file(backup.get_or_insert_with(|| previous.name.clone()), file, *byte_count).await?;
            saved_tiles.0.retain(|tile, sums| byte_count.is_some() && tiles.0.get(tile) == Some(sums));
            tiles.0.retain(|tile, _| !saved_tiles.0.contains_key(tile));
        }
        files.retain(|file| !file.tiles.0.is_empty());
        Ok(files)
    }
}
