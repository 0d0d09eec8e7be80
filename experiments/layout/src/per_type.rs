//! Candidate "columns per type": each event type has its own columns, and order across types comes from timestamps.

use crate::dataset::{TYPE_COUNT, User};
use crate::layout::{EventColumns, Layout, Position};
use crate::packed::PackedColumn;

pub struct PerTypeLayout {
    run_index: usize,
    sections: [EventColumns; TYPE_COUNT],
}

impl Layout for PerTypeLayout {
    fn build(run_index: usize, users: &[User]) -> Self {
        let sections = std::array::from_fn(|index| EventColumns::build(users, |event| event.event_type == index));
        Self { run_index, sections }
    }

    fn count_bytes(&self) -> usize {
        self.sections.iter().map(EventColumns::count_bytes).sum()
    }

    #[inline]
    fn list_rows(&self, user: usize, event_type: usize) -> impl Iterator<Item = usize> {
        self.sections[event_type].get_rows(user)
    }

    #[inline]
    fn get_position(&self, event_type: usize, row: usize) -> Position {
        Position {
            timestamp: self.sections[event_type].timestamps.get(row),
            event_type,
            run_index: self.run_index,
            row,
        }
    }

    #[inline]
    fn get_property(&self, event_type: usize, property: usize) -> &PackedColumn {
        &self.sections[event_type].properties[property]
    }

    #[inline]
    fn find_next(&self, user: usize, event_type: usize, origin: &Position) -> Option<Position> {
        let section = &self.sections[event_type];
        let row = section.find_row(user, origin.timestamp + 1);
        (row < section.get_rows(user).end).then(|| self.get_position(event_type, row))
    }

    #[inline]
    fn find_previous(&self, user: usize, event_type: usize, origin: &Position) -> Option<Position> {
        let section = &self.sections[event_type];
        let row = section.find_row(user, origin.timestamp);
        (row > section.get_rows(user).start).then(|| self.get_position(event_type, row - 1))
    }

    #[inline]
    fn find_type_change(&self, user: usize, origin: &Position) -> Option<Position> {
        let other_types = (0..TYPE_COUNT).filter(|event_type| *event_type != origin.event_type);
        other_types.filter_map(|event_type| self.find_next(user, event_type, origin)).min_by_key(|next| next.timestamp)
    }
}
