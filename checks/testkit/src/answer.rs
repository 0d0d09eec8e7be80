//! Judges one answer.

use std::collections::BTreeMap;

use anyhow::{Error, Result, ensure};
use userseq_model::query::{Analysis, CreditMeasure};
use userseq_model::{Amount, AttributionRow, Credit, Query, QueryResult, Value, compare_results};

/// Checks that `actual` equals `expected`. Fractional credit may differ within its tolerance, so its rows are also
/// checked for their order, their number and their total.
pub fn check_result(query: &Query, expected: &QueryResult, actual: &QueryResult) -> Result<()> {
    compare_results(query, expected, actual).map_err(Error::msg)?;
    let (Analysis::Attribution(attribution), QueryResult::Attribution { rows, truncated, total, unattributed }) =
        (&query.analysis, actual)
    else {
        return Ok(());
    };
    let get_model_index = |row: &AttributionRow| attribution.models.iter().position(|model| *model == row.model);
    // With `rank_by`, a group has one size for all models.
    let get_size_key = |row: &AttributionRow| (attribution.rank_by.is_none().then_some(row.model), row.group.clone());
    let mut sizes: BTreeMap<_, i128> = BTreeMap::new();
    for row in rows {
        let credit = if attribution.rank_by == Some(CreditMeasure::Value) { row.value } else { row.conversions };
        *sizes.entry(get_size_key(row)).or_default() += credit.0;
    }
    let get_sort_key = |row: &AttributionRow| {
        // JSON spells a whole decimal like an integer.
        let values = row.group.iter().map(|value| value.to_amount().map_or_else(|| value.clone(), Value::Decimal));
        (get_model_index(row), -sizes[&get_size_key(row)], Vec::from_iter(values), row.period)
    };
    ensure!(
        rows.is_sorted_by_key(get_sort_key),
        "rows are not ordered by model, then by their group's size and value, then by period: {rows:?}"
    );
    for model in &attribution.models {
        let model_rows: Vec<&AttributionRow> = rows.iter().filter(|row| row.model == *model).collect();
        let is_split = !query.breakdown.is_empty() || attribution.interval.is_some();
        ensure!(is_split || model_rows.len() == 1, "{model:?} has {} rows without a breakdown", model_rows.len());
        ensure!(
            *truncated || is_credit_conserved(&model_rows, *unattributed, *total),
            "the rows of {model:?} plus {unattributed:?} do not add up to {total:?}: {model_rows:?}"
        );
    }
    Ok(())
}

fn is_credit_conserved(rows: &[&AttributionRow], unattributed: Credit, total: Credit) -> bool {
    let adds_up = |parts: Vec<Amount>, expected: Amount| {
        let tolerance: i128 = parts.iter().map(|part| part.0.abs() / 1_000_000_000 + Amount::SCALE / 1_000_000).sum();
        (parts.iter().map(|part| part.0).sum::<i128>() - expected.0).abs() <= tolerance
    };
    adds_up(rows.iter().map(|row| row.conversions).chain([unattributed.conversions]).collect(), total.conversions)
        && adds_up(rows.iter().map(|row| row.value).chain([unattributed.value]).collect(), total.value)
}
