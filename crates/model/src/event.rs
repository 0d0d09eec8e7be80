//! The row form of an event, for code where clarity matters more than speed.

use std::collections::BTreeMap;

use crate::{OwnedId, Timestamp, Value};

/// One event.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Event {
    /// The user; never generated.
    pub user_id: OwnedId,
    /// When the event happened.
    pub timestamp: Timestamp,
    /// The name of the event's type.
    pub event_type: String,
    /// The id that the producer gave, or a generated one.
    pub event_id: OwnedId,
    /// The non-null properties by name. The order of these maps is the order of events with generated ids.
    pub properties: BTreeMap<String, Value>,
}
