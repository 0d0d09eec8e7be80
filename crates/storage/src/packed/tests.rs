use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::{OwnedColumn, PADDING_BYTES, PackedColumn, Packing, Rows, pack_values};

fn with_packed<T>(values: &[i64], check: impl FnOnce(PackedColumn) -> T) -> T {
    let mut bytes = Vec::new();
    let packing = pack_values(&mut values.to_vec(), &mut bytes);
    bytes.extend([0xFF; PADDING_BYTES]);
    check(PackedColumn::new(&bytes, packing))
}

#[test]
fn values_of_every_width_and_scale_round_trip() {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    for width in 0..=64 {
        for scale in [1, 3, 1000, 1 << 20] {
            let base: i64 = rng.random();
            let values: Vec<i64> = (0..rng.random_range(0..600))
                .map(|_| rng.random::<u64>().checked_shr(64 - width).unwrap_or(0))
                .map(|raw| base.wrapping_add(raw.wrapping_mul(scale) as i64))
                .collect();
            assert_eq!(with_packed(&values, |column| Vec::from_iter(column.iter_range(0..column.len()))), values);
            let (rows, mut decoded) = (rng.random_range(0..=values.len())..values.len(), Vec::new());
            with_packed(&values, |column| rows.append_values(column, &mut decoded, |value| value));
            assert_eq!(decoded, values[rows]);
        }
    }
}

#[test]
fn common_divisor_narrows_the_column() {
    let parameters = with_packed(&[5_007, 7, 255_007, 1_007], |column| (column.base(), column.scale(), column.width()));
    assert_eq!(parameters, (7, 1000, 8));
}

#[test]
fn searches_agree_with_the_standard_library() {
    let values: Vec<i64> = (0..40).map(|index| index / 3).collect();
    with_packed(&values, |column| {
        for (start, end) in (0..=40).flat_map(|end| (0..=end).map(move |start| (start, end))) {
            for target in 0..15 {
                let expected = start + values[start..end].partition_point(|&value| value < target);
                assert_eq!(column.partition_point(start..end, |value| value < target), expected);
                assert_eq!(column.gallop(start..end, |value| value < target), expected);
            }
        }
    });
}

#[test]
fn spans_of_every_width_and_length_are_written_with_zeros_between_them() {
    let mut rng = ChaCha8Rng::seed_from_u64(2);
    for width in 1..=64 {
        let (mut expected, mut spans) = (Vec::new(), Vec::new());
        for max_len in [3, 20, 1200].repeat(30) {
            let start = expected.len() + if rng.random() { rng.random_range(0..max_len) } else { 0 };
            let (end, raw) = (start + rng.random_range(0..max_len), rng.random::<u64>() >> (64 - width));
            expected.resize(start, 0);
            expected.resize(end, raw as i64);
            spans.push((start..end, raw));
        }
        expected.extend([0; 9]);
        let packing = Packing { len: expected.len(), base: 0, scale: 1, width };
        let column = OwnedColumn::from_spans(packing, |writer| {
            spans
                .iter()
                .for_each(|(span, raw)| writer.write_spans(&[span.start as i64, span.end as i64], &[0, *raw as i64]));
        });
        assert_eq!(Vec::from_iter(column.as_column().iter_range(0..expected.len())), expected, "width {width}");
    }
}
