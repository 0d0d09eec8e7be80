//! Judges one answer.

use anyhow::{Error, Result, ensure};
use userseq_model::query::Analysis;
use userseq_model::{Amount, AttributionRow, Credit, Query, QueryResult, compare_results};

/// Checks that `actual` equals `expected`. Fractional credit may differ within its tolerance, so its rows are also
/// checked for their order, their number and their total.
pub fn check_result(query: &Query, expected: &QueryResult, actual: &QueryResult) -> Result<()> {
    compare_results(expected, actual).map_err(Error::msg)?;
    let (Analysis::Attribution(attribution), QueryResult::Attribution { rows, truncated, total, unattributed }) =
        (&query.analysis, actual)
    else {
        return Ok(());
    };
    let get_model_index = |row: &AttributionRow| attribution.models.iter().position(|model| *model == row.model);
    let groups: Vec<&[AttributionRow]> =
        rows.chunk_by(|left, right| (left.model, &left.group) == (right.model, &right.group)).collect();
    let sum_conversions = |rows: &[AttributionRow]| rows.iter().map(|row| row.conversions.0).sum::<i128>();
    ensure!(
        groups.is_sorted_by_key(|rows| (get_model_index(&rows[0]), -sum_conversions(rows)))
            && groups.iter().all(|rows| rows.is_sorted_by_key(|row| row.period)),
        "rows are not ordered by model, then by their group's conversions, then by period: {rows:?}"
    );
    for model in &attribution.models {
        let model_rows: Vec<&AttributionRow> = rows.iter().filter(|row| row.model == *model).collect();
        let group_count = groups.iter().filter(|rows| rows[0].model == *model).count();
        ensure!(group_count <= query.limit, "{model:?} has {group_count} groups, above limit {}", query.limit);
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
