//! The form in which a [`GroupTable`] travels between nodes.

use serde::{Deserialize, Serialize};

use super::{GroupTable, Offsets};
use crate::codec::{PackedCounters, Stream, read_varint, write_varint};

#[derive(Serialize, Deserialize)]
struct WireTable {
    /// Per row: the length of the prefix that its key shares with the previous one, the length of the remainder, the
    /// remainder, and the number of counters.
    rows: Stream,
    counters: PackedCounters,
}

impl Serialize for GroupTable {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let (mut rows, mut previous_key) = (Vec::with_capacity(self.keys.len()), &[][..]);
        for (key, counters) in self.iter() {
            let prefix_len = key.iter().zip(previous_key).take_while(|(left, right)| left == right).count();
            write_varint(prefix_len as u64, &mut rows);
            write_varint((key.len() - prefix_len) as u64, &mut rows);
            rows.extend_from_slice(&key[prefix_len..]);
            write_varint(counters.len() as u64, &mut rows);
            previous_key = key;
        }
        WireTable { rows: Stream::compress(rows), counters: PackedCounters::pack(&self.counters) }.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for GroupTable {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        WireTable::deserialize(deserializer)?.decode().ok_or_else(|| serde::de::Error::custom("malformed group table"))
    }
}

impl WireTable {
    fn decode(self) -> Option<GroupTable> {
        let (rows, counters) = (self.rows.decompress()?, self.counters.unpack()?);
        let (mut ends, mut keys) = (Vec::with_capacity(rows.len() / 4), Vec::with_capacity(3 * rows.len()));
        let (mut bytes, mut previous_key, mut counter_end) = (&rows[..], 0..0, 0usize);
        while !bytes.is_empty() {
            let prefix_len = Some(read_varint(&mut bytes)? as usize).filter(|len| *len <= previous_key.len())?;
            let remainder_len = read_varint(&mut bytes)? as usize;
            keys.extend_from_within(previous_key.start..previous_key.start + prefix_len);
            keys.extend_from_slice(bytes.split_off(..remainder_len)?);
            counter_end = counter_end.checked_add(read_varint(&mut bytes)? as usize)?;
            previous_key = previous_key.end..keys.len();
            ends.push(Offsets { key: keys.len(), counter: counter_end });
        }
        (counter_end == counters.len()).then_some(GroupTable { ends, keys, counters })
    }
}
