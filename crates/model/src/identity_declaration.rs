//! What a dataset's owner has declared about its rows without an `event_id`.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{DeclaredKey, Error, ErrorCode};

/// How rows without an `event_id` relate to those of other files and feeds. The default declares nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct IdentityDeclaration {
    /// The properties that take the place of `event_id` in the rows that have all of them.
    #[cfg_attr(feature = "openapi", schema(value_type = Vec<String>))]
    pub key: DeclaredKey,
    /// Whether a row with neither an id nor a key always differs from the rows of other files and batches.
    pub append: bool,
}

impl IdentityDeclaration {
    /// Returns whether nothing is declared.
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }
}

/// Appends to `problem` the command for each way to resolve an ambiguity in `dataset`.
pub fn describe_ambiguity(dataset: &str, problem: impl fmt::Display) -> String {
    format!(
        "{problem}. If properties identify an event, run `userseq dataset put {dataset} --key PROPERTY,...`. If rows \
         without an id or key are always distinct events, run `userseq dataset put {dataset} --append`. To replace the \
         stored events, run `userseq load {dataset} FILE --replace-from TIME --replace-to TIME`. Over HTTP, declare with \
         PUT /v1/datasets/{dataset}/identity"
    )
}

/// Returns the refusal of a write to `dataset` that may count events twice because of `problem`.
pub fn create_ambiguity_error(dataset: &str, problem: impl fmt::Display) -> Error {
    Error::new(ErrorCode::AmbiguousIdentity, describe_ambiguity(dataset, problem))
}
