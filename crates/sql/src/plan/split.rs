//! Splits a plan into stages, so that whatever is keyed by `user_id` runs where that user is stored.
//!
//! Invariant: a subplan is *distributed* only if its rows are the concatenation of its rows over any units that tile the
//! hash space. An operator that is not known to keep this property gets all of its input, on the coordinator.

use std::sync::Arc;

use datafusion::arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::logical_expr::{Aggregate, Expr, FetchType, Join, LogicalPlan, Projection, SkipType, ident};

use super::keys::{Key, can_broadcast_right, classify_expression, combine_keys, hash_null_safe_keys, is_colocated};
use super::operators::has_subquery;
use super::stage::{Fragment, Merge, Stage, create_output_scan, find_provider, list_sources};
use crate::error::Result;
use crate::functions::count_users::create_count_users;
use crate::functions::optimizer_guards::NULLABLE_FUNCTION_NAME;
use crate::relations::analysis::AnalysisRelation;
use crate::relations::stored::{Column, StoredRelation};

/// Returns stages that read only the outputs of earlier ones. The last computes the rows of `plan`.
pub(super) fn split_plan(plan: LogicalPlan) -> Result<Vec<Stage>> {
    let mut splitter = Splitter::default();
    let subplan = splitter.split(plan)?;
    let plan = splitter.gather(subplan, Merge::Concatenate)?;
    splitter.stages.push(Stage::Central(plan));
    Ok(splitter.stages)
}

struct Subplan {
    plan: LogicalPlan,
    /// One for each column if the plan is distributed. Otherwise it reads no stored relation.
    keys: Option<Vec<Key>>,
}

#[derive(Default)]
struct Splitter {
    stages: Vec<Stage>,
}

impl Splitter {
    fn split(&mut self, plan: LogicalPlan) -> Result<Subplan> {
        let plan = plan.map_subqueries(|subquery| self.broadcast_subquery(subquery))?.data;
        check_group_keys(&plan)?;
        let inputs = plan.inputs().into_iter().map(|input| self.split(input.clone()));
        let mut inputs = inputs.collect::<Result<Vec<_>>>()?;
        if let Some(relation) = find_provider::<AnalysisRelation>(&plan) {
            return self.replace_analysis(plan, relation);
        }
        if let LogicalPlan::Join(join) = &plan {
            self.broadcast_join_input(join, &mut inputs)?;
        }
        if let Some(keys) = derive_keys(&plan, &inputs) {
            let plan = replace_inputs(plan, inputs.into_iter().map(|input| input.plan))?;
            return Ok(Subplan { plan, keys: Some(keys) });
        }
        if let (LogicalPlan::Aggregate(aggregate), [Subplan { keys: Some(keys), .. }]) = (&plan, &inputs[..]) {
            let (mut aggregate, mut input) = (count_users_per_unit(aggregate.clone(), keys)?, inputs.remove(0));
            input.plan = project_subqueries(&mut aggregate, input.plan)?;
            return Ok(Subplan { plan: self.gather(input, Merge::Aggregate(aggregate))?, keys: None });
        }
        let merge = choose_merge(&plan)?;
        let inputs = inputs.into_iter().map(|input| self.gather(input, merge.clone())).collect::<Result<Vec<_>>>()?;
        Ok(Subplan { plan: replace_inputs(plan, inputs)?, keys: None })
    }

    /// Returns a plan for the coordinator.
    fn gather(&mut self, Subplan { plan, keys }: Subplan, merge: Merge) -> Result<LogicalPlan> {
        if keys.is_none() {
            return Ok(plan);
        }
        let schema = if let Merge::Aggregate(aggregate) = &merge { &aggregate.schema } else { plan.schema() };
        let output = create_output_scan(self.stages.len(), schema.clone(), None)?;
        self.stages.push(Stage::Fragment(Fragment { plan, merge }.into()));
        Ok(output)
    }

    /// Returns a plan that has the same rows, all those of `subplan`, in every unit.
    fn broadcast(&mut self, subplan: Subplan) -> Result<LogicalPlan> {
        let plan = self.gather(subplan, Merge::Concatenate)?;
        let output = create_output_scan(self.stages.len(), plan.schema().clone(), None)?;
        self.stages.push(Stage::Central(plan));
        Ok(output)
    }

