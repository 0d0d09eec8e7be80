//! The rules of the physical optimizer. None of them moves or removes a sort, a limit or a filter.
//!
//! Invariant: an operator relies on the order of its input only if a scan or a sort produced it, and only the operators
//! named in [`derive_orderings`] lie between. DataFusion's own claims are wrong for outer joins, grouping sets and windows.

use std::sync::Arc;

use datafusion::common::JoinType;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::config::ConfigOptions;
use datafusion::physical_expr::EquivalenceProperties;
use datafusion::physical_expr::equivalence::OrderingEquivalenceClass;
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_optimizer::combine_partial_final_agg::CombinePartialFinalAggregate;
use datafusion::physical_optimizer::join_selection::JoinSelection;
use datafusion::physical_optimizer::sanity_checker::SanityCheckPlan;
use datafusion::physical_plan::aggregates::AggregateExec;
use datafusion::physical_plan::coalesce_partitions::CoalescePartitionsExec;
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::joins::HashJoinExec;
use datafusion::physical_plan::limit::{GlobalLimitExec, LocalLimitExec};
use datafusion::physical_plan::projection::ProjectionExec;
use datafusion::physical_plan::scalar_subquery::ScalarSubqueryExec;
use datafusion::physical_plan::sorts::sort::SortExec;
use datafusion::physical_plan::windows::{BoundedWindowAggExec, WindowAggExec};
use datafusion::physical_plan::{ExecutionPlan, ExecutionPlanProperties, PlanProperties};

use super::relay::{Relay, RelayExec};
use crate::error::Result;

type Plan = Arc<dyn ExecutionPlan>;

pub(crate) fn list_physical_rules() -> Vec<Arc<dyn PhysicalOptimizerRule + Send + Sync>> {
    vec![
        Arc::new(JoinSelection::new()),
        Arc::new(CombinePartialFinalAggregate::new()),
        Arc::new(RequiredSorts),
        Arc::new(SanityCheckPlan::new()),
    ]
}

/// Gives each operator one partition of input, in the order that it requires.
#[derive(Debug)]
struct RequiredSorts;

impl PhysicalOptimizerRule for RequiredSorts {
    fn optimize(&self, plan: Plan, _: &ConfigOptions) -> Result<Plan> {
        let complete_operator = |plan| {
            let mut plan = sort_inputs(plan)?;
            if plan.output_partitioning().partition_count() > 1 {
                plan = Arc::new(CoalescePartitionsExec::new(plan));
            }
            Ok(Transformed::yes(match derive_orderings(&plan)? {
                Some(orderings) => declare_orderings(plan, orderings),
                None => plan,
            }))
        };
        Ok(plan.transform_up(complete_operator)?.data)
    }

    fn name(&self) -> &str {
        "required_sorts"
    }

    fn schema_check(&self) -> bool {
        true
    }
}

/// Returns the operator `plan` with a sort of each input that lacks the required order.
pub(super) fn sort_inputs(mut plan: Plan) -> Result<Plan> {
    // A sorted key would precede the order of the aggregates, also in the sets that lack that key.
    if plan.downcast_ref().is_some_and(|aggregate: &AggregateExec| !aggregate.group_expr().is_single()) {
        plan = plan.map_children(|input| Ok(Transformed::yes(declare_orderings(input, Default::default()))))?.data;
    }
    let mut requirements = plan.required_input_ordering().into_iter();
    let sort_input = |input: Plan| match requirements.next().flatten().map(|it| it.into_single()) {
        Some(order) if !input.equivalence_properties().ordering_satisfy_requirement(order.clone())? => {
            // After an equality such as `a / 7 = a`, DataFusion would not recognize the order of this sort.
            let input = declare_orderings(input, Default::default());
            Ok(Transformed::yes(Arc::new(SortExec::new(order.into(), input)) as Plan))
        }
        _ => Ok(Transformed::no(input)),
    };
    Ok(plan.map_children(sort_input)?.data)
}

/// Returns the orders that the rows of the operator `plan` have, or `None` if all of its own claims are right.
fn derive_orderings(plan: &Plan) -> Result<Option<OrderingEquivalenceClass>> {
    let get_orderings = |plan: &Plan| plan.equivalence_properties().oeq_class().clone();
    let is_trusted = plan.children().is_empty()
        || plan.is::<FilterExec>()
        || plan.is::<ProjectionExec>()
        || plan.is::<SortExec>()
        || plan.is::<GlobalLimitExec>()
        || plan.is::<LocalLimitExec>()
        || plan.is::<ScalarSubqueryExec>();
    Ok(if is_trusted {
        None
    } else if plan.is::<BoundedWindowAggExec>() || plan.is::<WindowAggExec>() {
        Some(get_orderings(plan.children()[0]))
    } else if plan.downcast_ref().is_some_and(|aggregate: &AggregateExec| aggregate.group_expr().is_single()) {
        Some(get_orderings(plan))
    } else if let Some(join) = plan.downcast_ref::<HashJoinExec>()
        && matches!(join.join_type(), JoinType::Inner | JoinType::Right | JoinType::RightSemi | JoinType::RightAnti)
        && !join.contains_projection()
    {
        let mut orderings = get_orderings(join.right());
        orderings.add_offset((plan.schema().fields().len() - join.right().schema().fields().len()) as isize)?;
        Some(orderings)
    } else {
        Some(OrderingEquivalenceClass::default())
    })
}

/// Returns `plan` without constants, unique keys or equal columns, and with only `orderings`.
fn declare_orderings(plan: Plan, orderings: OrderingEquivalenceClass) -> Plan {
    let properties = EquivalenceProperties::new_with_orderings(plan.schema(), orderings);
    RelayExec::wrap_plan(plan, Arc::new(DeclaredProperties(properties)))
}

#[derive(Debug)]
struct DeclaredProperties(EquivalenceProperties);

impl Relay for DeclaredProperties {
    fn adjust_properties(&self, properties: &mut PlanProperties) {
        properties.set_eq_properties(self.0.clone());
    }
}
