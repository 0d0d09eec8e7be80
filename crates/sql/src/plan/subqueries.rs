//! Replaces the subqueries of expressions by [dependent joins](super::dependent_join), with SQL's logic of nulls.

use std::collections::BTreeSet;
use std::slice::from_ref;
use std::sync::Arc;

use datafusion::arrow::array::{AsArray, BooleanArray};
use datafusion::arrow::datatypes::{DataType, Int64Type};
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, JoinType, ScalarValue, Spans, exec_err, not_impl_err};
use datafusion::functions_aggregate::expr_fn::{bool_or, count, first_value};
use datafusion::logical_expr::expr::SetQuantifier;
use datafusion::logical_expr::utils::{conjunction, merge_schema, split_conjunction, split_conjunction_owned};
use datafusion::logical_expr::{
    Distinct, Expr, ExprSchemable, FetchType, LogicalPlan, LogicalPlanBuilder, Operator, Subquery, TableSource,
    binary_expr, lit, not, when,
};

use super::dependent_join::{DependentJoin, has_at_most_one_row};
use super::normalize::{Input, Normalizer, Relation};
use super::operators::{add_filter, add_projection, has_subquery, is_subquery, list_free_columns};
use super::repeatable::make_repeatable;
use crate::error::Result;
use crate::functions::common_types::unify_comparison;
use crate::functions::compare_items::COMPARE_ITEMS_FUNCTION_NAME;
use crate::functions::kernel::apply_kernel;
use crate::functions::optimizer_guards::declare_nullable;
use crate::statement::row_comparisons::ROW_ITEMS_NAME;

/// `value operator ANY (subquery)`, or its negation.
struct Quantified<'a> {
    value: &'a Expr,
    operator: Operator,
    subquery: &'a Subquery,
    is_negated: bool,
}

impl<'a> Quantified<'a> {
    fn parse(expression: &'a Expr) -> Option<Self> {
        match expression {
            Expr::InSubquery(test) => Some(Self {
                value: &test.expr,
                operator: Operator::Eq,
                subquery: &test.subquery,
                is_negated: test.negated,
            }),
            Expr::SetComparison(test) => {
                let is_negated = test.quantifier == SetQuantifier::All;
                let operator = if is_negated { test.op.negate()? } else { test.op };
                Some(Self { value: &test.expr, operator, subquery: &test.subquery, is_negated })
            }
            _ => None,
        }
    }
}

impl Normalizer {
    /// Keeps the rows of `input` for which `condition` is true.
    pub(super) fn filter_input(&mut self, input: &mut Input, condition: Expr) -> Result<()> {
        let (conditions, plain_conditions): (Vec<_>, _) =
            split_conjunction_owned(condition).into_iter().partition(|condition| has_subquery([condition]));
        input.plan = add_filter(input.plan.clone(), plain_conditions)?;
        input.base_plan = input.plan.clone();
        for condition in conditions {
            let remainder = match &condition {
                Expr::Exists(test) => self.join_exists(&test.subquery, input, Some(test.negated))?,
                _ if let Some(test) = Quantified::parse(&condition) => self.join_quantified(test, input, true)?,
                _ => Some(self.replace_subqueries(condition, input)?),
            };
            input.plan = add_filter(input.plan.clone(), remainder)?;
        }
        Ok(())
    }

    /// Returns `expression` with columns that `input` gains in place of its subqueries.
    pub(super) fn replace_subqueries(&mut self, expression: Expr, input: &mut Input) -> Result<Expr> {
        let replace_subquery = |operand: Expr| {
            if let Some((_, value)) =
                input.subquery_values.iter().find(|(subquery, _)| is_same_subquery(subquery, &operand))
            {
                return Ok(Transformed::yes(value.clone()));
            }
            let value = match &operand {
                Expr::ScalarSubquery(subquery) => {
                    let relation = self.normalize_subquery(&subquery.subquery, from_ref(&input.namespace))?;
                    Some(self.join_scalar(relation, input)?)
                }
                Expr::Exists(test) => self
                    .join_exists(&test.subquery, input, None)?
                    .map(|exists| if test.negated { not(exists) } else { exists }),
                _ if let Some(test) = Quantified::parse(&operand) => self.join_quantified(test, input, false)?,
                _ if is_subquery(&operand) => return not_impl_err!("this operator with ALL; use NOT EXISTS"),
                _ => return Ok(Transformed::no(operand)),
            };
            let value = value.expect("only a filter consumes a subquery");
            if !calls_volatile_function(&operand)? {
                input.subquery_values.push((operand, value.clone()));
            }
            Ok(Transformed::yes(value))
        };
        Ok(expression.transform_up(replace_subquery)?.data)
    }

