//! Reads the entries of maps and key-value lists as columns with dotted names, by the rules of NDJSON.
//!
//! Only the rows tell which keys an input has, and a key may have another type in each row, so these columns are read by row.

use std::ops::Range;

use arrow_array::cast::AsArray;
use arrow_array::{Array, ArrayRef, RecordBatch, StructArray};
use arrow_buffer::NullBuffer;
use arrow_schema::{DataType, Field};
use foldhash::HashMap;

use super::{ArrowColumn, get_header};
use crate::limits::MAX_COLUMN_COUNT;
use crate::names::ColumnNames;
use crate::parse::Cell;

/// The members of a value of Google Analytics, of which one is not null.
const TYPED_MEMBERS: [&str; 4] = ["string_value", "int_value", "float_value", "double_value"];
/// The time at which Google Analytics set a user property. It is not read.
const IGNORED_MEMBER: &str = "set_timestamp_micros";

/// Returns whether `field` is a map or a key-value list that no option drops.
pub(crate) fn has_entries(field: &Field, names: &ColumnNames) -> bool {
    is_entry_list(field.data_type()) && !names.is_object_dropped(field.name())
}

fn is_entry_list(data_type: &DataType) -> bool {
    let (DataType::List(item) | DataType::LargeList(item)) = data_type else {
        return matches!(data_type, DataType::Map(..));
    };
    matches!(item.data_type(), DataType::Struct(members)
        if members.len() == 2 && members.find("key").is_some() && members.find("value").is_some())
}

/// The values of an entry, or of a part of it.
enum Values {
    Plain(ArrowColumn),
    /// The members of [`TYPED_MEMBERS`] that the struct has.
    Typed(Vec<ArrowColumn>),
    Members(Vec<(String, Values)>),
    Entries(Box<EntryList>),
}

impl Values {
    fn new(field: &Field, array: &ArrayRef) -> Result<Self, String> {
        if is_entry_list(array.data_type()) {
            return Ok(Self::Entries(Box::new(EntryList::new(array)?)));
        }
        let Some(members) = array.as_struct_opt() else { return ArrowColumn::new(field, array).map(Self::Plain) };
        // This makes a member null wherever its struct is.
        let (fields, arrays) = members.flatten();
        let is_typed = |field: &Field| TYPED_MEMBERS.contains(&field.name().as_str());
        let members = fields.iter().zip(&arrays);
        if fields.iter().all(|field| is_typed(field) || field.name() == IGNORED_MEMBER) {
            let columns = members.filter(|(field, _)| is_typed(field)).map(|(it, array)| ArrowColumn::new(it, array));
            return columns.collect::<Result<_, _>>().map(Self::Typed);
        }
        let members = members.map(|(field, array)| Ok((field.name().clone(), Self::new(field, array)?)));
        members.collect::<Result<_, _>>().map(Self::Members)
    }
}

/// A column whose every row is a list of entries.
struct EntryList {
    offsets: Vec<usize>,
    row_nulls: Option<NullBuffer>,
    keys: ArrowColumn,
    values: Values,
}

impl EntryList {
    /// The type of `array` satisfies [`is_entry_list`].
    fn new(array: &ArrayRef) -> Result<Self, String> {
        let (offsets, entries): (Vec<usize>, &StructArray) = match array.data_type() {
            DataType::Map(..) => (convert_offsets(array.as_map().offsets()), array.as_map().entries()),
            DataType::List(_) => {
                (convert_offsets(array.as_list::<i32>().offsets()), array.as_list::<i32>().values().as_struct())
            }
            _ => (convert_offsets(array.as_list::<i64>().offsets()), array.as_list::<i64>().values().as_struct()),
        };
        // A slice of a list shares the entries of all its rows.
        let (start, end) = (offsets[0], offsets[offsets.len() - 1]);
        let (fields, arrays) = entries.slice(start, end - start).flatten();
        // The members of a map have any names, and its key comes first.
        let key_index = usize::from(!matches!(array.data_type(), DataType::Map(..)) && fields[1].name() == "key");
        Ok(Self {
            offsets: offsets.iter().map(|offset| offset - start).collect(),
            row_nulls: array.logical_nulls(),
            keys: ArrowColumn::new(&fields[key_index], &arrays[key_index])?,
            values: Values::new(&fields[1 - key_index], &arrays[1 - key_index])?,
        })
    }

