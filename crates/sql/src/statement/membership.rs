//! Reads `TABLE.is_member` of a user table as a test for its row.
//!
//! So it is false after an outer join without a match, as in a native query, and `*` does not include it.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    Expr, Ident, Query, Select, SelectItem, Statement, TableFactor, Visit, VisitMut, Visitor, VisitorMut,
    visit_expressions,
};
use userseq_model::{MEMBERSHIP_COLUMN, USER_KEY};

use super::normalize_name;

/// `is_user_table` gets the parts of a name in `FROM`. A qualifier that has another meaning anywhere in `tree` is skipped.
pub(super) fn expand_membership_columns(tree: &mut Statement, is_user_table: impl Fn(&[String]) -> bool) {
    let find_use = |it: &Expr| find_qualifier(it).map_or(ControlFlow::Continue(()), |_| ControlFlow::Break(()));
    if visit_expressions(&*tree, find_use).is_continue() {
        return;
    }
    let mut relations = Relations::default();
    let ControlFlow::Continue(()) = Visit::visit(&*tree, &mut relations);
    let is_member_table = |name: &Vec<String>| match &name[..] {
        [name] if relations.cte_names.contains(name) => false,
        name => is_user_table(name),
    };
    let qualifiers = relations.names_by_qualifier.iter().filter(|(_, names)| names.iter().all(is_member_table));
    let ControlFlow::Continue(()) =
        VisitMut::visit(tree, &mut Expander(qualifiers.map(|(it, _)| it.clone()).collect()));
}

fn find_qualifier(expression: &Expr) -> Option<&Ident> {
    let Expr::CompoundIdentifier(names) = expression else { return None };
    let [.., qualifier, column] = &names[..] else { return None };
    (normalize_name(column) == MEMBERSHIP_COLUMN).then_some(qualifier)
}

#[derive(Default)]
struct Relations {
    /// The name of a subquery, of a function or of a table with renamed columns has no parts.
    names_by_qualifier: BTreeMap<String, Vec<Vec<String>>>,
    cte_names: Vec<String>,
}

impl Visitor for Relations {
    type Break = Infallible;

    fn pre_visit_query(&mut self, query: &Query) -> ControlFlow<Infallible> {
        let definitions = query.with.iter().flat_map(|with| &with.cte_tables);
        self.cte_names.extend(definitions.map(|definition| normalize_name(&definition.alias.name)));
        ControlFlow::Continue(())
    }

    fn pre_visit_table_factor(&mut self, relation: &TableFactor) -> ControlFlow<Infallible> {
        let (mut name, alias) = match relation {
            TableFactor::Table { name, alias, args: None, .. } => {
                (Vec::from_iter(name.0.iter().filter_map(|part| part.as_ident().map(normalize_name))), alias)
            }
            TableFactor::Table { alias, .. }
            | TableFactor::Derived { alias, .. }
            | TableFactor::Function { alias, .. }
            | TableFactor::UNNEST { alias, .. }
            | TableFactor::NestedJoin { alias, .. } => (Vec::new(), alias),
            _ => return ControlFlow::Continue(()),
        };
        if let Some(qualifier) = alias.as_ref().map(|alias| normalize_name(&alias.name)).or(name.last().cloned()) {
            name.retain(|_| alias.as_ref().is_none_or(|alias| alias.columns.is_empty()));
            self.names_by_qualifier.entry(qualifier).or_default().push(name);
        }
        ControlFlow::Continue(())
    }
}

/// Has the qualifiers of the user tables.
struct Expander(Vec<String>);

impl Expander {
    fn is_membership_column(&self, expression: &Expr) -> bool {
        find_qualifier(expression).is_some_and(|qualifier| self.0.contains(&normalize_name(qualifier)))
    }
}

impl VisitorMut for Expander {
    type Break = Infallible;

    fn pre_visit_select(&mut self, select: &mut Select) -> ControlFlow<Infallible> {
        let mut has_name = false;
        for item in &mut select.projection {
            if let SelectItem::UnnamedExpr(expr) = item
                && self.is_membership_column(expr)
                && !std::mem::replace(&mut has_name, true)
            {
                *item = SelectItem::ExprWithAlias { expr: expr.clone(), alias: Ident::new(MEMBERSHIP_COLUMN) };
            }
        }
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expression: &mut Expr) -> ControlFlow<Infallible> {
        if self.is_membership_column(expression)
            && let Expr::CompoundIdentifier(names) = expression
        {
            *names.last_mut().expect("it names a column") = Ident::new(USER_KEY);
            *expression = Expr::Nested(Expr::IsNotNull(expression.clone().into()).into());
        }
        ControlFlow::Continue(())
    }
}
