//! What the inputs of one load share: the types and settings that all their rows imply, and the settings in use.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use serde_json::Value;
use userseq_model::{DateLabels, DecimalSeparator, FloatLabels, ParseSettings, PropertyType, Schema};

use crate::evidence::Evidence;
use crate::infer::join_property_evidence;
use crate::label_evidence::LabelEvidence;
use crate::names::{Reserved, Role};
use crate::survey::{ColumnSurvey, Survey};
use crate::{Error, Input, ReadOptions, Result};

/// The inputs of one write, which are read with one schema.
#[derive(Default)]
pub(crate) struct Load {
    inputs: Vec<Input>,
    pub claims: Arc<Mutex<ParseSettings>>,
    settings: OnceLock<ParseSettings>,
    property_evidence: OnceLock<Vec<Evidence>>,
    key_survey: OnceLock<Option<ColumnSurvey>>,
}

impl Load {
    pub(crate) fn new(inputs: Vec<Input>) -> Arc<Self> {
        Arc::new(Self { inputs, ..Self::default() })
    }

    /// If a survey fails, so does the read of the same bytes, which reports the cause.
    fn iter_surveys(&self) -> impl Iterator<Item = &Survey> {
        self.inputs.iter().filter_map(|input| input.get_survey().ok())
    }

    /// Returns the settings that the rows imply, without the ambiguous ones.
    #[inline]
    pub(crate) fn infer_settings(&self, schema: &Schema) -> &ParseSettings {
        self.settings.get_or_init(|| self.compute_settings(schema))
    }

    /// Like [`Self::infer_settings`], for a `schema` other than the one with which the inputs are read.
    pub(crate) fn compute_settings(&self, schema: &Schema) -> ParseSettings {
        infer_settings(self.iter_surveys(), schema, &self.inputs[0].descriptor.options)
    }

    /// Returns the evidence of all columns that fill the property at `index` of `schema`, unless an input is unreadable.
    pub(crate) fn find_property_evidence(&self, schema: &Schema, index: usize) -> Option<Evidence> {
        let join_evidence = || join_property_evidence(&self.inputs, schema).unwrap_or_default();
        self.property_evidence.get_or_init(join_evidence).get(index).copied()
    }

    /// Returns the survey of a table's key over all inputs.
    pub(crate) fn get_key_survey(&self) -> Option<&ColumnSurvey> {
        let join_surveys = || {
            let columns = self.iter_surveys().flat_map(|survey| &survey.columns);
            let mut keys = columns.filter(|column| column.role == Role::Reserved(Reserved::UserId));
            let mut joined = keys.next()?.clone();
            keys.for_each(|key| joined.merge(key.clone()));
            Some(joined)
        };
        self.key_survey.get_or_init(join_surveys).as_ref()
    }
}

impl Input {
    /// Reads the whole input, and returns what its values prove, for [`Self::infer_load_settings`] in another process.
    pub fn encode_survey(&self) -> Result<Value> {
        serde_json::to_value(self.get_survey()?).map_err(Error::from_write)
    }

    /// Returns the argument of [`Self::set_load_settings`], from [`Self::encode_survey`] of all inputs of a load.
    pub fn infer_load_settings(surveys: Vec<Value>, schema: &Schema, options: &ReadOptions) -> Result<ParseSettings> {
        let surveys: Vec<Survey> =
            serde_json::from_value(surveys.into()).map_err(|cause| Error::from_input("the surveys", cause))?;
        Ok(infer_settings(surveys.iter(), schema, options))
    }
}

/// Returns the settings that `surveys` imply in a dataset of `schema`. A column of ids has the float labels `text` if it
/// has an id such as `07`.
fn infer_settings<'a>(
    surveys: impl Iterator<Item = &'a Survey>,
    schema: &Schema,
    options: &ReadOptions,
) -> ParseSettings {
    // By the dataset's name of the column. A reserved column has no type, unless it is the key of a lookup table.
    let mut columns = BTreeMap::<(&str, Option<PropertyType>), (Evidence, LabelEvidence)>::new();
    for column in surveys.flat_map(|survey| &survey.columns) {
        let key = match &column.role {
            Role::Reserved(reserved) => (reserved.name(), options.table_key_type),
            Role::Property(name) => match schema.find_column(name).map(|index| &schema.properties[index]) {
                Some(property) => (property.name.as_str(), Some(property.property_type)),
                None => (name.as_str(), Some(PropertyType::Unknown)),
            },
            Role::Dropped => continue,
        };
        let (evidence, labels) = columns.entry(key).or_default();
        (*evidence, *labels) = (*evidence | column.evidence, *labels | column.labels);
    }
    let (mut settings, mut numeric_columns) = (ParseSettings::default(), Vec::new());
    let (mut timestamps, mut dates) = (LabelEvidence::empty(), LabelEvidence::empty());
    for ((name, property_type), (evidence, mut labels)) in columns {
        let Some(property_type) = property_type else {
            let has_text_ids = labels.contains(LabelEvidence::TEXT_ID);
            settings.float_labels.extend(has_text_ids.then(|| (name.to_owned(), FloatLabels::Text)));
            timestamps |= labels;
            continue;
        };
        numeric_columns.extend(evidence.is_numeric(property_type).then_some(evidence));
        if let PropertyType::String | PropertyType::Unknown = property_type {
            // The strings of a table are exact, so they decide nothing about its unquoted values.
            if options.table_key.is_some() {
                labels.remove(LabelEvidence::FLOAT_STRING);
            }
            settings.float_labels.extend(labels.infer_float_labels().map(|setting| (name.to_owned(), setting)));
            settings.date_labels.insert(name.to_owned(), labels.infer_date_labels());
            let declared = options.parsing.date_labels.or_else(|| schema.parsing.date_labels.get(name).copied());
            if declared.unwrap_or(labels.infer_date_labels()) == DateLabels::Date {
                dates |= labels;
            }
        }
    }
    // A table has the settings of its dataset, unless its own values contradict them.
    let (defaults, numbers, dates) =
        (&options.table_defaults, Evidence::from_iter(numeric_columns.clone()), timestamps | dates);
    let default_separator = defaults.decimal_separator.filter(|separator| match separator {
        DecimalSeparator::Point => !numbers.contains(Evidence::COMMA_ONLY),
        DecimalSeparator::Comma => !numbers.contains(Evidence::POINT_ONLY),
    });
    settings.decimal_separator = default_separator.or(Evidence::infer_decimal_separator(&numeric_columns));
    let has_proven_order = dates.intersects(LabelEvidence::DAY_FIRST | LabelEvidence::MONTH_FIRST);
    settings.date_order = if has_proven_order { dates.infer_date_order() } else { defaults.date_order };
    settings
}
