//! Random sequences of every store operation, checked against the model. `USERSEQ_SEED_COUNT` runs more seeds.

use std::sync::Arc;

use anyhow::{Context, Result};
use rand::Rng;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;
use userseq_model::{DeclaredKey, HashRange, Sequence};
use userseq_storage::{Disk, Export, Installer, MemoryDisk, PreparedLoad, Store, WithPath};

use crate::model::{Commit, Model, create_rng, create_small_options, open_store};

const STEP_COUNT: usize = 40;

/// Copies `export` in small chunks into a new store.
pub fn install_export(
    disk: &MemoryDisk,
    directory: &str,
    export: &Export,
    range: HashRange,
) -> userseq_storage::Result<Store> {
    let mut installer = Installer::begin(Arc::new(disk.clone()), directory)?;
    for (name, file) in &export.files {
        let bytes = file.read_range(0..file.byte_count()).with_path(name)?;
        bytes.chunks(1000).try_for_each(|chunk| installer.append(name, chunk))?;
    }
    installer.finish(&export.manifest, range, create_small_options())
}

struct History {
    rng: ChaCha8Rng,
    disk: MemoryDisk,
    directory: String,
    store: Store,
    model: Model,
    pending_load: Option<(Commit, PreparedLoad)>,
}

impl History {
    fn run_step(&mut self, step: usize) -> Result<()> {
        self.store.set_history_tag(self.store.applied_sequence(), step as u64);
        match self.rng.random_range(0..31) {
            0..10 => self.model.commit_random(&mut self.rng, false).apply(&self.store)?,
            10..13 => self.advance_load()?,
            13..16 => while self.store.merge_deltas()? && self.rng.random() {},
            16 => {
                self.store.merge_replaced_deltas(step.is_multiple_of(2))?;
                while self.store.merge_deltas()? && self.rng.random() {}
            }
            17 | 24 | 25 => assert_eq!(self.store.flush()?, Sequence(self.model.last_sequence())),
            18 => self.store.compact()?,
            19 | 20 => {
                self.store.set_floor(Sequence(self.model.last_sequence().saturating_sub(self.rng.random_range(0..12))))
            }
            21 => self.crash()?,
            27..30 => self.model.commit_deletion(&mut self.rng).apply(&self.store)?,
            30 => self.store.purge(Sequence(self.rng.random_range(0..=self.model.last_sequence())))?,
            26 if self.model.key.is_empty() && self.pending_load.is_none() => {
                self.model.key = DeclaredKey::new(["page", "revenue"].into_iter().take(self.rng.random_range(1..=2)));
            }
            22 => self.split_and_join(step)?,
            _ => {
                let directory = format!("stores/{step}");
                let store = install_export(&self.disk, &directory, &self.store.export()?, HashRange::FULL)?;
                self.replace_store(store, directory)?;
            }
        }
        self.model.check_store(&self.store)
    }

    /// Prepares a load, or commits the one that was prepared some steps earlier.
    fn advance_load(&mut self) -> Result<()> {
        if let Some((commit, load)) = self.pending_load.take() {
            return Ok(self.store.apply_load(Sequence(self.model.commit(commit).sequence), load)?);
        }
        let commit = self.model.generate_commit(&mut self.rng, true);
        let load = commit.prepare_load(&self.store)?;
        self.pending_load = Some((commit, load));
        Ok(())
    }

    fn crash(&mut self) -> Result<()> {
        let (floor, durable_sequence) = (self.store.floor(), self.store.durable_sequence());
        self.disk = self.disk.lose_power_partially(|count| self.rng.random_range(0..=count));
        self.pending_load = None;
        self.store = open_store(&self.disk, &self.directory)?;
        assert_eq!(self.store.applied_sequence(), durable_sequence);
        assert!(self.store.floor() <= floor);
        self.model.check_store(&self.store)?;
        Ok(self.model.replay(&self.store)?)
    }

    /// Splits the store, lets the halves diverge in layout, and joins them again.
    fn split_and_join(&mut self, step: usize) -> Result<()> {
        let boundary = self.rng.random_range(0..u64::MAX);
        let low = Store::derive(&[&self.store], "low", HashRange::new(0, boundary))?;
        let high = Store::derive(&[&self.store], "high", HashRange::new(boundary + 1, u64::MAX))?;
        for _ in 0..self.rng.random_range(0..3) {
            let is_bulk = self.rng.random();
            self.model.commit_random(&mut self.rng, is_bulk);
        }
        for half in [&low, &high] {
            self.model.replay(half)?;
            if self.rng.random() {
                half.compact()?;
            } else if self.rng.random() {
                while half.merge_deltas()? {}
            }
            self.model.check_store(half)?;
        }
        let directory = format!("stores/{step}");
        self.replace_store(Store::derive(&[&high, &low], &directory, HashRange::FULL)?, directory)
    }

