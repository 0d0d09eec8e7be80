//! Holds the results that clients have not read yet.
//!
//! Invariant: results whose clients have stopped reading keep only a part of the query memory from other queries.

use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::SinkExt;
use parking_lot::Mutex;
use pgwire::api::results::Tag;
use pgwire::error::PgWireResult;
use pgwire::messages::PgWireBackendMessage;
use pgwire::messages::extendedquery::PortalSuspended;
use tokio::time::Instant;
use userseq_model::{Error, ErrorCode};
use userseq_sql::Rows;

use crate::Client;
use crate::encoding::RowEncoder;
use crate::errors::{convert_error, run_conversion};

/// A result that was read more recently stays open.
const MIN_IDLE_TIME: Duration = Duration::from_secs(5);

/// The unsent rows of one result.
pub(crate) struct Cursor {
    byte_count: usize,
    state: Mutex<State>,
}

enum State {
    /// With the time of the last read.
    Open(Box<RowEncoder>, Instant),
    Finished,
    Evicted,
}

/// The cursors of all connections to a node.
#[derive(Default)]
pub(crate) struct Cursors(Mutex<Vec<Weak<Cursor>>>);

impl Cursors {
    pub fn open_cursor(&self, rows: Rows, format_codes: &[i16]) -> PgWireResult<Arc<Cursor>> {
        let byte_count = rows.count_bytes();
        let state = State::Open(RowEncoder::new(rows, format_codes)?.into(), Instant::now());
        let (cursor, mut cursors) = (Arc::new(Cursor { byte_count, state: state.into() }), self.0.lock());
        if cursors.len() == cursors.capacity() {
            cursors.retain(|cursor| cursor.strong_count() > 0);
        }
        cursors.push(Arc::downgrade(&cursor));
        Ok(cursor)
    }

    /// Closes the largest idle cursor if the idle ones hold over `max_idle_bytes`. Returns whether it did.
    pub fn evict_cursor(&self, max_idle_bytes: usize) -> bool {
        let mut cursors = Vec::from_iter(self.0.lock().iter().filter_map(Weak::upgrade));
        cursors
            .retain(|cursor| matches!(*cursor.state.lock(), State::Open(_, time) if time.elapsed() >= MIN_IDLE_TIME));
        let is_over_limit = cursors.iter().map(|cursor| cursor.byte_count).sum::<usize>() > max_idle_bytes;
        let largest_cursor = cursors.iter().max_by_key(|cursor| cursor.byte_count).filter(|_| is_over_limit);
        largest_cursor.inspect(|cursor| *cursor.state.lock() = State::Evicted).is_some()
    }
}

impl Cursor {
    /// Sends at most `max_row_count` rows, and then the message that says whether more may follow.
    pub async fn send_rows(&self, client: &mut impl Client, max_row_count: usize) -> PgWireResult<()> {
        for row_count in 0..max_row_count {
            let Some(row) = self.take_row()? else {
                let tag = Tag::new("SELECT").with_rows(row_count);
                return Ok(client.feed(PgWireBackendMessage::CommandComplete(tag.into())).await?);
            };
            client.feed(row).await?;
        }
        Ok(client.feed(PgWireBackendMessage::PortalSuspended(PortalSuspended::new())).await?)
    }

    fn take_row(&self) -> PgWireResult<Option<PgWireBackendMessage>> {
        let mut state = self.state.lock();
        let row = match &mut *state {
            State::Open(encoder, read_time) => {
                *read_time = Instant::now();
                run_conversion(|| encoder.encode_row())?
            }
            State::Finished => None,
            State::Evicted => {
                let message = format!(
                    "the rest of the result was dropped, since it was not read for {MIN_IDLE_TIME:?} while other queries \
                     lacked memory; run the statement again"
                );
                return Err(convert_error(Error::new(ErrorCode::Overloaded, message), ""));
            }
        };
        if row.is_none() {
            *state = State::Finished;
        }
        Ok(row.map(PgWireBackendMessage::DataRow))
    }
}
