//! Expands named windows. DataFusion ignores the name in `OVER (name ORDER BY ...)`.

use datafusion::sql::sqlparser::ast::{
    Expr, Function, Ident, NamedWindowDefinition, NamedWindowExpr, VisitMut, WindowSpec, WindowType,
    visit_expressions_mut,
};

use super::dialect::Flow;
use super::normalize_name;

/// Replaces each use of `definitions` in `clause`. Those of its subqueries must have been replaced already.
pub(super) fn expand_windows(clause: &mut impl VisitMut, definitions: &[NamedWindowDefinition]) -> Flow {
    visit_expressions_mut(clause, |expression| {
        let Expr::Function(Function { over: Some(window), .. }) = expression else { return Flow::Continue(()) };
        let specification = match &*window {
            WindowType::NamedWindow(name) => find_window(name, definitions),
            WindowType::WindowSpec(specification) => inherit_clauses(specification, definitions),
        };
        let Some(specification) = specification else {
            return Flow::Break("a window that is not defined, or that overrides a clause of the window it names");
        };
        *window = WindowType::WindowSpec(specification);
        Flow::Continue(())
    })
}

/// A definition can name only an earlier one.
fn find_window(name: &Ident, definitions: &[NamedWindowDefinition]) -> Option<WindowSpec> {
    let index = definitions.iter().position(|definition| normalize_name(&definition.0) == normalize_name(name))?;
    match &definitions[index].1 {
        NamedWindowExpr::NamedWindow(name) => find_window(name, &definitions[..index]),
        NamedWindowExpr::WindowSpec(specification) => inherit_clauses(specification, &definitions[..index]),
    }
}

fn inherit_clauses(window: &WindowSpec, definitions: &[NamedWindowDefinition]) -> Option<WindowSpec> {
    let Some(name) = &window.window_name else { return Some(window.clone()) };
    let mut base = find_window(name, definitions)?;
    let has_one_order = base.order_by.is_empty() || window.order_by.is_empty();
    let is_valid = window.partition_by.is_empty() && has_one_order && base.window_frame.is_none();
    base.order_by.extend(window.order_by.clone());
    is_valid.then(|| WindowSpec { window_frame: window.window_frame.clone(), ..base })
}
