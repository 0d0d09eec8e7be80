//! One pass over a whole input that records what its values prove: property types, date order, decimal separators.
//!
//! It runs at most once per input, and only to infer a schema or to settle an ambiguous value.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, LazyLock};

use jiff::civil::Date;
use serde::{Deserialize, Serialize};
use userseq_model::{Property, PropertyType, Schema};

use crate::arrow::{ArrowColumn, get_header};
use crate::binding::find_property;
use crate::error::shorten_text;
use crate::evidence::Evidence;
use crate::limits::MAX_COLUMN_COUNT;
use crate::names::{ColumnNames, Reserved, Role, fold_name};
use crate::parallel::map_in_parallel;
use crate::parse::{Cell, DateReadings, LabelEvidence, MAX_NUMBER_LENGTH, is_null_key, parse_plain_date};
use crate::reader::{Block, BlockReader, Descriptor, Layout};
use crate::source::Source;
use crate::unit::stop_after_error;
use crate::{DateOrder, DecimalSeparator, Error, Input, Result};

/// The key of the schema metadata in which a slice of a frame carries the [`Survey`] of other slices, as JSON.
const FRAME_SURVEY_KEY: &str = "userseq.survey";

/// A survey that runs on first use.
pub(crate) type LazySurvey = Arc<LazyLock<Result<Survey>, Box<dyn FnOnce() -> Result<Survey> + Send>>>;

/// The joined surveys of the inputs of one load, which run on first use. Files with another delimiter have another
/// writer, so each delimiter has its own.
pub(crate) type LazyLoadSurvey = Arc<LazyLock<LoadSurvey, Box<dyn FnOnce() -> LoadSurvey + Send>>>;
pub(crate) type LoadSurvey = BTreeMap<Option<u8>, Survey>;

pub(crate) fn join_surveys_lazily(inputs: &[Input]) -> LazyLoadSurvey {
    let surveys = Vec::from_iter(inputs.iter().map(|input| input.survey.clone()));
    Arc::new(LazyLock::new(Box::new(move || {
        // If a survey fails, so does the read of the same bytes, which reports the cause.
        join_surveys(surveys.iter().filter_map(|survey| (***survey).as_ref().ok()))
    })))
}

/// Joins the `surveys` of single files.
pub(crate) fn join_surveys<'a>(surveys: impl Iterator<Item = &'a Survey>) -> LoadSurvey {
    let (mut joined, mut repeated_keys) = (LoadSurvey::new(), BTreeSet::new());
    for survey in surveys {
        let new_survey = || Survey { delimiter: survey.delimiter, ..Survey::default() };
        joined.entry(survey.delimiter).or_insert_with(new_survey).merge(survey.clone());
        let mut keys = BTreeSet::new();
        repeated_keys
            .extend(survey.columns.iter().flat_map(ColumnSurvey::list_keys).filter_map(|key| keys.replace(key)));
    }
    joined.values_mut().for_each(|survey| survey.merge_similar_columns(&repeated_keys));
    joined
}

