//! The JSON files of a backup, and the names of its parts.
//!
//! A JSON file is `{"version": 5, "sha256": ..., "content": ...}`. The checksum covers the text of `content`.

use std::collections::BTreeSet;

use aws_lc_rs::digest::{SHA256, digest};
use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;

use crate::{BackupError, Location, Result, SnapshotPlan};

/// Written last. A location without it holds no usable backup.
pub(crate) const MANIFEST_NAME: &str = "manifest.json";
/// Written first, and removed if possible once the manifest exists.
pub(crate) const PLAN_NAME: &str = "in-progress.json";
/// Each earlier version is a subset. Their readers would ignore the fields that they lack.
const VERSION: u32 = 5;

/// A complete backup.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Manifest {
    /// The dataset, its settings and the snapshot.
    pub plan: SnapshotPlan,
    /// One file for each part of each table and of the events, in order. An incremental backup has none for a part
    /// without changes.
    pub files: Vec<PartFile>,
    /// Whether each part of the events has an index. Backups before version 4 have none.
    #[serde(default)]
    pub has_indexes: bool,
    /// The backups beside this one whose files a restore reads.
    #[serde(default)]
    pub required_backups: BTreeSet<String>,
}

impl Manifest {
    /// Reads and verifies the manifest of the backup in `location`.
    pub async fn read(location: &Location) -> Result<Self> {
        let names = location.list_files().await?;
        if !names.contains_key(MANIFEST_NAME) {
            let is_unfinished = names.contains_key(PLAN_NAME);
            let problem = if is_unfinished { "holds an unfinished backup" } else { "holds no backup" };
            return Err(BackupError::Refused(format!("{location} {problem}: {MANIFEST_NAME} is missing")));
        }
        read_document(location, MANIFEST_NAME).await
    }
}

/// The Parquet file of one part. Its name holds all its fields, so a listing is enough to resume a backup.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PartFile {
    /// The table whose rows it has, or none for events.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub table: Option<String>,
    /// The number of the part.
    pub part: u32,
    /// The number of its rows.
    pub event_count: u64,
    /// The checksum of the file, in hexadecimal.
    pub sha256: String,
}

impl PartFile {
    pub(crate) fn format_name(&self) -> String {
        let prefix = self.table.as_ref().map_or(String::new(), |table| format!("{table}."));
        format!("{prefix}part-{:06}-{}-{}.parquet", self.part, self.event_count, self.sha256)
    }

    pub(crate) fn parse_name(name: &str) -> Option<Self> {
        let stem = name.strip_suffix(".parquet")?;
        let (table, stem) = stem.split_once('.').map_or((None, stem), |(table, stem)| (Some(table.to_owned()), stem));
        let ["part", part, event_count, sha256] = stem.split('-').collect::<Vec<_>>()[..] else { return None };
        Some(Self {
            table,
            part: part.parse().ok()?,
            event_count: event_count.parse().ok()?,
            sha256: sha256.to_owned(),
        })
    }
}

#[derive(Serialize, Deserialize)]
struct Document {
    version: u32,
    sha256: String,
    content: Box<RawValue>,
}

pub(crate) fn compute_sha256(bytes: &[u8]) -> String {
    digest(&SHA256, bytes).as_ref().iter().map(|byte| format!("{byte:02x}")).collect()
}

pub(crate) fn verify_sha256(name: &str, bytes: &[u8], expected: &str) -> Result<()> {
    match compute_sha256(bytes) {
        actual if actual == expected => Ok(()),
        actual => Err(BackupError::corrupt(name, format!("its SHA-256 is {actual}, expected {expected}"))),
    }
}

pub(crate) fn encode_document(content: &impl Serialize) -> Bytes {
    let content = serde_json::value::to_raw_value(content).expect("the content has only string keys");
    let document = Document { version: VERSION, sha256: compute_sha256(content.get().as_bytes()), content };
    serde_json::to_vec(&document).expect("the content is valid JSON").into()
}

pub(crate) async fn write_document(location: &Location, name: &str, content: &impl Serialize) -> Result<()> {
    location.write_file(name, encode_document(content)).await
}

pub(crate) async fn read_document<T: DeserializeOwned>(location: &Location, name: &str) -> Result<T> {
    let describe = |error| BackupError::corrupt(name, error);
    let Document { version, sha256, content } =
        serde_json::from_slice(&location.read_file(name).await?).map_err(describe)?;
    if !(1..=VERSION).contains(&version) {
        return Err(BackupError::Refused(format!(
            "{name} has version {version}; this release reads versions 1 to {VERSION}"
        )));
    }
    verify_sha256(name, content.get().as_bytes(), &sha256)?;
    serde_json::from_str(content.get()).map_err(describe)
}
