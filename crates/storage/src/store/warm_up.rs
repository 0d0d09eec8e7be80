//! Fills the cache with the columns that scans are going to read.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use userseq_model::HashRange;
use xxhash_rust::xxh3::xxh3_64;

use super::layer::{Layer, LayerRun};
use super::windows::filter_recent_layers;
use super::{PreparedLoad, Store};
use crate::cache::Demand;
use crate::format::{PropertyDescriptor, Retention};
use crate::run::SectionDescriptor;
use crate::{Result, Run};

/// The columns of new runs that no scan is waiting for fill at most this percentage of the cache.
const MAX_SPARE_PERCENTAGE: usize = 85;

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

/// Bounds a warm-up of columns that scans may need.
#[derive(Clone, Copy, Debug)]
pub struct WarmUpBudget {
    /// The columns may displace unused ones that were warmed up with a lower priority, and no others.
    pub priority: u64,
    /// The size to which the cache may be filled.
    pub max_cache_bytes: usize,
}

/// The cached parts of a store's largest open layer.
#[derive(Default)]
struct CacheProfile {
    ranges: Vec<HashRange>,
    columns: BTreeSet<ColumnId>,
}

impl CacheProfile {
    /// Includes the columns that were used at `min_use_time` of the cache's clock or later; with 0, all cached ones.
    fn new(store: &Store, min_use_time: u64) -> Self {
        let mut profile = Self::default();
        let layer = store
            .list_stored_layers()
            .into_iter()
            .filter(Layer::is_open)
            .max_by_key(|layer| layer.estimate_visible_rows());
        for LayerRun { run, .. } in layer.iter().flat_map(|layer| &layer.runs) {
            for (info, block) in run.blocks().iter().zip(&run.footer.blocks) {
                let is_used = |section: &&SectionDescriptor| section.user_offsets.slot.was_used_since(min_use_time);
                let sections = Vec::from_iter(block.sections.get_decoded_sections().iter().filter(is_used));
                profile.ranges.extend(sections.first().map(|_| info.hash_range()));
                for section in sections {
                    let properties =
                        section.rows.properties.iter().filter(|property| property.was_used_since(min_use_time));
                    let properties = properties.map(Some).chain([None]);
                    profile.columns.extend(properties.map(|property| ColumnId::new(run, section, property)));
                }
            }
        }
        profile
    }
}

impl Store {
    /// Returns the cached columns that a scan has read at `min_use_time` of the cache's clock or later, which must not be 0.
    pub fn list_used_columns(&self, min_use_time: u64) -> BTreeSet<ColumnId> {
        CacheProfile::new(self, min_use_time).columns
    }

    /// Returns the columns that are cached for some users.
    pub fn list_cached_columns(&self) -> BTreeSet<ColumnId> {
        CacheProfile::new(self, 0).columns
    }

    /// Caches the parts of `load` that are cached of the store. If none is, it caches the users in `expected_ranges`,
    /// while there is room.
    pub fn warm_up_load(&self, load: &PreparedLoad, expected_ranges: &[HashRange]) -> Result<()> {
        let runs = load.list_runs();
        if self.warm_up_runs(&runs)? {
            self.announce_runs(&[], &runs);
            return Ok(());
        }
        self.read_columns(&runs, expected_ranges, Some(self.get_spare_budget()), |_| true).map(drop)
    }

    /// Caches `columns` of the users in `ranges`. Returns `false` if it stopped at the limits of `budget`.
    pub fn warm_up_ranges(
        &self,
        ranges: &[HashRange],
        columns: &BTreeSet<ColumnId>,
        budget: WarmUpBudget,
    ) -> Result<bool> {
        let runs = Vec::from_iter(self.list_stored_layers().into_iter().flat_map(|layer| layer.runs));
        self.read_columns(&runs, ranges, Some(budget), |column| columns.contains(&column))
    }

    /// Caches the parts of `runs` that scans are using of the store or, if they use none, those that are cached, while
    /// there is room. Returns whether there are any such parts.
    pub(super) fn warm_up_runs(&self, runs: &[LayerRun]) -> Result<bool> {
        let (CacheProfile { ranges, columns }, budget) =
            match CacheProfile::new(self, self.options.column_cache.get_stale_time()) {
                used if used.ranges.is_empty() => (CacheProfile::new(self, 0), Some(self.get_spare_budget())),
                used => (used, None),
            };
        self.read_columns(runs, &ranges, budget, |column| columns.contains(&column))?;
        Ok(!ranges.is_empty())
    }

    fn get_spare_budget(&self) -> WarmUpBudget {
        let capacity_bytes = self.options.column_cache.get_statistics().capacity_bytes;
        WarmUpBudget { priority: 0, max_cache_bytes: capacity_bytes / 100 * MAX_SPARE_PERCENTAGE }
    }

    /// Leaves out the old windows, which stay on disk until a query reads them.
    fn list_stored_layers(&self) -> Vec<Layer> {
        let state = self.state.lock();
        let layers = filter_recent_layers(state.iter_current_layers(), &self.options.window_layout);
        layers.filter(|layer| layer.is_flushed() && !layer.is_cached()).cloned().collect()
    }

    /// Reads the columns that pass `is_needed` in the blocks that intersect `ranges`. Without a `budget`, they displace
    /// all that are not in use. Returns `false` if it stopped for lack of room.
    fn read_columns(
        &self,
        runs: &[LayerRun],
        ranges: &[HashRange],
        budget: Option<WarmUpBudget>,
        is_needed: impl Fn(ColumnId) -> bool,
    ) -> Result<bool> {
        let demand = budget.map_or(Demand::Expected, |budget| Demand::Speculative(budget.priority));
        let max_cache_bytes = budget.map_or(usize::MAX, |budget| budget.max_cache_bytes);
        for LayerRun { run, .. } in runs.iter().filter(|run| run.run.is_cacheable()) {
            let block_indexes: BTreeSet<usize> =
                ranges.iter().flat_map(|range| run.find_block_indexes(*range)).collect();
            let mut read_properties = BTreeSet::new();
            for block_index in block_indexes {
                let reader = run.open_reader_with(Retention::Preloaded(demand));
                let block = reader.read_block(block_index)?;
                for section in
                    block.sections().filter(|section| is_needed(ColumnId::new(run, section.descriptor, None)))
                {
                    let SectionDescriptor { rows, user_offsets, .. } = section.descriptor;
                    let properties = rows.properties.iter();
                    let properties =
                        properties.filter(|property| is_needed(ColumnId::new(run, section.descriptor, Some(property))));
                    let columns = properties.clone().map(|property| &property.values).chain([&rows.timestamps]);
                    let missing_bytes =
                        columns.filter(|column| !column.is_loaded()).map(|column| column.get_byte_range().len());
                    let missing_bytes = missing_bytes.fold(0, usize::saturating_add);
                    if missing_bytes > 0 && !self.options.column_cache.make_room(missing_bytes, max_cache_bytes, demand)
                    {
                        return Ok(false);
                    }
                    block.user_hashes()?;
                    section.user_indexes()?;
                    section.user_offsets()?;
                    section.first_timestamps()?;
                    section.last_timestamps()?;
                    section.timestamps()?;
                    section.read_time_samples()?;
                    for property in properties {
                        property.read(&reader.container, user_offsets)?;
                        if read_properties.insert(property.index) {
                            reader.read_look_up_structures(property.index)?;
                        }
                    }
                }
            }
        }
        Ok(true)
    }
}
