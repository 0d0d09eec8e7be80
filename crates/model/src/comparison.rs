//! Decides whether two engines gave the same answer.

use foldhash::HashMap;
use serde::Serialize;

use crate::query::{Analysis, AttributionModel, CreditMeasure};
use crate::{Amount, AttributionRow, Query, QueryResult};

/// Returns the first difference between two results of `query`.
///
/// Everything must be equal, row order included, except fractional credit: it may differ by 1e-9 relative plus 1e-6
/// absolute, and groups whose size is that close may swap positions, also across the `limit`.
pub fn compare_results(query: &Query, expected: &QueryResult, actual: &QueryResult) -> Result<(), String> {
    let (mut expected, mut actual) = (expected.clone(), actual.clone());
    if let (
        Analysis::Attribution(attribution),
        QueryResult::Attribution { rows: expected_rows, .. },
        QueryResult::Attribution { rows: actual_rows, .. },
    ) = (&query.analysis, &mut expected, &mut actual)
    {
        let measure = attribution.rank_by.unwrap_or(CreditMeasure::Conversions);
        let models_per_ranking = if attribution.rank_by.is_some() { attribution.models.len() } else { 1 };
        let is_fractional = |models: &&[AttributionModel]| models.iter().any(|model| model.is_fractional());
        for models in attribution.models.chunks(models_per_ranking).filter(is_fractional) {
            let [expected, actual] = [&mut *expected_rows, actual_rows]
                .map(|rows| Ranking::new(rows.extract_if(.., |row| models.contains(&row.model)).collect(), measure));
            expected.check_credit_is_present(&actual, query.limit, "actual")?;
            actual.check_credit_is_present(&expected, query.limit, "expected")?;
        }
    }
    compare_json(&to_json(&expected), &to_json(&actual))
}

fn compute_tolerance(magnitude: i128) -> i128 {
    magnitude / 1_000_000_000 + Amount::SCALE / 1_000_000
}

fn is_close(left: Amount, right: Amount) -> bool {
    (left.0 - right.0).abs() <= compute_tolerance(left.0.abs().max(right.0.abs()))
}

/// Returns whether two rows of one model, group and period agree.
fn is_equivalent(left: &AttributionRow, right: &AttributionRow) -> bool {
    let has_equal_credit = match left.model.is_fractional() {
        true => is_close(left.conversions, right.conversions) && is_close(left.value, right.value),
        false => (left.conversions, left.value) == (right.conversions, right.value),
    };
    has_equal_credit && (left.open, left.partial) == (right.open, right.partial)
}

/// The rows that share one `limit`: those of a model, or with `rank_by` those of all models.
struct Ranking {
    rows: Vec<AttributionRow>,
    /// For the JSON of each group, its size and the sum of the magnitudes of its rows.
    sizes: HashMap<String, (i128, i128)>,
}

impl Ranking {
    fn new(rows: Vec<AttributionRow>, measure: CreditMeasure) -> Self {
        let mut sizes: HashMap<String, (i128, i128)> = HashMap::default();
        for row in &rows {
            let Amount(credit) = if measure == CreditMeasure::Value { row.value } else { row.conversions };
            let (size, magnitude) = sizes.entry(to_json(&row.group)).or_default();
            (*size, *magnitude) = (*size + credit, *magnitude + credit.abs());
        }
        Self { rows, sizes }
    }

    /// Checks that each row has an equivalent in `other`, or could have been omitted there.
    fn check_credit_is_present(&self, other: &Self, limit: usize, other_name: &str) -> Result<(), String> {
        let get_key = |row: &AttributionRow| to_json(&(row.model, &row.group, row.period));
        let other_rows: HashMap<String, &AttributionRow> = other.rows.iter().map(|row| (get_key(row), row)).collect();
        if other_rows.len() != other.rows.len() || other.sizes.len() > limit {
            return Err(format!("the {other_name} result repeats a row or has more than {limit} groups"));
        }
        let last_size = other.sizes.values().min().filter(|_| other.sizes.len() == limit);
        let is_beyond_limit = |group: String| {
            let (size, magnitude) = self.sizes[&group];
            !other.sizes.contains_key(&group)
                && last_size.is_some_and(|last| size - last.0 <= compute_tolerance(magnitude.max(last.1)))
        };
        for row in &self.rows {
            let other_row = other_rows.get(&get_key(row));
            let is_present = match other_row {
                Some(other_row) => is_equivalent(row, other_row),
                None => {
                    is_beyond_limit(to_json(&row.group))
                        || is_equivalent(
                            row,
                            &AttributionRow { conversions: Amount(0), value: Amount(0), ..row.clone() },
                        )
                }
            };
            if !is_present {
                return Err(format!("row {} is {} in the {other_name} result", to_json(row), to_json(&other_row)));
            }
        }
        Ok(())
    }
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
