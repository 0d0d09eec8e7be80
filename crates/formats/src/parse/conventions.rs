//! Settles the values that can be read in two ways: by the user's options, or else by the rest of the file.

use jiff::tz::TimeZone;
use userseq_model::Timestamp;

use super::{Cell, LabelEvidence, Problem};
use crate::survey::{LazySurvey, Survey};
use crate::{DateOrder, DecimalSeparator, ReadOptions};

/// The date and number conventions of one input.
pub(crate) struct Conventions {
    pub options: ReadOptions,
    /// Runs on the first ambiguous value. A stream, which cannot be read twice, has none.
    pub survey: Option<LazySurvey>,
    pub is_semicolon_delimited: bool,
    /// Whether the input is Parquet or Arrow from another program, where a cast to text turns null into `nan` or `None`.
    pub may_spell_null: bool,
}

impl Conventions {
    pub(super) fn get_timezone(&self) -> Option<&TimeZone> {
        self.options.timezone.as_ref()
    }

    /// Fails unless the load may have an event at `timestamp`.
    #[inline]
    pub(crate) fn check_replaced_range(&self, timestamp: Timestamp) -> Result<Timestamp, Problem> {
        let is_allowed = self.options.replaced_range.as_ref().is_none_or(|range| range.contains(&timestamp));
        if is_allowed { Ok(timestamp) } else { Err(Problem::OutsideReplacedRange) }
    }

    pub(super) fn get_declared_date_order(&self) -> Option<DateOrder> {
        self.options.date_order
    }

    pub(super) fn detect_date_order(&self) -> Option<DateOrder> {
        self.get_survey()?.get_date_order()
    }

    /// Returns the separator of `text`, a number of `column` such as `1.234` or `1,234`.
    pub(super) fn detect_decimal_separator(&self, column: &str, text: &str) -> Option<DecimalSeparator> {
        match self.get_survey() {
            Some(survey) => survey.get_decimal_separator(column),
            None => (!self.is_semicolon_delimited && !text.contains(',')).then_some(DecimalSeparator::Point),
        }
    }

    /// Returns what the values of `column` prove; in a stream, what `cell` alone does.
    pub(super) fn get_label_evidence(&self, column: &str, cell: Cell<'_>) -> LabelEvidence {
        let surveyed = self.get_survey().and_then(|survey| survey.columns.iter().find(|other| other.name == column));
        let mut evidence = surveyed.map(|column| column.label_evidence).unwrap_or_default();
        evidence.observe(cell);
        evidence
    }

    fn get_survey(&self) -> Option<&Survey> {
        // If the survey fails, so does the read of the same bytes, which reports the cause.
        self.survey.as_ref()?.as_ref().as_ref().ok()
    }
}
