//! The encodings that runs, slices and manifests share.

mod columns;
mod container;
mod container_file;
mod ids;
mod rows;
mod stored;
mod uuids;

pub use columns::Dictionary;
pub(crate) use columns::TextsDescriptor;
pub(crate) use container::{ColumnDescriptor, ContainerWriter, Magic};
pub(crate) use ids::IdsDescriptor;
pub use ids::{EventIds, StoredIds};
pub use rows::PropertyView;
pub(crate) use rows::{Dictionaries, PropertyDescriptor, RowColumns, StoredProperty};
pub(crate) use stored::{Container, Retention, StoredContainer};
pub use uuids::{IdBuffer, Uuids};
