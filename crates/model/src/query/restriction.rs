//! Rewrites a query so that it reads only the events of a row filter.

use super::{Analysis, Attribution, Count, Frequency, Funnel, Matcher, Paths, Query, Retention, Timeline, Users};
use crate::{Result, RowFilter, Schema};

impl Query {
    /// Returns a query whose result over all events is that of this one over the events that `row_filter` selects.
    ///
    /// That holds because an analysis reads an event only through one of its matchers.
    pub fn restrict_events(mut self, row_filter: &RowFilter, schema: &Schema) -> Result<Self> {
        let conditions = row_filter.to_matcher(schema)?.conditions;
        let filter_matchers = self.user_filters.iter_mut().map(|filter| &mut filter.matcher);
        for matcher in self.analysis.list_all_matchers().into_iter().chain(filter_matchers) {
            matcher.conditions.splice(..0, conditions.iter().cloned());
        }
        Ok(self)
    }
}

impl Analysis {
    /// Every field is named, so that a new one does not compile until it is known to be no matcher.
    fn list_all_matchers(&mut self) -> Vec<&mut Matcher> {
        match self {
            Self::Count(Count { events, interval: _, sum: _, measures: _, is_first_only: _ })
            | Self::Users(Users { events })
            | Self::Timeline(Timeline { events, user_id: _, offset: _ }) => vec![events],
            Self::Funnel(Funnel {
                steps,
                exclusions,
                adjacent_events,
                window: _,
                interval: _,
                hold_constant: _,
                step_limits: _,
                order: _,
                attempts: _,
                is_first_time: _,
                breakdown_step_index: _,
                time_to_convert: _,
            }) => {
                let exclusions = exclusions.iter_mut().map(|exclusion| &mut exclusion.matcher);
                steps.iter_mut().chain(exclusions).chain([adjacent_events]).collect()
            }
            Self::Retention(Retention { start, returning, interval: _, periods: _, mode: _, rolling_period: _ }) => {
                vec![start, returning]
            }
            Self::Paths(Paths {
                anchor,
                events,
                end,
                direction: _,
                label: _,
                depth: _,
                window: _,
                collapse_repeats: _,
                idle_gap: _,
                flow_label_count: _,
            }) => [anchor, events].into_iter().chain(end).collect(),
            Self::Attribution(Attribution {
                conversion,
                touches,
                value: _,
                models: _,
                half_life: _,
                reset_on_conversion: _,
                match_field: _,
                position_weights: _,
                interval: _,
                rank_by: _,
                conversion_field_count: _,
            }) => touches.iter_mut().map(|touch| &mut touch.matcher).chain([conversion]).collect(),
            Self::Frequency(Frequency { events, conversion, max_frequency: _ }) => {
                std::iter::once(events).chain(conversion).collect()
            }
        }
    }
}
