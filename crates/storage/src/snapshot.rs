//! The runs that make up one dataset at one sequence.

use std::collections::BTreeSet;
use std::sync::{Arc, Weak};

use userseq_model::{EventBatch, HashRange, Id, IdentityRules, Property, Schema, Sequence, Timestamp, hash_event_type};

use crate::build::{BuildPlan, read_batches};
use crate::identity::RowReader;
use crate::mask::Mask;
use crate::{DerivedProperty, IdBuffer, MergeInput, PackedColumn, Result, Run, Section, Slice, StoreOptions};

/// A run, its rows that are hidden in one snapshot, and the hash range for which it is valid.
#[derive(Clone, Debug)]
pub struct RunView {
    pub(crate) run: Arc<Run>,
    pub(crate) hash_range: HashRange,
    pub(crate) mask: Option<Arc<Mask>>,
    pub(crate) is_sealed: bool,
}

/// Identifies a [`RunView`] without keeping its run or its mask.
#[derive(Debug)]
pub struct WeakRunView {
    run: Weak<Run>,
    hash_range: HashRange,
    mask: Option<Weak<Mask>>,
}

impl WeakRunView {
    /// Returns whether it is a view of `run`.
    pub fn has_run(&self, run: &Arc<Run>) -> bool {
        self.run.as_ptr() == Arc::as_ptr(run)
    }

    /// Returns whether some snapshot may still have the run, with any mask.
    pub fn is_run_alive(&self) -> bool {
        self.run.strong_count() > 0
    }

    /// Returns whether some snapshot may still have the view.
    pub fn is_alive(&self) -> bool {
        self.run.strong_count() > 0 && self.mask.as_ref().is_none_or(|mask| mask.strong_count() > 0)
    }
}

impl RunView {
    /// Returns the identity of the view.
    pub fn downgrade(&self) -> WeakRunView {
        let mask = self.mask.as_ref().map(Arc::downgrade);
        WeakRunView { run: Arc::downgrade(&self.run), hash_range: self.hash_range, mask }
    }

    /// Returns whether `other` identifies this view, which then has the same visible rows.
    pub fn is_referred_by(&self, other: &WeakRunView) -> bool {
        (Arc::as_ptr(&self.run), self.hash_range, self.mask.as_ref().map(Arc::as_ptr))
            == (other.run.as_ptr(), other.hash_range, other.mask.as_ref().map(Weak::as_ptr))
    }

    /// Returns whether `other` identifies this view or one that differs only in its hidden rows.
    pub fn has_rows_of(&self, other: &WeakRunView) -> bool {
        other.has_run(&self.run) && self.hash_range == other.hash_range
    }

    /// Returns the number of hidden rows in the whole run.
    pub fn count_hidden_rows(&self) -> usize {
        self.mask.as_ref().map_or(0, |mask| mask.hidden_count())
    }

    /// Returns the run.
    #[inline]
    pub fn run(&self) -> &Arc<Run> {
        &self.run
    }

    /// Returns the hashes for which the run is valid. Its other users must be ignored.
    #[inline]
    pub fn hash_range(&self) -> HashRange {
        self.hash_range
    }

    /// Returns whether the run is one of those that divide a time window among them. It is small, but is no delta.
    pub fn is_sealed(&self) -> bool {
        self.is_sealed
    }

