//! Counts the messages that a node exchanges with others.

/// The requests and responses of one service. Calls of a node to itself are not counted.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Traffic {
    /// To other nodes.
    pub sent: Volume,
    /// From other nodes.
    pub received: Volume,
}

/// The messages of one direction.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Volume {
    /// Their number.
    pub message_count: u64,
    /// Their size, without the transport's framing.
    pub byte_count: u64,
}

impl Volume {
    pub(crate) fn add_message(&mut self, message: &[u8]) {
        self.message_count += 1;
        self.byte_count += message.len() as u64;
    }
}
