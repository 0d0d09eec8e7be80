//! One pass over a whole input that records what its values prove about types and settings.
//!
//! It runs at most once per input, and only to infer a type or a setting that the dataset lacks. A row that is malformed
//! or has an invalid reserved column proves nothing.

use std::collections::BTreeMap;

use arrow_array::RecordBatch;
use jiff::civil::Date;
use serde::{Deserialize, Serialize};
use userseq_model::{DateOrder, ParseOptions};

use crate::arrow::{ArrowColumn, EntryColumns, has_entries};
use crate::error::shorten_text;
use crate::evidence::Evidence;
use crate::label_evidence::LabelEvidence;
use crate::limits::MAX_COLUMN_COUNT;
use crate::names::{ColumnNames, Reserved, Role};
use crate::parallel::map_in_parallel;
use crate::parse::{
    Cell, CellReader, Conventions, MAX_NUMBER_LENGTH, is_date_name, observe_serial_date, parse_plain_date,
    parse_short_integer,
};
use crate::reader::{Block, BlockReader, Descriptor};
use crate::reserved::ReservedCells;
use crate::source::Source;
use crate::unit::stop_after_error;
use crate::{Error, ReadOptions, Result};

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ColumnSurvey {
    /// The column's name in the file.
    pub name: String,
    pub role: Role,
    pub evidence: Evidence,
    pub labels: LabelEvidence,
    /// The row number and the start of the first value that only a `string` can hold.
    #[serde(skip)]
    pub first_text: Option<(u64, String)>,
    /// In the key of a lookup table, the first spelling of each date, for the day-first and the month-first order.
    #[serde(skip)]
    date_spellings: [BTreeMap<Date, String>; 2],
    /// Whether the key of a lookup table has one date in two spellings.
    #[serde(skip)]
    pub has_repeated_date: bool,
    /// See [`is_date_name`].
    #[serde(skip)]
    has_date_name: bool,
}

impl ColumnSurvey {
    /// Adds the survey of `later` rows.
    pub(crate) fn merge(&mut self, later: Self) {
        self.evidence |= later.evidence;
        self.labels |= later.labels;
        self.first_text = self.first_text.take().or(later.first_text);
        self.has_repeated_date |= later.has_repeated_date;
        for (order_index, spellings) in later.date_spellings.iter().enumerate() {
            spellings.iter().for_each(|(date, text)| self.add_date_spelling(order_index, *date, text));
        }
    }

    fn add_date_spelling(&mut self, order_index: usize, date: Date, text: &str) {
        self.has_repeated_date |=
            self.date_spellings[order_index].entry(date).or_insert_with(|| text.to_owned()) != text;
    }

