//! Turns a join whose right operand refers to the columns of its left one into ordinary joins.
//!
//! The conditions on outer columns move to the top of the right operand, where they become the condition of the join. An
//! aggregation, a window or a limit lets only equalities pass, whose inner sides become its additional keys. Anything else is
//! resolved by a join with the *domain*, the distinct values of the outer columns, which leaves only such equalities.
//! This follows Neumann and Kemper, "Unnesting Arbitrary Queries".
//!
//! All plans are [normalized](super::normalize). A reference to a query further out is a constant here, and stays.

use std::collections::{BTreeMap, BTreeSet};

use datafusion::arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Column, DFSchema, JoinType, ScalarValue, not_impl_err};
use datafusion::functions::core::expr_fn::coalesce;
use datafusion::functions_window::expr_fn::row_number;
use datafusion::logical_expr::utils::{enumerate_grouping_sets, split_conjunction_owned};
use datafusion::logical_expr::{
    Aggregate, BinaryExpr, Expr, ExprFunctionExt, ExprSchemable, FetchType, GroupingSet, Join, Limit, LogicalPlan,
    Operator, Unnest, Window, WindowFrame, binary_expr, cast, lit, when,
};

use super::normalize::Normalizer;
use super::operators::{
    add_filter, add_projection, append_columns, create_join, create_union, list_columns, list_free_columns,
    list_outer_columns,
};
use super::repeatable::{check_exact_columns, make_repeatable};
use crate::error::Result;

/// The expression that has the value of each outer column.
type Bindings = BTreeMap<Column, Expr>;

/// For any outer row, the rows of the original plan are those of `plan` that satisfy `conditions`.
struct Lifted {
    /// It does not refer to the outer row.
    plan: LogicalPlan,
    conditions: Vec<Expr>,
}

/// A condition `inner = outer` or `inner IS NOT DISTINCT FROM outer`, which at most one value of `inner` satisfies.
struct Key<'a> {
    inner: &'a Expr,
    operator: Operator,
    outer: &'a Expr,
}

pub(super) struct DependentJoin<'a> {
    normalizer: &'a mut Normalizer,
    /// It has the outer columns of every row of the left operand.
    outer_plan: &'a LogicalPlan,
    has_domain: bool,
}

impl<'a> DependentJoin<'a> {
    pub fn new(normalizer: &'a mut Normalizer, outer_plan: &'a LogicalPlan) -> Self {
        Self { normalizer, outer_plan, has_domain: false }
    }

    /// Returns the join of each row of `left` with the rows that `right` has for it. A mark is the last column.
    pub fn join(
        mut self,
        left: LogicalPlan,
        right: LogicalPlan,
        kind: JoinType,
        on: Option<Expr>,
    ) -> Result<LogicalPlan> {
        let bindings =
            Bindings::from_iter(self.list_free_columns(&right).into_iter().map(|it| (it.clone(), it.into())));
        if !bindings.is_empty() {
            if matches!(kind, JoinType::Right | JoinType::Full) {
                return not_impl_err!("LATERAL in the right operand of a RIGHT or FULL JOIN");
            }
            if can_inline(&right, kind == JoinType::Inner) {
                return self.join_inline(left, &right, &bindings, kind, on);
            }
        }
        let Lifted { plan, conditions } = self.lift(&right)?;
        let left = self.prepare_left(left)?;
        let mut columns = list_columns(&left);
        let plan = create_join(left, plan, kind, substitute_all(conditions, &bindings)?.into_iter().chain(on))?;
        if kind != JoinType::LeftMark {
            return Ok(plan);
        }
        columns.extend(self.normalizer.name_expressions(list_columns(&plan).pop()).1);
        add_projection(plan, columns)
    }

    /// A domain is computed by a copy of `left`, with which `left` must agree.
    fn prepare_left(&self, left: LogicalPlan) -> Result<LogicalPlan> {
        if self.has_domain { make_repeatable(left) } else { Ok(left) }
    }

    fn keep_own_columns(&self, mut columns: BTreeSet<Column>) -> BTreeSet<Column> {
        columns.retain(|column| self.outer_plan.schema().has_column(column));
        columns
    }

    fn list_free_columns(&self, plan: &LogicalPlan) -> BTreeSet<Column> {
        self.keep_own_columns(list_free_columns(plan))
    }

