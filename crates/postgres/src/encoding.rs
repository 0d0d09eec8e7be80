//! Encodes rows in the types of PostgreSQL.

use std::sync::Arc;

use arrow_pg::datatypes::into_pg_type;
use arrow_pg::encoder::encode_value;
use pgwire::api::Type;
use pgwire::api::results::{DataRowEncoder, FieldFormat, FieldInfo};
use pgwire::error::{ErrorInfo, PgWireError, PgWireResult};
use pgwire::messages::PgWireBackendMessage;
use pgwire::messages::data::{DataRow, RowDescription};
use userseq_sql::arrow::array::{Array, ArrayRef, AsArray};
use userseq_sql::arrow::datatypes::{DataType, Field, Schema};
use userseq_sql::{Rows, format_decimal, format_values};

use crate::errors::convert_error;

/// Returns the format of the value at `index`. A single one of `codes` applies to all values.
pub(crate) fn get_format(codes: &[i16], index: usize) -> FieldFormat {
    codes.get(if codes.len() == 1 { 0 } else { index }).map_or(FieldFormat::Text, |code| FieldFormat::from(*code))
}

fn convert_type(data_type: &DataType) -> PgWireResult<Type> {
    match data_type {
        DataType::Null => Ok(Type::TEXT),
        data_type if data_type.is_decimal() => Ok(Type::NUMERIC),
        data_type => into_pg_type(data_type),
    }
}

fn list_fields(schema: &Schema, format_codes: &[i16]) -> PgWireResult<Vec<FieldInfo>> {
    let describe_column = |(index, field): (usize, &Arc<Field>)| {
        let column_type = convert_type(field.data_type())?;
        Ok(FieldInfo::new(field.name().clone(), None, None, column_type, get_format(format_codes, index)))
    };
    schema.fields().iter().enumerate().map(describe_column).collect()
}

pub(crate) fn describe_columns(schema: &Schema, format_codes: &[i16]) -> PgWireResult<PgWireBackendMessage> {
    let fields = list_fields(schema, format_codes)?;
    Ok(PgWireBackendMessage::RowDescription(RowDescription::new(fields.iter().map(Into::into).collect())))
}

/// Returns `rows` in the types of `described_schema`, by which the client will decode them. Fails if that would change a
/// value or the name of its column.
pub(crate) fn conform_rows(mut rows: Rows, described_schema: &Schema) -> PgWireResult<Rows> {
    let refuse = || {
        // JDBC and asyncpg recognize these three fields, and prepare the statement again.
        let mut info = ErrorInfo::new("ERROR".into(), "0A000".into(), "cached plan must not change result type".into());
        info.routine = Some("RevalidateCachedQuery".to_owned());
        PgWireError::UserError(info.into())
    };
    let (schema, described_fields) = (rows.schema.clone(), described_schema.fields());
    if !schema.fields().iter().map(|field| field.name()).eq(described_fields.iter().map(|field| field.name())) {
        return Err(refuse());
    }
    for (index, (field, described_field)) in schema.fields().iter().zip(described_fields).enumerate() {
        if convert_type(field.data_type())?.oid() != convert_type(described_field.data_type())?.oid() {
            rows = rows.convert_column(index, described_field.data_type()).ok_or_else(refuse)?;
        }
    }
    Ok(rows)
}

/// Yields the messages of a result one by one, so that only its reserved rows take memory.
pub(crate) struct RowEncoder {
    rows: Rows,
    fields: Arc<Vec<FieldInfo>>,
    encoder: DataRowEncoder,
    batch_index: usize,
    row_index: usize,
}

impl RowEncoder {
    pub fn new(rows: Rows, format_codes: &[i16]) -> PgWireResult<Self> {
        let fields = Arc::new(list_fields(&rows.schema, format_codes)?);
        Ok(Self { rows, encoder: DataRowEncoder::new(fields.clone()), fields, batch_index: 0, row_index: 0 })
    }

    /// Returns `None` after the last row.
    pub fn encode_row(&mut self) -> PgWireResult<Option<DataRow>> {
        while self.rows.batches.get(self.batch_index).is_some_and(|batch| batch.num_rows() == self.row_index) {
            (self.batch_index, self.row_index) = (self.batch_index + 1, 0);
        }
        let Some(batch) = self.rows.batches.get(self.batch_index) else { return Ok(None) };
        for ((array, field), arrow_field) in batch.columns().iter().zip(&*self.fields).zip(self.rows.schema.fields()) {
            encode_field(&mut self.encoder, (array, self.row_index), arrow_field, field)?;
        }
        self.row_index += 1;
        Ok(Some(self.encoder.take_row()))
    }
}

/// The library would send a null interval as zero, and drop the minutes of an offset from UTC.
fn encode_field(
    encoder: &mut DataRowEncoder,
    (array, row): (&ArrayRef, usize),
    arrow_field: &Field,
    field: &FieldInfo,
) -> PgWireResult<()> {
    let data_type = array.data_type();
    match field.format() {
        _ if data_type.is_null() || array.is_null(row) => encoder.encode_field(&None::<&str>),
        FieldFormat::Text if data_type.is_decimal() => encoder.encode_field(&format_decimal(array, row)),
        FieldFormat::Binary if data_type.is_decimal() => {
            encoder.encode_field(&format_decimal(array, row).as_deref().map(encode_numeric))
        }
        FieldFormat::Binary
            if let Some(lists) = array.as_list_opt::<i32>()
                && lists.value_type().is_decimal()
                && *field.datatype() == Type::NUMERIC_ARRAY =>
        {
            let items = lists.value(row);
            let encode_item = |index| format_decimal(&items, index).as_deref().map(encode_numeric);
            encoder.encode_field(&Vec::from_iter((0..items.len()).map(encode_item)))
        }
        FieldFormat::Text if data_type.is_temporal() || data_type.is_floating() || data_type.is_nested() => {
            let text = format_values(&array.slice(row, 1)).map_err(|error| convert_error(error, ""))?;
            encode_value(encoder, &text, 0, &Field::new("", text.data_type().clone(), true), field)
        }
        _ => encode_value(encoder, array, row, arrow_field, field),
    }
}

/// Returns the binary `numeric` of `text`, which has digits, and may have a minus sign and a point. The libraries hold 28 digits.
fn encode_numeric(text: &str) -> Vec<u8> {
    let (sign, magnitude) = text.strip_prefix('-').map_or((0, text), |magnitude| (0x4000, magnitude));
    let (whole, fraction) = magnitude.split_once('.').unwrap_or((magnitude, ""));
    let (whole_width, fraction_width) = (whole.len().next_multiple_of(4), fraction.len().next_multiple_of(4));
    let digits = format!("{whole:0>whole_width$}{fraction:0<fraction_width$}");
    let parse_group = |group: &[u8]| group.iter().fold(0, |value, digit| value * 10 + i16::from(digit - b'0'));
    let mut groups = Vec::from_iter(digits.as_bytes().chunks(4).map(parse_group).skip_while(|&group| group == 0));
    // The first group is multiplied by `10000^weight`.
    let weight = if groups.is_empty() { 0 } else { groups.len() as i16 - 1 - (fraction_width / 4) as i16 };
    while groups.pop_if(|group| *group == 0).is_some() {}
    let header = [groups.len() as i16, weight, sign, fraction.len() as i16];
    header.into_iter().chain(groups).flat_map(i16::to_be_bytes).collect()
}
