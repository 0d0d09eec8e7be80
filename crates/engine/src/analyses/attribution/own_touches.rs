//! Tells which conversions are also touches, in time that does not grow with the pieces of a bot.

use std::ops::Range;

use super::tier::{Conversion, ConversionBatch};
use crate::scan::Piece;

/// Up to this many pieces cost less to search than to look up.
const MAX_SEARCHED_PIECE_COUNT: usize = 8;

pub(super) struct OwnTouches<'a> {
    batch: ConversionBatch<'a>,
    touch_pieces: &'a [Piece<'a>],
    /// Per piece of the conversions: the pieces of the touches in its section. It is empty if those are few in all.
    section_pieces: Vec<Vec<&'a Piece<'a>>>,
}

impl<'a> OwnTouches<'a> {
    /// Looks among the touches of the classes with the indexes `classes`.
    pub fn new(batch: ConversionBatch<'a>, classes: Range<usize>) -> Self {
        let (touch_pieces, mut section_pieces) = (batch.get_touches(classes).pieces, Vec::new());
        if touch_pieces.len() > MAX_SEARCHED_PIECE_COUNT && batch.conversions.len() > MAX_SEARCHED_PIECE_COUNT {
            let mut sorted_pieces = Vec::from_iter(touch_pieces);
            sorted_pieces.sort_unstable_by_key(|piece| piece.source.section_id);
            section_pieces.extend(batch.conversion_series.pieces.iter().map(|piece| {
                let id = piece.source.section_id;
                let later_pieces =
                    &sorted_pieces[sorted_pieces.partition_point(|other| other.source.section_id < id)..];
                later_pieces.iter().copied().take_while(|other| other.source.section_id == id).collect()
            }));
        }
        Self { batch, touch_pieces, section_pieces }
    }

    /// Returns whether `conversion` matches the touches, whatever its window.
    #[inline]
    pub fn contains(&self, conversion: &Conversion) -> bool {
        let event = self.batch.get_event(conversion);
        match self.section_pieces.get(conversion.event.piece_index()) {
            Some(pieces) => pieces.iter().any(|piece| piece.contains(&event)),
            None => self.touch_pieces.iter().any(|piece| piece.contains(&event)),
        }
    }
}
