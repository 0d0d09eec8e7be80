//! Splits a history into pieces that each fit into a request.

use std::mem::take;

use super::WriteHistory;
use crate::split_map;

/// A file takes up to 250 bytes of JSON, and an event type 7 kB.
const MAX_PIECE_FILE_COUNT: usize = 2_000;
const MAX_PIECE_TYPE_COUNT: usize = 64;

impl WriteHistory {
    /// Returns pieces of under 1 MiB of JSON, whose merge is `self`. There is only one unless the history is large.
    pub fn split(mut self) -> Vec<Self> {
        let mut loaded = take(&mut self.loaded).split(MAX_PIECE_TYPE_COUNT);
        let live = take(&mut self.live).split(MAX_PIECE_TYPE_COUNT);
        let mut files = split_map(take(&mut self.files), MAX_PIECE_FILE_COUNT);
        (self.loaded, self.files) = (loaded.next().unwrap_or_default(), files.next().unwrap_or_default());
        let mut pieces = vec![self];
        pieces.extend(loaded.map(|loaded| Self { loaded, ..Self::default() }));
        pieces.extend(live.map(|live| Self { live, ..Self::default() }));
        pieces.extend(files.map(|files| Self { files, ..Self::default() }));
        pieces
    }
}