    fn add_key_dates(&mut self, cell: Cell<'_>) {
        let Cell::Bare(text) = cell else { return };
        let Some(readings) = parse_plain_date(text.trim_ascii()) else { return };
        for (order_index, date) in [readings.day_first, readings.month_first].into_iter().enumerate() {
            date.inspect(|date| self.add_date_spelling(order_index, *date, text.trim_ascii()));
        }
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Survey {
    /// In order of first appearance.
    pub columns: Vec<ColumnSurvey>,
}

impl Survey {
    pub(crate) fn run(descriptor: &Descriptor, source: &Source) -> Result<Self> {
        let (reader, options) = (BlockReader::open_source(descriptor, source)?, &descriptor.options);
        let create_conventions = |order| {
            let parsing = ParseOptions { date_order: options.parsing.date_order.or(Some(order)), ..options.parsing };
            Conventions { options: ReadOptions { parsing, ..options.clone() }, ..Conventions::default() }
        };
        let surveyor = Surveyor {
            names: reader.layout.create_names(options),
            conventions: [DateOrder::DayFirst, DateOrder::MonthFirst].map(create_conventions),
            is_semicolon_delimited: reader.layout.get_delimiter() == Some(b';'),
            options,
        };
        let mut survey = Self::default();
        survey.add_columns(&surveyor.names, &reader.layout.get_header());
        let survey_block = |block: Result<(Block, u64)>| surveyor.survey_block(&descriptor.name, block?.0);
        for part in map_in_parallel(stop_after_error(reader.blocks), survey_block)? {
            survey.merge(part);
            if survey.columns.len() > MAX_COLUMN_COUNT {
                let message = format!("the rows exceed the limit of {MAX_COLUMN_COUNT} columns");
                return Err(Error::TooLarge { input: descriptor.name.clone(), message });
            }
        }
        Ok(survey)
    }

    /// Adds the columns by which `header` has grown.
    #[inline]
    fn add_columns(&mut self, names: &ColumnNames, header: &[String]) {
        for name in &header[self.columns.len()..] {
            self.columns.push(ColumnSurvey {
                name: name.clone(),
                role: names.get_role(name),
                evidence: Evidence::default(),
                labels: LabelEvidence::default(),
                first_text: None,
                date_spellings: Default::default(),
                has_repeated_date: false,
                has_date_name: matches!(names.get_role(name), Role::Property(name) if is_date_name(&name)),
            });
        }
    }

    /// Adds the survey of later rows.
    fn merge(&mut self, later: Self) {
        for later_column in later.columns {
            match self.columns.iter().position(|column| column.name == later_column.name) {
                Some(index) => self.columns[index].merge(later_column),
                None => self.columns.push(later_column),
            }
        }
    }
}

/// Surveys the blocks of one input.
struct Surveyor<'a> {
    names: ColumnNames,
    options: &'a ReadOptions,
    /// One for each date order. A row is valid if it is under either.
    conventions: [Conventions; 2],
    is_semicolon_delimited: bool,
}

impl Surveyor<'_> {
    fn survey_block(&self, input: &str, block: Block) -> Result<Survey> {
        let mut survey = Survey::default();
        match block {
            Block::Text { syntax, chunk } => syntax.visit_records(&chunk, |record| {
                if let Ok(row) = record.row {
                    survey.add_columns(&self.names, row.header);
                    self.add_row(&mut survey.columns, || row.cells(), record.line);
                }
                Ok(())
            })?,
            Block::Arrow { batches, mut first_row } => {
                for batch in stop_after_error(batches) {
                    let batch = batch?;
                    survey
                        .merge(self.survey_batch(&batch, first_row).map_err(|cause| Error::from_input(input, cause))?);
                    first_row += batch.num_rows() as u64;
                }
            }
        }
        Ok(survey)
    }

    fn survey_batch(&self, batch: &RecordBatch, first_row: u64) -> Result<Survey, String> {
        let (mut survey, mut arrays) = (Survey::default(), Vec::new());
        for (index, (field, array)) in batch.schema_ref().fields().iter().zip(batch.columns()).enumerate() {
            if self.names.get_role(field.name()) != Role::Dropped && !has_entries(field, &self.names) {
                arrays.push((index, ArrowColumn::new(field, array)?));
            }
        }
        let entry_columns = EntryColumns::new(batch, &self.names)?;
        let mut entries = entry_columns.create_reader(batch, &self.names);
        for (row, row_number) in (0..batch.num_rows()).zip(first_row..) {
            entries.read_row(row).map_err(|cause| format!("row {row_number}, {cause}"))?;
            survey.add_columns(&self.names, &entries.header);
            let get_cells = || {
                let cells = arrays.iter().map(|(index, array)| (*index, array.get_cell(row)));
                cells.chain(entries.cells.iter().copied())
            };
            self.add_row(&mut survey.columns, get_cells, row_number);
        }
        Ok(survey)
    }

