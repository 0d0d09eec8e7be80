//! Gives the rows of a load the stored values of the columns that their file lacks (`journal/kept-columns.md`).
//!
//! The load's own runs never change. A row that keeps a value is written again, into a *combined* run, and the commit hides
//! it in its own. The store tells the load of each later commit, which changes only the rows of the same identities.
//! If the load keeps whole events, each row that has a stored copy is hidden likewise, and none is written again.
//!
//! Invariant: after [`KeptColumns::update`], the visible combined rows are exactly those that the newest snapshot gives.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use userseq_model::{DeclaredKey, DeletionFilter, EventBatch, HashRange, IdentityPrecision, Schema, Sequence};

use super::Store;
use super::layer::{Layer, LayerRun};
use super::state::{MissedCommit, State};
use crate::build::BuildPlan;
use crate::duplicates::{FileColumns, Matches, RowCombiner, Side, find_copies, visit_copies};
use crate::identity::{Fingerprint, RowIdentity, RowReader, ValueHasher};
use crate::mask::Mask;
use crate::{MergeInput, Result, RunView, Slice, Snapshot, StorageError};

/// The rows of a slice, whose columns then stay in the processor's cache while they are encoded.
const SLICE_ROWS: usize = 1 << 18;
/// About the ratio of the size of a row in a batch to its stored size.
const EXPANSION_FACTOR: usize = 8;

/// What a commit has done to the events of a store.
#[derive(Clone, Debug)]
pub(super) enum Change {
    /// It added the visible rows of these runs.
    Addition(Vec<RunView>),
    /// It hid rows of `earlier_views`, which are only listed for a deletion by a matcher.
    Removal { sequence: Sequence, commit: MissedCommit, earlier_views: Vec<RunView> },
}

/// The changes that a load has yet to process. `None` if it must start again from the newest snapshot.
pub(super) type ChangeQueue = Mutex<Option<QueuedChanges>>;

#[derive(Debug, Default)]
pub(super) struct QueuedChanges {
    changes: Vec<Change>,
    /// The rows that `changes` keep in memory.
    memory_row_count: usize,
}

impl State {
    /// Tells each prepared load of a change.
    pub fn publish_change(&mut self, create_change: impl FnOnce(&Self) -> Change) {
        /// Bounds the memory of a load that is not updated.
        const MAX_MEMORY_ROW_COUNT: usize = 8 << 20;
        self.change_queues.retain(|queue| queue.strong_count() > 0);
        if self.change_queues.is_empty() {
            return;
        }
        let change = create_change(self);
        let added_views = if let Change::Addition(views) = &change { &views[..] } else { &[] };
        let memory_runs = added_views.iter().map(RunView::run).filter(|run| run.is_in_memory());
        let memory_row_count: usize = memory_runs.map(|run| run.event_count()).sum();
        for queue in self.change_queues.iter().filter_map(std::sync::Weak::upgrade) {
            queue.lock().take_if(|queued| {
                queued.changes.push(change.clone());
                queued.memory_row_count += memory_row_count;
                queued.memory_row_count > MAX_MEMORY_ROW_COUNT
            });
        }
    }
}

/// The parts of a prepared load that [`KeptColumns`] reads.
#[derive(Clone, Copy)]
pub(super) struct LoadInput<'a> {
    pub layer: &'a Layer,
    pub key: &'a DeclaredKey,
    /// The events that the load deletes, of which it keeps nothing.
    pub deleted_events: &'a [RunView],
}

/// The run, block, type code and row of a load's row.
type RowAddress = (usize, usize, u32, usize);

/// For each row of a load that keeps values of several events: the least hash of their values, and the row combined with that
/// event. Events share an identity only if they were committed while their key was being declared.
type AmbiguousRows = BTreeMap<RowAddress, Option<(Fingerprint, EventBatch)>>;

#[derive(Debug)]
pub(super) struct KeptColumns {
    columns: FileColumns,
    /// The combined runs. A row is hidden from the commit that removed its stored event.
    pub layer: Layer,
    /// For each of the load's own runs, the rows that have a visible combined row or, with `keeps_events`, a visible stored copy.
    pub combined_rows: Vec<Mask>,
    /// Whether a stored event stays as it is. `layer` is then empty.
    pub keeps_events: bool,
    queue: Arc<ChangeQueue>,
}

