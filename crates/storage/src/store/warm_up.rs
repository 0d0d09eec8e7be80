//! Fills the cache with the columns that scans are going to read.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use userseq_model::HashRange;
use xxhash_rust::xxh3::xxh3_64;

use super::layer::{Layer, LayerRun};
use super::{PreparedLoad, Store};
use crate::cache::Demand;
use crate::format::{PropertyDescriptor, Retention};
use crate::run::SectionDescriptor;
use crate::{Result, Run};

/// A first load fills at most this percentage of the cache.
const MAX_FIRST_LOAD_PERCENTAGE: usize = 85;

/// Identifies a property of an event type, or its users and timestamps, in all runs of a dataset.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ColumnId {
    event_type_hash: u64,
    property_index: Option<usize>,
}

impl ColumnId {
    fn new(run: &Run, section: &SectionDescriptor, property: Option<&PropertyDescriptor>) -> Self {
        let event_type_hash = xxh3_64(run.event_types()[section.type_code as usize].as_bytes());
        Self { event_type_hash, property_index: property.map(|property| property.index) }
    }
}

/// Tests the cache for a property of a section or, without one, for its users.
type CacheTest = fn(&SectionDescriptor, Option<&PropertyDescriptor>) -> bool;

fn is_cached(section: &SectionDescriptor, property: Option<&PropertyDescriptor>) -> bool {
    property.map_or_else(|| section.user_offsets.is_cached(), PropertyDescriptor::is_cached)
}

fn was_used(section: &SectionDescriptor, property: Option<&PropertyDescriptor>) -> bool {
    match property {
        Some(property) => property.values.slot.was_used() || property.expanded.was_used(),
        None => section.user_offsets.slot.was_used(),
    }
}

/// The parts of a store's largest layer that pass a [`CacheTest`].
#[derive(Default)]
struct CacheProfile {
    ranges: Vec<HashRange>,
    columns: BTreeSet<ColumnId>,
}

impl CacheProfile {
    fn new(store: &Store, passes: CacheTest) -> Self {
        let mut profile = Self::default();
        let layer = store.list_stored_layers().into_iter().max_by_key(|layer| layer.estimate_visible_rows());
        for LayerRun { run, .. } in layer.iter().flat_map(|layer| &layer.runs) {
            for (info, block) in run.blocks().iter().zip(&run.footer.blocks) {
                let sections = Vec::from_iter(block.sections.iter().filter(|section| passes(section, None)));
                profile.ranges.extend(sections.first().map(|_| info.hash_range()));
                for section in sections {
                    let properties =
                        section.rows.properties.iter().map(Some).filter(|property| passes(section, *property));
                    profile
                        .columns
                        .extend(properties.chain([None]).map(|property| ColumnId::new(run, section, property)));
                }
            }
        }
        profile
    }
}

impl Store {
    /// Returns the cached columns that a scan has read.
    pub fn list_used_columns(&self) -> BTreeSet<ColumnId> {
        CacheProfile::new(self, was_used).columns
    }

    /// Returns the columns that are cached for some users.
    pub fn list_cached_columns(&self) -> BTreeSet<ColumnId> {
        CacheProfile::new(self, is_cached).columns
    }

    /// Caches the parts of `load` that are cached of the store. If none is, it caches the users in `expected_ranges`,
    /// while there is room.
    pub fn warm_up_load(&self, load: &PreparedLoad, expected_ranges: &[HashRange]) -> Result<()> {
        if self.warm_up_runs(&load.runs)? {
            return Ok(());
        }
        let max_bytes = self.options.column_cache.get_statistics().capacity_bytes / 100 * MAX_FIRST_LOAD_PERCENTAGE;
        self.read_columns(&load.runs, expected_ranges, Demand::Speculative, max_bytes, |_| true).map(drop)
    }

    /// Caches `columns` of the users in `ranges`. Returns `false` if it stopped because the cache held `max_bytes`.
    pub fn warm_up_ranges(&self, ranges: &[HashRange], columns: &BTreeSet<ColumnId>, max_bytes: usize) -> Result<bool> {
        let runs = Vec::from_iter(self.list_stored_layers().into_iter().flat_map(|layer| layer.runs));
        self.read_columns(&runs, ranges, Demand::Speculative, max_bytes, |column| columns.contains(&column))
    }

    /// Caches the parts of `runs` that are cached of the store, and returns whether there are any such. Once scans have
    /// read the store, it caches only their users and columns.
    pub(super) fn warm_up_runs(&self, runs: &[LayerRun]) -> Result<bool> {
        let used = Some(CacheProfile::new(self, was_used)).filter(|profile| !profile.ranges.is_empty());
        let CacheProfile { ranges, columns } = used.unwrap_or_else(|| CacheProfile::new(self, is_cached));
        self.read_columns(runs, &ranges, Demand::Expected, usize::MAX, |column| columns.contains(&column))?;
        Ok(!ranges.is_empty())
    }

    fn list_stored_layers(&self) -> Vec<Layer> {
        let state = self.state.lock();
        state.iter_current_layers().filter(|layer| layer.is_flushed() && !layer.is_cached()).cloned().collect()
    }

    /// Reads the columns that pass `is_needed` in the blocks that intersect `ranges`. Returns `false` if it stopped
    /// because the cache held `max_bytes`.
    fn read_columns(
        &self,
        runs: &[LayerRun],
        ranges: &[HashRange],
        demand: Demand,
        max_bytes: usize,
        is_needed: impl Fn(ColumnId) -> bool,
    ) -> Result<bool> {
        for LayerRun { run, .. } in runs {
            let block_indexes: BTreeSet<usize> =
                ranges.iter().flat_map(|range| run.find_block_indexes(*range)).collect();
            let mut read_properties = BTreeSet::new();
            for block_index in block_indexes {
                if self.options.column_cache.get_statistics().byte_count >= max_bytes {
                    return Ok(false);
                }
                let reader = run.open_reader_with(Retention::Preloaded(demand));
                let block = reader.read_block(block_index)?;
                for section in
                    block.sections().filter(|section| is_needed(ColumnId::new(run, section.descriptor, None)))
                {
                    block.user_hashes()?;
                    section.user_indexes()?;
                    section.user_offsets()?;
                    section.first_timestamps()?;
                    section.last_timestamps()?;
                    section.timestamps()?;
                    let descriptor = section.descriptor;
                    for property in descriptor.rows.properties.iter().filter(|property| !property.is_cached()) {
                        if is_needed(ColumnId::new(run, descriptor, Some(property))) {
                            property.read(&reader.container, &descriptor.user_offsets)?;
                            if read_properties.insert(property.index) {
                                reader.read_look_up_structures(property.index)?;
                            }
                        }
                    }
                }
            }
        }
        Ok(true)
    }
}
