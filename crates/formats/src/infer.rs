//! Infers the schema of a new dataset from every value of its first load.

use std::cell::LazyCell;

use arrow_schema::DataType;
use serde::{Deserialize, Serialize};
use userseq_model::{DecimalSeparator, ParseSettings, Property, PropertyType, RESERVED_COLUMNS, Schema, is_same_name};

use crate::arrow::{DATASET_SETTINGS_KEY, EVENT_ORDER_KEY, has_entries, infer_property_type};
use crate::binding::{check_header, describe_repeated_column};
use crate::evidence::Evidence;
use crate::label_evidence::LabelEvidence;
use crate::names::{ColumnNames, Reserved, Role, is_within};
use crate::naming::{NamedColumn, name_properties};
use crate::parse::{Cell, NumberReadings};
use crate::reader::Layout;
use crate::table_key::list_marker_columns;
use crate::{Error, Input, Result};

/// Returns the schema under which every value of `inputs` is read unchanged: each property gets the narrowest type
/// that holds all its values. Text files are read whole for this; Parquet and Arrow declare their types.
pub fn infer_schema(inputs: &[Input]) -> Result<Schema> {
    infer_schema_with_notes(inputs, &Schema::default()).map(|(schema, _)| schema)
}

/// Like [`infer_schema`], with a note for the user on each column whose type or numbers may not be the intended ones.
/// A column that fills a property of the dataset's `existing_schema` has the name of that property.
pub fn infer_schema_with_notes(inputs: &[Input], existing_schema: &Schema) -> Result<(Schema, Vec<String>)> {
    let parts = inputs.iter().map(infer_part).collect::<Result<Vec<_>>>()?;
    // No rows and no columns would replace the table.
    if let Some(input) = inputs.first().filter(|_| parts.iter().all(|part| part.is_blank))
        && let Some(key) = &input.descriptor.options.table_key
    {
        let columns = if key.is_empty() { "a header".to_owned() } else { format!("the column {key}") };
        return Err(Error::from_input(input.name(), format!("the file is empty, but a table needs {columns}")));
    }
    join_parts(parts, existing_schema)
}

/// What one input contributes to the schema of its load.
#[derive(Serialize, Deserialize)]
struct PartInference {
    input: String,
    candidates: Vec<Candidate>,
    event_order: Option<Vec<String>>,
    /// The settings of the dataset from which the input was exported.
    settings: Option<ParseSettings>,
    separator_option: Option<DecimalSeparator>,
    /// The separator that a table takes from its dataset.
    #[serde(default)]
    inherited_separator: Option<DecimalSeparator>,
    is_blank: bool,
}

impl Input {
    /// Returns what this input proves about the types of its columns, for [`Self::join_type_evidence`] in another process.
    pub fn collect_type_evidence(&self) -> Result<String> {
        serde_json::to_string(&infer_part(self)?).map_err(|cause| Error::from_input(self.name(), cause))
    }

    /// Like [`infer_schema_with_notes`], from the result of [`Self::collect_type_evidence`] for each input.
    pub fn join_type_evidence(evidence: &[String], existing_schema: &Schema) -> Result<(Schema, Vec<String>)> {
        let describe = |cause| Error::from_input("the inferred types", cause);
        let parts = evidence.iter().map(|json| serde_json::from_str(json).map_err(describe));
        join_parts(parts.collect::<Result<_>>()?, existing_schema)
    }
}