impl KeptColumns {
    pub fn new(columns: FileColumns, state: &mut State) -> Self {
        let queue = Arc::default();
        state.change_queues.push(Arc::downgrade(&queue));
        Self { columns, layer: Layer::create_uncommitted(), combined_rows: Vec::new(), keeps_events: false, queue }
    }

    /// Returns whether `view` has a property that a row of the load may keep.
    pub fn may_keep_values(&self, view: &RunView, key: &DeclaredKey) -> bool {
        let properties = &view.run.footer.dictionaries.properties;
        !self.keeps_events && properties.iter().any(|stored| self.columns.may_keep(&stored.property.name, key))
    }

    /// Makes the next update start again from the newest snapshot.
    pub fn invalidate(&self) {
        *self.queue.lock() = None;
    }

    /// Catches up with the newest snapshot of `store`.
    pub fn update(&mut self, store: &Store, load: LoadInput) -> Result<()> {
        let state = store.state.lock();
        let queued = self.queue.lock().replace(QueuedChanges::default());
        let views = state.list_latest_views();
        drop(state);
        let mut catch_up = || {
            if let Some(QueuedChanges { changes, .. }) = &queued
                && self.process_changes(store, load, changes)?
            {
                return Ok(());
            }
            let mut ambiguous_rows = AmbiguousRows::new();
            loop {
                let known_count = ambiguous_rows.len();
                (self.layer.runs, self.combined_rows) = (Vec::new(), vec![Mask::default(); load.layer.runs.len()]);
                self.combine_rows(store, load, &views, &mut ambiguous_rows)?;
                if ambiguous_rows.len() == known_count {
                    return Ok(());
                }
            }
        };
        catch_up().inspect_err(|_| self.invalidate())
    }

    /// Returns `false` if the rows must be combined again from the start.
    fn process_changes(&mut self, store: &Store, load: LoadInput, changes: &[Change]) -> Result<bool> {
        let (mut added_views, mut ambiguous_rows) = (Vec::new(), AmbiguousRows::new());
        for change in changes {
            let (sequence, commit, earlier_views) = match change {
                Change::Addition(views) => {
                    added_views.extend_from_slice(views);
                    continue;
                }
                Change::Removal { sequence, commit, earlier_views } => (*sequence, commit, earlier_views),
            };
            self.combine_rows(store, load, &std::mem::take(&mut added_views), &mut ambiguous_rows)?;
            if self.keeps_events && self.combined_rows.iter().any(|mask| mask.hidden_count() > 0) {
                return Ok(false);
            }
            if self.layer.runs.is_empty() {
                continue;
            }
            // A load from before the declaration of the key has hidden events by identities that the combined rows need not have.
            if !ambiguous_rows.is_empty() || matches!(commit, MissedCommit::Load(_, key) if key != load.key) {
                return Ok(false);
            }
            if let MissedCommit::Deletion(filter) = commit
                && let DeletionFilter::Events(events) = &**filter
            {
                // The matcher has tested the stored values, not the combined ones.
                let snapshot = Snapshot::new(sequence, store.hash_range, earlier_views[..].into());
                let deleted_events = snapshot.select_events(store.hash_range, events.range(), events.matcher())?;
                let commit = MissedCommit::Load(deleted_events.runs().to_vec(), load.key.clone());
                // It may have deleted only one of two events that share a key.
                if self.remove_rows(load, sequence, &commit)? && !load.key.is_empty() {
                    return Ok(false);
                }
            } else {
                self.remove_rows(load, sequence, commit)?;
            }
        }
        self.combine_rows(store, load, &added_views, &mut ambiguous_rows).map(|()| ambiguous_rows.is_empty())
    }

