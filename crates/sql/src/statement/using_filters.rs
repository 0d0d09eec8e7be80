//! Qualifies a column of `USING` in `WHERE`, where DataFusion takes it for ambiguous, and orders it in `*`.

use std::collections::HashMap;
use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    Expr, Ident, JoinConstraint, JoinOperator, Query, Select, SelectItem, TableFactor, TableWithJoins, VisitMut,
    VisitorMut,
};

use super::normalize_name;
use super::select_list::find_table_name;

/// After a full join neither side has the merged value, so that column stays ambiguous.
pub(super) fn qualify_using_columns(select: &mut Select) {
    let [from] = &select.from[..] else { return };
    let mut tables_by_column = HashMap::new();
    for (index, join) in from.joins.iter().enumerate() {
        let (table, constraint) = match &join.join_operator {
            JoinOperator::Join(constraint)
            | JoinOperator::Inner(constraint)
            | JoinOperator::Right(constraint)
            | JoinOperator::RightOuter(constraint) => (find_table_name(&join.relation), constraint),
            JoinOperator::Left(constraint) | JoinOperator::LeftOuter(constraint) if index == 0 => {
                (find_table_name(&from.relation), constraint)
            }
            JoinOperator::FullOuter(constraint) => (None, constraint),
            _ => continue,
        };
        match constraint {
            JoinConstraint::Using(columns) => {
                let names = columns.iter().filter_map(|column| column.0.last()?.as_ident().map(normalize_name));
                tables_by_column.extend(names.map(|name| (name, table.cloned())));
            }
            JoinConstraint::Natural => tables_by_column.clear(),
            _ => {}
        }
    }
    let _ = select.selection.visit(&mut Qualifier { tables_by_column, subquery_depth: 0 });
}

/// Puts the joins that `*` reads in parentheses, which lets `plan::derived_tables` move the columns of `USING` to the front.
pub(super) fn nest_using_joins(select: &mut Select) {
    if !select.projection.iter().any(|item| matches!(item, SelectItem::Wildcard(_))) {
        return;
    }
    for from in &mut select.from {
        if from.joins.iter().any(|join| has_merged_columns(&join.join_operator)) {
            let relation = TableFactor::NestedJoin { table_with_joins: from.clone().into(), alias: None };
            *from = TableWithJoins { relation, joins: Vec::new() };
        }
    }
}

pub(super) fn has_merged_columns(operator: &JoinOperator) -> bool {
    matches!(find_constraint(operator), Some(JoinConstraint::Using(_) | JoinConstraint::Natural))
}

pub(crate) fn find_constraint(operator: &JoinOperator) -> Option<&JoinConstraint> {
    use JoinOperator::{FullOuter, Inner, Join, Left, LeftOuter, Right, RightOuter};
    match operator {
        Join(it) | Inner(it) | Left(it) | LeftOuter(it) | Right(it) | RightOuter(it) | FullOuter(it) => Some(it),
        _ => None,
    }
}

struct Qualifier {
    tables_by_column: HashMap<String, Option<Ident>>,
    /// The names in a subquery are its own.
    subquery_depth: usize,
}

impl VisitorMut for Qualifier {
    type Break = ();

    fn pre_visit_query(&mut self, _: &mut Query) -> ControlFlow<()> {
        self.subquery_depth += 1;
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, _: &mut Query) -> ControlFlow<()> {
        self.subquery_depth -= 1;
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expression: &mut Expr) -> ControlFlow<()> {
        if let (Expr::Identifier(name), 0) = (&*expression, self.subquery_depth)
            && let Some(Some(table)) = self.tables_by_column.get(&normalize_name(name))
        {
            *expression = Expr::CompoundIdentifier(vec![table.clone(), name.clone()]);
        }
        ControlFlow::Continue(())
    }
}
