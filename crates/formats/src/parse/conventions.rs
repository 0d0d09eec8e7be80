//! Chooses the setting under which a value is read: an option, else the stored setting, else an inferred one.
//!
//! A row *claims* each setting that it depends on. Once the row is known to be valid, its claims must agree with the
//! stored settings and with those of the write's other rows. They are then recorded in its batch, whose commit stores them.

use std::sync::Arc;

use jiff::tz::TimeZone;
use parking_lot::Mutex;
use userseq_model::{FloatLabels, IdSpelling, ParseSettings, Schema, Setting, Timestamp};

use super::Problem;
use crate::ReadOptions;
use crate::error::RowProblem;
use crate::load::Load;

/// The source of the settings that neither an option nor the dataset gives.
#[derive(Clone, Default)]
pub(crate) enum Inference {
    /// The input is a stream, so only its earlier rows are known.
    #[default]
    Stream,
    /// All rows of the load, which are surveyed at the first ambiguous value.
    Survey(Arc<Load>),
    /// Other processes read the load's other inputs. `None` until all have been surveyed.
    Remote(Option<Arc<ParseSettings>>),
}

fn merge_claims(claims: &mut ParseSettings, other: &ParseSettings) -> Result<(), Problem> {
    claims.merge(other).map(drop).map_err(|error| Problem::ContradictedSetting(error.message.into()))
}

/// Everything but its cell and its type that a value of one input depends on.
#[derive(Default)]
pub(crate) struct Conventions {
    pub options: ReadOptions,
    /// The dataset's schema, with its stored settings.
    pub schema: Schema,
    pub inference: Inference,
    /// What the valid rows of all inputs of the write have claimed so far.
    pub claims: Arc<Mutex<ParseSettings>>,
    /// The delimiter, if the input is CSV.
    pub delimiter: Option<u8>,
    /// Whether the input is CSV whose writer quotes text, so that an unquoted `NA` alone in its column is null.
    pub has_quoted_header: bool,
    /// Whether this crate wrote the input, so that its strings are already parsed.
    pub is_export: bool,
    /// Whether the input is Parquet or Arrow, where a cast to text turns null into `nan` or `None`.
    pub may_spell_null: bool,
}

impl Conventions {
    pub(super) fn get_timezone(&self) -> Option<&TimeZone> {
        self.options.timezone.as_ref()
    }

    pub(crate) fn is_table(&self) -> bool {
        self.options.table_key.is_some()
    }

    pub(crate) fn is_stream(&self) -> bool {
        matches!(self.inference, Inference::Stream)
    }

    /// Fails unless the load may have an event at `timestamp`.
    #[inline]
    pub(crate) fn check_replaced_range(&self, timestamp: Timestamp) -> Result<Timestamp, Problem> {
        let is_allowed = self.options.replaced_range.as_ref().is_none_or(|range| range.contains(&timestamp));
        if is_allowed { Ok(timestamp) } else { Err(Problem::OutsideReplacedRange) }
    }

    /// Returns whether the reserved `column` has an id such as `07`; in a stream, so far.
    pub(super) fn has_text_ids(&self, column: &str) -> Result<bool, Problem> {
        let has_text = |settings: &ParseSettings| IdSpelling::find(settings, column) == Some(IdSpelling::Text);
        Ok(match self.inference {
            _ if has_text(&self.schema.parsing) => true,
            Inference::Stream => has_text(&self.claims.lock()),
            _ => self.infer_setting(column)? == Some(FloatLabels::Text),
        })
    }

    /// Returns the value for `column` that the other rows of the write imply.
    #[inline]
    pub(super) fn infer_setting<S: Setting>(&self, column: &str) -> Result<Option<S>, Problem> {
        Ok(match &self.inference {
            Inference::Stream => S::find(&self.claims.lock(), column),
            Inference::Survey(load) => S::find(load.infer_settings(&self.schema), column),
            Inference::Remote(settings) => S::find(settings.as_ref().ok_or(Problem::NeedsSurvey)?, column),
        })
    }
}