    fn list_outer_columns<'b>(&self, expressions: impl IntoIterator<Item = &'b Expr>) -> BTreeSet<Column> {
        self.keep_own_columns(list_outer_columns(expressions))
    }

    fn join_inline(
        &mut self,
        left: LogicalPlan,
        right: &LogicalPlan,
        bindings: &Bindings,
        kind: JoinType,
        on: Option<Expr>,
    ) -> Result<LogicalPlan> {
        let mut columns = list_columns(&left);
        let (plan, has_row) = self.inline(left, right, bindings)?;
        let (plan, is_match) = match on {
            Some(on) => self.evaluate_once(plan, evaluate_if(&has_row, on)?)?,
            None => (plan, has_row),
        };
        let is_true = is_match.clone().map_or(lit(true), Expr::is_true);
        match kind {
            JoinType::Inner | JoinType::LeftSemi => return add_filter(plan, is_match),
            JoinType::LeftAnti => return add_filter(plan, [!is_true]),
            JoinType::LeftMark => columns.extend(self.normalizer.name_expressions([is_true]).1),
            _ if is_match.is_none() => return Ok(plan),
            _ => {
                for column in right.schema().columns() {
                    columns.push(evaluate_if(&is_match, column.clone().into())?.alias(column.name));
                }
            }
        }
        add_projection(plan, columns)
    }

    /// Makes a volatile `condition` a column of `plan`, so that all its copies have the same value for a row.
    fn evaluate_once(&mut self, plan: LogicalPlan, condition: Expr) -> Result<(LogicalPlan, Option<Expr>)> {
        if !condition.is_volatile() {
            return Ok((plan, Some(condition)));
        }
        let (mut columns, definitions) = self.normalizer.name_expressions([condition]);
        Ok((append_columns(plan, definitions)?, columns.pop().map(Expr::Column)))
    }

    /// Applies the operators of `right` to `left`. Also returns the condition under which `right` has that row.
    fn inline(
        &mut self,
        left: LogicalPlan,
        right: &LogicalPlan,
        bindings: &Bindings,
    ) -> Result<(LogicalPlan, Option<Expr>)> {
        let mut columns = list_columns(&left);
        let (plan, has_row) = match right {
            LogicalPlan::EmptyRelation(_) => return Ok((left, None)),
            LogicalPlan::Aggregate(aggregate) => {
                let groups = self.lift_groups(aggregate)?;
                return Ok((join_groups(self.prepare_left(left)?, groups, aggregate, bindings)?, None));
            }
            _ => self.inline(left, right.inputs()[0], bindings)?,
        };
        match right {
            LogicalPlan::Filter(filter) => {
                self.evaluate_once(plan, evaluate_if(&has_row, substitute(filter.predicate.clone(), bindings)?)?)
            }
            LogicalPlan::Unnest(unnest) => Ok((copy_unnest(unnest, add_filter(plan, has_row)?)?, None)),
            _ => {
                columns.extend(list_inner_columns(&has_row));
                for expression in substitute_all(right.expressions(), bindings)? {
                    columns.push(match expression {
                        Expr::Alias(alias) => evaluate_if(&has_row, *alias.expr)?.alias(alias.name),
                        column => column,
                    });
                }
                Ok((add_projection(plan, columns)?, has_row))
            }
        }
    }

    fn lift(&mut self, plan: &LogicalPlan) -> Result<Lifted> {
        let free_columns = self.list_free_columns(plan);
        if free_columns.is_empty() {
            return Ok(Lifted { plan: plan.clone(), conditions: Vec::new() });
        }
        match plan {
            LogicalPlan::Filter(filter) => {
                let input = self.lift(&filter.input)?;
                self.add_conditions(input, split_conjunction_owned(filter.predicate.clone()))
            }
            LogicalPlan::Projection(projection) => {
                let input = self.lift(&projection.input)?;
                let (input, bindings) = self.bind(input, self.list_outer_columns(&projection.expr), false)?;
                let mut expressions = substitute_all(projection.expr.clone(), &bindings)?;
                expressions.extend(list_inner_columns(&input.conditions));
                Ok(Lifted { plan: add_projection(input.plan, expressions)?, ..input })
            }
            LogicalPlan::Unnest(unnest) => {
                let input = self.lift(&unnest.input)?;
                Ok(Lifted { plan: copy_unnest(unnest, input.plan)?, ..input })
            }
            LogicalPlan::Aggregate(aggregate) if count_empty_sets(aggregate) == 0 => self.lift_groups(aggregate),
            LogicalPlan::Aggregate(aggregate) => {
                let (groups, (domain, bindings)) = (self.lift_groups(aggregate)?, self.create_domain(free_columns)?);
                Ok(Lifted { plan: join_groups(domain.plan, groups, aggregate, &bindings)?, ..domain })
            }
            LogicalPlan::Window(window) => self.lift_window(&window.input, window.window_expr.clone()),
            LogicalPlan::Limit(limit) => self.lift_limit(limit),
            LogicalPlan::Join(join) => self.lift_join(join, free_columns),
            LogicalPlan::Union(union) => {
                let mut operands = Vec::new();
                for operand in &union.inputs {
                    let lifted = self.lift(operand)?;
                    let (lifted, bindings) = self.join_domain(lifted, free_columns.clone())?;
                    operands.push(add_projection(
                        lifted.plan,
                        list_columns(operand).into_iter().chain(bindings.into_values()),
                    )?);
                }
                let plan = create_union(operands)?;
                let mut columns = list_columns(&plan);
                let bindings = free_columns.into_iter().zip(columns.split_off(union.schema.fields().len())).collect();
                Ok(Lifted { plan, conditions: self.match_outer_row(&bindings)? })
            }
            _ => not_impl_err!("the operator {} in a correlated subquery", plan.display()),
        }
    }

    /// Filters `lifted` by those of `conditions` that do not need the outer row, and lifts the others.
    fn add_conditions(&self, mut lifted: Lifted, conditions: Vec<Expr>) -> Result<Lifted> {
        let (schema, mut filters) = (lifted.plan.schema(), Vec::new());
        for condition in conditions {
            // Two keys with one outer value equal each other, which makes a join of their tables one by that key.
            let inner_equality = self.parse_key(&condition, schema).and_then(|key| {
                let mut other_keys = lifted.conditions.iter().filter_map(|other| self.parse_key(other, schema));
                let other_key = other_keys.find(|other_key| other_key.outer == key.outer)?;
                Some(binary_expr(key.inner.clone(), key.operator, other_key.inner.clone()))
            });
            match inner_equality {
                Some(equality) => filters.push(equality),
                None if self.list_outer_columns([&condition]).is_empty() => filters.push(condition),
                None => lifted.conditions.push(condition),
            }
        }
        Ok(Lifted { plan: add_filter(lifted.plan, filters)?, ..lifted })
    }

    fn parse_key<'b>(&self, condition: &'b Expr, schema: &DFSchema) -> Option<Key<'b>> {
        let Expr::BinaryExpr(BinaryExpr { left, op: operator @ (Operator::Eq | Operator::IsNotDistinctFrom), right }) =
            condition
        else {
            return None;
        };
        let (inner, outer) = if left.any_column_refs() { (left, right) } else { (right, left) };
        let types = [inner.get_type(schema).ok()?, outer.get_type(schema).ok()?];
        // A comparison of other types may convert several inner values to one.
        let is_exact = types.iter().all(DataType::is_string)
            || types.iter().all(|it| it.is_integer() || it.is_decimal())
            || (types[0] == types[1] && !matches!(types[0], DataType::Interval(_)));
        let has_separate_sides =
            inner.any_column_refs() && !outer.any_column_refs() && self.list_outer_columns([&**inner]).is_empty();
        (is_exact && has_separate_sides && !condition.is_volatile()).then_some(Key {
            inner,
            operator: *operator,
            outer,
        })
    }

    /// Returns `lifted` with the values of the outer `columns`. With `needs_keys`, each condition on its columns is a key.
    fn bind(&mut self, lifted: Lifted, columns: BTreeSet<Column>, needs_keys: bool) -> Result<(Lifted, Bindings)> {
        let (schema, mut bindings, mut conditions, mut filters) =
            (lifted.plan.schema(), Bindings::new(), Vec::new(), Vec::new());
        for condition in &lifted.conditions {
            let key = self.parse_key(condition, schema);
            if let Some(Key { inner, outer: Expr::OuterReferenceColumn(field, column), .. }) = key
                && inner.get_type(schema)? == *field.data_type()
            {
                bindings.insert(column.clone(), inner.clone());
            }
            let is_lifted = !needs_keys || key.is_some() || !condition.any_column_refs();
            if is_lifted { &mut conditions } else { &mut filters }.push(condition.clone());
        }
        if !columns.union(&self.list_outer_columns(&filters)).all(|column| bindings.contains_key(column)) {
            return self.join_domain(lifted, columns);
        }
        Ok((Lifted { plan: add_filter(lifted.plan, substitute_all(filters, &bindings)?)?, conditions }, bindings))
    }

    /// Joins `lifted` with the domain of `columns` and of the outer columns in its conditions.
    fn join_domain(&mut self, lifted: Lifted, mut columns: BTreeSet<Column>) -> Result<(Lifted, Bindings)> {
        columns.extend(self.list_outer_columns(&lifted.conditions));
        let (domain, bindings) = self.create_domain(columns)?;
        let plan =
            create_join(domain.plan, lifted.plan, JoinType::Inner, substitute_all(lifted.conditions, &bindings)?)?;
        Ok((Lifted { plan, ..domain }, bindings))
    }

    /// Returns a plan that has exactly one row for each outer row, with the values of its `columns`.
    fn create_domain(&mut self, columns: BTreeSet<Column>) -> Result<(Lifted, Bindings)> {
        self.has_domain = true;
        let plan = add_projection(trim_plan(self.outer_plan, &columns)?, columns.iter().cloned().map(Expr::Column))?;
        check_exact_columns(&plan)?;
        let copy = self.normalizer.copy_plan(&make_repeatable(plan)?)?;
        let domain =
            self.normalizer.aggregate(copy.plan, copy.columns.into_iter().map(Expr::Column).collect(), Vec::new())?;
        let bindings = columns.into_iter().zip(domain.columns.into_iter().map(Expr::Column)).collect();
        Ok((Lifted { plan: domain.plan, conditions: self.match_outer_row(&bindings)? }, bindings))
    }

    /// Returns the conditions under which `bindings` have the values of the outer row.
    fn match_outer_row(&self, bindings: &Bindings) -> Result<Vec<Expr>> {
        let create_key = |(column, value): (&Column, &Expr)| {
            let field = self.outer_plan.schema().qualified_field_from_column(column)?.1;
            let operator = if field.is_nullable() { Operator::IsNotDistinctFrom } else { Operator::Eq };
            Ok(binary_expr(value.clone(), operator, Expr::OuterReferenceColumn(field.clone(), column.clone())))
        };
        bindings.iter().map(create_key).collect()
    }

    /// Lifts the `input` of an operator with `expressions`, which then no longer refer to the outer row. Also returns the
    /// definitions of the columns that the conditions now compare.
    fn lift_keys(&mut self, input: &LogicalPlan, expressions: &mut Vec<Expr>) -> Result<(Lifted, Vec<Expr>)> {
        let lifted = self.lift(input)?;
        let (mut lifted, bindings) = self.bind(lifted, self.list_outer_columns(&*expressions), true)?;
        *expressions = substitute_all(std::mem::take(expressions), &bindings)?;
        let mut definitions = Vec::new();
        for condition in &mut lifted.conditions {
            let Some(key) = self.parse_key(condition, lifted.plan.schema()) else {
                if condition.any_column_refs() {
                    return not_impl_err!("a subquery that is correlated by an interval; use extract(epoch FROM ...)");
                }
                continue;
            };
            let (mut columns, definition) = self.normalizer.name_expressions([key.inner.clone()]);
            *condition = binary_expr(columns.remove(0).into(), key.operator, key.outer.clone());
            definitions.extend(definition);
        }
        Ok((lifted, definitions))
    }

    /// Returns the groups of `aggregate`, without those of an empty input.
    fn lift_groups(&mut self, aggregate: &Aggregate) -> Result<Lifted> {
        let mut keys = [&aggregate.group_expr[..], &aggregate.aggr_expr[..]].concat();
        let (mut input, definitions) = self.lift_keys(&aggregate.input, &mut keys)?;
        let calls = keys.split_off(aggregate.group_expr.len());
        if matches!(keys[..], [Expr::GroupingSet(_)]) {
            input.plan = append_columns(input.plan, definitions)?;
            keys = enumerate_grouping_sets([list_inner_columns(&input.conditions), keys].concat())?;
        } else {
            keys.extend(definitions);
        }
        Ok(Lifted { plan: LogicalPlan::Aggregate(Aggregate::try_new(input.plan.into(), keys, calls)?), ..input })
    }

    fn lift_window(&mut self, input: &LogicalPlan, mut calls: Vec<Expr>) -> Result<Lifted> {
        let (input, definitions) = self.lift_keys(input, &mut calls)?;
        for call in &mut calls {
            if let Expr::Alias(alias) = call
                && let Expr::WindowFunction(call) = &mut *alias.expr
            {
                call.params.partition_by.splice(..0, list_inner_columns(&input.conditions));
            }
        }
        let window = Window::try_new(calls, append_columns(input.plan, definitions)?.into())?;
        Ok(Lifted { plan: LogicalPlan::Window(window), ..input })
    }

    fn lift_limit(&mut self, limit: &Limit) -> Result<Lifted> {
        let (input, order) = match &*limit.input {
            LogicalPlan::Sort(sort) => (&sort.input, sort.expr.clone()),
            _ => (&limit.input, Vec::new()),
        };
        let call = row_number().order_by(order).window_frame(WindowFrame::new(Some(true))).build()?;
        let (mut columns, calls) = self.normalizer.name_expressions([call]);
        let lifted = self.lift_window(input, calls)?;
        let read_bound = |bound: &Option<Box<Expr>>, default: i64| {
            bound.as_ref().map_or(lit(default), |it| coalesce(vec![cast(*it.clone(), DataType::Int64), lit(default)]))
        };
        let position = cast(columns.remove(0).into(), DataType::Int64) - read_bound(&limit.skip, 0);
        let is_kept = position.between(lit(1_i64), read_bound(&limit.fetch, i64::MAX));
        Ok(Lifted { plan: add_filter(lifted.plan, [is_kept])?, ..lifted })
    }

    fn lift_join(&mut self, join: &Join, free_columns: BTreeSet<Column>) -> Result<Lifted> {
        let (mut left, mut right, mut kind) = (self.lift(&join.left)?, self.lift(&join.right)?, join.join_type);
        let mut on = join.filter.clone().map_or(Vec::new(), split_conjunction_owned);
        if matches!(kind, JoinType::Right | JoinType::RightSemi | JoinType::RightAnti) {
            (left, right, kind) = (right, left, kind.swap());
        }
        match kind {
            JoinType::Inner => {
                let plan = create_join(left.plan, right.plan, kind, [])?;
                self.add_conditions(Lifted { plan, ..left }, [right.conditions, on].concat())
            }
            JoinType::Full => {
                let (left, mut bindings) = self.join_domain(left, free_columns.clone())?;
                let (right, right_bindings) = self.join_domain(right, free_columns)?;
                on.extend(right.conditions);
                let plan = create_join(left.plan, right.plan, kind, substitute_all(on, &bindings)?)?;
                let pairs = bindings.values().cloned().zip(right_bindings.into_values());
                let (columns, definitions) =
                    self.normalizer.name_expressions(pairs.map(|pair| coalesce(vec![pair.0, pair.1])));
                bindings.values_mut().zip(columns).for_each(|(value, column)| *value = column.into());
                Ok(Lifted { plan: append_columns(plan, definitions)?, conditions: self.match_outer_row(&bindings)? })
            }
            _ => {
                on.extend(right.conditions);
                let (left, bindings) = self.bind(left, self.list_outer_columns(&on), false)?;
                Ok(Lifted { plan: create_join(left.plan, right.plan, kind, substitute_all(on, &bindings)?)?, ..left })
            }
        }
    }
}