    fn get_entry_range(&self, row: usize) -> Range<usize> {
        let is_null = self.row_nulls.as_ref().is_some_and(|nulls| nulls.is_null(row));
        if is_null { 0..0 } else { self.offsets[row]..self.offsets[row + 1] }
    }
}

fn convert_offsets<T: arrow_buffer::ArrowNativeType>(offsets: &[T]) -> Vec<usize> {
    offsets.iter().map(|offset| offset.as_usize()).collect()
}

/// The columns of one record batch for which [`has_entries`] holds.
pub(crate) struct EntryColumns(Vec<(String, EntryList)>);

impl EntryColumns {
    pub(crate) fn new(batch: &RecordBatch, names: &ColumnNames) -> Result<Self, String> {
        let columns = batch.schema_ref().fields().iter().zip(batch.columns());
        let lists = columns.filter(|(field, _)| has_entries(field, names)).map(|(field, array)| {
            let list = EntryList::new(array).map_err(|cause| format!("column {:?}: {cause}", field.name()))?;
            Ok((field.name().clone(), list))
        });
        lists.collect::<Result<_, _>>().map(Self)
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns a reader of the rows of `batch`, from which these columns are.
    pub(crate) fn create_reader<'a>(&'a self, batch: &RecordBatch, names: &'a ColumnNames) -> EntryReader<'a> {
        let (header, indexes) = (get_header(batch.schema_ref()), HashMap::default());
        EntryReader { columns: self, names, header, indexes, cells: Vec::new(), path: String::new() }
    }
}

/// The entries of one row at a time.
pub(crate) struct EntryReader<'a> {
    columns: &'a EntryColumns,
    names: &'a ColumnNames,
    /// The batch's columns, followed by the names of the entries so far.
    pub header: Vec<String>,
    /// The index in `header` of each entry's name.
    indexes: HashMap<String, usize>,
    /// The values of the current row's entries, each with its index in `header`.
    pub cells: Vec<(usize, Cell<'a>)>,
    /// The dotted name of the current value.
    path: String,
}

impl<'a> EntryReader<'a> {
    /// Makes `row` the current one. It fails if the row has an entry without a key, or exceeds a limit.
    #[inline]
    pub(crate) fn read_row(&mut self, row: usize) -> Result<(), String> {
        self.cells.clear();
        for (name, list) in &self.columns.0 {
            name.clone_into(&mut self.path);
            self.add_entries(list, row).map_err(|cause| format!("column {name:?}: {cause}"))?;
        }
        Ok(())
    }

    fn add_entries(&mut self, list: &'a EntryList, row: usize) -> Result<(), String> {
        list.get_entry_range(row).try_for_each(|index| {
            let key = list.keys.get_cell(index).to_text().map_err(|problem| format!("invalid key: {problem}"))?;
            self.add_member(&key.ok_or("an entry has no key")?, &list.values, index)
        })
    }

    /// Adds the value at `index`, which has `name` within the current path.
    fn add_member(&mut self, name: &str, values: &'a Values, index: usize) -> Result<(), String> {
        let prefix_length = self.path.len();
        self.path.extend([".", name]);
        match values {
            Values::Plain(column) => self.add_cell(column.get_cell(index))?,
            Values::Typed(columns) => {
                let cells = columns.iter().map(|column| column.get_cell(index));
                cells.filter(|cell| !matches!(cell, Cell::Null)).try_for_each(|cell| self.add_cell(cell))?;
            }
            // The header shows that the input has the object that an option names.
            _ if self.names.is_object_dropped(&self.path) => self.add_cell(Cell::Null)?,
            Values::Members(members) => {
                members.iter().try_for_each(|(name, values)| self.add_member(name, values, index))?;
            }
            Values::Entries(list) => self.add_entries(list, index)?,
        }
        self.path.truncate(prefix_length);
        Ok(())
    }

    fn add_cell(&mut self, cell: Cell<'a>) -> Result<(), String> {
        let column_index = self.indexes.get(&self.path).copied().unwrap_or_else(|| {
            self.indexes.insert(self.path.clone(), self.header.len());
            self.header.push(self.path.clone());
            self.header.len() - 1
        });
        self.cells.push((column_index, cell));
        if self.header.len().max(self.cells.len()) > MAX_COLUMN_COUNT {
            return Err(format!(
                "the keys exceed the limit of {MAX_COLUMN_COUNT} columns; drop it with --rename COLUMN="
            ));
        }
        Ok(())
    }
}
