//! Everything that happened during a run.

use std::io::Write;
use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::Result;
use serde_json::json;
use userseq_formats::{Format, WriteOptions, encode_batches};
use userseq_model::{ErrorCode, Timestamp, format_timestamp};
use userseq_testkit::history::History;

/// Returns the wall time, which watermarks are compared with.
pub fn get_wall_time() -> Timestamp {
    SystemTime::now().duration_since(UNIX_EPOCH).expect("the clock is after 1970").as_micros() as Timestamp
}

/// The kind of a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Operation {
    Administration,
    LiveBatch,
    BulkLoad,
    Compaction,
    Query,
    Export,
}

/// A request that failed.
#[derive(Clone, Debug)]
pub struct Failure {
    pub operation: Operation,
    pub node: String,
    pub sent_at: Timestamp,
    pub failed_at: Timestamp,
    /// `None` if the node did not answer.
    pub code: Option<ErrorCode>,
    pub message: String,
}

/// A fault, from its injection until the cluster was healthy again.
#[derive(Clone, Debug)]
pub struct FaultWindow {
    pub name: &'static str,
    /// The URLs of the nodes that the fault hit.
    pub targets: Vec<String>,
    /// Whether loads and queries must continue on the other nodes.
    pub is_survivable: bool,
    pub started_at: Timestamp,
    /// When the targets were restarted or resumed.
    pub ended_at: Timestamp,
    pub recovered_at: Timestamp,
}

/// The record of one run.
#[derive(Default)]
pub struct Record {
    /// The writes and answers of each dataset.
    pub histories: Vec<History>,
    pub failures: Vec<Failure>,
    /// The faults that the checker injected itself.
    pub windows: Vec<FaultWindow>,
    /// The violations that were evident at once.
    pub violations: Vec<String>,
    /// What the procedures measured.
    pub notes: Vec<String>,
}

impl Record {
    /// Writes one JSON object per write, answer, failure and fault.
    pub fn write_json_lines(&self, mut output: impl Write) -> Result<()> {
        for (dataset, history) in self.histories.iter().enumerate() {
            for write in &history.writes {
                let rows = encode_batches(&write.batches, Format::Ndjson, &history.schema, WriteOptions::default())?;
                let replies =
                    write.acknowledgements.iter().map(|reply| (reply.sequence, format_timestamp(reply.received_at)));
                let line = json!({"dataset": dataset, "write": format!("{:?}", write.kind), "at": format_timestamp(write.sent_at),
                                  "acknowledgements": replies.collect::<Vec<_>>(), "rows": String::from_utf8(rows)?});
                writeln!(output, "{line}")?;
            }
            for read in &history.reads {
                let line = json!({"dataset": dataset, "query": read.query_json, "node": read.node, "at": format_timestamp(read.sent_at),
                                  "received_at": format_timestamp(read.received_at), "response": serde_json::to_string(&read.response)?});
                writeln!(output, "{line}")?;
            }
        }
        for failure in &self.failures {
            let line = json!({"failure": format!("{:?}", failure.operation), "node": failure.node, "at": format_timestamp(failure.sent_at),
                              "failed_at": format_timestamp(failure.failed_at), "code": failure.code, "message": failure.message});
            writeln!(output, "{line}")?;
        }
        for window in &self.windows {
            let [at, ended_at, recovered_at] =
                [window.started_at, window.ended_at, window.recovered_at].map(format_timestamp);
            let line = json!({"fault": window.name, "targets": window.targets, "at": at, "ended_at": ended_at, "recovered_at": recovered_at});
            writeln!(output, "{line}")?;
        }
        Ok(output.flush()?)
    }
}
