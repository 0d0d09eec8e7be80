//! Gives a column of `USING` its merged value in an outer join.
//!
//! DataFusion keeps the column of each side. It resolves an unqualified name to the left one, and `*` to the one whose
//! table sorts first, although either may be null for lack of a match. So each such column takes the merged value, unless
//! the statement names it with its table. If the statement may then mean both, it is refused.

use std::collections::BTreeSet;
use std::ops::ControlFlow;
use std::sync::Arc;

use datafusion::common::tree_node::Transformed;
use datafusion::common::{Column, JoinConstraint, JoinType, not_impl_err};
use datafusion::functions::core::expr_fn::coalesce;
use datafusion::logical_expr::{Expr, Join, LogicalPlan, Projection};
use datafusion::sql::sqlparser::ast::{self, SelectItem, SelectItemQualifiedWildcardKind, Visit, Visitor};

use crate::error::Result;
use crate::statement::normalize_name;

/// How a statement refers to columns.
#[derive(Default)]
pub(super) struct References {
    unqualified_names: BTreeSet<String>,
    /// A table and its column, or `*`.
    qualified_names: BTreeSet<(String, String)>,
    has_wildcard: bool,
}

impl References {
    pub fn new(tree: &ast::Statement) -> Self {
        let mut references = Self::default();
        let _ = tree.visit(&mut references);
        references
    }

    /// Rewrites the joins of `plan`, the plan of the statement.
    pub fn merge_using_columns(mut self, plan: LogicalPlan) -> Result<LogicalPlan> {
        let merge = |plan| match plan {
            LogicalPlan::Join(join) if join.join_constraint == JoinConstraint::Using => {
                self.merge_columns(join).map(Transformed::yes)
            }
            plan => Ok(Transformed::no(plan)),
        };
        Ok(plan.transform_down_with_subqueries(merge)?.data)
    }

    fn merge_columns(&mut self, join: Join) -> Result<LogicalPlan> {
        let mut expressions = Vec::from_iter(join.schema.columns().into_iter().map(Expr::Column));
        for (left, right) in &join.on {
            let (Expr::Column(left_column), Expr::Column(right_column)) = (left, right) else { continue };
            let (merged, columns) = match join.join_type {
                JoinType::Left => (left.clone(), vec![right_column]),
                JoinType::Right => (right.clone(), vec![left_column]),
                JoinType::Full => (coalesce(vec![left.clone(), right.clone()]), vec![left_column, right_column]),
                _ => continue,
            };
            for column in columns {
                if !self.is_named(column) {
                    expressions[join.schema.index_of_column(column)?] =
                        merged.clone().alias_qualified(column.relation.clone(), &column.name);
                } else if (column == left_column && self.unqualified_names.contains(&column.name))
                    || (column == left_column.min(right_column) && self.has_wildcard)
                {
                    return not_impl_err!(
                        "both {column} and the merged column {} of an outer join with USING; join with ON, and use coalesce",
                        column.name
                    );
                }
            }
        }
        // The joins below this one are visited later, and it refers to their columns without a qualifier.
        self.unqualified_names.extend(join.on.iter().filter_map(|(left, _)| Some(left.try_as_col()?.name.clone())));
        // A statement that uses this one as a view must leave the join alone.
        let join = LogicalPlan::Join(Join { join_constraint: JoinConstraint::On, ..join });
        Ok(LogicalPlan::Projection(Projection::try_new(expressions, Arc::new(join))?))
    }

    fn is_named(&self, column: &Column) -> bool {
        let table = column.relation.as_ref().map_or("", |relation| relation.table());
        [&column.name, "*"].iter().any(|name| self.qualified_names.contains(&(table.to_owned(), (*name).to_owned())))
    }
}

impl Visitor for References {
    type Break = ();

    fn pre_visit_select(&mut self, select: &ast::Select) -> ControlFlow<()> {
        for item in &select.projection {
            match item {
                SelectItem::Wildcard(_) => self.has_wildcard = true,
                SelectItem::QualifiedWildcard(SelectItemQualifiedWildcardKind::ObjectName(name), _) => {
                    let table = name.0.last().and_then(|part| part.as_ident()).map(normalize_name);
                    self.qualified_names.extend(table.map(|table| (table, "*".to_owned())));
                }
                _ => {}
            }
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expression: &ast::Expr) -> ControlFlow<()> {
        match expression {
            ast::Expr::Identifier(name) => _ = self.unqualified_names.insert(normalize_name(name)),
            ast::Expr::CompoundIdentifier(names) if let [.., table, column] = &names[..] => {
                self.qualified_names.insert((normalize_name(table), normalize_name(column)));
            }
            _ => {}
        }
        ControlFlow::Continue(())
    }
}
