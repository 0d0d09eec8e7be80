//! Rewrites or refuses the syntax to which DataFusion gives another meaning than PostgreSQL.

use std::collections::HashSet;
use std::iter::from_fn;
use std::ops::ControlFlow;
use std::sync::LazyLock;

use datafusion::sql::sqlparser::ast::{
    BinaryOperator, Expr, Function, FunctionArg, FunctionArgumentList, FunctionArguments, Ident, Query, Select,
    SelectItem, SetExpr, SetOperator, SetQuantifier, Statement, TableFactor, Value, VisitMut, VisitorMut,
};
use regex::Regex;
use userseq_model::{Error, Result};

use super::type_modifiers::apply_type_modifier;
use crate::functions::time::TIME_ZONE_FUNCTION_NAME;

pub(super) fn translate_tree(tree: &mut Statement) -> Result<()> {
    let refusal = tree.visit(&mut Translator).break_value();
    refusal.map_or(Ok(()), |feature| Err(Error::invalid_request(format!("not supported: {feature}"))))
}

struct Translator;

type Flow = ControlFlow<&'static str>;

impl VisitorMut for Translator {
    type Break = &'static str;

    fn pre_visit_query(&mut self, query: &mut Query) -> Flow {
        check_set_operations(&query.body)
    }

    /// DataFusion refuses two columns of one name, and names a cast like its operand.
    fn pre_visit_select(&mut self, select: &mut Select) -> Flow {
        let mut names = HashSet::new();
        for (item, position) in select.projection.iter_mut().zip(1..) {
            let SelectItem::UnnamedExpr(expression) = &*item else { continue };
            let mut operand = expression;
            while let Expr::Cast { expr, .. } | Expr::Nested(expr) = operand {
                operand = expr;
            }
            if !names.insert(operand.to_string()) {
                *item = SelectItem::ExprWithAlias {
                    expr: expression.clone(),
                    alias: Ident::new(format!("column{position}")),
                };
            }
        }
        Flow::Continue(())
    }

    fn pre_visit_table_factor(&mut self, relation: &mut TableFactor) -> Flow {
        match relation {
            TableFactor::Table { sample: Some(_), .. } | TableFactor::Derived { sample: Some(_), .. } => {
                Flow::Break("TABLESAMPLE; filter on md5(user_id) to sample users")
            }
            _ => Flow::Continue(()),
        }
    }

    fn post_visit_expr(&mut self, expression: &mut Expr) -> Flow {
        match expression {
            Expr::SimilarTo { .. } => return Flow::Break("SIMILAR TO; use LIKE or the operator ~"),
            // Drivers send a list of strings as the text of an array, without a type.
            Expr::AnyOp { left, compare_op: BinaryOperator::Eq, right, .. }
                if let Expr::Value(constant) = &**right
                    && let Some(text) = constant.clone().into_string() =>
            {
                let Some(list) = parse_array(&text) else { return Flow::Break("this text as the array of ANY") };
                *expression = match list.is_empty() {
                    true => Expr::value(Value::Boolean(false)),
                    false => Expr::InList { expr: left.clone(), list, negated: false },
                };
            }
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

/// Returns the items of an array such as `{a,"b c",NULL}`.
fn parse_array(text: &str) -> Option<Vec<Expr>> {
    static ITEM: LazyLock<Regex> = LazyLock::new(|| {
        Regex::new(r#"^\s*(?s:"((?:[^"\\]|\\.)*)"|([^"\\{},]+?))\s*(?:,|$)"#).expect("the pattern is valid")
    });
    let (mut rest, mut items) = (text.strip_prefix('{')?.strip_suffix('}')?, Vec::new());
    while !rest.is_empty() {
        let captures = ITEM.captures(rest)?;
        let mut characters = captures.get(1).or(captures.get(2))?.as_str().chars();
        let unescape = || characters.next().and_then(|it| if it == '\\' { characters.next() } else { Some(it) });
        let is_null = captures.get(2).is_some_and(|word| word.as_str().eq_ignore_ascii_case("null"));
        items.push(Expr::value(if is_null {
            Value::Null
        } else {
            Value::SingleQuotedString(from_fn(unescape).collect())
        }));
        rest = &rest[captures[0].len()..];
    }
    Some(items)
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
