//! The versioned, checksummed encoding of RPC messages and small metadata files.
//!
//! ```text
//! | version: u8 | payload | CRC-32C of the preceding bytes: u32 little-endian |
//! ```
//!
//! The payload has one of two [`Encoding`]s. The free functions use the compact one.

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// The version of [`encode`] and [`decode`]. Stored files and epoch hashes contain it, so it never changes: a format that
/// evolves passes its own version to [`encode_with_version`].
pub const VERSION: u8 = 1;

/// The reason that bytes are not a valid frame of the expected type.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
pub enum FrameError {
    /// The frame is truncated or corrupt.
    #[error("checksum mismatch")]
    Checksum,
    /// Another release wrote the frame.
    #[error("format version {found} is not supported; this release reads version {supported}")]
    Version {
        /// The version of the frame.
        found: u8,
        /// The newest version that this release reads.
        supported: u8,
    },
    /// The payload has another type.
    #[error("malformed payload: {0}")]
    Payload(String),
}

/// How a payload represents a value.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Encoding {
    /// MessagePack with the names of fields and variants. Stored values stay readable when their type gains a variant, or
    /// a field with `#[serde(default)]`, or loses a field. It decodes `Some(None)` and `Some(())` as `None`.
    Tagged,
    /// Postcard, which has no names and is several times smaller and faster. It is for frequent messages, and for stored
    /// types that never change. It supports neither untagged enums, `flatten` nor `skip_serializing_if`.
    Compact,
}

/// Leaves room after a large field, or the few bytes that follow it would make the frame grow by a copy.
struct FrameWriter<'a>(&'a mut Vec<u8>);

impl std::io::Write for FrameWriter<'_> {
    fn write(&mut self, bytes: &[u8]) -> std::io::Result<usize> {
        self.0.reserve(bytes.len() + bytes.len() / 16);
        self.0.write(bytes)
    }

    fn flush(&mut self) -> std::io::Result<()> {
        Ok(())
    }
}

impl Encoding {
    /// Encodes `value` as one frame of `version`.
    pub fn encode<T: Serialize + ?Sized>(self, version: u8, value: &T) -> Vec<u8> {
        self.encode_with_header(version, &(), value)
    }

    /// Like [`Self::encode`], with a compact `header` before `value`. [`decode_prefix`] reads the header.
    pub(crate) fn encode_with_header<T: Serialize + ?Sized>(
        self,
        version: u8,
        header: &impl Serialize,
        value: &T,
    ) -> Vec<u8> {
        let mut frame = vec![version];
        append_compact(&mut frame, header);
        match self {
            Self::Tagged => rmp_serde::encode::write_named(&mut FrameWriter(&mut frame), value)
                .expect("the type is not serializable"),
            Self::Compact => append_compact(&mut frame, value),
        }
        let checksum = crc32c::crc32c(&frame);
        frame.extend_from_slice(&checksum.to_le_bytes());
        frame
    }

    /// Verifies and decodes a frame of `version`.
    pub fn decode<T: DeserializeOwned>(self, version: u8, frame: &[u8]) -> Result<T, FrameError> {
        self.decode_payload(verify_with_version(version, frame)?)
    }

    /// Decodes the whole payload of a verified frame.
    pub fn decode_payload<T: DeserializeOwned>(self, payload: &[u8]) -> Result<T, FrameError> {
        match self {
            Self::Tagged => rmp_serde::from_slice(payload).map_err(|error| FrameError::Payload(error.to_string())),
            Self::Compact => decode_payload(payload),
        }
    }
}

fn append_compact<T: Serialize + ?Sized>(frame: &mut Vec<u8>, value: &T) {
    postcard::to_extend(value, frame).expect("the type is not serializable with postcard");
}

/// Encodes `value` as one frame.
///
/// # Panics
/// If the `Serialize` implementation of `T` fails or emits a sequence of unknown length.
pub fn encode<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    encode_with_version(VERSION, value)
}

/// Like [`encode`], for a format that has its own `version`.
pub fn encode_with_version<T: Serialize + ?Sized>(version: u8, value: &T) -> Vec<u8> {
    Encoding::Compact.encode(version, value)
}

/// Verifies and decodes a frame.
pub fn decode<T: DeserializeOwned>(frame: &[u8]) -> Result<T, FrameError> {
    decode_payload(verify(frame)?)
}

/// Verifies checksum and version, and returns the payload.
pub fn verify(frame: &[u8]) -> Result<&[u8], FrameError> {
    verify_with_version(VERSION, frame)
}

/// Like [`verify`], for a format that has its own `version`.
pub fn verify_with_version(version: u8, frame: &[u8]) -> Result<&[u8], FrameError> {
    let (content, checksum) = frame.split_last_chunk().ok_or(FrameError::Checksum)?;
    match content {
        _ if crc32c::crc32c(content) != u32::from_le_bytes(*checksum) => Err(FrameError::Checksum),
        [found, payload @ ..] if *found == version => Ok(payload),
        [found, ..] => Err(FrameError::Version { found: *found, supported: version }),
        [] => Err(FrameError::Checksum),
    }
}

/// Decodes the whole payload of a verified frame.
pub fn decode_payload<T: DeserializeOwned>(payload: &[u8]) -> Result<T, FrameError> {
    match decode_prefix(payload)? {
        (value, []) => Ok(value),
        (_, rest) => Err(FrameError::Payload(format!("{} trailing bytes", rest.len()))),
    }
}

/// Decodes the leading value of `payload` and returns it with the remaining bytes.
pub fn decode_prefix<T: DeserializeOwned>(payload: &[u8]) -> Result<(T, &[u8]), FrameError> {
    postcard::take_from_bytes(payload).map_err(|error| FrameError::Payload(error.to_string()))
}
