//! Infers the schema of a new dataset from every value of its first load.

use std::collections::{BTreeMap, HashMap};
use std::sync::{Arc, LazyLock};

use arrow_schema::DataType;
use serde::{Deserialize, Serialize};
use userseq_model::{Property, PropertyType, Schema};

use crate::arrow::{EVENT_ORDER_KEY, infer_property_type};
use crate::binding::{check_header, find_property};
use crate::evidence::Evidence;
use crate::names::{ColumnNames, Role, describe_merged_columns, is_same_name, is_within};
use crate::naming::choose_property_names;
use crate::parse::{Cell, NumberReadings};
use crate::reader::Layout;
use crate::survey::Survey;
use crate::table_key::list_marker_columns;
use crate::{DecimalSeparator, Error, Input, Result};

/// The columns of a load, whose types are inferred on first use.
pub(crate) type LazySchema = Arc<LazyLock<Result<LoadColumns>, Box<dyn FnOnce() -> Result<LoadColumns> + Send>>>;

/// The evidence of each column of a load, by its name and its spelling.
#[derive(Default)]
pub(crate) struct LoadColumns(BTreeMap<(String, String), Evidence>);

impl LoadColumns {
    /// Returns the evidence of all columns that fill the property at `index` of `schema`, if there is one.
    pub(crate) fn join_evidence(&self, schema: &Schema, index: usize) -> Option<Evidence> {
        let is_similar = |name: &str| is_same_name(name, &schema.properties[index].name);
        let columns = self.0.iter().filter(|((name, spelling), _)| {
            (is_similar(name) || is_similar(spelling)) && find_property(schema, name, spelling) == Some(index)
        });
        columns.map(|(_, evidence)| *evidence).reduce(|left, right| left | right)
    }
}

pub(crate) fn infer_lazily(inputs: Vec<Input>) -> LazySchema {
    Arc::new(LazyLock::new(Box::new(move || {
        let mut columns = LoadColumns::default();
        for input in &inputs {
            for Candidate { name, spelling, evidence, .. } in infer_part(input)?.candidates {
                *columns.0.entry((name, spelling)).or_default() |= evidence;
            }
        }
        Ok(columns)
    })))
}

/// Returns the schema under which every value of `inputs` is read unchanged: each property gets the narrowest type
/// that holds all its values. Text files are read whole for this; Parquet and Arrow declare their types.
pub fn infer_schema(inputs: &[Input]) -> Result<Schema> {
    infer_schema_with_notes(inputs, &Schema::default()).map(|(schema, _)| schema)
}

/// Like [`infer_schema`], with a note for the user on each column that has numbers and is nevertheless a `string`.
/// A column that fills a property of the dataset's `existing_schema` has the name of that property.
pub fn infer_schema_with_notes(inputs: &[Input], existing_schema: &Schema) -> Result<(Schema, Vec<String>)> {
    let parts = inputs.iter().map(infer_part).collect::<Result<Vec<_>>>()?;
    // No rows and no columns would replace the table.
    if let Some(input) = inputs.first().filter(|_| parts.iter().all(|part| part.is_blank))
        && let Some(key) = &input.descriptor.options.table_key
    {
        return Err(Error::from_input(input.name(), format!("the file is empty, but a table needs the column {key}")));
    }
    let (schema, notes) = join_parts(parts, existing_schema)?;
    // One input can make `eventId` a property, and the others then fill that too.
    match (inputs.len() > 1).then(|| Input::adapt_load_to_schema(inputs, &schema)).flatten() {
        Some(inputs) => infer_schema_with_notes(&inputs, existing_schema),
        None => Ok((schema, notes)),
    }
}

/// What one input contributes to the schema of its load.
#[derive(Serialize, Deserialize)]
struct PartInference {
    candidates: Vec<Candidate>,
    event_order: Option<Vec<String>>,
    is_blank: bool,
}

impl Input {
    /// Returns what this input proves about the types of its columns, for [`Self::join_type_evidence`] in another process.
    pub fn collect_type_evidence(&self) -> Result<String> {
        serde_json::to_string(&infer_part(self)?).map_err(|cause| Error::from_input(self.name(), cause))
    }

