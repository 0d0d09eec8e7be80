//! Rewrites the user filters that only test attributes of users, so that a scan need not count their events.

use super::{Analysis, Condition, Derivation, FIRST_DERIVED_INDEX, Matcher, Query, StepOrder, UserFilter};

impl Query {
    /// Returns an equivalent query in which such filters are conditions of the matchers that start the analysis.
    ///
    /// A user affects a result only through a starting event, which lies in the query's range. So a user who affects it
    /// passes such a filter if and only if that event passes its conditions.
    pub fn push_down_user_conditions(mut self) -> Self {
        let filters = std::mem::take(&mut self.user_filters);
        let (attribute_filters, filters): (Vec<_>, _) =
            filters.into_iter().partition(|filter| self.tests_only_user(filter));
        self.user_filters = filters;
        let conditions = Vec::from_iter(attribute_filters.into_iter().flat_map(|filter| filter.matcher.conditions));
        for matcher in self.analysis.list_starting_matchers() {
            matcher.conditions.extend(conditions.iter().cloned());
        }
        self
    }

    fn tests_only_user(&self, UserFilter { matcher, counts, range }: &UserFilter) -> bool {
        let is_user_attribute = |condition: &Condition| {
            let index = condition.field.property_index.and_then(|index| index.checked_sub(FIRST_DERIVED_INDEX));
            index.is_some_and(|index| matches!(self.derived_fields[index].derivation, Derivation::UserAttribute { .. }))
        };
        (counts, range) == (&(1..=u64::MAX), &self.range)
            && matcher.event_types.is_none()
            && matcher.alternatives.is_empty()
            && matcher.conditions.iter().all(is_user_attribute)
    }
}

impl Analysis {
    /// Returns matchers such that a user without a match of any in the query's range does not affect the result.
    fn list_starting_matchers(&mut self) -> Vec<&mut Matcher> {
        match self {
            Self::Count(count) => vec![&mut count.events],
            Self::Funnel(funnel) => {
                let starting_step_count = if funnel.order == StepOrder::Any { funnel.steps.len() } else { 1 };
                funnel.steps.iter_mut().take(starting_step_count).collect()
            }
            Self::Retention(retention) => vec![&mut retention.start],
            Self::Paths(paths) => vec![&mut paths.anchor],
            Self::Attribution(attribution) => {
                // The lost journeys of the Markov model have no conversion.
                let has_lost_journeys = attribution.models.contains(&super::AttributionModel::Markov);
                let touches = attribution.touches.iter_mut().filter(|_| has_lost_journeys);
                touches.map(|touch| &mut touch.matcher).chain([&mut attribution.conversion]).collect()
            }
            Self::Frequency(frequency) => vec![&mut frequency.events],
            Self::Users(users) => vec![&mut users.events],
            Self::Timeline(timeline) => vec![&mut timeline.events],
        }
    }
}
