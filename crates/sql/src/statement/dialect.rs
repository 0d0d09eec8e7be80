//! Rewrites or refuses the syntax to which DataFusion gives another meaning than PostgreSQL.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    AccessExpr, BinaryOperator, DataType, Expr, Fetch, Function, FunctionArg, FunctionArgumentList, FunctionArguments,
    Ident, LimitClause, Query, Select, SetExpr, SetOperator, SetQuantifier, Statement, Subscript, TableFactor,
    UnaryOperator, Value, VisitMut, VisitorMut, visit_expressions, visit_relations,
};
use userseq_model::{Error, Result};

use super::arrays::translate_arrays;
use super::calls::{fill_template, is_number, request_common_type, translate_call};
use super::distinct_on::align_distinct_keys;
use super::hidden_columns::rename_hiding_outputs;
use super::labels::label_expressions;
use super::normalize_name;
use super::numbers::expand_exponent;
use super::repeated_names::rename_repeated_columns;
use super::row_comparisons::expand_row_comparison;
use super::select_list::{name_columns, resolve_positions, resolve_sort_names};
use super::table_functions::translate_table_function;
use super::type_modifiers::apply_type_modifier;
use super::using_filters::{nest_using_joins, qualify_using_columns};
use super::windows::expand_windows;
use crate::functions::arithmetic::NEGATION_OPERATOR;
use crate::functions::time::TIME_ZONE_FUNCTION_NAME;

pub(super) fn translate_tree(tree: &mut Statement, is_unbound_view: bool) -> Result<()> {
    rename_repeated_columns(tree);
    let refusal = tree.visit(&mut Translator { is_unbound_view }).break_value();
    label_expressions(tree);
    refusal.map_or(Ok(()), |feature| Err(Error::invalid_request(format!("not supported: {feature}"))))
}

struct Translator {
    is_unbound_view: bool,
}

/// Breaks with what is not supported.
pub(super) type Flow<T = ()> = ControlFlow<&'static str, T>;

impl VisitorMut for Translator {
    type Break = &'static str;

    fn pre_visit_query(&mut self, query: &mut Query) -> Flow {
        check_set_operations(&query.body)?;
        check_random_queries(query)?;
        convert_fetch(query)
    }

    fn post_visit_query(&mut self, query: &mut Query) -> Flow {
        if let SetExpr::Select(select) = &*query.body {
            expand_windows(&mut query.order_by, &select.named_window)?;
        }
        resolve_sort_names(query)?;
        align_distinct_keys(query);
        rename_hiding_outputs(query);
        Flow::Continue(())
    }

    fn pre_visit_select(&mut self, select: &mut Select) -> Flow {
        name_columns(select);
        qualify_using_columns(select);
        resolve_positions(select)
    }

    fn post_visit_select(&mut self, select: &mut Select) -> Flow {
        nest_using_joins(select);
        expand_windows(&mut select.projection, &select.named_window)?;
        expand_windows(&mut select.qualify, &select.named_window)
    }

    fn pre_visit_table_factor(&mut self, relation: &mut TableFactor) -> Flow {
        match relation {
            TableFactor::Table { sample: Some(_), .. } | TableFactor::Derived { sample: Some(_), .. } => {
                Flow::Break("TABLESAMPLE; filter on md5(user_id) to sample users")
            }
            TableFactor::Table { with_ordinality: true, .. }
            | TableFactor::Function { with_ordinality: true, .. }
            | TableFactor::UNNEST { with_ordinality: true, .. } => {
                Flow::Break("WITH ORDINALITY; number the rows with row_number() OVER (ORDER BY ...)")
            }
            _ => {
                translate_table_function(relation, self.is_unbound_view);
                Flow::Continue(())
            }
        }
    }

