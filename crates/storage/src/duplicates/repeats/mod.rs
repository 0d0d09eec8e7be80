//! Finds the *repeats* among new rows: ties that are one event with an earlier row, although their identities differ.
//!
//! [`Kind::find_rule`](tie::Kind::find_rule) has the rules. Rows are compared in the order of their origins, so the result does
//! not depend on how many origins a store applies together. The spans to which a rule may apply are listed first, and then the
//! rows of one [group] at a time are read.

mod earlier_rows;
mod group;
mod matching;
mod stream_numbers;
mod tie;

use std::collections::BTreeMap;
use std::ops::Range;

use userseq_model::{DeclaredKey, IdentityRules, OwnedId, Timestamp};

use self::group::{Group, SideRows};
pub(super) use self::tie::Kinds;
use super::{RunSpan, Side, Span, visit_ties};
use crate::identity::IdentityReader;
use crate::mask::Mask;
use crate::{Result, RunReader, RunView};

/// The fields of [`IdentityRules`] that decide which live rows are compared by their values.
#[derive(Clone, Copy)]
pub(crate) struct RepeatRules {
    pub append: bool,
    pub loaded_until: Option<Timestamp>,
    pub is_format_5: bool,
    /// Whether the origins of the new rows are those of their commits. Otherwise each source is compared only with the stored rows.
    pub compares_new_rows: bool,
}

impl RepeatRules {
    pub fn new(&IdentityRules { append, loaded_until, is_format_5, .. }: &IdentityRules) -> Self {
        Self { append, loaded_until, is_format_5, compares_new_rows: true }
    }
}

/// A span of a group.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Member {
    /// The first span of new rows, which identifies the group.
    group: RunSpan,
    /// The kinds of its rows, if they are stored.
    stored_kinds: Option<Kinds>,
    span: RunSpan,
}

/// Lists the spans of the groups in which a rule may apply.
struct RepeatFinder<'a> {
    key: &'a DeclaredKey,
    /// Without rules, only `event_id`s are compared.
    rules: Option<RepeatRules>,
    members: Vec<Member>,
    /// The groups whose new rows may be in several blocks.
    divided_groups: BTreeMap<(OwnedId, Timestamp, String), RunSpan>,
}

/// Returns, for each of `new_views`, its visible rows that repeat a visible row of `stored_views` or an earlier one of
/// `new_views`. Without `rules`, it finds only those that have the same `event_id` while one of the two lacks the `key`.
pub(crate) fn find_repeats(
    new_views: &[RunView],
    stored_views: &[RunView],
    key: &DeclaredKey,
    rules: Option<RepeatRules>,
) -> Result<Vec<Mask>> {
    let mut finder = RepeatFinder { key, rules, members: Vec::new(), divided_groups: BTreeMap::new() };
    for (view_index, view) in new_views.iter().enumerate() {
        finder.add_own_ties(view_index, view)?;
    }
    for (view_index, view) in new_views.iter().enumerate() {
        for (stored_index, stored_view) in stored_views.iter().enumerate() {
            finder.add_stored_ties([view_index, stored_index], view, stored_view)?;
        }
    }
    finder.members.sort_unstable();
    finder.members.dedup();
    let mut masks = vec![Mask::default(); new_views.len()];
    let get_block = |Member { group: (view_index, span), .. }: &Member| (*view_index, span.block_index);
    for members in finder.members.chunk_by(|left, right| get_block(left) == get_block(right)) {
        finder.hide_repeats(members, [new_views, stored_views], &mut masks)?;
    }
    Ok(masks)
}

