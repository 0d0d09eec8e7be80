//! Detects a sum that has left 128 bits.
//!
//! Sums wrap, so that they are exact in any order whenever the total fits. A second counter adds up the high halves of
//! the addends, and so estimates the total without wrapping.

/// A high sum that [`has_overflowed`] reports whatever is added to it.
pub(super) const OVERFLOWED_HIGH_SUM: i128 = 1 << 84;

/// Returns what `addend` adds to the high sum. That may be left out for a decimal whose millionths fit 64 bits.
#[inline]
pub(super) fn get_high_half(addend: i128) -> i128 {
    addend >> 64
}

/// Returns whether the wrapped `sum` of fewer than 2^43 addends differs from their total.
pub(super) fn has_overflowed(sum: i128, high_sum: i128) -> bool {
    (high_sum - get_high_half(sum)).abs() >= 1 << 63
}

#[cfg(test)]
mod tests {
    use userseq_model::{Amount, ErrorCode, Event, EventBatch, HashRange, OwnedId, PropertyType, Schema, Value};
    use userseq_storage::Snapshot;

    use super::*;
    use crate::{Engine, Partial, ScanControl, ScanRequest};

    #[test]
    fn a_decimal_sum_is_refused_from_the_first_doubling_that_overflows() {
        let schema = Schema::with_properties([("amount", PropertyType::Decimal)]).unwrap();
        let event = Event {
            user_id: OwnedId::Integer(1),
            timestamp: 0,
            event_type: "click".to_owned(),
            event_id: OwnedId::Integer(1),
            properties: [("amount".to_owned(), Value::Integer(i64::MAX))].into(),
        };
        let snapshot = Snapshot::from_batches(&schema, &[EventBatch::from_events(&schema, &[event])]).unwrap();
        let (engine, inputs) = (Engine::new(1), [(snapshot, HashRange::FULL)]);
        let copy_partial = |partial: &Partial| postcard::from_bytes(&postcard::to_vec(partial).unwrap()).unwrap();
        let options = [r#""sum": "amount""#, r#""sum": "amount", "first_time": true"#, r#""measures": ["amount"]"#];
        for (query_id, fields) in (0..).zip(options) {
            let request = ScanRequest::new(query_id, &format!(r#"{{"type": "count", {fields}}}"#), &schema).unwrap();
            let mut partial = engine.scan(&request, &inputs, &ScanControl::new(usize::MAX)).unwrap();
            for doubling_count in 1..=30 {
                partial.merge(copy_partial(&partial));
                let code = request.finish(copy_partial(&partial), 0).err().map(|error| error.code);
                assert_eq!(code, (doubling_count > 24).then_some(ErrorCode::TooLarge), "{fields}, {doubling_count}");
            }
        }
    }

    #[test]
    fn only_a_total_beyond_128_bits_has_overflowed() {
        let addend = Amount::from_integer(i64::MAX.into()).0;
        let max_count = i128::MAX / addend;
        for count in [0, 1, max_count, max_count + 1, 2 * max_count + 1, 1 << 40] {
            for addend in [addend, -addend] {
                let is_reported = has_overflowed(addend.wrapping_mul(count), get_high_half(addend) * count);
                assert_eq!(is_reported, count > max_count, "{count} times {addend}");
            }
        }
    }
}
