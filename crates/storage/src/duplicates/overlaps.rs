//! Finds the rows of a load that may repeat a stored event, although they do not have its identity.
//!
//! Invariant: a row has up to three ids, and a load adds none that may repeat a tie of its own source or `event_id`.

use std::ops::Range;

use hashbrown::HashMap;
use userseq_model::{DeclaredKey, EventPosition, GeneratedId, Overlaps};

use super::{Side, Span, find_copies, find_repeats, visit_ties};
use crate::identity::{IdentityReader, RowIdentity};
use crate::mask::Mask;
use crate::{Result, RunView};

/// A set of the kinds of ids that rows have, with one bit for each.
type Kinds = u8;

const GENERATED_KIND: Kinds = 1;
const EVENT_ID_KIND: Kinds = 2;
const KEY_KIND: Kinds = 4;
const KEY_AND_EVENT_ID_KIND: Kinds = 8;

fn read_kind(reader: &IdentityReader, row: usize) -> Result<Kinds> {
    Ok(match (reader.has_key(row)?, reader.read_event_id(row)?.to_generated().is_none()) {
        (false, false) => GENERATED_KIND,
        (false, true) => EVENT_ID_KIND,
        (true, false) => KEY_KIND,
        (true, true) => KEY_AND_EVENT_ID_KIND,
    })
}

/// What two ties must both have so that they are not ambiguous.
#[derive(Clone, Copy)]
pub(super) enum CommonId {
    /// The key, or only an `event_id`.
    Identity,
    /// The key, or an `event_id`.
    Any,
}

impl CommonId {
    /// Returns the kinds that have such an id in common with `kind`.
    fn get_matching_kinds(self, kind: Kinds) -> Kinds {
        match (self, kind) {
            (_, GENERATED_KIND) => 0,
            (Self::Identity, EVENT_ID_KIND) => EVENT_ID_KIND,
            (Self::Any, EVENT_ID_KIND) => EVENT_ID_KIND | KEY_AND_EVENT_ID_KIND,
            (Self::Any, KEY_AND_EVENT_ID_KIND) => !GENERATED_KIND,
            _ => KEY_KIND | KEY_AND_EVENT_ID_KIND,
        }
    }
}

/// The sources of a load's ties that are in memory together, unless one span has more.
const MAX_SOURCE_COUNT: usize = 1 << 20;

/// Counts the rows of `targets` that have no copy in `stored_views`, and are ties of a visible row of `remaining_views`. Two
/// ties that both have a key, or both have an `event_id`, are told apart by that and do not count.
/// `combined_views` have what a row of `targets` keeps of its stored copy, which may include an `event_id`.
pub(crate) fn count_overlaps(
    targets: &[RunView],
    combined_views: &[RunView],
    remaining_views: &[RunView],
    stored_views: &[RunView],
    key: &DeclaredKey,
) -> Result<Overlaps> {
    let (mut tied_views, mut masks, mut overlaps) = (Vec::new(), Vec::new(), Overlaps::default());
    for target in targets {
        let mut other_id_ties = find_ambiguous_ties(target, remaining_views, key, CommonId::Identity)?;
        // The second kind of ties is a subset of the first, and equals it without a key.
        let ambiguous_ties = match key.is_empty() || other_id_ties.hidden_count() == 0 {
            true => std::mem::take(&mut other_id_ties),
            false => find_ambiguous_ties(target, remaining_views, key, CommonId::Any)?,
        };
        other_id_ties.subtract(&ambiguous_ties);
        let ties = [ambiguous_ties, other_id_ties, find_ties_of_own_source(target, remaining_views, key)?];
        if ties.iter().any(|mask| mask.hidden_count() > 0) {
            tied_views.push(target.clone());
            masks.push(ties);
        }
    }
    for ((view, mut ties), copies) in tied_views.iter().zip(masks).zip(find_copies(&tied_views, stored_views, key)?) {
        ties.iter_mut().for_each(|mask| mask.subtract(&copies));
        let [ambiguous_ties, other_id_ties, own_source_ties] = ties;
        overlaps.add(Overlaps {
            row_count: ambiguous_ties.hidden_count() as u64,
            example: read_first_position(view, &ambiguous_ties)?,
            other_event_id_example: read_first_position(view, &other_id_ties)?,
            own_source_example: read_first_position(view, &own_source_ties)?,
            partial_key_example: None,
        });
    }
    if !key.is_empty() {
        let other_views = [remaining_views, combined_views].concat();
        for (view, mask) in targets.iter().zip(find_repeats(targets, &other_views, key, None)?) {
            overlaps.add(Overlaps { partial_key_example: read_first_position(view, &mask)?, ..Overlaps::default() });
        }
    }
    Ok(overlaps)
}

