//! Finds the rows of a load that may repeat a stored event, although they do not have its identity.

use std::ops::Range;

use userseq_model::{DeclaredKey, EventPosition, Overlaps};

use super::{Side, Span, find_copies, find_repeats, visit_ties};
use crate::identity::{IdentityReader, RowIdentity};
use crate::mask::Mask;
use crate::{Result, RunView};

/// A set of the kinds of [`RowIdentity`], with one bit for each.
type Kinds = u8;

const GENERATED_KIND: Kinds = 1;

fn get_kind(identity: RowIdentity) -> Kinds {
    match identity {
        RowIdentity::Generated(_) => GENERATED_KIND,
        RowIdentity::Explicit(_) => 2,
        RowIdentity::Key(_) => 4,
    }
}

/// Counts the rows of `targets` that have no copy in `stored_views`, and are ties of a visible row of `remaining_views`. Two
/// ties that both have a key, or both have only an `event_id`, are known to be distinct and do not count.
pub(crate) fn count_overlaps(
    targets: &[RunView],
    remaining_views: &[RunView],
    stored_views: &[RunView],
    key: &DeclaredKey,
) -> Result<Overlaps> {
    let (mut tied_views, mut masks, mut overlaps) = (Vec::new(), Vec::new(), Overlaps::default());
    for target in targets {
        let mask = find_ambiguous_ties(target, remaining_views, key)?;
        if mask.hidden_count() > 0 {
            tied_views.push(target.clone());
            masks.push(mask);
        }
    }
    for ((view, mut mask), copies) in tied_views.iter().zip(masks).zip(find_copies(&tied_views, stored_views, key)?) {
        mask.subtract(&copies);
        let example = read_first_position(view, &mask)?;
        overlaps.add(Overlaps { row_count: mask.hidden_count() as u64, example, partial_key_example: None });
    }
    if !key.is_empty() {
        for (view, mask) in targets.iter().zip(find_repeats(targets, remaining_views, key, None)?) {
            overlaps.add(Overlaps { partial_key_example: read_first_position(view, &mask)?, ..Overlaps::default() });
        }
    }
    Ok(overlaps)
}

/// Returns the rows of `target` that are ties of a visible row of `remaining_views`, and not known to be distinct from it.
pub(super) fn find_ambiguous_ties(target: &RunView, remaining_views: &[RunView], key: &DeclaredKey) -> Result<Mask> {
    let mut overlaps = Mask::default();
    for other in remaining_views {
        let mark_ties = |side: Side, other_side: Side, ties: &[[Range<usize>; 2]]| {
            ties.iter().cloned().try_for_each(|[rows, other_rows]| {
                mark_overlaps(side, rows, read_kinds(other_side, other_rows, key)?, key, &mut overlaps)
            })
        };
        for [spans, other_spans] in visit_ties(target, other, |_, _| true, mark_ties)? {
            let mut other_kinds = 0;
            for span in other_spans {
                other_kinds |= span.read(other, |side| read_kinds(side, span.get_rows(), key))?;
            }
            for span in spans {
                span.read(target, |side| mark_overlaps(side, span.get_rows(), other_kinds, key, &mut overlaps))?;
            }
        }
    }
    Ok(overlaps)
}

/// Returns the kinds of those of `rows` that are visible.
fn read_kinds(side: Side, rows: Range<usize>, key: &DeclaredKey) -> Result<Kinds> {
    let (reader, mut kinds) = (IdentityReader::new(side.section, key), 0);
    for row in side.iter_visible_rows(rows) {
        kinds |= get_kind(reader.read(row)?);
        if kinds & GENERATED_KIND != 0 {
            break;
        }
    }
    Ok(kinds)
}

fn mark_overlaps(
    side: Side,
    rows: Range<usize>,
    other_kinds: Kinds,
    key: &DeclaredKey,
    overlaps: &mut Mask,
) -> Result<()> {
    let (reader, mut marked_rows) = (IdentityReader::new(side.section, key), Vec::new());
    for row in rows {
        if other_kinds & GENERATED_KIND != 0 || other_kinds & !get_kind(reader.read(row)?) != 0 {
            marked_rows.push(row);
        }
    }
    overlaps.hide_rows(side.block.index(), side.section, marked_rows.into_iter());
    Ok(())
}

/// Returns the position of the first row of `mask`, which is of `view`.
fn read_first_position(view: &RunView, mask: &Mask) -> Result<Option<EventPosition>> {
    let read_position = |(block_index, type_code, first_row)| {
        Span { block_index, type_code, first_row, row_count: 1 }.read(view, |side| side.read_position(first_row))
    };
    mask.find_first_row().map(read_position).transpose()
}
