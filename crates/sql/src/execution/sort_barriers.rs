//! Keeps the optimizer from omitting a sort because the groups of an aggregation are unique, or because a column is constant
//! below a join. It cannot prove the resulting order afterwards, and refuses its own plan.

use std::sync::Arc;

use datafusion::common::Constraints;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::config::ConfigOptions;
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_optimizer::optimizer::PhysicalOptimizer;
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateMode};
use datafusion::physical_plan::joins::HashJoinExec;
use datafusion::physical_plan::{ExecutionPlan, PlanProperties};

use super::relay::{Relay, RelayExec};
use crate::error::Result;

/// Returns the default rules, with the barriers after the sides of joins are chosen, since they hide statistics.
pub(crate) fn list_physical_rules() -> Vec<Arc<dyn PhysicalOptimizerRule + Send + Sync>> {
    let mut rules = PhysicalOptimizer::new().rules;
    let index = rules.iter().position(|rule| rule.name() == "join_selection").expect("DataFusion has this rule");
    rules.insert(index + 1, Arc::new(SortBarriers));
    rules
}

#[derive(Debug)]
struct SortBarriers;

impl Relay for SortBarriers {
    fn adjust_properties(&self, properties: &mut PlanProperties) {
        properties.set_constraints(Constraints::default());
    }
}

impl PhysicalOptimizerRule for SortBarriers {
    fn optimize(&self, plan: Arc<dyn ExecutionPlan>, _: &ConfigOptions) -> Result<Arc<dyn ExecutionPlan>> {
        let wrap = |plan: Arc<dyn ExecutionPlan>| {
            let is_aggregation =
                plan.downcast_ref().is_some_and(|it: &AggregateExec| *it.mode() != AggregateMode::Partial);
            Ok(match is_aggregation || plan.is::<HashJoinExec>() {
                true => Transformed::yes(RelayExec::wrap_plan(plan, Arc::new(Self))),
                false => Transformed::no(plan),
            })
        };
        Ok(plan.transform_up(wrap)?.data)
    }

    fn name(&self) -> &str {
        "sort_barriers"
    }

    fn schema_check(&self) -> bool {
        true
    }
}