    /// Like [`Self::join_type_evidence_for_schema`], for a new dataset.
    pub fn join_type_evidence(evidence: &[String]) -> Result<(Schema, Vec<String>)> {
        Self::join_type_evidence_for_schema(evidence, &Schema::default())
    }

    /// Like [`infer_schema_with_notes`], from the result of [`Self::collect_type_evidence`] for each input.
    pub fn join_type_evidence_for_schema(
        evidence: &[String],
        existing_schema: &Schema,
    ) -> Result<(Schema, Vec<String>)> {
        let describe = |cause| Error::from_input("the inferred types", cause);
        let parts = evidence.iter().map(|json| serde_json::from_str(json).map_err(describe));
        join_parts(parts.collect::<Result<_>>()?, existing_schema)
    }
}

fn infer_part(input: &Input) -> Result<PartInference> {
    let (layout, mut event_order) = (input.open_reader()?.layout, None);
    if let Layout::Arrow(arrow_schema) = &layout
        && let Some(json) = arrow_schema.metadata().get(EVENT_ORDER_KEY)
    {
        let describe = |cause| Error::from_input(input.name(), format!("invalid metadata {EVENT_ORDER_KEY}: {cause}"));
        event_order = Some(serde_json::from_str(json).map_err(describe)?);
    }
    let mut candidates = list_candidates(input, &layout)?;
    add_partition_candidates(input, &layout, &mut candidates);
    // Only the cells of CSV are read according to other rows.
    for name in layout.get_delimiter().map(|_| list_marker_columns(input, &layout)).unwrap_or_default() {
        let (name, spelling, input) = (name.to_owned(), name.to_owned(), input.name().to_owned());
        candidates.push(Candidate { name, spelling, input, evidence: Evidence::default(), first_text: None });
    }
    Ok(PartInference { candidates, event_order, is_blank: layout.is_blank() })
}

fn join_parts(mut parts: Vec<PartInference>, existing_schema: &Schema) -> Result<(Schema, Vec<String>)> {
    parts.iter().try_for_each(|part| check_distinct_columns(&part.candidates, existing_schema))?;
    let candidates = parts.iter_mut().flat_map(|part| &mut part.candidates);
    let columns = candidates.map(|candidate| (&mut candidate.name, candidate.spelling.as_str()));
    choose_property_names(columns.collect(), existing_schema);
    let (mut schema, mut properties) = (Schema::default(), Vec::<Candidate>::new());
    for PartInference { candidates, event_order, .. } in parts {
        schema.event_order = event_order.unwrap_or(schema.event_order);
        let names: Vec<String> = candidates.iter().map(|candidate| candidate.name.clone()).collect();
        for candidate in candidates {
            match find_earlier_name(properties.iter().map(|other| &other.name), &candidate.name, &names) {
                Some(index) => properties[index].merge(candidate),
                None => properties.push(candidate),
            }
        }
    }
    // An object that is null in some rows is no property beside its members.
    let names: Vec<String> = properties.iter().map(|candidate| candidate.name.clone()).collect();
    properties.retain(|candidate| {
        candidate.evidence != Evidence::default() || !names.iter().any(|name| is_within(name, &candidate.name))
    });
    let mut notes = Vec::new();
    for Candidate { name, input, evidence, first_text, .. } in properties {
        let property_type = evidence.get_property_type();
        if property_type == PropertyType::Unknown && evidence.has_null_marker() {
            notes.push(describe_null_column(&name));
        }
        schema.add_property(&name, property_type).map_err(|error| Error::from_input(&input, error))?;
        if let Some(first_text) = first_text.filter(|_| evidence.has_number()) {
            notes.push(format!("column {name:?} has numbers but is a string, because of {first_text}"));
        }
    }
    Ok((schema, notes))
}

