//! Creates a store from an earlier snapshot of another, for a caller whose log no longer has the later commits.

use std::sync::Arc;

use userseq_model::{HashRange, Property, Sequence};

use super::Store;
use super::layer::Layer;
use super::manifest::Manifest;
use super::state::RetainedSequences;
use super::transfer::{create_empty_directory, publish_store};
use crate::Result;
use crate::mask::Mask;

impl Store {
    /// Creates a store for `hash_range` in `directory` that has this one's retained snapshots up to `sequence`, and no
    /// later commit. It hard-links the files of this store, which is flushed and otherwise unchanged.
    ///
    /// With `resume_sequence`, the new store has no history tag, and has the events of the snapshot `sequence` at that
    /// one. It keeps the earlier snapshots, unless `resume_sequence` precedes `sequence`: then all have those events.
    pub fn derive_at(
        &self,
        directory: &str,
        hash_range: HashRange,
        sequence: Sequence,
        resume_sequence: Option<Sequence>,
    ) -> Result<Self> {
        let directory = create_empty_directory(self.directory.disk.clone(), directory)?;
        let mut state = self.link_files(hash_range, &directory, &mut 0)?.open_state(&directory)?;
        state.sequences.check_retained(sequence)?;
        state.sequences.truncate(sequence);
        state.layers.retain(|layer| layer.sequences[0] <= sequence);
        state.layers.iter_mut().try_for_each(|layer| layer.undo_commits_after(sequence))?;
        if let Some(resume_sequence) = resume_sequence {
            if resume_sequence < sequence {
                state.sequences = RetainedSequences::default();
                state.layers.retain(Layer::is_current);
                state.layers.iter_mut().for_each(Layer::reset_sequences);
            }
            (state.sequences.history_tag, state.sequences.earlier_tags) = (None, Vec::new());
            state.sequences.advance(resume_sequence, false);
        }
        publish_store(directory, &Manifest::describe(hash_range, state.sequences, &state.layers), self.options.clone())
    }

    /// Returns the distinct property lists of the runs that [`Self::derive_at`] keeps for `sequence`. Runs identify a
    /// property by its index, so each list must be a prefix of the schema of later commits.
    pub fn list_run_properties(&self, sequence: Sequence) -> Vec<Vec<Property>> {
        let layers = self.state.lock().layers.clone();
        let runs = layers.iter().filter(|layer| layer.sequences[0] <= sequence).flat_map(Layer::list_all_runs);
        let mut property_lists = Vec::new();
        for properties in runs.map(|run| run.run.footer.dictionaries.list_properties()) {
            if !property_lists.contains(&properties) {
                property_lists.push(properties);
            }
        }
        property_lists
    }
}

impl Layer {
    /// Makes the snapshot `sequence`, which must not precede the layer, its last change.
    fn undo_commits_after(&mut self, sequence: Sequence) -> Result<()> {
        self.retired_at.take_if(|retired_at| *retired_at > sequence);
        self.narrowed_at = self.narrowed_at.map(|narrowed_at| narrowed_at.min(sequence));
        let kept_origin_count = self.sequences.partition_point(|&first_sequence| first_sequence <= sequence);
        for run in &mut self.runs {
            let all_masks = std::mem::take(&mut run.masks);
            if kept_origin_count < self.sequences.len() {
                let mut later_rows = Mask::default();
                later_rows.hide_origins(&run.run, kept_origin_count)?;
                run.masks.hide_rows(all_masks.iter_sequences().fold(self.sequences[0], Sequence::min), later_rows);
            }
            for first_sequence in all_masks.iter_sequences().filter(|first_sequence| *first_sequence <= sequence) {
                let mask = all_masks.find_mask(first_sequence).expect("the sequence has a mask");
                run.masks.hide_rows(first_sequence, Arc::unwrap_or_clone(mask));
            }
        }
        // The hidden rows keep their origins, which must stay valid indexes.
        let last_sequence = self.sequences[kept_origin_count - 1];
        self.sequences[kept_origin_count..].fill(last_sequence);
        Ok(())
    }

    /// Makes the rows that are visible in the newest snapshot visible from sequence 0 on.
    fn reset_sequences(&mut self) {
        self.sequences.fill(Sequence::ZERO);
        self.narrowed_at = self.narrowed_at.map(|_| Sequence::ZERO);
        for run in &mut self.runs {
            if let Some(mask) = std::mem::take(&mut run.masks).find_mask(Sequence::MAX) {
                run.masks.hide_rows(Sequence::ZERO, Arc::unwrap_or_clone(mask));
            }
        }
    }
}
