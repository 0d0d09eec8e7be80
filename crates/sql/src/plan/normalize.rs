//! Rebuilds the plan of a statement from a small set of operators, on which the optimizer's rules are right.
//!
//! Invariants of the result:
//! - Each column has a name that no other column has. DataFusion identifies expressions by name, and confuses equal ones.
//! - The only subqueries are scalar and uncorrelated. All others are [joins](super::subqueries).
//! - Each key of a plain aggregation has a new name, so that no functional dependency can remove it.
//! - No join matches nulls by its keys. `IS NOT DISTINCT FROM` stays in its filter until the plan is optimized.
//! - A sort has only columns as its keys, and lies directly below a limit or the result's projection.
//! - A window has only columns as its keys. DataFusion does not recognize every expression in the order of its input.

use std::collections::{HashMap, HashSet};
use std::mem::take;
use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Column, DFSchemaRef, JoinType, NullEquality, not_impl_err, plan_err};
use datafusion::functions_aggregate::expr_fn::first_value;
use datafusion::functions_aggregate::first_last::first_value_udaf;
use datafusion::logical_expr::expr::AggregateFunction;
use datafusion::logical_expr::utils::{conjunction, grouping_set_to_exprlist, merge_schema, split_conjunction_owned};
use datafusion::logical_expr::{
    Aggregate, Distinct, DistinctOn, Expr, GroupingSet, Join, Limit, LogicalPlan, LogicalPlanBuilder, Operator,
    SortExpr, Unnest, Values, Window, binary_expr, lit,
};

use super::dependent_join::DependentJoin;
use super::divisions::guard_divisors;
use super::lateral_joins::{filter_outer_rows, is_lateral};
use super::operators::{add_projection, add_sort, append_columns, create_union, has_subquery};
use crate::error::Result;
use crate::functions::common_types::{convert_operands, find_common_type, find_operator_type};
use crate::functions::labels::LABEL_FUNCTION_NAME;

/// A correlated subquery may copy its outer rows' plan, so each level of nesting can double the operators.
const MAX_OPERATOR_COUNT: usize = 5000;

/// Returns a plan with the columns and the rows of `plan`, whose `WITH` queries have `cte_names`.
pub(super) fn normalize_plan(plan: &LogicalPlan, cte_names: HashSet<String>) -> Result<LogicalPlan> {
    let relation = Normalizer { cte_names, ..Normalizer::default() }.normalize(plan)?;
    let columns = relation.columns.into_iter().zip(plan.schema().iter());
    let restore_name = |(column, (table, field)): (Column, (Option<&_>, &datafusion::arrow::datatypes::FieldRef))| {
        Expr::Column(column).alias_qualified(table.cloned(), field.name())
    };
    add_projection(add_sort(relation.plan, relation.order)?, columns.map(restore_name))
}

/// The normalized form of a plan.
pub(super) struct Relation {
    /// It may have further columns, and its rows are not sorted yet.
    pub plan: LogicalPlan,
    /// One for each column of the original plan.
    pub columns: Vec<Column>,
    order: Vec<SortExpr>,
}

/// Maps the columns of an original plan to those of its normalized form.
#[derive(Clone)]
pub(super) struct Namespace {
    original_schema: DFSchemaRef,
    columns: Vec<Column>,
    schema: DFSchemaRef,
}

impl Namespace {
    fn new(original: &LogicalPlan, relation: &Relation) -> Self {
        let (original_schema, schema) = (original.schema().clone(), relation.plan.schema().clone());
        Self { original_schema, columns: relation.columns.clone(), schema }
    }

    fn find_column(&self, column: &Column) -> Option<&Column> {
        let exact_index = self
            .original_schema
            .iter()
            .position(|(table, field)| table == column.relation.as_ref() && *field.name() == column.name);
        exact_index.or_else(|| self.original_schema.maybe_index_of_column(column)).map(|index| &self.columns[index])
    }
}

