//! Holds the part of a buffered response that exceeds its memory budget, in a file without a name.
//!
//! A purge does not wait for such a file, so it is encrypted with a key that exists only in memory.

use std::collections::VecDeque;
use std::fmt::Display;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use aws_lc_rs::aead::{AES_128_GCM, Aad, Nonce, RandomizedNonceKey};
use bytes::Bytes;
use tokio::fs::File;
use tokio::io::{AsyncReadExt, AsyncSeekExt, AsyncWriteExt};
use userseq_model::{Error, ErrorCode, Result};

pub(super) struct ResponseFile {
    file: File,
    key: RandomizedNonceKey,
    /// The nonce and the encrypted length of each unread chunk.
    chunks: VecDeque<(Nonce, usize)>,
    byte_count: u64,
    /// The sum of `byte_count` over all files of this node.
    total_bytes: Arc<AtomicU64>,
}

impl ResponseFile {
    pub fn create(directory: &Path, total_bytes: Arc<AtomicU64>) -> Result<Self> {
        let file = File::from_std(tempfile::tempfile_in(directory).map_err(convert_error)?);
        let mut key_bytes = [0; 16];
        aws_lc_rs::rand::fill(&mut key_bytes).map_err(convert_error)?;
        let key = RandomizedNonceKey::new(&AES_128_GCM, &key_bytes).map_err(convert_error)?;
        Ok(Self { file, key, chunks: VecDeque::new(), byte_count: 0, total_bytes })
    }

    /// Fails if all files would take over a quarter of the space that is free without them: with `too_large` if the
    /// `excess_bytes` of the response over the whole memory budget would, and otherwise with `overloaded`.
    pub async fn append_chunk(&mut self, chunk: &[u8], excess_bytes: u64, available_bytes: u64) -> Result<()> {
        let previous_total = self.total_bytes.fetch_add(chunk.len() as u64, Ordering::Relaxed);
        self.byte_count += chunk.len() as u64;
        let limit = available_bytes.saturating_add(previous_total) / 4;
        if previous_total + chunk.len() as u64 > limit {
            let code = if excess_bytes > limit { ErrorCode::TooLarge } else { ErrorCode::Overloaded };
            return Err(Error::new(code, format!("this node's disk buffers at most {limit} bytes of responses")));
        }
        let mut content = chunk.to_vec();
        let nonce = self.key.seal_in_place_append_tag(Aad::empty(), &mut content).map_err(convert_error)?;
        self.chunks.push_back((nonce, content.len()));
        self.file.write_all(&content).await.map_err(convert_error)
    }

    /// Reports any error of the last write, and moves to the start of the file.
    pub async fn finish_writing(&mut self) -> Result<()> {
        self.file.flush().await.map_err(convert_error)?;
        self.file.rewind().await.map(drop).map_err(convert_error)
    }

    /// Returns `None` at the end of the file, and after an error, which leaves the response short of its length.
    pub async fn read_chunk(&mut self) -> Option<Bytes> {
        let (nonce, byte_count) = self.chunks.pop_front()?;
        let mut content = vec![0; byte_count];
        self.file.read_exact(&mut content).await.ok()?;
        Some(Bytes::copy_from_slice(self.key.open_in_place(nonce, Aad::empty(), &mut content).ok()?))
    }
}

impl Drop for ResponseFile {
    fn drop(&mut self) {
        self.total_bytes.fetch_sub(self.byte_count, Ordering::Relaxed);
    }
}

fn convert_error(error: impl Display) -> Error {
    Error::new(ErrorCode::Internal, format!("cannot buffer the response in a file: {error}"))
}