/// Returns the rows of `target` that have the file of a visible tie in `remaining_views`, or its generated id while only one
/// of the two has the `key`. Two ties of one file that both have the `key` must also have the same rank.
fn find_ties_of_own_source(target: &RunView, remaining_views: &[RunView], key: &DeclaredKey) -> Result<Mask> {
    let (mut mask, mut sources) = (Mask::default(), HashMap::new());
    let is_relevant = |side: Side, _: Side| side.section.descriptor.rows.event_ids.has_generated_ids();
    // `sources` has those of some rows of `target`, each with whether a remaining row has it.
    let add_sources = |side: Side, rows, sources: &mut HashMap<SourceMark, bool>| {
        visit_sources(side, rows, (key, false), |_, source| _ = sources.insert(source, false))
    };
    let match_sources = |side: Side, rows, sources: &mut HashMap<SourceMark, bool>| {
        visit_sources(side, rows, (key, true), |_, source| {
            sources.get_mut(&source).into_iter().for_each(|is_stored| *is_stored = true)
        })
    };
    let mut mark_rows = |side: Side, rows, sources: &HashMap<SourceMark, bool>| {
        let mut marked_rows = Vec::new();
        if sources.values().any(|is_stored| *is_stored) {
            visit_sources(side, rows, (key, false), |row, source| marked_rows.extend(sources[&source].then_some(row)))?;
        }
        marked_rows.dedup();
        mask.hide_rows(side.block.index(), side.section, marked_rows.into_iter());
        Ok(())
    };
    for other in remaining_views {
        let divided_groups = visit_ties(target, other, is_relevant, |side, other_side, ties| {
            ties.iter().try_for_each(|[rows, other_rows]| {
                let mut sources = HashMap::new();
                add_sources(side, rows.clone(), &mut sources)?;
                match_sources(other_side, other_rows.clone(), &mut sources)?;
                mark_rows(side, rows.clone(), &sources)
            })
        })?;
        for [spans, other_spans] in divided_groups {
            let (spans, mut first_index) = (Vec::from_iter(spans), 0);
            for (index, span) in spans.iter().enumerate() {
                span.read(target, |side| add_sources(side, span.get_rows(), &mut sources))?;
                if sources.len() >= MAX_SOURCE_COUNT || index + 1 == spans.len() {
                    for span in &other_spans {
                        span.read(other, |side| match_sources(side, span.get_rows(), &mut sources))?;
                    }
                    for span in &spans[first_index..=index] {
                        span.read(target, |side| mark_rows(side, span.get_rows(), &sources))?;
                    }
                    (sources, first_index) = (HashMap::new(), index + 1);
                }
            }
        }
    }
    Ok(mask)
}

/// Equal for a loaded and a stored tie if one may repeat the other because of its generated id. The flag is whether the stored
/// one has the key if the id is of a file, and otherwise whether the loaded one has.
type SourceMark = (GeneratedId, bool);

/// Calls `visit` with each visible one of `rows` that has no `event_id`, and with each of its marks.
fn visit_sources(
    side: Side,
    rows: Range<usize>,
    (key, is_stored): (&DeclaredKey, bool),
    mut visit: impl FnMut(usize, SourceMark),
) -> Result<()> {
    let reader = IdentityReader::new(side.section, key);
    for row in side.iter_visible_rows(rows) {
        // Generated ids come first.
        let RowIdentity::Generated(id) = reader.convert_id(row, reader.read_event_id(row)?)? else { break };
        let has_key = reader.has_key(row)?;
        if !id.source.is_file() {
            visit(row, (id, has_key != is_stored));
            continue;
        }
        // A rank depends on which ties a load has read, so it is ignored unless both rows have the key.
        let unranked_id = GeneratedId { number: u64::MAX, ..id };
        visit(row, (unranked_id, is_stored && has_key));
        if has_key {
            visit(row, (id, true));
        } else if !is_stored {
            visit(row, (unranked_id, true));
        }
    }
    Ok(())
}

/// Returns the rows of `target` that are ties of a visible row of `remaining_views`, and lack a `common_id` with it.
pub(super) fn find_ambiguous_ties(
    target: &RunView,
    remaining_views: &[RunView],
    key: &DeclaredKey,
    common_id: CommonId,
) -> Result<Mask> {
    let mut overlaps = Mask::default();
    for other in remaining_views {
        let mark_ties = |side: Side, other_side: Side, ties: &[[Range<usize>; 2]]| {
            ties.iter().cloned().try_for_each(|[rows, other_rows]| {
                mark_overlaps(side, rows, read_kinds(other_side, other_rows, key)?, (key, common_id), &mut overlaps)
            })
        };
        for [spans, other_spans] in visit_ties(target, other, |_, _| true, mark_ties)? {
            let mut other_kinds = 0;
            for span in other_spans {
                other_kinds |= span.read(other, |side| read_kinds(side, span.get_rows(), key))?;
            }
            for span in spans {
                span.read(target, |side| {
                    mark_overlaps(side, span.get_rows(), other_kinds, (key, common_id), &mut overlaps)
                })?;
            }
        }
    }
    Ok(overlaps)
}

/// Returns the kinds of those of `rows` that are visible.
fn read_kinds(side: Side, rows: Range<usize>, key: &DeclaredKey) -> Result<Kinds> {
    let (reader, mut kinds) = (IdentityReader::new(side.section, key), 0);
    for row in side.iter_visible_rows(rows) {
        kinds |= read_kind(&reader, row)?;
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
    (key, common_id): (&DeclaredKey, CommonId),
    overlaps: &mut Mask,
) -> Result<()> {
    let (reader, mut marked_rows) = (IdentityReader::new(side.section, key), Vec::new());
    for row in rows {
        if other_kinds & GENERATED_KIND != 0
            || other_kinds & !common_id.get_matching_kinds(read_kind(&reader, row)?) != 0
        {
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
