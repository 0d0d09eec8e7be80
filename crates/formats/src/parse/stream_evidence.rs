//! What the rows of a stream have proven so far.
//!
//! A stream cannot wait for later rows, so it reads `1.250` and the id `7.0` as a file without contrary values does. It
//! accepts no such value beside a contrary one, in either order. Values are recorded one by one, so the outcome does not
//! depend on the division of the text into chunks.

use std::collections::BTreeMap;

use parking_lot::Mutex;

use super::{Cell, LabelEvidence, MAX_NUMBER_LENGTH, NumberReadings, Problem, is_float_spelling, is_text_id};
use crate::evidence::Evidence;
use crate::{DecimalSeparator, FloatLabels};

/// The evidence of each column of a stream, or of several streams that are one feed.
#[derive(Debug, Default)]
pub struct StreamEvidence {
    numbers: Mutex<BTreeMap<String, Evidence>>,
    ids: Mutex<BTreeMap<String, LabelEvidence>>,
}

impl StreamEvidence {
    /// Records a number of `column`. Fails, and records nothing, if an ambiguous number would no longer be a fraction.
    pub(super) fn add_number(&self, column: &str, readings: &NumberReadings<'_>) -> Result<(), Problem> {
        let observation = Evidence::observe_separators(readings);
        if observation == Evidence::default() {
            return Ok(());
        }
        let mut columns = self.numbers.lock();
        if columns.get(column).is_some_and(|&evidence| evidence | observation == evidence) {
            return Ok(());
        }
        let mut new_columns = columns.clone();
        *new_columns.entry(column.to_owned()).or_default() |= observation;
        let joined = new_columns.values().fold(Evidence::default(), |joined, &evidence| joined | evidence);
        let unsettled_column = new_columns.iter().find(|(_, evidence)| {
            evidence.has_ambiguous_number()
                && evidence.get_decimal_separator(joined, false) != Some(DecimalSeparator::Point)
        });
        match unsettled_column {
            Some(_) if observation.has_ambiguous_number() => Err(Problem::AmbiguousNumber),
            Some((name, _)) if columns[name].needs_decimal_separator() => {
                Err(Problem::ContradictedFractions(name.as_str().into()))
            }
            Some(_) => Err(Problem::MixedSeparators),
            None => {
                *columns = new_columns;
                Ok(())
            }
        }
    }

    /// Records the unquoted id `text` of `column`. Fails if it is the first text id, and follows a float id.
    #[inline]
    pub(super) fn add_id(&self, column: &str, text: &str) -> Result<(), Problem> {
        let reading = if is_text_id(text) {
            FloatLabels::Text
        } else if text.len() <= MAX_NUMBER_LENGTH && is_float_spelling(text) {
            FloatLabels::Integer
        } else {
            return Ok(());
        };
        let mut columns = self.ids.lock();
        match columns.get(column).and_then(|evidence| evidence.find_id_reading()) {
            Some(FloatLabels::Integer) if reading == FloatLabels::Text => return Err(Problem::ContradictedFloatIds),
            Some(_) => {}
            None => columns.entry(column.to_owned()).or_default().observe_id(Cell::Bare(text)),
        }
        Ok(())
    }

    pub(super) fn get_id_evidence(&self, column: &str) -> LabelEvidence {
        self.ids.lock().get(column).copied().unwrap_or_default()
    }
}