    /// Hides the combined rows whose events `commit` has hidden, and returns whether there are any.
    fn remove_rows(&mut self, load: LoadInput, sequence: Sequence, commit: &MissedCommit) -> Result<bool> {
        let masks = self.layer.find_hidden_rows(commit)?;
        if masks.iter().all(|mask| mask.hidden_count() == 0) {
            return Ok(false);
        }
        self.layer.hide_rows(sequence, masks);
        self.layer.remove_hidden_runs();
        let own_masks = load.layer.find_hidden_rows(commit)?;
        self.combined_rows.iter_mut().zip(own_masks).for_each(|(combined_rows, mask)| combined_rows.subtract(&mask));
        Ok(true)
    }

    /// Combines the rows of the load with their copies in `views`. A row that turns out to be combined already is added to
    /// `ambiguous_rows`, and the result is then invalid.
    fn combine_rows(
        &mut self,
        store: &Store,
        LoadInput { layer, key, deleted_events }: LoadInput,
        views: &[RunView],
        ambiguous_rows: &mut AmbiguousRows,
    ) -> Result<()> {
        if self.keeps_events {
            let copies = layer.find_copies(views, key)?;
            self.combined_rows.iter_mut().zip(&copies).for_each(|(mask, copies)| mask.extend(copies));
            return Ok(());
        }
        let views =
            Vec::from_iter(views.iter().filter(|view| !key.is_empty() || self.may_keep_values(view, key)).cloned());
        let deleted_rows = find_copies(&views, deleted_events, key)?;
        let views = Vec::from_iter(views.iter().zip(deleted_rows).map(|(view, mask)| view.hide_rows(mask)));
        let (own_views, columns) = (Vec::from_iter(layer.iter_latest_views()), &self.columns);
        let (mut writer, mut last_sources) = (CombinedWriter::new(store, key), None);
        let is_relevant = |loaded: Side, stored: Side| {
            let combiner = RowCombiner { loaded, stored, columns, key };
            combiner.iter_kept_columns().next().is_some() || combiner.may_keep_event_ids()
        };
        let combine_matches =
            |indexes @ [run_index, view_index]: [usize; 2], loaded: Side, stored: Side, matches: &mut Matches| {
                let (own_view, combined_rows) = (&own_views[run_index], &mut self.combined_rows[run_index]);
                let combiner = RowCombiner { loaded, stored, columns, key };
                let (block_index, type_code) = (loaded.block.index(), loaded.section.type_code());
                let get_address = |row| (run_index, block_index, type_code, row);
                let row_bytes = match last_sources {
                    Some((last_indexes, row_bytes)) if last_indexes == indexes => row_bytes,
                    _ => last_sources.insert((indexes, writer.add_sources([&views[view_index], own_view])?)).1,
                };
                matches.sort();
                combiner.retain_changed_rows(matches)?;
                let is_ambiguous = |pair: &mut (usize, usize)| ambiguous_rows.contains_key(&get_address(pair.0));
                for pair in Vec::from_iter(matches.extract_if(.., is_ambiguous)) {
                    combined_rows.hide_rows(block_index, loaded.section, [pair.0].into_iter());
                    choose_event(combiner, pair, ambiguous_rows.entry(get_address(pair.0)).or_default())?;
                }
                let bitmap = combined_rows.find_bitmap(&own_view.run, block_index, type_code);
                for pairs in matches.chunk_by(|left, right| left.0 == right.0) {
                    if pairs.len() > 1 || bitmap.is_some_and(|bitmap| bitmap.get_raw(pairs[0].0) != 0) {
                        ambiguous_rows.insert(get_address(pairs[0].0), None);
                    }
                }
                combined_rows.hide_rows(block_index, loaded.section, matches.iter().map(|&(row, _)| row));
                let batch_len = (writer.get_max_bytes() / row_bytes).clamp(1, SLICE_ROWS);
                combiner
                    .group_by_columns(matches)?
                    .flat_map(|group| group.chunks(batch_len))
                    .try_for_each(|pairs| writer.add_batch(combiner.create_batch(pairs)?, row_bytes))
            };
        visit_copies(&own_views, &views, key, is_relevant, combine_matches)?;
        for (_, batch) in ambiguous_rows.values_mut().filter_map(Option::take) {
            writer.add_batch(batch, 0)?;
        }
        self.layer.runs.extend(writer.finish()?);
        Ok(())
    }
}

