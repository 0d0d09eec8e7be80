//! The evidence of a load whose parts are read by several processes.
//!
//! Objects can be read again, so their readers share one joined survey. The files of `load-add` cannot, so each part
//! lists its readings, and the load refuses one that contradicts an earlier part.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, LazyLock};

use serde_json::Value;
use userseq_model::{Property, PropertyType, Schema};

use crate::arrow::infer_property_type;
use crate::evidence::Evidence;
use crate::infer::get_survey;
use crate::names::{ColumnNames, Reserved, Role, is_same_name};
use crate::reader::Layout;
use crate::survey::{ColumnSurvey, LoadSurvey, Survey, find_role_property, join_surveys};
use crate::{DateOrder, DecimalSeparator, Error, FloatLabels, Input, ReadOptions, Result};

const SURVEY_NAME: &str = "load_survey";
const FLOAT_LABELS_FIX: &str = "pass --float-labels with every part";
/// The columns that settle a number whose own column proves no separator.
const ALL_NUMBERS: &str = "the numeric columns";

impl Input {
    /// Reads the whole input, and returns what its values prove, for [`Self::join_part_surveys`].
    pub fn encode_survey(&self) -> Result<Value> {
        serde_json::to_value(get_survey(self)?).map_err(Error::from_write)
    }

    /// Settles the input's ambiguous values by `load_survey`, which is the result of [`Self::join_part_surveys`].
    pub fn set_load_survey(&mut self, load_survey: Value) -> Result<()> {
        let surveys: Vec<Survey> = decode_value(load_survey)?;
        let index_surveys = move || surveys.into_iter().map(|survey| (survey.delimiter, survey)).collect();
        self.load_survey = Some(Arc::new(LazyLock::new(Box::new(index_surveys))));
        Ok(())
    }

    /// Returns a flag that is set once a value depends on the other rows of the load. The batches and errors of the
    /// input are void from then on.
    pub fn detect_survey_use(&mut self) -> Arc<AtomicBool> {
        let is_used = Arc::new(AtomicBool::new(false));
        let flag = Arc::clone(&is_used);
        let set_flag = move || {
            flag.store(true, Ordering::Relaxed);
            LoadSurvey::new()
        };
        self.load_survey = Some(Arc::new(LazyLock::new(Box::new(set_flag))));
        is_used
    }

    /// Returns whether the other inputs of the load decide if a column is an `integer`, as they do for `1.234`.
    pub fn do_types_need_load_survey(&self) -> Result<bool> {
        if self.descriptor.options.decimal_separator.is_some() || matches!(self.open_reader()?.layout, Layout::Arrow(_))
        {
            return Ok(false);
        }
        let mut evidence = get_survey(self)?.columns.iter().map(|column| column.evidence);
        Ok(evidence.any(|evidence| evidence.needs_decimal_separator() && !evidence.has_text()))
    }

    /// Joins the results of [`Self::encode_survey`] for all inputs of a load.
    pub fn join_part_surveys(surveys: Vec<Value>) -> Result<Value> {
        let surveys: Vec<Survey> = decode_value(surveys.into())?;
        serde_json::to_value(Vec::from_iter(join_surveys(surveys.iter()).into_values())).map_err(Error::from_write)
    }

    /// Returns the readings of `inputs` that the rows of another part could overturn, or that overturn
    /// those of another part. Each key describes some values, and the fix if two parts differ on them.
    /// An empty reading means that the parts need not agree on its key.
    pub fn list_part_readings(inputs: &[Self], schema: &Schema) -> Result<BTreeMap<String, String>> {
        let mut surveys = Vec::new();
        for input in inputs {
            if input.may_have_ambiguous_values(schema)? {
                surveys.push(get_survey(input)?);
            }
        }
        let mut readings = BTreeMap::new();
        for (name, is_text) in inputs.iter().flat_map(Self::list_null_word_readings) {
            let key = format!("the directory {name}=NULL; add it in one part with the directory of Hive's null marker");
            readings.insert(key, if is_text { "text" } else { "null" }.to_owned());
        }
        let Some(options) = inputs.first().map(|input| &input.descriptor.options) else { return Ok(readings) };
        for survey in join_surveys(surveys.into_iter()).values() {
            ReadingCollector { survey, options, readings: &mut readings }.add_survey(schema);
        }
        Ok(readings)
    }

