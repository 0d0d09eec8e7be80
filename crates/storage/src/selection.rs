//! Finds the rows of a run that a time range and a matcher, or a set of tiles, select, for deletions and exports.

use std::collections::BTreeSet;
use std::ops::Range;

use userseq_model::query::{Condition, Matcher, Scalar, ValueTest};
use userseq_model::{Amount, HashRange, PropertyType, StoredDecimal, Tile, Timestamp};

use crate::mask::Mask;
use crate::{Result, RunReader, RunView, Section, Snapshot};

impl Snapshot {
    /// Returns the snapshot of the users in `range` with only the events in `times` that pass `matcher`.
    pub fn select_events(&self, range: HashRange, times: &Range<Timestamp>, matcher: &Matcher) -> Result<Self> {
        self.select_rows(range, |view| view.select_events(times, matcher).map(Some))
    }

    /// Returns the snapshot of the users in `range` with only the events of `tiles`.
    pub fn select_tiles(&self, range: HashRange, tiles: &BTreeSet<Tile>) -> Result<Self> {
        self.select_rows(range, |view| view.select_tiles(tiles))
    }

    fn select_rows(&self, range: HashRange, select: impl Fn(RunView) -> Result<Option<RunView>>) -> Result<Self> {
        let views = self
            .runs
            .iter()
            .filter_map(|view| Some(RunView { hash_range: view.hash_range.intersect(range)?, ..view.clone() }));
        let runs = views.filter_map(|view| select(view).transpose()).collect::<Result<_>>()?;
        Ok(Self { hash_range: self.hash_range.intersect(range).unwrap_or(range), runs, ..self.clone() })
    }
}

impl RunView {
    /// Returns the view with only its rows in `times`, unless it certainly has none.
    pub(crate) fn select_times(&self, times: &Range<Timestamp>) -> Result<Option<Self>> {
        let (first_time, last_time) = self.run.time_range();
        let has_rows = |view: &Self| view.mask.as_ref().map_or(0, |mask| mask.hidden_count()) < view.run.event_count();
        if first_time >= times.end || last_time < times.start || !has_rows(self) {
            Ok(None)
        } else if first_time >= times.start && last_time < times.end {
            Ok(Some(self.clone()))
        } else {
            Ok(Some(self.clone().select_events(times, &Matcher::default())?).filter(has_rows))
        }
    }

    /// Also hides the rows that lie outside `times` or fail `matcher`.
    fn select_events(self, times: &Range<Timestamp>, matcher: &Matcher) -> Result<Self> {
        Ok(self.hide_rows(self.find_rows(times, matcher, false)?))
    }

    /// Returns the view with only its rows in `tiles`, unless it has none.
    fn select_tiles(self, tiles: &BTreeSet<Tile>) -> Result<Option<Self>> {
        let (first_time, last_time) = self.run.time_range();
        if tiles.range(Tile::find_range(first_time, last_time)).next().is_none() {
            return Ok(None);
        }
        let (mut mask, mut has_rows) = (Mask::default(), false);
        for block_index in self.run.find_block_indexes(self.hash_range) {
            let reader = self.run.open_transient_reader();
            let block = reader.read_block(block_index)?;
            let (users, hashes) = (block.find_users(self.hash_range)?, block.user_hashes()?);
            for section in block.sections() {
                let (user_indexes, offsets) = (section.user_indexes()?, section.user_offsets()?);
                let (timestamps, mut last_lookup) = (section.timestamps()?, None);
                for entry in section.find_entries(users.clone())? {
                    let hash = hashes.get(user_indexes.get(entry) as usize) as u64;
                    let other_rows = offsets.get_offset_range(entry..entry + 1).filter(|&row| {
                        let tile = Tile::from_event(hash, timestamps.get(row));
                        last_lookup.take_if(|(last_tile, _)| *last_tile != tile);
                        let (_, is_selected) = *last_lookup.get_or_insert_with(|| (tile, tiles.contains(&tile)));
                        has_rows |= is_selected;
                        !is_selected
                    });
                    mask.hide_rows(block_index, section, other_rows);
                }
            }
        }
        Ok(has_rows.then(|| self.hide_rows(mask)))
    }

