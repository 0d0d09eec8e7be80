//! Properties that are computed from a run's own, and then read like stored ones.
//!
//! [`Snapshot::derive_properties`] replaces each run by an *extended* run, which shares its columns and has more
//! properties. Their dictionaries and columns are computed on first use and kept in the column cache, so a scan needs no
//! code for them, and a repeated one pays nothing more than for a stored property.

mod mapping;
mod user_rows;

use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use userseq_model::query::{FIRST_DERIVED_INDEX, Scalar};
use userseq_model::{Amount, HashRange, PropertyType, TextColumn};

use self::mapping::Mapping;
use crate::format::{ColumnDescriptor, ExpandedProperty, LayoutDescriptor, PropertyDescriptor, Texts};
use crate::{CacheSlot, CacheValue, PropertyView, Result, Run, RunReader, RunView, Section, Snapshot};

/// How many derived columns, and how many combinations of them, a run remembers.
const MAX_CACHED_COUNT: usize = 32;

/// Maps the value of one property to that of another.
pub trait ValueFunction: Send + Sync {
    /// Returns the value for `input`, which is not null.
    fn apply<'a>(&'a self, input: Scalar<'a>) -> Scalar<'a>;

    /// Returns the ascending numbers from which on the value changes, if it is constant between them. A mapping then
    /// needs no entry for each distinct input.
    fn get_breakpoints(&self) -> Option<&[Amount]> {
        None
    }

    /// Returns the value for each of `texts`.
    fn apply_to_texts<'a>(&'a self, texts: &'a TextColumn) -> Vec<Scalar<'a>> {
        texts.iter().map(|text| self.apply(Scalar::Text(text))).collect()
    }
}

/// The definition of a derived property.
pub struct DerivedProperty {
    /// Properties with one id must have the same values.
    pub id: String,
    /// The type of the values.
    pub property_type: PropertyType,
    /// See [`Run::has_extensions`]. It may be true without need.
    pub has_extensions: bool,
    /// Where the values come from.
    pub source: DerivedSource,
    /// Is called often while the property is prepared for a run, with the bytes that this is about to take. It may unwind.
    pub charge_memory: fn(usize),
}

impl std::fmt::Debug for DerivedProperty {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(&self.id)
    }
}

/// Where the values of a derived property come from.
pub enum DerivedSource {
    /// Another value of the same event. Null gives null.
    Function(FunctionInput, Arc<dyn ValueFunction>),
    /// The row that has the event's user in a table.
    UserTable {
        /// The runs of the table. They must cover the hash range of the snapshot.
        runs: Vec<RunView>,
        /// The table's property. Without one, the value is whether there is a row.
        property_index: Option<usize>,
    },
}

/// The argument of a [`ValueFunction`].
pub enum FunctionInput {
    /// The event's type.
    EventType,
    /// The stored property at this index.
    Stored(usize),
    /// The derived property with this id.
    Derived(String),
}

impl Snapshot {
    /// Returns the snapshot with `properties`, each given with a name, at the indexes from [`FIRST_DERIVED_INDEX`] on.
    ///
    /// Calls with the same names and ids return the same runs while they can, for caches that go by their addresses.
    pub fn derive_properties(&self, properties: &[(&str, Arc<DerivedProperty>)]) -> Self {
        let mut definitions = Vec::new();
        let extend_view = |view: &RunView| {
            let run = view.run.extend(properties, view.hash_range);
            let columns = run.derived.columns.iter().zip(properties);
            definitions.extend(columns.map(|(column, (_, property))| column.retain_definition(property)));
            RunView { run, ..view.clone() }
        };
        let runs = self.runs.iter().map(extend_view).collect();
        Self { runs, _definitions: definitions.into(), ..self.clone() }
    }
}

/// The derived properties of a run.
#[derive(Debug, Default)]
pub(crate) struct DerivedColumns {
    /// Those of an extended run.
    columns: Vec<Arc<DerivedColumn>>,
    /// What was derived from a stored run.
    recent: Mutex<Recent>,
}

/// Each list ends with its most recently used item.
#[derive(Debug, Default)]
struct Recent {
    columns: Vec<((String, HashRange), Arc<DerivedColumn>)>,
    extended_runs: Vec<(ExtensionKey, Arc<Run>)>,
}

/// The name and the address of each column of an extended run.
type ExtensionKey = Vec<(String, usize)>;