    /// Returns false for Parquet and Arrow, unless a timestamp, a number or an untyped property is stored as a string.
    pub(crate) fn may_have_ambiguous_values(&self, schema: &Schema) -> Result<bool> {
        let layout = self.open_reader()?.layout;
        let Layout::Arrow(arrow_schema) = &layout else { return Ok(true) };
        let names = ColumnNames::new(&layout.get_header(), &self.descriptor.options);
        let text_fields = arrow_schema.fields().iter().filter(|field| {
            !field.data_type().is_temporal() && infer_property_type(field.data_type()) == PropertyType::String
        });
        Ok(text_fields.map(|field| names.get_role(field.name())).any(|role| {
            role == Role::Reserved(Reserved::Timestamp)
                || find_role_property(schema, &role).is_some_and(|property| {
                    !matches!(property.property_type, PropertyType::String | PropertyType::Boolean)
                })
        }))
    }
}

/// Lists the readings of a part's files that have one delimiter.
struct ReadingCollector<'a> {
    survey: &'a Survey,
    options: &'a ReadOptions,
    readings: &'a mut BTreeMap<String, String>,
}

impl ReadingCollector<'_> {
    fn add_survey(&mut self, schema: &Schema) {
        let Self { survey, options, .. } = *self;
        if options.date_order.is_none() {
            let own_order = survey.get_date_order();
            let is_proven = |order| own_order.map_or_else(|| survey.proves_date_order(order), |own| own == order);
            let orders = [DateOrder::DayFirst, DateOrder::MonthFirst];
            for (subject, order) in list_claims(orders, is_proven, own_order.filter(|_| survey.needs_date_order())) {
                let values = format!("the date order {:?}", subject.name());
                self.add_reading(&values, "pass --date-order with every part", order.name());
            }
        }
        let number_evidence = survey.join_typed_number_evidence(schema);
        self.add_separators(ALL_NUMBERS, number_evidence, None);
        for column in &survey.columns {
            if let Role::Reserved(reserved @ (Reserved::UserId | Reserved::EventId)) = column.role {
                // Each of several columns of `--user-id` has its own evidence.
                let sources = &options.user_id_columns;
                let source = sources.iter().find(|name| sources.len() > 1 && is_same_name(name, &column.name));
                let name = source.map_or(reserved.name(), String::as_str);
                let reading = column.label_evidence.find_id_reading();
                self.add_float_labels(name, reading);
                // The option `text` applies only beside text ids, and those of another part are not visible.
                if let Some(reading) = reading.filter(|_| options.float_labels == Some(FloatLabels::Text)) {
                    let values = format!("ids such as 7.0 in column {name:?}");
                    self.add_reading(&values, "add these files as one part", reading.name());
                }
            } else if let Some(property) = find_role_property(schema, &column.role) {
                self.add_property(property, column, number_evidence);
            }
        }
    }

    fn add_property(&mut self, property: &Property, column: &ColumnSurvey, number_evidence: Evidence) {
        let (name, evidence) = (&property.name, column.evidence);
        let is_untyped = property.property_type == PropertyType::Unknown;
        let property_type = match is_untyped {
            true => evidence.resolve(self.options.decimal_separator).get_property_type(),
            false => property.property_type,
        };
        let null_word_reading = match property_type {
            PropertyType::String if is_untyped || evidence.has_null_word() => Some("text"),
            PropertyType::Unknown if evidence.has_null_word() => Some("null"),
            _ => None,
        };
        if let Some(reading) = null_word_reading {
            // The files of every format decide the type together.
            let key = format!("words such as NULL in column {name:?}; declare the type of the property");
            self.readings.insert(key, reading.to_owned());
        }
        if property_type == PropertyType::String {
            if let Some(is_text) = column.label_evidence.are_dates_text().filter(|_| self.survey.delimiter.is_some()) {
                let values = format!("values such as 13/03/2026 in column {name:?}");
                self.add_reading(
                    &values,
                    "quote them, or add these files as one part",
                    if is_text { "text" } else { "date" },
                );
            }
            self.add_float_labels(name, column.label_evidence.find_label_reading());
        } else {
            let separator = self.survey.get_decimal_separator(&column.name, number_evidence);
            let chosen = separator.filter(|_| evidence.has_ambiguous_number());
            self.add_separators(&format!("column {name:?}"), evidence, chosen);
            if evidence.needs_decimal_separator() {
                self.add_separators(ALL_NUMBERS, Evidence::default(), chosen);
            }
        }
        // Another part may make an untyped property a `string`.
        if matches!(property_type, PropertyType::String | PropertyType::Unknown)
            && self.survey.delimiter.is_some()
            && self.options.float_labels.is_none()
        {
            let reading = match column.label_evidence.find_decisive_nulls() {
                Some(true) => "ambiguous",
                Some(false) => FloatLabels::Text.name(),
                // A value such as `17.1` makes the nulls of every part irrelevant.
                None if column.label_evidence.find_label_reading() == Some(FloatLabels::Text) => "",
                None => return,
            };
            let values = format!("values such as 7.0 beside nulls in column {name:?}");
            self.add_reading(&values, FLOAT_LABELS_FIX, reading);
        }
    }

    /// Adds the separators that `evidence` proves for `columns`, and the one that is `chosen` for their ambiguous numbers.
    fn add_separators(&mut self, columns: &str, evidence: Evidence, chosen: Option<DecimalSeparator>) {
        if self.options.decimal_separator.is_some() {
            return;
        }
        let separators = [DecimalSeparator::Point, DecimalSeparator::Comma];
        for (subject, separator) in list_claims(separators, |separator| evidence.proves_separator(separator), chosen) {
            let values = format!("the decimal {} in {columns}", subject.name());
            self.add_reading(&values, "pass --decimal-separator with every part", separator.name());
        }
    }

    fn add_float_labels(&mut self, name: &str, reading: Option<FloatLabels>) {
        if let Some(reading) = reading.filter(|_| self.options.float_labels.is_none()) {
            let values = format!("values such as 7.0 in column {name:?}");
            self.add_reading(&values, FLOAT_LABELS_FIX, reading.name());
        }
    }

    fn add_reading(&mut self, values: &str, fix: &str, reading: &str) {
        let key = match self.survey.delimiter.map(char::from) {
            Some(delimiter) => format!("{values} of the files with the delimiter {delimiter:?}; {fix}"),
            None => format!("{values} of the files other than CSV; {fix}"),
        };
        self.readings.insert(key, reading.to_owned());
    }
}

/// Returns pairs of a key and a reading for two opposite conventions. One that `is_proven` is recorded under the key of
/// the other, and the one that is `chosen` for an ambiguous value under its own key. Thus parts with opposite
/// conventions conflict only if one has such a value.
fn list_claims<T: Copy>([first, second]: [T; 2], is_proven: impl Fn(T) -> bool, chosen: Option<T>) -> Vec<(T, T)> {
    let proofs = [(second, first), (first, second)].into_iter().filter(|(_, convention)| is_proven(*convention));
    proofs.chain(chosen.map(|convention| (convention, convention))).collect()
}

fn decode_value<T: serde::de::DeserializeOwned>(value: Value) -> Result<T> {
    serde_json::from_value(value).map_err(|cause| Error::from_input(SURVEY_NAME, cause))
}
