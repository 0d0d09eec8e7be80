//! A small counter-based random source. Its output defines the datasets, so it cannot follow a library's releases;
//! for the same reason the distributions use `libm`, not the platform's `exp` and `log`.

const GOLDEN_GAMMA: u64 = 0x9e37_79b9_7f4a_7c15;

/// What a random sequence is for. Sequences with different kinds or indexes are independent.
#[derive(Clone, Copy)]
pub(crate) enum StreamKind {
    Profile,
    History,
    Live,
    Duplicate,
    Nightly,
    NightlyOnly,
    Identifiers,
}

/// The sequences of one seed and kind. A loop over indexes creates it once.
#[derive(Clone, Copy)]
pub(crate) struct Stream(u64);

impl Stream {
    pub(crate) fn new(seed: u64, stream_kind: StreamKind) -> Self {
        Self(mix_bits(mix_bits(seed) ^ stream_kind as u64))
    }

    #[inline]
    pub(crate) fn create_random(self, index: u64) -> Random {
        Random(mix_bits(self.0 ^ index))
    }
}

/// The SplitMix64 generator.
pub(crate) struct Random(u64);

impl Random {
    pub(crate) fn new(seed: u64, stream_kind: StreamKind, index: u64) -> Self {
        Stream::new(seed, stream_kind).create_random(index)
    }

    /// Returns the sequence that `key` alone determines.
    #[inline]
    pub(crate) fn from_key(key: u64) -> Self {
        Self(key)
    }

    #[inline]
    pub(crate) fn draw_bits(&mut self) -> u64 {
        self.0 = self.0.wrapping_add(GOLDEN_GAMMA);
        mix_bits(self.0)
    }

    /// Returns a uniform number from 0 up to, and without, `bound`.
    #[inline]
    pub(crate) fn draw_below(&mut self, bound: u64) -> u64 {
        scale_bits(self.draw_bits(), bound)
    }

    /// Returns a uniform number from 0 up to, and without, 1.
    #[inline]
    pub(crate) fn draw_fraction(&mut self) -> f64 {
        convert_to_fraction(self.draw_bits())
    }

    #[inline]
    pub(crate) fn draw_boolean(&mut self, probability: f64) -> bool {
        self.draw_fraction() < probability
    }

    /// Returns `exp(mean + deviation * z)` for a standard normal `z`.
    pub(crate) fn draw_log_normal(&mut self, mean: f64, deviation: f64) -> f64 {
        let radius = (-2.0 * libm::log(1.0 - self.draw_fraction())).sqrt();
        libm::exp(mean + deviation * radius * libm::cos(std::f64::consts::TAU * self.draw_fraction()))
    }
}

/// A distribution over `0..count` in which rank `k` has a probability of about `1 / (k + 1)`.
pub(crate) struct Zipf {
    count: u32,
    log_range: f64,
}

impl Zipf {
    pub(crate) fn new(count: u32) -> Self {
        Self { count, log_range: libm::log(f64::from(count) + 1.0) }
    }

    #[inline]
    pub(crate) fn draw_rank(&self, random: &mut Random) -> u32 {
        ((libm::exp(random.draw_fraction() * self.log_range) - 1.0) as u32).min(self.count.saturating_sub(1))
    }
}

/// Maps `bits` to a number below `bound`, in order.
#[inline]
pub(crate) fn scale_bits(bits: u64, bound: u64) -> u64 {
    ((u128::from(bits) * u128::from(bound)) >> 64) as u64
}

/// Maps `bits` to a number from 0 up to, and without, 1, in order.
#[inline]
pub(crate) fn convert_to_fraction(bits: u64) -> f64 {
    (bits >> 11) as i64 as f64 / (1_u64 << 53) as f64
}

/// A bijection on 64 bits in which every input bit affects every output bit.
#[inline]
pub(crate) fn mix_bits(bits: u64) -> u64 {
    let bits = (bits ^ (bits >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let bits = (bits ^ (bits >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    bits ^ (bits >> 31)
}