    /// Continues from a retained snapshot, with other commits than those that followed it.
    fn rewind(&mut self, step: usize) -> Result<()> {
        let sequences = self.model.commits.iter().map(|commit| Sequence(commit.sequence));
        let sequences = Vec::from_iter(sequences.filter(|sequence| self.store.has_snapshot(*sequence)));
        let Some(&sequence) = sequences.choose(&mut self.rng) else { return Ok(()) };
        let resume_sequence = Sequence(self.rng.random_range(1..=2 * self.model.last_sequence()));
        let resumed_store = self.store.derive_at("resumed", HashRange::FULL, sequence, Some(resume_sequence))?;
        assert_eq!(resumed_store.applied_sequence(), resume_sequence);
        if resume_sequence < sequence {
            self.model.check_snapshot(&resumed_store.snapshot(Sequence::ZERO)?, sequence.0)?;
        } else {
            self.model.check_snapshot(&resumed_store.snapshot(sequences[0])?, sequences[0].0)?;
        }
        resumed_store.compact()?;
        self.model.check_snapshot(&resumed_store.snapshot(resume_sequence)?, sequence.0)?;

        let directory = format!("stores/rewound-{step}");
        let store = self.store.derive_at(&directory, HashRange::FULL, sequence, None)?;
        self.model.check_store(&self.store)?;
        let mut expected_tags = self.store.list_history_tags();
        expected_tags.retain(|(tagged_sequence, _)| *tagged_sequence <= sequence);
        assert_eq!((store.applied_sequence(), store.list_history_tags()), (sequence, expected_tags));
        self.model.truncate(sequence.0);
        (self.pending_load, self.store) = (None, store);
        Ok(Store::destroy(&self.disk, &std::mem::replace(&mut self.directory, directory))?)
    }

    fn replace_store(&mut self, store: Store, directory: String) -> Result<()> {
        assert_eq!(store.applied_sequence(), Sequence(self.model.last_sequence()));
        assert_eq!((store.floor(), store.history_tag()), (self.store.floor(), self.store.history_tag()));
        self.pending_load = None;
        self.store = store;
        Ok(Store::destroy(&self.disk, &std::mem::replace(&mut self.directory, directory))?)
    }

    /// Checks that compaction leaves one open layer and no unlisted file, and that earlier snapshots stay readable.
    fn check_final_compaction(mut self) -> Result<()> {
        self.pending_load = None;
        let sequence = self.model.last_sequence();
        let pinned_snapshot = self.store.snapshot(Sequence(sequence))?;
        self.store.set_floor(Sequence(sequence));
        self.store.compact()?;
        let statistics = self.store.statistics();
        assert!(statistics.layer_count <= 1 + statistics.sealed_layer_count && statistics.delta_event_count == 0);
        assert_eq!(statistics.event_count, pinned_snapshot.count_events()?);
        assert_eq!(self.disk.list(&self.directory)?.len(), statistics.run_count + 1);
        self.store.scrub()?;
        self.model.check_snapshot(&pinned_snapshot, sequence)?;
        self.model.check_store(&self.store)
    }
}

fn run_history(seed: u64, rewind_interval: usize) -> Result<()> {
    let (disk, directory) = (MemoryDisk::new(), "stores/initial".to_owned());
    let store = open_store(&disk, &directory)?;
    let mut history =
        History { rng: create_rng(seed), disk, directory, store, model: Model::new(), pending_load: None };
    for step in 0..STEP_COUNT {
        history.run_step(step).with_context(|| format!("step {step}"))?;
        if (step + 1) % rewind_interval == 0 {
            history.rewind(step).with_context(|| format!("the rewind after step {step}"))?;
        }
    }
    history.check_final_compaction()
}

fn run_histories(rewind_interval: usize) -> Result<()> {
    let seed_count = std::env::var("USERSEQ_SEED_COUNT").map_or(Ok(25), |text| text.parse())?;
    (0..seed_count).try_for_each(|seed| run_history(seed, rewind_interval).with_context(|| format!("seed {seed}")))
}

#[test]
fn every_retained_snapshot_matches_the_model() -> Result<()> {
    run_histories(usize::MAX)
}

#[test]
fn a_store_continues_from_an_earlier_snapshot_with_other_commits() -> Result<()> {
    run_histories(12)
}