/// What every spelling of a column's name has in common.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum ColumnKey {
    Reserved(&'static str),
    ReservedSource(String),
    Property(String),
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ColumnSurvey {
    /// The column's name in the file.
    pub name: String,
    pub role: Role,
    pub evidence: Evidence,
    pub label_evidence: LabelEvidence,
    /// The row number and the start of the first value that only a `string` can hold.
    #[serde(skip)]
    pub first_text: Option<(u64, String)>,
    /// Whether some date is valid only in this order.
    has_day_first_date: bool,
    has_month_first_date: bool,
    /// Whether some date depends on the order.
    has_ambiguous_date: bool,
    /// In the key of a lookup table, the first spelling of each date, for the day-first and the month-first order.
    #[serde(skip)]
    date_spellings: [BTreeMap<Date, String>; 2],
    /// Whether the key of a lookup table has one date in two spellings.
    #[serde(skip)]
    pub has_repeated_date: bool,
    /// Whether an unquoted CSV key has spaces around it.
    #[serde(skip)]
    pub has_untrimmed_key: bool,
    /// Whether a key is a [`Cell::String`].
    #[serde(skip)]
    pub has_string_key: bool,
}

impl ColumnSurvey {
    /// Returns the column's keys in order of preference. The second one distinguishes the columns of `--user-id`.
    fn list_keys(&self) -> Vec<ColumnKey> {
        match &self.role {
            Role::Reserved(reserved) => {
                vec![ColumnKey::Reserved(reserved.name()), ColumnKey::ReservedSource(fold_name(&self.name).collect())]
            }
            Role::Property { spelling, .. } => vec![ColumnKey::Property(fold_name(spelling).collect())],
            Role::Dropped => Vec::new(),
        }
    }

    fn merge_evidence(&mut self, other: &Self) {
        self.evidence |= other.evidence;
        self.label_evidence.merge(other.label_evidence);
        self.has_day_first_date |= other.has_day_first_date;
        self.has_month_first_date |= other.has_month_first_date;
        self.has_ambiguous_date |= other.has_ambiguous_date;
        self.has_repeated_date |= other.has_repeated_date;
        self.has_untrimmed_key |= other.has_untrimmed_key;
        self.has_string_key |= other.has_string_key;
        for (order_index, spellings) in other.date_spellings.iter().enumerate() {
            spellings.iter().for_each(|(date, text)| self.add_date_spelling(order_index, *date, text));
        }
    }

    fn add_date_spelling(&mut self, order_index: usize, date: Date, text: &str) {
        self.has_repeated_date |=
            self.date_spellings[order_index].entry(date).or_insert_with(|| text.to_owned()) != text;
    }
}

impl ColumnSurvey {
    /// Returns whether the column's own dates are valid in exactly one order.
    pub(crate) fn proves_date_order(&self) -> bool {
        self.has_day_first_date != self.has_month_first_date
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Survey {
    /// In order of first appearance.
    pub columns: Vec<ColumnSurvey>,
    pub delimiter: Option<u8>,
    /// Whether the column of `user_id` is the key of a lookup table, and so has the values of a property.
    has_property_key: bool,
}

impl Survey {
    /// Malformed rows are skipped; reading reports them.
    pub(crate) fn run(descriptor: &Descriptor, source: &Source) -> Result<Self> {
        let reader = BlockReader::open_source(descriptor, source)?;
        let (header, delimiter) = (reader.layout.get_header(), reader.layout.get_delimiter());
        let has_property_key = descriptor.options.table_key_type.is_some();
        let names = ColumnNames::new(&header, &descriptor.options);
        let new_survey = || Self { delimiter, has_property_key, ..Self::default() };
        let parts = map_in_parallel(stop_after_error(reader.blocks), |block| {
            let mut part = new_survey();
            part.add_block(&descriptor.name, &names, block?.0)?;
            Ok(part)
        })?;
        let mut survey = new_survey();
        survey.add_columns(&names, &header);
        for part in parts.into_iter().chain(decode_frame_survey(&descriptor.name, &reader.layout)?) {
            survey.merge(part);
            if survey.columns.len() > MAX_COLUMN_COUNT {
                let message = format!("the rows exceed the limit of {MAX_COLUMN_COUNT} columns");
                return Err(Error::TooLarge { input: descriptor.name.clone(), message });
            }
        }
        Ok(survey)
    }

    pub(crate) fn proves_both_date_orders(&self) -> bool {
        self.proves_date_order(DateOrder::DayFirst) && self.proves_date_order(DateOrder::MonthFirst)
    }

    pub(crate) fn proves_date_order(&self, order: DateOrder) -> bool {
        self.columns.iter().any(|column| match order {
            DateOrder::DayFirst => column.has_day_first_date,
            DateOrder::MonthFirst => column.has_month_first_date,
        })
    }

    /// Returns whether a value is read by the result of [`Self::get_date_order`].
    pub(crate) fn needs_date_order(&self) -> bool {
        self.columns
            .iter()
            .any(|column| column.has_ambiguous_date && column.label_evidence.are_dates_text() != Some(true))
    }

    /// Returns the order that the timestamps prove, or else the one that the dates in properties do.
    pub(crate) fn get_date_order(&self) -> Option<DateOrder> {
        let get_proofs = |column: &ColumnSurvey| (column.has_day_first_date, column.has_month_first_date);
        let timestamps = self.columns.iter().find(|column| column.role == Role::Reserved(Reserved::Timestamp));
        let all_proofs =
            self.columns.iter().map(get_proofs).fold((false, false), |all, next| (all.0 | next.0, all.1 | next.1));
        match timestamps.map(get_proofs).filter(|proofs| proofs.0 | proofs.1).unwrap_or(all_proofs) {
            (true, false) => Some(DateOrder::DayFirst),
            (false, true) => Some(DateOrder::MonthFirst),
            _ => None,
        }
    }

    pub(crate) fn find_column(&self, name: &str) -> Option<&ColumnSurvey> {
        self.columns.iter().find(|column| column.name == name)
    }

    /// Returns the evidence of the columns that have no text, and for whose role `is_string` is false.
    pub(crate) fn join_number_evidence(&self, is_string: impl Fn(&Role) -> bool) -> Evidence {
        let numeric_columns =
            self.columns.iter().filter(|column| !column.evidence.has_text() && !is_string(&column.role));
        numeric_columns.fold(Evidence::default(), |evidence, column| evidence | column.evidence)
    }

    /// Like [`Self::join_number_evidence`], for a dataset of `schema`, in whose numeric properties `12.750.000` is a number.
    pub(crate) fn join_typed_number_evidence(&self, schema: &Schema) -> Evidence {
        let get_type = |role: &Role| find_role_property(schema, role).map(|property| property.property_type);
        let evidence = self.join_number_evidence(|role| get_type(role) == Some(PropertyType::String));
        self.columns
            .iter()
            .filter(|column| matches!(get_type(&column.role), Some(PropertyType::Integer | PropertyType::Decimal)))
            .fold(evidence, |evidence, column| evidence | column.evidence.keep_point_groups())
    }

    /// `number_evidence` comes from [`Self::join_number_evidence`].
    pub(crate) fn get_decimal_separator(&self, column: &str, number_evidence: Evidence) -> Option<DecimalSeparator> {
        self.find_column(column)?.evidence.get_decimal_separator(number_evidence, self.delimiter == Some(b';'))
    }

    fn add_block(&mut self, input: &str, names: &ColumnNames, block: Block) -> Result<()> {
        match block {
            Block::Text { syntax, chunk } => syntax.visit_records(&chunk, |record| {
                if let Ok(row) = record.row {
                    self.add_columns(names, row.header);
                    let is_timestamp = |index: usize| self.columns[index].role == Role::Reserved(Reserved::Timestamp);
                    let timestamp = row.cells().find(|(column_index, _)| is_timestamp(*column_index));
                    let has_quoted_timestamp = matches!(timestamp, Some((_, Cell::Quoted(_))));
                    for (column_index, cell) in row.cells() {
                        // In such a row, `BatchBuilder` reads a quoted id like an unquoted one.
                        let is_unquoted = has_quoted_timestamp
                            && matches!(
                                self.columns[column_index].role,
                                Role::Reserved(Reserved::UserId | Reserved::EventId)
                            );
                        self.add_cell(column_index, if is_unquoted { cell.remove_quotes() } else { cell }, record.line);
                    }
                }
                Ok(())
            }),
            Block::Arrow { batches, mut first_row } => stop_after_error(batches).try_for_each(|batch| {
                let batch = batch?;
                self.add_columns(names, &get_header(batch.schema_ref()));
                for (column_index, (field, array)) in
                    batch.schema_ref().fields().iter().zip(batch.columns()).enumerate()
                {
                    if self.columns[column_index].role != Role::Dropped {
                        let column = ArrowColumn::new(field, array).map_err(|cause| Error::from_input(input, cause))?;
                        (0..batch.num_rows())
                            .for_each(|row| self.add_cell(column_index, column.get_cell(row), first_row + row as u64));
                    }
                }
                first_row += batch.num_rows() as u64;
                Ok(())
            }),
        }
    }

    /// Adds the columns by which `header` has grown.
    #[inline]
    fn add_columns(&mut self, names: &ColumnNames, header: &[String]) {
        for name in &header[self.columns.len()..] {
            let (role, evidence) = (names.get_role(name), Evidence::default());
            self.columns.push(ColumnSurvey {
                name: name.clone(),
                role,
                evidence,
                label_evidence: LabelEvidence::default(),
                first_text: None,
                has_day_first_date: false,
                has_month_first_date: false,
                has_ambiguous_date: false,
                date_spellings: Default::default(),
                has_repeated_date: false,
                has_untrimmed_key: false,
                has_string_key: false,
            });
        }
    }

    #[inline]
    fn add_cell(&mut self, column_index: usize, cell: Cell<'_>, row: u64) {
        let column = &mut self.columns[column_index];
        if matches!(column.role, Role::Reserved(Reserved::UserId)) {
            column.has_untrimmed_key |= matches!(cell, Cell::Bare(text) if text.trim_ascii().len() < text.len());
            column.has_string_key |= matches!(cell, Cell::String(_));
        }
        match (&column.role, cell) {
            // Most values of a wide file are words in columns that are known to be text.
            (Role::Property { .. }, Cell::Bare(text) | Cell::Quoted(text) | Cell::String(text))
                if column.first_text.is_some() && is_plain_text(text) =>
            {
                column.label_evidence.observe(Cell::String(text));
            }
            (Role::Reserved(Reserved::UserId), _) if !self.has_property_key => column.label_evidence.observe_id(cell),
            (Role::Reserved(Reserved::EventId), _) => column.label_evidence.observe_id(cell),
            (Role::Property { .. } | Role::Reserved(Reserved::UserId), _) => {
                let evidence = Evidence::observe(cell, self.delimiter == Some(b';'));
                if evidence.has_text() && column.first_text.is_none() {
                    column.first_text = cell.format_value().map(|text| (row, shorten_text(&text)));
                }
                column.evidence |= evidence;
                column.label_evidence.observe(cell);
                if let Cell::Bare(text) = cell {
                    let readings = parse_plain_date(text.trim_ascii());
                    if let Some(readings) =
                        readings.filter(|_| self.has_property_key && column.role == Role::Reserved(Reserved::UserId))
                    {
                        for (order_index, date) in [readings.day_first, readings.month_first].into_iter().enumerate() {
                            date.inspect(|date| column.add_date_spelling(order_index, *date, text.trim_ascii()));
                        }
                    }
                    self.add_date(readings, column_index);
                }
            }
            (Role::Reserved(Reserved::Timestamp), Cell::Bare(text) | Cell::Quoted(text) | Cell::String(text)) => {
                self.add_date(DateReadings::parse(text.trim_ascii()), column_index);
            }
            _ => {}
        }
    }

    #[inline]
    fn add_date(&mut self, readings: Option<DateReadings>, column_index: usize) {
        let column = &mut self.columns[column_index];
        column.has_day_first_date |= readings.is_some_and(|readings| readings.month_first.is_none());
        column.has_month_first_date |= readings.is_some_and(|readings| readings.day_first.is_none());
        let dates = readings.and_then(|readings| readings.day_first.zip(readings.month_first));
        column.has_ambiguous_date |= dates.is_some_and(|(day_first, month_first)| day_first != month_first);
    }

    /// Gives each column the evidence of the other spellings of its name. Those with one of `repeated_keys` are distinct
    /// columns, since one file has two of them.
    fn merge_similar_columns(&mut self, repeated_keys: &BTreeSet<ColumnKey>) {
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for column in &mut self.columns {
            if let Some(key) = column.list_keys().into_iter().find(|key| !repeated_keys.contains(key)) {
                groups.entry(key).or_default().push(column);
            }
        }
        for (first, others) in groups.values_mut().filter_map(|group| group.split_first_mut()) {
            others.iter().for_each(|other| first.merge_evidence(other));
            others.iter_mut().for_each(|other| other.merge_evidence(first));
        }
    }

    /// Adds the survey of later rows.
    fn merge(&mut self, later: Self) {
        for later_column in later.columns {
            match self.columns.iter_mut().find(|column| column.name == later_column.name) {
                Some(column) => {
                    column.merge_evidence(&later_column);
                    column.first_text = column.first_text.take().or(later_column.first_text);
                }
                None => self.columns.push(later_column),
            }
        }
    }
}

fn decode_frame_survey(input: &str, layout: &Layout) -> Result<Option<Survey>> {
    let Layout::Arrow(schema) = layout else { return Ok(None) };
    let Some(json) = schema.metadata().get(FRAME_SURVEY_KEY) else { return Ok(None) };
    let has_same_columns = |survey: &Survey| survey.columns.iter().map(|column| &column.name).eq(&get_header(schema));
    let describe =
        || Error::from_input(input, format!("the metadata {FRAME_SURVEY_KEY} is no survey of these columns"));
    serde_json::from_str(json).ok().filter(has_same_columns).map(Some).ok_or_else(describe)
}

pub(crate) fn find_role_property<'a>(schema: &'a Schema, role: &Role) -> Option<&'a Property> {
    let Role::Property { name, spelling } = role else { return None };
    find_property(schema, name, spelling).map(|index| &schema.properties[index])
}

/// Returns whether `text` is certainly no number, version, date or word for null.
#[inline]
fn is_plain_text(text: &str) -> bool {
    text.len() > MAX_NUMBER_LENGTH
        || (text.as_bytes().first().is_some_and(u8::is_ascii_alphabetic) && !is_null_key(text))
}