    /// Returns the rows, hidden or not, for which lying in `times` and passing `matcher` equals `is_selected`.
    pub(crate) fn find_rows(&self, times: &Range<Timestamp>, matcher: &Matcher, is_selected: bool) -> Result<Mask> {
        let (mut mask, mut matcher) = (Mask::default(), RunMatcher::new(matcher));
        for block_index in self.run.find_block_indexes(self.hash_range) {
            let reader = self.run.open_transient_reader();
            let block = reader.read_block(block_index)?;
            for section in block.sections() {
                let entries = section.find_entries(block.find_users(self.hash_range)?)?;
                let rows = section.user_offsets()?.get_offset_range(entries);
                let mut matches = list_rows_in(section, rows.clone(), times)?;
                matcher.retain_matches(section, &mut matches)?;
                let mut matches = matches.into_iter().peekable();
                if is_selected {
                    mask.hide_rows(block_index, section, matches);
                } else {
                    mask.hide_rows(block_index, section, rows.filter(|row| matches.next_if_eq(row).is_none()));
                }
            }
        }
        Ok(mask)
    }
}

fn list_rows_in(section: Section, rows: Range<usize>, times: &Range<Timestamp>) -> Result<Vec<usize>> {
    let ((first_time, last_time), mut selected_rows) = (section.time_range(), Vec::new());
    if first_time < times.end && last_time >= times.start {
        let mut row_numbers = rows.clone();
        section.timestamps()?.visit_chunks(rows, |timestamps| {
            let pairs = timestamps.iter().zip(&mut row_numbers);
            selected_rows.extend(pairs.filter(|(time, _)| times.contains(time)).map(|(_, row)| row));
        });
    }
    Ok(selected_rows)
}

/// A matcher, and its results for the dictionaries of one run.
struct RunMatcher<'a> {
    matcher: &'a Matcher,
    conditions: Vec<RunCondition<'a>>,
    alternatives: Vec<Self>,
}

struct RunCondition<'a> {
    condition: &'a Condition,
    test: ValueTest<'a>,
    /// By code. It is empty until a section needs it.
    accepted_codes: Vec<bool>,
}

impl<'a> RunMatcher<'a> {
    fn new(matcher: &'a Matcher) -> Self {
        let conditions = matcher.conditions.iter().map(|condition| RunCondition {
            condition,
            test: ValueTest::new(&condition.predicate),
            accepted_codes: Vec::new(),
        });
        Self {
            matcher,
            conditions: conditions.collect(),
            alternatives: matcher.alternatives.iter().map(Self::new).collect(),
        }
    }

    fn retain_matches(&mut self, section: Section, rows: &mut Vec<usize>) -> Result<()> {
        let event_type = &section.run().event_types()[section.type_code() as usize];
        if self.matcher.event_types.as_ref().is_some_and(|names| !names.contains(event_type)) {
            rows.clear();
        }
        for condition in &mut self.conditions {
            match condition.condition.field.property_index {
                Some(property_index) if !rows.is_empty() => condition.retain_matches(section, property_index, rows)?,
                None if !condition.test.accepts(Scalar::Text(event_type)) => rows.clear(),
                _ => {}
            }
        }
        if !self.alternatives.is_empty() {
            let candidates = std::mem::take(rows);
            for alternative in &mut self.alternatives {
                let mut matches = candidates.clone();
                alternative.retain_matches(section, &mut matches)?;
                rows.append(&mut matches);
            }
            rows.sort();
            rows.dedup();
        }
        Ok(())
    }
}

impl RunCondition<'_> {
    /// Goes by the stored type, since the dataset's may have widened after the condition was validated.
    fn retain_matches(&mut self, section: Section, property_index: usize, rows: &mut Vec<usize>) -> Result<()> {
        let property = section.property(property_index)?;
        match section.run().get_value_type(property_index) {
            PropertyType::String => {
                self.evaluate_dictionary(section.run(), property_index)?;
                rows.retain(|&row| self.accepted_codes[property.values.get(row) as usize]);
            }
            value_type => rows.retain(|&row| self.test.accepts(convert_number(property.get_decimal(row), value_type))),
        }
        Ok(())
    }

    fn evaluate_dictionary(&mut self, run: &RunReader, property_index: usize) -> Result<()> {
        if self.accepted_codes.is_empty() {
            let dictionary = run.dictionary(property_index)?;
            self.accepted_codes.push(self.test.accepts(Scalar::Null));
            let add_code = |_, text: &str| self.accepted_codes.push(self.test.accepts(Scalar::Text(text)));
            dictionary.visit_texts(0..dictionary.len(), add_code)?;
        }
        Ok(())
    }
}

/// Returns the value of a `number` that a property of `property_type` stores.
pub(crate) fn convert_number(number: Option<StoredDecimal>, property_type: PropertyType) -> Scalar<'static> {
    number.map_or(Scalar::Null, |number| match property_type {
        PropertyType::Boolean => Scalar::Boolean(number.value != 0),
        PropertyType::Integer => Scalar::Number(Amount::from_integer(number.value.into())),
        _ => Scalar::Number(number.to_amount()),
    })
}