/// Returns `plan` without the joins and windows that change neither `columns` nor which of their values occur.
fn trim_plan(plan: &LogicalPlan, columns: &BTreeSet<Column>) -> Result<LogicalPlan> {
    let has_columns = |input: &LogicalPlan| columns.iter().all(|column| input.schema().has_column(column));
    match plan {
        LogicalPlan::Join(join)
            if matches!(join.join_type, JoinType::Left | JoinType::LeftMark) && has_columns(&join.left) =>
        {
            trim_plan(&join.left, columns)
        }
        LogicalPlan::Window(window) if has_columns(&window.input) => trim_plan(&window.input, columns),
        LogicalPlan::Filter(filter) => {
            let columns = filter.predicate.column_refs().into_iter().chain(columns).cloned().collect();
            add_filter(trim_plan(&filter.input, &columns)?, [filter.predicate.clone()])
        }
        LogicalPlan::Projection(projection) => {
            let outputs = projection.expr.iter().zip(plan.schema().columns());
            let expressions =
                Vec::from_iter(outputs.filter(|(_, column)| columns.contains(column)).map(|it| it.0.clone()));
            let columns = expressions.iter().flat_map(Expr::column_refs).cloned().collect();
            add_projection(trim_plan(&projection.input, &columns)?, expressions)
        }
        _ => Ok(plan.clone()),
    }
}

