//! Passes a long run of events that repeat a label, 64 rows at a time. A label such as the device or the country
//! may never change, so its path ends only with the user's events.

use userseq_model::Timestamp;

use super::heads::Heads;
use crate::scan::{Cursor, EventRef, MASK_ROWS, NEVER};

/// Returns the last event of `cursor` before any of `all_cursors` can change the label of `event`, and within the
/// position `max_position`. The label must not be null.
pub(super) fn find_last_repeat<'a, 'b, const IS_FORWARD: bool>(
    event: &EventRef<'a>,
    cursor: &Cursor<'a>,
    all_cursors: impl Iterator<Item = &'b Cursor<'b>>,
    max_position: i64,
) -> Option<EventRef<'a>> {
    let get_time = Heads::<IS_FORWARD>::get_position;
    let change_position =
        all_cursors.filter(|cursor| cursor.first_time < NEVER).fold(max_position + 1, |position, cursor| {
            find_change::<IS_FORWARD>(event, cursor, get_time(position))
                .map_or(position, Heads::<IS_FORWARD>::get_position)
        });
    let piece = cursor.to_piece();
    let repeat = match IS_FORWARD {
        true => piece.find_previous(piece.seek(change_position)),
        false => piece.find_next(piece.seek(1 - change_position)),
    };
    repeat.filter(|repeat| Heads::<IS_FORWARD>::is_before(*event, *repeat))
}

/// Returns the time of the first event of `cursor`, from the time of `event` up to `end_time`, that may have another
/// label.
fn find_change<const IS_FORWARD: bool>(event: &EventRef, cursor: &Cursor, end_time: Timestamp) -> Option<Timestamp> {
    let (piece, source) = (cursor.to_piece(), cursor.source);
    let mut rows = piece.find_rows(&if IS_FORWARD { event.time..end_time } else { end_time + 1..event.time + 1 });
    while !rows.is_empty() {
        let len = rows.len().min(MASK_ROWS);
        let word_rows = if IS_FORWARD { rows.start..rows.start + len } else { rows.end - len..rows.end };
        let repeats =
            source.get_operand().match_non_null_value(word_rows.clone(), event.source.get_operand(), event.row);
        let mut changes = !repeats & u64::MAX >> (MASK_ROWS - len);
        if changes != 0 && !piece.is_unfiltered() {
            changes &= source.test.match_word(word_rows.clone());
        }
        if changes != 0 {
            let offset = if IS_FORWARD { changes.trailing_zeros() } else { changes.ilog2() };
            return Some(source.timestamps.get(word_rows.start + offset as usize));
        }
        rows = if IS_FORWARD { word_rows.end..rows.end } else { rows.start..word_rows.start };
    }
    None
}
