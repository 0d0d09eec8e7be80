//! The rules of the logical optimizer. A rule of DataFusion is listed only if scans or joins need it to be fast, and
//! `checks/regressions/support/sql_check.py` has compared its results with PostgreSQL.

use std::sync::Arc;

use datafusion::common::NullEquality;
use datafusion::common::tree_node::Transformed;
use datafusion::logical_expr::utils::{conjunction, split_conjunction_owned};
use datafusion::logical_expr::{BinaryExpr, Expr, ExprSchemable, Filter, JoinType, LogicalPlan, Operator, binary_expr};
use datafusion::optimizer::eliminate_cross_join::EliminateCrossJoin;
use datafusion::optimizer::eliminate_filter::EliminateFilter;
use datafusion::optimizer::eliminate_limit::EliminateLimit;
use datafusion::optimizer::eliminate_outer_join::EliminateOuterJoin;
use datafusion::optimizer::extract_equijoin_predicate::ExtractEquijoinPredicate;
use datafusion::optimizer::optimize_projections::OptimizeProjections;
use datafusion::optimizer::push_down_filter::PushDownFilter;
use datafusion::optimizer::push_down_limit::PushDownLimit;
use datafusion::optimizer::simplify_expressions::SimplifyExpressions;
use datafusion::optimizer::single_distinct_to_groupby::SingleDistinctToGroupBy;
use datafusion::optimizer::{ApplyOrder, OptimizerConfig, OptimizerRule};

use super::divisions::guard_operand;
use crate::error::Result;
use crate::functions::rewrite::rewrite_expressions;

pub(super) fn list_logical_rules() -> Vec<Arc<dyn OptimizerRule + Send + Sync>> {
    vec![
        Arc::new(SimplifyExpressions::new()),
        Arc::new(ExtractEqualityKeys),
        Arc::new(EliminateFilter::new()),
        Arc::new(EliminateCrossJoin::new()),
        Arc::new(EliminateLimit::new()),
        Arc::new(PushDownLimit::new()),
        Arc::new(GuardedFilterPushdown),
        Arc::new(ExtractEqualityKeys),
        Arc::new(SingleDistinctToGroupBy::new()),
        Arc::new(OptimizeProjections::new()),
        Arc::new(UniqueOrderKeys),
    ]
}

/// Makes only `=` a key of a join. The other rules would mix such keys with those that match nulls.
#[derive(Debug)]
struct ExtractEqualityKeys;

impl OptimizerRule for ExtractEqualityKeys {
    fn name(&self) -> &str {
        "extract_equality_keys"
    }

    fn apply_order(&self) -> Option<ApplyOrder> {
        Some(ApplyOrder::BottomUp)
    }

    fn rewrite(&self, plan: LogicalPlan, config: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
        if !matches!(plan, LogicalPlan::Join(_)) {
            return Ok(Transformed::no(plan));
        }
        let result = ExtractEquijoinPredicate::new().rewrite(plan.clone(), config)?;
        let matches_nulls =
            matches!(&result.data, LogicalPlan::Join(join) if join.null_equality == NullEquality::NullEqualsNull);
        Ok(if matches_nulls { Transformed::no(plan) } else { result })
    }
}

#[derive(Debug)]
struct GuardedFilterPushdown;

impl OptimizerRule for GuardedFilterPushdown {
    fn name(&self) -> &str {
        "guarded_filter_pushdown"
    }

    fn apply_order(&self) -> Option<ApplyOrder> {
        Some(ApplyOrder::TopDown)
    }

    fn rewrite(&self, mut plan: LogicalPlan, config: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
        let mut conditions = Vec::new();
        while let LogicalPlan::Filter(filter) = plan {
            for condition in &mut conditions {
                guard_operand(condition, &filter.predicate, Operator::And)?;
            }
            conditions.splice(..0, split_conjunction_owned(filter.predicate).into_iter().map(move_constant_right));
            plan = Arc::unwrap_or_clone(filter.input);
        }
        let mut unique_conditions = Vec::new();
        for condition in conditions {
            if !unique_conditions.contains(&condition) || condition.is_volatile() {
                unique_conditions.push(condition);
            }
        }
        let Some(condition) = conjunction(unique_conditions) else {
            return PushDownFilter::new().rewrite(plan, config);
        };
        let must_stay = match &plan {
            // It has a row even if its input has none.
            LogicalPlan::Aggregate(aggregate) if matches!(aggregate.group_expr[..], [] | [Expr::GroupingSet(_)]) => {
                true
            }
            LogicalPlan::Aggregate(_) | LogicalPlan::Window(_) | LogicalPlan::Unnest(_) | LogicalPlan::Join(_) => {
                condition.is_volatile()
            }
            _ => false,
        };
        // The groups of a subquery stay an outer operand: a condition could fail for a group that no outer row has.
        let can_reduce_join = matches!(&plan, LogicalPlan::Join(join)
            if join.join_type != JoinType::Left || !matches!(*join.right, LogicalPlan::Aggregate(_)));
        let plan = LogicalPlan::Filter(Filter::try_new(condition, plan.into())?);
        if must_stay {
            return Ok(Transformed::yes(plan));
        }
        // A condition that rejects the nulls of an outer join can pass it only as an inner join.
        let plan =
            if can_reduce_join { EliminateOuterJoin::new().rewrite(plan, config)? } else { Transformed::no(plan) };
        plan.transform_data(|plan| PushDownFilter::new().rewrite(plan, config))
    }
}

/// Removes the repeated keys from the order of an aggregate, whose state would have more fields than values.
#[derive(Debug)]
struct UniqueOrderKeys;

impl OptimizerRule for UniqueOrderKeys {
    fn name(&self) -> &str {
        "unique_order_keys"
    }

    fn apply_order(&self) -> Option<ApplyOrder> {
        Some(ApplyOrder::BottomUp)
    }

    fn rewrite(&self, plan: LogicalPlan, _: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
        if !matches!(plan, LogicalPlan::Aggregate(_)) {
            return Ok(Transformed::no(plan));
        }
        rewrite_expressions(plan, |expression, schema| match expression {
            Expr::Cast(cast) if cast.expr.get_type(schema)? == *cast.field.data_type() => {
                Ok(Transformed::yes(*cast.expr))
            }
            Expr::AggregateFunction(mut call) => {
                let (key_count, mut keys) = (call.params.order_by.len(), Vec::new());
                call.params.order_by.retain(|key| {
                    !keys.contains(&key.expr) && {
                        keys.push(key.expr.clone());
                        true
                    }
                });
                Ok(Transformed::new_transformed(Expr::AggregateFunction(call), keys.len() < key_count))
            }
            expression => Ok(Transformed::no(expression)),
        })
    }
}

/// DataFusion merges the comparisons of a column as if each constant were on the right.
fn move_constant_right(condition: Expr) -> Expr {
    match condition {
        Expr::BinaryExpr(BinaryExpr { left, op, right })
            if let (Expr::Literal(..), Expr::Column(_), Some(operator)) = (&*left, &*right, op.swap()) =>
        {
            binary_expr(*right, operator, *left)
        }
        condition => condition,
    }
}
