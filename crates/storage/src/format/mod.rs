//! The encodings that runs, slices and manifests share.

mod ascending;
mod cells;
mod code_set;
mod container;
mod container_file;
mod id;
mod id_columns;
mod id_pages;
mod id_sources;
mod layout;
mod pages;
mod property;
mod property_writer;
mod rows;
mod stored;
#[cfg(test)]
mod tests;
mod texts;
mod uuids;

pub(crate) use ascending::AscendingDescriptor;
pub(crate) use cells::{Cell, Cells, append_copies};
pub(crate) use code_set::{CodeMap, CodeSet, DictionaryMerger};
pub(crate) use container::{ColumnDescriptor, ContainerWriter, Magic, TAGGED_VERSION};
pub use container_file::get_thread_read_time;
pub(crate) use id::IdPool;
pub use id::StoredId;
pub use id_columns::StoredIds;
pub(crate) use id_columns::{IdColumns, IdsDescriptor};
pub(crate) use id_pages::{EventIds, IdEncoding, IdPage};
pub(crate) use layout::{Layout, LayoutDescriptor};
pub(crate) use pages::Pages;
pub use property::PropertyView;
pub(crate) use property::{ExpandedProperty, PropertyDescriptor};
pub(crate) use rows::{Dictionaries, PropertyIndexes, RowColumns, StoredProperty};
pub(crate) use stored::{Container, Footer, Retention, StoredContainer};
pub use texts::{CodeAutomaton, StoredText, TextBuffer};
pub(crate) use texts::{PlainTextsDescriptor, SortedTexts, TextOrder, TextSorter, Texts, TextsDescriptor, sort_texts};
pub use uuids::{IdBuffer, StyledUuid};