fn infer_part(input: &Input) -> Result<PartInference> {
    let (layout, options) = (input.open_reader()?.layout, &input.descriptor.options);
    let names = layout.create_names(options);
    if layout.is_fixed(&names) {
        check_header(input.name(), &layout.get_header(), options)?;
    }
    let mut columns = match &layout {
        Layout::Arrow(schema) => list_declared_columns(input, &layout, schema, &names)?,
        Layout::Text(_) => list_surveyed_columns(input, &layout)?,
    };
    let mut event_ids = columns.iter().filter(|it| names.get_role(&it.name) == Role::Reserved(Reserved::EventId));
    if let Some((first, second)) = event_ids.next().zip(event_ids.next()) {
        let message = format!("column {:?}: {}", second.name, describe_repeated_column(&first.name));
        return Err(Error::from_input(input.name(), message));
    }
    let is_restyled = names.is_restyled(columns.iter().map(|column| &column.name));
    for (name, value) in &options.partition_values {
        let is_same_column = |column: &Candidate| match (names.get_role(&column.name), names.get_role(name)) {
            (Role::Property(left), Role::Property(right)) => is_same_name(&left, &right),
            _ => false,
        };
        if !columns.iter().any(is_same_column) {
            columns.push(Candidate::new(name, observe_partition_value(value.as_deref())));
        }
    }
    let rename = |column: Candidate| match names.get_role(&column.name) {
        Role::Property(name) if !name.is_empty() => {
            Some(Candidate { is_restyled: is_restyled && name == column.name, name, ..column })
        }
        _ => None,
    };
    let mut candidates = Vec::from_iter(columns.into_iter().filter_map(rename));
    // Only the cells of CSV are read according to other rows.
    let markers = layout.get_delimiter().map(|_| list_marker_columns(input, &layout)).unwrap_or_default();
    candidates.extend(markers.into_iter().map(|name| Candidate::new(name, Evidence::empty())));
    Ok(PartInference {
        input: input.name().to_owned(),
        candidates,
        event_order: layout.parse_metadata(input.name(), EVENT_ORDER_KEY)?,
        settings: layout.parse_metadata(input.name(), DATASET_SETTINGS_KEY)?,
        separator_option: options.parsing.decimal_separator,
        inherited_separator: options.table_defaults.decimal_separator,
        is_blank: layout.is_blank(),
    })
}

/// Returns one candidate with resolved evidence for each property that `parts` fill or create in a dataset of `schema`.
fn join_candidates(parts: &mut [PartInference], schema: &Schema) -> Vec<Candidate> {
    let mut joined = Vec::<Candidate>::new();
    for part in parts.iter_mut() {
        for candidate in &mut part.candidates {
            if let Some(index) = schema.find_column(&candidate.name) {
                candidate.name.clone_from(&schema.properties[index].name);
            }
            // One writer does not use both separators, so such a column has text.
            if part.separator_option.is_none()
                && candidate.evidence.contains(Evidence::POINT_ONLY | Evidence::COMMA_ONLY)
            {
                candidate.evidence |= Evidence::TEXT;
            }
        }
        let names = Vec::from_iter(part.candidates.iter().map(|candidate| candidate.name.clone()));
        for candidate in part.candidates.drain(..) {
            // Another input's spelling of a name is the same property, unless this input or the dataset has both.
            let is_similar = |other: &Candidate| {
                is_same_name(&other.name, &candidate.name)
                    && !names.contains(&other.name)
                    && schema.find_property(&candidate.name).is_none()
            };
            let index = joined.iter().position(|other| other.name == candidate.name);
            match index.or_else(|| joined.iter().position(is_similar)) {
                Some(index) => joined[index].merge(candidate),
                None => joined.push(candidate),
            }
        }
    }
    let is_numeric = |candidate: &&Candidate| {
        let property_type = schema.find_property(&candidate.name).map(|(_, property_type)| property_type);
        candidate.evidence.is_numeric(property_type.unwrap_or(PropertyType::Unknown))
    };
    let numeric_columns = Vec::from_iter(joined.iter().filter(is_numeric).map(|candidate| candidate.evidence));
    let default_separator = schema.parsing.decimal_separator.or(Evidence::infer_decimal_separator(&numeric_columns));
    let option = parts.first().and_then(|part| part.separator_option);
    for Candidate { evidence, .. } in &mut joined {
        // A column that contradicts the dataset or another input stays numeric, so that reading it reports that.
        let separator = option.or(evidence.find_proven_separator()).or(default_separator);
        let proofs = if option.is_some() { Evidence::empty() } else { Evidence::POINT_ONLY | Evidence::COMMA_ONLY };
        *evidence = (*evidence - proofs).resolve(separator);
    }
    joined
}