    /// Like [`Self::replace_subqueries`], for the condition of an outer join. Each subquery joins the operand that it reads.
    pub(super) fn replace_join_subqueries(&mut self, condition: Expr, mut inputs: [&mut Input; 2]) -> Result<Expr> {
        let replace_subquery = |operand: Expr| {
            let Some(subquery) = find_subquery(&operand) else { return Ok(Transformed::no(operand)) };
            let namespaces = inputs.each_ref().map(|input| input.namespace.clone());
            let mut columns = list_free_columns(&self.normalize_subquery(&subquery.subquery, &namespaces)?.plan);
            columns.extend(operand.column_refs().into_iter().cloned());
            let is_read = |input: &Input| columns.iter().any(|column| input.plan.schema().has_column(column));
            let index = match (is_read(inputs[0]), is_read(inputs[1])) {
                (true, true) => {
                    return not_impl_err!("a subquery in ON that refers to both sides of an outer join; use LATERAL");
                }
                (_, is_right) => usize::from(is_right),
            };
            self.replace_subqueries(operand, inputs[index]).map(Transformed::yes)
        };
        Ok(condition.transform_up(replace_subquery)?.data)
    }

    /// Joins `plan` to `input`, and returns the last column, which is the mark of a mark join.
    fn join_input(
        &mut self,
        input: &mut Input,
        plan: LogicalPlan,
        kind: JoinType,
        on: Option<Expr>,
    ) -> Result<Option<Expr>> {
        let mut columns = list_free_columns(&plan);
        columns.extend(on.iter().flat_map(Expr::column_refs).cloned());
        let plan = DependentJoin::new(self, &input.base_plan).join(input.plan.clone(), plan, kind, on)?;
        // The optimizer transfers a condition on a join key to the other operand only from above the join.
        input.plan = add_filter(plan, list_key_conditions(&input.base_plan, &columns))?;
        Ok(input.plan.schema().columns().pop().filter(|_| kind == JoinType::LeftMark).map(Expr::Column))
    }

    /// Returns the value of the scalar subquery `relation`.
    fn join_scalar(&mut self, relation: Relation, input: &mut Input) -> Result<Expr> {
        let value = Expr::Column(relation.columns[0].clone());
        if list_free_columns(&relation.plan).is_empty() {
            let subquery = Arc::new(add_projection(relation.plan, [value])?);
            let subquery = Subquery { subquery, outer_ref_columns: Vec::new(), spans: Spans::new() };
            // DataFusion forgets that a subquery without rows is null.
            return Ok(declare_nullable(Expr::ScalarSubquery(subquery)));
        }
        if has_at_most_one_row(&relation.plan) {
            self.join_input(input, relation.plan, JoinType::Left, None)?;
            return Ok(value);
        }
        let relation =
            self.aggregate(relation.plan, Vec::new(), vec![count(lit(1)), first_value(value, Vec::new())])?;
        self.join_input(input, relation.plan, JoinType::Left, None)?;
        let [row_count, value] = [0, 1].map(|index| Expr::Column(relation.columns[index].clone()));
        when(check_row_count(row_count), value).end()
    }

    /// Returns the value of `EXISTS (subquery)`, unless it applied the filter that `is_negated_filter` describes.
    fn join_exists(
        &mut self,
        subquery: &Subquery,
        input: &mut Input,
        is_negated_filter: Option<bool>,
    ) -> Result<Option<Expr>> {
        let plan = self.normalize_subquery(strip_for_exists(&subquery.subquery), from_ref(&input.namespace))?.plan;
        if list_free_columns(&plan).is_empty() {
            let first_row = LogicalPlanBuilder::from(plan).limit(0, Some(1))?.build()?;
            let relation = self.aggregate(first_row, Vec::new(), vec![count(lit(1))])?;
            let operator = if is_negated_filter == Some(true) { Operator::Eq } else { Operator::Gt };
            return Ok(Some(binary_expr(self.join_scalar(relation, input)?, operator, lit(0_i64))));
        }
        self.join_input(input, plan, choose_join_type(is_negated_filter), None)
    }

