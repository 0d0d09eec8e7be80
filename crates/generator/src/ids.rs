//! Spells user indexes and event numbers as ids.

use userseq_model::{Id, IdColumn};

use crate::population::User;
use crate::random::{Random, StreamKind, mix_bits};
use crate::{Config, IdStyle};

const ID_BIT_COUNT: u32 = 62;
const ID_MASK: u64 = (1 << ID_BIT_COUNT) - 1;
/// Odd, so that multiplying by it is a bijection modulo any power of two.
const MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;
/// The variant bits of a UUID, which precede its last 62 bits.
const UUID_VARIANT: u64 = 0b10 << ID_BIT_COUNT;

pub(crate) struct Ids {
    style: IdStyle,
    key: u64,
    /// A power of two above the number of every history event.
    history_limit: u64,
}

impl Ids {
    pub(crate) fn new(config: &Config) -> Self {
        let key = Random::new(config.seed, StreamKind::Identifiers, 0).draw_bits();
        Self { style: config.id_style, key, history_limit: config.event_count.next_power_of_two() }
    }

    /// Scatters the history's event indexes. Ids assigned on arrival are far apart within a user; consecutive ones
    /// would compress unrealistically well.
    #[inline]
    pub(crate) fn get_history_number(&self, event_index: u64) -> u64 {
        let number = event_index.wrapping_mul(MULTIPLIER) & (self.history_limit - 1);
        number ^ (number >> (self.history_limit.ilog2() / 2 + 1))
    }

    /// Each position of the live feed has two numbers: that of the live event, and that of a nightly event.
    pub(crate) fn get_live_number(&self, position: u64, is_nightly_only: bool) -> u64 {
        self.history_limit + position * 2 + u64::from(is_nightly_only)
    }

    #[inline]
    pub(crate) fn push_user_id(&self, column: &mut IdColumn, user: User) {
        self.push_id(column, *b"u_", self.scramble(user.0));
    }

    #[inline]
    pub(crate) fn push_event_id(&self, column: &mut IdColumn, event_number: u64) {
        self.push_id(
            column,
            *b"e_",
            if self.style == IdStyle::Uuid { self.scramble(!event_number) } else { event_number },
        );
    }

    #[inline]
    fn scramble(&self, number: u64) -> u64 {
        (number ^ self.key).wrapping_mul(MULTIPLIER) & ID_MASK
    }

    #[inline]
    fn push_id(&self, column: &mut IdColumn, prefix: [u8; 2], number: u64) {
        let mut push_text = |parts: &[&[u8]]| {
            let (mut buffer, mut length) = ([0; 36], 0);
            for part in parts {
                buffer[length..length + part.len()].copy_from_slice(part);
                length += part.len();
            }
            column.push(Id::Text(str::from_utf8(&buffer[..length]).expect("the parts are ASCII")));
        };
        match self.style {
            IdStyle::Integer => column.push(Id::Integer(number)),
            IdStyle::Text => {
                push_text(&[&prefix, &format_hexadecimal(number)[(number | 1).leading_zeros() as usize / 4..]])
            }
            IdStyle::Uuid => {
                let (high, low) = (format_hexadecimal(mix_bits(number)), format_hexadecimal(UUID_VARIANT | number));
                push_text(&[&high[..8], b"-", &high[8..12], b"-4", &high[13..], b"-", &low[..4], b"-", &low[4..]]);
            }
        }
    }
}

#[inline]
fn format_hexadecimal(number: u64) -> [u8; 16] {
    std::array::from_fn(|index| b"0123456789abcdef"[(number >> (60 - 4 * index)) as usize & 15])
}
