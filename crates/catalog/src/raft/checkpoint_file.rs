//! The file `catalog/raft/checkpoint`: one frame that holds a [`Content`].
//!
//! Version 1 has only the leading fields of [`CatalogState`]. The later ones take their defaults.

use std::{fmt, io};

use bytes::Bytes;
use serde::de::value::SeqAccessDeserializer;
use serde::de::{SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize};
use userseq_runtime::frame::{self, FrameError};

use super::keys::KeyTable;
use super::machine::{CheckpointMeta, to_io_error};
use crate::CatalogState;

pub(super) const PATH: &str = "catalog/raft/checkpoint";
const VERSION: u8 = 2;
const VERSION_1_STATE_FIELD_COUNT: usize = 24;

/// The result of the applied entries. A clone takes constant time.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Content<State = CatalogState> {
    pub meta: CheckpointMeta,
    pub state: State,
    pub keys: KeyTable,
}

impl Content {
    pub fn encode(&self) -> Bytes {
        frame::encode_with_version(VERSION, self).into()
    }

    pub fn decode(bytes: &[u8]) -> io::Result<Self> {
        let convert_version_1 = |Content { meta, state: Version1State(state), keys }| Self { meta, state, keys };
        let content = verify(bytes).and_then(|(version, payload)| match version {
            1 => frame::decode_payload(payload).map(convert_version_1),
            _ => frame::decode_payload(payload),
        });
        content.map_err(|error| to_io_error(PATH, error))
    }
}

/// Returns the version and the payload of a file that is intact and that this release reads.
pub(super) fn verify(bytes: &[u8]) -> Result<(u8, &[u8]), FrameError> {
    let version = if bytes.starts_with(&[1]) { 1 } else { VERSION };
    Ok((version, frame::verify_with_version(version, bytes)?))
}

struct Version1State(CatalogState);

impl<'de> Deserialize<'de> for Version1State {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(VERSION_1_STATE_FIELD_COUNT, LeadingFieldsVisitor).map(Self)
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
