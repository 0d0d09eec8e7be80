//! The evidence of a load whose parts are read by several processes.
//!
//! Objects can be read again, so their readers share one joined survey. The files of `load-add` cannot, so each part
//! lists its readings, and the load refuses one that contradicts an earlier part.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, LazyLock};

use serde_json::Value;
use userseq_model::{PropertyType, Schema};

use crate::binding::find_property;
use crate::infer::get_survey;
use crate::names::{Reserved, Role};
use crate::survey::{LoadSurvey, Survey, join_surveys};
use crate::{Error, Input, Result};

const SURVEY_NAME: &str = "load_survey";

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

    /// Joins the results of [`Self::encode_survey`] for all inputs of a load.
    pub fn join_part_surveys(surveys: Vec<Value>) -> Result<Value> {
        let surveys: Vec<Survey> = decode_value(surveys.into())?;
        serde_json::to_value(Vec::from_iter(join_surveys(surveys.iter()).into_values())).map_err(Error::from_write)
    }

    /// Returns the readings of the CSV files among `inputs` that the rows of another part could overturn, or that overturn
    /// those of another part. Each key describes some values, and the fix if two parts differ on them.
    pub fn list_part_readings(inputs: &[Self], schema: &Schema) -> Result<BTreeMap<String, String>> {
        let mut surveys = Vec::new();
        for input in inputs {
            if input.open_reader()?.layout.get_delimiter().is_some() {
                surveys.push(get_survey(input)?);
            }
        }
        let mut readings = BTreeMap::new();
        let Some(options) = inputs.first().map(|input| &input.descriptor.options) else { return Ok(readings) };
        for (delimiter, survey) in join_surveys(surveys.into_iter()) {
            let delimiter = char::from(delimiter.unwrap_or_default());
            let number_evidence = survey.join_number_evidence(|_| false);
            for column in &survey.columns {
                let mut add_reading = |values: &str, fix: &str, reading: Option<&str>| {
                    let key = format!(
                        "{values} in column {:?} of the files with the delimiter {delimiter:?}; {fix}",
                        column.name
                    );
                    readings.extend(reading.map(|reading| (key, reading.to_owned())));
                };
                let float_reading = match &column.role {
                    Role::Reserved(Reserved::UserId | Reserved::EventId) => column.label_evidence.find_id_reading(),
                    Role::Property { name, spelling } => {
                        let property_type = find_property(schema, name, spelling)
                            .map(|index| schema.properties[index].property_type)
                            .filter(|property_type| *property_type != PropertyType::Unknown)
                            .unwrap_or_else(|| column.evidence.resolve(options.decimal_separator).get_property_type());
                        if property_type == PropertyType::String {
                            let reading = column
                                .label_evidence
                                .are_dates_text()
                                .map(|is_text| if is_text { "text" } else { "date" });
                            add_reading(
                                "values such as 13/03/2026",
                                "quote them, or add these files as one part",
                                reading,
                            );
                            column.label_evidence.find_label_reading()
                        } else {
                            let separator = column.evidence.find_exclusive_separator(number_evidence);
                            let reading = separator
                                .filter(|_| options.decimal_separator.is_none())
                                .map(|separator| separator.name());
                            add_reading("the decimal separator", "pass --decimal-separator with every part", reading);
                            None
                        }
                    }
                    _ => None,
                };
                let reading = float_reading.filter(|_| options.float_labels.is_none()).map(|reading| reading.name());
                add_reading("values such as 7.0", "pass --float-labels with every part", reading);
            }
        }
        Ok(readings)
    }
}

fn decode_value<T: serde::de::DeserializeOwned>(value: Value) -> Result<T> {
    serde_json::from_value(value).map_err(|cause| Error::from_input(SURVEY_NAME, cause))
}