/// Returns a note on each column of a table whose numbers get the dataset's decimal point, against their usual reading.
fn describe_inherited_points(part: &PartInference) -> Vec<String> {
    let columns = || part.candidates.iter().filter(|it| it.evidence.is_numeric(PropertyType::Unknown));
    let is_inherited = part.separator_option.is_none()
        && part.inherited_separator == Some(DecimalSeparator::Point)
        && !columns().any(|it| it.evidence.contains(Evidence::COMMA_ONLY));
    let is_unproven =
        |evidence: Evidence| evidence.contains(Evidence::USUALLY_COMMA) && !evidence.contains(Evidence::POINT_ONLY);
    let describe = |Candidate { name, .. }: &Candidate| {
        format!(
            "column {name:?} is read with the dataset's decimal point, so 1.200 is 1.2 and 1,200 is 1200; if its file \
             has a decimal comma, pass --decimal-separator comma"
        )
    };
    columns().filter(|it| is_inherited && is_unproven(it.evidence)).map(describe).collect()
}

fn join_parts(mut parts: Vec<PartInference>, existing_schema: &Schema) -> Result<(Schema, Vec<String>)> {
    let mut notes = Vec::from_iter(parts.iter().flat_map(describe_inherited_points));
    let mut candidates = join_candidates(&mut parts, existing_schema);
    // An object that is null in some rows is no property beside its members.
    let names = Vec::from_iter(candidates.iter().map(|candidate| candidate.name.clone()));
    candidates.retain(|it| !it.evidence.is_empty() || !names.iter().any(|name| is_within(name, &it.name)));
    let mut columns = Vec::new();
    for Candidate { name, is_restyled, evidence, first_text } in &candidates {
        let property_type = evidence.get_property_type();
        if property_type == PropertyType::Unknown && evidence.has_null_marker() {
            notes.push(describe_null_column(name));
        } else if evidence.contains(Evidence::TEXT | Evidence::NUMBER) {
            let cause = first_text.as_deref().unwrap_or("its decimal separators");
            notes.push(format!("column {name:?} has numbers but is a string, because of {cause}"));
        }
        columns.push(NamedColumn { name, is_restyled: *is_restyled, property_type });
    }
    let input = if let [part] = &parts[..] { &part.input } else { "the files" };
    let mut schema = name_properties(&columns, existing_schema).map_err(|error| Error::from_input(input, error))?;
    if let Some(event_order) = parts.iter().rev().find_map(|part| part.event_order.clone()) {
        schema.event_order = event_order;
    }
    if let Some(mut settings) = parts.into_iter().find_map(|part| part.settings)
        && *existing_schema == Schema::default()
    {
        // The export may have only some columns of its dataset.
        let has_column = |name: &str| RESERVED_COLUMNS.contains(&name) || schema.find_property(name).is_some();
        settings.aliases.retain(|_, property| has_column(property));
        settings.float_labels.retain(|column, _| has_column(column));
        settings.date_labels.retain(|column, _| has_column(column));
        settings.zero_padding.retain(|column, _| has_column(column));
        settings.aliases.append(&mut schema.parsing.aliases);
        *schema.parsing = settings;
    }
    Ok((schema, notes))
}

/// Returns the resolved evidence of `inputs` for each property of `schema`.
pub(crate) fn join_property_evidence(inputs: &[Input], schema: &Schema) -> Result<Vec<Evidence>> {
    let mut parts = inputs.iter().map(infer_part).collect::<Result<Vec<_>>>()?;
    let mut evidence = vec![Evidence::empty(); schema.properties.len()];
    for candidate in join_candidates(&mut parts, schema) {
        schema.find_property(&candidate.name).inspect(|(index, _)| evidence[*index] = candidate.evidence);
    }
    Ok(evidence)
}

/// Returns a note on each property that `schema` has no type for, and for which `inputs` have only words such as `NULL`.
pub fn describe_null_words(inputs: &[Input], schema: &Schema) -> Result<Vec<String>> {
    let (evidence, mut notes) = (LazyCell::new(|| join_property_evidence(inputs, schema)), Vec::new());
    for (index, Property { name, property_type }) in schema.properties.iter().enumerate() {
        if *property_type == PropertyType::Unknown {
            let evidence = evidence.as_ref().map_err(Error::clone)?[index];
            let has_only_words = evidence.has_null_marker() && evidence.get_property_type() == PropertyType::Unknown;
            notes.extend(has_only_words.then(|| describe_null_column(name)));
        }
    }
    Ok(notes)
}