/// The input of an operator whose expressions are being normalized.
pub(super) struct Input {
    /// It gains a join for each subquery.
    pub plan: LogicalPlan,
    /// The plan without those joins.
    pub base_plan: LogicalPlan,
    pub namespace: Namespace,
    /// The value of each subquery that is joined already.
    pub subquery_values: Vec<(Expr, Expr)>,
    order: Vec<SortExpr>,
}

#[derive(Default)]
pub(super) struct Normalizer {
    name_count: usize,
    operator_count: usize,
    /// What the current subquery can refer to, innermost last.
    outer_namespaces: Vec<Namespace>,
    /// The left operands of the enclosing joins, which only a `LATERAL` subquery can refer to.
    lateral_namespaces: Vec<Namespace>,
    is_copying: bool,
    cte_names: HashSet<String>,
    /// How many of `outer_namespaces` lie outside the current `WITH` query. The plan lacks which of them its definition sees.
    cte_depth: usize,
}

impl Normalizer {
    /// Returns a column that no plan has yet, with a name that recalls `name`.
    pub fn create_column(&mut self, name: &str) -> Column {
        self.name_count += 1;
        Column::from_name(format!("{}#{}", name.split(['#', '(']).next().unwrap_or_default(), self.name_count))
    }

    /// Returns a new column for each of `expressions`, and their definitions.
    pub fn name_expressions(&mut self, expressions: impl IntoIterator<Item = Expr>) -> (Vec<Column>, Vec<Expr>) {
        let name_expression = |expression: Expr| {
            let column = self.create_column(match &expression {
                Expr::Column(column) | Expr::OuterReferenceColumn(_, column) => &column.name,
                Expr::AggregateFunction(call) => call.func.name(),
                Expr::WindowFunction(call) => call.fun.name(),
                _ => "value",
            });
            (column.clone(), expression.alias(column.name))
        };
        expressions.into_iter().map(name_expression).unzip()
    }

    /// Returns `plan` with only `expressions`, as new columns.
    pub fn project(&mut self, plan: LogicalPlan, expressions: impl IntoIterator<Item = Expr>) -> Result<Relation> {
        let (columns, definitions) = self.name_expressions(expressions);
        Ok(Relation { plan: add_projection(plan, definitions)?, columns, order: Vec::new() })
    }

    /// Returns the groups of `plan`. Their columns are `keys`, followed by `calls`.
    pub fn aggregate(&mut self, plan: LogicalPlan, keys: Vec<Expr>, calls: Vec<Expr>) -> Result<Relation> {
        let ((key_columns, keys), (call_columns, calls)) = (self.name_expressions(keys), self.name_expressions(calls));
        let plan = LogicalPlan::Aggregate(Aggregate::try_new(plan.into(), keys, calls)?);
        Ok(Relation { plan, columns: [key_columns, call_columns].concat(), order: Vec::new() })
    }

    /// Returns a normalized `plan` with other names for its columns.
    pub fn copy_plan(&mut self, plan: &LogicalPlan) -> Result<Relation> {
        let namespaces = (take(&mut self.outer_namespaces), take(&mut self.lateral_namespaces));
        let was_copying = std::mem::replace(&mut self.is_copying, true);
        let relation = self.normalize(plan);
        (self.is_copying, (self.outer_namespaces, self.lateral_namespaces)) = (was_copying, namespaces);
        relation
    }

    /// Normalizes a subquery that can refer to `namespaces`.
    pub fn normalize_subquery(&mut self, plan: &LogicalPlan, namespaces: &[Namespace]) -> Result<Relation> {
        let (outer_count, lateral_namespaces) = (self.outer_namespaces.len(), take(&mut self.lateral_namespaces));
        self.outer_namespaces.extend_from_slice(namespaces);
        let relation = self.normalize(plan);
        self.outer_namespaces.truncate(outer_count);
        self.lateral_namespaces = lateral_namespaces;
        relation
    }

