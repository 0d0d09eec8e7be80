//! A response, and its JSON, together with their share of the node's memory for queries.

use std::io::{self, Write};
use std::ops::{Deref, DerefMut};
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use userseq_engine::{MemoryPool, Reservation};
use userseq_model::query::QueryType;
use userseq_model::{Error, ErrorCode, QueryResponse, Result};

const MIN_JSON_CAPACITY: usize = 4096;

/// The response to a query. Its memory counts against the node's budget until it is dropped.
#[derive(Debug)]
pub struct Answer {
    pub(super) response: QueryResponse,
    pub(super) memory: Reservation,
}

/// An [`Answer`] on its way to another node.
#[derive(Serialize, Deserialize)]
pub(super) struct EncodedAnswer {
    json: Bytes,
    memory_bytes: usize,
}

/// Reserves its capacity before it grows.
struct JsonBuffer {
    bytes: Vec<u8>,
    memory: Reservation,
}

impl Answer {
    /// Returns the JSON of the response, which counts against the budget until it has been sent and dropped.
    pub fn encode_json(&self) -> Result<Bytes> {
        let mut buffer = JsonBuffer { bytes: Vec::new(), memory: self.memory.pool().reserve(0)? };
        serde_json::to_writer(&mut buffer, &self.response).map_err(|error| {
            let refusal = io::Error::from(error).downcast::<Error>();
            refusal
                .unwrap_or_else(|error| Error::new(ErrorCode::Internal, format!("cannot encode the response: {error}")))
        })?;
        Ok(Bytes::from_owner(buffer))
    }

    /// Returns the node's memory for queries.
    pub fn get_memory_pool(&self) -> &MemoryPool {
        self.memory.pool()
    }

    pub(super) fn encode(&self) -> Result<EncodedAnswer> {
        Ok(EncodedAnswer { json: self.encode_json()?, memory_bytes: self.memory.byte_count() })
    }

    pub(super) fn unwrap_or_clone(answer: Arc<Self>) -> Result<Self> {
        Arc::try_unwrap(answer).or_else(|answer| {
            let memory = answer.memory.pool().reserve(answer.memory.byte_count())?;
            Ok(Self { response: answer.response.clone(), memory })
        })
    }
}

impl EncodedAnswer {
    pub fn decode(self, query_type: QueryType, pool: &MemoryPool) -> Result<Answer> {
        let (_json_memory, memory) = (pool.reserve(self.json.len())?, pool.reserve(self.memory_bytes)?);
        Ok(Answer { response: QueryResponse::from_json(query_type, &String::from_utf8_lossy(&self.json))?, memory })
    }
}

impl Deref for Answer {
    type Target = QueryResponse;

    fn deref(&self) -> &QueryResponse {
        &self.response
    }
}

impl DerefMut for Answer {
    fn deref_mut(&mut self) -> &mut QueryResponse {
        &mut self.response
    }
}

impl JsonBuffer {
    #[cold]
    fn grow(&mut self, added_len: usize) -> io::Result<()> {
        let capacity = ((self.bytes.len() + added_len) * 3 / 2).max(MIN_JSON_CAPACITY);
        self.memory.resize(capacity).map_err(io::Error::other)?;
        self.bytes.reserve_exact(capacity - self.bytes.len());
        Ok(())
    }
}

impl Write for JsonBuffer {
    #[inline]
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.write_all(bytes).map(|()| bytes.len())
    }

    #[inline]
    fn write_all(&mut self, bytes: &[u8]) -> io::Result<()> {
        if self.bytes.len() + bytes.len() > self.bytes.capacity() {
            self.grow(bytes.len())?;
        }
        self.bytes.extend_from_slice(bytes);
        Ok(())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl AsRef<[u8]> for JsonBuffer {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}
