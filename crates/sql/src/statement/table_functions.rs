//! Translates the calls of `unnest` and `generate_series` in `FROM`.

use datafusion::sql::sqlparser::ast::{
    DataType, Expr, FunctionArg, FunctionArgExpr, TableAlias, TableAliasColumnDef, TableFactor, TimezoneInfo,
    TypedString, Value,
};

use super::calls::fill_template;
use crate::relations::series::SERIES_FUNCTION_NAME;

/// With `is_unbound_view`, the column of `unnest` keeps the name that it had in 0.5.0.
pub(super) fn translate_table_function(relation: &mut TableFactor, is_unbound_view: bool) {
    // The parser takes `LATERAL unnest(...)` for an ordinary function.
    if let TableFactor::Function { name, args, alias, .. } = relation
        && name.to_string().eq_ignore_ascii_case("unnest")
        && let Some(arrays) = list_arguments(args)
    {
        *relation = TableFactor::UNNEST {
            alias: alias.take(),
            array_exprs: arrays.into_iter().map(|array| array.clone()).collect(),
            with_offset: false,
            with_offset_alias: None,
            with_ordinality: false,
        };
    }
    match relation {
        TableFactor::UNNEST { array_exprs, alias, .. } if array_exprs.len() == 1 && !is_unbound_view => {
            name_column(alias)
        }
        TableFactor::Table { name, args: Some(call), alias, .. }
            if name.to_string().eq_ignore_ascii_case(SERIES_FUNCTION_NAME) =>
        {
            name_column(alias);
            if let Some([start, end, step]) = list_arguments(&mut call.args).as_deref_mut() {
                cast_series_constants([start, end], step);
            }
        }
        _ => {}
    }
}

fn list_arguments(arguments: &mut [FunctionArg]) -> Option<Vec<&mut Expr>> {
    let expressions = arguments.iter_mut().map(|argument| match argument {
        FunctionArg::Unnamed(FunctionArgExpr::Expr(expression)) => Some(expression),
        _ => None,
    });
    expressions.collect()
}

/// The only column of a function has the name of its `alias`.
fn name_column(alias: &mut Option<TableAlias>) {
    if let Some(alias) = alias.as_mut().filter(|alias| alias.columns.is_empty()) {
        alias.columns.push(TableAliasColumnDef { name: alias.name.clone(), data_type: None });
    }
}

/// Gives the quoted constants of a series of times their types.
fn cast_series_constants(bounds: [&mut Expr; 2], step: &mut Expr) {
    let is_quoted_time = |argument: &Expr| matches!(argument, Expr::Value(it) if matches!(&it.value, Value::SingleQuotedString(text) if text.parse::<f64>().is_err()));
    let is_local = bounds.iter().any(|bound| match &**bound {
        Expr::Cast { data_type, .. } | Expr::TypedString(TypedString { data_type, .. }) => {
            matches!(data_type, DataType::Timestamp(_, TimezoneInfo::None | TimezoneInfo::WithoutTimeZone))
        }
        _ => false,
    });
    let bounds = bounds.map(|bound| (bound, if is_local { "$1::timestamp" } else { "$1::timestamptz" }));
    for (argument, template) in bounds.into_iter().chain([(step, "$1::interval")]) {
        if is_quoted_time(argument) {
            *argument = fill_template(template, std::slice::from_ref(argument));
        }
    }
}