fn get_or_insert_recent<K: PartialEq, V: Clone>(items: &mut Vec<(K, V)>, key: K, create: impl FnOnce() -> V) -> V {
    let value = items.iter().position(|item| item.0 == key).map_or_else(create, |index| items.remove(index).1);
    items.drain(..(items.len() + 1).saturating_sub(MAX_CACHED_COUNT));
    items.push((key, value.clone()));
    value
}

/// One derived property of the users of a run in `hash_range`.
#[derive(Debug)]
pub(crate) struct DerivedColumn {
    id: String,
    property_type: PropertyType,
    pub has_extensions: bool,
    hash_range: HashRange,
    /// The snapshots that use the column keep this alive. A run must not, since it may outlive a table.
    definition: Mutex<Weak<DerivedProperty>>,
    mapping: CacheSlot<Mapping>,
    /// In the order of the run's sections.
    sections: Vec<DerivedSection>,
}

#[derive(Debug)]
struct DerivedSection {
    first_entry: usize,
    /// The number of users in the earlier blocks.
    first_user: usize,
    /// Has no stored values, only the slots of the computed ones.
    descriptor: PropertyDescriptor,
    entry_values: CacheSlot<ExpandedProperty>,
}

impl DerivedColumn {
    fn new(run: &Run, property: &DerivedProperty, hash_range: HashRange) -> Self {
        let (mut sections, mut first_user) = (Vec::new(), 0);
        for (block, info) in run.footer.blocks.iter().zip(run.blocks()) {
            sections.extend(block.sections.iter().map(|section| {
                let [values, validity] = [0, 0].map(|value| ColumnDescriptor::constant(0, value));
                let descriptor =
                    PropertyDescriptor::new(FIRST_DERIVED_INDEX, LayoutDescriptor::PerRow, values, validity);
                DerivedSection {
                    first_entry: section.first_entry,
                    first_user,
                    descriptor,
                    entry_values: CacheSlot::default(),
                }
            }));
            first_user += info.user_count;
        }
        let (id, &DerivedProperty { property_type, has_extensions, .. }) = (property.id.clone(), property);
        let (definition, mapping) = Default::default();
        Self { id, property_type, has_extensions, hash_range, definition, mapping, sections }
    }

    /// Returns the definition that the column uses from now on: `property`, unless an equivalent one is still alive.
    fn retain_definition(&self, property: &Arc<DerivedProperty>) -> Arc<DerivedProperty> {
        let mut weak_definition = self.definition.lock();
        let definition = weak_definition.upgrade().unwrap_or_else(|| property.clone());
        *weak_definition = Arc::downgrade(&definition);
        definition
    }

    fn get_definition(&self) -> Arc<DerivedProperty> {
        self.definition.lock().upgrade().expect("a reader holds the snapshot that has the derived property")
    }

    fn find_section(&self, section: Section) -> &DerivedSection {
        &self.sections[self.sections.partition_point(|other| other.first_entry < section.descriptor.first_entry)]
    }