    fn normalize(&mut self, plan: &LogicalPlan) -> Result<Relation> {
        self.operator_count += 1;
        if self.operator_count > MAX_OPERATOR_COUNT {
            return plan_err!("with its subqueries as joins, the statement has over {MAX_OPERATOR_COUNT} operators");
        }
        match plan {
            LogicalPlan::Values(values) if plan.contains_outer_reference() || has_subquery(&plan.expressions()) => {
                self.normalize_values(values)
            }
            LogicalPlan::EmptyRelation(_) if plan.schema().fields().is_empty() => {
                Ok(Relation { plan: plan.clone(), columns: Vec::new(), order: Vec::new() })
            }
            LogicalPlan::TableScan(_) | LogicalPlan::Values(_) | LogicalPlan::EmptyRelation(_) => {
                self.project(plan.clone(), plan.schema().columns().into_iter().map(Expr::Column))
            }
            LogicalPlan::SubqueryAlias(alias) if is_lateral(plan) => self.normalize(&alias.input),
            LogicalPlan::SubqueryAlias(alias) if self.cte_names.contains(alias.alias.table()) => {
                let outer_depth = std::mem::replace(&mut self.cte_depth, self.outer_namespaces.len());
                let relation = self.normalize_subquery(&alias.input, &[]);
                self.cte_depth = outer_depth;
                relation
            }
            LogicalPlan::SubqueryAlias(alias) => self.normalize_subquery(&alias.input, &[]),
            LogicalPlan::Subquery(lateral) => {
                self.normalize_subquery(&lateral.subquery, &self.lateral_namespaces.clone())
            }
            LogicalPlan::Projection(projection) => self.normalize_projection(&projection.input, &projection.expr),
            LogicalPlan::Filter(filter) => {
                let mut input = self.normalize_input(&filter_outer_rows(filter)?)?;
                let condition = self.resolve_columns(&filter.predicate, &[&input.namespace])?;
                self.filter_input(&mut input, condition)?;
                Ok(Relation { plan: input.plan, columns: input.namespace.columns, order: input.order })
            }
            LogicalPlan::Sort(sort) if sort.fetch.is_none() => {
                let mut input = self.normalize_input(&sort.input)?;
                let keys = self.normalize_expressions(sort.expr.iter().map(|key| &key.expr), &mut input)?;
                let (columns, definitions) = self.name_computed_expressions(keys);
                let order = sort.expr.iter().zip(columns).map(|(key, column)| key.with_expr(column.into())).collect();
                Ok(Relation { plan: append_columns(input.plan, definitions)?, columns: input.namespace.columns, order })
            }
            LogicalPlan::Limit(limit) => {
                if plan.contains_outer_reference() || has_subquery(&plan.expressions()) {
                    return not_impl_err!("a column or a subquery in LIMIT or OFFSET; filter on row_number()");
                }
                let relation = self.normalize(&limit.input)?;
                let input = add_sort(relation.plan, relation.order.clone())?.into();
                Ok(Relation { plan: LogicalPlan::Limit(Limit { input, ..limit.clone() }), ..relation })
            }
            LogicalPlan::Window(window) => {
                let mut input = self.normalize_input(&window.input)?;
                let mut calls = self.normalize_expressions(&window.window_expr, &mut input)?;
                let definitions = self.replace_by_columns(calls.iter_mut().flat_map(list_window_keys));
                let (columns, calls) = self.name_expressions(calls);
                let plan =
                    LogicalPlan::Window(Window::try_new(calls, append_columns(input.plan, definitions)?.into())?);
                Ok(Relation { plan, columns: [input.namespace.columns, columns].concat(), order: Vec::new() })
            }
            LogicalPlan::Aggregate(aggregate) => self.normalize_aggregate(aggregate),
            LogicalPlan::Distinct(Distinct::All(input)) => {
                let relation = self.normalize(input)?;
                self.aggregate(relation.plan, relation.columns.into_iter().map(Expr::Column).collect(), Vec::new())
            }
            LogicalPlan::Distinct(Distinct::On(distinct)) => self.normalize_distinct_on(distinct),
            LogicalPlan::Union(union) => self.normalize_union(union.inputs.iter().map(|input| &**input)),
            LogicalPlan::Join(join) => self.normalize_join(join),
            LogicalPlan::Unnest(unnest) => self.normalize_unnest(unnest),
            _ => not_impl_err!("the operator {}", plan.display()),
        }
    }