    fn broadcast_subquery(&mut self, subquery: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
        subquery.map_children(|plan| {
            let subplan = self.split(plan)?;
            self.broadcast(subplan).map(Transformed::yes)
        })
    }

    /// Broadcasts one of `inputs`, if that lets `join` run where the other is stored. A table is preferred to events.
    fn broadcast_join_input(&mut self, join: &Join, inputs: &mut Vec<Subplan>) -> Result<()> {
        if let (Some(left), Some(right)) = (&inputs[0].keys, &inputs[1].keys)
            && is_colocated(join, left, right)
        {
            return Ok(());
        }
        let rank_size = |input: &Subplan| list_sources(&input.plan).iter().map(|source| source.has_events).max();
        let sizes = [rank_size(&inputs[0]), rank_size(&inputs[1])];
        let index = [(1, join.join_type), (0, join.join_type.swap())].into_iter().find_map(|(index, join_type)| {
            (can_broadcast_right(join_type) && sizes[1 - index].is_some() && sizes[index] <= sizes[1 - index])
                .then_some(index)
        });
        if let Some(index) = index {
            let plan = self.broadcast(inputs.remove(index))?;
            inputs.insert(index, Subplan { plan, keys: None });
        }
        Ok(())
    }

    fn replace_analysis(&mut self, plan: LogicalPlan, relation: Arc<AnalysisRelation>) -> Result<Subplan> {
        let LogicalPlan::TableScan(scan) = plan else { unreachable!("only a scan has a provider") };
        let plan = create_output_scan(self.stages.len(), scan.projected_schema, scan.projection)?;
        self.stages.push(Stage::Analysis(relation));
        Ok(Subplan { plan, keys: None })
    }
}

/// A day and 24 hours would be two groups. The optimizer has turned `DISTINCT` and `UNION` into aggregations by now.
fn check_group_keys(plan: &LogicalPlan) -> Result<()> {
    let LogicalPlan::Aggregate(aggregate) = plan else { return Ok(()) };
    let keys = &aggregate.schema.fields()[..aggregate.group_expr_len()?];
    if keys.iter().any(|key| matches!(key.data_type(), DataType::Interval(_))) {
        return datafusion::common::not_impl_err!("grouping by this interval; group by extract(epoch FROM ...)");
    }
    Ok(())
}

/// Returns the keys of `plan`, if it is distributed given its `inputs`.
fn derive_keys(plan: &LogicalPlan, inputs: &[Subplan]) -> Option<Vec<Key>> {
    let (column_count, input_keys) =
        (plan.schema().fields().len(), inputs.first().and_then(|input| input.keys.as_ref()));
    let classify = |expression: &Expr| {
        input_keys.map_or(Key::None, |keys| classify_expression(expression, inputs[0].plan.schema(), keys))
    };
    let has_user = |expressions: &[Expr]| expressions.iter().any(|expression| classify(expression) == Key::Total);
    let mut keys = match plan {
        LogicalPlan::TableScan(scan) => {
            let relation = find_provider::<StoredRelation>(plan)?;
            let indexes =
                (0..column_count).map(|index| scan.projection.as_ref().map_or(index, |indexes| indexes[index]));
            indexes
                .map(|index| if relation.columns[index] == Column::UserId { Key::Total } else { Key::None })
                .collect()
        }
        LogicalPlan::Filter(_) | LogicalPlan::SubqueryAlias(_) => input_keys?.clone(),
        LogicalPlan::Projection(projection) => input_keys.map(|_| projection.expr.iter().map(classify).collect())?,
        LogicalPlan::Unnest(_) => {
            input_keys.map(|_| plan.schema().iter().map(|field| classify(&field.into())).collect())?
        }
        LogicalPlan::Aggregate(aggregate) if has_user(&aggregate.group_expr) => {
            aggregate.group_expr.iter().map(classify).collect()
        }
        LogicalPlan::Window(window) => {
            let is_per_user = |expression: &Expr| matches!(expression.clone().unalias_nested().data, Expr::WindowFunction(call) if has_user(&call.params.partition_by));
            input_keys.filter(|_| window.window_expr.iter().all(is_per_user))?.clone()
        }
        LogicalPlan::Union(_) => inputs.iter().try_fold(vec![Key::Total; column_count], |keys, input| {
            Some(keys.into_iter().zip(input.keys.as_ref()?).map(|(left, right)| left.min(*right)).collect())
        })?,
        LogicalPlan::Join(join) => {
            let create_keys = |plan: &LogicalPlan| vec![Key::None; plan.schema().fields().len()];
            let (left, right) = match (inputs[0].keys.clone(), inputs[1].keys.clone()) {
                (Some(left), Some(right)) if is_colocated(join, &left, &right) => (left, right),
                (Some(left), None) if can_broadcast_right(join.join_type) => (left, create_keys(&join.right)),
                (None, Some(right)) if can_broadcast_right(join.join_type.swap()) => (create_keys(&join.left), right),
                _ => return None,
            };
            combine_keys(join.join_type, left, right)
        }
        _ => return None,
    };
    keys.resize(column_count, Key::None);
    Some(keys)
}

