//! The encodings that runs, slices and manifests share.

mod columns;
mod container;
mod rows;

pub use columns::{Dictionary, StoredIds};
pub(crate) use columns::{IdsDescriptor, TextsDescriptor};
pub(crate) use container::{ColumnDescriptor, Container, ContainerWriter, Magic};
pub use rows::PropertyView;
pub(crate) use rows::{Dictionaries, PropertyDescriptor, RowColumns, StoredProperty};
