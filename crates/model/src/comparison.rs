//! Decides whether two engines gave the same answer.

use std::collections::BTreeSet;

use serde::Serialize;

use crate::query::AttributionModel;
use crate::{Amount, AttributionRow, QueryResult};

/// Returns the first difference between two results.
///
/// Everything must be equal, row order included, except fractional credit: it may differ by 1e-9 relative plus 1e-6
/// absolute, and groups whose credit is that close may swap positions, also across the `limit`.
pub fn compare_results(expected: &QueryResult, actual: &QueryResult) -> Result<(), String> {
    let (mut expected, mut actual) = (expected.clone(), actual.clone());
    [&mut expected, &mut actual].into_iter().for_each(clear_marks);
    if let (
        QueryResult::Attribution { rows: expected_rows, truncated: expected_truncated, .. },
        QueryResult::Attribution { rows: actual_rows, truncated: actual_truncated, .. },
    ) = (&mut expected, &mut actual)
    {
        let models: BTreeSet<AttributionModel> =
            expected_rows.iter().chain(&*actual_rows).map(|row| row.model).collect();
        for model in models.into_iter().filter(|model| model.is_fractional()) {
            let [expected_rows, actual_rows]: [Vec<_>; 2] =
                [&mut *expected_rows, actual_rows].map(|rows| rows.extract_if(.., |row| row.model == model).collect());
            check_credit_is_present(&expected_rows, &actual_rows, *actual_truncated, "actual")?;
            check_credit_is_present(&actual_rows, &expected_rows, *expected_truncated, "expected")?;
        }
    }
    compare_json(&to_json(&expected), &to_json(&actual))
}

/// The reference does not compute `open` and `partial`.
fn clear_marks(result: &mut QueryResult) {
    match result {
        QueryResult::Count { rows, .. } => rows.iter_mut().for_each(|row| (row.open, row.partial) = (false, false)),
        QueryResult::Funnel { rows, .. } => rows.iter_mut().for_each(|row| (row.open, row.partial) = (false, false)),
        QueryResult::Retention { rows, .. } => rows.iter_mut().for_each(|row| (row.open, row.partial) = (false, false)),
        QueryResult::Attribution { rows, .. } => {
            rows.iter_mut().for_each(|row| (row.open, row.partial) = (false, false))
        }
        _ => {}
    }
}

fn is_close(left: Amount, right: Amount) -> bool {
    (left.0 - right.0).abs() <= left.0.abs().max(right.0.abs()) / 1_000_000_000 + Amount::SCALE / 1_000_000
}

/// Returns the size by which the group of `row` is ranked.
fn sum_periods(rows: &[AttributionRow], row: &AttributionRow) -> Amount {
    Amount(rows.iter().filter(|other| other.group == row.group).map(|other| other.conversions.0).sum())
}

/// Checks that each of `rows` has a close counterpart in `other_rows`, or could have been omitted there.
fn check_credit_is_present(
    rows: &[AttributionRow],
    other_rows: &[AttributionRow],
    is_other_truncated: bool,
    other_name: &str,
) -> Result<(), String> {
    let others: foldhash::HashMap<String, &AttributionRow> =
        other_rows.iter().map(|row| (to_json(&(&row.group, row.period)), row)).collect();
    if others.len() != other_rows.len() {
        return Err(format!("the {other_name} result repeats a group"));
    }
    for row in rows {
        let other = others.get(&to_json(&(&row.group, row.period)));
        let is_present = match (other, other_rows.last()) {
            (Some(other), _) => is_close(row.conversions, other.conversions) && is_close(row.value, other.value),
            (None, Some(last))
                if is_other_truncated && is_close(sum_periods(rows, row), sum_periods(other_rows, last)) =>
            {
                true
            }
            (None, _) => is_close(row.conversions, Amount(0)) && is_close(row.value, Amount(0)),
        };
        if !is_present {
            return Err(format!("row {} is {} in the {other_name} result", to_json(row), to_json(&other)));
        }
    }
    Ok(())
}

/// JSON spells a whole decimal like an integer, so it compares parsed and computed results alike.
fn to_json(value: &impl Serialize) -> String {
    serde_json::to_string(value).expect("a result serializes")
}

fn compare_json(expected: &str, actual: &str) -> Result<(), String> {
    const CONTEXT_BYTES: usize = 200;
    if expected == actual {
        return Ok(());
    }
    let offset = expected.bytes().zip(actual.bytes()).take_while(|(left, right)| left == right).count();
    let [expected, actual] = [expected, actual].map(|json| {
        &json[json.floor_char_boundary(offset.saturating_sub(CONTEXT_BYTES))
            ..json.floor_char_boundary(offset + CONTEXT_BYTES)]
    });
    Err(format!("results differ at byte {offset}:\nexpected {expected}\nactual   {actual}"))
}
