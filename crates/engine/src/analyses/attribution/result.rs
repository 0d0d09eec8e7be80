//! Turns merged credit into the rows of an attribution.

use userseq_model::query::{Attribution, AttributionModel, CreditMeasure};
use userseq_model::{AttributionRow, Credit, Query, QueryResult, Result};

use super::super::name_period;
use super::credit::{FixedCredit, ROUNDING_ERRORS, Totals};
use super::markov;
use crate::top_groups::{GroupPartial, Ranking};

/// Exceeds the number of days in the range of timestamps.
const MAX_PERIOD_COUNT: i128 = 1 << 22;

pub(super) fn list_rankings(attribution: &Attribution) -> Vec<Ranking> {
    // The Markov model relates every group to every other.
    if attribution.models.contains(&AttributionModel::Markov) {
        return Vec::new();
    }
    let period_count = if attribution.interval.is_some() { MAX_PERIOD_COUNT } else { 1 };
    let errors = ROUNDING_ERRORS.map(|error| error * period_count);
    if let Some(measure) = attribution.rank_by {
        let (offset, model_count) = (usize::from(measure == CreditMeasure::Value), attribution.models.len());
        let tolerance = errors[offset] * model_count as i128;
        return vec![Ranking { counters: 0..2 * model_count, offset, stride: 2, tolerance }];
    }
    let rank_model = |(index, model): (usize, &AttributionModel)| {
        let is_whole = matches!(model, AttributionModel::FirstTouch | AttributionModel::LastTouch);
        let tolerance = if is_whole { 0 } else { errors[0] };
        Ranking { counters: 2 * index..2 * index + 2, offset: 0, stride: 2, tolerance }
    };
    attribution.models.iter().enumerate().map(rank_model).collect()
}

pub(super) fn build_result(query: &Query, attribution: &Attribution, partial: GroupPartial) -> Result<QueryResult> {
    let GroupPartial { groups: mut table, group_pairs, totals, .. } = partial;
    let (models, value_field) = (&attribution.models, attribution.value.as_ref());
    let totals = Totals::from_counters(totals, value_field)?;
    let (Totals { all, attributed, .. }, round) = (totals, |credit| totals.round_credit(credit));
    let has_total_row = query.breakdown.is_empty() && attribution.interval.is_none();
    if has_total_row {
        table.ensure_total_row(2 * models.len());
    }
    if let Some(index) = models.iter().position(|model| *model == AttributionModel::Markov) {
        let shares = markov::compute_shares(&table, 2 * models.len(), &group_pairs, query.breakdown.len())?;
        let rows = shares.into_iter().map(|(key, share)| {
            let mut counters = vec![0; 2 * models.len()];
            counters[2 * index..][..2].copy_from_slice(&attributed.multiply(share).to_counters());
            (key, counters)
        });
        table.merge(rows.collect());
    }
    let (mut rows, mut truncated) = (Vec::new(), false);
    let find_credit = |counters: &[i128], index: usize| {
        let credit = round(FixedCredit::from_counters(&counters[2 * index..]));
        (credit != Credit::default() || has_total_row).then_some(credit)
    };
    for (index, &model) in models.iter().enumerate() {
        let (ranked_rows, is_truncated) = table.rank_rows(&query.breakdown, query.limit, |counters| {
            let Some(measure) = attribution.rank_by else { return Some(find_credit(counters, index)?.conversions.0) };
            let credits = (0..models.len()).filter_map(|index| find_credit(counters, index));
            credits.map(|credit| credit.get_measure(measure).0).reduce(i128::wrapping_add)
        });
        truncated |= is_truncated;
        rows.extend(ranked_rows.into_iter().filter_map(|row| {
            let Credit { conversions, value } = find_credit(row.counters, index)?;
            Some(AttributionRow {
                model,
                group: row.group,
                period: name_period(query, attribution.interval, row.period),
                conversions,
                value,
                open: false,
                partial: false,
            })
        }));
    }
    let mut unattributed = all;
    unattributed += -attributed;
    Ok(QueryResult::Attribution { rows, truncated, total: round(all), unattributed: round(unattributed) })
}
