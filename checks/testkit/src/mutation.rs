//! Seeded mutations of valid encodings, for fuzz tests of decoders.

use rand::Rng;

const BOUNDARY_BYTES: [u8; 6] = [0, 1, 0x40, 0x7F, 0x80, 0xFF];
/// The longest variable-length encoding of a 64-bit integer.
const MAX_SPAN_BYTES: usize = 10;

/// Returns `bytes` after one to three edits: a changed byte, or a span that is removed, copied or made a large integer.
pub fn mutate_bytes(random: &mut impl Rng, bytes: &[u8]) -> Vec<u8> {
    let mut bytes = bytes.to_vec();
    for _ in 0..random.random_range(1..=3) {
        if bytes.is_empty() {
            break;
        }
        let start = random.random_range(0..bytes.len());
        let end = bytes.len().min(start + random.random_range(1..=MAX_SPAN_BYTES));
        match random.random_range(0..6) {
            0 | 1 => bytes[start] ^= 1 << random.random_range(0..8),
            2 => bytes[start] = BOUNDARY_BYTES[random.random_range(0..BOUNDARY_BYTES.len())],
            3 => drop(bytes.drain(start..end)),
            4 => drop(bytes.splice(start..=start, vec![0xFF; end - start - 1].into_iter().chain([1]))),
            _ => {
                let (span, offset) = (bytes[start..end].to_vec(), random.random_range(0..bytes.len()));
                bytes.splice(offset..offset, span);
            }
        }
    }
    bytes
}
