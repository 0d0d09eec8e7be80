//! Decodes the parameters of the extended protocol.

use arrow_pg::datatypes::df::deserialize_parameters_with_server_types;
use bytes::Bytes;
use datafusion::common::{ParamValues, ScalarValue};
use pgwire::api::Type;
use pgwire::api::portal::{Format, Portal};
use pgwire::api::results::FieldFormat;
use pgwire::error::{PgWireError, PgWireResult};
use userseq_sql::Parameter;
use userseq_sql::arrow::datatypes::DataType;

const ARRAY_TYPE_PREFIX: char = '_';

/// Returns a null of the type that a client has declared, with which a statement can be described.
pub(crate) fn create_placeholder(declared_type: Option<&Type>) -> Parameter {
    let type_name = match declared_type {
        Some(&Type::BOOL) => "Boolean",
        Some(&Type::INT2 | &Type::INT4 | &Type::INT8 | &Type::OID) => "Int64",
        Some(&Type::FLOAT4 | &Type::FLOAT8) => "Float64",
        Some(&Type::NUMERIC) => "Decimal128(38, 12)",
        Some(&Type::TEXT | &Type::VARCHAR) => "Utf8",
        Some(&Type::DATE) => "Date32",
        Some(&Type::TIMESTAMP) => "Timestamp(Microsecond, None)",
        Some(&Type::INTERVAL) => "Interval(MonthDayNano)",
        _ => return Parameter::Unbound,
    };
    Parameter::Typed(None, type_name.to_owned())
}

/// `described_types` are those that the client was told for the parameters whose types it did not declare.
pub(crate) fn decode_parameters<S>(portal: &Portal<S>, described_types: &[Type]) -> PgWireResult<Vec<Parameter>> {
    let decode_parameter = |(index, bytes): (usize, &Option<Bytes>)| {
        let declared_type = portal.statement.parameter_types.get(index).and_then(Option::as_ref);
        let value_type = declared_type.or(described_types.get(index)).unwrap_or(&Type::UNKNOWN);
        let Some(bytes) = bytes else { return Ok(Parameter::Untyped(None)) };
        if portal.parameter_format.is_binary(index) || value_type.name().starts_with(ARRAY_TYPE_PREFIX) {
            return decode_value(bytes, value_type, portal.parameter_format.format_for(index));
        }
        let text = str::from_utf8(bytes).map_err(|error| PgWireError::ApiError(error.into()))?.to_owned();
        Ok(match (value_type, create_placeholder(Some(value_type))) {
            (&Type::TIMESTAMPTZ, _) => Parameter::Instant(text),
            (&Type::NUMERIC, _) => Parameter::Number(text),
            (_, Parameter::Typed(_, type_name)) if type_name != "Utf8" => Parameter::Typed(Some(text), type_name),
            _ => Parameter::Untyped(Some(text)),
        })
    };
    portal.parameters.iter().enumerate().map(decode_parameter).collect()
}

/// The library decodes only whole portals. It would alter text, such as by taking `{}` for an array.
fn decode_value(bytes: &Bytes, value_type: &Type, format: FieldFormat) -> PgWireResult<Parameter> {
    let mut portal = Portal::<()>::default();
    (portal.parameters, portal.parameter_format) =
        (vec![Some(bytes.clone())], Format::Individual(vec![format.value()]));
    let ParamValues::List(mut values) = deserialize_parameters_with_server_types(&portal, &[], &[Some(value_type)])?
    else {
        unreachable!("the parameters of a portal are positional")
    };
    let has_zone = matches!(*value_type, Type::TIMESTAMPTZ | Type::TIMESTAMPTZ_ARRAY);
    convert_value(values.remove(0).value, has_zone).map_err(|error| PgWireError::ApiError(error.into()))
}

/// The decoder returns a `timestamptz` as the time in UTC, without a zone.
fn convert_value(value: ScalarValue, has_zone: bool) -> datafusion::error::Result<Parameter> {
    Ok(match (&value, value.data_type()) {
        _ if value.is_null() => Parameter::Untyped(None),
        (ScalarValue::List(list), _) => {
            let items = (0..list.values().len())
                .map(|index| convert_value(ScalarValue::try_from_array(list.values(), index)?, has_zone));
            Parameter::List(items.collect::<Result<_, _>>()?)
        }
        (_, data_type) if data_type.is_string() => Parameter::Untyped(Some(value.to_string())),
        (_, DataType::Timestamp(_, None)) if has_zone => {
            Parameter::Instant(format!("{}Z", value.cast_to(&DataType::Utf8)?))
        }
        (_, data_type) => {
            // Drivers choose the narrowest integer type for a value, in which arithmetic would overflow.
            let data_type = if data_type.is_integer() { DataType::Int64 } else { data_type };
            Parameter::Typed(Some(value.cast_to(&DataType::Utf8)?.to_string()), data_type.to_string())
        }
    })
}