/// Returns whether `plan` has no more than one row for any outer row.
pub(super) fn has_at_most_one_row(plan: &LogicalPlan) -> bool {
    match plan {
        LogicalPlan::Projection(_) | LogicalPlan::Filter(_) if !can_inline(plan, false) => {
            has_at_most_one_row(plan.inputs()[0])
        }
        LogicalPlan::Limit(limit) => matches!(limit.get_fetch_type(), Ok(FetchType::Literal(Some(..=1)))),
        _ => can_inline(plan, false),
    }
}

/// Returns whether `plan` derives its rows from exactly one row. Unless `allows_unnest`, it must then have at most one.
fn can_inline(plan: &LogicalPlan, allows_unnest: bool) -> bool {
    match plan {
        LogicalPlan::EmptyRelation(empty) => empty.produce_one_row,
        LogicalPlan::Aggregate(aggregate) => aggregate.group_expr.is_empty(),
        LogicalPlan::Projection(_) | LogicalPlan::Filter(_) => can_inline(plan.inputs()[0], allows_unnest),
        LogicalPlan::Unnest(unnest) => allows_unnest && can_inline(&unnest.input, allows_unnest),
        _ => false,
    }
}

/// Returns the number of rows that `aggregate` has for an empty input.
fn count_empty_sets(aggregate: &Aggregate) -> usize {
    match &aggregate.group_expr[..] {
        [Expr::GroupingSet(GroupingSet::GroupingSets(sets))] => sets.iter().filter(|set| set.is_empty()).count(),
        [] | [Expr::GroupingSet(_)] => 1,
        _ => 0,
    }
}

