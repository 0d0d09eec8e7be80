//! What the valid rows of a stream have proven so far.
//!
//! A stream cannot wait for later rows, so it reads `1.250` and the id `7.0` as a file without contrary values does. It
//! accepts no such value beside a contrary one, in either order. Each row is recorded whole or not at all, so the outcome
//! depends neither on rejected rows nor on the division of the text into chunks.

use std::borrow::Cow;
use std::collections::BTreeMap;

use parking_lot::Mutex;

use super::{Cell, LabelEvidence, MAX_NUMBER_LENGTH, NumberReadings, Problem, is_float_spelling, is_text_id};
use crate::error::RowProblem;
use crate::evidence::Evidence;
use crate::{DecimalSeparator, FloatLabels, ReadOptions};

/// The evidence of a stream; shared by its units.
#[derive(Default)]
pub(crate) struct StreamEvidence(Mutex<ColumnEvidence>);

/// The evidence of each column, by its name.
#[derive(Clone, Default)]
struct ColumnEvidence {
    numbers: BTreeMap<String, Evidence>,
    ids: BTreeMap<String, LabelEvidence>,
}

impl StreamEvidence {
    /// Records the text `numbers` and the unquoted `ids` of an otherwise valid row, as (column, text) pairs. Records
    /// nothing if it fails.
    pub(crate) fn add_row<'r>(
        &self,
        numbers: &[(&str, &str)],
        ids: impl Iterator<Item = (&'r str, &'r str)>,
        options: &ReadOptions,
    ) -> Result<(), Box<RowProblem>> {
        let mut earlier = self.0.lock();
        let mut pending = Cow::Borrowed(&*earlier);
        if options.decimal_separator.is_none() {
            for &(column, text) in numbers {
                add_number(&mut pending, &earlier, column, text)
                    .map_err(|problem| RowProblem::new(Some(column), Some(text), problem))?;
            }
        }
        if let None | Some(FloatLabels::Text) = options.float_labels {
            for (column, text) in ids {
                add_id(&mut pending, column, text)
                    .map_err(|problem| RowProblem::new(Some(column), Some(text), problem))?;
            }
        }
        if let Cow::Owned(evidence) = pending {
            *earlier = evidence;
        }
        Ok(())
    }

    pub(super) fn get_id_evidence(&self, column: &str) -> LabelEvidence {
        self.0.lock().ids.get(column).copied().unwrap_or_default()
    }
}

/// Adds the number `text` of `column` to `pending`. Fails if an ambiguous number would no longer be a fraction.
/// `earlier` is the evidence without the current row.
fn add_number(
    pending: &mut Cow<'_, ColumnEvidence>,
    earlier: &ColumnEvidence,
    column: &str,
    text: &str,
) -> Result<(), Problem> {
    let observation = Evidence::observe_separators(&NumberReadings::parse(text));
    let known = pending.numbers.get(column).copied().unwrap_or_default();
    if known | observation == known {
        return Ok(());
    }
    let columns = &mut pending.to_mut().numbers;
    columns.insert(column.to_owned(), known | observation);
    let joined = columns.values().fold(Evidence::default(), |joined, &evidence| joined | evidence);
    let unsettled_columns = columns.iter().filter(|(_, evidence)| {
        evidence.has_ambiguous_number()
            && evidence.get_decimal_separator(joined, false) != Some(DecimalSeparator::Point)
    });
    let has_assumed_fractions =
        |name: &String| earlier.numbers.get(name).is_some_and(|evidence| evidence.needs_decimal_separator());
    match unsettled_columns.map(|(name, _)| (has_assumed_fractions(name), name)).max() {
        Some(_) if observation.has_ambiguous_number() => Err(Problem::AmbiguousNumber),
        Some((true, name)) => Err(Problem::ContradictedFractions(name.as_str().into())),
        Some((false, _)) => Err(Problem::MixedSeparators),
        None => Ok(()),
    }
}

/// Adds the id `text` of `column` to `pending`. Fails if it is the first text id, and follows a float id.
#[inline]
fn add_id(pending: &mut Cow<'_, ColumnEvidence>, column: &str, text: &str) -> Result<(), Problem> {
    let reading = if is_text_id(text) {
        FloatLabels::Text
    } else if text.len() <= MAX_NUMBER_LENGTH && is_float_spelling(text) {
        FloatLabels::Integer
    } else {
        return Ok(());
    };
    match pending.ids.get(column).and_then(|evidence| evidence.find_id_reading()) {
        Some(FloatLabels::Integer) if reading == FloatLabels::Text => return Err(Problem::ContradictedFloatIds),
        Some(_) => {}
        None => pending.to_mut().ids.entry(column.to_owned()).or_default().observe_id(Cell::Bare(text)),
    }
    Ok(())
}