    fn normalize_input(&mut self, plan: &LogicalPlan) -> Result<Input> {
        let relation = self.normalize(plan)?;
        let namespace = Namespace::new(plan, &relation);
        Ok(Input {
            base_plan: relation.plan.clone(),
            plan: relation.plan,
            namespace,
            subquery_values: Vec::new(),
            order: relation.order,
        })
    }

    fn normalize_expressions<'a>(
        &mut self,
        expressions: impl IntoIterator<Item = &'a Expr>,
        input: &mut Input,
    ) -> Result<Vec<Expr>> {
        let normalize_expression = |expression| {
            let expression = self.resolve_columns(expression, &[&input.namespace])?;
            self.replace_subqueries(expression, input)
        };
        expressions.into_iter().map(normalize_expression).collect()
    }

    /// Returns `expression` with the new names of its columns, and without aliases and labels. Its subqueries are unchanged.
    fn resolve_columns(&self, expression: &Expr, namespaces: &[&Namespace]) -> Result<Expr> {
        let resolve_operand = |operand| {
            Ok(Transformed::yes(match operand {
                Expr::Alias(alias) => *alias.expr,
                Expr::ScalarFunction(mut call) if call.name() == LABEL_FUNCTION_NAME => call.args.remove(0),
                // This stands for `(array_agg(...))[1]`, and would need its input sorted.
                Expr::AggregateFunction(mut call)
                    if call.func.name() == "nth_value" && call.params.args.get(1) == Some(&lit(1_i64)) =>
                {
                    order_distinct_values(&mut call);
                    (call.func, call.params.distinct) = (first_value_udaf(), false);
                    call.params.args.truncate(1);
                    guard_divisors(Expr::AggregateFunction(call))?
                }
                Expr::Column(column) => match namespaces.iter().find_map(|it| it.find_column(&column)) {
                    Some(column) => Expr::Column(column.clone()),
                    None => return not_impl_err!("the column {column} here; select it in a subquery"),
                },
                Expr::OuterReferenceColumn(_, column) if !self.is_copying => self.resolve_outer_column(&column)?,
                operand if !self.is_copying => guard_divisors(operand)?,
                operand => operand,
            }))
        };
        Ok(expression.clone().transform_up(resolve_operand)?.data)
    }

    fn resolve_outer_column(&self, original: &Column) -> Result<Expr> {
        for (depth, namespace) in self.outer_namespaces.iter().enumerate().rev() {
            if let Some(column) = namespace.find_column(original) {
                if depth < self.cte_depth
                    && self.outer_namespaces[..depth].iter().any(|it| it.find_column(original).is_some())
                {
                    return not_impl_err!(
                        "a WITH query that refers to {original}, which two outer queries have; use different aliases"
                    );
                }
                let field = namespace.schema.qualified_field_from_column(column)?.1;
                return Ok(Expr::OuterReferenceColumn(field.clone(), column.clone()));
            }
        }
        not_impl_err!("a subquery that refers to {original} here; add that column to GROUP BY or the select list")
    }

    /// Returns a column for each of `expressions`, and the definitions of those that are new.
    fn name_computed_expressions(&mut self, expressions: Vec<Expr>) -> (Vec<Column>, Vec<Expr>) {
        let mut definitions = Vec::new();
        let name_expression = |expression| match expression {
            Expr::Column(column) => column,
            expression => {
                let (mut columns, new_definitions) = self.name_expressions([expression]);
                definitions.extend(new_definitions);
                columns.remove(0)
            }
        };
        (expressions.into_iter().map(name_expression).collect(), definitions)
    }

    /// Replaces each of `operands` that is computed by a new column, equal ones by the same. Returns the definitions of those.
    fn replace_by_columns<'a>(&mut self, operands: impl Iterator<Item = &'a mut Expr>) -> Vec<Expr> {
        let (mut columns, mut definitions) = (HashMap::new(), Vec::new());
        for operand in operands {
            let column = columns.entry(take(operand)).or_insert_with_key(|operand| {
                let (mut columns, new_definitions) = self.name_computed_expressions(vec![operand.clone()]);
                definitions.extend(new_definitions);
                columns.remove(0)
            });
            *operand = Expr::Column(column.clone());
        }
        definitions
    }

    fn normalize_projection(&mut self, input: &LogicalPlan, expressions: &[Expr]) -> Result<Relation> {
        let mut input = self.normalize_input(input)?;
        let expressions = self.normalize_expressions(expressions, &mut input)?;
        let kept_columns = expressions.iter().chain(input.order.iter().map(|key| &key.expr));
        let kept_columns = Vec::from_iter(kept_columns.filter(|it| matches!(it, Expr::Column(_))).cloned());
        let (columns, definitions) = self.name_computed_expressions(expressions);
        Ok(Relation {
            plan: add_projection(input.plan, [kept_columns, definitions].concat())?,
            columns,
            order: input.order,
        })
    }

    fn normalize_aggregate(&mut self, aggregate: &Aggregate) -> Result<Relation> {
        let mut input = self.normalize_input(&aggregate.input)?;
        let original_keys = grouping_set_to_exprlist(&aggregate.group_expr)?;
        let keys = self.normalize_expressions(original_keys.iter().copied(), &mut input)?;
        let mut calls = self.normalize_expressions(&aggregate.aggr_expr, &mut input)?;
        for call in &mut calls {
            if let Expr::AggregateFunction(call) = call {
                order_distinct_values(call);
            }
        }
        // Each copy of a subquery becomes another stage, and the order of a DISTINCT aggregate would differ from its argument.
        let operands = calls.iter_mut().flat_map(list_distinct_operands).filter(|it| has_subquery([&**it]));
        input.plan = append_columns(input.plan, self.replace_by_columns(operands))?;
        let (key_columns, mut keys) = self.name_expressions(keys);
        let find_key = |original: &Expr| match original_keys.iter().position(|key| *key == original) {
            Some(index) => Ok(Expr::Column(key_columns[index].clone())),
            None => plan_err!("the arguments of grouping must be in GROUP BY"),
        };
        let find_keys = |originals: &Vec<Expr>| originals.iter().map(find_key).collect::<Result<Vec<_>>>();
        let mut outputs = Vec::from_iter(key_columns.iter().cloned().map(Expr::Column));
        let has_sets = matches!(aggregate.group_expr[..], [Expr::GroupingSet(_)]);
        if let [Expr::GroupingSet(sets)] = &aggregate.group_expr[..] {
            input.plan = append_columns(input.plan, keys)?;
            keys = vec![Expr::GroupingSet(match sets {
                GroupingSet::Rollup(keys) => GroupingSet::Rollup(find_keys(keys)?),
                GroupingSet::Cube(keys) => GroupingSet::Cube(find_keys(keys)?),
                GroupingSet::GroupingSets(sets) => {
                    GroupingSet::GroupingSets(sets.iter().map(find_keys).collect::<Result<_>>()?)
                }
            })];
            // This stands for the internal id of the grouping set, which no expression reads.
            outputs.push(lit(0));
        }
        let (mut names, mut kept_calls) = (HashSet::new(), Vec::new());
        for (mut call, original) in calls.drain(..).zip(&aggregate.aggr_expr) {
            if let (Expr::AggregateFunction(call), Expr::AggregateFunction(original)) =
                (&mut call, &original.clone().unalias())
                && call.func.name() == "grouping"
            {
                call.params.args = find_keys(&original.params.args)?;
                if !has_sets {
                    outputs.push(lit(0));
                    continue;
                }
            }
            if call.contains_outer() && !call.any_column_refs() {
                return not_impl_err!(
                    "an aggregate of only outer columns in a subquery; compute it in the outer query"
                );
            }
            // The optimizer splits a DISTINCT aggregate into two aggregations only if it has no alias.
            if call.contains_outer() || !names.insert(call.schema_name().to_string()) {
                call = self.name_expressions([call]).1.remove(0);
            }
            outputs.push(Expr::Column(Column::from_name(call.schema_name().to_string())));
            kept_calls.push(call);
        }
        self.project(LogicalPlan::Aggregate(Aggregate::try_new(input.plan.into(), keys, kept_calls)?), outputs)
    }

    fn normalize_distinct_on(&mut self, distinct: &DistinctOn) -> Result<Relation> {
        let (mut input, order) = (self.normalize_input(&distinct.input)?, distinct.sort_expr.iter().flatten());
        let keys = self.normalize_expressions(&distinct.on_expr, &mut input)?;
        let values = self.normalize_expressions(&distinct.select_expr, &mut input)?;
        let sort_keys = self.normalize_expressions(order.clone().map(|key| &key.expr), &mut input)?;
        let mut order = Vec::from_iter(order.zip(sort_keys).map(|(key, expression)| key.with_expr(expression)));
        let (row_order, mut calls) = (order.split_off(keys.len().min(order.len())), Vec::new());
        let find_index = |value: Expr| {
            keys.iter().position(|key| *key == value).unwrap_or_else(|| {
                calls.push(first_value(value, row_order.clone()));
                keys.len() + calls.len() - 1
            })
        };
        let indexes = Vec::from_iter(values.into_iter().map(find_index));
        let Relation { plan, columns, .. } = self.aggregate(input.plan, keys, calls)?;
        let order = order.iter().zip(&columns).map(|(key, column)| key.with_expr(column.clone().into())).collect();
        Ok(Relation { plan, columns: indexes.into_iter().map(|index| columns[index].clone()).collect(), order })
    }

    fn normalize_union<'a>(&mut self, operands: impl IntoIterator<Item = &'a LogicalPlan>) -> Result<Relation> {
        let normalize_operand = |operand| {
            let relation = self.normalize(operand)?;
            Ok(self.project(relation.plan, relation.columns.into_iter().map(Expr::Column))?.plan)
        };
        let plan = create_union(operands.into_iter().map(normalize_operand).collect::<Result<_>>()?)?;
        Ok(Relation { columns: plan.schema().columns(), plan, order: Vec::new() })
    }

    fn normalize_values(&mut self, values: &Values) -> Result<Relation> {
        let plan_row = |row: &Vec<Expr>| {
            add_projection(LogicalPlanBuilder::empty(true).build()?, self.name_expressions(row.clone()).1)
        };
        let rows = values.values.iter().map(plan_row).collect::<Result<Vec<_>>>()?;
        self.normalize_union(&rows)
    }

    fn normalize_unnest(&mut self, unnest: &Unnest) -> Result<Relation> {
        let relation = self.normalize(&unnest.input)?;
        let relation = self.project(relation.plan, relation.columns.into_iter().map(Expr::Column))?;
        let find_column = |column| Ok(relation.columns[unnest.input.schema().index_of_column(column)?].clone());
        let (columns, mut options) = (unnest.exec_columns.iter().map(find_column), unnest.options.clone());
        for (recursion, original) in options.recursions.iter_mut().zip(&unnest.options.recursions) {
            recursion.input_column = find_column(&original.input_column)?;
            recursion.output_column = self.create_column("item");
        }
        let columns = columns.collect::<Result<_>>()?;
        let plan = LogicalPlan::Unnest(Unnest::try_new(relation.plan.into(), columns, options)?);
        Ok(Relation { columns: plan.schema().columns(), plan, order: Vec::new() })
    }

    fn normalize_join(&mut self, join: &Join) -> Result<Relation> {
        let mut left = self.normalize_input(&join.left)?;
        self.lateral_namespaces.push(left.namespace.clone());
        let right = self.normalize_input(&join.right);
        self.lateral_namespaces.pop();
        let (mut right, mut conditions) = (right?, Vec::new());
        let do_nulls_match = join.null_equality == NullEquality::NullEqualsNull;
        for (left_key, right_key) in &join.on {
            let mut left_key = self.resolve_columns(left_key, &[&left.namespace])?;
            let mut right_key = self.resolve_columns(right_key, &[&right.namespace])?;
            let find_type = if do_nulls_match { find_common_type } else { find_operator_type };
            let schema = merge_schema(&[&left.plan, &right.plan]);
            convert_operands(vec![&mut left_key, &mut right_key], &schema, |_| true, find_type);
            let operator = if do_nulls_match { Operator::IsNotDistinctFrom } else { Operator::Eq };
            conditions.push(binary_expr(left_key, operator, right_key));
        }
        if let Some(filter) = &join.filter {
            let filter = self.resolve_columns(filter, &[&left.namespace, &right.namespace])?;
            conditions.extend(split_conjunction_owned(filter));
        }
        let mut later_conditions = Vec::new();
        if join.join_type == JoinType::Inner {
            (later_conditions, conditions) = conditions.into_iter().partition(|it| has_subquery([it]));
        }
        let replace_subqueries = |condition| self.replace_join_subqueries(condition, [&mut left, &mut right]);
        let condition = conjunction(conditions.into_iter().map(replace_subqueries).collect::<Result<Vec<_>>>()?);
        let plan = DependentJoin::new(self, &left.base_plan).join(left.plan, right.plan, join.join_type, condition)?;
        let columns = match join.join_type {
            JoinType::LeftSemi | JoinType::LeftAnti => left.namespace.columns,
            JoinType::RightSemi | JoinType::RightAnti | JoinType::RightMark => right.namespace.columns,
            JoinType::LeftMark => left.namespace.columns.into_iter().chain(plan.schema().columns().pop()).collect(),
            _ => [left.namespace.columns, right.namespace.columns].concat(),
        };
        let namespace = Namespace { original_schema: join.schema.clone(), columns, schema: Arc::clone(plan.schema()) };
        let mut input =
            Input { base_plan: plan.clone(), plan, namespace, subquery_values: Vec::new(), order: Vec::new() };
        if let Some(condition) = conjunction(later_conditions) {
            self.filter_input(&mut input, condition)?;
        }
        Ok(Relation { plan: input.plan, columns: input.namespace.columns, order: input.order })
    }
}

fn list_window_keys(call: &mut Expr) -> Vec<&mut Expr> {
    let Expr::WindowFunction(call) = call else { return Vec::new() };
    call.params.partition_by.iter_mut().chain(call.params.order_by.iter_mut().map(|key| &mut key.expr)).collect()
}

/// Returns the arguments and sort keys of `call`, if it is an aggregate with `DISTINCT`.
fn list_distinct_operands(call: &mut Expr) -> Vec<&mut Expr> {
    match call {
        Expr::AggregateFunction(call) if call.params.distinct => {
            call.params.args.iter_mut().chain(call.params.order_by.iter_mut().map(|key| &mut key.expr)).collect()
        }
        _ => Vec::new(),
    }
}

/// Sorts the values of `call` if it lists distinct ones in no stated order, as PostgreSQL does. Equal sets are then equal values.
fn order_distinct_values(call: &mut AggregateFunction) {
    if ["array_agg", "nth_value", "string_agg"].contains(&call.func.name())
        && call.params.distinct
        && call.params.order_by.is_empty()
        && let Some(value) = call.params.args.first().filter(|value| !value.is_volatile())
    {
        call.params.order_by.push(value.clone().sort(true, false));
    }
}