/// Fails if snake case merges two `candidates` of one input, and `schema` has no separate properties for them.
fn check_distinct_columns(candidates: &[Candidate], schema: &Schema) -> Result<()> {
    let mut roles = HashMap::new();
    for Candidate { name, spelling, input, .. } in candidates {
        let role = Role::Property { name: name.clone(), spelling: spelling.clone() };
        let first_role = roles.entry((name, find_property(schema, name, spelling))).or_insert_with(|| role.clone());
        if let Some(message) = describe_merged_columns(first_role, &role) {
            return Err(Error::from_input(input, message));
        }
    }
    Ok(())
}

/// Returns the index among `earlier_names` of the property that an input with the columns `input_names` calls `name`.
/// Another input's spelling of a name is the same property, unless this input uses both.
pub fn find_earlier_name<'a>(
    mut earlier_names: impl Iterator<Item = &'a String> + Clone,
    name: &str,
    input_names: &[String],
) -> Option<usize> {
    let index = earlier_names.clone().position(|other| other == name);
    index.or_else(|| earlier_names.position(|other| is_same_name(other, name) && !input_names.contains(other)))
}

/// Returns a note on each property that `schema` has no type for, and for which `inputs` have only words such as `NULL`.
pub fn describe_null_words(inputs: &[Input], schema: &Schema) -> Result<Vec<String>> {
    let is_untyped = |property: &Property| property.property_type == PropertyType::Unknown;
    let mut evidence = vec![Evidence::default(); schema.properties.len()];
    for input in inputs.iter().filter(|_| schema.properties.iter().any(is_untyped)) {
        for candidate in list_candidates(input, &input.open_reader()?.layout)? {
            find_property(schema, &candidate.name, &candidate.spelling)
                .inspect(|index| evidence[*index] |= candidate.evidence);
        }
    }
    let properties = schema.properties.iter().zip(evidence).filter(|(property, evidence)| {
        is_untyped(property) && evidence.has_null_marker() && evidence.get_property_type() == PropertyType::Unknown
    });
    Ok(properties.map(|(property, _)| describe_null_column(&property.name)).collect())
}

fn describe_null_column(name: &str) -> String {
    format!("column {name:?} has only words such as NULL, which are read as null; declare it a string to keep them")
}

/// Adds to `schema` the properties of `inferred` that it lacks under every spelling of their names.
pub fn add_new_properties(schema: &mut Schema, inferred: &[Property]) -> userseq_model::Result<()> {
    // Release 0.3.0 loaded `a.b` into `a_b`, so adding it would duplicate the events of a file that is loaded again.
    for Property { name, .. } in
        inferred.iter().filter(|Property { name, .. }| find_property(schema, name, name).is_none())
    {
        let existing = name.replace('.', "_");
        if schema.find_property(&existing).is_some() && inferred.iter().all(|other| other.name != existing) {
            return Err(userseq_model::Error::invalid_request(format!(
                "column {name:?} may be the property {existing:?} or a new one; map it with --rename, or declare it"
            )));
        }
    }
    let is_new = |Property { name, property_type }: &&Property| {
        // An object that is null in every row is no property beside its members.
        let is_object = *property_type == PropertyType::Unknown
            && schema.properties.iter().any(|other| is_within(&other.name, name));
        !is_object && find_property(schema, name, name).is_none()
    };
    let new_properties = Vec::from_iter(inferred.iter().filter(is_new));
    new_properties
        .into_iter()
        .try_for_each(|property| schema.add_property(&property.name, property.property_type).map(drop))
}

/// A property of the future schema.
#[derive(Serialize, Deserialize)]
struct Candidate {
    name: String,
    /// The name of its column, after renames.
    spelling: String,
    /// The first input that has it.
    input: String,
    evidence: Evidence,
    /// Where the first value is that only a `string` can hold.
    first_text: Option<String>,
}

impl Candidate {
    fn merge(&mut self, later: Self) {
        self.evidence |= later.evidence;
        self.first_text = self.first_text.take().or(later.first_text);
    }
}

