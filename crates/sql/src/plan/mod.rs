//! Plans statements.
//!
//! Invariant: the stages are a function of the statement and the scope that it uses. So a node that scans gets only
//! those two, and plans again.

pub(crate) mod complexity;
mod dependent_join;
mod derived_tables;
mod divisions;
mod keys;
mod lateral_joins;
mod normalize;
mod operand_types;
mod operators;
mod repeatable;
mod rules;
mod sorts;
mod split;
pub(crate) mod stage;
mod state;
mod subqueries;
pub(crate) mod system_catalog;
mod using;

use std::collections::HashSet;
use std::convert::Infallible;
use std::ops::ControlFlow;
use std::sync::Arc;

use datafusion::arrow::datatypes::SchemaRef;
use datafusion::common::{Column, plan_err};
use datafusion::execution::SessionState;
use datafusion::logical_expr::{Expr, LogicalPlan, LogicalPlanBuilder};
use datafusion::optimizer::AnalyzerRule;
use datafusion::optimizer::analyzer::type_coercion::TypeCoercion;
use datafusion::prelude::SQLOptions;
use datafusion::sql::parser::Statement as DataFusionStatement;
use datafusion::sql::sqlparser::ast::{self, Visit, Visitor};

use self::stage::Stage;
use self::state::create_state;
use self::system_catalog::SystemCatalog;
use crate::error::{Result, wrap_error};
use crate::relations::names::Names;
use crate::scope::Scope;
use crate::statement::Statement;

/// The query of a statement, before it is optimized.
pub(crate) struct QueryPlan {
    pub state: SessionState,
    pub plan: LogicalPlan,
    normalized_plan: LogicalPlan,
    pub used_scope: Scope,
}

impl QueryPlan {
    pub async fn new(statement: &Statement, scope: Arc<Scope>, system_catalog: &SystemCatalog) -> Result<Self> {
        let names = Names::new(scope);
        let state = create_state(&names, statement.reads_system_catalog().then_some(system_catalog))?;
        let tree = statement.build_tree(&names).map_err(wrap_error)?;
        let cte_names = list_cte_names(&tree);
        let plan = plan_query(&state, tree).await?;
        let used_scope = names.get_used_scope();
        // The rewrites that make the statements of clients plan would change other answers.
        if statement.reads_system_catalog() && !used_scope.datasets.is_empty() {
            return plan_err!("a statement that mentions pg_catalog or information_schema cannot read a dataset");
        }
        Ok(Self { state, normalized_plan: normalize::normalize_plan(&plan, cte_names)?, plan, used_scope })
    }

    /// Returns the columns of the result.
    pub fn derive_schema(&self) -> Result<SchemaRef> {
        // Coercion fails on some parameters whose types are unknown.
        if !self.plan.get_parameter_names()?.is_empty() {
            return Ok(self.normalized_plan.schema().inner().clone());
        }
        Ok(TypeCoercion::new()
            .analyze(self.normalized_plan.clone(), self.state.config_options())?
            .schema()
            .inner()
            .clone())
    }

    /// Returns the stages. The last is central, and computes the result.
    pub fn split(&self) -> Result<Vec<Stage>> {
        split::split_plan(self.state.optimize(&self.normalized_plan)?)
    }
}

/// Plans the query of `definition`, a `CREATE VIEW` statement.
pub(crate) async fn plan_view(names: &Arc<Names>, definition: &str) -> Result<LogicalPlan> {
    let statements = Statement::parse_all(definition).map_err(wrap_error)?;
    plan_query(&create_state(names, None)?, statements[0].build_tree(names).map_err(wrap_error)?).await
}

fn list_cte_names(tree: &ast::Statement) -> HashSet<String> {
    struct CteNames(HashSet<String>);
    impl Visitor for CteNames {
        type Break = Infallible;

        fn pre_visit_query(&mut self, query: &ast::Query) -> ControlFlow<Infallible> {
            let tables = query.with.iter().flat_map(|with| &with.cte_tables);
            self.0.extend(tables.map(|table| crate::statement::normalize_name(&table.alias.name)));
            ControlFlow::Continue(())
        }
    }
    let mut names = CteNames(HashSet::new());
    let ControlFlow::Continue(()) = tree.visit(&mut names);
    names.0
}

async fn plan_query(state: &SessionState, tree: ast::Statement) -> Result<LogicalPlan> {
    let (query, column_names) = match tree {
        ast::Statement::CreateView(view) => (ast::Statement::Query(view.query), view.columns),
        ast::Statement::Explain { statement, .. } => (*statement, Vec::new()),
        query => (query, Vec::new()),
    };
    let references = using::References::new(&query);
    let plan = state.statement_to_plan(DataFusionStatement::Statement(query.into())).await?;
    complexity::check_complexity(&plan)?;
    SQLOptions::new().with_allow_ddl(false).with_allow_dml(false).with_allow_statements(false).verify_plan(&plan)?;
    let plan = sorts::remove_unused_sorts(references.merge_using_columns(plan)?)?;
    let plan = operand_types::resolve_mixed_types(plan)?;
    if column_names.is_empty() {
        return Ok(plan);
    }
    if column_names.len() != plan.schema().fields().len() {
        return plan_err!(
            "the view names {} columns, but its query has {}",
            column_names.len(),
            plan.schema().fields().len()
        );
    }
    let rename = |(column, definition): (Column, ast::ViewColumnDef)| {
        Expr::Column(column).alias(crate::statement::normalize_name(&definition.name))
    };
    let columns = plan.schema().columns().into_iter().zip(column_names).map(rename);
    LogicalPlanBuilder::from(plan).project(columns)?.build()
}