/// Joins `left` with the `groups` of `aggregate`. A row without any gets the group of an empty input.
fn join_groups(left: LogicalPlan, groups: Lifted, aggregate: &Aggregate, bindings: &Bindings) -> Result<LogicalPlan> {
    if count_empty_sets(aggregate) > 1 {
        return not_impl_err!("several empty grouping sets in a correlated subquery; use UNION ALL");
    }
    let fields = aggregate.schema.fields();
    let (key_fields, call_fields) = fields.split_at(fields.len() - aggregate.aggr_expr.len());
    let key_names = key_fields.iter().map(|field| field.name()).filter(|name| *name != Aggregate::INTERNAL_GROUPING_ID);
    let mut columns = list_columns(&left);
    columns.extend(key_names.map(|name| Expr::Column(Column::from_name(name))));
    for (field, call) in call_fields.iter().zip(&aggregate.aggr_expr) {
        let column = Expr::Column(Column::from_name(field.name()));
        let default = match call.clone().unalias() {
            Expr::AggregateFunction(call) if ["count", "regr_count", "approx_distinct"].contains(&call.func.name()) => {
                0
            }
            Expr::AggregateFunction(call) if call.func.name() == "grouping" => {
                (1_i64 << call.params.args.len().min(62)) - 1
            }
            _ => {
                columns.push(column);
                continue;
            }
        };
        columns.push(
            coalesce(vec![column, lit(ScalarValue::from(default).cast_to(field.data_type())?)]).alias(field.name()),
        );
    }
    add_projection(
        create_join(left, groups.plan, JoinType::Left, substitute_all(groups.conditions, bindings)?)?,
        columns,
    )
}