    /// Adds the row with the number `row`. Few rows have a new observation, and only those are validated.
    #[inline]
    fn add_row<'c, I>(&self, columns: &mut [ColumnSurvey], get_cells: impl Fn() -> I, row: u64)
    where
        I: Iterator<Item = (usize, Cell<'c>)>,
    {
        let has_property_key = self.options.table_key_type.is_some();
        let is_known = |(index, cell): (usize, Cell<'_>)| {
            let (evidence, labels) = self.observe_cell(&columns[index], cell, true);
            columns[index].evidence.contains(evidence) && columns[index].labels.contains(labels)
        };
        if !has_property_key && get_cells().all(is_known) {
            return;
        }
        let mut reserved_cells = ReservedCells::default();
        for (index, cell) in get_cells() {
            if let Role::Reserved(reserved) = columns[index].role
                && reserved_cells.insert(&self.names, reserved, &columns[index].name, cell).is_err()
            {
                return;
            }
        }
        // The key of a lookup table is read according to this survey.
        let is_valid = |conventions| reserved_cells.convert(&self.names, &mut CellReader::new(conventions)).is_ok();
        if !has_property_key && !self.conventions.iter().any(is_valid) {
            return;
        }
        let has_quoted_timestamp = reserved_cells.has_quoted_timestamp();
        for (index, cell) in get_cells() {
            let column = &mut columns[index];
            let (evidence, labels) = self.observe_cell(column, cell, has_quoted_timestamp);
            if evidence.contains(Evidence::TEXT) && column.first_text.is_none() {
                column.first_text = cell.format_value().map(|text| (row, shorten_text(&text)));
            }
            column.evidence |= evidence;
            column.labels |= labels;
            if has_property_key && column.role == Role::Reserved(Reserved::UserId) {
                column.add_key_dates(cell);
            }
        }
    }

    /// For `has_quoted_timestamp`, see [`ReservedCells::has_quoted_timestamp`].
    #[inline(always)]
    fn observe_cell(
        &self,
        column: &ColumnSurvey,
        cell: Cell<'_>,
        has_quoted_timestamp: bool,
    ) -> (Evidence, LabelEvidence) {
        let labels = match column.role {
            // Most values of a wide file are words in columns that are known to be text.
            Role::Property(_)
                if column.evidence.contains(Evidence::TEXT)
                    && column.labels.contains(LabelEvidence::NON_DATE)
                    && let Cell::Bare(text) | Cell::Quoted(text) | Cell::String(text) = cell
                    && is_plain_text(text) =>
            {
                LabelEvidence::empty()
            }
            Role::Property(_) if column.has_date_name => {
                let (evidence, labels) = self.observe_property(cell);
                return (
                    evidence,
                    if evidence.contains(Evidence::NUMBER) { labels | observe_serial_date(cell) } else { labels },
                );
            }
            Role::Property(_) => return self.observe_property(cell),
            Role::Reserved(Reserved::UserId) if self.options.table_key_type.is_some() => {
                let (evidence, labels) = self.observe_property(cell);
                return (evidence, labels | LabelEvidence::observe_table_key(cell));
            }
            Role::Reserved(Reserved::UserId) if self.options.table_key.is_some() => {
                LabelEvidence::observe_id(cell) | LabelEvidence::observe_table_key(cell)
            }
            Role::Reserved(Reserved::UserId | Reserved::EventId) if self.options.parsing.float_labels.is_some() => {
                LabelEvidence::observe_id(match cell {
                    Cell::Quoted(text) if has_quoted_timestamp => Cell::Bare(text),
                    _ => cell,
                })
            }
            Role::Reserved(Reserved::Timestamp) => LabelEvidence::observe_timestamp(cell),
            _ => LabelEvidence::empty(),
        };
        (Evidence::empty(), labels)
    }

    #[inline(always)]
    fn observe_property(&self, cell: Cell<'_>) -> (Evidence, LabelEvidence) {
        match cell {
            Cell::Null => (Evidence::empty(), LabelEvidence::NULL),
            Cell::Bare(text) | Cell::Number(text) if parse_short_integer(text).is_some() => {
                (Evidence::NUMBER, LabelEvidence::NON_DATE)
            }
            _ => (Evidence::observe(cell, self.is_semicolon_delimited), LabelEvidence::observe(cell)),
        }
    }
}

/// Returns whether `text` is certainly no number, version or date.
#[inline(always)]
fn is_plain_text(text: &str) -> bool {
    text.len() > MAX_NUMBER_LENGTH || matches!(text.as_bytes(), [b'A'..=b'z' | b'/', ..])
}
