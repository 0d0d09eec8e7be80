//! Derives from a filter the times, event types and users that a scan has to read.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use datafusion::common::ScalarValue;
use datafusion::logical_expr::{BinaryExpr, Expr, Operator};
use userseq_model::{HashRange, Id, Timestamp};

/// A superset of the events that pass a filter.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Selection {
    pub times: RangeInclusive<Timestamp>,
    /// `None` selects all.
    pub event_types: Option<BTreeSet<String>>,
    /// `None` selects all.
    user_hashes: Option<BTreeSet<u64>>,
}

impl Selection {
    pub const ALL: Self = Self { times: Timestamp::MIN..=Timestamp::MAX, event_types: None, user_hashes: None };

    /// Returns the disjoint parts of `range` that hold the selected users.
    pub fn list_ranges(&self, range: HashRange) -> Vec<HashRange> {
        let Some(hashes) = &self.user_hashes else { return vec![range] };
        hashes.range(range.first..=range.last).map(|&hash| HashRange::new(hash, hash)).collect()
    }

    /// Selects the events that may pass all of `filters`.
    pub fn from_filters(filters: &[Expr]) -> Self {
        filters.iter().map(Self::from_filter).fold(Self::ALL, Self::intersect)
    }

    pub fn from_filter(filter: &Expr) -> Self {
        match filter {
            Expr::BinaryExpr(BinaryExpr { left, op, right }) => match (op, op.swap()) {
                (Operator::And, _) => Self::from_filter(left).intersect(Self::from_filter(right)),
                (Operator::Or, _) => Self::from_filter(left).unite(Self::from_filter(right)),
                (_, Some(swapped)) if left.as_literal().is_some() => Self::from_comparison(right, swapped, left),
                _ => Self::from_comparison(left, *op, right),
            },
            Expr::InList(list) if !list.negated => {
                let selections = list.list.iter().map(|item| Self::from_comparison(&list.expr, Operator::Eq, item));
                selections.reduce(Self::unite).unwrap_or(Self::ALL)
            }
            _ => Self::ALL,
        }
    }

    fn from_comparison(column: &Expr, operator: Operator, value: &Expr) -> Self {
        let (Expr::Column(column), Some(value)) = (column, value.as_literal()) else { return Self::ALL };
        match (column.name.as_str(), value, value.try_as_str()) {
            ("event_type", _, Some(Some(name))) if operator == Operator::Eq => {
                Self { event_types: Some([name.to_owned()].into()), ..Self::ALL }
            }
            ("user_id", _, Some(Some(id))) if operator == Operator::Eq => {
                Self { user_hashes: Some([Id::parse(id).hash_user()].into()), ..Self::ALL }
            }
            ("timestamp", &ScalarValue::TimestampMicrosecond(Some(time), _), _) => match operator {
                Operator::Eq => Self { times: time..=time, ..Self::ALL },
                Operator::Gt | Operator::GtEq => Self { times: time..=Timestamp::MAX, ..Self::ALL },
                Operator::Lt | Operator::LtEq => Self { times: Timestamp::MIN..=time, ..Self::ALL },
                _ => Self::ALL,
            },
            _ => Self::ALL,
        }
    }

    pub fn intersect(self, other: Self) -> Self {
        Self {
            times: *self.times.start().max(other.times.start())..=*self.times.end().min(other.times.end()),
            event_types: intersect_sets(self.event_types, other.event_types),
            user_hashes: intersect_sets(self.user_hashes, other.user_hashes),
        }
    }

    pub fn unite(self, other: Self) -> Self {
        Self {
            times: *self.times.start().min(other.times.start())..=*self.times.end().max(other.times.end()),
            event_types: unite_sets(self.event_types, other.event_types),
            user_hashes: unite_sets(self.user_hashes, other.user_hashes),
        }
    }
}

fn intersect_sets<T: Ord + Clone>(left: Option<BTreeSet<T>>, right: Option<BTreeSet<T>>) -> Option<BTreeSet<T>> {
    left.into_iter().chain(right).reduce(|left, right| &left & &right)
}

fn unite_sets<T: Ord>(left: Option<BTreeSet<T>>, right: Option<BTreeSet<T>>) -> Option<BTreeSet<T>> {
    let mut union = left?;
    union.extend(right?);
    Some(union)
}
