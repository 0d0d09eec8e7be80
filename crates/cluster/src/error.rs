//! The kinds of transient failure in a cluster.
//!
//! A client does the same for all of them, which is to retry, so it sees one code and the kind only in the message.

use std::time::Duration;

use userseq_model::{Error, ErrorCode, Sequence};
use userseq_runtime::{NodeId, Peer};

#[derive(Debug, thiserror::Error)]
pub(crate) enum ClusterError {
    #[error("the node is opening its stores")]
    Starting,
    #[error("the node shut down")]
    Shutdown,
    #[error("{address} is out of service: {reason}")]
    OutOfService { address: String, reason: String },
    #[error("the disk did not sync {file} within {timeout:?}")]
    SlowDisk { file: String, timeout: Duration },
    #[error("node {0} is not a member")]
    NotMember(NodeId),
    #[error("{peer} did not answer: {reason}")]
    NoAnswer { peer: Peer, reason: String },
    #[error("node {node_id} did not answer within {duration:.1?}, although most nodes did")]
    Straggler { node_id: NodeId, duration: Duration },
    #[error("download {0} has expired")]
    DownloadExpired(u64),
    #[error("download {0} cannot be read: {1}")]
    DownloadUnreadable(u64, std::io::Error),
    #[error("a replica has not applied sequence {0}")]
    ReplicaBehind(Sequence),
    #[error("the copy from node {node_id} is unusable: {reason}")]
    UnusableCopy { node_id: NodeId, reason: String },
    /// The nodes that were asked lack a file, a store or a pin.
    #[error("{0}")]
    MissingData(String),
    /// Too few of the nodes that an operation needs are up and ready.
    #[error("{0}")]
    TooFewNodes(String),
}

impl From<ClusterError> for Error {
    fn from(error: ClusterError) -> Self {
        Self::new(ErrorCode::PartitionUnavailable, error.to_string())
    }
}
