//! Chooses the reference times for the weights of the time-decay model.
//!
//! A short half-life spreads weights over millions of powers of two, and a fixed-point sum holds 96. Conversions are
//! therefore taken in *epochs* that share a reference time: first that of the epoch's last conversion, and for those
//! whose touches turn out too old for it, that of their last touch. A touch is read in a bounded number of epochs.

use userseq_model::Timestamp;

use super::common_touches::SumKind;
use super::credit::FixedCredit;
use super::credit_table::CreditTable;
use super::decay::{Decay, UNIT_WEIGHT};
use super::shares::{Shares, Weighting};
use super::tier::{Conversion, ConversionBatch};
use crate::control::get_heap_bytes;
use crate::memory::{push_charged, reserve_exact_charged, sort_charged};
use crate::scan::Grouper;

pub(super) const EPOCH_HALF_LIVES: i64 = 36;
/// A smaller sum of weights has too few bits. The last touch of every conversion in a retried epoch weighs more.
pub(super) const MIN_WEIGHT_SUM: i128 = UNIT_WEIGHT >> (EPOCH_HALF_LIVES + 2);
/// An older touch earns less than the precision of any result, even of the largest value, and is not read.
const READ_HALF_LIVES: i64 = 150;
/// Larger values get epochs of their own, where their rounding errors cannot reach the credit of small ones.
pub(super) const MAX_ORDINARY_VALUE: u128 = 1 << 60;

#[derive(Clone)]
pub(super) struct TimeDecay {
    half_life: i64,
    /// The conversions to retry, each with the time of its last touch.
    deferred: Vec<(Timestamp, Conversion)>,
    epoch: Vec<Conversion>,
}

impl TimeDecay {
    pub fn new(half_life: i64) -> Self {
        Self { half_life, deferred: Vec::new(), epoch: Vec::new() }
    }

    /// Adds the batch's credit to `table`, and returns that of the conversions that have touches.
    pub fn share_credit(
        &mut self,
        batch: ConversionBatch,
        shares: &mut Shares,
        grouper: &mut Grouper,
        table: &mut CreditTable,
    ) -> FixedCredit {
        let Self { half_life, deferred, epoch } = self;
        let [epoch_length, read_length] =
            [EPOCH_HALF_LIVES, READ_HALF_LIVES].map(|count| half_life.saturating_mul(count));
        let get_weighting = |reference_time: Timestamp, sum_kind| Weighting {
            sum_kind,
            decay: Some(Decay::new(*half_life, reference_time)),
            times: reference_time.saturating_sub(read_length)..reference_time + 1,
        };
        let is_large = |conversion: &Conversion| conversion.value.unsigned_abs() > MAX_ORDINARY_VALUE;
        let reads_whole_windows = batch.tier.lookbacks[0] <= read_length - epoch_length;
        let (mut attributed, mut remaining) = (FixedCredit::default(), batch.conversions);
        deferred.clear();
        while let Some(first) = remaining.first() {
            let len = remaining.partition_point(|conversion| conversion.time() - first.time() <= epoch_length);
            let batch = ConversionBatch { conversions: &remaining[..len], ..batch };
            let weighting = &get_weighting(remaining[len - 1].time(), SumKind::Weights);
            for (conversion, sum) in batch.conversions.iter().zip(shares.sum_weights(batch, weighting, grouper)) {
                if (*sum < MIN_WEIGHT_SUM || is_large(conversion)) && (std::mem::take(sum) > 0 || !reads_whole_windows)
                {
                    batch
                        .find_last_touch(conversion)
                        .inspect(|touch| push_charged(deferred, (touch.time, *conversion)));
                }
            }
            attributed += shares.share_by_weight(batch, weighting, grouper, table);
            remaining = &remaining[len..];
        }
        let get_epoch = |(time, conversion): &(Timestamp, _)| (time.div_euclid(epoch_length), is_large(conversion));
        sort_charged(deferred, |left, right| get_epoch(left).cmp(&get_epoch(right)));
        for entries in deferred.chunk_by(|left, right| get_epoch(left) == get_epoch(right)) {
            reserve_exact_charged(epoch, entries.len());
            epoch.splice(.., entries.iter().map(|(_, conversion)| *conversion));
            let batch = ConversionBatch { conversions: epoch, ..batch };
            let reference_time = entries.iter().fold(Timestamp::MIN, |max, (time, _)| max.max(*time));
            let weighting = &get_weighting(reference_time, SumKind::DeferredWeights);
            shares.sum_weights(batch, weighting, grouper);
            attributed += shares.share_by_weight(batch, weighting, grouper, table);
        }
        attributed
    }

    pub fn memory_bytes(&self) -> usize {
        get_heap_bytes(&self.deferred) + get_heap_bytes(&self.epoch)
    }
}
