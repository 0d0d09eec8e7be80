//! The file `catalog/raft/checkpoint`: one frame that holds a [`Content`].
//!
//! On disk, each sealed [`Generation`] of idempotency keys is a file `keys-<sealing time>` beside it, which is written
//! only once. The frame then ends with a list of those times.
//!
//! Versions 1, 2, 4 and 5 have only the leading fields of [`CatalogState`]. The later ones take their defaults. No
//! release wrote version 3.

use std::sync::Arc;
use std::time::Duration;
use std::{fmt, io};

use bytes::Bytes;
use serde::de::value::SeqAccessDeserializer;
use serde::de::{DeserializeOwned, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize};
use userseq_disk::Disk;
use userseq_runtime::frame::{self, FrameError};

use super::keys::{Generation, KeyTable};
use super::machine::{CheckpointMeta, to_io_error};
use super::{DIRECTORY, read_file};
use crate::CatalogState;

const PATH: &str = "catalog/raft/checkpoint";
const KEY_FILE_PREFIX: &str = "keys-";
const VERSION: u8 = 6;
const VERSION_1_STATE_FIELD_COUNT: usize = 24;
const VERSION_2_STATE_FIELD_COUNT: usize = 27;
const VERSION_4_STATE_FIELD_COUNT: usize = 29;
const VERSION_5_STATE_FIELD_COUNT: usize = 32;
/// Builds of version 6 before its release wrote this many fields.
const PRERELEASE_STATE_FIELD_COUNT: usize = 37;

/// The result of the applied entries. A clone takes constant time.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Content<State = CatalogState> {
    pub meta: CheckpointMeta,
    pub state: State,
    pub(super) keys: KeyTable,
}

impl Content {
    /// Returns the form that is sent to another voter, which has all keys.
    pub fn encode(&self) -> Bytes {
        frame::encode_with_version(VERSION, self).into()
    }

    /// Reverses [`Self::encode`].
    pub fn decode(bytes: &[u8]) -> io::Result<Self> {
        let (content, sealing_times) = Self::decode_frame(bytes)?;
        sealing_times
            .is_empty()
            .then_some(content)
            .ok_or_else(|| io::Error::other("the checkpoint lacks its key files"))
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
            let generation: Generation = frame::decode(&bytes).map_err(|error| to_io_error(&path, error))?;
            content.keys.sealed.push_back(Arc::new(generation));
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
        disk.write_atomic(PATH, &frame::encode_with_version(VERSION, &(self, sealing_times)))?;
        unused_names.iter().try_for_each(|name| disk.remove_file(&format!("{DIRECTORY}/{name}")))
    }

    /// Returns the content, and the sealing times of the generations that are in files of their own.
    fn decode_frame(bytes: &[u8]) -> io::Result<(Self, Vec<Duration>)> {
        let decoded = verify(bytes).and_then(|(version, payload)| match version {
            1 => Self::decode_leading_fields::<VERSION_1_STATE_FIELD_COUNT>(payload),
            2 => Self::decode_leading_fields::<VERSION_2_STATE_FIELD_COUNT>(payload),
            4 => Self::decode_leading_fields::<VERSION_4_STATE_FIELD_COUNT>(payload),
            5 => Self::decode_leading_fields::<VERSION_5_STATE_FIELD_COUNT>(payload),
            _ => decode_with_sealing_times(payload)
                .or_else(|error| Self::decode_leading_fields::<PRERELEASE_STATE_FIELD_COUNT>(payload).or(Err(error))),
        });
        decoded.map_err(|error| to_io_error(PATH, error))
    }

    fn decode_leading_fields<const FIELD_COUNT: usize>(payload: &[u8]) -> Result<(Self, Vec<Duration>), FrameError> {
        let (Content { meta, state: LeadingFields::<FIELD_COUNT>(mut state), keys }, sealing_times) =
            decode_with_sealing_times(payload)?;
        state.initialize_purges();
        Ok((Self { meta, state, keys }, sealing_times))
    }
}

fn decode_with_sealing_times<T: DeserializeOwned>(payload: &[u8]) -> Result<(T, Vec<Duration>), FrameError> {
    let (content, rest) = frame::decode_prefix(payload)?;
    Ok((content, if rest.is_empty() { Vec::new() } else { frame::decode_payload(rest)? }))
}

fn format_key_file_name(sealed_at: Duration) -> String {
    format!("{KEY_FILE_PREFIX}{}", sealed_at.as_nanos())
}

/// Returns the version and the payload of a file that is intact and that this release reads.
fn verify(bytes: &[u8]) -> Result<(u8, &[u8]), FrameError> {
    let version = bytes.first().copied().filter(|version| matches!(version, 1 | 2 | 4 | 5)).unwrap_or(VERSION);
    Ok((version, frame::verify_with_version(version, bytes)?))
}

struct LeadingFields<const FIELD_COUNT: usize>(CatalogState);

impl<'de, const FIELD_COUNT: usize> Deserialize<'de> for LeadingFields<FIELD_COUNT> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(FIELD_COUNT, LeadingFieldsVisitor).map(Self)
    }
}

struct LeadingFieldsVisitor;

impl<'de> Visitor<'de> for LeadingFieldsVisitor {
    type Value = CatalogState;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("the leading fields of the catalog's state")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, fields: A) -> Result<CatalogState, A::Error> {
        CatalogState::deserialize(SeqAccessDeserializer::new(fields))
    }
}
