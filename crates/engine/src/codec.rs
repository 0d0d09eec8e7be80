//! The byte streams from which partial aggregates are built on the wire. Values of one kind share a stream, which
//! is compressed by itself.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// Compressing a shorter stream costs more time than sending it.
const MIN_COMPRESSED_BYTES: usize = 2048;
const MAX_STREAM_BYTES: usize = 1 << 30;
const COMPRESSION_LEVEL: i32 = 1;
const COUNTER_BYTES: usize = size_of::<i128>();
/// The header of a zero counter. It describes no other, since a counter has only 16 bytes.
const ZERO_HEADER: u8 = u8::MAX;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Stream {
    Plain(Bytes),
    Compressed { len: usize, frame: Bytes },
}

impl Stream {
    pub fn compress(bytes: Vec<u8>) -> Self {
        if bytes.len() < MIN_COMPRESSED_BYTES {
            return Self::Plain(bytes.into());
        }
        let frame = zstd::bulk::compress(&bytes, COMPRESSION_LEVEL).expect("compression in memory cannot fail");
        Self::Compressed { len: bytes.len(), frame: frame.into() }
    }

    /// Returns `None` if the stream is malformed.
    pub fn decompress(self) -> Option<Vec<u8>> {
        match self {
            Self::Plain(bytes) => Some(bytes.into()),
            Self::Compressed { len, frame } => zstd::bulk::decompress(&frame, len.min(MAX_STREAM_BYTES)).ok(),
        }
    }
}

/// Appends `number` in LEB128.
#[inline]
pub(crate) fn write_varint(mut number: u64, bytes: &mut Vec<u8>) {
    while number >= 0x80 {
        bytes.push(number as u8 | 0x80);
        number >>= 7;
    }
    bytes.push(number as u8);
}

/// Removes a number in LEB128 from the start of `bytes`.
#[inline]
pub(crate) fn read_varint(bytes: &mut &[u8]) -> Option<u64> {
    let mut number = 0;
    for shift in (0..u64::BITS).step_by(7) {
        let byte = *bytes.split_off_first()?;
        number |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Some(number);
        }
    }
    None
}

/// Counters without their sign extension, and without the low zero bytes that fixed-point numbers have.
#[derive(Serialize, Deserialize)]
pub(crate) struct PackedCounters {
    /// Per counter, four bits each: the number of low zero bytes, and the number of significant bytes minus one.
    headers: Stream,
    significant_bytes: Stream,
}

impl PackedCounters {
    pub fn pack(counters: &[i128]) -> Self {
        let mut bytes = Vec::with_capacity(2 * counters.len() + COUNTER_BYTES);
        let pack_counter = |&counter: &i128| {
            if counter == 0 {
                return ZERO_HEADER;
            }
            let zero_byte_count = counter.trailing_zeros() / 8;
            let significand = counter >> (8 * zero_byte_count);
            let last_byte_index = (i128::BITS - (significand ^ (significand >> 127)).leading_zeros()) / 8;
            let end = bytes.len() + last_byte_index as usize + 1;
            bytes.extend_from_slice(&significand.to_le_bytes());
            bytes.truncate(end);
            (zero_byte_count << 4 | last_byte_index) as u8
        };
        let headers = counters.iter().map(pack_counter).collect();
        Self { headers: Stream::compress(headers), significant_bytes: Stream::compress(bytes) }
    }

    /// Returns `None` if the streams are malformed.
    pub fn unpack(self) -> Option<Vec<i128>> {
        let (headers, mut padded_bytes) = (self.headers.decompress()?, self.significant_bytes.decompress()?);
        padded_bytes.extend([0; COUNTER_BYTES]);
        let (mut bytes, mut counters) = (&padded_bytes[..], Vec::with_capacity(headers.len()));
        for header in headers {
            if header == ZERO_HEADER {
                counters.push(0);
                continue;
            }
            let (zero_byte_count, byte_count) = (header >> 4, usize::from(header & 0xf) + 1);
            let unused_bits = 8 * (COUNTER_BYTES - byte_count);
            let significand = i128::from_le_bytes(*bytes.first_chunk()?) << unused_bits >> unused_bits;
            counters.push(significand << (8 * zero_byte_count));
            bytes = &bytes[byte_count..];
        }
        (bytes.len() == COUNTER_BYTES).then_some(counters)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn counters_of_every_width_round_trip() {
        let factors = [0, 1, -1, 127, 128, -128, -129, 0x1234_5678_9abc, i128::MAX];
        let counters: Vec<i128> = (0..128).flat_map(|shift| factors.map(|factor| factor << shift)).collect();
        assert_eq!(PackedCounters::pack(&counters).unpack(), Some(counters));
    }

    #[test]
    fn varints_round_trip() {
        let (numbers, mut bytes) = ([0, 127, 128, 1 << 35, u64::MAX], Vec::new());
        numbers.iter().for_each(|number| write_varint(*number, &mut bytes));
        let mut remainder = &bytes[..];
        assert_eq!(Vec::from_iter(std::iter::from_fn(|| read_varint(&mut remainder))), numbers);
    }
}
