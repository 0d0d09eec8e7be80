//! The order of ties: by `event_id`, with none first, and then by their non-null (name, value) pairs in name order.
//!
//! No query can tell rows apart that are equal in both. Their generated ids order them, so that a large user can be divided.

use std::cmp::Ordering;

use serde::{Deserialize, Serialize};
use userseq_model::{OwnedId, SourceId};

use super::{RowReader, Scalar};
use crate::migration::occurrences::{get_precision, get_tie_breaker};
use crate::{Result, Section, StoredId, TextBuffer};

/// A position among ties that refers to no container. Its order is that of [`compare_ties`], except that all rows of one
/// `event_id` have one key.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize, Serialize)]
pub(crate) enum OrderKey {
    Values(Vec<(String, Scalar<String>)>, (u64, SourceId)),
    Explicit(OwnedId),
}

impl OrderKey {
    /// Reads the key of `row`, whose id is `id`.
    pub fn read(rows: RowReader, row: usize, id: StoredId) -> Result<Self> {
        let id = rows.upgrade_id(row, id)?;
        let Some(tie_breaker) = get_tie_breaker(id) else { return Ok(Self::Explicit(id.into())) };
        let mut pairs = Vec::new();
        for pair in rows.iter_pairs(row, get_precision(id)) {
            pairs.push(match pair? {
                (name, Scalar::Number(number)) => (name.into(), Scalar::Number(number)),
                (name, Scalar::Text(text)) => {
                    (name.into(), Scalar::Text(text.spell(&mut TextBuffer::default()).into()))
                }
            });
        }
        Ok(Self::Values(pairs, tie_breaker))
    }
}

/// Orders two rows of any runs that have the same user, timestamp and type.
#[inline]
pub fn compare_ties(left: (Section, usize), right: (Section, usize)) -> Result<Ordering> {
    let (left_id, right_id) = (left.0.read_event_id(left.1)?, right.0.read_event_id(right.1)?);
    match left_id.compare_explicit(right_id) {
        Ordering::Equal => compare_values((left.0, left.1, left_id), (right.0, right.1, right_id)),
        ordering => Ok(ordering),
    }
}

fn compare_values<'a>(
    left: (Section<'a>, usize, StoredId<'a>),
    right: (Section<'a>, usize, StoredId<'a>),
) -> Result<Ordering> {
    let iter_pairs = |(section, row, id)| {
        let rows = RowReader::from_section(section);
        Result::Ok(rows.iter_pairs(row, get_precision(rows.upgrade_id(row, id)?)))
    };
    let (mut left_pairs, mut right_pairs) = (iter_pairs(left)?, iter_pairs(right)?);
    loop {
        let (left_pair, right_pair) = (left_pairs.next().transpose()?, right_pairs.next().transpose()?);
        let ordering = left_pair.cmp(&right_pair);
        if ordering.is_ne() || left_pair.is_none() {
            return Ok(ordering.then(get_tie_breaker(left.2).cmp(&get_tie_breaker(right.2))));
        }
    }
}
