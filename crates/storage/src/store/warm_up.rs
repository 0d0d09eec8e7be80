//! Fills the cache with the columns of new runs that scans are going to read, before the runs become visible.

use std::collections::BTreeSet;

use userseq_model::HashRange;

use super::layer::{Layer, LayerRun};
use super::{PreparedLoad, Store};
use crate::run::SectionDescriptor;
use crate::{Result, Section};

/// Columns that no scan has asked for fill at most this percentage of the cache.
const MAX_SPECULATIVE_PERCENTAGE: usize = 85;

/// The parts of a store that are cached.
#[derive(Default)]
struct CacheProfile {
    /// Those of the cached blocks of the largest layer.
    ranges: Vec<HashRange>,
    /// Each cached event type, alone and with the index of each cached property.
    columns: BTreeSet<(String, Option<usize>)>,
}

impl CacheProfile {
    fn new(layer: &Layer) -> Self {
        let mut profile = Self::default();
        for LayerRun { run, .. } in &layer.runs {
            let mut columns = BTreeSet::new();
            for (info, block) in run.blocks().iter().zip(&run.footer.blocks) {
                let sections = Vec::from_iter(block.sections.iter().filter(|section| section.user_offsets.is_cached()));
                profile.ranges.extend(sections.first().map(|_| info.hash_range()));
                for section in sections {
                    let properties = section.rows.properties.iter().filter(|property| property.is_cached());
                    let indexes = properties.map(|property| Some(property.index)).chain([None]);
                    columns.extend(indexes.map(|index| (section.type_code as usize, index)));
                }
            }
            profile.columns.extend(columns.into_iter().map(|(code, index)| (run.event_types()[code].clone(), index)));
        }
        profile
    }

    fn has_column(&self, section: Section, property_index: Option<usize>) -> bool {
        self.columns.contains(&(section.run().event_types()[section.type_code() as usize].clone(), property_index))
    }
}

impl Store {
    /// Caches the parts of `load` that are cached of the store. If none is, it caches the users in `expected_ranges`,
    /// while there is room.
    pub fn warm_up_load(&self, load: &PreparedLoad, expected_ranges: &[HashRange]) -> Result<()> {
        if self.warm_up_runs(&load.runs)? {
            return Ok(());
        }
        read_columns(&load.runs, expected_ranges, |_, _| self.has_cache_room())
    }

    /// Caches, of the users in `ranges`, the columns that are cached of any of `stores`, while there is room.
    pub fn warm_up_ranges(stores: &[&Self], ranges: &[HashRange]) -> Result<()> {
        let columns = stores.iter().flat_map(|store| store.read_cache_profile().columns).collect();
        let profile = CacheProfile { ranges: Vec::new(), columns };
        for store in stores {
            let runs = Vec::from_iter(store.list_stored_layers().into_iter().flat_map(|layer| layer.runs));
            read_columns(&runs, ranges, |section, index| store.has_cache_room() && profile.has_column(section, index))?;
        }
        Ok(())
    }

    fn has_cache_room(&self) -> bool {
        let statistics = self.options.column_cache.get_statistics();
        statistics.byte_count < statistics.capacity_bytes / 100 * MAX_SPECULATIVE_PERCENTAGE
    }

    fn list_stored_layers(&self) -> Vec<Layer> {
        self.state
            .lock()
            .iter_current_layers()
            .filter(|layer| layer.is_flushed() && !layer.is_cached())
            .cloned()
            .collect()
    }

    fn read_cache_profile(&self) -> CacheProfile {
        self.list_stored_layers()
            .iter()
            .max_by_key(|layer| layer.estimate_visible_rows())
            .map(CacheProfile::new)
            .unwrap_or_default()
    }

    /// Caches the parts of `runs` that are cached of the store, and returns whether there are any such.
    pub(super) fn warm_up_runs(&self, runs: &[LayerRun]) -> Result<bool> {
        let profile = self.read_cache_profile();
        read_columns(runs, &profile.ranges, |section, property_index| profile.has_column(section, property_index))?;
        Ok(!profile.ranges.is_empty())
    }
}

/// Reads, in the blocks that intersect `ranges`, the sections and the properties that pass `is_needed`.
fn read_columns(
    runs: &[LayerRun],
    ranges: &[HashRange],
    is_needed: impl Fn(Section, Option<usize>) -> bool,
) -> Result<()> {
    for LayerRun { run, .. } in runs {
        let block_indexes: BTreeSet<usize> = ranges.iter().flat_map(|range| run.find_block_indexes(*range)).collect();
        let mut needed_properties = BTreeSet::new();
        for block_index in block_indexes {
            let reader = run.open_reader();
            let block = reader.read_block(block_index)?;
            for section in block.sections().filter(|section| is_needed(*section, None)) {
                block.user_hashes()?;
                section.user_indexes()?;
                section.user_offsets()?;
                section.first_timestamps()?;
                section.last_timestamps()?;
                section.timestamps()?;
                let SectionDescriptor { rows, user_offsets, .. } = section.descriptor;
                for property in rows.properties.iter().filter(|property| is_needed(section, Some(property.index))) {
                    property.read(&reader.container, user_offsets)?;
                    if needed_properties.insert(property.index) {
                        reader.read_look_up_structures(property.index)?;
                    }
                }
            }
        }
    }
    Ok(())
}