    fn read_mapping<'a>(&self, run: &'a RunReader) -> Result<&'a Mapping> {
        run.container.get_or_compute(&self.mapping, |_| Mapping::build(run, &self.get_definition(), self.hash_range))
    }

    /// Returns the sorted strings of the property in `run`.
    pub fn read_texts<'a>(&self, run: &'a RunReader) -> Result<Texts<'a>> {
        Ok(self.read_mapping(run)?.get_texts())
    }

    /// Returns the slots in which `section` caches what it computes from the property.
    pub fn get_descriptor(&self, section: Section) -> &PropertyDescriptor {
        &self.find_section(section).descriptor
    }

    /// See [`Section::property`].
    pub fn read_rows<'a>(&self, section: Section<'a>) -> Result<PropertyView<'a>> {
        let derived = self.find_section(section);
        let compute = |_: &_| match self.list_entry_outputs(section, derived)? {
            Some(outputs) => Ok(self.read_mapping(section.run)?.encode_entries(outputs, section.user_offsets()?)),
            None => {
                let (mapping, input) = (self.read_mapping(section.run)?, self.find_input_index(section.run));
                Ok(mapping.encode(mapping.map_values(section.property(input.expect("other inputs are per entry"))?)))
            }
        };
        Ok(section.run.container.get_or_compute(&derived.descriptor.expanded, compute)?.as_view())
    }

    /// See [`Section::read_entry_property`].
    pub fn read_entries<'a>(&self, section: Section<'a>) -> Result<Option<PropertyView<'a>>> {
        if let Some(index) = self.find_input_index(section.run)
            && section.read_entry_values(index)?.is_none()
        {
            return Ok(None);
        }
        let derived = self.find_section(section);
        let compute = |_: &_| {
            let outputs = self.list_entry_outputs(section, derived)?.expect("the input is per entry");
            Ok(self.read_mapping(section.run)?.encode(outputs))
        };
        Ok(Some(section.run.container.get_or_compute(&derived.entry_values, compute)?.as_view()))
    }

    /// Returns the index in `run` of the property that the values are a function of, if any.
    fn find_input_index(&self, run: &Run) -> Option<usize> {
        match &self.get_definition().source {
            DerivedSource::Function(input, _) => run.find_input_index(input),
            DerivedSource::UserTable { .. } => None,
        }
    }

    /// Returns the output of each entry of `section`, unless the rows of an entry may differ.
    fn list_entry_outputs(&self, section: Section, derived: &DerivedSection) -> Result<Option<Vec<i64>>> {
        let mapping = self.read_mapping(section.run)?;
        Ok(match (self.find_input_index(section.run), &self.get_definition().source) {
            (Some(index), _) => section.read_entry_values(index)?.map(|values| mapping.map_values(values)),
            (None, DerivedSource::Function(..)) => {
                Some(vec![mapping.get_output(section.type_code() as usize); section.entry_count()])
            }
            (None, DerivedSource::UserTable { .. }) => {
                Some(mapping.map_indexes(section.user_indexes()?, derived.first_user))
            }
        })
    }
}

impl Run {
    fn extend(&self, properties: &[(&str, Arc<DerivedProperty>)], hash_range: HashRange) -> Arc<Self> {
        let mut recent = self.derived.recent.lock();
        let columns = Vec::from_iter(properties.iter().map(|(_, property)| {
            let create_column = || Arc::new(DerivedColumn::new(self, property, hash_range));
            get_or_insert_recent(&mut recent.columns, (property.id.clone(), hash_range), create_column)
        }));
        let names = properties.iter().map(|(name, _)| (*name).to_owned());
        let key = names.zip(columns.iter().map(|column| Arc::as_ptr(column).addr())).collect();
        let create_run = || Arc::new(self.with_derived_columns(DerivedColumns { columns, recent: Mutex::default() }));
        get_or_insert_recent(&mut recent.extended_runs, key, create_run)
    }

    /// Returns the property at `property_index`, if it is a derived one.
    #[inline]
    pub(crate) fn find_derived_column(&self, property_index: usize) -> Option<&DerivedColumn> {
        Some(&self.derived.columns[property_index.checked_sub(FIRST_DERIVED_INDEX)?])
    }

    /// Returns the type of the values that the run has for a property, stored or derived.
    pub(crate) fn get_value_type(&self, property_index: usize) -> PropertyType {
        let stored_type = self.footer.dictionaries.get_stored_type(property_index);
        self.find_derived_column(property_index).map_or(stored_type, |column| column.property_type)
    }

    fn find_input_index(&self, input: &FunctionInput) -> Option<usize> {
        match input {
            FunctionInput::EventType => None,
            FunctionInput::Stored(index) => Some(*index),
            FunctionInput::Derived(id) => {
                let offset = self.derived.columns.iter().position(|column| column.id == *id);
                Some(FIRST_DERIVED_INDEX + offset.expect("the input of a derived property is derived with it"))
            }
        }
    }

    /// Returns the number of derived properties that the run was extended by.
    pub fn count_derived_properties(&self) -> usize {
        self.derived.columns.len()
    }

    /// Returns whether [`RunReader::prepare_derived_property`] has work to do.
    pub fn has_unprepared_properties(&self) -> bool {
        self.derived.columns.iter().any(|column| !column.mapping.is_loaded())
    }
}

impl RunReader {
    /// Does the work for the derived property at `offset` that concerns the whole run, and returns the bytes that this
    /// reader then keeps in memory. Readers otherwise do it on demand, while the other readers of the run wait.
    pub fn prepare_derived_property(&self, offset: usize) -> Result<usize> {
        Ok(self.derived.columns[offset].read_mapping(self)?.byte_count())
    }
}