fn describe_null_column(name: &str) -> String {
    format!("column {name:?} has only words such as NULL, which are read as null; declare it a string to keep them")
}

/// A column that may become a property.
#[derive(Serialize, Deserialize)]
struct Candidate {
    name: String,
    /// See [`NamedColumn::is_restyled`].
    is_restyled: bool,
    evidence: Evidence,
    /// Where the first value is that only a `string` can hold.
    first_text: Option<String>,
}

impl Candidate {
    fn new(name: &str, evidence: Evidence) -> Self {
        Self { name: name.to_owned(), is_restyled: false, evidence, first_text: None }
    }

    fn merge(&mut self, later: Self) {
        self.evidence |= later.evidence;
        self.first_text = self.first_text.take().or(later.first_text);
    }
}

/// Returns the columns of Parquet or Arrow, whose `layout` has `schema`.
fn list_declared_columns(
    input: &Input,
    layout: &Layout,
    schema: &arrow_schema::Schema,
    names: &ColumnNames,
) -> Result<Vec<Candidate>> {
    // An export declares the types of its dataset. Other writers give an empty column an arbitrary type.
    let empty_columns = if layout.is_export() { Vec::new() } else { input.open_reader()?.list_empty_columns()? };
    let mut columns = Vec::new();
    for field in schema.fields().iter().filter(|field| !has_entries(field, names)) {
        let is_empty = empty_columns.contains(field.name());
        let property_type = if is_empty { PropertyType::Unknown } else { infer_property_type(field.data_type()) };
        let mut column = Candidate::new(field.name(), Evidence::from_type(property_type));
        // These types can hold integers past 64 bits; only the values tell whether they do.
        if property_type == PropertyType::Integer
            && matches!(field.data_type(), DataType::UInt64 | DataType::Decimal128(19.., _) | DataType::Decimal256(..))
            && matches!(names.get_role(field.name()), Role::Property(_))
        {
            let surveyed = list_surveyed_columns(input, layout)?.into_iter().find(|other| other.name == column.name);
            surveyed.into_iter().for_each(|surveyed| column.merge(surveyed));
        }
        let describe_type = || format!("its type in {}", input.name());
        column.first_text = column.first_text.or_else(|| (property_type == PropertyType::String).then(describe_type));
        columns.push(column);
    }
    if !layout.is_fixed(names) {
        let entries = list_surveyed_columns(input, layout)?.into_iter();
        columns.extend(entries.filter(|column| schema.column_with_name(&column.name).is_none()));
    }
    Ok(columns)
}

fn observe_partition_value(value: Option<&str>) -> Evidence {
    let cell = match value {
        // A writer puts no separators into the numbers of a path.
        Some(text) if NumberReadings::parse(text).point.is_some_and(|plain| plain != text) => Cell::String(text),
        value => value.map_or(Cell::Null, Cell::Quoted),
    };
    Evidence::observe(cell, false).resolve(Some(DecimalSeparator::Point))
}

fn list_surveyed_columns(input: &Input, layout: &Layout) -> Result<Vec<Candidate>> {
    let columns = input.get_survey()?.columns.iter().map(|column| {
        // The type of a table's column cannot be declared, and no later write depends on it, so there the text stays.
        let evidence = match (layout.has_quoted_header(), &input.descriptor.options.table_key) {
            (true, _) => column.evidence.replace_null_name(Evidence::empty()),
            (false, Some(_)) => column.evidence.replace_null_name(Evidence::QUOTED_NULL_MARKER),
            (false, None) => column.evidence,
        };
        // As a `string`, the column is refused with the row of its first serial date.
        let has_only_serial_dates = column.labels.contains(LabelEvidence::SERIAL_DATE)
            && !column.labels.contains(LabelEvidence::NON_SERIAL_NUMBER);
        let evidence = if has_only_serial_dates { Evidence::TEXT } else { evidence };
        let locate = |(row, text): &(u64, String)| format!("{text:?} in row {row} of {}", input.name());
        Candidate { first_text: column.first_text.as_ref().map(locate), ..Candidate::new(&column.name, evidence) }
    });
    Ok(columns.collect())
}