    /// Returns the value of `test`. If it `is_filter`, returns instead what remains to be tested after the join.
    fn join_quantified(&mut self, test: Quantified, input: &mut Input, is_filter: bool) -> Result<Option<Expr>> {
        let value = if is_filter { self.replace_subqueries(test.value.clone(), input)? } else { test.value.clone() };
        if let (Expr::ScalarFunction(row), Some(items)) = (&value, find_row_items(&test.subquery.subquery)) {
            let relation = self.normalize_subquery(items, from_ref(&input.namespace))?;
            return self.join_rows((&row.args, relation), input, test.is_negated, is_filter);
        }
        let relation = self.normalize_subquery(&test.subquery.subquery, from_ref(&input.namespace))?;
        let (mut plan, item) = (relation.plan, Expr::Column(relation.columns[0].clone()));
        let fields = [value.to_field(input.plan.schema())?.1, item.to_field(plan.schema())?.1];
        let mut is_unknown = None;
        if fields.iter().any(|field| field.is_nullable()) && (test.is_negated || !is_filter) {
            plan = make_repeatable(add_projection(plan, [item.clone()])?)?;
            is_unknown = Some(self.join_null_test(value.clone(), &plan, input)?);
        }
        let [mut value, mut item] = [value, item];
        unify_comparison(vec![&mut value, &mut item], &merge_schema(&[&input.plan, &plan]));
        let (kind, on) =
            (choose_join_type(is_filter.then_some(test.is_negated)), binary_expr(value, test.operator, item));
        let Some(has_match) = self.join_input(input, plan, kind, Some(on))? else { return Ok(is_unknown.map(not)) };
        let result = match is_unknown {
            Some(is_unknown) => {
                when(has_match, lit(true)).when(is_unknown, lit(ScalarValue::Boolean(None))).otherwise(lit(false))?
            }
            None => has_match,
        };
        Ok(Some(if test.is_negated { not(result) } else { result }))
    }

    /// Like [`Self::join_quantified`], for `values IN (items)` with several columns.
    fn join_rows(
        &mut self,
        (values, items): (&[Expr], Relation),
        input: &mut Input,
        is_negated: bool,
        is_filter: bool,
    ) -> Result<Option<Expr>> {
        let mut plan = add_projection(items.plan, items.columns.iter().cloned().map(Expr::Column))?;
        if is_filter {
            let on = compare_rows(values, (&plan, &items.columns), &input.plan, is_negated)?;
            return self.join_input(input, plan, choose_join_type(Some(is_negated)), on);
        }
        plan = make_repeatable(plan)?;
        let copy = self.copy_plan(&plan)?;
        let find_copy = |column| Ok(copy.columns[plan.schema().index_of_column(column)?].clone());
        let copied_columns = items.columns.iter().map(find_copy).collect::<Result<Vec<_>>>()?;
        let mut marks = Vec::new();
        for (plan, columns, accepts_unknown) in [(plan, items.columns, false), (copy.plan, copied_columns, true)] {
            let on = compare_rows(values, (&plan, &columns), &input.plan, accepts_unknown)?;
            marks.extend(self.join_input(input, plan, JoinType::LeftMark, on)?);
        }
        let [has_match, may_match] = <[Expr; 2]>::try_from(marks).expect("a mark join has a mark");
        let result =
            when(has_match, lit(true)).when(may_match, lit(ScalarValue::Boolean(None))).otherwise(lit(false))?;
        Ok(Some(if is_negated { not(result) } else { result }))
    }

    /// Returns whether a comparison of `value` with any row of `items` has a null operand.
    fn join_null_test(&mut self, value: Expr, items: &LogicalPlan, input: &mut Input) -> Result<Expr> {
        let copy = self.copy_plan(items)?;
        let item = Expr::Column(Column::clone(&copy.columns[0]));
        let relation = self.aggregate(copy.plan, Vec::new(), vec![bool_or(item.is_null())])?;
        // It is null if there are no rows.
        let has_null = self.join_scalar(relation, input)?;
        when(value.is_null(), has_null.clone().is_not_null()).otherwise(has_null.is_true())
    }
}

/// Returns the query of `(a, b) IN (query)`, if `subquery` packs its columns into rows.
fn find_row_items(subquery: &LogicalPlan) -> Option<&LogicalPlan> {
    let LogicalPlan::Projection(projection) = subquery else { return None };
    matches!(&*projection.input, LogicalPlan::SubqueryAlias(it) if it.alias.table() == ROW_ITEMS_NAME)
        .then_some(&projection.input)
}

/// Returns whether each of `values` of `outer_plan` equals its item or, with `accepts_unknown`, either is null.
fn compare_rows(
    values: &[Expr],
    (plan, items): (&LogicalPlan, &[Column]),
    outer_plan: &LogicalPlan,
    accepts_unknown: bool,
) -> Result<Option<Expr>> {
    let schema = merge_schema(&[outer_plan, plan]);
    let compare_pair = |(value, item): (&Expr, &Column)| {
        let (mut value, mut item) = (value.clone(), Expr::Column(item.clone()));
        // A plain equality remains a key of the join.
        let may_be_unknown = accepts_unknown && (value.nullable(&schema)? || item.nullable(&schema)?);
        unify_comparison(vec![&mut value, &mut item], &schema);
        Ok(if may_be_unknown { value.eq(item).is_not_false() } else { value.eq(item) })
    };
    Ok(conjunction(values.iter().zip(items).map(compare_pair).collect::<Result<Vec<_>>>()?))
}

