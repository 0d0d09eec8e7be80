//! Gives the runs of a scan the [derived fields](DerivedField) of its query, as properties like the stored ones.

mod functions;
mod lookup_table;
mod mappings;

use std::sync::Arc;

use userseq_model::query::{Derivation, DerivedField, FIRST_DERIVED_INDEX, Field};
use userseq_model::{Error, ErrorCode, HashRange, Table};
use userseq_storage::{DerivedProperty, DerivedSource, FunctionInput, RunReader, Snapshot, ValueFunction};

use self::functions::{Buckets, Extract};
use self::lookup_table::LookupColumn;
pub use self::lookup_table::LookupTable;
pub(crate) use self::mappings::UnitMappings;
use self::mappings::{is_pinned_per_unit, pin_mappings};
use crate::memory::charge_growth;
use crate::tasks::Tasks;
use crate::{ScanError, ScanRequest};

/// The rows of a table, as a scan needs them.
#[derive(Clone, Debug)]
pub enum TableRows {
    /// All rows of a lookup table.
    Lookup(Arc<LookupTable>),
    /// Snapshots of a user table that cover the whole hash range of each scanned snapshot.
    Users(Vec<Snapshot>),
}

type Inputs = Vec<(Snapshot, HashRange)>;

/// Returns `inputs` with the derived fields of `request`, and readers that keep their mappings in memory. Those stay
/// charged until the scan ends. A sequential scan leaves most of them to [`UnitMappings`].
pub(crate) fn derive_fields(
    tasks: Tasks,
    request: &ScanRequest,
    inputs: &[(Snapshot, HashRange)],
) -> Result<(Inputs, Vec<RunReader>), ScanError> {
    let mut properties = Vec::new();
    for derived in &request.parse_query()?.derived_fields {
        properties.push((derived.field.name.as_str(), Arc::new(define_property(derived, request, &properties)?)));
    }
    if properties.is_empty() {
        return Ok((inputs.to_vec(), Vec::new()));
    }
    let inputs =
        Vec::from_iter(inputs.iter().map(|(snapshot, range)| (snapshot.derive_properties(&properties), *range)));
    let views = inputs.iter().flat_map(|(snapshot, range)| {
        snapshot.runs().iter().filter(|view| view.hash_range().intersect(*range).is_some())
    });
    let mut addresses = foldhash::HashSet::default();
    let runs = views.map(|view| view.run().clone()).filter(|run| !is_pinned_per_unit(tasks.control, run));
    let runs = Vec::from_iter(runs.filter(|run| addresses.insert(Arc::as_ptr(run))));
    let indexes = 0..runs.len();
    let is_parallel = runs.iter().filter(|run| run.has_unprepared_properties()).count() > 1;
    let prepare_run = move |index: usize| pin_mappings(&runs[index]).map(|(reader, _)| reader);
    let readers = tasks.map_indexes(indexes, is_parallel, prepare_run)?.into_iter().collect::<Result<_, _>>()?;
    Ok((inputs, readers))
}

/// `earlier_properties` are those of the query's earlier derived fields.
fn define_property(
    DerivedField { field, derivation }: &DerivedField,
    request: &ScanRequest,
    earlier_properties: &[(&str, Arc<DerivedProperty>)],
) -> Result<DerivedProperty, Error> {
    let define_function = |name: String, source: &Field, function: Arc<dyn ValueFunction>| {
        let (input_id, input) = match source.property_index {
            None => (source.name.clone(), FunctionInput::EventType),
            Some(index @ ..FIRST_DERIVED_INDEX) => (index.to_string(), FunctionInput::Stored(index)),
            Some(index) => {
                let id = &earlier_properties[index - FIRST_DERIVED_INDEX].1.id;
                (id.clone(), FunctionInput::Derived(id.clone()))
            }
        };
        (format!("{name} of {input_id}"), DerivedSource::Function(input, function), false)
    };
    let table_rows = derivation.find_table().map(|table| find_rows(request, table)).transpose()?;
    let (id, source, has_extensions) = match (derivation, table_rows) {
        (Derivation::Extract { source, regex }, _) => {
            define_function(format!("extract {:?}", regex.as_str()), source, Arc::new(Extract::new(regex)))
        }
        (Derivation::Buckets { source, bounds }, _) => {
            define_function(format!("buckets {bounds:?}"), source, Arc::new(Buckets::new(bounds)))
        }
        (Derivation::Lookup { table, key, column_index }, Some(TableRows::Lookup(rows))) => {
            let alias_index = rows.find_aliases(key.property_type);
            let alias_index = alias_index.map_err(|error| error.with_context(format!("table {:?}", table.name)))?;
            let column = Arc::new(LookupColumn { table: rows.clone(), column_index: *column_index, alias_index });
            let (id, source, _) = define_function(format!("column {column_index} of {:?}", table.version), key, column);
            (id, source, rows.has_extensions(*column_index))
        }
        (&Derivation::UserAttribute { ref table, column_index }, Some(TableRows::Users(snapshots))) => {
            let runs = Vec::from_iter(snapshots.iter().flat_map(Snapshot::runs).cloned());
            let has_extensions =
                column_index.is_some_and(|index| runs.iter().any(|view| view.run().has_extensions(index)));
            let id = format!("attribute {column_index:?} of {:?}", table.version);
            (id, DerivedSource::UserTable { runs, property_index: column_index }, has_extensions)
        }
        _ => unreachable!("the rows of a table are of its kind"),
    };
    Ok(DerivedProperty { id, property_type: field.property_type, has_extensions, source, charge_memory: charge_growth })
}

fn find_rows<'a>(request: &'a ScanRequest, table: &Arc<Table>) -> Result<&'a TableRows, Error> {
    let rows = request.tables().iter().zip(request.table_rows.iter()).find(|(other, _)| *other == table);
    let create_error = || Error::new(ErrorCode::Internal, format!("the scan lacks the rows of table {:?}", table.name));
    rows.map(|(_, rows)| rows).ok_or_else(create_error)
}
