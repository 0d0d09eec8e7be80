//! The queries that return users or events: `users`, `timeline` and the field `sample`.

use userseq_model::query::{Matcher, Timeline};
use userseq_model::{Query, QueryResult, TimelineRow, UserRow, format_timestamp};

use crate::event::EventRef;
use crate::matcher::is_match_in_range;

/// Everything that a lookup could return, before its offset and limit.
#[derive(Default)]
pub struct Listing {
    /// Each with its rank; the result lists the lowest.
    users: Vec<(u64, UserRow)>,
    events: Vec<TimelineRow>,
}

fn iter_matches<'a>(query: &Query, matcher: &Matcher, events: &[EventRef<'a>]) -> impl Iterator<Item = EventRef<'a>> {
    events.iter().copied().filter(|event| is_match_in_range(query, matcher, *event))
}

impl Listing {
    pub fn add_counted_user(&mut self, query: &Query, matcher: &Matcher, events: &[EventRef]) {
        if let event_count @ 1.. = iter_matches(query, matcher, events).count() as u64 {
            let user_id = events[0].to_event().user_id.as_id().to_string();
            self.users.push((u64::MAX - event_count, UserRow { user_id, events: Some(event_count) }));
        }
    }

    pub fn add_sampled_user(&mut self, events: &[EventRef]) {
        let user_id = events[0].to_event().user_id;
        self.users.push((user_id.as_id().hash_user(), UserRow { user_id: user_id.as_id().to_string(), events: None }));
    }

    pub fn add_timeline(&mut self, query: &Query, timeline: &Timeline, events: &[EventRef]) {
        if events.first().is_some_and(|event| event.to_event().user_id == timeline.user_id) {
            self.events.extend(iter_matches(query, &timeline.events, events).map(|event| TimelineRow {
                timestamp: format_timestamp(event.timestamp),
                event_type: event.event_type().to_owned(),
                event_id: event.event_id().map(|id| id.to_string()),
                properties: event.to_event().properties,
            }));
        }
    }

    pub fn merge(&mut self, other: Self) {
        self.users.extend(other.users);
        self.events.extend(other.events);
    }

    pub fn finish_users(mut self, limit: usize) -> QueryResult {
        self.users.sort_by(|left, right| (left.0, &left.1.user_id).cmp(&(right.0, &right.1.user_id)));
        let truncated = self.users.len() > limit;
        QueryResult::Users { rows: self.users.into_iter().take(limit).map(|(_, row)| row).collect(), truncated }
    }

    pub fn finish_timeline(self, timeline: &Timeline, limit: usize) -> QueryResult {
        let total_events = self.events.len() as u64;
        let mut remaining_events = self.events.into_iter().skip(timeline.offset as usize);
        let rows = remaining_events.by_ref().take(limit).collect();
        QueryResult::Timeline { rows, truncated: remaining_events.next().is_some(), total_events }
    }
}
