//! Settles the values that can be read in two ways: by the user's options, or else by the other rows of the load.
//!
//! A load that proves both conventions may have several writers. It settles a value only as the value's own file does.

use std::sync::OnceLock;

use jiff::tz::TimeZone;
use userseq_model::{Schema, Timestamp};

use super::{LabelEvidence, Problem, StreamEvidence};
use crate::evidence::Evidence;
use crate::survey::{LazyLoadSurvey, LazySurvey, Survey};
use crate::{DateOrder, DecimalSeparator, ReadOptions};

/// The date and number conventions of one input.
#[derive(Default)]
pub(crate) struct Conventions {
    pub options: ReadOptions,
    /// Runs on the first ambiguous value. A stream, which cannot be read twice, has none.
    pub survey: Option<LazyLoadSurvey>,
    /// The survey of this input alone.
    pub file_survey: Option<LazySurvey>,
    /// What the earlier rows prove, if the input is a stream of one writer.
    pub stream_evidence: Option<StreamEvidence>,
    /// The delimiter, if the input is CSV.
    pub delimiter: Option<u8>,
    /// Whether the input is CSV whose writer quotes text, so that an unquoted `NA` alone in its column is null.
    pub has_quoted_header: bool,
    /// Whether the input is Parquet or Arrow from another program, where a cast to text turns null into `nan` or `None`.
    pub may_spell_null: bool,
    /// The dataset's schema. Its `string` properties have no numbers, whatever their values look like.
    pub schema: Schema,
    /// What the numbers of the other columns prove.
    pub number_evidence: OnceLock<Evidence>,
    /// Like `number_evidence`, for this input alone.
    pub file_number_evidence: OnceLock<Evidence>,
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
        let survey = self.get_survey()?;
        survey.get_date_order().filter(|order| {
            !survey.proves_both_date_orders() || self.get_file_survey().and_then(Survey::get_date_order) == Some(*order)
        })
    }

    /// Returns the separator of `text`, a number of `column` such as `1.234` or `1,234`.
    pub(super) fn detect_decimal_separator(&self, column: &str, text: &str) -> Option<DecimalSeparator> {
        let Some(survey) = self.get_survey() else {
            return (self.delimiter != Some(b';') && !text.contains(',')).then_some(DecimalSeparator::Point);
        };
        if self.options.has_legacy_numbers {
            let numeric_columns = survey.columns.iter().filter(|column| !column.evidence.has_text());
            let file_evidence =
                numeric_columns.fold(Evidence::default(), |evidence, column| evidence | column.evidence);
            let evidence = survey.find_column(column)?.evidence;
            return evidence.get_legacy_decimal_separator(file_evidence, self.delimiter == Some(b';'));
        }
        let evidence = *self.number_evidence.get_or_init(|| survey.join_typed_number_evidence(&self.schema));
        let detect_in_file = || {
            let survey = self.get_file_survey()?;
            survey.get_decimal_separator(
                column,
                *self.file_number_evidence.get_or_init(|| survey.join_typed_number_evidence(&self.schema)),
            )
        };
        survey
            .get_decimal_separator(column, evidence)
            .filter(|separator| !evidence.proves_both_separators() || detect_in_file() == Some(*separator))
    }

    /// Returns what the ids of `column` prove; in a stream, those so far.
    pub(super) fn get_id_evidence(&self, column: &str) -> LabelEvidence {
        match &self.stream_evidence {
            Some(evidence) => evidence.get_id_evidence(column),
            None => self.get_label_evidence(column).unwrap_or_default(),
        }
    }

    /// Returns what the values of `column` prove; `None` in a stream.
    pub(super) fn get_label_evidence(&self, column: &str) -> Option<LabelEvidence> {
        Some(self.get_survey()?.find_column(column).map(|column| column.label_evidence).unwrap_or_default())
    }

    /// Returns whether the dates of `column` show their order without an option or another column.
    pub(crate) fn proves_date_order(&self, column: &str) -> bool {
        self.get_survey().and_then(|survey| survey.find_column(column)).is_some_and(|column| column.proves_date_order())
    }

    /// Returns whether `column` is the key of a lookup table, and has one date in two spellings.
    pub(crate) fn has_repeated_date(&self, column: &str) -> bool {
        self.get_survey().and_then(|survey| survey.find_column(column)).is_some_and(|column| column.has_repeated_date)
    }

    fn get_file_survey(&self) -> Option<&Survey> {
        (***self.file_survey.as_ref()?).as_ref().ok()
    }

    fn get_survey(&self) -> Option<&Survey> {
        self.survey.as_ref()?.get(&self.delimiter)
    }
}
