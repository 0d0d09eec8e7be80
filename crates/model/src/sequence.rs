//! Positions in the commit order.

use std::fmt;
use std::sync::atomic::{AtomicU64, Ordering};

use serde::{Deserialize, Serialize};

/// The position of a commit in the commit order, and of the snapshot that ends with it. It is serialized as its number.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Sequence(pub u64);

impl Sequence {
    /// The empty snapshot, before the first commit.
    pub const ZERO: Self = Self(0);
    /// A position after every commit.
    pub const MAX: Self = Self(u64::MAX);

    /// Returns the position of the following commit. [`Self::MAX`] follows itself.
    pub fn next(self) -> Self {
        Self(self.0.saturating_add(1))
    }
}

impl fmt::Display for Sequence {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// A [`Sequence`] that threads share. All accesses are sequentially consistent.
#[derive(Debug)]
pub struct AtomicSequence(AtomicU64);

impl AtomicSequence {
    /// Returns the value.
    pub fn load(&self) -> Sequence {
        Sequence(self.0.load(Ordering::SeqCst))
    }

    /// Replaces the value.
    pub fn store(&self, sequence: Sequence) {
        self.0.store(sequence.0, Ordering::SeqCst);
    }
}

impl From<Sequence> for AtomicSequence {
    fn from(sequence: Sequence) -> Self {
        Self(sequence.0.into())
    }
}
