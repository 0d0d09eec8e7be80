//! Maps timestamps to 16-bit *buckets*, in their order.

use std::ops::Range;

use userseq_model::Timestamp;

/// One sample in this many at each end may fall into the first or the last bucket, so that a few wrong clocks do not
/// make all buckets wide.
const OUTLIER_DIVISOR: usize = 512;

/// The buckets have equal widths, except that the first and the last are unbounded.
#[derive(Clone, Copy, Debug)]
pub(super) struct TimeScale {
    origin: Timestamp,
    width_bits: u32,
}

impl TimeScale {
    /// Returns a scale that resolves the times of `samples` well.
    pub fn fit_samples(samples: &mut [Timestamp]) -> Self {
        samples.sort_unstable();
        let samples = &samples[samples.len() / OUTLIER_DIVISOR..samples.len() - samples.len() / OUTLIER_DIVISOR];
        let (first, last) = (*samples.first().unwrap_or(&0), *samples.last().unwrap_or(&0));
        let width_bits =
            ((last - first + (last - first) / 16) as u64 >> u16::BITS).checked_ilog2().map_or(0, |bits| bits + 1);
        Self { origin: first.midpoint(last) - (1 << (width_bits + u16::BITS - 1)), width_bits }
    }

    #[inline(always)]
    pub fn get_bucket(self, time: Timestamp) -> u16 {
        ((time - self.origin) >> self.width_bits).clamp(0, u16::MAX.into()) as u16
    }

    /// Returns the first time of `bucket`, unless that is unbounded.
    #[inline(always)]
    pub fn get_start(self, bucket: u16) -> Timestamp {
        self.origin + (i64::from(bucket) << self.width_bits)
    }

    pub fn get_width(self) -> i64 {
        1 << self.width_bits
    }

    pub fn get_times(self, bucket: u16) -> Range<Timestamp> {
        let start = self.get_start(bucket);
        let end = if bucket == u16::MAX { Timestamp::MAX } else { start + self.get_width() };
        if bucket == 0 { Timestamp::MIN..end } else { start..end }
    }
}

#[cfg(test)]
mod tests {
    use userseq_model::{MAX_TIMESTAMP, MICROS_PER_DAY, MIN_TIMESTAMP};

    use super::*;

    #[test]
    fn every_time_lies_in_its_bucket_and_outliers_do_not_widen_the_others() {
        let mut samples = Vec::from_iter((0..2000).map(|index| index * 30 * MICROS_PER_DAY / 2000));
        samples.extend([MIN_TIMESTAMP, MAX_TIMESTAMP]);
        let scale = TimeScale::fit_samples(&mut samples);
        assert!(samples.iter().all(|time| scale.get_times(scale.get_bucket(*time)).contains(time)));
        assert_eq!([MIN_TIMESTAMP, MAX_TIMESTAMP].map(|time| scale.get_bucket(time)), [0, u16::MAX]);
        assert_eq!(scale.width_bits, 26);
    }
}