/// Converts the cells of one batch, and records the settings that they depend on.
pub(crate) struct CellReader<'a> {
    pub conventions: &'a Conventions,
    /// The claims of the batch's valid rows.
    accepted: ParseSettings,
    /// The other claims of the current row.
    pending: Vec<PendingClaim>,
}

struct PendingClaim {
    claims: ParseSettings,
    column: String,
    value: String,
}

impl<'a> CellReader<'a> {
    pub(crate) fn new(conventions: &'a Conventions) -> Self {
        Self { conventions, accepted: ParseSettings::default(), pending: Vec::new() }
    }

    /// Returns the setting for `value` in the dataset's `column`. `proof` is the only one under which it is valid.
    #[inline]
    pub(super) fn choose_setting<S: Setting>(
        &mut self,
        (column, value): (&str, &str),
        option: Option<S>,
        proof: Option<S>,
        infer: impl FnOnce(&Conventions) -> Result<S, Problem>,
    ) -> Result<S, Problem> {
        let stored = S::find(&self.conventions.schema.parsing, column);
        let setting = option.or(proof).or(stored).map_or_else(|| infer(self.conventions), Ok)?;
        if option.is_none() || stored.is_none() || option == stored {
            self.claim_setting((column, value), setting);
        }
        Ok(setting)
    }

    /// Claims `setting` for `value` in the dataset's `column`. Each write of a table replaces all its rows, so it claims none.
    #[inline]
    pub(super) fn claim_setting<S: Setting>(&mut self, (column, value): (&str, &str), setting: S) {
        if S::find(&self.accepted, column) != Some(setting) && !self.conventions.is_table() {
            self.add_claim(column, value, setting);
        }
    }

    #[cold]
    fn add_claim(&mut self, column: &str, value: &str, setting: impl Setting) {
        let mut claims = ParseSettings::default();
        setting.store(&mut claims, column);
        self.pending.push(PendingClaim { claims, column: column.to_owned(), value: value.to_owned() });
    }

    /// Forgets the claims of an invalid row.
    #[inline]
    pub(crate) fn discard_claims(&mut self) {
        self.pending.clear();
    }

    /// Accepts all claims of a row that is otherwise valid, or none.
    #[inline]
    pub(crate) fn accept_claims(&mut self) -> Result<(), Box<RowProblem>> {
        if self.pending.is_empty() { Ok(()) } else { self.merge_pending_claims() }
    }

    /// Like [`Self::accept_claims`], for a batch that is converted by column and so is valid only as a whole. The write
    /// gets the claims with [`Self::finish`].
    #[inline]
    pub(crate) fn defer_claims(&mut self) -> Result<(), Problem> {
        while let Some(pending) = self.pending.pop() {
            merge_claims(&mut self.accepted, &pending.claims)?;
        }
        Ok(())
    }

    #[cold]
    fn merge_pending_claims(&mut self) -> Result<(), Box<RowProblem>> {
        let (mut write_claims, mut accepted) = (self.conventions.claims.lock(), self.accepted.clone());
        let mut merged = write_claims.clone();
        for PendingClaim { claims, column, value } in std::mem::take(&mut self.pending) {
            let outcome = self.check_stored_settings(&claims).and_then(|()| merge_claims(&mut merged, &claims));
            outcome
                .and_then(|()| merge_claims(&mut accepted, &claims))
                .map_err(|problem| RowProblem::new(Some(&column), Some(&value), problem))?;
        }
        (*write_claims, self.accepted) = (merged, accepted);
        Ok(())
    }

    fn check_stored_settings(&self, claims: &ParseSettings) -> Result<(), Problem> {
        merge_claims(&mut self.conventions.schema.parsing.clone(), claims)
    }

    /// Gives the write the deferred claims, and returns the settings that the batch depends on.
    pub(crate) fn finish(self) -> Result<ParseSettings, Problem> {
        self.check_stored_settings(&self.accepted)?;
        let mut write_claims = self.conventions.claims.lock();
        let mut merged = write_claims.clone();
        merge_claims(&mut merged, &self.accepted)?;
        *write_claims = merged;
        Ok(self.into_settings())
    }

    /// Returns the settings that the accepted rows depend on.
    pub(crate) fn into_settings(self) -> ParseSettings {
        self.accepted
    }
}
