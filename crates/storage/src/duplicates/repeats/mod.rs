//! Finds the *repeats* among new rows: ties that are one event with an earlier row, although their identities differ.
//!
//! [`Kind::find_rule`] has the rules. Rows are compared in the order of their origins, so the result does not depend on how many
//! origins a store applies together.

mod earlier_rows;
mod tie;

use std::collections::BTreeMap;
use std::ops::Range;

use hashbrown::HashSet;
use userseq_model::{DeclaredKey, OwnedId, Timestamp};

use self::earlier_rows::EarlierRows;
use self::tie::{Kind, Kinds, Tie};
use super::{Side, Span, visit_ties};
use crate::identity::IdentityReader;
use crate::mask::Mask;
use crate::{Result, RunView};

/// The fields of [`IdentityRules`](userseq_model::IdentityRules) that decide which live rows are compared by their values.
#[derive(Clone, Copy)]
pub(crate) struct RepeatRules {
    pub append: bool,
    pub loaded_until: Option<Timestamp>,
    /// Whether the values of a new row are also compared with those of earlier new rows.
    pub compares_new_rows: bool,
}

/// A new row: its origin, the index of its view, its span, its index in the section, and its content.
struct NewRow {
    origin: u32,
    view_index: usize,
    span: Span,
    row: usize,
    tie: Tie,
}

/// The ties of one user, timestamp and type.
#[derive(Default)]
struct Group {
    new_rows: Vec<NewRow>,
    new_kinds: Kinds,
    earlier_rows: EarlierRows,
    /// Whether each span that was read is stored, and the index of its view.
    read_spans: HashSet<(bool, usize, Span)>,
}

/// Collects the groups in which a rule may apply.
struct RepeatFinder<'a> {
    key: &'a DeclaredKey,
    /// Without rules, only `event_id`s are compared.
    rules: Option<RepeatRules>,
    groups: BTreeMap<(OwnedId, Timestamp, String), Group>,
}

/// Returns, for each of `new_views`, its visible rows that repeat a visible row of `stored_views` or an earlier one of
/// `new_views`. Without `rules`, it finds only those that have the same `event_id` while one of the two lacks the `key`.
pub(crate) fn find_repeats(
    new_views: &[RunView],
    stored_views: &[RunView],
    key: &DeclaredKey,
    rules: Option<RepeatRules>,
) -> Result<Vec<Mask>> {
    let mut finder = RepeatFinder { key, rules, groups: BTreeMap::new() };
    for (view_index, view) in new_views.iter().enumerate() {
        finder.add_own_ties(view_index, view)?;
    }
    for (view_index, view) in new_views.iter().enumerate() {
        for (stored_index, stored_view) in stored_views.iter().enumerate() {
            finder.add_stored_ties([view_index, stored_index], view, stored_view)?;
        }
    }
    let mut repeats = BTreeMap::<_, (Span, Vec<usize>)>::new();
    for ((_, timestamp, _), group) in finder.groups {
        for NewRow { view_index, span, row, .. } in group.select_repeats(rules, timestamp) {
            repeats.entry((view_index, span.block_index, span.type_code)).or_insert((span, Vec::new())).1.push(row);
        }
    }
    let mut masks = vec![Mask::default(); new_views.len()];
    for ((view_index, ..), (span, rows)) in repeats {
        span.read(&new_views[view_index], |side| {
            masks[view_index].hide_rows(span.block_index, side.section, rows.into_iter());
            Ok(())
        })?;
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
                        let may_continue =
                            block.info().user_count == 1 && (rows.start == 0 || rows.end == timestamps.len());
                        let kinds =
                            if ties.len() > 1 { read_kinds(side, &identities, &rows)? } else { Kinds::default() };
                        if may_continue || kinds.has_rule(kinds, self.rules, ties[0]) {
                            self.add_new_rows(view_index, side, rows.clone())?;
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
                let kinds = read_kinds(side, &readers[0], rows)?;
                if !kinds.is_empty()
                    && kinds.has_rule(
                        read_kinds(stored_side, &readers[1], stored_rows)?,
                        rules,
                        timestamps.get(rows.start),
                    )
                {
                    let group = self.add_new_rows(indexes[0], side, rows.clone())?;
                    group.add_stored_rows(indexes[1], stored_side, stored_rows.clone(), key, rules)?;
                }
            }
            Ok(())
        })?;
        for [spans, stored_spans] in divided_groups {
            let span = spans.first().expect("a group has a span on each side");
            let position = span.read(view, |side| read_position(side, span.first_row))?;
            let Some(group) = self.groups.get_mut(&position) else { continue };
            for span in stored_spans {
                span.read(stored_view, |side| group.add_stored_rows(indexes[1], side, span.get_rows(), key, rules))?;
            }
        }
        Ok(())
    }

    /// Adds the visible ones of `rows`, which are ties, to their group unless it has them.
    fn add_new_rows(&mut self, view_index: usize, side: Side, rows: Range<usize>) -> Result<&mut Group> {
        let position = read_position(side, rows.start)?;
        let (span, timestamp, group) = (Span::new(side, &rows), position.1, self.groups.entry(position).or_default());
        if group.read_spans.insert((false, view_index, span)) {
            let reader = IdentityReader::new(side.section, self.key);
            let origins = side.section.run.container.read_column(&side.section.descriptor.rows.origins)?;
            for row in side.iter_visible_rows(rows) {
                let kind = Kind::read(&reader, row)?;
                // A row that can repeat nothing, such as one of an export, may still be repeated in a later origin.
                if Kinds::from(kind).has_rule(Kinds::ALL, self.rules, timestamp)
                    || Kinds::ALL.has_rule(kind.into(), self.rules, timestamp)
                {
                    let tie = Tie::read(&reader, row, kind, self.rules.is_some())?;
                    group.new_kinds.insert(kind);
                    group.earlier_rows.expect_row(&tie);
                    group.new_rows.push(NewRow { origin: origins.get(row) as u32, view_index, span, row, tie });
                }
            }
        }
        Ok(group)
    }
}

