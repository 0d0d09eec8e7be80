//! The file `catalog/raft/checkpoint`: one tagged frame that holds a [`Content`].
//!
//! On disk, each sealed [`Generation`] of idempotency keys is a compact frame `keys-<sealing time>` beside it, which is written
//! only once. The frame then ends with a list of those times.

use std::io;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use userseq_disk::Disk;
use userseq_runtime::{Encoding, frame};

use super::keys::{Generation, KeyTable};
use super::machine::{CheckpointMeta, to_io_error};
use super::{DIRECTORY, read_file};
use crate::{CatalogState, migration};

const PATH: &str = "catalog/raft/checkpoint";
const KEY_FILE_PREFIX: &str = "keys-";
const VERSION: u8 = 7;

/// The result of the applied entries. A clone takes constant time.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Content {
    pub meta: CheckpointMeta,
    pub state: CatalogState,
    pub(super) keys: KeyTable,
}

impl Content {
    /// Returns the form that is sent to another voter, with the keys that it still has.
    pub fn encode(&self) -> Bytes {
        Encoding::Tagged.encode(VERSION, self).into()
    }

    /// Reverses [`Self::encode`].
    pub fn decode(bytes: &[u8]) -> io::Result<Self> {
        Encoding::Tagged.decode(VERSION, bytes).map_err(|error| to_io_error(PATH, error))
    }

    /// Returns the checkpoint on `disk`, if there is one. Blocks.
    pub fn read(disk: &dyn Disk) -> io::Result<Option<Self>> {
        let (mut content, sealing_times) = match read_file(disk, PATH) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            bytes => Self::decode_frame(&bytes?)?,
        };
        for sealed_at in sealing_times {
            let path = format!("{DIRECTORY}/{}", format_key_file_name(sealed_at));
            let bytes = read_file(disk, &path)?;
            content.keys.sealed.push_back(Generation::decode(&bytes).map_err(|error| to_io_error(&path, error))?);
        }
        Ok(Some(content))
    }

    /// Durably replaces the checkpoint on `disk`. Blocks.
    pub fn write(mut self, disk: &dyn Disk) -> io::Result<()> {
        let generations = std::mem::take(&mut self.keys.sealed);
        let mut unused_names = disk.list(DIRECTORY)?;
        unused_names.retain(|name| name.starts_with(KEY_FILE_PREFIX));
        for generation in &generations {
            let name = format_key_file_name(generation.sealed_at);
            if unused_names.extract_if(.., |other| *other == name).count() == 0 {
                disk.write_atomic(&format!("{DIRECTORY}/{name}"), &frame::encode(generation))?;
            }
        }
        let sealing_times = Vec::from_iter(generations.iter().map(|generation| generation.sealed_at));
        disk.write_atomic(PATH, &Encoding::Tagged.encode(VERSION, &(self, sealing_times)))?;
        unused_names.iter().try_for_each(|name| disk.remove_file(&format!("{DIRECTORY}/{name}")))
    }

    /// Returns the content, and the sealing times of the generations that are in files of their own.
    fn decode_frame(bytes: &[u8]) -> io::Result<(Self, Vec<Duration>)> {
        let decoded = match bytes.first() {
            Some(..VERSION) => migration::decode_checkpoint(bytes).map(|(mut content, sealing_times): (Self, _)| {
                content.state.initialize_purges();
                content.state.migrate_deletions(crate::Sequence::ZERO);
                (content, sealing_times)
            }),
            _ => Encoding::Tagged.decode(VERSION, bytes),
        };
        decoded.map_err(|error| to_io_error(PATH, error))
    }
}

fn format_key_file_name(sealed_at: Duration) -> String {
    format!("{KEY_FILE_PREFIX}{}", sealed_at.as_nanos())
}