    fn post_visit_expr(&mut self, expression: &mut Expr) -> Flow {
        expand_row_comparison(expression)?;
        translate_arrays(expression)?;
        expand_exponent(expression);
        match expression {
            Expr::SimilarTo { .. } => return Flow::Break("SIMILAR TO; use LIKE or the operator ~"),
            Expr::Value(constant) if matches!(constant.value, Value::HexStringLiteral(_)) => {
                return Flow::Break("bit strings");
            }
            Expr::Cast { expr, data_type: DataType::Bytea, .. } if matches!(&**expr, Expr::Value(text) if text.to_string().contains('\\')) =>
            {
                return Flow::Break("escapes in bytea; use decode");
            }
            Expr::UnaryOp { op: UnaryOperator::Minus, expr }
                if matches!(**expr, Expr::BinaryOp { op: BinaryOperator::PGExp, .. }) =>
            {
                return Flow::Break("-x ^ y, which means (-x) ^ y in PostgreSQL; add parentheses");
            }
            Expr::CompoundFieldAccess { access_chain, .. } => {
                for subscript in access_chain.iter_mut().flat_map(list_subscripts) {
                    if matches!(subscript, Expr::UnaryOp { op: UnaryOperator::Minus, .. }) {
                        return Flow::Break(
                            "a negative subscript; use array_element or array_slice to count from the end",
                        );
                    }
                }
            }
            Expr::Substring { expr, substring_from: Some(pattern), substring_for: None, .. } if matches!(&**pattern, Expr::Value(constant) if matches!(constant.value, Value::SingleQuotedString(_))) =>
            {
                *expression = fill_template("(regexp_match($1, $2))[1]", &[*expr.clone(), *pattern.clone()]);
            }
            Expr::Case { .. } | Expr::IsDistinctFrom(..) | Expr::IsNotDistinctFrom(..) => {
                request_common_type(expression)
            }
            // DataFusion would negate only the first part of the text.
            Expr::UnaryOp { op: UnaryOperator::Minus, expr } if matches!(**expr, Expr::Interval(_)) => {
                *expression = fill_template("$1 * -1", &[*expr.clone()]);
            }
            Expr::UnaryOp { op: UnaryOperator::Minus, expr } if !is_number(expr) => {
                let (op, right) =
                    (BinaryOperator::Custom(NEGATION_OPERATOR.to_owned()), Expr::value(Value::Null).into());
                *expression = Expr::BinaryOp { left: expr.clone(), op, right };
            }
            Expr::Interval(interval)
                if interval.leading_field.is_some() && interval.value.to_string().contains('.') =>
            {
                return Flow::Break("a fraction before a field of an interval; put the unit in the quotes");
            }
            Expr::Function(_) => return translate_call(expression),
            Expr::AtTimeZone { timestamp, time_zone } => {
                *expression = create_call(TIME_ZONE_FUNCTION_NAME, [*time_zone.clone(), *timestamp.clone()]);
            }
            _ => apply_type_modifier(expression),
        }
        Flow::Continue(())
    }
}

fn check_set_operations(body: &SetExpr) -> Flow {
    let SetExpr::SetOperation { op, set_quantifier, left, right } = body else { return Flow::Continue(()) };
    if *op != SetOperator::Union && *set_quantifier == SetQuantifier::All {
        return Flow::Break("EXCEPT ALL and INTERSECT ALL; join the counts of both sides");
    }
    check_set_operations(left)?;
    check_set_operations(right)
}

/// A `WITH` query runs once for each use, so the uses of a random sample would have different rows.
fn check_random_queries(query: &Query) -> Flow {
    let find_random_call = |expression: &Expr| match expression {
        Expr::Function(call)
            if ["random", "uuid"].iter().any(|name| call.name.to_string().eq_ignore_ascii_case(name)) =>
        {
            ControlFlow::Break(())
        }
        _ => ControlFlow::Continue(()),
    };
    let mut random_names = Vec::new();
    for definition in query.with.iter().flat_map(|with| &with.cte_tables) {
        let reads_random_query = random_names.iter().any(|name: &String| count_uses(&definition.query, name) > 0);
        if reads_random_query || visit_expressions(&definition.query, find_random_call).is_break() {
            random_names.push(normalize_name(&definition.alias.name));
        }
    }
    match random_names.iter().any(|name| count_uses(query, name) > 1) {
        true => Flow::Break("several uses of a WITH query that calls random; filter on md5(user_id) to sample users"),
        false => Flow::Continue(()),
    }
}

fn count_uses(query: &Query, relation_name: &str) -> usize {
    let mut use_count = 0;
    let _ = visit_relations(query, |name| {
        use_count += usize::from(
            matches!(&name.0[..], [part] if part.as_ident().map(normalize_name).as_deref() == Some(relation_name)),
        );
        ControlFlow::<()>::Continue(())
    });
    use_count
}

fn convert_fetch(query: &mut Query) -> Flow {
    let Some(fetch) = query.fetch.take() else { return Flow::Continue(()) };
    let no_limit = LimitClause::LimitOffset { limit: None, offset: None, limit_by: Vec::new() };
    match (fetch, query.limit_clause.get_or_insert(no_limit)) {
        (
            Fetch { with_ties: false, percent: false, quantity },
            LimitClause::LimitOffset { limit: limit @ None, .. },
        ) => {
            *limit = Some(quantity.unwrap_or_else(|| fill_template("1", &[])));
            Flow::Continue(())
        }
        _ => Flow::Break("FETCH with WITH TIES, PERCENT or LIMIT; filter on rank()"),
    }
}

fn list_subscripts(access: &mut AccessExpr) -> Vec<&mut Expr> {
    match access {
        AccessExpr::Subscript(Subscript::Index { index }) => vec![index],
        AccessExpr::Subscript(Subscript::Slice { lower_bound, upper_bound, .. }) => {
            lower_bound.iter_mut().chain(upper_bound).collect()
        }
        AccessExpr::Dot(_) => Vec::new(),
    }
}

pub(super) fn create_call(name: &str, arguments: impl IntoIterator<Item = Expr>) -> Expr {
    let args = arguments.into_iter().map(|argument| FunctionArg::Unnamed(argument.into())).collect();
    Expr::Function(Function {
        name: Ident::new(name).into(),
        uses_odbc_syntax: false,
        parameters: FunctionArguments::None,
        args: FunctionArguments::List(FunctionArgumentList { duplicate_treatment: None, args, clauses: Vec::new() }),
        filter: None,
        null_treatment: None,
        over: None,
        within_group: Vec::new(),
    })
}
