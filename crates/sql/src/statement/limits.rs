//! Refuses statements whose planning or constants alone could harm a node.

use std::collections::HashMap;
use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    Expr, ObjectName, Query, SetExpr, Statement, TableFactor, Visit, Visitor, visit_expressions,
};
use userseq_model::{Error, ErrorCode, Result};

use super::normalize_name;

const MAX_TEXT_BYTES: usize = 256 << 10;
const MAX_EXPRESSION_DEPTH: usize = 256;
/// Tables, subqueries and operands of set operations.
const MAX_RELATION_COUNT: usize = 1000;
const MAX_CUBE_COLUMN_COUNT: usize = 10;
/// The arguments of a table function are evaluated while it is planned, outside the budget. These functions cannot multiply
/// the size of their arguments.
const TABLE_ARGUMENT_FUNCTIONS: [&str; 10] = [
    "arrow_cast",
    "concat",
    "current_date",
    "current_timestamp",
    "date_trunc",
    "greatest",
    "least",
    "make_date",
    "now",
    "to_timestamp",
];

pub(super) fn check_text(text: &str) -> Result<()> {
    if text.len() > MAX_TEXT_BYTES {
        let message =
            format!("the SQL has {} bytes, over the limit of {MAX_TEXT_BYTES}; put long lists in a table", text.len());
        return Err(Error::new(ErrorCode::TooLarge, message));
    }
    Ok(())
}

pub(super) fn check_tree(tree: &Statement) -> Result<()> {
    tree.visit(&mut Checker::default())
        .break_value()
        .map_or(Ok(()), |message| Err(Error::new(ErrorCode::TooLarge, message)))
}

#[derive(Default)]
struct Checker {
    expression_depth: usize,
    relation_count: usize,
    /// The name of each `WITH` query by its address.
    query_names: HashMap<*const Query, String>,
    /// The value of `relation_count` at the start of each open query.
    start_counts: Vec<usize>,
    /// The relations in each `WITH` query, which count for each of its uses.
    counts_by_name: HashMap<String, usize>,
}

impl Checker {
    fn count_relation(&mut self) -> ControlFlow<String> {
        self.relation_count += 1;
        match self.relation_count {
            ..=MAX_RELATION_COUNT => ControlFlow::Continue(()),
            _ => ControlFlow::Break(format!("the statement has over {MAX_RELATION_COUNT} tables and subqueries")),
        }
    }

    fn count_operands(&mut self, body: &SetExpr) -> ControlFlow<String> {
        let SetExpr::SetOperation { left, right, .. } = body else { return self.count_relation() };
        // Chains nest on the left, so this order stops before it recurses deeply.
        self.count_operands(right)?;
        self.count_operands(left)
    }
}

impl Visitor for Checker {
    type Break = String;

    fn pre_visit_query(&mut self, query: &Query) -> ControlFlow<String> {
        let definitions = query.with.iter().flat_map(|with| &with.cte_tables);
        self.query_names.extend(definitions.map(|it| (&raw const *it.query, normalize_name(&it.alias.name))));
        self.start_counts.push(self.relation_count);
        self.count_operands(&query.body)
    }

    fn post_visit_query(&mut self, query: &Query) -> ControlFlow<String> {
        let start_count = self.start_counts.pop().expect("the query was entered");
        if let Some(name) = self.query_names.remove(&std::ptr::from_ref(query)) {
            let count = std::mem::replace(&mut self.relation_count, start_count + 1) - start_count;
            let known_count = self.counts_by_name.entry(name).or_default();
            *known_count = count.max(*known_count);
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_relation(&mut self, name: &ObjectName) -> ControlFlow<String> {
        let name = name.0.last().and_then(|part| part.as_ident()).map(normalize_name);
        self.relation_count += name.and_then(|name| self.counts_by_name.get(&name)).unwrap_or(&0);
        self.count_relation()
    }

    fn post_visit_table_factor(&mut self, relation: &TableFactor) -> ControlFlow<String> {
        match relation {
            TableFactor::Table { args: Some(arguments), .. } => {
                visit_expressions(&arguments.args, check_table_argument)
            }
            TableFactor::Function { args, .. } => visit_expressions(args, check_table_argument),
            _ => ControlFlow::Continue(()),
        }
    }

    fn pre_visit_expr(&mut self, expression: &Expr) -> ControlFlow<String> {
        self.expression_depth += 1;
        if self.expression_depth > MAX_EXPRESSION_DEPTH {
            return ControlFlow::Break(format!(
                "an expression nests over {MAX_EXPRESSION_DEPTH} operators; use IN for a list"
            ));
        }
        if matches!(expression, Expr::Cube(columns) if columns.len() > MAX_CUBE_COLUMN_COUNT) {
            return ControlFlow::Break(format!("a CUBE has over {MAX_CUBE_COLUMN_COUNT} columns"));
        }
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, _: &Expr) -> ControlFlow<String> {
        self.expression_depth -= 1;
        ControlFlow::Continue(())
    }
}

fn check_table_argument(expression: &Expr) -> ControlFlow<String> {
    let Expr::Function(call) = expression else { return ControlFlow::Continue(()) };
    if TABLE_ARGUMENT_FUNCTIONS.iter().any(|name| call.name.to_string().eq_ignore_ascii_case(name)) {
        return ControlFlow::Continue(());
    }
    let names = TABLE_ARGUMENT_FUNCTIONS.join(", ");
    ControlFlow::Break(format!("the arguments of a table function cannot call {}, only {names}", call.name))
}