/// The equality of plans compares only the names of tables, and all calls of a table function have one name.
fn is_same_subquery(left: &Expr, right: &Expr) -> bool {
    left == right && list_table_sources(left).iter().zip(&list_table_sources(right)).all(|it| Arc::ptr_eq(it.0, it.1))
}

fn list_table_sources(expression: &Expr) -> Vec<Arc<dyn TableSource>> {
    let mut sources = Vec::new();
    if let Some(subquery) = find_subquery(expression) {
        let outcome = subquery.subquery.apply_with_subqueries(|operator| {
            if let LogicalPlan::TableScan(scan) = operator {
                sources.push(scan.source.clone());
            }
            Ok(TreeNodeRecursion::Continue)
        });
        outcome.expect("the visitor does not fail");
    }
    sources
}

/// Returns the conditions of the top filters of `plan` that compare one of `columns` with constants.
fn list_key_conditions(mut plan: &LogicalPlan, columns: &BTreeSet<Column>) -> Vec<Expr> {
    let mut conditions = Vec::new();
    while let LogicalPlan::Filter(filter) = plan {
        conditions.extend(split_conjunction(&filter.predicate));
        plan = &filter.input;
    }
    conditions.retain(|condition| {
        matches!(Vec::from_iter(condition.column_refs())[..], [column] if columns.contains(column))
            && !condition.is_volatile()
            && !condition.contains_outer()
            && !has_subquery([*condition])
            && is_infallible_comparison(condition)
    });
    conditions.into_iter().cloned().collect()
}

/// Returns whether `condition` only compares its columns, so that none of their values can cause an error.
fn is_infallible_comparison(condition: &Expr) -> bool {
    let can_fail = |operand: &Expr| match operand {
        Expr::Column(_) | Expr::InList(_) | Expr::Between(_) | Expr::Like(_) => false,
        Expr::BinaryExpr(binary) if binary.op.is_logic_operator() || binary.op.negate().is_some() => false,
        Expr::ScalarFunction(call) if ["array_has", COMPARE_ITEMS_FUNCTION_NAME].contains(&call.name()) => false,
        operand => operand.any_column_refs(),
    };
    !condition.exists(|operand| Ok(can_fail(operand))).expect("the test does not fail")
}

fn calls_volatile_function(expression: &Expr) -> Result<bool> {
    let mut is_volatile = false;
    if let Some(subquery) = find_subquery(expression) {
        subquery.subquery.apply_with_subqueries(|operator| {
            is_volatile |= operator.expressions().iter().any(Expr::is_volatile);
            Ok(TreeNodeRecursion::Continue)
        })?;
    }
    Ok(is_volatile || expression.is_volatile())
}

fn find_subquery(expression: &Expr) -> Option<&Subquery> {
    match expression {
        Expr::ScalarSubquery(subquery) => Some(subquery),
        Expr::Exists(test) => Some(&test.subquery),
        _ => Quantified::parse(expression).map(|test| test.subquery),
    }
}

fn choose_join_type(is_negated_filter: Option<bool>) -> JoinType {
    match is_negated_filter {
        Some(false) => JoinType::LeftSemi,
        Some(true) => JoinType::LeftAnti,
        None => JoinType::LeftMark,
    }
}

/// Skips the top operators of `plan` that have rows exactly if their input has.
fn strip_for_exists(plan: &LogicalPlan) -> &LogicalPlan {
    match plan {
        LogicalPlan::Projection(_) | LogicalPlan::Sort(_) | LogicalPlan::Distinct(Distinct::All(_)) => {
            strip_for_exists(plan.inputs()[0])
        }
        LogicalPlan::Limit(limit)
            if limit.skip.is_none() && matches!(limit.get_fetch_type(), Ok(FetchType::Literal(Some(1..)))) =>
        {
            strip_for_exists(&limit.input)
        }
        _ => plan,
    }
}

/// Returns a condition that is true, or fails if `row_count` is above 1.
fn check_row_count(row_count: Expr) -> Expr {
    apply_kernel("check_single_row", (row_count, DataType::Int64), DataType::Boolean, |row_counts| {
        if row_counts.as_primitive::<Int64Type>().iter().flatten().any(|row_count| row_count > 1) {
            return exec_err!("more than one row returned by a subquery used as an expression");
        }
        Ok(Arc::new(BooleanArray::from(vec![true; row_counts.len()])))
    })
}
