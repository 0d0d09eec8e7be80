//! The generated ids of the rows that formats 1 to 4 stored without an `event_id`.
//!
//! Those formats identified such a row by its values, at the [precision](IdentityPrecision) of its dataset, and by its
//! *occurrence* among rows of equal values. Its generated id has a hash of these values as its source, and the occurrence as
//! its number. So two old rows have one id exactly if they had one identity, on every replica and whenever each is read.
//!
//! A stored hash would cost 8 bytes per row. Format 5 instead stores a reserved source that names the precision, and
//! [`expand_id`] computes the hash when an identity or an export needs it.

use userseq_model::{GeneratedId, IdentityPrecision, SourceId};

use crate::identity::{RowReader, ValueHasher};
use crate::{Result, StoredId};

/// Marks an occurrence that a staged restore keeps. A load numbers the other rows of equal values from 0.
const KEPT_OCCURRENCE_FLAG: u64 = 1 << 31;

/// Returns whether `id` was read from an earlier format, whose runs and commits have the precision.
#[inline]
pub(crate) fn needs_upgrade(id: GeneratedId) -> bool {
    id.source == SourceId::UNASSIGNED
}

/// Returns the form in which format 5 stores `id`, which [needs an upgrade](needs_upgrade).
#[inline]
pub(crate) fn upgrade_id(id: GeneratedId, precision: IdentityPrecision) -> GeneratedId {
    let source = match precision {
        IdentityPrecision::Exact => SourceId::EXACT_VALUES,
        IdentityPrecision::Rounded => SourceId::ROUNDED_VALUES,
    };
    GeneratedId { source, ..id }
}

/// Returns whether the source of the upgraded `id` stands for a hash of its row's values.
#[inline]
pub(crate) fn is_occurrence(id: GeneratedId) -> bool {
    matches!(id.source, SourceId::EXACT_VALUES | SourceId::ROUNDED_VALUES)
}

/// Returns the upgraded `id` of a row of a load, with the least occurrence that the load may give it.
#[inline]
pub(crate) fn reset_occurrence(id: StoredId) -> StoredId {
    let reset = |id: GeneratedId| GeneratedId { number: id.number.saturating_sub(KEPT_OCCURRENCE_FLAG), ..id }.into();
    id.to_generated().filter(|&id| is_occurrence(id)).map_or(id, reset)
}

/// Returns the precision at which the decimals of the row with the upgraded `id` are ordered.
#[inline]
pub(crate) fn get_precision(id: StoredId) -> IdentityPrecision {
    match id.to_generated() {
        Some(GeneratedId { source: SourceId::ROUNDED_VALUES, .. }) => IdentityPrecision::Rounded,
        _ => IdentityPrecision::Exact,
    }
}

/// Returns what orders the generated ids of rows with equal values. It ignores the form of a migrated source, in which replicas
/// may differ.
#[inline]
pub(crate) fn get_tie_breaker(id: StoredId) -> Option<(u64, SourceId)> {
    id.to_generated().map(|id| {
        (id.number, if is_occurrence(id) || id.source.is_migrated() { SourceId::UNASSIGNED } else { id.source })
    })
}

/// Reverses [`expand_id`] for `row`, which is from an export or a backup, unless its values differ from those of `id`.
pub(crate) fn compact_id(id: GeneratedId, rows: RowReader, row: usize) -> Result<Option<GeneratedId>> {
    let compact_id = upgrade_id(id, IdentityPrecision::Exact);
    Ok((rows.expand_id(row, compact_id.into())? == id.into()).then_some(compact_id))
}

/// Replaces a reserved source of the upgraded `id` by its hash. `add_pairs` must add the name and then the value of each
/// non-null property of the row, in the order of their names.
#[inline]
pub(crate) fn expand_id<E>(
    id: StoredId,
    add_pairs: impl FnOnce(IdentityPrecision, &mut ValueHasher) -> Result<(), E>,
) -> Result<StoredId, E> {
    let Some(GeneratedId { number, .. }) = id.to_generated().filter(|&id| is_occurrence(id)) else { return Ok(id) };
    let mut hasher = ValueHasher::default();
    add_pairs(get_precision(id), &mut hasher)?;
    Ok(GeneratedId { source: SourceId::from_migrated_values(hasher.finish()[0]), number }.into())
}