/// Makes `choice` the combination of `pair`, unless it has an event of a lesser hash. Every replica thus chooses the same.
fn choose_event(
    combiner: RowCombiner,
    pair: (usize, usize),
    choice: &mut Option<(Fingerprint, EventBatch)>,
) -> Result<()> {
    let mut hasher = ValueHasher::default();
    RowReader::from_section(combiner.stored.section).hash_pairs(pair.1, IdentityPrecision::Exact, &mut hasher)?;
    if let RowIdentity::Explicit(words) = RowIdentity::from_id(combiner.stored.section.read_event_id(pair.1)?) {
        words.into_iter().for_each(|word| hasher.add_number(word.into()));
    }
    if choice.as_ref().is_none_or(|(hash, _)| hasher.finish() < *hash) {
        *choice = Some((hasher.finish(), combiner.create_batch(&[pair])?));
    }
    Ok(())
}

/// Encodes batches as slices, and those as runs, whenever either exceed a limit on memory.
struct CombinedWriter<'a> {
    store: &'a Store,
    key: &'a DeclaredKey,
    schema: Schema,
    batches: Vec<EventBatch>,
    /// The rows of `batches`, and their estimated bytes.
    batch_size: (usize, usize),
    slices: Vec<Slice>,
    runs: Vec<LayerRun>,
}

impl<'a> CombinedWriter<'a> {
    fn new(store: &'a Store, key: &'a DeclaredKey) -> Self {
        let (schema, batches, batch_size, slices, runs) = Default::default();
        Self { store, key, schema, batches, batch_size, slices, runs }
    }

    fn get_max_bytes(&self) -> usize {
        self.store.options.max_dictionary_bytes / 2
    }

    /// Adds the properties of `views`, and returns the estimated bytes of a combined row in a batch.
    fn add_sources(&mut self, views: [&RunView; 2]) -> Result<usize> {
        for property in views.iter().flat_map(|view| &view.run.footer.dictionaries.properties).map(|it| &it.property) {
            let outcome = self.schema.add_property(&property.name, property.property_type);
            outcome.map_err(|error| StorageError::Invalid(error.message))?;
        }
        Ok(views.iter().map(|view| view.run.byte_count().div_ceil(view.run.event_count()) * EXPANSION_FACTOR).sum())
    }

    fn add_batch(&mut self, batch: EventBatch, row_bytes: usize) -> Result<()> {
        self.batch_size = (self.batch_size.0 + batch.len(), self.batch_size.1 + batch.len() * row_bytes);
        self.batches.push(batch);
        if 2 * self.batch_size.0 >= SLICE_ROWS || 2 * self.batch_size.1 >= self.get_max_bytes() {
            self.encode_slice()?;
            if self.slices.iter().map(|slice| slice.as_bytes().len()).sum::<usize>() >= self.get_max_bytes() {
                self.build_runs()?;
            }
        }
        Ok(())
    }

    fn encode_slice(&mut self) -> Result<()> {
        let batches = std::mem::take(&mut self.batches);
        self.batch_size = (0, 0);
        self.slices.extend((!batches.is_empty()).then(|| Slice::from_load_batches(&batches)).transpose()?);
        Ok(())
    }

    fn build_runs(&mut self) -> Result<()> {
        let (inputs, mut hashes) = (MergeInput::from_slices(&std::mem::take(&mut self.slices)), Vec::new());
        for MergeInput { slice, .. } in &inputs {
            let users = slice.read_users()?;
            hashes.extend([0, slice.user_count() - 1].map(|user| users.get(user).0));
        }
        let Some((&first, &last)) = hashes.iter().min().zip(hashes.iter().max()) else { return Ok(()) };
        let plan = BuildPlan::for_live_commits(&self.schema, self.key.clone(), &inputs);
        let runs = plan.build_runs(HashRange::new(first, last), &self.store.options, Some(&self.store.directory))?;
        self.runs.extend(runs.into_iter().map(LayerRun::new));
        Ok(())
    }

    fn finish(mut self) -> Result<Vec<LayerRun>> {
        self.encode_slice()?;
        self.build_runs().map(|()| self.runs)
    }
}