impl RepeatFinder<'_> {
    /// Returns `false` only if no rule applies to the new rows of `side`.
    fn may_have_repeats(rules: Option<RepeatRules>, key: &DeclaredKey, side: Side) -> bool {
        let (event_ids, first_time) = (&side.section.descriptor.rows.event_ids, side.section.time_range().0);
        // A failed read is repeated, and then reported, when the ids are compared.
        (!key.is_empty() && event_ids.may_have_explicit_ids(&side.section.run.container).unwrap_or(true))
            || rules.is_some_and(|rules| Some(first_time) < rules.loaded_until || event_ids.has_generated_ids())
    }

    /// Adds the ties within `view`, and those that may continue in another block.
    fn add_own_ties(&mut self, view_index: usize, view: &RunView) -> Result<()> {
        for block_index in view.run.find_block_indexes(view.hash_range) {
            let reader = view.run.open_transient_reader();
            let block = reader.read_block(block_index)?;
            block.visit_sections(|section, _| {
                let side = Side { view, block, section };
                if !Self::may_have_repeats(self.rules, self.key, side) {
                    return Ok(());
                }
                let (timestamps, offsets) = (section.timestamps()?, section.user_offsets()?);
                let timestamps = Vec::from_iter(timestamps.iter_range(0..section.row_count()));
                let identities = IdentityReader::new(section, self.key);
                for entry in 0..offsets.len() - 1 {
                    let user_rows = offsets.get_offset_range(entry..entry + 1);
                    let mut rows = user_rows.start..user_rows.start;
                    for ties in timestamps[user_rows].chunk_by(i64::eq) {
                        rows = rows.end..rows.end + ties.len();
                        let kinds = match ties.len() {
                            1 => Kinds::default(),
                            _ => Kinds::read(side, &identities, &rows, self.key)?,
                        };
                        if side.may_continue(&rows) || kinds.has_rule(kinds, self.rules, ties[0]) {
                            let group = self.find_group(view_index, side, &rows)?;
                            let span = (view_index, Span::new(side, &rows));
                            self.members.push(Member { group, stored_kinds: None, span });
                        }
                    }
                }
                Ok(())
            })?;
        }
        Ok(())
    }

    fn add_stored_ties(&mut self, indexes: [usize; 2], view: &RunView, stored_view: &RunView) -> Result<()> {
        let (rules, key) = (self.rules, self.key);
        let is_relevant = |side: Side, _: Side| Self::may_have_repeats(rules, key, side);
        let divided_groups = visit_ties(view, stored_view, is_relevant, |side, stored_side, ties| {
            let (readers, timestamps) =
                ([side, stored_side].map(|side| IdentityReader::new(side.section, key)), side.section.timestamps()?);
            for [rows, stored_rows] in ties {
                let kinds = Kinds::read(side, &readers[0], rows, key)?;
                if kinds.is_empty() {
                    continue;
                }
                let stored_kinds = Kinds::read(stored_side, &readers[1], stored_rows, key)?;
                if kinds.has_rule(stored_kinds, rules, timestamps.get(rows.start)) {
                    let group = self.find_group(indexes[0], side, rows)?;
                    let span = (indexes[1], Span::new(stored_side, stored_rows));
                    self.members.push(Member { group, stored_kinds: Some(stored_kinds), span });
                }
            }
            Ok(())
        })?;
        for [spans, stored_spans] in divided_groups {
            let span = spans.first().expect("a group has a span on each side");
            let group = span.read(view, |side| self.find_group(indexes[0], side, &span.get_rows()))?;
            for span in stored_spans {
                let read_kinds =
                    |side: Side| Kinds::read(side, &IdentityReader::new(side.section, key), &span.get_rows(), key);
                let stored_kinds = Some(span.read(stored_view, read_kinds)?);
                self.members.push(Member { group, stored_kinds, span: (indexes[1], span) });
            }
        }
        Ok(())
    }

    /// Returns the group of the new ties `rows`.
    fn find_group(&mut self, view_index: usize, side: Side, rows: &Range<usize>) -> Result<RunSpan> {
        let span = (view_index, Span::new(side, rows));
        if !side.may_continue(rows) {
            return Ok(span);
        }
        let position = side.read_position(rows.start)?;
        Ok(*self.divided_groups.entry((position.user_id, position.timestamp, position.event_type)).or_insert(span))
    }

    /// Adds the repeats among `members`, which are whole groups that begin in one block, to `masks`.
    fn hide_repeats(
        &self,
        members: &[Member],
        [new_views, stored_views]: [&[RunView]; 2],
        masks: &mut [Mask],
    ) -> Result<()> {
        let new_readers = Vec::from_iter(new_views.iter().map(|view| view.run.open_transient_reader()));
        // A reader keeps all that it has read, so each serves one block.
        let mut stored_readers = Vec::from_iter(stored_views.iter().map(|_| None::<(usize, RunReader)>));
        for members in members.chunk_by(|left, right| left.group == right.group) {
            let first_span = members[0].group;
            let other_members = members.iter().filter(|it| it.stored_kinds.is_none() && it.span != first_span);
            let spans = Vec::from_iter([first_span].into_iter().chain(other_members.map(|member| member.span)));
            let open_span = |&(index, span): &RunSpan| -> Result<SideRows> {
                Ok((span.open(&new_views[index], &new_readers[index])?, span.get_rows()))
            };
            let sides = spans.iter().map(open_span).collect::<Result<Vec<_>>>()?;
            let iter_stored_spans = || members.iter().filter_map(|member| Some((member.span, member.stored_kinds?)));
            let stored_kinds = iter_stored_spans().flat_map(|(_, kinds)| kinds.iter()).collect();
            let Some(mut group) = Group::read(&sides, stored_kinds, self.key, self.rules)? else { continue };
            for ((index, span), kinds) in iter_stored_spans() {
                let view = &stored_views[index];
                stored_readers[index].take_if(|(block_index, _)| *block_index != span.block_index);
                let open_reader = || (span.block_index, view.open_probe_reader(&new_views[first_span.0]));
                let (_, reader) = stored_readers[index].get_or_insert_with(open_reader);
                group.add_stored_rows(span.open(view, reader)?, &span.get_rows(), kinds)?;
            }
            for (span_index, row) in group.select_repeats()? {
                let Side { block, section, .. } = sides[span_index].0;
                masks[spans[span_index].0].hide_rows(block.index(), section, [row].into_iter());
            }
        }
        Ok(())
    }
}