    /// Returns a column in which 1 marks a hidden row of the section, or `None` if no row of it is hidden.
    #[inline]
    pub fn hidden_rows(&self, block_index: usize, type_code: u32) -> Option<PackedColumn<'_>> {
        self.mask.as_ref()?.find_bitmap(&self.run, block_index, type_code)
    }

    /// Like [`Self::hidden_rows`], but also `None` if all hidden rows precede `min_time`, as they usually do after an expiry.
    pub fn find_hidden_rows_from(
        &self,
        block_index: usize,
        section: Section,
        min_time: i64,
    ) -> Result<Option<PackedColumn<'_>>> {
        let Some(mask) = &self.mask else { return Ok(None) };
        let is_relevant =
            min_time <= section.time_range().0 || mask.find_last_time(block_index, section)? >= Some(min_time);
        Ok(self.hidden_rows(block_index, section.type_code()).filter(|_| is_relevant))
    }

    /// Returns the view with the rows of `mask` hidden too.
    pub(crate) fn hide_rows(&self, mut mask: Mask) -> Self {
        if mask.hidden_count() == 0 {
            return self.clone();
        }
        self.mask.iter().for_each(|hidden_rows| mask.extend(hidden_rows));
        Self { mask: Some(Arc::new(mask)), ..self.clone() }
    }

    fn count_events(&self, range: HashRange) -> Result<u64> {
        let Some(range) = range.intersect(self.hash_range) else { return Ok(0) };
        let mut event_count = 0;
        for block_index in self.run.find_block_indexes(range) {
            let info = &self.run.blocks()[block_index];
            if range.covers(info.hash_range()) {
                let hidden_count = self.mask.as_ref().map_or(0, |mask| mask.count_block_rows(block_index));
                event_count += (info.event_count - hidden_count) as u64;
                continue;
            }
            let reader = self.run.open_reader();
            let block = reader.read_block(block_index)?;
            let users = block.find_users(range)?;
            block.visit_sections(|section, _| {
                let rows = section.user_offsets()?.get_offset_range(section.find_entries(users.clone())?);
                event_count += match self.hidden_rows(block.index(), section.type_code()) {
                    Some(hidden) => rows.len() - hidden.count_ones(rows),
                    None => rows.len(),
                } as u64;
                Ok(())
            })?;
        }
        Ok(event_count)
    }
}

/// One hash range of a dataset at one sequence. No two visible rows have the same identity.
///
/// Cloning is cheap. The data stays readable whatever happens to the store.
#[derive(Clone, Debug)]
pub struct Snapshot {
    pub(crate) sequence: Sequence,
    pub(crate) hash_range: HashRange,
    pub(crate) runs: Arc<[RunView]>,
    /// Those of the derived properties that the runs have.
    pub(crate) _definitions: Arc<[Arc<DerivedProperty>]>,
}

impl Snapshot {
    pub(crate) fn new(sequence: Sequence, hash_range: HashRange, runs: Arc<[RunView]>) -> Self {
        Self { sequence, hash_range, runs, _definitions: Arc::default() }
    }

    /// Builds an in-memory snapshot from `batches`, read as one bulk load.
    pub fn from_batches(schema: &Schema, batches: &[EventBatch]) -> Result<Self> {
        let slices: Vec<Slice> = batches.chunks(1).map(Slice::from_batches).collect::<Result<_>>()?;
        let inputs = MergeInput::from_slices(&slices);
        let plan = BuildPlan::for_load(schema, IdentityRules::default(), &inputs);
        let runs = plan.build_runs(HashRange::FULL, &StoreOptions::default(), None)?;
        Ok(Self::new(Sequence(1), HashRange::FULL, runs.into_iter().map(|(view, _)| view).collect()))
    }

    /// Returns the hashes that the snapshot covers.
    #[inline]
    pub fn hash_range(&self) -> HashRange {
        self.hash_range
    }

    /// Returns the runs: the sealed ones, and then the others, those of older commits first.
    #[inline]
    pub fn runs(&self) -> &[RunView] {
        &self.runs
    }

    /// Returns a snapshot that has the same events from `min_time` on, and lacks the sealed runs that end earlier.
    pub fn omit_windows_before(&self, min_time: Timestamp) -> Self {
        let is_kept = |view: &&RunView| !view.is_sealed || view.run.time_range().1 >= min_time;
        if self.runs.iter().all(|view| is_kept(&view)) {
            return self.clone();
        }
        Self { runs: self.runs.iter().filter(is_kept).cloned().collect(), ..self.clone() }
    }