/// Returns the merge that keeps all input rows which `plan` can use.
fn choose_merge(plan: &LogicalPlan) -> Result<Merge> {
    Ok(match plan {
        LogicalPlan::Sort(sort)
            if let Some(row_count) = sort.fetch
                && !has_subquery(sort.expr.iter().map(|key| &key.expr)) =>
        {
            Merge::First(row_count, sort.expr.clone())
        }
        LogicalPlan::Limit(limit) => match (limit.get_skip_type()?, limit.get_fetch_type()?) {
            (SkipType::Literal(skip), FetchType::Literal(Some(fetch))) => {
                Merge::First(skip.saturating_add(fetch), Vec::new())
            }
            _ => Merge::Concatenate,
        },
        _ => Merge::Concatenate,
    })
}

/// Units have disjoint users, so `count(DISTINCT user_id)` adds up their counts, and no id has to leave its node.
fn count_users_per_unit(mut aggregate: Aggregate, keys: &[Key]) -> Result<Aggregate> {
    let is_user = |argument: &Expr| classify_expression(argument, aggregate.input.schema(), keys) != Key::None;
    let replace_call = |expression| match expression {
        Expr::AggregateFunction(mut call)
            if call.func.name() == "count"
                && call.params.distinct
                && matches!(&call.params.args[..], [argument] if is_user(argument)) =>
        {
            (call.func, call.params.distinct) = (create_count_users(), false);
            Ok(Transformed::yes(Expr::AggregateFunction(call)))
        }
        expression => Ok(Transformed::no(expression)),
    };
    let calls = aggregate.aggr_expr.iter().map(|call| Ok(call.clone().transform(replace_call)?.data));
    aggregate.aggr_expr = calls.collect::<Result<_>>()?;
    Ok(aggregate)
}

/// Returns `input` with a column for each subquery of `aggregate` with its wrapper, which then reads that. A merge can read no other stage.
fn project_subqueries(aggregate: &mut Aggregate, input: LogicalPlan) -> Result<LogicalPlan> {
    let mut subqueries = Vec::new();
    for expression in aggregate.group_expr.iter_mut().chain(&mut aggregate.aggr_expr) {
        let replace_subquery = |operand| match operand {
            Expr::ScalarFunction(ref call) if call.name() == NULLABLE_FUNCTION_NAME => {
                let name = format!("__subquery_{}", subqueries.len());
                subqueries.push(operand.alias(&name));
                Ok(Transformed::yes(ident(name)))
            }
            operand => Ok(Transformed::no(operand)),
        };
        *expression = expression.clone().transform_down(replace_subquery)?.data;
    }
    if subqueries.is_empty() {
        return Ok(input);
    }
    let columns = input.schema().columns().into_iter().map(Expr::Column).chain(subqueries).collect();
    Ok(LogicalPlan::Projection(Projection::try_new(columns, Arc::new(input))?))
}

fn replace_inputs(plan: LogicalPlan, inputs: impl IntoIterator<Item = LogicalPlan>) -> Result<LogicalPlan> {
    let mut inputs = inputs.into_iter();
    match plan.map_children(|_| Ok(Transformed::yes(inputs.next().expect("there is one for each child"))))?.data {
        LogicalPlan::Join(join) => hash_null_safe_keys(join).map(LogicalPlan::Join),
        plan => Ok(plan),
    }
}