fn list_candidates(input: &Input, layout: &Layout) -> Result<Vec<Candidate>> {
    let (header, options) = (layout.get_header(), &input.descriptor.options);
    if layout.is_fixed() {
        check_header(input.name(), &header, options)?;
    }
    let Layout::Arrow(schema) = layout else { return list_surveyed_candidates(input, layout) };
    let names = ColumnNames::new(&header, options);
    // An export declares the types of its dataset. Other writers give an empty column an arbitrary type.
    let empty_columns = if layout.is_export() { Vec::new() } else { input.open_reader()?.list_empty_columns()? };
    let mut candidates = Vec::new();
    for field in schema.fields().iter().filter(|field| !field.name().is_empty()) {
        let Role::Property { name, spelling } = names.get_role(field.name()) else { continue };
        let property_type = if empty_columns.contains(field.name()) {
            PropertyType::Unknown
        } else {
            infer_property_type(field.data_type())
        };
        let mut evidence = Evidence::from_type(property_type);
        // These types can hold integers past 64 bits; only the values tell whether they do.
        if property_type == PropertyType::Integer
            && matches!(field.data_type(), DataType::UInt64 | DataType::Decimal128(19.., _) | DataType::Decimal256(..))
        {
            let surveyed = get_survey(input)?.columns.iter().find(|column| column.name == *field.name());
            evidence |= surveyed.map(|column| column.evidence).unwrap_or_default();
        }
        candidates.push(Candidate { name, spelling, input: input.name().to_owned(), evidence, first_text: None });
    }
    Ok(candidates)
}

fn add_partition_candidates(input: &Input, layout: &Layout, candidates: &mut Vec<Candidate>) {
    let names = ColumnNames::new(&layout.get_header(), &input.descriptor.options);
    for (column, value) in &input.descriptor.options.partition_values {
        if let Role::Property { name, spelling } = names.get_role(column)
            && !candidates.iter().any(|candidate| is_same_name(&candidate.spelling, &spelling))
        {
            let cell = match value.as_deref() {
                // A writer puts no separators into the numbers of a path.
                Some(text) if NumberReadings::parse(text).point.is_some_and(|plain| plain != text) => {
                    Cell::String(text)
                }
                value => value.map_or(Cell::Null, Cell::Quoted),
            };
            let evidence = Evidence::observe(cell, false);
            let evidence = evidence.resolve(Some(DecimalSeparator::Point));
            candidates.push(Candidate { name, spelling, input: input.name().to_owned(), evidence, first_text: None });
        }
    }
}

fn list_surveyed_candidates(input: &Input, layout: &Layout) -> Result<Vec<Candidate>> {
    let survey = get_survey(input)?;
    let load_survey = input.get_load_survey();
    let load_survey = load_survey.get(&survey.delimiter).unwrap_or(survey);
    let number_evidence = load_survey.join_number_evidence(|_| false);
    let candidates = survey.columns.iter().filter_map(|column| match &column.role {
        Role::Property { name, spelling } if !name.is_empty() => {
            let separator = input
                .descriptor
                .options
                .decimal_separator
                .or_else(|| load_survey.get_decimal_separator(&column.name, number_evidence));
            // The type of a table's column cannot be declared, and no later write depends on it, so there the text stays.
            let evidence = match (layout.has_quoted_header(), &input.descriptor.options.table_key) {
                (true, _) => column.evidence.replace_null_name(Evidence::default()),
                (false, Some(_)) => column.evidence.replace_null_name(Evidence::QUOTED_NULL_MARKER),
                (false, None) => column.evidence,
            };
            Some(Candidate {
                name: name.clone(),
                spelling: spelling.clone(),
                input: input.name().to_owned(),
                evidence: evidence.resolve(separator),
                first_text: column
                    .first_text
                    .as_ref()
                    .map(|(row, text)| format!("{text:?} in row {row} of {}", input.name())),
            })
        }
        _ => None,
    });
    Ok(candidates.collect())
}

pub(crate) fn get_survey(input: &Input) -> Result<&Survey> {
    (**input.survey).as_ref().map_err(Error::clone)
}
