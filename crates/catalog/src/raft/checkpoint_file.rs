//! The file `catalog/raft/checkpoint`: one frame that holds a [`Content`].
//!
//! Versions 1, 2 and 4 have only the leading fields of [`CatalogState`]. The later ones take their defaults. No
//! release wrote version 3.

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
const VERSION: u8 = 5;
const VERSION_1_STATE_FIELD_COUNT: usize = 24;
const VERSION_2_STATE_FIELD_COUNT: usize = 27;
const VERSION_4_STATE_FIELD_COUNT: usize = 29;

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
        let content = verify(bytes).and_then(|(version, payload)| match version {
            1 => Self::decode_leading_fields::<VERSION_1_STATE_FIELD_COUNT>(payload),
            2 => Self::decode_leading_fields::<VERSION_2_STATE_FIELD_COUNT>(payload),
            4 => Self::decode_leading_fields::<VERSION_4_STATE_FIELD_COUNT>(payload),
            _ => frame::decode_payload(payload),
        });
        content.map_err(|error| to_io_error(PATH, error))
    }

    fn decode_leading_fields<const FIELD_COUNT: usize>(payload: &[u8]) -> Result<Self, FrameError> {
        let Content { meta, state: LeadingFields::<FIELD_COUNT>(state), keys } = frame::decode_payload(payload)?;
        Ok(Self { meta, state, keys })
    }
}

/// Returns the version and the payload of a file that is intact and that this release reads.
pub(super) fn verify(bytes: &[u8]) -> Result<(u8, &[u8]), FrameError> {
    let version = bytes.first().copied().filter(|version| matches!(version, 1 | 2 | 4)).unwrap_or(VERSION);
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
