//! A directory, or a prefix in an S3 bucket.

use std::collections::BTreeMap;
use std::fmt;
use std::io::{ErrorKind, Write};
use std::path::PathBuf;
use std::time::Duration;

use bytes::Bytes;
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{ObjectStore, ObjectStoreExt};
use userseq_s3::{Bucket, S3Url};

use crate::{BackupError, Result};

/// Starts the name of a local file while it is written. Readers of a directory skip names that start with a dot.
const STAGING_PREFIX: &str = ".unfinished-";

pub(crate) type FileSizes = BTreeMap<String, u64>;

/// Where the files of one backup or export are. A file appears whole and durable, or not at all.
pub struct Location {
    name: String,
    /// The absolute form of the parent directory or prefix, and the name within it, unless it is a root.
    parent: Option<(String, String)>,
    retry_timeout: Duration,
    store: Store,
}

enum Store {
    Directory(PrefixStore<LocalFileSystem>, PathBuf),
    S3 { bucket: Box<Bucket>, prefix: Path },
}

impl Location {
    /// Opens `s3://BUCKET/PREFIX`, which the `AWS_*` environment variables configure, or a directory. A missing
    /// directory is created by the first write. A request to S3 is repeated for `retry_timeout`.
    pub fn open(name: &str, retry_timeout: Duration) -> Result<Self> {
        let refuse = |reason: &dyn fmt::Display| BackupError::Refused(format!("invalid location {name:?}: {reason}"));
        let (absolute_name, store) = match name.split_once("://") {
            Some(("s3", _)) => {
                let url: S3Url = name.parse()?;
                (url.to_string(), Store::S3 { bucket: Box::new(url.open_bucket(retry_timeout)?), prefix: url.path })
            }
            Some(_) => return Err(refuse(&"expected a directory or s3://BUCKET/PREFIX")),
            None => {
                let path = resolve_directory(name.as_ref()).map_err(|error| refuse(&error))?;
                let prefix = Path::from_absolute_path(&path).map_err(|error| refuse(&error))?;
                let directory = PrefixStore::new(LocalFileSystem::new().with_fsync(true), prefix);
                (path.display().to_string(), Store::Directory(directory, path))
            }
        };
        let parent = absolute_name.rsplit_once('/').filter(|(_, own_name)| !own_name.is_empty());
        let parent = parent.map(|(parent, own_name)| (parent.to_owned(), own_name.to_owned()));
        Ok(Self { name: name.trim_end_matches('/').to_owned(), parent, retry_timeout, store })
    }

    /// Returns the name with which [`Self::open_sibling`] opens `other`.
    pub(crate) fn find_sibling_name<'a>(&self, other: &'a Self) -> Result<&'a str> {
        match (&self.parent, &other.parent) {
            (Some((parent, _)), Some((other_parent, name))) if parent == other_parent => Ok(name),
            _ => Err(BackupError::Refused(format!("{other} and {self} must be in the same directory or prefix"))),
        }
    }

    /// Opens the location `name` in the same directory or prefix.
    pub(crate) fn open_sibling(&self, name: &str) -> Result<Self> {
        match &self.parent {
            Some((parent, _)) if !name.contains('/') && !["", ".", ".."].contains(&name) => {
                Self::open(&format!("{parent}/{name}"), self.retry_timeout)
            }
            _ => Err(BackupError::Refused(format!("the backup in {self} needs another, {name:?}, beside it"))),
        }
    }

    /// Returns the size of each file by its name, and 0 for each directory.
    pub(crate) async fn list_files(&self) -> Result<FileSizes> {
        let pages = match &self.store {
            Store::Directory(directory, _) => vec![directory.list_with_delimiter(None).await?],
            Store::S3 { bucket, prefix } => bucket.list_directory(prefix).await?,
        };
        let files = pages.iter().flat_map(|page| &page.objects).map(|object| (&object.location, object.size));
        let directories = pages.iter().flat_map(|page| &page.common_prefixes).map(|path| (path, 0));
        let entries = files.chain(directories).filter_map(|(path, size)| Some((path.filename()?.to_owned(), size)));
        // The root of a new ext4 file system has this directory.
        Ok(entries.filter(|(name, _)| name != "lost+found" && !name.starts_with(STAGING_PREFIX)).collect())
    }

    pub(crate) async fn read_file(&self, name: &str) -> Result<Bytes> {
        Ok(match &self.store {
            Store::Directory(directory, _) => directory.get(&name.into()).await?.bytes().await?,
            Store::S3 { bucket, prefix } => bucket.read_object(&prefix.clone().join(name), None, None).await?.0,
        })
    }

    pub(crate) async fn write_file(&self, name: &str, content: Bytes) -> Result<()> {
        match &self.store {
            Store::Directory(directory, _) => {
                // The library's own temporary file, which a killed process leaves behind, is named after its destination.
                let staging_path = Path::from(format!("{STAGING_PREFIX}{name}.tmp"));
                directory.put(&staging_path, content.into()).await?;
                Ok(directory.rename(&staging_path, &name.into()).await?)
            }
            Store::S3 { bucket, prefix } => Ok(bucket.write_object(&prefix.clone().join(name), content).await?),
        }
    }

    /// Like [`Self::write_file`], but does nothing if the file exists. Of concurrent calls, one has an effect.
    pub(crate) async fn create_file(&self, name: &str, content: Bytes) -> Result<()> {
        match &self.store {
            // A rename that does not replace needs hard links, which some mounted file systems lack.
            Store::Directory(_, path) => {
                match std::fs::create_dir_all(path).and_then(|()| std::fs::File::create_new(path.join(name))) {
                    Ok(mut file) => {
                        if let Err(error) = file.write_all(&content) {
                            let _ = self.remove_file(name).await;
                            return Err(self.describe_error(&error));
                        }
                        self.write_file(name, content).await
                    }
                    Err(error) if error.kind() == ErrorKind::AlreadyExists && path.is_dir() => Ok(()),
                    Err(error) => Err(self.describe_error(&error)),
                }
            }
            Store::S3 { bucket, prefix } => Ok(bucket.create_object(&prefix.clone().join(name), content).await?),
        }
    }

    fn describe_error(&self, error: &std::io::Error) -> BackupError {
        BackupError::Refused(format!("cannot write to {self}: {error}"))
    }

    pub(crate) async fn remove_file(&self, name: &str) -> Result<()> {
        match &self.store {
            Store::Directory(directory, _) => Ok(directory.delete(&name.into()).await?),
            Store::S3 { bucket, prefix } => Ok(bucket.delete_object(&prefix.clone().join(name)).await?),
        }
    }
}

/// Returns the absolute form of `path`, without `..`, even if its last components do not exist.
fn resolve_directory(path: &std::path::Path) -> std::io::Result<std::path::PathBuf> {
    let path = std::path::absolute(path)?;
    match (path.canonicalize(), path.parent().zip(path.file_name())) {
        (Err(_), Some((parent, name))) => Ok(resolve_directory(parent)?.join(name)),
        (result, _) => result,
    }
}

impl fmt::Display for Location {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.name)
    }
}