    /// Returns a property of `schema` that a run stores in a wider type, if any. A merge with later commits causes that,
    /// and a scan under `schema` would misread the values.
    pub fn find_widened_property<'a>(&self, schema: &'a Schema) -> Option<&'a Property> {
        let is_widened = |(index, property): &(usize, &Property)| {
            let mut stored_types = self.runs.iter().map(|view| view.run.footer.dictionaries.get_stored_type(*index));
            stored_types.any(|stored_type| !property.property_type.holds(stored_type))
        };
        schema.properties.iter().enumerate().find(is_widened).map(|(_, property)| property)
    }

    /// Counts the visible events exactly.
    pub fn count_events(&self) -> Result<u64> {
        self.count_events_in(self.hash_range)
    }

    /// Counts the visible events of the users in `range` exactly.
    pub fn count_events_in(&self, range: HashRange) -> Result<u64> {
        self.runs.iter().map(|view| view.count_events(range)).sum()
    }

    /// Removes from `name_hashes` the [hash](hash_event_type) of each event type that a visible row has.
    pub fn remove_stored_event_types(&self, name_hashes: &mut BTreeSet<u64>) -> Result<()> {
        for view in self.runs.iter() {
            let run_hashes = Vec::from_iter(view.run.event_types().iter().map(|name| hash_event_type(name)));
            if view.mask.is_none() {
                run_hashes.iter().for_each(|hash| _ = name_hashes.remove(hash));
            }
            for block_index in view.run.find_block_indexes(view.hash_range) {
                if !run_hashes.iter().any(|hash| name_hashes.contains(hash)) {
                    break;
                }
                let reader = view.run.open_transient_reader();
                let block = reader.read_block(block_index)?;
                let users = block.find_users(view.hash_range)?;
                block.visit_sections(|section, _| {
                    let hash = hash_event_type(RowReader::from_section(section).get_event_type(0));
                    if name_hashes.contains(&hash) {
                        let rows = section.user_offsets()?.get_offset_range(section.find_entries(users.clone())?);
                        let hidden = view.hidden_rows(block_index, section.type_code());
                        if hidden.map_or(0, |hidden| hidden.count_ones(rows.clone())) < rows.len() {
                            name_hashes.remove(&hash);
                        }
                    }
                    Ok(())
                })?;
            }
        }
        Ok(())
    }

    /// Calls `visit` with the visible rows that each user of `range` has in each section.
    pub(crate) fn visit_entries(
        &self,
        range: HashRange,
        mut visit: impl FnMut(Section, Id, &mut dyn Iterator<Item = usize>) -> Result<()>,
    ) -> Result<()> {
        for (view, range) in self.runs.iter().filter_map(|view| Some((view, range.intersect(view.hash_range)?))) {
            for block_index in view.run.find_block_indexes(range) {
                let reader = view.run.open_transient_reader();
                let block = reader.read_block(block_index)?;
                let (users, user_ids) = (block.find_users(range)?, block.user_ids()?);
                block.visit_sections(|section, _| {
                    let (user_indexes, offsets) = (section.user_indexes()?, section.user_offsets()?);
                    let hidden = view.hidden_rows(block_index, section.type_code());
                    section.find_entries(users.clone())?.try_for_each(|entry| {
                        let (user_id, rows) = (
                            user_ids.get(user_indexes.get(entry) as usize),
                            offsets.get_offset_range(entry..entry + 1),
                        );
                        let mut rows = rows.filter(|&row| hidden.is_none_or(|hidden| hidden.get_raw(row) == 0));
                        visit(section, user_id.spell(&mut IdBuffer::default()), &mut rows)
                    })
                })?;
            }
        }
        Ok(())
    }

    /// Returns the last sequence that the snapshot contains.
    pub fn sequence(&self) -> Sequence {
        self.sequence
    }

    /// Reads the visible events of the users in `range`, in ascending order of user hash and in bounded batches.
    pub fn read_batches(&self, range: HashRange) -> impl Iterator<Item = Result<EventBatch>> + Send + use<> {
        let runs = self.runs.clone();
        range.intersect(self.hash_range).into_iter().flat_map(move |range| read_batches(runs.clone(), range))
    }
}
