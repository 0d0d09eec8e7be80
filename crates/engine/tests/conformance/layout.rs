//! One way of storing a dataset: its partitions, block sizes, grouping of commits, merges, splits and restarts.

use std::collections::BTreeSet;
use std::fmt;
use std::sync::Arc;

use anyhow::Result;
use rand::Rng;
use userseq_model::{DeclaredKey, Event, EventBatch, HashRange, Schema, Sequence};
use userseq_storage::{
    FileColumns, MemoryDisk, MergeInput, Origins, Slice, Snapshot, Store, StoreOptions, WindowLayout,
};
use userseq_testkit::CommitKind;
use userseq_testkit::random::{Random, create_random, pick};

pub struct Layout {
    random: Random,
    /// Whether stores are merged, split and reopened between commits.
    is_maintained: bool,
    disk: Arc<MemoryDisk>,
    pub options: StoreOptions,
    stores: Vec<Store>,
    /// The live commits that have not been applied yet, and the sequence and schema of the last.
    pending_slices: Vec<Slice>,
    pending_commit: Option<(u64, Schema)>,
    key: DeclaredKey,
    user_hashes: Vec<u64>,
}

fn create_inputs(slices: &[Slice]) -> Vec<MergeInput> {
    slices.iter().map(|slice| MergeInput::new(slice.clone(), Origins::Fixed(0))).collect()
}

fn get_directory(range: HashRange) -> String {
    range.to_string()
}

impl Layout {
    /// One store with the default options.
    pub fn create_plain() -> Result<Self> {
        Self::new(create_random(0), false, StoreOptions::default(), 1)
    }

    /// Like [`Self::create_plain`], with an index on every property.
    pub fn create_indexed() -> Result<Self> {
        Self::new(create_random(0), false, StoreOptions { indexes_all_properties: true, ..StoreOptions::default() }, 1)
    }

    /// A few stores with blocks of at least `min_block_rows`, so small that users span several.
    pub fn create_random(seed: u64, min_block_rows: usize) -> Result<Self> {
        let mut random = create_random(seed);
        let block_rows = min_block_rows * pick(&mut random, &[1, 4, 25, 250]);
        let run_rows = block_rows * pick(&mut random, &[4, 1_000]);
        let max_memory_layer_rows = pick(&mut random, &[0, 1 << 20]);
        let store_count = random.random_range(1..=3);
        Self::new(
            random,
            true,
            StoreOptions {
                block_rows,
                // The time slices of a user are then in several runs.
                max_dictionary_bytes: if seed.is_multiple_of(4) { block_rows * 64 } else { usize::MAX },
                run_rows,
                max_memory_layer_rows,
                indexes_all_properties: true,
                // Each window ends at the first timestamp at which it has `min_rows`.
                window_layout: WindowLayout {
                    run_rows: 2 * block_rows,
                    unit_micros: 1,
                    window_length: 1,
                    step_length: 1,
                    open_length: 0,
                    min_history_length: 0,
                    min_rows: if seed.is_multiple_of(3) { usize::MAX } else { 4 * block_rows.min(10 * min_block_rows) },
                },
                ..StoreOptions::default()
            },
            store_count,
        )
    }

    fn new(random: Random, is_maintained: bool, options: StoreOptions, store_count: usize) -> Result<Self> {
        let disk = Arc::new(MemoryDisk::new());
        let open_store = |range| Store::open(disk.clone(), &get_directory(range), range, options.clone());
        let stores = HashRange::FULL.split(store_count).map(open_store).collect::<Result<_, _>>()?;
        let (pending_slices, user_hashes) = (Vec::new(), Vec::new());
        Ok(Self {
            random,
            is_maintained,
            disk,
            options,
            stores,
            pending_slices,
            pending_commit: None,
            key: DeclaredKey::default(),
            user_hashes,
        })
    }

    /// Returns the user hash of every committed row.
    pub fn user_hashes(&self) -> &[u64] {
        &self.user_hashes
    }