impl Group {
    /// Adds the visible ones of `rows` unless it has them. It must have all its new rows.
    fn add_stored_rows(
        &mut self,
        view_index: usize,
        side: Side,
        rows: Range<usize>,
        key: &DeclaredKey,
        rules: Option<RepeatRules>,
    ) -> Result<()> {
        if !self.read_spans.insert((true, view_index, Span::new(side, &rows))) {
            return Ok(());
        }
        let (reader, timestamp) = (IdentityReader::new(side.section, key), side.section.timestamps()?.get(rows.start));
        for row in side.iter_visible_rows(rows) {
            let kind = Kind::read(&reader, row)?;
            if self.new_kinds.has_rule(kind.into(), rules, timestamp) {
                let tie = Tie::read(&reader, row, kind, rules.is_some())?;
                self.earlier_rows.add_event_id(&tie);
                self.earlier_rows.add_values(&tie);
            }
        }
        Ok(())
    }

    fn select_repeats(mut self, rules: Option<RepeatRules>, timestamp: Timestamp) -> Vec<NewRow> {
        self.new_rows.sort_by(|left, right| left.origin.cmp(&right.origin).then_with(|| left.tie.compare(&right.tie)));
        let mut repeat_flags = Vec::new();
        for origin_rows in self.new_rows.chunk_by(|left, right| left.origin == right.origin) {
            // Rows with and without an id may be of one batch, and those never repeat each other.
            let mut identified_ties = Vec::new();
            for source_rows in origin_rows.chunk_by(|left, right| left.tie.source == right.tie.source) {
                let (mut flags, mut kept_ties) = (vec![false; source_rows.len()], Vec::new());
                if let Some(rules) = rules {
                    let ties = source_rows.iter().map(|row| &row.tie);
                    self.earlier_rows.match_source(ties, rules, timestamp, &mut flags);
                }
                for (NewRow { tie, .. }, is_repeat) in source_rows.iter().zip(&mut flags) {
                    *is_repeat |= self.earlier_rows.has_event_id(tie);
                    if !*is_repeat && rules.is_none_or(|rules| rules.compares_new_rows) {
                        self.earlier_rows.add_event_id(tie);
                        if tie.source.is_some() { kept_ties.push(tie) } else { identified_ties.push(tie) }
                    }
                }
                repeat_flags.extend(flags);
                kept_ties.into_iter().for_each(|tie| self.earlier_rows.add_values(tie));
            }
            identified_ties.into_iter().for_each(|tie| self.earlier_rows.add_values(tie));
        }
        self.new_rows.into_iter().zip(repeat_flags).filter_map(|(row, is_repeat)| is_repeat.then_some(row)).collect()
    }
}

/// Returns the kinds of those of `rows` that are visible.
fn read_kinds(side: Side, reader: &IdentityReader, rows: &Range<usize>) -> Result<Kinds> {
    let mut kinds = Kinds::default();
    for row in side.iter_visible_rows(rows.clone()) {
        kinds.insert(Kind::read(reader, row)?);
    }
    Ok(kinds)
}

fn read_position(side: Side, row: usize) -> Result<(OwnedId, Timestamp, String)> {
    side.read_position(row).map(|position| (position.user_id, position.timestamp, position.event_type))
}