fn copy_unnest(unnest: &Unnest, input: LogicalPlan) -> Result<LogicalPlan> {
    Unnest::try_new(input.into(), unnest.exec_columns.clone(), unnest.options.clone()).map(LogicalPlan::Unnest)
}

/// Returns `value` where `condition` is absent or true, and otherwise null.
fn evaluate_if(condition: &Option<Expr>, value: Expr) -> Result<Expr> {
    match condition {
        Some(condition) => when(condition.clone(), value).end(),
        None => Ok(value),
    }
}

/// The order is the same on every node.
fn list_inner_columns<'a>(expressions: impl IntoIterator<Item = &'a Expr>) -> Vec<Expr> {
    let columns = BTreeSet::from_iter(expressions.into_iter().flat_map(Expr::column_refs));
    columns.into_iter().cloned().map(Expr::Column).collect()
}

fn substitute(expression: Expr, bindings: &Bindings) -> Result<Expr> {
    let replace_reference = |operand| match &operand {
        Expr::OuterReferenceColumn(_, column) if let Some(value) = bindings.get(column) => {
            Ok(Transformed::yes(value.clone()))
        }
        _ => Ok(Transformed::no(operand)),
    };
    Ok(expression.transform_up(replace_reference)?.data)
}

fn substitute_all(expressions: Vec<Expr>, bindings: &Bindings) -> Result<Vec<Expr>> {
    expressions.into_iter().map(|expression| substitute(expression, bindings)).collect()
}