    pub fn commit(&mut self, sequence: u64, schema: &Schema, kind: &CommitKind, events: &[Event]) -> Result<()> {
        self.user_hashes.extend(events.iter().map(|event| event.user_id.as_id().hash_user()));
        let batch_rows = events.len() / self.random.random_range(1..=3) + 1;
        let file_schema = userseq_testkit::get_file_schema(schema, events);
        let batches: Vec<EventBatch> =
            events.chunks(batch_rows).map(|rows| EventBatch::from_events(&file_schema, rows)).collect();
        if let CommitKind::Deletion(filter) = kind {
            self.apply_pending_commits()?;
            self.stores
                .iter()
                .try_for_each(|store| store.apply_deletion(Sequence(sequence), &Arc::new(filter.clone())))?;
        } else if let CommitKind::Key(key) = kind {
            self.apply_pending_commits()?;
            self.stores.iter().for_each(|store| store.skip_commits(Sequence(sequence)));
            self.key = key.clone();
        } else if *kind == CommitKind::Live {
            self.pending_slices.push(Slice::from_batches(&batches)?);
            self.pending_commit = Some((sequence, schema.clone()));
        } else {
            let slices: Vec<Slice> = batches.chunks(1).map(Slice::from_batches).collect::<Result<_, _>>()?;
            let names = BTreeSet::from_iter(file_schema.properties.into_iter().map(|property| property.name));
            // Pending live commits land between the preparation of a load and its commit.
            let prepare_load = |store: &Store| -> Result<_> {
                let columns = FileColumns::from_iter([Some(&names)]);
                let mut load =
                    store.prepare_load_in_jobs(schema, self.key.clone(), columns, 1, |_| Ok(create_inputs(&slices)))?;
                if let CommitKind::Replacement { range, base_sequence } = kind {
                    store.add_replaced_range(&mut load, Sequence(*base_sequence), range)?;
                }
                Ok(load)
            };
            let loads: Vec<_> = self.stores.iter().map(prepare_load).collect();
            self.apply_pending_commits()?;
            for (store, load) in self.stores.iter().zip(loads) {
                store.apply_load(Sequence(sequence), load?)?;
            }
        }
        if self.is_maintained && self.random.random_bool(0.3) {
            return Ok(());
        }
        self.apply_pending_commits()?;
        if self.is_maintained { self.maintain_store() } else { Ok(()) }
    }

    pub fn compact(&mut self) -> Result<()> {
        self.apply_pending_commits()?;
        Ok(self.stores.iter().try_for_each(Store::compact)?)
    }

    /// Drops the runs that only snapshots before `sequence` read.
    pub fn release_snapshots(&self, sequence: u64) -> Result<()> {
        self.stores.iter().for_each(|store| store.set_floor(Sequence(sequence)));
        Ok(self.stores.iter().try_for_each(|store| store.flush().map(drop))?)
    }

    pub fn get_snapshots(&mut self, sequence: u64) -> Result<Vec<Snapshot>> {
        self.apply_pending_commits()?;
        Ok(self.stores.iter().map(|store| store.snapshot(Sequence(sequence))).collect::<Result<_, _>>()?)
    }

    pub fn count_events(&mut self, sequence: u64) -> Result<u64> {
        Ok(self.get_snapshots(sequence)?.iter().map(Snapshot::count_events).sum::<Result<_, _>>()?)
    }

    pub fn apply_pending_commits(&mut self) -> Result<()> {
        let Some((sequence, schema)) = self.pending_commit.take() else { return Ok(()) };
        let inputs = create_inputs(&std::mem::take(&mut self.pending_slices));
        Ok(self
            .stores
            .iter()
            .try_for_each(|store| store.apply_live_inputs(Sequence(sequence), &schema, self.key.clone(), &inputs))?)
    }

    /// Merges, reopens or splits one store, or leaves it as it is.
    fn maintain_store(&mut self) -> Result<()> {
        let store = self.stores.swap_remove(self.random.random_range(0..self.stores.len()));
        let range = store.hash_range();
        match self.random.random_range(0..6) {
            0 | 1 => {
                while store.merge_deltas()? {}
                self.stores.push(store);
            }
            2 => {
                store.flush()?;
                drop(store);
                self.stores.push(Store::open(self.disk.clone(), &get_directory(range), range, self.options.clone())?);
            }
            3 => {
                for half in range.split(2) {
                    self.stores.push(Store::derive(&[&store], &get_directory(half), half)?);
                }
            }
            _ => self.stores.push(store),
        }
        Ok(())
    }
}

impl fmt::Display for Layout {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let run_counts: Vec<_> = self.stores.iter().map(|store| store.statistics().run_count).collect();
        write!(formatter, "with run counts {run_counts:?} and {:?}", self.options)
    }
}
